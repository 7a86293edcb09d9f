#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "flatlog/types.h"

namespace flatlog {

inline constexpr std::size_t kMaxMembers = 9;               // Voters and learners; observers are not members.
inline constexpr std::size_t kMaxVoters = kMaxMembers - 1;  // Leaves a slot for the learner that replaces one.
inline constexpr std::size_t kMaxFixedVoters = 2;
// The highest_used_id of a fixed membership. It exceeds every replica id, so no version adds a member to it.
inline constexpr ReplicaId kFixedMembershipId = UINT32_MAX;

struct Address {
  std::array<char, 126> host{};  // A name or an IP address, padded with zeros.
  std::uint16_t port = 0;

  [[nodiscard]] std::string_view get_host() const { return {host.begin(), std::ranges::find(host, '\0')}; }
  bool operator==(const Address&) const = default;
};

// Throws Error if `host` is empty or too long.
Address make_address(std::string_view host, std::uint16_t port);

struct Member {
  ReplicaId id = 0;
  std::uint32_t is_voter = 0;
  Address address;

  bool operator==(const Member&) const = default;
};

struct Membership {
  std::uint32_t member_count = 0;
  ReplicaId highest_used_id = 0;  // A new member's id must exceed it.
  std::array<Member, kMaxMembers> members{};

  [[nodiscard]] std::span<const Member> get_members() const {
    return std::span(members).first(std::min<std::size_t>(member_count, kMaxMembers));
  }

  [[nodiscard]] const Member* find_member(ReplicaId id) const {
    for (const Member& member : get_members()) {
      if (member.id == id) return &member;
    }
    return nullptr;
  }

  [[nodiscard]] bool has_voter(ReplicaId id) const {
    const Member* member = find_member(id);
    return member != nullptr && member->is_voter != 0;
  }

  // Ids are never reused, so this is final if the membership is committed.
  [[nodiscard]] bool has_removed(ReplicaId id) const { return id <= highest_used_id && find_member(id) == nullptr; }

  [[nodiscard]] std::size_t count_voters() const {
    return std::ranges::count_if(get_members(), [](const Member& member) { return member.is_voter != 0; });
  }

  [[nodiscard]] std::size_t get_quorum_size() const { return count_voters() / 2 + 1; }
  // A fixed membership has at most kMaxFixedVoters voters and no learner, and never changes.
  [[nodiscard]] bool is_fixed() const { return highest_used_id == kFixedMembershipId; }
  // Increases with every change: an addition raises the highest id, a removal lowers the member count, and a promotion
  // raises the voter count.
  [[nodiscard]] std::uint64_t get_rank() const {
    return (std::uint64_t{highest_used_id} << 16U) | ((kMaxMembers - get_members().size()) << 8U) | count_voters();
  }

  // Precondition: member_count < kMaxMembers.
  void add_member(const Member& member);
  void remove_member(ReplicaId id);

  bool operator==(const Membership&) const = default;
};

}  // namespace flatlog
