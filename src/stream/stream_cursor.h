// A stream's position in the log, and the checks that tie what a node sends to it.
#pragma once

#include "stream/stream_connection.h"
#include "stream/stream_timing.h"

namespace flatlog {

struct EntryBatch {
  Bytes entries;  // Whole, verified entries: iterate with take_entry. Valid until the next call.
  Term term = 0;  // The source's StreamHeader::term.
  Nanoseconds last_timestamp_ns = 0;
};

class StreamCursor {
 public:
  StreamCursor(const StreamTiming& timing, Index last_index) : timing_(timing), last_index_(last_index) {}

  // See EntryStream.
  void seek_after_entry(const EntryId& previous, const TermStart& term_start);
  void set_last_index(Index index) { last_index_ = index; }
  void raise_commit_index(Index index) { commit_index_ = std::max(commit_index_, index); }
  // `starts` are those of a current node.
  void set_cluster_term_starts(const TermStarts& starts) { cluster_term_starts_ = starts; }

  // Verifies the entries of `frame`, and moves past them. Returns nullopt if the first one is intact but follows
  // another entry, and throws StreamFailure if the frame is invalid. The position then stays.
  std::optional<EntryBatch> accept_frame(const StreamConnection& connection, const StreamFrame& frame);
  // Throws StreamFailure if the node is not current, and a current one has reported a log without its entry `id`.
  void check_source_history(const StreamConnection& connection, const EntryId& id) const;
  // Both return whether a node's log is known not to contain the last entry.
  [[nodiscard]] bool has_conflict(const EntryId& committed_id) const {
    return previous_.checksum != 0 && committed_id.index == previous_.index &&
           committed_id.checksum != previous_.checksum;
  }
  [[nodiscard]] bool has_conflict(const TermStarts& starts) const {
    return starts.has_conflict(previous_, term_start_);
  }

  [[nodiscard]] bool is_finished() const { return previous_.index >= last_index_; }
  [[nodiscard]] bool has_backlog() const { return previous_.index < commit_index_; }
  [[nodiscard]] const EntryId& get_previous_id() const { return previous_; }
  [[nodiscard]] Index get_next_index() const { return previous_.index + 1; }
  [[nodiscard]] Index get_last_index() const { return last_index_; }
  [[nodiscard]] Index get_commit_index() const { return commit_index_; }
  [[nodiscard]] Nanoseconds get_last_timestamp_ns() const { return last_timestamp_ns_; }

 private:
  StreamTiming timing_;
  Index last_index_;
  EntryId previous_;      // Its checksum and term are 0 if they are unknown.
  TermStart term_start_;  // Of previous_.term, or zeros.
  TermStarts cluster_term_starts_;
  Nanoseconds last_timestamp_ns_ = 0;
  Index commit_index_ = 0;  // The highest that a source has reported. It never decreases.
};

}  // namespace flatlog
