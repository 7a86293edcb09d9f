#pragma once

#include <cstdint>

#include "flatlog/state_machine.h"
#include "ledger/hold_table.h"

namespace flatlog::ledger {

inline constexpr std::uint64_t kDefaultIdRetentionS = 600;

// The named form of StateMachineSettings.
struct Settings {
  std::uint64_t max_accounts = 0;
  HoldCapacities hold_capacities;
  std::uint64_t max_card_records = 0;
  std::uint64_t max_packed_holds = 0;
  std::uint64_t closed_hold_retention_ms = 0;  // Only for version 1.
  std::uint64_t default_hold_timeout_ms = 0;
  std::int64_t id_retention_s = 0;

  Settings() = default;
  // In an upgraded cluster, the logged id_retention_s stays 0 until all members report the same value.
  explicit Settings(const StateMachineSettings& settings)
      : max_accounts(settings.capacities[0]),
        hold_capacities{.max_holds = settings.capacities[1],
                        .max_early_releases = settings.capacities[2],
                        .reserved_time_ordered_holds = settings.capacities[3],
                        .max_remembered_ids = settings.capacities[4]},
        max_card_records(settings.capacities[5]),
        max_packed_holds(settings.get_extra_capacity()),
        closed_hold_retention_ms(settings.parameters[0]),
        default_hold_timeout_ms(settings.parameters[1]),
        id_retention_s(
            static_cast<std::uint32_t>(settings.parameters[2] != 0 ? settings.parameters[2] : kDefaultIdRetentionS)) {}
};

}  // namespace flatlog::ledger
