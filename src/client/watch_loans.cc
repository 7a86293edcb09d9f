#include "client/watch_loans.h"

#include <algorithm>

#include "client/client_session.h"

namespace flatlog {

std::vector<WatchLoans::Loan>::iterator WatchLoans::find_loan(const Key& key) {
  const auto loan = std::ranges::lower_bound(loans_, key, {}, &Loan::key);
  return loan != loans_.end() && loan->key == key ? loan : loans_.end();
}

bool WatchLoans::has_loans(std::size_t slot_index) const {
  const auto loan = std::ranges::lower_bound(loans_, Key{slot_index, 0}, {}, &Loan::key);
  return loan != loans_.end() && loan->key.first == slot_index;
}

bool WatchLoans::begin_loan(std::size_t slot_index, SessionId session_id, ClientSession& session) {
  const Key key{slot_index, session_id};
  if (loans_.size() == loans_.capacity() || find_loan(key) != loans_.end()) return false;
  loans_.insert(std::ranges::lower_bound(loans_, key, {}, &Loan::key), {key, &session});
  return true;
}

void WatchLoans::end_loan(std::size_t slot_index, SessionId session_id, std::size_t unanswered_count) {
  const auto loan = find_loan({slot_index, session_id});
  CHECK(loan != loans_.end() && loan->session != nullptr);
  *loan = {loan->key, nullptr, unanswered_count};
  if (unanswered_count == 0) loans_.erase(loan);
}

bool WatchLoans::handle_reply(std::size_t slot_index, Bytes frame, Nanoseconds arrival_time_ns) {
  const auto loan = find_loan({slot_index, load_struct<ReplyHeader>(frame).session_id});
  if (loan == loans_.end()) return false;
  if (loan->session != nullptr) return loan->session->handle_borrowed_reply(frame, arrival_time_ns);
  if (--loan->discard_count == 0) loans_.erase(loan);
  return true;
}

void WatchLoans::handle_close(std::size_t slot_index) {
  // Each session ends its own loan, which moves only the later ones.
  for (std::size_t index = loans_.size(); index-- > 0;) {
    const Loan& loan = loans_[index];
    if (loan.key.first == slot_index && loan.session != nullptr) loan.session->handle_borrowed_close();
  }
  std::erase_if(loans_, [&](const Loan& loan) { return loan.key.first == slot_index; });
}

}  // namespace flatlog
