// The JSON fields of card requests and results. Each function appends fields that start with a comma.
#pragma once

#include <fmt/format.h>

#include <array>

#include "flatlog/ledger_card.h"

namespace flatlog {

struct CardFlagName {
  std::uint8_t flag;
  const char* name;
};

inline constexpr std::array<CardFlagName, 5> kCardFlagNames = {{{ledger::card::kForce, "force"},
                                                                {ledger::card::kPartial, "partial"},
                                                                {ledger::card::kFinal, "final"},
                                                                {ledger::card::kReverse, "reverse"},
                                                                {ledger::card::kBatch, "batch"}}};

// Precondition: `request` is a command.
void append_card_request(fmt::memory_buffer& output, const ledger::card::Request& request);

void append_card_result(fmt::memory_buffer& output, const ledger::card::Result& result);
// A query's result has only `result` unless that is ok.
void append_card_result(fmt::memory_buffer& output, const ledger::card::AccountResult& result);
void append_card_result(fmt::memory_buffer& output, const ledger::card::HoldResult& result);
void append_card_result(fmt::memory_buffer& output, const ledger::card::OutcomeResult& result);
void append_card_result(fmt::memory_buffer& output, const ledger::card::BatchResult& result);

// Appends what set_account stores.
void append_account_settings(fmt::memory_buffer& output, std::uint32_t version, ledger::Currency currency,
                             ledger::Amount credit_limit, ledger::AccountStatus status);

}  // namespace flatlog
