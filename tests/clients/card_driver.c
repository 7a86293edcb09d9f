// Executes the card requests on standard input, and prints their results. test_card_scenarios.py has the format.
#include <flatlog/flatlog.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void require_success(bool is_successful) {
  if (!is_successful) abort();
}

static flatlog_ledger_id derive_id(const char* key) {
  return strcmp(key, "-") == 0 ? (flatlog_ledger_id){0, 0} : flatlog_card_derive_id(key, strlen(key));
}

static void print_result(uint8_t operation, const uint8_t* bytes, size_t size_bytes) {
  if (operation == FLATLOG_CARD_GET_ACCOUNT) {
    flatlog_card_account account;
    require_success(flatlog_card_decode_account(bytes, size_bytes, &account));
    printf("%d %d %d %u %" PRId64 " %" PRIu64 " %" PRId64 " %" PRIu64 "\n", account.code, account.status,
           account.currency, account.version, account.posted, account.held, account.available, account.credit_limit);
  } else if (operation == FLATLOG_CARD_GET_HOLD) {
    flatlog_card_hold hold;
    require_success(flatlog_card_decode_hold(bytes, size_bytes, &hold));
    printf("%d %u %" PRIu64 " %" PRIu64 "\n", hold.code, hold.deadline_s, hold.remaining, hold.captured);
  } else if (operation == FLATLOG_CARD_GET_OUTCOME) {
    flatlog_card_outcome outcome;
    require_success(flatlog_card_decode_outcome(bytes, size_bytes, &outcome));
    printf("%d %d %" PRIu64 " %" PRIu64 "\n", outcome.code, outcome.outcome_code, outcome.applied_amount,
           outcome.original_index);
  } else if (operation == FLATLOG_CARD_GET_BATCH) {
    flatlog_card_batch batch;
    require_success(flatlog_card_decode_batch(bytes, size_bytes, &batch));
    printf("%d %u %u %u %" PRIu64 " %" PRIu64 "\n", batch.code, batch.next_row, batch.applied_count,
           batch.declined_count, batch.applied_sum, batch.declined_sum);
  } else {
    flatlog_card_result result;
    require_success(flatlog_card_decode_result(bytes, size_bytes, &result));
    printf("%d %d %d %d %" PRIu64 " %" PRId64 " %" PRIu64 " %" PRId64 " %" PRIu64 " %" PRIu64 "\n", result.code,
           (result.flags & FLATLOG_RESULT_IS_REPEAT) != 0, (result.flags & FLATLOG_RESULT_HOLD_WAS_OPEN) != 0,
           (result.flags & FLATLOG_RESULT_HAS_BALANCES) != 0, result.applied_amount, result.posted, result.held,
           result.available, result.hold_remaining, result.original_index);
  }
}

int main(int argument_count, char** arguments) {
  const flatlog_client_options options = {.connect_timeout_ns = 60000000000};
  flatlog_client* client = flatlog_client_open(arguments[argument_count - 1], &options, NULL);
  require_success(client != NULL);
  char key[64];
  char hold_key[64];
  uint32_t row = 0;
  flatlog_card_request request = {.operation = 0};
  while (scanf("%63s %63s %hhu %hhu %u %u %" SCNu64 " %" SCNu64 " %" SCNu64 " %hu %u %u %" SCNu64 " %hhu", key,
               hold_key, &request.operation, &request.flags, &row, &request.origin_time_s, &request.account_id,
               &request.counterparty_id, &request.amount, &request.currency, &request.timeout_s, &request.version,
               &request.credit_limit, &request.status) == 14) {
    request.id = row == 0 ? derive_id(key) : flatlog_card_make_row_id(derive_id(key), row);
    request.hold_id = derive_id(hold_key);
    const flatlog_card_payload payload = flatlog_card_encode_request(request);
    const flatlog_card_request decoded = flatlog_card_decode_request(&payload, sizeof(payload));
    if (flatlog_card_get_request_error(request) != NULL) {
      require_success(decoded.operation == 0);
      puts("invalid");
    } else {
      require_success(memcmp(&decoded, &request, sizeof(request)) == 0);
      const uint32_t flags = request.operation >= FLATLOG_CARD_GET_ACCOUNT ? FLATLOG_SUBMIT_QUERY : 0;
      require_success(flatlog_client_submit(client, &payload, sizeof(payload), 0, options.connect_timeout_ns, flags) ==
                      0);
      flatlog_completion completion;
      while (flatlog_client_poll(client, &completion, 1, INT64_MAX) == 0) continue;
      if (completion.status == FLATLOG_STATUS_INVALID_REQUEST &&
          completion.reason == FLATLOG_REASON_PERMISSION_DENIED) {
        puts("permission_denied");
      } else {
        print_result(request.operation, completion.result, completion.result_size_bytes);
      }
    }
    fflush(stdout);
  }
  flatlog_client_close(client);
  return 0;
}
