#include "bench/text_report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bench/stage_statistics.h"

namespace flatlog::bench {
namespace {

constexpr std::size_t kPrintedStallCount = 5;

std::string get_text(const Json& object, const char* key) { return object.at(key).get<std::string>(); }
std::string format_field(const Json& object, const char* key) { return format_number(object.at(key)); }

std::string format_generator_usage(const Json& threads) {
  const auto format_sum = [&](const char* key) {
    double sum = 0;
    for (const Json& thread : threads) sum += thread.at(key).get<double>();
    return format_number(sum);
  };
  return fmt::format("Generator   {} threads, {} allocations, {} page faults, {} blocking switches, {} preemptions\n",
                     threads.size(), format_sum("allocations"), format_sum("page_faults"),
                     format_sum("blocking_switches"), format_sum("preemptions"));
}

std::string format_summary(const Json& report) {
  const Json& is_durable = report.at("durable");
  std::string text =
      fmt::format("Profile     {} ({}), {} replicas, {} connections, {}\n", get_text(report, "profile"),
                  is_durable == true ? "durable" : "NOT durable", format_field(report, "replica_count"),
                  format_field(report, "connection_count"), report.at("tls") == true ? "TLS" : "plaintext");
  text += fmt::format("Rate        {}/s offered, {}/s achieved, for {} s\n", format_field(report, "offered_rate"),
                      format_field(report, "achieved_rate"), report.at("duration_s").get<double>());
  text += fmt::format("Requests    {} due, {} declined, {} retransmitted, {} missed\n",
                      format_field(report, "request_count"), format_field(report, "declined_count"),
                      format_field(report, "retransmitted_count"), format_field(report, "miss_count"));
  for (const Json& miss : report.at("misses")) {
    text += fmt::format("              {} {} ({})\n", format_field(miss, "count"), get_text(miss, "status"),
                        get_text(miss, "reason"));
  }
  text += fmt::format("Cluster     {} elections, {} rollovers, {} snapshots, longest commit gap {:.1f} ms\n",
                      format_field(report, "election_count"), format_field(report, "rollover_count"),
                      format_field(report, "snapshot_count"), report.at("max_commit_gap_ms").get<double>());
  text += fmt::format("Written     {} MB of log and {} MB of snapshots, by all replicas\n",
                      format_number(report.at("log_written_bytes").get<double>() / 1e6),
                      format_number(report.at("snapshot_written_bytes").get<double>() / 1e6));
  text += fmt::format("Sessions    all open after {} ms\n", format_field(report, "session_open_ms"));
  text += fmt::format("Hot path    {} allocations, {} page faults, {} blocking switches\n",
                      format_field(report, "hot_path_allocations"), format_field(report, "hot_path_page_faults"),
                      format_field(report, "hot_path_blocking_switches"));
  text += format_generator_usage(report.at("generator_threads"));
  if (report.contains("subscribers")) {
    const Json& subscribers = report.at("subscribers");
    text += fmt::format("Subscribers {} of {} have the log's checksum, {} disconnections\n",
                        format_field(subscribers, "matching_checksum_count"), format_field(subscribers, "count"),
                        format_field(subscribers, "disconnect_count"));
  }
  text += fmt::format("Verified    {}\n", report.at("verified") == true ? "yes" : "NO");
  for (const Json& error : report.at("verification").at("errors")) {
    text += fmt::format("              {}\n", error.get<std::string>());
  }
  return text;
}

std::string format_subset_row(std::string_view label, const Json& subset) {
  return subset.at("request_count") == 0 ? "" : format_percentile_row(label, subset.at("client_us"));
}

std::string format_latencies(const Json& report) {
  std::string text = format_percentile_header("Latency, µs");
  text += format_percentile_row("client (due to reply)", report.at("client_us"));
  text += format_percentile_row("wire (due to reply's arrival)", report.at("wire_us"));
  text += format_percentile_row("commit (arrival to committed)", report.at("commit_us"));
  text += format_percentile_row("generator lag", report.at("generator_lag_us"));
  if (report.at("server_busy_count") != 0) text += format_percentile_row("busy reply", report.at("busy_us"));
  const Json& worst_second = report.at("worst_second");
  text += format_subset_row(fmt::format("client, worst second ({} s)", format_field(worst_second, "start_s")),
                            worst_second);
  if (!report.at("faults").empty()) text += format_subset_row("client, outside faults", report.at("outside_faults"));
  text += format_subset_row("client, first after reconnect", report.at("first_after_reconnect"));
  text += format_subset_row("client, near a rollover", report.at("near_rollover"));
  text += format_subset_row("client, during a snapshot", report.at("during_snapshot"));
  text += format_subset_row("client, outside all events", report.at("outside_events"));
  if (report.contains("subscribers")) {
    text += format_percentile_row("subscriber lag", report.at("subscribers").at("lag_us"));
  }
  return text;
}

std::string format_interval_header(std::string_view title) {
  return fmt::format("\n{:<28}{:>11}{:>9}{:>9}{:>9}{:>10}{:>8}{:>10}", title, "achieved/s", "p50 µs", "p99", "p99.99",
                     "misses", "gap ms", "elections");
}

std::string format_interval_row(std::string_view label, const Json& interval) {
  const Json& client = interval.at("client_us");
  return fmt::format("{:>6.1f} s {:<19}{:>11}{:>9}{:>9}{:>9}{:>10}{:>8.1f}{:>10}", interval.at("start_s").get<double>(),
                     label, format_field(interval, "achieved_rate"), format_field(client, "p50"),
                     format_field(client, "p99"), format_field(client, "p9999"), format_field(interval, "miss_count"),
                     interval.at("max_commit_gap_ms").get<double>(), format_field(interval, "election_count"));
}

std::string format_phases(const Json& phases) {
  if (phases.size() < 2) return "";
  std::string text = format_interval_header("Phases") + "\n";
  for (const Json& phase : phases) {
    text += format_interval_row(format_field(phase, "offered_rate") + "/s", phase) + "\n";
  }
  return text;
}

std::string format_faults(const Json& faults) {
  if (faults.empty()) return "";
  std::string text = format_interval_header("Faults") + "  recovery ms\n";
  for (const Json& fault : faults) {
    const std::string label = fmt::format("{} {}", get_text(fault, "kind"), get_text(fault, "target"));
    text += fmt::format("{}{:>13}\n", format_interval_row(label, fault),
                        fault.at("recovery_ms").is_null() ? "never" : format_field(fault, "recovery_ms"));
  }
  return text;
}

std::string format_split_row(std::string_view label, const Json& split) {
  std::string text = fmt::format("  {:<26}", label);
  for (const char* stage : kStageNames) text += fmt::format("{:>11}", format_field(split, stage));
  return text + "\n";
}

std::string format_stages(const Json& slowest) {
  std::string text = format_percentile_header("Stages, µs");
  for (const char* stage : kStageNames) {
    text += format_percentile_row(stage, slowest.at("stages").at(std::string(stage) + "_us"));
  }
  text += fmt::format("\n{:<28}{:>11}{:>11}{:>11}{:>11}{:>11}{:>11}\n", "Time per stage, µs", "lag", "to read",
                      "to append", "to commit", "to reply", "to client");
  text += format_split_row("median requests", slowest.at("median_split_us"));
  text += format_split_row("slowest 0.01%", slowest.at("tail_split_us"));
  const Json& stalls = slowest.at("stalls");
  for (std::size_t index = 0; index < std::min(stalls.size(), kPrintedStallCount); ++index) {
    const Json& stall = stalls.at(index);
    text += format_split_row(
        fmt::format("stall at {:.3f} s, thread {}", stall.at("at_s").get<double>(), format_field(stall, "thread")),
        stall.at("split_us"));
  }
  return text;
}

}  // namespace

std::string format_number(double value) {
  std::string text = fmt::format("{:.0f}", value);
  const std::ptrdiff_t sign_length = text.starts_with('-') ? 1 : 0;
  for (std::ptrdiff_t position = std::ssize(text) - 3; position > sign_length; position -= 3)
    text.insert(position, 1, ',');
  return text;
}

std::string format_percentile_header(std::string_view title) {
  return fmt::format("\n{:<32}{:>10}{:>10}{:>10}{:>10}{:>11}\n", title, "p50", "p99", "p99.9", "p99.99", "max");
}

std::string format_percentile_row(std::string_view label, const Json& percentiles) {
  return fmt::format("  {:<30}{:>10}{:>10}{:>10}{:>10}{:>11}\n", label, format_field(percentiles, "p50"),
                     format_field(percentiles, "p99"), format_field(percentiles, "p999"),
                     format_field(percentiles, "p9999"), format_field(percentiles, "max"));
}

std::string format_benchmark_report(const Json& report) {
  return format_summary(report) + format_latencies(report) + format_phases(report.at("phases")) +
         format_faults(report.at("faults")) + format_stages(report.at("slowest"));
}

}  // namespace flatlog::bench
