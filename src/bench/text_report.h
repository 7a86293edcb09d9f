#pragma once

#include <string>
#include <string_view>

#include "bench/histogram.h"

namespace flatlog::bench {

// Renders the result of run_benchmark as tables.
std::string format_benchmark_report(const Json& report);

// The lines of a table of Histogram::format_percentiles objects.
std::string format_percentile_header(std::string_view title);
std::string format_percentile_row(std::string_view label, const Json& percentiles);

// Returns a rounded number with thousands separators, such as "300,000".
std::string format_number(double value);

}  // namespace flatlog::bench
