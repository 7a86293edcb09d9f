#include "node/stream_server/offer_sender.h"

namespace flatlog {

ConnectionPointer OfferSender::poll_connection(const StreamRound& round,
                                               const std::function<bool(ReplicaId)>& has_open_offer) {
  const std::uint32_t fetching_mask = round.is_leader ? replica_.published.fetching_member_mask.load() : 0;
  if (fetching_mask == 0) recipients_.clear();
  const Nanoseconds next_dial_time_ns = round.now_ns + replica_.config.election_timeout_ns;
  const std::span<const Member> members = round.notice.membership.get_members();
  for (std::size_t index = 0; index < members.size(); ++index) {
    const Member& member = members[index];
    if (((fetching_mask >> index) & 1U) == 0) {
      recipients_.erase(member.id);
      continue;
    }
    // Most fetches end before the first dial.
    Recipient& recipient = recipients_.try_emplace(member.id, Recipient{next_dial_time_ns}).first->second;
    if (recipient.dialer) {
      DialResult result = recipient.dialer->poll_dial();
      if (result.status != DialStatus::kPending) recipient.dialer.reset();
      if (result.connection) return std::move(result.connection);
    } else if (round.now_ns >= recipient.dial_time_ns && !has_open_offer(member.id)) {
      recipient.dial_time_ns = next_dial_time_ns;
      recipient.dialer = replica_.network.create_dialer();
      recipient.dialer->start_dial(replica_.config.get_address(member), Channel::kStream, member.id);
    }
  }
  return nullptr;
}

}  // namespace flatlog
