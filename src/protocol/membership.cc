#include "protocol/membership.h"

#include "base/check.h"

namespace flatlog {

Address make_address(std::string_view host, std::uint16_t port) {
  Address address{.port = port};
  if (host.empty() || host.size() > address.host.size()) {
    throw_error("host \"{}\" must have 1 to {} characters", host, address.host.size());
  }
  std::ranges::copy(host, address.host.begin());
  return address;
}

void Membership::add_member(const Member& member) {
  CHECK(member_count < kMaxMembers);
  members[member_count++] = member;
  highest_used_id = std::max(highest_used_id, member.id);
}

void Membership::remove_member(ReplicaId id) {
  const auto removed = std::ranges::remove(std::span(members).first(member_count), id, &Member::id);
  member_count -= removed.size();
  std::ranges::fill(removed, Member{});
}

}  // namespace flatlog
