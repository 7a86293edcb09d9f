#include "operations/exchange_record.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/logging.h"
#include "os/small_file.h"

namespace flatlog {

ExchangeRecord::ExchangeRecord(const std::filesystem::path& config_path, ClusterId cluster_id, std::string_view command,
                               const ClusterView& view)
    : path_(config_path.parent_path() /
            fmt::format(".exchange-{}-{:016x}", cluster_id, compute_checksum(std::as_bytes(std::span(command))))),
      has_started_with_two_voters_(std::filesystem::exists(path_)) {
  if (has_started_with_two_voters_ || view.get_membership().count_voters() != 2) return;
  has_started_with_two_voters_ = true;
  try {
    replace_file(path_, {});
  } catch (const Error& error) {
    log_message(LogLevel::kWarning, "{}; after an interruption, this command may need `flatlog admin remove`",
                error.what());
  }
}

void ExchangeRecord::remove_file() const {
  std::error_code error;
  std::filesystem::remove(path_, error);
}

}  // namespace flatlog
