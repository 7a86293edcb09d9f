// Run by test_languages.py.
#define _POSIX_C_SOURCE 200809L
#include <flatlog/flatlog.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) ((condition) ? (void)0 : fail_test(__LINE__, #condition))

enum { WINDOW_SIZE = 64, MIN_DEPOSIT_COUNT = 2000, THREAD_COUNT = 8, THREAD_REQUEST_COUNT = 5000 };
static const int64_t kTimeoutNs = 60000000000;

static const char* config_path;
static flatlog_error error;

static void fail_test(int line, const char* condition) {
  printf("line %d: expected %s; the last error is: %s\n", line, condition, error.message);
  exit(1);
}

static void request_fault(const char* line) {
  puts(line);
  fflush(stdout);
}

static bool has_fault_happened(int timeout_ms) {
  struct pollfd input = {.fd = 0, .events = POLLIN};
  return poll(&input, 1, timeout_ms) == 1 && getchar() == '\n';
}

static flatlog_client* open_client(void) {
  const flatlog_client_options options = {.connect_timeout_ns = kTimeoutNs, .window_size = WINDOW_SIZE};
  flatlog_client* client = flatlog_client_open(config_path, &options, &error);
  EXPECT(client != NULL);
  return client;
}

static flatlog_ledger_result execute_request(flatlog_client* client, flatlog_ledger_request request) {
  const uint32_t flags = request.operation >= FLATLOG_LEDGER_BALANCE ? FLATLOG_SUBMIT_QUERY : 0;
  flatlog_completion completion;
  flatlog_ledger_result result;
  EXPECT(flatlog_client_submit(client, &request, sizeof(request), 7, kTimeoutNs, flags) == FLATLOG_REASON_NONE);
  EXPECT(flatlog_client_poll(client, &completion, 1, INT64_MAX) == 1);
  EXPECT(completion.token == 7 && completion.status == FLATLOG_STATUS_OK);
  EXPECT(flatlog_ledger_decode_result(completion.result, completion.result_size_bytes, &result));
  return result;
}

static void test_open_errors(void) {
  EXPECT(flatlog_client_open(NULL, NULL, NULL) == NULL);
  EXPECT(flatlog_client_open("missing.toml", NULL, &error) == NULL && strstr(error.message, "missing.toml"));
  flatlog_client_options options = {.window_size = UINT32_MAX};
  EXPECT(flatlog_client_open(config_path, &options, &error) == NULL && strstr(error.message, "window_size="));
  if (strcmp(getenv("FLATLOG_TLS"), "true") != 0) return;
  options = (flatlog_client_options){.certificate_name = "subscriber", .connect_timeout_ns = kTimeoutNs};
  EXPECT(flatlog_client_open(config_path, &options, &error) == NULL && error.code == FLATLOG_ERROR_REJECTED);
}

static void test_ledger(flatlog_client* client) {
  const flatlog_ledger_id id = flatlog_ledger_generate_id();
  const flatlog_ledger_request deposit = flatlog_ledger_make_request(FLATLOG_LEDGER_DEPOSIT, id, 1, 100);
  EXPECT(execute_request(client, deposit).available == 100);
  const uint8_t code = execute_request(client, deposit).code;
  EXPECT(strcmp(flatlog_ledger_get_code_name(code), "duplicate_deposit") == 0);
  EXPECT(flatlog_ledger_was_applied(FLATLOG_LEDGER_DEPOSIT, code));
  EXPECT(!flatlog_ledger_was_attempt_applied(FLATLOG_LEDGER_DEPOSIT, code, true));
  const flatlog_ledger_request unnamed_hold =
      flatlog_ledger_make_request(FLATLOG_LEDGER_HOLD, (flatlog_ledger_id){0, 0}, 1, 1);
  EXPECT(execute_request(client, unnamed_hold).code == FLATLOG_CODE_MALFORMED_REQUEST);
  EXPECT(execute_request(client, flatlog_ledger_make_request(FLATLOG_LEDGER_HOLD, id, 1, 30)).held == 30);
  const flatlog_ledger_result hold =
      execute_request(client, flatlog_ledger_make_request(FLATLOG_LEDGER_GET_HOLD, id, 0, 0));
  EXPECT(hold.hold_state == FLATLOG_HOLD_OPEN && hold.hold_account_id == 1 && hold.hold_amount == 30);
  static const char oversized[FLATLOG_MAX_COMMAND_BYTES + 1];
  EXPECT(flatlog_client_submit(client, oversized, sizeof(oversized), 0, 0, 0) == FLATLOG_REASON_COMMAND_TOO_LARGE);
}

// The deposits have no ids, so only the session keeps a retry from being applied twice.
static void test_leader_kill(flatlog_client* client) {
  const flatlog_ledger_id no_id = {0, 0};
  const flatlog_ledger_request deposit = flatlog_ledger_make_request(FLATLOG_LEDGER_DEPOSIT, no_id, 2, 1);
  uint64_t applied_count = 0;
  int unfinished_count = 0;
  bool is_killed = false;
  request_fault("kill the leader");
  while (!is_killed || applied_count < MIN_DEPOSIT_COUNT || unfinished_count > 0) {
    while ((!is_killed || applied_count < MIN_DEPOSIT_COUNT) &&
           flatlog_client_submit(client, &deposit, sizeof(deposit), 0, kTimeoutNs, FLATLOG_SUBMIT_DEFERRED) == 0) {
      ++unfinished_count;
    }
    flatlog_completion completions[5];
    const int32_t count = flatlog_client_poll(client, completions, 5, kTimeoutNs);
    for (int32_t index = 0; index < count; ++index, --unfinished_count) {
      EXPECT(completions[index].status == FLATLOG_STATUS_OK || completions[index].status == FLATLOG_STATUS_BUSY);
      applied_count += completions[index].status == FLATLOG_STATUS_OK;
    }
    is_killed = is_killed || has_fault_happened(0);
  }
  const flatlog_ledger_request balance = flatlog_ledger_make_request(FLATLOG_LEDGER_BALANCE, no_id, 2, 0);
  EXPECT(execute_request(client, balance).available == applied_count);
}

static void test_subscription(flatlog_client* client, uint32_t includes_results) {
  flatlog_completion completion;
  EXPECT(flatlog_client_submit(client, "abc", 3, 0, kTimeoutNs, 0) == FLATLOG_REASON_NONE);
  EXPECT(flatlog_client_poll(client, &completion, 1, INT64_MAX) == 1);
  const flatlog_subscription_options options = {
      .first_index = completion.index, .last_index = completion.index, .includes_results = includes_results};
  flatlog_subscription* subscription = flatlog_subscription_open(config_path, &options, &error);
  const flatlog_event* event = NULL;
  EXPECT(subscription != NULL && flatlog_subscription_read(subscription, &event, kTimeoutNs, &error) == 1);
  EXPECT(event->type == FLATLOG_EVENT_COMMAND && event->index == completion.index);
  EXPECT(event->payload_size_bytes == 3 && memcmp(event->payload, "abc", 3) == 0);
  EXPECT(includes_results ? event->result[0] == FLATLOG_CODE_MALFORMED_REQUEST : event->result_size_bytes == 0);
  EXPECT(flatlog_subscription_is_finished(subscription));
  EXPECT(flatlog_subscription_get_next_index(subscription) == completion.index + 1);
  flatlog_subscription_options position = {
      .first_index = completion.index + 1,
      .includes_results = includes_results,
      .previous_checksum = flatlog_subscription_get_previous_checksum(subscription)};
  flatlog_subscription_close(subscription);

  EXPECT(flatlog_client_submit(client, "def", 3, 0, kTimeoutNs, 0) == FLATLOG_REASON_NONE);
  EXPECT(flatlog_client_poll(client, &completion, 1, INT64_MAX) == 1);
  subscription = flatlog_subscription_open(config_path, &position, &error);
  EXPECT(flatlog_subscription_read(subscription, &event, kTimeoutNs, &error) == 1 && event->index == completion.index);
  flatlog_subscription_close(subscription);
  position.previous_checksum ^= 1;
  subscription = flatlog_subscription_open(config_path, &position, &error);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT(flatlog_subscription_read(subscription, &event, kTimeoutNs, &error) == -1);
    EXPECT(error.code == FLATLOG_ERROR_LOG_CONFLICT);
  }
  flatlog_subscription_close(subscription);
}

static void poll_successes(flatlog_client* client, int count) {
  flatlog_completion completion;
  for (int number = 0; number < count; ++number) {
    EXPECT(flatlog_client_poll(client, &completion, 1, INT64_MAX) == 1 && completion.status == FLATLOG_STATUS_OK);
  }
}

// Each round has a new client, whose connection has no unanswered request that could hold the burst back.
static void test_burst_is_sent_without_a_poll(void) {
  enum { BURST_SIZE = 12 };
  for (int round = 0; round < 5; ++round) {
    flatlog_client* client = open_client();
    const flatlog_subscription_options options = {.start = FLATLOG_START_LATEST, .unavailable_timeout_ns = kTimeoutNs};
    flatlog_subscription* subscription = flatlog_subscription_open(config_path, &options, &error);
    EXPECT(subscription != NULL && flatlog_client_submit(client, "a", 1, 0, kTimeoutNs, 0) == FLATLOG_REASON_NONE);
    poll_successes(client, 1);
    for (int number = 0; number < BURST_SIZE; ++number) {
      EXPECT(flatlog_client_submit(client, "b", 1, 0, kTimeoutNs, 0) == FLATLOG_REASON_NONE);
    }
    for (int64_t total_count = 0, count = 0; total_count < 1 + BURST_SIZE; total_count += count) {
      const flatlog_event* events = NULL;
      EXPECT((count = flatlog_subscription_read(subscription, &events, kTimeoutNs, &error)) > 0);
    }
    poll_successes(client, BURST_SIZE);
    flatlog_subscription_close(subscription);
    flatlog_client_close(client);
  }
}

static void test_batch_stops_at_the_end_of_the_window(flatlog_client* client) {
  uint64_t offsets[WINDOW_SIZE + 2];
  for (size_t index = 0; index < WINDOW_SIZE + 2; ++index) offsets[index] = index;
  const char payloads[WINDOW_SIZE + 1] = {0};
  size_t count = 0;
  EXPECT(flatlog_client_submit_batch(client, payloads, offsets, WINDOW_SIZE + 1, 0, kTimeoutNs, 0, &count) ==
         FLATLOG_REASON_WINDOW_FULL);
  EXPECT(count == WINDOW_SIZE);
  poll_successes(client, WINDOW_SIZE);
}

typedef struct {
  flatlog_client* client;
  uint64_t first_token;
  pthread_t thread;
} submitter;

static void* submit_requests(void* argument) {
  const submitter* self = argument;
  for (uint64_t token = self->first_token; token < self->first_token + THREAD_REQUEST_COUNT; ++token) {
    const flatlog_ledger_request request =
        flatlog_ledger_make_request(FLATLOG_LEDGER_DEPOSIT, (flatlog_ledger_id){0, 0}, 100 + self->first_token, 1);
    while (flatlog_client_submit(self->client, &request, sizeof(request), token, kTimeoutNs, 0) != 0) poll(NULL, 0, 1);
  }
  return NULL;
}

// Contending threads fill the window, so some of their accepted requests complete as busy.
static void test_each_request_of_many_threads_completes_once(flatlog_client* client) {
  static bool is_completed[THREAD_COUNT * THREAD_REQUEST_COUNT];
  static uint64_t balances[THREAD_COUNT * THREAD_REQUEST_COUNT];
  submitter submitters[THREAD_COUNT];
  for (uint64_t index = 0; index < THREAD_COUNT; ++index) {
    submitters[index] = (submitter){.client = client, .first_token = index * THREAD_REQUEST_COUNT};
    EXPECT(pthread_create(&submitters[index].thread, NULL, submit_requests, &submitters[index]) == 0);
  }
  for (int count = 0; count < THREAD_COUNT * THREAD_REQUEST_COUNT; ++count) {
    flatlog_completion completion;
    flatlog_ledger_result result = {0};
    EXPECT(flatlog_client_poll(client, &completion, 1, kTimeoutNs) == 1 && !is_completed[completion.token]);
    EXPECT(completion.status == FLATLOG_STATUS_BUSY ||
           flatlog_ledger_decode_result(completion.result, completion.result_size_bytes, &result));
    is_completed[completion.token] = true;
    balances[completion.token] = result.available;
  }
  for (int index = 0; index < THREAD_COUNT; ++index) {
    EXPECT(pthread_join(submitters[index].thread, NULL) == 0);
    uint64_t balance = 0;  // Each thread's deposits are applied in its order.
    for (uint64_t token = submitters[index].first_token; token < (index + 1ULL) * THREAD_REQUEST_COUNT; ++token) {
      EXPECT(balances[token] == 0 || balances[token] == ++balance);
    }
    const flatlog_ledger_request query = flatlog_ledger_make_request(FLATLOG_LEDGER_BALANCE, (flatlog_ledger_id){0, 0},
                                                                     100 + submitters[index].first_token, 0);
    EXPECT(balance > 0 && execute_request(client, query).available == balance);
  }
}

static void test_shut_down_without_cluster(flatlog_client* client) {
  request_fault("stop the cluster");
  EXPECT(has_fault_happened(-1));
  flatlog_completion completion;
  EXPECT(flatlog_client_submit(client, "a", 1, 8, INT64_MAX, FLATLOG_SUBMIT_QUERY) == FLATLOG_REASON_NONE);
  flatlog_client_expire_requests(client);
  EXPECT(flatlog_client_poll(client, &completion, 1, 0) == 1 && completion.status == FLATLOG_STATUS_NOT_LEADER);
  EXPECT(flatlog_client_submit(client, "a", 1, 9, 50000000, FLATLOG_SUBMIT_QUERY) == FLATLOG_REASON_NONE);
  flatlog_client_shut_down(client);
  EXPECT(flatlog_client_submit(client, "a", 1, 0, 0, 0) == FLATLOG_SHUT_DOWN);
  EXPECT(flatlog_client_poll(client, &completion, 1, INT64_MAX) == 1);
  EXPECT(strcmp(flatlog_get_status_name(completion.status), "not_leader") == 0);
  EXPECT(flatlog_client_poll(client, &completion, 1, INT64_MAX) == FLATLOG_SHUT_DOWN);
  flatlog_client_describe_cluster(client, &error);
  EXPECT(error.code == FLATLOG_ERROR_UNAVAILABLE);
}

int main(void) {
  config_path = getenv("FLATLOG_CONFIG");
  test_open_errors();
  flatlog_client* client = open_client();
  test_ledger(client);
  test_subscription(client, 0);
  test_subscription(client, 1);
  test_burst_is_sent_without_a_poll();
  test_batch_stops_at_the_end_of_the_window(client);
  test_each_request_of_many_threads_completes_once(client);
  test_leader_kill(client);
  test_shut_down_without_cluster(client);
  flatlog_client_close(client);
  return 0;
}
