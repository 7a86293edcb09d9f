#pragma once

#include <string>
#include <vector>

#include "protocol/admin_messages.h"
#include "protocol/status_details.h"

namespace flatlog {

struct TableUsage {
  std::string key;  // The option that sizes the table.
  std::uint64_t used = 0;
  std::uint64_t capacity = 0;
};

inline std::vector<TableUsage> list_tables(const ReplicaStatus& status, const StatusDetails& details,
                                           const StateMachineType& type) {
  const ClusterSettings& settings = status.settings;
  std::vector<TableUsage> tables{{"max_sessions", status.session_count, settings.max_sessions},
                                 {"max_window_slots", status.window_slot_count, settings.max_window_slots}};
  for (std::size_t index = 0; index < type.capacity_names.size(); ++index) {
    tables.push_back(
        {type.capacity_names[index], status.state_machine_occupancy[index], settings.state_machine.capacities[index]});
  }
  if (type.has_extra_capacity && settings.state_machine.get_extra_capacity() != 0) {
    tables.push_back(
        {type.parameter_names.back(), details.extra_occupancy, settings.state_machine.get_extra_capacity()});
  }
  std::erase_if(tables, [](const TableUsage& table) { return table.key.empty(); });
  return tables;
}

}  // namespace flatlog
