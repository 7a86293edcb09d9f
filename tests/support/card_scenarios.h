// Runs the scenarios of tests/vectors/card_scenarios.json against a state machine or a cluster.
#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "flatlog/ledger_card.h"

namespace flatlog::ledger::card {

inline nlohmann::json load_scenarios() {
  return nlohmann::json::parse(std::ifstream(FLATLOG_SOURCE_DIRECTORY "/tests/vectors/card_scenarios.json"));
}

struct ScenarioTarget {
  std::function<std::vector<std::byte>(Bytes)> execute_request;  // A command or a query.
  std::function<std::uint32_t()> get_time_s;
  std::function<void(const nlohmann::json& step)> wait_for_step;
};

// Each scenario has its own accounts and ids, so several can share a ledger.
class ScenarioRun {
 public:
  ScenarioRun(ScenarioTarget target, nlohmann::json scenario)
      : target_(std::move(target)), scenario_(std::move(scenario)), number_(scenario_.at("number")) {}

  void run_scenario(const nlohmann::json& setup) {
    SCOPED_TRACE(scenario_.at("title").get<std::string>());
    for (const nlohmann::json& step : setup) run_step(step);
    for (const nlohmann::json& step : scenario_.at("steps")) run_step(step);
    const AccountResult account = get_account(1);
    const nlohmann::json balances{{"posted", account.posted}, {"held", account.held}, {"available", account.available}};
    EXPECT_EQ(balances, scenario_.at("expected"));
    EXPECT_EQ(account.posted + get_account(2).posted, 1000);
    EXPECT_EQ(get_account(3).posted, -1000);
  }

 private:
  template <typename ResultType>
  ResultType execute_request(const Request& request) {
    const EncodedRequest encoded = encode_request(request);
    return decode_result<ResultType>(target_.execute_request(get_bytes(encoded))).value();
  }

  AccountResult get_account(AccountId account) {
    return execute_request<AccountResult>({.operation = Operation::kGetAccount, .account_id = get_account_id(account)});
  }
  [[nodiscard]] AccountId get_account_id(AccountId account) const { return account == 0 ? 0 : 10 * number_ + account; }
  [[nodiscard]] Id get_id(const std::string& name) const {
    return name.empty() ? Id{} : derive_id(std::to_string(number_) + "/" + name);
  }

  void run_step(const nlohmann::json& step) {
    if (step.at("operation") == "wait") return target_.wait_for_step(step);
    const auto result = execute_request<Result>(make_request(step));
    EXPECT_EQ(get_name(result.code), step.at("code")) << step;
    EXPECT_EQ(result.has_flag(kIsRepeat), step.at("is_repeat")) << step;
    EXPECT_EQ(result.applied_amount, step.at("applied_amount")) << step;
  }

  Request make_request(const nlohmann::json& step) {
    const std::map<std::string, Operation> operations{{"set_account", Operation::kSetAccount},
                                                      {"hold", Operation::kHold},
                                                      {"adjust", Operation::kAdjust},
                                                      {"post", Operation::kPost}};
    const std::map<std::string, std::uint8_t> flags{
        {"force", kForce}, {"partial", kPartial}, {"final", kFinal}, {"reverse", kReverse}, {"batch", kBatch}};
    const std::map<std::string, AccountStatus> statuses{
        {"active", AccountStatus::kActive}, {"frozen", AccountStatus::kFrozen}, {"closed", AccountStatus::kClosed}};
    const std::string message = step.value("message", "");
    Request request{.operation = operations.at(step.at("operation")),
                    .id = get_id(message),
                    .origin_time_s = origin_times_s_.emplace(message, target_.get_time_s()).first->second,
                    .account_id = get_account_id(step.at("account")),
                    .counterparty_id = get_account_id(step.value("counterparty", 0U)),
                    .hold_id = get_id(step.value("hold", "")),
                    .amount = step.value("amount", 0U),
                    .currency = step.at("currency"),
                    .timeout_s = step.value("timeout_s", 0U),
                    .version = step.value("version", 0U),
                    .credit_limit = step.value("credit_limit", 0U),
                    .status = statuses.at(step.value("status", "active"))};
    for (const std::string& flag : step.value("flags", std::vector<std::string>())) request.flags |= flags.at(flag);
    if (step.contains("row")) request.id = make_row_id(request.id, step.at("row"));
    return request;
  }

  ScenarioTarget target_;
  nlohmann::json scenario_;
  std::uint64_t number_;
  std::map<std::string, std::uint32_t> origin_times_s_;
};

}  // namespace flatlog::ledger::card
