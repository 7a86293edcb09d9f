#include "provision/cluster_init.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <map>
#include <set>

#include "base/arena.h"
#include "config/config_file.h"
#include "flatlog/ledger_card.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

std::unique_ptr<StateMachine> check_options(const StateMachineOptions& options, std::pmr::memory_resource& /*memory*/) {
  if (options.at("max_holds") == 0) throw Error("max_holds is 0");
  return nullptr;
}

auto is_within_5_percent_above(std::uint64_t count) {
  return testing::AllOf(testing::Gt(count), testing::Lt(count + (count / 20)));
}

class ClusterInitTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(options.directory); }

  Config create_config() { return load_config(init_cluster(options)); }

  void add_ledger_options() {
    options.state_machine_types[0].default_options.insert({{"reserved_time_ordered_holds", 0},
                                                           {"max_remembered_ids", 0},
                                                           {"max_card_records", 0},
                                                           {"max_packed_holds", 0},
                                                           {"id_retention_s", 600}});
  }
  std::uint64_t get_sized_option(const std::string& key) {
    std::filesystem::remove_all(options.directory);
    return create_config().state_machine_options.at(key);
  }

  void expect_refusal(const std::string& message) {
    EXPECT_THAT([&] { init_cluster(options); }, testing::ThrowsMessage<Error>(HasSubstr(message)));
    EXPECT_FALSE(std::filesystem::exists(options.directory));
  }

  ClusterInitOptions options{
      .directory = testing::TempDir() + "flatlog-init-" + std::to_string(getpid()),
      .state_machine_types = {
          {.name = "ledger", .default_options = {{"max_accounts", 10}, {"max_holds", 20}}, .create = check_options}}};
};

TEST_F(ClusterInitTest, PeakRateSizesTheLogAndTablesForTenMinutes) {
  options.load.peak_rate = 300'000;
  add_ledger_options();
  options.overrides = {"max_remembered_ids=5", "segment_size_mib=64"};
  const Config config = create_config();
  const std::uint64_t unpadded_bytes = options.load.peak_rate * (64 + 200) * 600;
  EXPECT_THAT(config.segment_count * config.segment_size_bytes,
              testing::AllOf(testing::Gt(unpadded_bytes), testing::Lt(3 * unpadded_bytes)));
  EXPECT_EQ(config.state_machine_options.at("reserved_time_ordered_holds"), 90'000'000);
  EXPECT_EQ(config.state_machine_options.at("max_remembered_ids"), 5);
  EXPECT_EQ(config.state_machine_options.at("max_packed_holds"), 90'000'000);
  EXPECT_THAT(config.state_machine_options.at("max_card_records"), is_within_5_percent_above(300'000 * 660 * 4 / 3));
}

TEST_F(ClusterInitTest, AverageRateAndLifetimeSizeTheCardTables) {
  add_ledger_options();
  options.load = {.average_rate = 10'000, .hold_lifetime_h = 50};
  constexpr std::uint64_t kHoldCount = 900'000'000ULL * 5 / 4;
  EXPECT_EQ(get_sized_option("max_packed_holds"), kHoldCount);
  options.overrides = {"max_packed_holds=1000"};
  EXPECT_THAT(get_sized_option("max_card_records"), is_within_5_percent_above(kHoldCount));
  options.load.peak_rate = 300'000;
  options.overrides = {"id_retention_s=86400"};
  constexpr std::uint64_t kOutcomeCount = (10'000 * 86'400) + (290'000 * 660);
  constexpr std::uint64_t kUnpackedHoldCount = (kHoldCount + (290'000 * 300)) / 25;
  EXPECT_THAT(get_sized_option("max_card_records"),
              is_within_5_percent_above((kOutcomeCount + kUnpackedHoldCount) * 4 / 3));
}

// No hold is closed, and each origin time is as far ahead as it may be, which keeps its outcome longest.
void expect_no_decline(const Config& config, std::uint64_t rate) {
  namespace card = ledger::card;
  Arena arena;
  const std::unique_ptr<StateMachine> machine = get_ledger_type().create(config.state_machine_options, arena);
  machine->apply_version(get_ledger_type().max_version);
  machine->apply_settings(machine->get_local_settings());
  std::array<std::byte, kMaxResultBytes> result{};
  CommandContext context;
  for (const ledger::AccountId id : {1, 2}) {
    const card::EncodedRequest request = card::encode_request(
        {.operation = card::Operation::kSetAccount, .account_id = id, .version = 1, .credit_limit = 1ULL << 40});
    machine->apply_command(context, get_bytes(request), result);
  }
  std::array<card::EncodedRequest, 2> requests{
      card::encode_request({.operation = card::Operation::kHold, .account_id = 1, .amount = 1}),
      card::encode_request({.operation = card::Operation::kPost, .account_id = 1, .counterparty_id = 2, .amount = 1})};
  for (context.index = 1; context.index <= rate * kPeakRetentionS; ++context.index) {
    const auto time_s = static_cast<std::uint32_t>(context.index / rate);
    card::EncodedRequest& request = requests.at(context.index % 2);
    request.id = request.hold_id = {.high = context.index * 0x9e3779b97f4a7c15};
    request.origin_time_or_version = time_s + card::kMaxClockLeadS;
    machine->advance_time(context.timestamp_ns = time_s * kSecond);
    machine->apply_command(context, get_bytes(request), result);
    ASSERT_EQ(result[0], std::byte{0}) << "index=" << context.index;
  }
}

TEST_F(ClusterInitTest, LedgerDeclinesNothingInTenMinutesOfTheStatedRate) {
  options.state_machine_types = {get_ledger_type()};
  expect_no_decline(create_config(), kDefaultPeakRate);
  std::filesystem::remove_all(options.directory);
  options.load.peak_rate = 4000;
  expect_no_decline(create_config(), options.load.peak_rate);
}

TEST_F(ClusterInitTest, ImpossibleLoadsAreRefused) {
  add_ledger_options();
  options.load = {.peak_rate = 10, .average_rate = 11};
  expect_refusal("--average-rate 11 is above --peak-rate 10");
  options.load = {.average_rate = 100'000, .hold_lifetime_h = 48};
  expect_refusal("need room for 10800000000 holds");
}

TEST_F(ClusterInitTest, SitesRepeatAndTheFirstIsPreferred) {
  options.sites = {"a", "b", "c"};
  options.observer_count = 2;
  const Config config = create_config();
  std::vector<std::pair<std::string, std::uint32_t>> placements;
  placements.reserve(config.nodes.size());
  for (const NodeConfig& node : config.nodes) placements.emplace_back(node.site, node.leader_priority);
  EXPECT_THAT(placements, ElementsAre(Pair("a", 100), Pair("b", 1), Pair("c", 1), Pair("a", 100), Pair("b", 1),
                                      Pair("c", 1), Pair("a", 1)));
  EXPECT_EQ(config.get_node(6).parents.front(), 3);
}

TEST_F(ClusterInitTest, InvalidPlacementsAreRefused) {
  for (const std::string& site : {std::string("east 1"), std::string(33, 'a')}) {
    options.sites = {site};
    expect_refusal("at most 32 letters");
  }
  options.sites = {"a", "b", "c", "d", "e", "f"};
  expect_refusal("--sites names 6 sites for 5 nodes");
  options.observer_count = 1;
  options.overrides = {"observer.6.leader_priority=2"};
  expect_refusal("never leads");
}

TEST_F(ClusterInitTest, PeakRateKeepsAnExplicitSegmentCountAndRefusesTooManySegments) {
  options.load.peak_rate = 300'000;
  options.state_machine_types.clear();
  options.overrides = {"state_machine=sequencer", "segment_size_mib=1"};
  expect_refusal("raise segment_size_mib=1");
  options.overrides = {"state_machine=sequencer", "segment_count=7"};
  EXPECT_EQ(create_config().segment_count, 7);
}

TEST_F(ClusterInitTest, DefaultIsFivePlaintextReplicasOnLoopback) {
  const Config config = create_config();
  EXPECT_EQ(config.get_founding_membership().count_voters(), 5);
  EXPECT_EQ(config.get_node(5).address, make_address("127.0.0.1", 7404));
  EXPECT_EQ(config.get_node(5).metrics_port, 7454);
  EXPECT_EQ(config.get_node(5).data_directory, options.directory / "replica-5");
  EXPECT_FALSE(config.tls.is_enabled || config.insecure || config.fault_injection);
}

TEST_F(ClusterInitTest, OverridesReachClusterNodeAndStateMachineKeys) {
  options.overrides = {"max_sessions=1",         "max_sessions=7",        "max_accounts=11",
                       "ledger.max_holds=1_000", "disk_backend=blocking", "replica.2.snapshot_directory=/mnt/a=b"};
  const Config config = create_config();
  EXPECT_EQ(config.max_sessions, 7);
  EXPECT_EQ(config.disk_backend, DiskBackend::kBlocking);
  EXPECT_EQ(config.get_node(2).snapshot_directory, "/mnt/a=b");
  EXPECT_THAT(config.state_machine_options, ElementsAre(Pair("max_accounts", 11), Pair("max_holds", 1000)));
}

TEST_F(ClusterInitTest, LastOverrideWinsInEitherSpelling) {
  options.overrides = {"max_accounts=1", "ledger.max_accounts=2", "ledger.max_holds=3", "max_holds=4"};
  EXPECT_THAT(create_config().state_machine_options, ElementsAre(Pair("max_accounts", 2), Pair("max_holds", 4)));
}

TEST_F(ClusterInitTest, EmbeddedStateMachineTakesItsOwnKeys) {
  options.overrides = {"counter.limit=3", "state_machine=counter"};
  EXPECT_THAT(create_config().state_machine_options, ElementsAre(Pair("limit", 3)));
}

TEST_F(ClusterInitTest, InvalidOverrideWritesNothing) {
  const std::map<std::string, std::string> messages = {{"max_session=1", "did you mean max_sessions?"},
                                                       {"max_sessions", "KEY=VALUE"},
                                                       {"max_sessions=many", "must be an integer"},
                                                       {"max_sessions=5\ninsecure=true", "must be an integer"},
                                                       {"ring_size_mib=3", "power of two"},
                                                       {"ledger.size=1", "use one of"},
                                                       {"max_holds=0", "max_holds is 0"},
                                                       {"replica.6.port=1", "unknown key"},
                                                       {"state_machine=replica", "state_machine"},
                                                       {"state_machine=a b", "state_machine"}};
  for (const auto& [argument, message] : messages) {
    options.overrides = {argument};
    expect_refusal(message);
  }
}

TEST_F(ClusterInitTest, PortRangeMustFit) {
  options.base_port = 65437;
  expect_refusal("--base-port");
}

TEST(FreeBasePortTest, PortsAreBelowTheEphemeralRange) {
  EXPECT_GT(read_first_ephemeral_port(), 0);
  for (const int first_ephemeral_port : {12'050, 16'384, 32'768}) {
    for (int attempt = 0; attempt < 20; ++attempt) {
      EXPECT_LE(claim_port_range(first_ephemeral_port).base_port + kClusterPortCount, first_ephemeral_port);
    }
  }
}

TEST(FreeBasePortTest, ChosenRangeIsNotChosenAgainBeforeItsNodesListen) {
  constexpr int kFirstEphemeralPort = 12'050;  // Leaves 20 ranges.
  const PortRange range = claim_port_range(kFirstEphemeralPort);
  for (int attempt = 0; attempt < 100; ++attempt)
    EXPECT_NE(claim_port_range(kFirstEphemeralPort).base_port, range.base_port);
}

TEST(FreeBasePortTest, WideEphemeralRangeStillYieldsPorts) { EXPECT_GE(claim_port_range(1024).base_port, 10'000); }

TEST_F(ClusterInitTest, HostsGetCertificatesAndNoCpuLists) {
  options.hosts = {"a.example", "b.example"};
  const Config config = create_config();
  EXPECT_TRUE(config.tls.is_enabled);
  EXPECT_EQ(config.get_node(4).address.get_host(), "b.example");
  EXPECT_TRUE(config.threads.leader_cpus.empty() && config.get_node(1).cpus.empty());
  EXPECT_EQ(config.metrics_host, "127.0.0.1");
  for (const char* name : {"ca.pem", "node-5.key", "client.pem", "subscriber.pem", "admin.pem"}) {
    EXPECT_TRUE(std::filesystem::exists(config.tls.directory / name)) << name;
  }
}

TEST_F(ClusterInitTest, HostsWithoutTlsNeedInsecure) {
  options.hosts = {"a.example"};
  options.overrides = {"tls=false"};
  expect_refusal("insecure = true");
  options.overrides = {"insecure=true"};
  const Config config = create_config();
  EXPECT_FALSE(config.tls.is_enabled || std::filesystem::exists(config.tls.directory));
}

TEST_F(ClusterInitTest, ObserversFormATreeWithinThePortRange) {
  options.observer_count = 995;
  options.overrides = {"insecure=true"};
  expect_refusal("50 nodes on one host");
  for (int index = 0; index < 100; ++index) options.hosts.push_back("host-" + std::to_string(index) + ".example");

  std::map<ReplicaId, std::size_t> child_counts;
  const Config config = create_config();
  for (const NodeConfig& node : config.nodes) {
    EXPECT_LT(node.metrics_port, options.base_port + kClusterPortCount);
    if (!node.is_observer) continue;
    ASSERT_GE(node.parents.size(), 5);
    // Parents with lower ids exclude a cycle.
    EXPECT_THAT(node.parents, testing::Each(testing::Lt(node.id)));
    EXPECT_LE(++child_counts[node.parents.front()], options.observer_fan_out);
  }
  EXPECT_EQ(config.nodes.size(), 1000);
}

TEST_F(ClusterInitTest, ChildrenOfOneNodeFailOverToDifferentNodes) {
  options.observer_count = 45;
  std::set<std::pair<ReplicaId, ReplicaId>> parent_pairs;
  const Config config = create_config();
  for (const NodeConfig& node : config.nodes) {
    if (!node.is_observer) continue;
    EXPECT_TRUE(parent_pairs.emplace(node.parents.at(0), node.parents.at(1)).second) << "observer " << node.id;
  }
}

}  // namespace
}  // namespace flatlog
