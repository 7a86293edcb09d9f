// A card command has up to five dependent cache misses: the account's bucket, two buckets of the hold, the hold, and
// its group. As in RequestPrefetcher, each is one short loop over the commands that need it. Keys that are probably
// absent and keys that are probably present have separate loops, so that few branches mispredict.
#include "ledger/card_prefetcher.h"

#include <array>

#include "ledger/card_request.h"

namespace flatlog::ledger::card {
namespace {

// A list that is filled without branches. Its unused elements are not initialized.
template <typename Element, std::size_t kCapacity = kMaxPrefetchCommands>
class List {
 public:
  void append_if(bool condition, const Element& element) {
    elements_[count_] = element;
    count_ += static_cast<std::uint32_t>(condition);
  }
  Element* begin() { return elements_.data(); }
  Element* end() { return elements_.data() + count_; }

 private:
  std::array<Element, kCapacity> elements_;
  std::uint32_t count_ = 0;  // Of another type than the elements' fields, so that it can stay in a register.
};

struct HoldLookup {
  const std::byte* command;
  std::uint64_t account_hash;

  [[nodiscard]] Id get_hold_id() const { return load_request({command, kRequestBytes}).hold_id; }
};

class Prefetcher {
 public:
  explicit Prefetcher(const PrefetchedTables& tables) : tables_(tables) {}

  void prefetch_requests(std::span<const Bytes> commands) {
    prefetch_first_buckets(commands);
    if (!tables_.version_2_holds.get_open_holds().empty()) [[unlikely]] {
      prefetch_version_2_holds();
    }
    // A new hold must be absent from both tables. Another message rarely needs the records if few of them are holds.
    const std::size_t record_hold_count = tables_.records.get_timed_count();
    prefetch_hold_buckets(new_holds_, new_packed_, absent_hashes_, record_hold_count != 0);
    prefetch_hold_buckets(open_holds_, open_packed_, present_hashes_,
                          record_hold_count > tables_.packed.get_row_count() / 8);
    for (const std::uint64_t hash : account_hashes_) tables_.accounts.prefetch_record(hash);
    for (const PackedTable::Probe& probe : new_packed_) tables_.packed.prefetch_insertion(probe);

    List<PackedTable::Probe> displaced;
    List<PackedAddress> addresses;
    for (const PackedTable::Probe& probe : open_packed_) {
      const PackedAddress address = tables_.packed.prefetch_present_row(probe, 0);
      addresses.append_if(address != kNoPackedRow, address);
      displaced.append_if(address == kNoPackedRow, probe);
    }
    for (const std::uint64_t hash : present_hashes_) tables_.records.prefetch_present_row(hash);
    for (const std::uint64_t hash : absent_hashes_) tables_.records.prefetch_insertion(hash);
    for (const PackedTable::Probe& probe : displaced) tables_.packed.prefetch_present_row(probe, 1);
    for (const PackedAddress address : addresses) tables_.packed.prefetch_removal(address);
  }

 private:
  void prefetch_first_buckets(std::span<const Bytes> commands) {
    for (const Bytes command : commands) {
      if (!has_request_size(command) || !is_command(static_cast<Operation>(command[0]))) continue;
      const EncodedRequest request = load_request(command);
      const HoldLookup hold{command.data(), tables_.accounts.prefetch_bucket(request.account_id)};
      const bool is_new = request.operation == Operation::kHold;
      new_holds_.append_if(is_new, hold);
      open_holds_.append_if(!is_new, hold);
      account_hashes_.append_if(request.operation == Operation::kPost, request.argument);
      // A batch's record stays in the cache.
      if ((request.flags & kBatch) != 0) continue;
      absent_hashes_.append_if(
          true, tables_.records.prefetch_bucket(make_outcome_key(request.origin_time_or_version, request.id)));
    }
    for (std::uint64_t& id_then_hash : account_hashes_) id_then_hash = tables_.accounts.prefetch_bucket(id_then_hash);
  }

  [[gnu::noinline]] void prefetch_version_2_holds() {
    List<std::uint64_t> hashes;
    for (List<HoldLookup>* holds : {&new_holds_, &open_holds_}) {
      for (const HoldLookup& hold : *holds) {
        hashes.append_if(true, tables_.version_2_holds.prefetch_bucket(hold.get_hold_id()));
      }
    }
    for (const std::uint64_t hash : hashes) std::ignore = tables_.version_2_holds.prefetch_record(hash);
  }

  template <typename HashList>
  void prefetch_hold_buckets(List<HoldLookup>& holds, List<PackedTable::Probe>& probes, HashList& record_hashes,
                             bool needs_record) const {
    for (const HoldLookup& hold : holds) {
      const AccountSlot slot = tables_.accounts.prefetch_record(hold.account_hash);
      const Id id = hold.get_hold_id();
      if (id == Id{}) continue;
      const PackedKey key = tables_.packed.is_enabled() ? PackedKey::create_hold_key(slot, id) : PackedKey{};
      const bool may_be_packed = key.get_kind() != PackedKey::kNone;
      if (may_be_packed) probes.append_if(true, tables_.packed.prefetch_bucket(key));
      if (!may_be_packed || needs_record) {
        record_hashes.append_if(true, tables_.records.prefetch_bucket(make_hold_key(slot, id)));
      }
    }
  }

  PrefetchedTables tables_;
  List<HoldLookup> new_holds_;
  List<HoldLookup> open_holds_;
  List<std::uint64_t> account_hashes_;  // Of the counterparties.
  List<std::uint64_t, 2 * kMaxPrefetchCommands> absent_hashes_;
  List<std::uint64_t> present_hashes_;
  List<PackedTable::Probe> new_packed_;
  List<PackedTable::Probe> open_packed_;
};

}  // namespace

[[gnu::flatten]] void prefetch_requests(std::span<const Bytes> commands, const PrefetchedTables& tables) {
  Prefetcher(tables).prefetch_requests(commands);
}

}  // namespace flatlog::ledger::card
