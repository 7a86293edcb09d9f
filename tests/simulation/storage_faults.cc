// The faults of FaultSet::kWithStorageFaults.
#include "simulation/fault_injector.h"
#include "simulation/volume.h"

namespace flatlog {

void FaultInjector::delay_some_writes(SimulatedNode& node) {
  const double probability = 0.1 * draw_uniform(get_random(), 1, 5);
  node.get_disk().set_slow_writes(probability, 10 * kMillisecond << draw_uniform(get_random(), 0, 5));
  schedule_undo([&node] { node.get_disk().set_slow_writes(0, 0); });
}

// A follower still writes entries of the old leader when those of the new one arrive.
void FaultInjector::depose_leader_during_slow_write(SimulatedNode& /*node*/) {
  const ReplicaId leader_id = cluster_.find_leader();
  if (leader_id == 0 || get_min_voter_count() < 3) return;
  const ReplicaIds ids = draw_voters(leader_id, get_min_voter_count() / 2);
  const Nanoseconds timeout_ns = cluster_.get_config().election_timeout_ns;
  for (const ReplicaId id : ids) cluster_.get_node(id).get_disk().set_slow_writes(1, 8 * timeout_ns);
  hold_partition(ids, 2 * timeout_ns);
  for (const ReplicaId id : ids) cluster_.get_node(id).get_disk().set_slow_writes(0, 0);
}

void FaultInjector::fail_block_reads(SimulatedNode& node) {
  corrupt_disk(node, [&](const std::string& name, std::size_t offset) {
    log_message(LogLevel::kInfo, "{} is unreadable at offset {}", name, offset);
    node.get_disk().fail_block_reads(name, offset);
  });
}

void FaultInjector::fill_snapshot_volumes(SimulatedNode& first_node) {
  const bool affects_all = draw_chance(0.5);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!affects_all && &node != &first_node) continue;
    node.get_disk().set_snapshot_volume_full(true);
    schedule_undo([&node] { node.get_disk().set_snapshot_volume_full(false); });
  }
}

// The replica may be repaired on the empty mount point, so that the volume is an old disk when it returns.
void FaultInjector::start_without_volume(SimulatedNode& node) {
  if (!try_record_data_loss(node, true)) return;
  const auto volume = static_cast<Volume>(draw_uniform(get_random(), 0, 2));
  if (draw_chance(0.5)) node.lose_power();
  DiskImage files = exchange_volume(node, volume);
  node.start_process();
  schedule_undo([this, &node, volume, files = std::move(files)] {
    if (!try_record_data_loss(node, true)) return;
    log_message(LogLevel::kInfo, "the volume of node {} returns", node.get_id());
    if (draw_chance(0.5)) node.lose_power();
    exchange_volume(node, volume, files);
    node.start_process();
  });
}

// No replica can be repaired, so this loses no data and is outside the fault bound.
void FaultInjector::start_all_without_volumes(SimulatedNode& /*node*/) {
  struct UnmountedNode {
    SimulatedNode* node;
    Volume volume;
    DiskImage hidden_files;
    DiskImage start_image;
  };
  // A pending undo could restore a volume meanwhile.
  while (!pending_undos_.empty()) run_undo(pending_undos_.begin()->first);
  std::vector<UnmountedNode> nodes;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.get_start_count() == 0) continue;
    // A log that starts at index 1 needs no snapshot volume.
    const bool needs_snapshot = node.get_status().first_retained_index > 1 && !data_losses_.contains(node.get_id());
    const Volume volume = needs_snapshot && draw_chance(0.5) ? Volume::kSnapshot
                          : draw_chance(0.5)                 ? Volume::kData
                                                             : Volume::kShared;
    if (draw_chance(0.5)) node.lose_power();
    DiskImage hidden_files = exchange_volume(node, volume);
    nodes.push_back({&node, volume, std::move(hidden_files), node.get_disk().copy_image()});
  }
  for (const UnmountedNode& unmounted : nodes) unmounted.node->start_process();
  cluster_.advance_time(draw_duration_ns());
  for (const UnmountedNode& unmounted : nodes) {
    require_property(unmounted.node->get_disk().copy_image() == unmounted.start_image,
                     "node {} changed its files without a leader", unmounted.node->get_id());
    exchange_volume(*unmounted.node, unmounted.volume, unmounted.hidden_files);
    schedule_restart(*unmounted.node);
  }
}

}  // namespace flatlog
