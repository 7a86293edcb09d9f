#include "config/config_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <ranges>
#include <regex>
#include <sstream>

#include "config/config_keys.h"
#include "provision/config_writer.h"

namespace flatlog {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

const std::vector<StateMachineType> kTypes = {
    {.name = "ledger", .default_options = {{"max_accounts", 10}, {"max_holds", 20}}}};

// `keys` start at line 2. If they take one line, the replica's table is at line 3 and `tables` start at line 7.
std::string make_text(const std::string& keys = "", const std::string& tables = "") {
  return "cluster_id = 9\n" + keys + "\n[[replica]]\nid = 1\nhost = \"127.0.0.1\"\nport = 7400\n" + tables;
}

Config parse_text(const std::string& text) { return parse_config(text, "/etc/flatlog/cluster.toml", kTypes); }

TEST(ConfigFileTest, AbsentKeysKeepTheirDefaults) {
  const Config config = parse_text(make_text());
  EXPECT_EQ(config.cluster_id, 9);
  EXPECT_EQ(config.ring_size_bytes, Config().ring_size_bytes);
  EXPECT_EQ(config.get_node(1).address, make_address("127.0.0.1", 7400));
  EXPECT_EQ(config.get_node(1).snapshot_directory, "/etc/flatlog/replica-1");
}

TEST(ConfigFileTest, ValuesAreScaledByTheUnitOfTheirKey) {
  const Config config = parse_text(make_text(
      "election_timeout_ms = 250\nring_size_mib = 4096\nmin_write_interval_us = 7\ndisk_backend = 'io_uring'"));
  EXPECT_EQ(config.election_timeout_ns, 250'000'000);
  EXPECT_EQ(config.ring_size_bytes, 4 * kGibibyte);
  EXPECT_EQ(config.min_write_interval_ns, 7000);
  EXPECT_EQ(config.disk_backend, DiskBackend::kIoUring);
}

TEST(ConfigFileTest, PathsAreRelativeToTheFile) {
  const Config config = parse_text(make_text("", "data_directory = '../data/'\nsnapshot_directory = '/mnt/snapshots'"));
  EXPECT_EQ(config.tls.directory, "/etc/flatlog/tls");
  EXPECT_EQ(config.get_node(1).data_directory, "/etc/data");
  EXPECT_EQ(config.get_node(1).snapshot_directory, "/mnt/snapshots");
}

TEST(ConfigFileTest, ByteOrderMarkCrlfAndBlankLinesAreAccepted) {
  const std::string text = make_text("max_sessions = 7");
  EXPECT_EQ(format_config(parse_text("\xEF\xBB\xBF" + std::regex_replace(text, std::regex("\n"), "\r\n\r\n"))),
            format_config(parse_text(text)));
}

TEST(ConfigFileTest, WriteSizeIsClampedToHalfASegment) {
  EXPECT_EQ(parse_text(make_text("segment_size_mib = 1")).max_write_bytes, 512 * kKibibyte);
}

TEST(ConfigFileTest, WrittenFileParsesToTheSameValues) {
  Config config = parse_text(
      make_text("insecure = true\nthread_mode = 'compact'\nleader_cpus = [4, 5]\nbackground_cpus = [0]",
                "cpus = [2, 3]\n[[observer]]\nid = 2\nhost = '::1'\nport = 1\nparents = [1]\n[ledger]\nmax_holds = 3"));
  config.nodes[0].data_directory = "/a \"b\" \\ é\n'c'";
  const Config parsed = parse_text(format_config(config));
  EXPECT_EQ(format_config(parsed), format_config(config));
  EXPECT_EQ(parsed.get_node(1).data_directory, config.nodes[0].data_directory);
  EXPECT_THAT(parsed.get_node(1).cpus, ElementsAre(2, 3));
  EXPECT_TRUE(parsed.get_node(2).is_observer);
}

TEST(ConfigFileTest, StateMachineOptionsOverrideTheDefaults) {
  const Config config = parse_text(make_text("", "[ledger]\nmax_holds = 3"));
  EXPECT_THAT(get_state_machine_options(config, kTypes[0]),
              ElementsAre(Pair("max_accounts", 10), Pair("max_holds", 3)));
  EXPECT_THAT([&] { get_state_machine_options(config, {.name = "counter"}); },
              ThrowsMessage<Error>(HasSubstr("\"counter\"")));
  EXPECT_THAT([&] { get_state_machine_options(config, {.name = "ledger"}); },
              ThrowsMessage<Error>(HasSubstr("max_holds")));
}

TEST(ConfigFileTest, HostsMayReusePortsAndDirectoriesOfOtherHosts) {
  const Config config = parse_text(
      make_text("tls = true", "[[replica]]\nid = 2\nhost = 'b.example'\nport = 7400\ndata_directory = 'replica-1'"));
  EXPECT_EQ(config.get_founding_membership().member_count, 2);
}

TEST(ConfigFileTest, MissingFileNamesTheRemedy) {
  EXPECT_THAT([] { load_config("/nonexistent/cluster.toml"); }, ThrowsMessage<Error>(HasSubstr("flatlog init")));
  EXPECT_THAT([] { load_config("/"); }, ThrowsMessage<Error>(HasSubstr("/cluster.toml")));
}

TEST(ConfigFileTest, ReferenceListsEveryKeyWithItsDefault) {
  std::ostringstream reference;
  reference << std::ifstream(FLATLOG_CONFIGURATION_REFERENCE).rdbuf();
  for (const Key<Config>& key : get_cluster_keys()) {
    const std::string value = key.name == "cluster_id" ? "required" : "`" + key.codec.format_value(Config()) + "`";
    const std::string row = "| `" + std::string(key.name) + "` | " + value + " |";
    EXPECT_NE(reference.str().find(row), std::string::npos) << "docs/reference/configuration.md lacks " << row;
  }
  for (const Key<NodeConfig>& key : get_node_keys()) {
    EXPECT_NE(reference.str().find("| `" + std::string(key.name) + "` |"), std::string::npos) << key.name;
  }
}

struct Refusal {
  const char* name;
  std::string text;
  int line;
  const char* message;
};

void PrintTo(const Refusal& refusal, std::ostream* stream) { *stream << refusal.name; }

class ConfigRefusalTest : public testing::TestWithParam<Refusal> {};

TEST_P(ConfigRefusalTest, NamesTheLineAndTheRemedy) {
  EXPECT_THAT([] { parse_text(GetParam().text); },
              ThrowsMessage<Error>(AllOf(HasSubstr("cluster.toml, line " + std::to_string(GetParam().line) + ":"),
                                         HasSubstr(GetParam().message))));
}

const std::string kSecondReplica = "[[replica]]\nid = 2\nhost = 'localhost'\n";

INSTANTIATE_TEST_SUITE_P(
    Files, ConfigRefusalTest,
    testing::ValuesIn(std::vector<Refusal>{
        {"Syntax", make_text("tls: true"), 2, "TOML"},
        {"RepeatedKey", make_text("cluster_id = 9"), 2, "cluster_id"},
        {"Empty", "", 1, "cluster_id is missing"},
        {"NoReplica", "cluster_id = 9", 1, "there is no replica"},
        {"UnknownKey", make_text("election_timeout = 5"), 2, "did you mean election_timeout_ms?"},
        {"UnknownTable", make_text("[threads]"), 2, "unknown table [threads]"},
        {"UnknownNodeKey", make_text("", "colour = 1"), 7, "unknown key 'colour'"},
        {"UnknownStateMachineKey", make_text("", "[ledger]\nmax_users = 1"), 8, "use one of max_accounts, max_holds"},
        {"NegativeStateMachineValue", make_text("", "[ledger]\nmax_holds = -1"), 8, "max_holds = -1"},
        {"TopLevelKeyInTable", make_text("", "max_sessions = 1"), 7, "move it above the first table"},
        {"SingleReplicaTable", "cluster_id = 9\n[replica]\nid = 1", 2, "write [[replica]]"},
        {"QuotedInteger", make_text("max_sessions = '5'"), 2, "without quotes"},
        {"FractionalInteger", make_text("election_timeout_ms = 100.5"), 2, "must be an integer"},
        {"IntegerForBoolean", make_text("insecure = 1"), 2, "true or false"},
        {"UnknownEnumerator", make_text("thread_mode = 'fast'"), 2, R"("auto", "dedicated", "compact")"},
        {"TooManySessions", make_text("max_sessions = 1048577"), 2, "1 to 1048576"},
        {"TooFewSegments", make_text("segment_count = 3"), 2, "from 4"},
        {"RingSize", make_text("ring_size_mib = 100"), 2, "use 64 or 128"},
        {"ShortElectionTimeout", make_text("election_timeout_ms = 10"), 2, "at least 15"},
        {"ShortHandoverTimeout", make_text("handover_timeout_us = 499"), 2, "from 500 to 25000"},
        {"LongHandoverTimeout", make_text("handover_timeout_us = 25001"), 2, "from 500 to 25000"},
        {"EmulationOnDisk", make_text("emulated_write_latency_us = 20"), 2, "allow_volatile_storage"},
        {"RepeatedCpu", make_text("leader_cpus = [1, 1]"), 2, "distinct"},
        {"TooManyWorkers", make_text(fmt::format("leader_cpus = [{}]", fmt::join(std::views::iota(0, 257), ","))), 2,
         "at most 256"},
        {"OneOwnCpu", make_text("", "cpus = [1]"), 7, "two CPUs"},
        {"SharedCpu", make_text("leader_cpus = [1, 2]\nbackground_cpus = [0]", "cpus = [2, 3]"), 8, "both use CPU 2"},
        {"MissingPort", make_text("", kSecondReplica), 7, "node 2 has no port"},
        {"SharedPort", make_text("", kSecondReplica + "port = 7400"), 10, "both use port 7400"},
        {"SharedDirectory", make_text("", kSecondReplica + "port = 1\ndata_directory = './replica-1/'"), 11,
         "both use /etc/flatlog/replica-1"},
        {"SharedId", make_text("", "[[observer]]\nid = 1\nhost = '::1'\nport = 1"), 8, "used twice"},
        {"UnknownParent", make_text("", "[[observer]]\nid = 2\nhost = '::1'\nport = 1\nparents = [3]"), 11, "parent 3"},
        {"PortInHost", make_text("", "[[replica]]\nhost = 'b.example:1'"), 8, "without a port"},
        {"PlaintextOutsideLoopback", make_text("", "[[replica]]\nid = 2\nhost = 'b.example'\nport = 1"), 9,
         "insecure = true"},
    }),
    [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace flatlog
