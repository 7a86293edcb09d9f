#include "simulation/datagram_fault_injector.h"

#include "base/logging.h"

namespace flatlog {

DatagramFaultInjector::DatagramFaultInjector(SimulatedNetwork& network)
    : network_(network),
      scheduler_(network.get_scheduler()),
      base_conditions_(network.get_conditions()),
      timer_(scheduler_, [this] { change_faults(); }) {
  timer_.schedule_at(scheduler_.get_now_ns());
}

DatagramFaultInjector::~DatagramFaultInjector() { clear_faults(); }

void DatagramFaultInjector::clear_faults() {
  NetworkConditions& conditions = network_.get_conditions();
  conditions.datagram_loss_probability = base_conditions_.datagram_loss_probability;
  conditions.datagram_duplication_probability = base_conditions_.datagram_duplication_probability;
  conditions.datagram_delay_probability = base_conditions_.datagram_delay_probability;
  conditions.max_queued_datagram_count = base_conditions_.max_queued_datagram_count;
  network_.set_datagram_filter(nullptr);
}

void DatagramFaultInjector::change_faults() {
  clear_faults();
  Random& random = scheduler_.get_random();
  const auto draw_probability = [&] { return scheduler_.draw_chance(0.6) ? 0.05 * draw_uniform(random, 1, 8) : 0; };
  NetworkConditions& conditions = network_.get_conditions();
  conditions.datagram_loss_probability = draw_probability();
  conditions.datagram_duplication_probability = draw_probability();
  conditions.datagram_delay_probability = draw_probability();
  if (scheduler_.draw_chance(0.2)) conditions.max_queued_datagram_count = draw_uniform(random, 1, 4);
  // One bit for each direction of each pair of hosts.
  const std::uint64_t blocked_links = !scheduler_.draw_chance(0.15) ? 0
                                      : scheduler_.draw_chance(0.5) ? random()
                                                                    : ~0ULL;
  network_.set_datagram_filter([blocked_links](HostId source, HostId destination, Bytes /*datagram*/) {
    return (blocked_links >> (source * 11 + destination) % 64 & 1U) == 0;
  });
  log_message(LogLevel::kInfo, "datagrams: loss={:.2} duplication={:.2} delay={:.2} queue={} blocked_links={:x}",
              conditions.datagram_loss_probability, conditions.datagram_duplication_probability,
              conditions.datagram_delay_probability, conditions.max_queued_datagram_count, blocked_links);
  timer_.schedule_at(scheduler_.get_now_ns() + draw_uniform(random, kMillisecond, 400 * kMillisecond));
}

}  // namespace flatlog
