// The certificates of mutual TLS. A subject has O=<decimal cluster id>, one OU=<role> for each of its roles
// and CN=<name>. The name of a peer is node-<id>.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "flatlog/types.h"
#include "protocol/certificate_stamp.h"

namespace flatlog {

enum class CertificateRole : std::uint8_t { kPeer, kClient, kSubscriber, kAdmin };

// Beside the role client, they select its commands.
inline constexpr std::array kCommandRoles{CommandRole::kAuthorizer, CommandRole::kClearing, CommandRole::kAccountAdmin};

// Beside the role peer, it withholds the peer channel.
inline constexpr const char* kObserverRoleName = "observer";
// Beside the role peer, it withholds what only a voter may do.
inline constexpr const char* kLearnerRoleName = "learner";

// Beside the role subscriber, it withholds the archiver's reports.
inline constexpr const char* kConsumerRoleName = "consumer";

// Returns "peer", "client", "subscriber" or "admin".
const char* get_name(CertificateRole role) noexcept;

// PEM files. `ca_path` may hold several CAs, and `certificate_path` intermediates after the leaf.
struct TlsFiles {
  std::filesystem::path ca_path;
  std::filesystem::path certificate_path;
  std::filesystem::path key_path;
};

// Returns the paths of ca.pem, <name>.pem and <name>.key in `directory`.
TlsFiles get_tls_files(const std::filesystem::path& directory, std::string_view name);

// Returns "node-<id>".
std::string get_node_certificate_name(ReplicaId id);

// Returns whether `name` is "node-" and a decimal number.
bool is_node_certificate_name(std::string_view name);

// Returns CertificateStamp::name_hash, which is never 0.
std::uint64_t hash_certificate_name(std::string_view name);

// Throws Error unless the file starts with a certificate of this cluster whose validity has begun, and that is no CA's.
CertificateStamp read_certificate_stamp(const std::filesystem::path& path, ClusterId cluster_id);

// Creates `directory` with mode 0700 if it is missing, and ca.pem and ca.key in it. Throws Error if
// either file exists.
void create_certificate_authority(const std::filesystem::path& directory, ClusterId cluster_id);

// Appends a new CA to ca.pem, and replaces ca.key with its key.
void add_certificate_authority(const std::filesystem::path& directory, ClusterId cluster_id);

// Leaves only the CA of ca.key in ca.pem, and returns the number of removed ones. Throws Error if a certificate in
// `directory` is from another CA.
std::size_t remove_old_certificate_authorities(const std::filesystem::path& directory);

// Returns each NAME for which `directory` has NAME.pem, except "ca", in order.
std::vector<std::string> list_certificate_names(const std::filesystem::path& directory);

struct CertificateRequest {
  ClusterId cluster_id = 0;
  // Without one, an existing certificate keeps its subject, and a new one gets the role that its name implies:
  // peer for node-<id>, subscriber and admin for those names, and otherwise client.
  std::optional<CertificateRole> role;
  std::string name;  // 1 to 64 letters, digits, '-', '_' and '.'. For kPeer, get_node_certificate_name.
  int validity_days = 825;
  bool is_observer = false;  // Adds kObserverRoleName, also to a subject that is kept.
  bool is_learner = false;   // The same for kLearnerRoleName.
  bool is_archiver = false;  // For kSubscriber. Otherwise, a name other than "subscriber" gets kConsumerRoleName.
  // For kClient. If it is empty, an existing client certificate keeps its subject, a new one with the name "client"
  // gets all, and any other gets kAuthorizer.
  std::set<CommandRole> command_roles;
  // The names and addresses under which a subscriber may serve events. If it is empty, a kept subject keeps them.
  std::vector<std::string> hosts;
};

// Returns whether `directory` has a certificate for node `id` with neither kObserverRoleName nor kLearnerRoleName.
bool has_voter_certificate(const std::filesystem::path& directory, ReplicaId id);

// Throws Error unless `directory` has a CA with which issue_certificate can sign.
void check_authority(const std::filesystem::path& directory);

// Writes <name>.pem and a new <name>.key with mode 0600, signed with ca.key in `directory`. Returns its roles.
std::vector<std::string> issue_certificate(const std::filesystem::path& directory, const CertificateRequest& request);

}  // namespace flatlog
