#include "protocol/type_names.h"

#include <sstream>

namespace flatlog {

EncodedNames encode_names(const StateMachineType& type) {
  std::vector<std::string> names(type.capacity_names.begin(), type.capacity_names.end());
  std::ranges::copy(type.parameter_names, std::back_inserter(names));
  std::copy_n(type.result_names.begin(), std::min(type.result_names.size(), kMaxResultCodes),
              std::back_inserter(names));
  EncodedNames encoded{};
  std::size_t size_bytes = 0;
  for (const std::string& name : names) size_bytes += name.size() + 1;
  for (; size_bytes > encoded.size(); --size_bytes) std::ranges::max_element(names, {}, std::ranges::size)->pop_back();
  auto* output = encoded.begin();
  for (const std::string& name : names) output = std::ranges::copy(name, output).out + 1;
  return encoded;
}

StateMachineType decode_names(const EncodedNames& encoded) {
  std::istringstream input(std::string(encoded.begin(), encoded.end()));
  StateMachineType type;
  for (std::string& name : type.capacity_names) std::getline(input, name, '\0');
  for (std::string& name : type.parameter_names) std::getline(input, name, '\0');
  type.result_names.resize(kMaxResultCodes);
  for (std::string& name : type.result_names) std::getline(input, name, '\0');
  while (!type.result_names.empty() && type.result_names.back().empty()) type.result_names.pop_back();
  return type;
}

}  // namespace flatlog
