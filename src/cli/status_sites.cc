#include "cli/status_sites.h"

#include <fmt/format.h>

namespace flatlog {

void add_sites_json(Json& report, const ReplicaStatus& status, const Placements& placements) {
  report["sites"] = Json::array();
  for (const SiteStatus& site : list_sites(status, placements)) {
    report["sites"].push_back({{"name", site.name},
                               {"voters", site.voter_ids},
                               {"working_voter_count", site.working_voter_count},
                               {"is_critical", site.is_critical}});
  }
  report["leader_priorities"] = Json::object();
  for (const Member& member : status.membership.get_members())
    report["leader_priorities"][fmt::to_string(member.id)] = find_placement(placements, member.id).leader_priority;
  report["preferred_leader_id"] = find_preferred_leader(status, placements);
}

std::string format_sites(const Json& report) {
  std::vector<std::string> parts;
  for (const Json& site : report.value("sites", Json::array()))
    parts.push_back(fmt::format("{} {}", site["name"].get<std::string>(), site["voters"].dump()));
  std::string text = parts.empty() ? "" : fmt::format("Sites: {}.\n", fmt::join(parts, ", "));
  if (const Json id = report.value("preferred_leader_id", report["leader_id"]); id != report["leader_id"])
    text += fmt::format("Replica {} has a higher leader_priority than the leader.\n", id.dump());
  return text;
}

}  // namespace flatlog
