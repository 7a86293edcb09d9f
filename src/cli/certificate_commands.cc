#include "cli/certificate_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/common_options.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

struct CertificateArguments {
  std::filesystem::path config_path;
  CertificateRequest request;
  ReplicaId id = 0;
  bool renews_all = false;
  bool is_voter = false;
  bool is_json = false;
};

void run_issue_certificate(const Config& config, const CertificateArguments& arguments) {
  CertificateRequest request = arguments.request;
  request.cluster_id = config.cluster_id;
  if (arguments.id != 0) {
    // Only its table tells whether the node is an observer.
    request.name = get_node_certificate_name(config.get_node(arguments.id).id);
    request.role = CertificateRole::kPeer;
    if (arguments.is_voter && config.get_node(arguments.id).is_observer) {
      throw_error("--voter needs a [[replica]] table, but node {} is an observer", arguments.id);
    }
  } else if (is_node_certificate_name(request.name) &&
             !std::filesystem::exists(get_tls_files(config.tls.directory, request.name).certificate_path) &&
             std::ranges::none_of(config.nodes, [&](const NodeConfig& node) {
               return get_node_certificate_name(node.id) == request.name;
             })) {
    throw_error("--name {} would get the role peer, but no node has that id; add its table, or use another name",
                request.name);
  }
  for (const std::string& name :
       arguments.renews_all ? list_certificate_names(config.tls.directory) : std::vector{request.name}) {
    request.name = name;
    request.is_observer = std::ranges::any_of(config.nodes, [&](const NodeConfig& node) {
      return node.is_observer && get_node_certificate_name(node.id) == name;
    });
    // A replica that joins later gets a voter's rights only on request, and keeps them at each renewal.
    request.is_learner = !arguments.is_voter && std::ranges::any_of(config.nodes, [&](const NodeConfig& node) {
      return !node.is_observer && !node.is_founding_member && get_node_certificate_name(node.id) == name &&
             !has_voter_certificate(config.tls.directory, node.id);
    });
    const std::string roles = fmt::to_string(fmt::join(issue_certificate(config.tls.directory, request), ","));
    const TlsFiles files = get_tls_files(config.tls.directory, name);
    if (arguments.is_json) {
      print_json({{"certificate", files.certificate_path}, {"key", files.key_path}, {"role", roles}});
    } else {
      fmt::print("Wrote {} and {}, with the role {}.\n", files.certificate_path.string(), files.key_path.string(),
                 roles);
      if (request.is_learner) fmt::print("This certificate cannot vote. For a voter, issue it with --voter.\n");
    }
  }
}

void print_authority_result(const Config& config, const CertificateArguments& arguments, std::string_view action) {
  const std::filesystem::path path = get_tls_files(config.tls.directory, {}).ca_path;
  if (arguments.is_json) {
    print_json({{"ca", path}});
  } else {
    fmt::print("{} {}. Copy ca.pem to every machine.\n", action, path.string());
  }
}

void run_add_authority(const Config& config, const CertificateArguments& arguments) {
  add_certificate_authority(config.tls.directory, config.cluster_id);
  print_authority_result(config, arguments, "Replaced ca.key with the key of a new CA, and added that CA to");
}

void run_remove_authorities(const Config& config, const CertificateArguments& arguments) {
  const std::size_t removed_count = remove_old_certificate_authorities(config.tls.directory);
  if (removed_count == 0)
    throw_error("ca.pem has only one CA, so nothing is revoked; run `flatlog admin add-ca` first");
  print_authority_result(config, arguments, "Left only the newest CA in");
}

void parse_roles(const std::vector<std::string>& names, CertificateRequest& request) {
  for (const std::string& name : names) {
    CertificateRole role = CertificateRole::kClient;
    for (const CertificateRole other : {CertificateRole::kSubscriber, CertificateRole::kAdmin}) {
      if (name == get_name(other)) role = other;
    }
    if (name == "archiver") {
      role = CertificateRole::kSubscriber;
      request.is_archiver = true;
    }
    for (const CommandRole command_role : kCommandRoles) {
      if (name == get_name(command_role)) request.command_roles.insert(command_role);
    }
    if (std::exchange(request.role, role).value_or(role) != role)
      throw CLI::ValidationError("--role", "subscriber and admin cannot be combined with another role");
  }
}

void add_issue_options(CLI::App& command, CertificateArguments& arguments) {
  CLI::App* subject = command.add_option_group("Subject")->require_option(1);
  CLI::Option* name = subject->add_option("--name", arguments.request.name, "A client, subscriber or administrator");
  CLI::Option* replica = add_replica_option(*subject, arguments.id, "A replica or observer");
  subject->add_flag("--all", arguments.renews_all, "Every certificate in tls_directory");
  command
      .add_option_function<std::vector<std::string>>(
          "--role", [&arguments](const std::vector<std::string>& names) { parse_roles(names, arguments.request); },
          "The roles of --name; without it, a renewal keeps its roles, and a new gateway is an authorizer")
      ->delimiter(',')
      ->check(CLI::IsMember({"authorizer", "clearing", "account_admin", "client", "subscriber", "archiver", "admin"}))
      ->needs(name);
  command.add_option("--host", arguments.request.hosts, "The hosts on which a subscriber may run `flatlog events`")
      ->delimiter(',')
      ->needs(name);
  command.add_flag("--voter", arguments.is_voter, "Let a --replica that is not a founding member be promoted and vote")
      ->needs(replica);
  add_decimal_option(command, "--days", arguments.request.validity_days, "Until it expires", 1, 36'500)
      ->capture_default_str();
}

}  // namespace

void add_certificate_subcommands(CLI::App& admin) {
  auto arguments = std::make_shared<CertificateArguments>();
  const auto add_subcommand = [&](const std::string& name, const std::string& description, auto* run_command) {
    CLI::App* command = admin.add_subcommand(name, description);
    add_config_option(*command, arguments->config_path);
    add_json_flag(*command, arguments->is_json);
    return command->callback([=] { run_command(load_checked_config(arguments->config_path), *arguments); });
  };
  add_issue_options(
      *add_subcommand("issue-certificate", "Issue or renew a certificate, with a new key", run_issue_certificate),
      *arguments);
  add_subcommand("add-ca", "Append a new CA to ca.pem, and issue with it from now on", run_add_authority);
  add_subcommand("remove-old-cas", "Revoke every certificate that is not from the newest CA", run_remove_authorities);
}

}  // namespace flatlog
