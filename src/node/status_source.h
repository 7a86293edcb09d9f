#pragma once

#include "protocol/admin_messages.h"
#include "protocol/status_details.h"

namespace flatlog {

// A node's latest published status. Any thread may call it, and it neither allocates nor blocks.
class StatusSource {
 public:
  virtual ~StatusSource() = default;
  [[nodiscard]] virtual ReplicaStatus get_status() const = 0;
  [[nodiscard]] virtual StatusDetails get_details() const = 0;
};

}  // namespace flatlog
