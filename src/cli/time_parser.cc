#include "cli/time_parser.h"

#include <chrono>
#include <cstring>
#include <ctime>

#include "base/units.h"

namespace flatlog {

std::optional<Nanoseconds> parse_time(const std::string& text) {
  std::tm fields{};
  const char* position = strptime(text.c_str(), "%FT%T", &fields);
  if (position == nullptr) return std::nullopt;
  Nanoseconds fraction_ns = 0;
  if (*position == '.') {
    const std::size_t digit_count = std::strspn(++position, "0123456789");
    if (digit_count == 0 || digit_count > 9) return std::nullopt;
    fraction_ns = std::stoll(std::string(position, digit_count).append(9 - digit_count, '0'));
    position += digit_count;
  }
  if (strptime(position, "%z", &fields) != text.c_str() + text.size()) return std::nullopt;
  const std::chrono::year_month_day date =
      std::chrono::year(1900 + fields.tm_year) / (fields.tm_mon + 1) / fields.tm_mday;
  const std::int64_t offset_s = fields.tm_gmtoff;  // timegm resets it.
  const std::int64_t time_s = timegm(&fields) - offset_s;
  if (!date.ok() || std::abs(time_s) >= std::numeric_limits<Nanoseconds>::max() / kSecond) return std::nullopt;
  return (time_s * kSecond) + fraction_ns;
}

}  // namespace flatlog
