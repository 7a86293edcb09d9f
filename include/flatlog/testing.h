// Checks an embedded state machine against the rules of docs/guide/embedding.md, without a cluster.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <random>
#include <vector>

#include "flatlog/state_machine.h"

namespace flatlog::testing {

// Returns a typical request at the log time `timestamp_ns`. Draw from few keys, so that requests meet each other.
using RequestFunction = std::function<std::vector<std::byte>(std::mt19937_64& random, Nanoseconds timestamp_ns)>;

struct RequestGenerator {
  RequestFunction generate_command;
  RequestFunction generate_query;  // Without it, the queries are only arbitrary bytes.
};

struct CheckOptions {
  // Replace the type's defaults. Choose small capacities, so that the tables fill. Instances reserve up to three times
  // each option in StateMachineType::capacity_names.
  StateMachineOptions state_machine_options;
  std::uint64_t seed = 1;
  std::size_t command_count = 20'000;
  Nanoseconds max_time_step_ns = 1'000'000'000;  // Between two commands, unless the time jumps to a deadline.
};

// Applies the same generated and damaged requests to two instances. One of them reserves other capacities, changes
// threads, gets further queries and prefetches, is saved while it applies commands if it uses tables, and is loaded
// from its snapshots. The capacities double midway, and a second run passes through all versions.
// Throws Error, with the seed, the index and the request, at the first difference in results or snapshots, at an
// exception or oversized result, and at an allocation in a method that runs on the hot path.
void check_state_machine(const StateMachineType& type, const RequestGenerator& generator,
                         const CheckOptions& options = {});

}  // namespace flatlog::testing
