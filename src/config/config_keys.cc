#include "config/config_keys.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <charconv>
#include <limits>
#include <ranges>
#include <sstream>
#include <vector>

#include "base/check.h"

// Returns an accessor that works on a const and a mutable target.
// NOLINTNEXTLINE(bugprone-macro-parentheses): a member name cannot be parenthesized.
#define FIELD(member) [](auto& target) -> auto& { return target.member; }

namespace flatlog {
namespace {

constexpr std::int64_t kMaxInteger = std::numeric_limits<std::int64_t>::max();
constexpr std::int64_t kMaxNodeId = std::numeric_limits<std::int32_t>::max();
constexpr std::int64_t kMaxPort = std::numeric_limits<std::uint16_t>::max();
constexpr std::int64_t kHourMs = 3'600'000;

std::string format_toml(const toml::node& value) {
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string quote_string(const std::string& text) { return format_toml(toml::value(text)); }

std::int64_t read_integer(const toml::node& value, std::int64_t minimum, std::int64_t maximum) {
  const auto integer = value.value_exact<std::int64_t>();
  if (!integer || *integer < minimum || *integer > maximum) {
    throw_error("must be an integer from {} to {}, without quotes or a unit", minimum, maximum);
  }
  return *integer;
}

std::string read_string(const toml::node& value) {
  const auto text = value.value_exact<std::string>();
  if (!text || text->empty() || text->find('\0') != std::string::npos) {
    throw_error("must be a non-empty string in quotes");
  }
  return *text;
}

bool is_alphanumeric(std::string_view text, std::string_view other_characters) {
  return std::ranges::all_of(text, [&](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
           other_characters.find(character) != std::string_view::npos;
  });
}

// The name is also that of a table in the file.
std::string read_state_machine_name(const toml::node& value) {
  std::string name = read_string(value);
  if (!is_alphanumeric(name, "_-") || name == "replica" || name == "observer" || find_cluster_key(name) != nullptr) {
    throw_error("must consist of letters, digits, '_' and '-', and differ from the other keys and tables");
  }
  return name;
}

std::string read_host(const toml::node& value) {
  std::string host = read_string(value);
  // An IPv6 address has at least two colons, so one colon introduces a port.
  if (!is_alphanumeric(host, ".-_:%") || std::ranges::count(host, ':') == 1 || host.size() >= sizeof(Address::host)) {
    throw_error("must be a host name or an IP address of under {} characters, without a port or brackets",
                sizeof(Address::host));
  }
  return host;
}

std::string read_site(const toml::node& value) {
  std::string site = read_string(value);
  if (!is_alphanumeric(site, ".-_") || site.size() > sizeof(Placement::site)) {
    throw_error("must consist of at most {} letters, digits, '.', '_' and '-'", sizeof(Placement::site));
  }
  return site;
}

// Converts to the KeyCodec of any target that its functions accept.
template <typename Read, typename Format>
struct GenericCodec {
  Read read_value;
  Format format_value;

  template <typename Target>
  operator KeyCodec<Target>() const {
    return {read_value, format_value};
  }
};
template <typename Read, typename Format>
GenericCodec(Read, Format) -> GenericCodec<Read, Format>;

// The field holds the file's value times `unit`.
auto make_integer_codec(auto get_field, std::int64_t minimum, std::int64_t maximum, std::int64_t unit = 1) {
  return GenericCodec{
      [=](auto& target, const toml::node& value) {
        auto& field = get_field(target);
        field = static_cast<std::decay_t<decltype(field)>>(read_integer(value, minimum, maximum) * unit);
      },
      [=](const auto& target) { return fmt::to_string(static_cast<std::int64_t>(get_field(target)) / unit); }};
}

auto make_boolean_codec(auto get_field) {
  return GenericCodec{[=](auto& target, const toml::node& value) {
                        if (!value.is_boolean()) throw_error("must be true or false, without quotes");
                        get_field(target) = value.value_or(false);
                      },
                      [=](const auto& target) { return fmt::to_string(get_field(target)); }};
}

auto make_string_codec(auto get_field, std::string (*read_text)(const toml::node&) = read_string) {
  return GenericCodec{[=](auto& target, const toml::node& value) { get_field(target) = read_text(value); },
                      [=](const auto& target) { return quote_string(get_field(target)); }};
}

// `names` are in the order of the enumerators.
auto make_enum_codec(auto get_field, const std::vector<std::string>& names) {
  return GenericCodec{
      [=](auto& target, const toml::node& value) {
        const auto name = std::ranges::find(names, value.value_or(std::string()));
        if (name == names.end()) throw_error("must be one of \"{}\"", fmt::join(names, "\", \""));
        auto& field = get_field(target);
        field = static_cast<std::decay_t<decltype(field)>>(name - names.begin());
      },
      [=](const auto& target) { return quote_string(names[static_cast<std::size_t>(get_field(target))]); }};
}

std::vector<std::int64_t> read_list(const toml::node& value, std::int64_t minimum, std::int64_t maximum) {
  if (!value.is_array()) throw_error("must be an array of integers, such as [2, 3]");
  std::vector<std::int64_t> elements;
  for (const toml::node& element : *value.as_array()) {
    const std::int64_t integer = element.value_exact<std::int64_t>().value_or(minimum - 1);
    if (integer < minimum || integer > maximum || std::ranges::count(elements, integer) > 0) {
      throw_error("must hold distinct integers from {} to {}", minimum, maximum);
    }
    elements.push_back(integer);
  }
  return elements;
}

auto make_list_codec(auto get_field, std::int64_t minimum, std::int64_t maximum) {
  return GenericCodec{[=](auto& target, const toml::node& value) {
                        const std::vector<std::int64_t> elements = read_list(value, minimum, maximum);
                        get_field(target).assign(elements.begin(), elements.end());
                      },
                      [=](const auto& target) { return fmt::format("[{}]", fmt::join(get_field(target), ", ")); }};
}

auto make_cpu_codec(auto get_field) { return make_list_codec(get_field, 0, CPU_SETSIZE - 1); }

KeyCodec<NodeConfig> make_node_host_codec() {
  return {[](NodeConfig& node, const toml::node& value) {
            node.address = make_address(read_host(value), node.address.port);
          },
          [](const NodeConfig& node) { return quote_string(std::string(node.address.get_host())); }};
}

// An id is a string, because a session id can exceed the integers of TOML.
SessionCommandId read_command_id(const toml::node& value) {
  const std::string text = value.value_exact<std::string>().value_or("");
  const char* end = text.data() + text.size();
  SessionCommandId id;
  const char* separator = std::from_chars(text.data(), end, id.session_id).ptr;
  if (*separator != ':' || std::from_chars(separator + 1, end, id.sequence).ptr != end || id.session_id == 0 ||
      id.sequence == 0) {
    throw_error(R"(each element must have the form "SESSION_ID:SEQUENCE", with two positive integers)");
  }
  return id;
}

KeyCodec<Config> make_skipped_commands_codec() {
  return {[](Config& config, const toml::node& value) {
            if (!value.is_array()) throw_error(R"(must be an array of strings, such as ["1048577:12"])");
            config.skipped_commands.clear();
            for (const toml::node& element : *value.as_array())
              config.skipped_commands.push_back(read_command_id(element));
          },
          [](const Config& config) {
            const auto format_id = [](const SessionCommandId& id) {
              return fmt::format(R"("{}:{}")", id.session_id, id.sequence);
            };
            return fmt::format("[{}]", fmt::join(config.skipped_commands | std::views::transform(format_id), ", "));
          }};
}

// clang-format off
std::vector<Key<Config>> make_cluster_keys() {
  return {
    {"cluster_id", make_integer_codec(FIELD(cluster_id), 1, kMaxInteger),
     "Checked on every connection, certificate and data directory. Never change it."},
    {"state_machine", make_string_codec(FIELD(state_machine), read_state_machine_name),
     R"("ledger", "sequencer", or the name of an embedded one. Its options are in the table of that name.)"},
    {"skipped_commands", make_skipped_commands_codec(),
     "Committed commands that are not applied, because they stop every replica. See `flatlog admin skip-command`.", true},

    {"tls", make_boolean_codec(FIELD(tls.is_enabled)),
     "Mutual TLS 1.3 on all connections."},
    {"tls_directory", make_string_codec(FIELD(tls.directory)),
     "Holds ca.pem, and NAME.pem and NAME.key for node-ID, client, subscriber and admin."},
    {"insecure", make_boolean_codec(FIELD(insecure)),
     "Allows plaintext outside loopback. Anyone who can connect can then act as an administrator or a peer."},
    {"metrics_host", make_string_codec(FIELD(metrics_host), read_host),
     "The address that the HTTP endpoints bind to. They are read-only, and have no TLS or authentication."},
    {"fault_injection", make_boolean_codec(FIELD(fault_injection)),
     "Enables `flatlog admin inject-fault`. For tests only."},
    {"allow_volatile_storage", make_boolean_codec(FIELD(allow_volatile_storage)),
     "Allows a data directory on tmpfs or on an overlay that is volatile or in memory, where nothing is durable. For benchmarks only."},
    {"marker_directory", make_string_codec(FIELD(marker_directory)),
     "A directory on tmpfs, for the page that tells a process restart from a reboot."},

    {"max_connections", make_integer_codec(FIELD(max_connections), 8, 1 << 20),
     "Client and admin connections of each node, standby connections included."},
    {"max_in_flight_kib", make_integer_codec(FIELD(max_in_flight_bytes), 8, 1 << 16, kKibibyte),
     "A connection is not read while this much of its requests is unanswered, or more if few compete."},
    {"max_subscribers", make_integer_codec(FIELD(max_subscribers), 1, 1 << 16),
     "Streams that each node serves to subscribers, observers and followers that catch up."},
    {"max_sessions", make_integer_codec(FIELD(max_sessions), 1, 1 << 20),
     "Open client sessions. The cluster uses the smallest value among its members, and never lowers it."},
    {"max_window_slots", make_integer_codec(FIELD(max_window_slots), 64, 1 << 28),
     "The sum of all sessions' window sizes. It changes as max_sessions does."},
    {"session_timeout_ms", make_integer_codec(FIELD(session_timeout_ns), 100, 24 * kHourMs, kMillisecond),
     "A session expires after this long without a request."},
    {"subscriber_timeout_ms", make_integer_codec(FIELD(subscriber_timeout_ns), 100, kHourMs, kMillisecond),
     "A consumer that accepts nothing for this long is disconnected."},

    {"replication_mode", make_enum_codec(FIELD(replication_mode), {"auto", "direct", "relayed"}),
     R"("relayed": the fastest followers forward entries to the others. "auto": only while the leader's link is full.)",
     true},
    {"heartbeat_interval_ms", make_integer_codec(FIELD(heartbeat_interval_ns), 1, kHourMs, kMillisecond),
     "Between the leader's heartbeats."},
    {"election_timeout_ms", make_integer_codec(FIELD(election_timeout_ns), 3, kHourMs, kMillisecond),
     "A follower campaigns after 1 to 1.5 times this long without a leader, or up to 50 ms sooner on a steady link."},
    {"recovery_timeout_ms", make_integer_codec(FIELD(recovery_timeout_ns), 3, kHourMs, kMillisecond),
     "After reboots, how long the cluster waits for a member that does not answer."},
    {"disk_stall_timeout_ms", make_integer_codec(FIELD(disk_stall_timeout_ns), 1, kHourMs, kMillisecond),
     "A leader whose log write takes this long transfers leadership."},
    {"leader_return_delay_ms", make_integer_codec(FIELD(leader_return_delay_ns), 0, kHourMs, kMillisecond),
     "A leader hands over to a voter of a higher leader_priority that has been healthy this long. 0: never.", true},
    {"handover_timeout_us", make_integer_codec(FIELD(handover_timeout_ns), 0, kSecond / kMicrosecond, kMicrosecond),
     "A successor takes over from a leader that is silent this long: try 1000 on dedicated hosts. 0: off, because every "
     "longer pause causes an election.", true},
    {"confirm_results", make_boolean_codec(FIELD(confirms_results)),
     "Each reply waits until a majority has computed the same result, which takes one more round trip.", true},
    {"stall_threshold_us", make_integer_codec(FIELD(stall_threshold_ns), 0, kSecond / kMicrosecond, kMicrosecond),
     "`flatlog stalls` lists the commits that take this much longer than twice the median. 0: none is recorded.", true},

    {"ring_size_mib", make_integer_codec(FIELD(ring_size_bytes), 1, 1 << 16, kMebibyte),
     "The recent log entries in memory. A power of two; size it for 2 s of peak traffic."},
    {"queue_size_kib", make_integer_codec(FIELD(queue_size_bytes), 32, 1 << 20, kKibibyte),
     "Each queue between two threads. A power of two."},
    {"segment_size_mib", make_integer_codec(FIELD(segment_size_bytes), 1, 2048, kMebibyte),
     "Each log file. It is fixed when a data directory is created."},
    {"segment_count", make_integer_codec(FIELD(segment_count), 4, 1 << 16),
     "Log files, which are reused in rotation. It may grow between restarts."},
    {"max_write_kib", make_integer_codec(FIELD(max_write_bytes), 64, 1 << 20, kKibibyte),
     "The largest log write. At most half a segment is used."},
    {"transfer_size_kib", make_integer_codec(FIELD(transfer_size_bytes), 8, 1 << 14, kKibibyte),
     "One background read, snapshot write or stream frame. A power of two."},
    {"disk_backend", make_enum_codec(FIELD(disk_backend), {"aio", "io_uring", "blocking", "auto"}),
     R"("io_uring", "aio" or "blocking", all equally durable. "auto" is io_uring if it is allowed, else aio.)"},
    {"write_depth", make_integer_codec(FIELD(write_depth), 0, 16),
     "Log writes in flight. 0 selects 3 while a write takes under 50 us, and otherwise 1."},
    {"min_write_interval_us", make_integer_codec(FIELD(min_write_interval_ns), 0, 1'000'000, kMicrosecond),
     "Between submissions while another log write is in flight."},
    {"emulated_write_latency_us", make_integer_codec(FIELD(emulated_write_latency_ns), 0, 1'000'000, kMicrosecond),
     "The minimum time of a log write, to emulate a drive on tmpfs. Needs allow_volatile_storage."},
    {"emulated_site_round_trip_us", make_integer_codec(FIELD(emulated_site_round_trip_ns), 0, 1'000'000, kMicrosecond),
     "Added to peer messages between replicas of different sites, half in each direction. Needs fault_injection.", true},
    {"snapshot_mib_per_s", make_integer_codec(FIELD(snapshot_bytes_per_s), 1, 1 << 20, kMebibyte),
     "The rate of snapshot writes. It is raised as needed to finish before the log fills."},
    {"max_replay_entries", make_integer_codec(FIELD(max_replay_entries), 0, std::int64_t{1} << 40),
     "A snapshot starts after this many entries, once a quarter of the log is new. 0 waits until the log needs one.", true},
    {"scrub_mib_per_s", make_integer_codec(FIELD(scrub_bytes_per_s), 0, 1 << 20, kMebibyte),
     "The rate at which a node rereads its snapshot and log to find corruption. 0 disables that.", true},
    {"catch_up_mib_per_s", make_integer_codec(FIELD(catch_up_bytes_per_s), 1, 1 << 20, kMebibyte),
     "The rate at which a replica that is behind fetches. It is raised as needed to gain on the leader."},

    {"thread_mode", make_enum_codec(FIELD(threads.mode), {"auto", "dedicated", "compact"}),
     R"("dedicated": pinned, spinning threads. "compact": threads that sleep when idle. "auto": dedicated if it fits.)"},
    {"sequencer_pause_us", make_integer_codec(FIELD(sequencer_pause_ns), 0, 100, kMicrosecond),
     "The longest pause after a poll of a dedicated leader's sequencer, while its threads stall often.", true},
    {"high_rate_entries_per_s", make_integer_codec(FIELD(high_rate_entries_per_s), 0, 100'000'000),
     "Above this rate, dedicated threads take the duties that favor throughput over latency.", true},
    {"leader_cpus", make_cpu_codec(FIELD(threads.leader_cpus)),
     "The current leader's client and peer I/O threads spin on these. Replicas on one host share them."},
    {"background_cpus", make_cpu_codec(FIELD(threads.background_cpus)),
     "Snapshots, streams, handshakes and metrics run on these."},
    {"generator_cpus", make_cpu_codec(FIELD(threads.generator_cpus)),
     "Left free for `flatlog bench`."},
  };
}

std::vector<Key<NodeConfig>> make_node_keys() {
  return {
    {"id", make_integer_codec(FIELD(id), 1, kMaxNodeId),
     "Unique among replicas and observers. Never reuse the id of a removed replica."},
    {"host", make_node_host_codec(),
     "The name or IP address at which peers and clients reach the node."},
    {"port", make_integer_codec(FIELD(address.port), 1, kMaxPort),
     "For peers, clients, subscribers and admin."},
    {"metrics_port", make_integer_codec(FIELD(metrics_port), 0, kMaxPort),
     "For /metrics, /livez and /readyz. 0 or absent: none."},
    {"data_directory", make_string_codec(FIELD(data_directory)),
     "The default is replica-ID."},
    {"snapshot_directory", make_string_codec(FIELD(snapshot_directory)),
     "The default is data_directory."},
    {"cpus", make_cpu_codec(FIELD(cpus)),
     "Two CPUs of its own, for the sequencer and the log writer."},
    {"founding_member", make_boolean_codec(FIELD(is_founding_member)),
     "false for a replica that joins through `flatlog admin add-learner`."},
    {"parents", make_list_codec(FIELD(parents), 1, kMaxNodeId),
     "The nodes that an observer takes the log from, in order of preference."},
    {"site", make_string_codec(FIELD(site), read_site),
     "The zone or data center. Its nodes may fail together, and prefer each other as sources."},
    {"leader_priority", make_integer_codec(FIELD(leader_priority), 0, 1'000'000),
     "A healthy voter with the highest one leads. The default is 1."},
    {"max_source_age_ms", make_integer_codec(FIELD(max_source_age_ns), 100, 24 * kHourMs, kMillisecond),
     "An observer is not ready once its log has not been current for this long. The default is 10000."},
  };
}
// clang-format on

template <typename Target>
const Key<Target>* find_key(std::span<const Key<Target>> keys, std::string_view name) {
  const auto key = std::ranges::find(keys, name, &Key<Target>::name);
  return key == keys.end() ? nullptr : &*key;
}

// Returns a remedy with the key that shares the longest prefix with `name`.
template <typename Target>
std::string suggest_key(std::span<const Key<Target>> keys, std::string_view name) {
  constexpr std::ptrdiff_t kMinPrefixLength = 4;
  const auto get_prefix_length = [name](const Key<Target>& key) {
    return std::ranges::mismatch(name, key.name).in1 - name.begin();
  };
  const auto closest = std::ranges::max_element(keys, {}, get_prefix_length);
  if (get_prefix_length(*closest) < kMinPrefixLength)
    return "remove it, or see docs/reference/configuration.md for the keys";
  return fmt::format("did you mean {}? See docs/reference/configuration.md for the keys", closest->name);
}

// Calls `read_value`, and completes the message of its Error.
void read_named_value(std::string_view name, const toml::node& value, const std::function<void()>& read_value) {
  try {
    read_value();
  } catch (const Error& error) {
    throw_error("{} = {}: {}", name, value.is_table() ? "{...}" : format_toml(value), error.what());
  }
}

template <typename Target>
void set_key(std::span<const Key<Target>> keys, Target& target, std::string_view name, const toml::node& value) {
  const Key<Target>* key = find_key(keys, name);
  if (key == nullptr) throw_error("unknown key '{}'; {}", name, suggest_key(keys, name));
  read_named_value(name, value, [&] { key->codec.read_value(target, value); });
}

void refuse_cluster_key(std::string_view name) {
  if (find_cluster_key(name) != nullptr) throw_error("{} is a top-level key; move it above the first table", name);
}

}  // namespace

// The tables are never destroyed, because an exit handler or another thread may open a client during the exit.
std::span<const Key<Config>> get_cluster_keys() {
  static const auto* const keys = new std::vector<Key<Config>>(make_cluster_keys());
  return *keys;
}

std::span<const Key<NodeConfig>> get_node_keys() {
  static const auto* const keys = new std::vector<Key<NodeConfig>>(make_node_keys());
  return *keys;
}

const Key<Config>* find_cluster_key(std::string_view name) { return find_key(get_cluster_keys(), name); }

void set_cluster_key(Config& config, std::string_view name, const toml::node& value) {
  // Every file of 0.1.x has these keys. The first is now derived from the membership, and takeover replaced the second.
  if (name == "allow_bare_majority" || name == "preemption_guard") return;
  set_key(get_cluster_keys(), config, name, value);
}

void set_node_key(NodeConfig& node, std::string_view name, const toml::node& value) {
  refuse_cluster_key(name);
  set_key(get_node_keys(), node, name, value);
}

void set_state_machine_key(Config& config, const StateMachineType* type, std::string_view name,
                           const toml::node& value) {
  refuse_cluster_key(name);
  if (type != nullptr) check_state_machine_key(*type, name);
  read_named_value(name, value,
                   [&] { config.state_machine_options[std::string(name)] = read_integer(value, 0, kMaxInteger); });
}

void check_state_machine_key(const StateMachineType& type, std::string_view name) {
  if (type.default_options.contains(std::string(name))) return;
  if (type.default_options.empty())
    throw_error("unknown key '{}' in [{}], which has no keys; remove it", name, type.name);
  throw_error("unknown key '{}' in [{}]; use one of {}", name, type.name,
              fmt::join(std::views::keys(type.default_options), ", "));
}

const StateMachineType* find_state_machine_type(const Config& config, std::span<const StateMachineType> types) {
  const auto type = std::ranges::find(types, config.state_machine, &StateMachineType::name);
  return type == types.end() ? nullptr : &*type;
}

}  // namespace flatlog
