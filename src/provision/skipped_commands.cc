#include "provision/skipped_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <regex>

#include "config/config_file.h"
#include "config/config_keys.h"
#include "os/small_file.h"

namespace flatlog {

std::string add_skipped_command(const std::filesystem::path& config_path, const SessionCommandId& id) {
  Config config = load_config(config_path);
  if (std::ranges::count(config.skipped_commands, id) == 0) config.skipped_commands.push_back(id);
  const Key<Config>& key = *find_cluster_key("skipped_commands");
  std::string line = fmt::format("{} = {}", key.name, key.codec.format_value(config));

  std::ifstream file(config_path, std::ios::binary);
  const std::regex previous_assignment(R"((^|\n)[ \t]*skipped_commands[ \t]*=[^\]]*\][ \t]*\n?)");
  const std::string text =
      line + '\n' +
      std::regex_replace(std::string(std::istreambuf_iterator<char>(file), {}), previous_assignment, "$1");
  std::ignore = parse_config(text, config_path);
  replace_file(std::filesystem::canonical(config_path), std::as_bytes(std::span(text)),
               std::filesystem::status(config_path).permissions());
  return line;
}

}  // namespace flatlog
