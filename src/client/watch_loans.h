#pragma once

#include <vector>

#include "client/replica_watch.h"

namespace flatlog {

class ClientSession;

// After a change of the leader, a session without a connection to it borrows the loop's watch connection until its own
// is dialed, which takes hundreds of milliseconds for thousands of sessions. Each request then carries the session's
// id, by which this class returns the reply.
class WatchLoans final : public ReplicaWatch::Listener {
 public:
  void reserve_loans(std::size_t session_count) { loans_.reserve(2 * session_count); }

  [[nodiscard]] bool has_loans(std::size_t slot_index) const;
  // Returns false if the replies to an earlier loan of `session_id` are still due on that connection.
  bool begin_loan(std::size_t slot_index, SessionId session_id, ClientSession& session);
  // The next `unanswered_count` replies for `session_id` are discarded.
  void end_loan(std::size_t slot_index, SessionId session_id, std::size_t unanswered_count);

  bool handle_reply(std::size_t slot_index, Bytes frame, Nanoseconds arrival_time_ns) override;
  void handle_close(std::size_t slot_index) override;

 private:
  using Key = std::pair<std::size_t, SessionId>;  // The slot index is first.

  struct Loan {
    Key key;
    ClientSession* session = nullptr;  // Null once the loan has ended.
    std::size_t discard_count = 0;
  };

  // Returns loans_.end() if there is none.
  std::vector<Loan>::iterator find_loan(const Key& key);

  std::vector<Loan> loans_;  // Sorted by key.
};

}  // namespace flatlog
