// The text format of Prometheus.
#pragma once

#include <fmt/format.h>

#include <concepts>
#include <iterator>
#include <string>

#include "base/units.h"

namespace flatlog {

double convert_to_seconds(std::integral auto duration_ns) { return static_cast<double>(duration_ns) / kSecond; }

inline std::string format_label(std::string_view name, std::string_view value) {
  std::string label = fmt::format("{}=\"", name);
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') label += '\\';
    label += character == '\n' ? 'n' : character;
  }
  return label + '"';
}

class MetricsWriter {
 public:
  // Later samples belong to this family.
  void start_family(std::string_view name, std::string_view type, std::string_view help) {
    name_ = name;
    fmt::format_to(std::back_inserter(text_), "# HELP flatlog_{0} {1}\n# TYPE flatlog_{0} {2}\n", name, help, type);
  }

  void add_sample(std::string_view labels, auto value, std::string_view suffix = "") {
    const std::string label_set = labels.empty() ? "" : fmt::format("{{{}}}", labels);
    // Unary plus prints a bool as a number.
    fmt::format_to(std::back_inserter(text_), "flatlog_{}{}{} {}\n", name_, suffix, label_set, +value);
  }

  void add_gauge(std::string_view name, auto value, std::string_view help) {
    start_family(name, "gauge", help);
    add_sample("", value);
  }

  void add_counter(std::string_view name, std::uint64_t value, std::string_view help) {
    start_family(name, "counter", help);
    add_sample("", value);
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string_view name_;
  std::string text_;
};

}  // namespace flatlog
