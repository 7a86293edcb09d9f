// An embedder's executable for tests: `embedded_server serve --config FILE --replica ID`. The file node-ID.build beside
// FILE stands for the binary and the host. It has the fields of a PaymentBuild, and the wall clock's error in seconds.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <iostream>
#include <string>

#include "config/config_file.h"
#include "flatlog/ledger.h"
#include "flatlog/server.h"
#include "support/counters_state_machine.h"
#include "support/pattern_state_machine.h"
#include "support/payment_state_machine.h"

namespace {

std::time_t wall_clock_error_s = 0;

}  // namespace

// Replaces the C library's function in this process.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (clock_id == CLOCK_REALTIME) time->tv_sec += wall_clock_error_s;
  return result;
}

int main(int argc, char** argv) try {
  using namespace flatlog;
  CHECK(argc == 6);
  const std::filesystem::path config_path = argv[3];
  const std::string id = argv[5];
  PaymentBuild build{.snapshot_error = FLATLOG_SNAPSHOT_ERROR};
  std::ifstream file(config_path.parent_path() / ("node-" + id + ".build"));
  file >> build.min_version >> build.max_version >> build.version_1_limit >> build.apply_delay_ns >> wall_clock_error_s;
  CHECK(!file.fail());
  file >> build.settings.parameters[0];  // Optional.
  StateMachineType payments = make_payment_type(build);
  payments.default_options = {{"payment_timeout_ms", 0}, {"retry_count", 0}};
  payments.capacity_names = {"max_payments"};
  payments.parameter_names = {"payment_timeout_ms"};
  payments.result_names = {"ok", "payments_full"};
  const std::string name = load_config(config_path).state_machine;
  for (const StateMachineType& type : {get_ledger_type(), payments, make_counters_type(), make_pattern_type()}) {
    if (type.name == name) run_server(config_path, std::stoul(id), type);
  }
  // The kernel refuses MADV_DONTNEED for a locked mapping.
  void* const mapping = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (madvise(mapping, 1, MADV_DONTNEED) != 0) throw Error("run_server has locked a later mapping");
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
