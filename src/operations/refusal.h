#pragma once

#include <string>

#include "flatlog/types.h"

namespace flatlog {

// Returns the status or the reason, its cause and the remedy.
std::string explain_refusal(Status status, Reason reason);

// A request did not end with Status::kOk.
class RefusalError : public Error {
 public:
  RefusalError(Status status, Reason reason) : RefusalError(status, reason, explain_refusal(status, reason)) {}
  RefusalError(Status status, Reason reason, const std::string& message)
      : Error(message), status_(status), reason_(reason) {}

  [[nodiscard]] Status get_status() const { return status_; }
  [[nodiscard]] Reason get_reason() const { return reason_; }

 private:
  Status status_;
  Reason reason_;
};

}  // namespace flatlog
