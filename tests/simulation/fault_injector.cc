#include "simulation/fault_injector.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/packed_entries.h"

namespace flatlog {

FaultInjector::FaultInjector(SimulatedCluster& cluster, std::vector<SimulatedClient*> clients,
                             std::vector<SimulatedSubscriber*> subscribers, FaultSet fault_set)
    : cluster_(cluster),
      clients_(std::move(clients)),
      subscribers_(std::move(subscribers)),
      base_conditions_(cluster.get_network().get_conditions()),
      fault_set_(fault_set),
      target_voter_count_(cluster.get_config().get_founding_membership().member_count),
      mean_gap_ns_(20 * kMillisecond << draw_uniform(get_random(), 0, 3)),
      max_duration_ns_(mean_gap_ns_ << draw_uniform(get_random(), 1, 4)),
      leader_probability_(0.2 * draw_uniform(get_random(), 0, 3)),
      targets_new_leaders_(draw_chance(0.5)),
      may_lose_majority_(fault_set == FaultSet::kWithRecoveryFaults && draw_chance(0.3)),
      keeps_unreadable_blocks_(fault_set == FaultSet::kWithStorageFaults && draw_chance(0.5)) {
  for (ReplicaId id = 1; id <= target_voter_count_; ++id) certain_voter_ids_.insert(id);
  const std::vector<Fault> all_faults = {
      {"crash", &FaultInjector::crash_node},
      {"crash at a disk operation", &FaultInjector::crash_at_disk_operation},
      {"power loss", &FaultInjector::power_off_node},
      {"stop of many nodes", &FaultInjector::stop_many_nodes},
      {"shutdown", &FaultInjector::shut_down_node},
      {"empty disk", &FaultInjector::wipe_disk},
      {"old disk", &FaultInjector::restore_old_disk},
      {"move between hosts", &FaultInjector::move_between_hosts},
      {"return to a host in a bare majority", &FaultInjector::return_majority_member},
      {"bit flips", &FaultInjector::flip_disk_bits},
      {"write error", &FaultInjector::fail_disk},
      {"slow disk", &FaultInjector::slow_down_disk},
      {"stalled disk", &FaultInjector::stall_disk},
      {"isolation", &FaultInjector::isolate_node},
      {"partition", &FaultInjector::split_network},
      {"asymmetric partition", &FaultInjector::block_random_links},
      {"degraded network", &FaultInjector::degrade_network},
      {"slow link", &FaultInjector::slow_down_link},
      {"larger ring", &FaultInjector::grow_ring},
      {"loss of one message type", &FaultInjector::drop_message_type},
      {"paused and deposed leader", &FaultInjector::depose_paused_leader},
      {"rollback in a bare majority", &FaultInjector::roll_back_majority_member},
      {"connection reset", &FaultInjector::reset_connections},
      {"process pause", &FaultInjector::pause_node},
      {"thread pause", &FaultInjector::pause_thread},
      {"clock jump", &FaultInjector::jump_clock},
      {"consumer fault", &FaultInjector::disturb_consumer},
      {"leadership transfer", &FaultInjector::transfer_leadership},
      {"checkpoint", &FaultInjector::request_checkpoint},
      {"membership change", &FaultInjector::change_membership},
      {"capacity growth", &FaultInjector::grow_capacities},
      {"version upgrade", &FaultInjector::raise_version},
  };
  const double enable_probability = 0.2 * draw_uniform(get_random(), 1, 4);
  while (faults_.empty()) {
    for (const Fault& fault : all_faults) {
      if (draw_chance(enable_probability)) faults_.insert(faults_.end(), draw_uniform(get_random(), 1U, 4U), fault);
    }
  }
  if (fault_set == FaultSet::kWithStorageFaults) {
    for (const Fault& fault :
         {Fault{"slow writes", &FaultInjector::delay_some_writes},
          Fault{"leader change during a slow write", &FaultInjector::depose_leader_during_slow_write},
          Fault{"read errors", &FaultInjector::fail_block_reads},
          Fault{"full snapshot volume", &FaultInjector::fill_snapshot_volumes},
          Fault{"missing volume", &FaultInjector::start_without_volume},
          Fault{"missing volumes on all nodes", &FaultInjector::start_all_without_volumes}}) {
      if (draw_chance(0.6)) faults_.insert(faults_.end(), draw_uniform(get_random(), 2U, 8U), fault);
    }
  }
  if (fault_set == FaultSet::kWithRecoveryFaults) {
    for (const Fault& fault : {Fault{"membership change", &FaultInjector::change_membership},
                               Fault{"interrupted removal", &FaultInjector::interrupt_removal},
                               Fault{"fixed membership", &FaultInjector::freeze_membership},
                               Fault{"permission", &FaultInjector::allow_bare_majority},
                               Fault{"rollback in a bare majority", &FaultInjector::roll_back_majority_member},
                               Fault{"move during a partition", &FaultInjector::move_during_partition},
                               Fault{"repeated format", &FaultInjector::format_again},
                               Fault{"isolated old disk", &FaultInjector::isolate_old_disk},
                               Fault{"several old disks", &FaultInjector::roll_back_several_disks}}) {
      if (draw_chance(0.6)) faults_.insert(faults_.end(), draw_uniform(get_random(), 2U, 8U), fault);
    }
    // A partition must outlast the recovery timeout to leave a voter out of a recovery set.
    if (draw_chance(0.5)) max_duration_ns_ = std::max(max_duration_ns_, 3 * cluster_.get_config().recovery_timeout_ns);
    for (const ReplicaId id : certain_voter_ids_) old_images_[id] = cluster_.get_node(id).get_disk().copy_image();
  }
  enable_operations();
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.set_exit_callback([this, &node] {
      if (!is_stopped_ && draw_chance(0.3)) node.lose_power();
      schedule_restart(node);
    });
  }
}

void FaultInjector::inject_faults(Nanoseconds duration_ns) {
  Scheduler& scheduler = cluster_.get_scheduler();
  const History& history = cluster_.get_history();
  // Later, other losses seldom leave room for several old disks.
  if (fault_set_ == FaultSet::kWithRecoveryFaults && draw_chance(0.3)) roll_back_several_disks(draw_node());
  for (const Nanoseconds end_ns = scheduler.get_now_ns() + duration_ns; scheduler.get_now_ns() < end_ns;) {
    // The moments after an election are the most sensitive ones.
    const bool waits_for_election = targets_new_leaders_ && draw_chance(0.5);
    const std::size_t leader_count = history.get_leader_count();
    const Nanoseconds gap_ns =
        draw_uniform<Nanoseconds>(get_random(), 1, draw_chance(0.2) ? kMillisecond : 2 * mean_gap_ns_);
    if (scheduler.wait_until([&] { return waits_for_election && history.get_leader_count() != leader_count; },
                             gap_ns)) {
      scheduler.sleep_for(draw_uniform<Nanoseconds>(get_random(), 1, 2 * kMillisecond));
    }
    record_verified_moves();
    const Fault& fault = faults_[get_random()() % faults_.size()];
    SimulatedNode& node = draw_node();
    log_message(LogLevel::kInfo, "fault: {}, node {}", fault.name, node.get_id());
    (this->*fault.inject)(node);
  }
}

void FaultInjector::stop_faults() {
  log_message(LogLevel::kInfo, "faults stop");
  is_stopped_ = true;
  admin_fibers_.clear();
  exchange_fiber_.reset();
  end_current_faults();
}

void FaultInjector::end_current_faults() {
  while (!pending_undos_.empty()) run_undo(pending_undos_.begin()->first);
  cluster_.get_network().get_conditions() = base_conditions_;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    SimulatedDisk& disk = node.get_disk();
    disk.stall_until(0);
    disk.crash_at_operation(0);
    node.pause_process(0);
  }
}

bool FaultInjector::is_recovery_promised() {
  forget_repaired_disks();
  return !may_lose_majority_ || 2 * data_losses_.size() < get_min_voter_count();
}

// The safety of a single voter depends on its disk.
bool FaultInjector::tolerates_losses(std::size_t loss_count, std::size_t voter_count) const {
  return 2 * loss_count < voter_count || (may_lose_majority_ && voter_count > 1);
}

bool FaultInjector::may_be_superseded(ReplicaId id) {
  forget_repaired_disks();
  return data_losses_.contains(id) && data_losses_[id].min_durable_index != 0;
}

Nanoseconds FaultInjector::draw_duration_ns() {
  return draw_uniform<Nanoseconds>(get_random(), 1, draw_chance(0.2) ? 10 * kMillisecond : max_duration_ns_);
}

SimulatedNode& FaultInjector::draw_node() {
  std::vector<SimulatedNode*> candidates;
  const bool prefers_leader = draw_chance(leader_probability_);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (prefers_leader && node.is_leader() && draw_chance(0.8)) return node;
    if (node.get_start_count() > 0) candidates.push_back(&node);
  }
  return *candidates[get_random()() % candidates.size()];
}

void FaultInjector::schedule_undo(std::function<void()> undo) {
  pending_undos_[++undo_count_] = std::move(undo);
  cluster_.get_scheduler().schedule_after(draw_duration_ns(), [this, undo_id = undo_count_] { run_undo(undo_id); });
}

void FaultInjector::run_undo(std::uint64_t undo_id) {
  if (const auto node = pending_undos_.extract(undo_id)) node.mapped()();
}

void FaultInjector::schedule_restart(SimulatedNode& node) {
  schedule_undo([&node] {
    if (!node.is_running()) log_message(LogLevel::kInfo, "start of node {}", node.get_id());
    node.start_process();
  });
}

void FaultInjector::stop_node(SimulatedNode& node) {
  if (draw_chance(0.5)) {
    power_off_node(node);
  } else {
    crash_node(node);
  }
}

void FaultInjector::forget_repaired_disks() {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    const auto position = data_losses_.find(node.get_id());
    if (position == data_losses_.end()) continue;
    DataLoss& loss = position->second;
    const ReplicaStatus status = node.get_status();
    if (node.get_start_count() <= loss.start_count || status.recovery_state != RecoveryState::kVerified ||
        status.durable_index < loss.min_durable_index) {
      continue;
    }
    // An unreadable block can make a later start damaged, so the replica stays part of the minority while it has one.
    loss = {};
    if (!keeps_unreadable_blocks_) node.get_disk().clear_read_failures();
    if (!node.get_disk().has_unreadable_blocks()) data_losses_.erase(position);
  }
  record_verified_moves();
}

Index FaultInjector::get_max_last_index() const {
  Index last_index = cluster_.get_history().get_commit_index();
  for (const SimulatedNode& node : cluster_.get_nodes()) last_index = std::max(last_index, node.get_last_index());
  return last_index;
}

bool FaultInjector::try_record_data_loss(SimulatedNode& node, bool may_be_undetected) {
  if (cluster_.get_config().get_node(node.get_id()).is_observer) return true;
  // The first election needs all founding members.
  if (cluster_.get_history().get_log_time_ns() == 0) return false;
  forget_repaired_disks();
  std::size_t other_count = 0;
  for (const auto& [id, loss] : data_losses_) {
    if (id == node.get_id()) continue;
    if (may_be_undetected && loss.may_be_undetected && !has_several_old_disks_) return false;
    ++other_count;
  }
  if (!tolerates_losses(other_count + 1, get_min_voter_count())) return false;
  relocated_ids_.insert(node.get_id());
  DataLoss& loss = data_losses_[node.get_id()];
  loss.start_count = node.get_start_count();
  loss.may_be_undetected = may_be_undetected;
  // After a detected loss, another replica may get an old disk. A return to `last_host` would then be a second one.
  if (!may_be_undetected) loss.last_host.reset();
  log_message(LogLevel::kInfo, "node {} loses data", node.get_id());
  return true;
}

void FaultInjector::block_links(const std::vector<std::pair<HostId, HostId>>& links) {
  SimulatedNetwork& network = cluster_.get_network();
  for (const auto& [source, destination] : links) network.block_link(source, destination);
  log_message(LogLevel::kInfo, "links blocked: {}", links);
  schedule_undo([&network, links] {
    log_message(LogLevel::kInfo, "links unblocked: {}", links);
    for (const auto& [source, destination] : links) network.unblock_link(source, destination);
  });
}

void FaultInjector::partition_hosts(const ReplicaIds& ids) {
  std::map<HostId, bool> sides;
  for (const SimulatedNode& node : cluster_.get_nodes())
    sides[node.get_id()] = std::ranges::count(ids, node.get_id()) > 0;
  for (const SimulatedClient* client : clients_) {
    if (draw_chance(0.6)) sides[client->get_host_id()] = draw_chance(0.5);
  }
  std::vector<std::pair<HostId, HostId>> links;
  for (const auto& [source, source_side] : sides) {
    for (const auto& [destination, destination_side] : sides) {
      if (source_side != destination_side) links.emplace_back(source, destination);
    }
  }
  block_links(links);
}

ReplicaIds FaultInjector::draw_voters(ReplicaId first_id, std::size_t count) {
  ReplicaIds ids = {first_id};
  const Membership membership = cluster_.get_node(first_id).get_status().membership;
  for (const Member& member : membership.get_members()) {
    if (member.is_voter != 0 && member.id != first_id) ids.push_back(member.id);
  }
  std::shuffle(ids.begin() + 1, ids.end(), get_random());
  ids.resize(std::min(ids.size(), count));
  return ids;
}

void FaultInjector::hold_partition(const ReplicaIds& ids, Nanoseconds duration_ns) {
  log_message(LogLevel::kInfo, "nodes {} are partitioned for {} ns", ids, duration_ns);
  cluster_.partition_nodes(ids);
  cluster_.advance_time(duration_ns);
  cluster_.get_network().unblock_all_links();
}

void FaultInjector::reboot_on_image(SimulatedNode& node, const DiskImage& image) {
  if (!try_record_data_loss(node, true)) return;
  node.lose_power();
  node.replace_disk(image);
  node.start_process();
}

void FaultInjector::start_admin_fiber(std::function<void(AdminClient&)> body) {
  admin_fibers_.remove_if([](const Fiber& fiber) { return fiber.is_finished(); });
  admin_fibers_.emplace_back(cluster_.get_scheduler(), [this, body = std::move(body)] {
    AdminClient admin = cluster_.create_admin_client();
    body(admin);
  });
}

void FaultInjector::crash_node(SimulatedNode& node) {
  log_message(LogLevel::kInfo, "crash of node {}", node.get_id());
  node.crash_process();
  schedule_restart(node);
}

void FaultInjector::crash_at_disk_operation(SimulatedNode& node) {
  node.get_disk().crash_at_operation(draw_uniform(get_random(), 1, 20));
}

void FaultInjector::power_off_node(SimulatedNode& node) {
  log_message(LogLevel::kInfo, "power loss of node {}", node.get_id());
  node.lose_power();
  schedule_restart(node);
}

void FaultInjector::stop_many_nodes(SimulatedNode& /*node*/) {
  const bool stops_all = draw_chance(0.4);
  const bool loses_power = draw_chance(0.5);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.get_start_count() == 0 || (!stops_all && draw_chance(0.5))) continue;
    if (loses_power) {
      power_off_node(node);
    } else {
      stop_node(node);
    }
  }
}

void FaultInjector::shut_down_node(SimulatedNode& node) { node.request_shutdown(); }

void FaultInjector::wipe_disk(SimulatedNode& node) {
  const bool loses_one_file = draw_chance(0.3);
  if (!try_record_data_loss(node, loses_one_file)) return;
  stop_node(node);
  DiskImage image = loses_one_file ? node.get_disk().copy_image() : DiskImage();
  if (!image.empty()) {
    const auto file = std::next(image.begin(), static_cast<int>(get_random()() % image.size()));
    log_message(LogLevel::kInfo, "{} is deleted", file->first);
    image.erase(file);
  }
  node.replace_disk(image);
}

void FaultInjector::restore_old_disk(SimulatedNode& node) {
  if (old_images_.empty() || draw_chance(0.3)) {
    old_images_[node.get_id()] = node.get_disk().copy_image();
    return;
  }
  const auto position = old_images_.contains(node.get_id()) ? old_images_.find(node.get_id()) : old_images_.begin();
  SimulatedNode& target = cluster_.get_node(position->first);
  if (!try_record_data_loss(target, true)) return;
  stop_node(target);
  target.replace_disk(position->second);
}

// The replica moves to a new host with an empty disk or a copy of its own, or returns to any earlier host.
void FaultInjector::move_between_hosts(SimulatedNode& node) {
  if (!previous_hosts_.empty() && draw_chance(0.5)) {
    const auto position = std::next(previous_hosts_.begin(), static_cast<int>(get_random()() % previous_hosts_.size()));
    SimulatedNode& target = cluster_.get_node(position->first);
    if (return_to_host(target, position->second)) previous_hosts_.erase(position);
    return;
  }
  if (draw_chance(0.5)) {
    if (counts_moves_as_losses_ && !try_record_data_loss(node, true)) return;
    move_with_disk(node);
  } else if (try_record_data_loss(node, counts_moves_as_losses_)) {
    previous_hosts_.emplace(node.get_id(), node.move_to_new_host({}));
  }
  schedule_restart(node);
}

bool FaultInjector::return_to_host(SimulatedNode& node, const HostImage& host) {
  if (!try_record_data_loss(node, true)) return false;
  log_message(LogLevel::kInfo, "node {} returns to a previous host", node.get_id());
  if (const auto position = data_losses_.find(node.get_id()); position != data_losses_.end()) {
    position->second.min_durable_index = get_max_last_index() + 1;
    position->second.last_host = node.leave_host();
  }
  node.return_to_host(host);
  node.start_process();
  return true;
}

// A replica moves, becomes part of the only majority that holds some entries, and returns to join the other replicas.
void FaultInjector::return_majority_member(SimulatedNode& /*node*/) {
  const ReplicaId leader_id = cluster_.find_leader();
  if (leader_id == 0 || get_min_voter_count() == 1) return;
  ReplicaIds ids = draw_voters(leader_id, get_min_voter_count() / 2 + 1);
  SimulatedNode& node = cluster_.get_node(ids.back());
  if (!try_record_data_loss(node, true)) return;
  node.crash_process();
  const HostImage host = node.move_to_new_host(node.get_disk().copy_image());
  node.start_process();
  cluster_.wait_until([&] { return node.get_status().recovery_state == RecoveryState::kVerified; }, max_duration_ns_);
  hold_partition(ids, draw_duration_ns() / 2);
  ids.pop_back();
  partition_hosts(ids);
  return_to_host(node, host);
}

void FaultInjector::flip_disk_bits(SimulatedNode& node) {
  corrupt_disk(node, [&](const std::string& name, std::size_t offset) {
    log_message(LogLevel::kInfo, "a bit flips in {} at offset {}", name, offset);
    node.get_disk().flip_bit(name, offset, draw_uniform(get_random(), 0U, 7U));
  });
}

void FaultInjector::corrupt_disk(SimulatedNode& node,
                                 const std::function<void(const std::string&, std::size_t)>& corrupt_byte) {
  if (!try_record_data_loss(node, true)) return;
  const DiskImage image = node.get_disk().copy_image();
  for (int count = draw_uniform(get_random(), 1, 4); count > 0 && !image.empty(); --count) {
    const auto& [name, content] = *std::next(image.begin(), static_cast<int>(get_random()() % image.size()));
    if (content.empty()) continue;
    // Headers start at multiples of the block size, and are a small part of the bytes.
    const std::size_t alignment = std::size_t{512} << (3 * draw_uniform(get_random(), 0, 2));
    std::size_t offset = get_random()() % content.size();
    if (draw_chance(0.6)) offset = offset / alignment * alignment + offset % 80;
    corrupt_byte(name, offset);
  }
  // A running replica may meet the corruption before a restart does.
  if (node.is_running()) node.allow_error_exit();
  schedule_undo([this, &node, start_count = node.get_start_count()] {
    if (node.get_start_count() == start_count) stop_node(node);
  });
}

void FaultInjector::fail_disk(SimulatedNode& node) { node.fail_disk_writes(); }

void FaultInjector::slow_down_disk(SimulatedNode& node) {
  node.get_disk().set_extra_latency(kMillisecond << draw_uniform(get_random(), 0, 6));
  schedule_undo([&node] { node.get_disk().set_extra_latency(0); });
}

void FaultInjector::stall_disk(SimulatedNode& node) { node.stall_disk(2 * draw_duration_ns()); }

void FaultInjector::isolate_node(SimulatedNode& node) {
  const int directions = std::min(draw_uniform(get_random(), 1, 5), 3);
  std::vector<std::pair<HostId, HostId>> links;
  for (const SimulatedNode& other : cluster_.get_nodes()) {
    if (&other == &node) continue;
    if (directions != 1) links.emplace_back(node.get_id(), other.get_id());
    if (directions != 2) links.emplace_back(other.get_id(), node.get_id());
  }
  block_links(links);
}

void FaultInjector::split_network(SimulatedNode& node) {
  partition_hosts(
      draw_voters(node.get_id(), draw_uniform<std::size_t>(get_random(), 1, get_min_voter_count() / 2 + 1)));
}

void FaultInjector::block_random_links(SimulatedNode& /*node*/) {
  std::vector<std::pair<HostId, HostId>> links;
  for (const SimulatedNode& source : cluster_.get_nodes()) {
    for (const SimulatedNode& destination : cluster_.get_nodes()) {
      if (&source != &destination && draw_chance(0.25)) links.emplace_back(source.get_id(), destination.get_id());
    }
  }
  block_links(links);
}

void FaultInjector::degrade_network(SimulatedNode& /*node*/) {
  NetworkConditions& conditions = cluster_.get_network().get_conditions();
  const auto draw_probability = [this] { return draw_chance(0.5) ? 0.05 * draw_uniform(get_random(), 1, 8) : 0; };
  conditions.frame_loss_probability = draw_probability();
  conditions.frame_duplication_probability = draw_probability();
  conditions.frame_delay_probability = draw_probability();
  conditions.max_frame_delay_ns = 4 * max_duration_ns_;
  conditions.max_delay_ns = base_conditions_.max_delay_ns + (draw_chance(0.3) ? draw_duration_ns() / 16 : 0);
  // Some runs stay degraded until the faults stop.
  if (draw_chance(0.8)) schedule_undo([this, &conditions] { conditions = base_conditions_; });
}

void FaultInjector::slow_down_link(SimulatedNode& node) {
  SimulatedNetwork& network = cluster_.get_network();
  network.set_host_delay(node.get_id(), draw_duration_ns() / 2);
  schedule_undo([&network, id = node.get_id()] { network.set_host_delay(id, 0); });
}

// The node keeps the larger ring, because its log may no longer fit in the previous one.
void FaultInjector::grow_ring(SimulatedNode& node) {
  // A leader respects only the rings that it has heard of, and every founding member votes in the first election.
  if (cluster_.get_history().get_log_time_ns() == 0) return;
  node.set_ring_size_factor(32);
  crash_node(node);
}

void FaultInjector::drop_message_type(SimulatedNode& node) {
  const auto type =
      draw_uniform<std::uint16_t>(get_random(), 1, static_cast<std::uint16_t>(PeerMessageType::kTimeoutNow));
  const std::uint64_t host_mask = draw_chance(0.5) ? get_random()() : ~(1ULL << node.get_id());
  // Appends get through if they are short, so that heartbeats or parts of the log still arrive.
  const std::size_t max_append_bytes = sizeof(AppendRequest) + draw_uniform<std::size_t>(get_random(), 0, 128);
  SimulatedNetwork& network = cluster_.get_network();
  network.set_frame_filter([=](HostId /*source*/, HostId destination, Bytes frame) {
    return (load_struct<FrameHeader>(frame).type & ~kPackedTypeFlag) != type || (host_mask >> destination & 1U) == 0 ||
           (PeerMessageType{type} == PeerMessageType::kAppendRequest && frame.size() <= max_append_bytes);
  });
  schedule_undo([&network] { network.set_frame_filter(nullptr); });
}

// The leader resumes in a minority, and does not know that its successor has committed entries.
void FaultInjector::depose_paused_leader(SimulatedNode& /*node*/) {
  const ReplicaId leader_id = cluster_.find_leader();
  if (leader_id == 0 || get_min_voter_count() == 1) return;
  const Nanoseconds pause_ns = draw_uniform(get_random(), 2, 4) * cluster_.get_config().election_timeout_ns;
  const ReplicaIds ids = draw_voters(leader_id, get_min_voter_count() / 2 + 1);
  const DiskImage image = cluster_.get_node(ids.back()).get_disk().copy_image();
  const ReplicaIds minority_ids(ids.begin(), ids.end() - (ids.size() > 1 ? 1 : 0));
  cluster_.get_node(leader_id).pause_process(pause_ns);
  hold_partition(minority_ids, pause_ns);
  if (draw_chance(0.5)) {
    partition_hosts(minority_ids);
  } else {
    partition_hosts(ids);
    reboot_on_image(cluster_.get_node(ids.back()), image);
  }
}

// A member of the only majority that holds some entries forgets them, and joins the other replicas.
void FaultInjector::roll_back_majority_member(SimulatedNode& /*node*/) {
  const ReplicaId leader_id = cluster_.find_leader();
  if (leader_id == 0 || get_min_voter_count() == 1) return;
  ReplicaIds ids = draw_voters(leader_id, get_min_voter_count() / 2 + 1);
  std::ranges::shuffle(ids, get_random());
  SimulatedNode& node = cluster_.get_node(ids.back());
  const DiskImage image = node.get_disk().copy_image();
  hold_partition(ids, draw_duration_ns() / 2);
  ids.pop_back();
  partition_hosts(ids);
  reboot_on_image(node, image);
}

void FaultInjector::reset_connections(SimulatedNode& node) {
  if (draw_chance(0.3)) {
    cluster_.get_network().reset_connections(node.get_id());
    return;
  }
  for (int count = draw_uniform(get_random(), 1, 8); count > 0; --count)
    cluster_.get_network().reset_random_connection();
}

void FaultInjector::pause_node(SimulatedNode& node) { node.pause_process(draw_duration_ns()); }

void FaultInjector::pause_thread(SimulatedNode& node) { node.pause_random_thread(draw_duration_ns()); }

void FaultInjector::jump_clock(SimulatedNode& node) {
  // The first entry takes its time from the wall clock, which nothing can check.
  if (!jumps_clocks_ || cluster_.get_history().get_log_time_ns() == 0) return;
  const Nanoseconds limit_ns = draw_chance(0.5) ? 100'000 * kSecond : kSecond;
  const Nanoseconds delta_ns = draw_uniform(get_random(), -limit_ns, limit_ns);
  // A faulty time server misleads many hosts at once.
  const double spread_probability = draw_chance(0.3) ? 0.8 : 0;
  for (SimulatedNode& other : cluster_.get_nodes()) {
    if (&other != &node && !draw_chance(spread_probability)) continue;
    other.get_clock().jump_wall_clock(delta_ns);
    if (delta_ns > 0) fast_clock_ids_.insert(other.get_id());
  }
  update_history_limits();
}

// Each node gets the new executable at its next start.
void FaultInjector::raise_version(SimulatedNode& node) {
  ++cluster_.get_state_machine_type().max_version;
  if (node.is_running()) crash_node(node);
}

void FaultInjector::disturb_consumer(SimulatedNode& node) {
  SimulatedClient& client = *clients_[get_random()() % clients_.size()];
  if (!subscribers_.empty() && draw_chance(0.3)) {
    subscribers_[get_random()() % subscribers_.size()]->pause_process(2 * draw_duration_ns());
  } else if (draw_chance(0.5)) {
    client.pause_process(2 * draw_duration_ns());
  } else {
    block_links({{node.get_id(), client.get_host_id()}});
  }
}

void FaultInjector::transfer_leadership(SimulatedNode& node) {
  start_admin_fiber([request = MemberRequest{.id = node.is_leader() ? 0 : node.get_id()}](AdminClient& admin) {
    admin.send_to_leader(RequestType::kTransferLeadership, view_bytes(request), kAdminTimeoutNs);
  });
}

void FaultInjector::request_checkpoint(SimulatedNode& /*node*/) {
  start_admin_fiber([request = CheckpointRequest{.saves_snapshot = get_random()() % 2}](AdminClient& admin) {
    admin.send_to_leader(RequestType::kCheckpoint, view_bytes(request), kAdminTimeoutNs);
  });
}

void FaultInjector::grow_capacities(SimulatedNode& node) {
  // The first settings cannot respect a founding member that is unreachable.
  if (cluster_.get_history().get_applied_commands().empty()) return;
  Config& config = cluster_.get_config();
  ++config.state_machine_options["capacity"];
  if (draw_chance(0.5)) config.max_sessions += 2;
  if (draw_chance(0.5)) config.max_window_slots += 128;
  if (draw_chance(0.3) && config.segment_count < 12) ++config.segment_count;
  // The cluster waits only for its members, so the operator restarts all other nodes first.
  for (SimulatedNode& other : cluster_.get_nodes()) {
    const bool is_certain_member = certain_voter_ids_.contains(other.get_id());
    if (other.is_running() && (&other == &node || !is_certain_member)) crash_node(other);
  }
}

}  // namespace flatlog
