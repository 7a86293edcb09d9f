// The C API, in libflatlog.so. docs/guide/c.md is the guide.
//
// The ABI is stable: later versions add functions and constants, and give meanings to reserved fields, but
// change no layout. Zero-initialize options; 0 and NULL select the defaults. Expect constants that are not listed.
#pragma once

// NOLINTBEGIN(modernize-*,readability-identifier-naming)
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum { FLATLOG_MAX_COMMAND_BYTES = 4096, FLATLOG_MAX_RESULT_BYTES = 64, FLATLOG_MAX_QUERY_RESULT_BYTES = 65536 };

// Errors

enum flatlog_error_code {
  FLATLOG_ERROR_NONE = 0,
  FLATLOG_ERROR_OTHER = 1,             // An invalid option or file, or a lack of resources.
  FLATLOG_ERROR_UNAVAILABLE = 2,       // No node served before the timeout.
  FLATLOG_ERROR_REJECTED = 3,          // The replicas refuse the client's certificate or cluster id.
  FLATLOG_ERROR_NOT_RETAINED = 4,      // No node that answers has the subscription's next entry.
  FLATLOG_ERROR_INDEX_BEYOND_LOG = 5,  // The entry before the subscription's position is not committed.
  FLATLOG_ERROR_LOG_CONFLICT = 6,      // The cluster's log does not continue the subscription's position.
};

// Set by a call that fails. A NULL pointer to it is allowed.
typedef struct flatlog_error {
  uint64_t first_available_index;  // With FLATLOG_ERROR_NOT_RETAINED.
  uint32_t code;
  char message[2036];  // NUL-terminated.
} flatlog_error;

// Diagnostic messages, such as the reason why a renewed certificate is not used

enum flatlog_log_level { FLATLOG_LOG_INFO = 0, FLATLOG_LOG_WARNING = 1, FLATLOG_LOG_ERROR = 2 };

typedef struct flatlog_log_message {
  uint32_t level;
  char text[1020];  // NUL-terminated.
} flatlog_log_message;

// From now on the library queues its messages instead of writing them to standard error. It drops those beyond 64.
void flatlog_capture_log_messages(void);

// Removes a message from that queue. Returns false if there is none. Thread-safe.
bool flatlog_take_log_message(flatlog_log_message* message);

// Commands and queries

// FLATLOG_STATUS_OK: applied exactly once. FLATLOG_STATUS_OUTCOME_UNKNOWN: applied at most once, possibly later.
// Any other status: never applied.
enum flatlog_status {
  FLATLOG_STATUS_OK = 0,
  FLATLOG_STATUS_BUSY = 1,
  FLATLOG_STATUS_NOT_LEADER = 2,
  FLATLOG_STATUS_OUTCOME_UNKNOWN = 3,
  FLATLOG_STATUS_SESSION_EXPIRED = 4,
  FLATLOG_STATUS_RESULT_DISCARDED = 5,
  FLATLOG_STATUS_INVALID_REQUEST = 6,
};

// The reasons that flatlog_client_submit returns. A completion can have any reason of docs/reference/protocol.md.
enum flatlog_reason {
  FLATLOG_REASON_NONE = 0,
  FLATLOG_REASON_WINDOW_FULL = 2,
  FLATLOG_REASON_QUEUE_FULL = 5,
  FLATLOG_REASON_COMMAND_TOO_LARGE = 17,
  FLATLOG_REASON_PERMISSION_DENIED = 22,  // Only in a completion: the certificate lacks the role of the command.
};

// Returned by flatlog_client_submit and flatlog_client_poll after flatlog_client_shut_down.
enum { FLATLOG_SHUT_DOWN = -1 };

// With neither of the last two flags, a request is sent at once, unless it follows several others at intervals below
// 10 us. Such requests share a write, which a later call or a thread of the library makes within about 200 us.
enum flatlog_submit_flag {
  FLATLOG_SUBMIT_QUERY = 1,     // A linearizable read instead of a command.
  FLATLOG_SUBMIT_DEFERRED = 2,  // Send at the next poll or undeferred submit, in one write with other requests.
  // For use while another thread keeps polling. Defer if there was a write in the last 10 us. Under a sustained load,
  // that thread may also send the request later, to fill a datagram.
  FLATLOG_SUBMIT_COALESCED = 4,
};

// One session. Any number of threads may submit while one thread polls. In a forked child it is shut down.
typedef struct flatlog_client flatlog_client;

enum flatlog_client_flag {
  // flatlog_client_open does not block. The first request connects, and the first command registers the session.
  FLATLOG_CLIENT_LAZY = 1,
  // Keep no idle session connection to the followers. A failover then needs a handshake.
  FLATLOG_CLIENT_NO_STANDBY = 2,
  // While no thread polls, a thread of the library sends the keep-alives and follows the leader, 20 times per second.
  FLATLOG_CLIENT_BACKGROUND_POLL = 4,
  // For a bulk load: an overload does not limit the unfinished requests. The leader may still refuse them.
  FLATLOG_CLIENT_WAIT_IN_OVERLOAD = 8,
};

typedef struct flatlog_client_options {
  const char* certificate_name;  // With TLS, NAME.pem and NAME.key in the TLS directory. Default "client".
  int64_t connect_timeout_ns;    // Default 5 s.
  uint32_t window_size;          // From the oldest unfinished command to the newest. Default 256, at most 16,384.
  uint32_t flags;                // Of flatlog_client_flag.
  uint32_t reserved[10];
} flatlog_client_options;

typedef struct flatlog_completion {
  uint64_t token;
  uint64_t index;  // With FLATLOG_STATUS_OK: the command's entry, or the last entry that the query saw.
  uint8_t status;
  uint8_t reason;
  uint16_t result_size_bytes;
  // Set instead of `result` if an embedded state machine answers a query with more than FLATLOG_MAX_RESULT_BYTES, and
  // otherwise 0. The bytes are valid until the next flatlog_client_poll whose capacity is not 0.
  uint32_t long_result_size_bytes;
  const uint8_t* long_result;
  uint8_t result[FLATLOG_MAX_RESULT_BYTES];
} flatlog_completion;

// Blocks until the session is registered. `config_path` is the cluster's cluster.toml, and `options` may be NULL.
// Returns NULL on failure.
flatlog_client* flatlog_client_open(const char* config_path, const flatlog_client_options* options,
                                    flatlog_error* error);

// Copies `payload`, and neither allocates nor waits for the cluster. `timeout_ns` includes all retries; 0 is 5 s.
// Returns FLATLOG_REASON_NONE if exactly one completion with `token` will follow. Otherwise nothing was sent, and
// the result is another flatlog_reason or FLATLOG_SHUT_DOWN.
int32_t flatlog_client_submit(flatlog_client* client, const void* payload, size_t size_bytes, uint64_t token,
                              int64_t timeout_ns, uint32_t flags);

// Submits up to `count` requests in one write, for callers to whom each call is expensive. Request i consists of the
// bytes of `payloads` from offsets[i] to offsets[i + 1], and has the token first_token + i. It stops at the first
// request that flatlog_client_submit would refuse, and returns that result. It stores the number of accepted requests.
int32_t flatlog_client_submit_batch(flatlog_client* client, const void* payloads, const uint64_t* offsets, size_t count,
                                    uint64_t first_token, int64_t timeout_ns, uint32_t flags, size_t* accepted_count);

// Finishes every unfinished request as its timeout would. The next polls return the completions.
void flatlog_client_expire_requests(flatlog_client* client);

// Stores up to `capacity` completions and returns their count, which is 0 after `timeout_ns` or a signal. Returns
// FLATLOG_SHUT_DOWN once the client is shut down and every completion was returned. It does not allocate. Retries,
// timeouts and keep-alives happen inside it, so keep calling it while idle.
int32_t flatlog_client_poll(flatlog_client* client, flatlog_completion* completions, size_t capacity,
                            int64_t timeout_ns);

// Explains FLATLOG_STATUS_NOT_LEADER. Sets FLATLOG_ERROR_REJECTED or FLATLOG_ERROR_UNAVAILABLE, with the state of
// each replica as the message.
void flatlog_client_describe_cluster(flatlog_client* client, flatlog_error* error);

// Refuses further requests, and wakes the polling thread. The unfinished requests still complete.
void flatlog_client_shut_down(flatlog_client* client);

// Waits up to 250 ms for the leader to close the session, and frees `client`, which may be NULL. The outcome of
// an unfinished command is unknown. No other call on `client` may be in progress.
void flatlog_client_close(flatlog_client* client);

// Return static snake_case names, such as "not_leader" and "window_full".
const char* flatlog_get_status_name(uint8_t status);
const char* flatlog_get_reason_name(uint8_t reason);

// The ledger, whose rules are in docs/guide/ledger.md. These are its codes and ids, and the commands of version 2.

enum flatlog_ledger_operation {
  FLATLOG_LEDGER_DEPOSIT = 1,
  FLATLOG_LEDGER_HOLD = 2,
  FLATLOG_LEDGER_RELEASE = 3,
  FLATLOG_LEDGER_SETTLE = 4,
  FLATLOG_LEDGER_BALANCE = 5,   // A query.
  FLATLOG_LEDGER_GET_HOLD = 6,  // A query.
};

enum flatlog_ledger_code {
  FLATLOG_CODE_OK = 0,
  FLATLOG_CODE_MALFORMED_REQUEST = 1,
  FLATLOG_CODE_UNKNOWN_ACCOUNT = 2,
  FLATLOG_CODE_INSUFFICIENT_FUNDS = 3,
  FLATLOG_CODE_BALANCE_OVERFLOW = 4,
  FLATLOG_CODE_DUPLICATE_HOLD = 5,
  FLATLOG_CODE_UNKNOWN_HOLD = 6,
  FLATLOG_CODE_HOLD_RELEASED = 7,
  FLATLOG_CODE_HOLD_SETTLED = 8,
  FLATLOG_CODE_HOLD_EXPIRED = 9,
  FLATLOG_CODE_SETTLE_ABOVE_HOLD = 10,
  FLATLOG_CODE_ACCOUNTS_FULL = 11,
  FLATLOG_CODE_HOLDS_FULL = 12,
  FLATLOG_CODE_EARLY_RELEASES_FULL = 13,
  FLATLOG_CODE_DUPLICATE_DEPOSIT = 14,
  FLATLOG_CODE_ID_CONFLICT = 15,
  FLATLOG_CODE_ID_TOO_OLD = 16,
  FLATLOG_CODE_ID_TOO_NEW = 17,
  FLATLOG_CODE_HOLD_MISMATCH = 18,
  FLATLOG_CODE_DEPOSITS_FULL = 19,
  FLATLOG_CODE_REVERSED = 20,
  FLATLOG_CODE_IDS_FULL = 21,
  FLATLOG_CODE_BATCHES_FULL = 22,
  FLATLOG_CODE_CURRENCY_MISMATCH = 23,
  FLATLOG_CODE_ACCOUNT_CLOSED = 24,
  FLATLOG_CODE_ACCOUNT_FROZEN = 25,
  FLATLOG_CODE_STALE_VERSION = 26,
  FLATLOG_CODE_ROW_PROCESSED = 27,
  FLATLOG_CODE_ROW_OUT_OF_ORDER = 28,
  FLATLOG_CODE_UNKNOWN_MESSAGE = 29,
  FLATLOG_CODE_UNKNOWN_BATCH = 30,
};

enum flatlog_hold_state {
  FLATLOG_HOLD_OPEN = 1,
  FLATLOG_HOLD_RELEASED = 2,
  FLATLOG_HOLD_SETTLED = 3,
  FLATLOG_HOLD_EXPIRED = 4,
  FLATLOG_HOLD_RELEASED_EARLY = 5,
};

// The id of a message, a hold or a deposit.
typedef struct flatlog_ledger_id {
  uint64_t low;
  uint64_t high;
} flatlog_ledger_id;

// The wire format of a request. User data may follow it, up to 512 bytes in all.
typedef struct flatlog_ledger_request {
  uint8_t operation;
  uint8_t flags;
  uint16_t reserved;
  uint32_t timeout_ms;  // Of a hold. 0 selects the cluster's default.
  uint64_t account_id;
  flatlog_ledger_id id;
  uint64_t amount;
} flatlog_ledger_request;

typedef struct flatlog_ledger_result {
  uint64_t available;
  uint64_t held;
  uint8_t code;
  uint8_t hold_state;  // This field and the following ones are set by a successful FLATLOG_LEDGER_GET_HOLD.
  uint64_t hold_account_id;
  uint64_t hold_amount;
  int64_t hold_deadline_ns;
} flatlog_ledger_result;

// Returns a new time-ordered id. Call it once per hold or deposit, and reuse the id in every retry. Thread-safe.
flatlog_ledger_id flatlog_ledger_generate_id(void);

// Returns a request with its flags set. It refuses a hold, release or settle whose id is 0: the result then has
// operation 0, which the ledger declines with FLATLOG_CODE_MALFORMED_REQUEST.
flatlog_ledger_request flatlog_ledger_make_request(uint8_t operation, flatlog_ledger_id id, uint64_t account_id,
                                                   uint64_t amount);

// Returns false if `bytes` is too short, or is the result of a card command.
bool flatlog_ledger_decode_result(const void* bytes, size_t size_bytes, flatlog_ledger_result* result);

// Returns whether a command with this result code has taken effect exactly once, now or as an earlier original.
bool flatlog_ledger_was_applied(uint8_t operation, uint8_t code);
// A first attempt has no original, so the code of a repeat then means that another command has the same id.
bool flatlog_ledger_was_attempt_applied(uint8_t operation, uint8_t code, bool is_first_attempt);

const char* flatlog_ledger_get_code_name(uint8_t code);

// The ledger's card commands

enum flatlog_card_operation {
  FLATLOG_CARD_SET_ACCOUNT = 7,
  FLATLOG_CARD_HOLD = 8,
  FLATLOG_CARD_ADJUST = 9,
  FLATLOG_CARD_POST = 10,
  FLATLOG_CARD_GET_ACCOUNT = 11,  // This and the following are queries.
  FLATLOG_CARD_GET_HOLD = 12,
  FLATLOG_CARD_GET_OUTCOME = 13,
  FLATLOG_CARD_GET_BATCH = 14,
};

enum flatlog_card_flag {
  FLATLOG_FLAG_FORCE = 1,
  FLATLOG_FLAG_PARTIAL = 2,
  FLATLOG_FLAG_FINAL = 4,
  FLATLOG_FLAG_REVERSE = 8,
  FLATLOG_FLAG_BATCH = 16,
};

enum flatlog_account_status { FLATLOG_ACCOUNT_ACTIVE = 0, FLATLOG_ACCOUNT_FROZEN = 1, FLATLOG_ACCOUNT_CLOSED = 2 };

// The fields that the operation does not use must be 0.
typedef struct flatlog_card_request {
  flatlog_ledger_id id;
  flatlog_ledger_id hold_id;
  uint64_t account_id;
  uint64_t counterparty_id;
  uint64_t amount;
  uint64_t credit_limit;
  uint32_t origin_time_s;  // Since the Unix epoch. Every repeat and reversal has the original's.
  uint32_t timeout_s;      // For a new hold, 0 selects the cluster's default.
  uint32_t version;
  uint16_t currency;  // An ISO 4217 number.
  uint8_t operation;
  uint8_t flags;
  uint8_t status;
  uint8_t reserved[7];
} flatlog_card_request;

// The wire format of a request. User data may follow it, up to 512 bytes in all.
typedef struct flatlog_card_payload {
  uint8_t bytes[64];
} flatlog_card_payload;

enum flatlog_card_result_flag {
  FLATLOG_RESULT_IS_REPEAT = 1,
  FLATLOG_RESULT_HOLD_WAS_OPEN = 2,
  FLATLOG_RESULT_HAS_BALANCES = 4,
};

// The result of a command. The code is FLATLOG_CODE_OK exactly if it has taken effect, now or as an earlier original.
typedef struct flatlog_card_result {
  uint8_t code;
  uint8_t flags;
  uint8_t reserved[6];
  uint64_t applied_amount;
  int64_t posted;  // This and the next three are the present values, also in a repeat.
  uint64_t held;
  int64_t available;
  uint64_t hold_remaining;
  uint64_t original_index;
} flatlog_card_result;

// The results of the four queries. Unless `code` is FLATLOG_CODE_OK, the other fields are 0.
typedef struct flatlog_card_account {
  uint8_t code;
  uint8_t status;
  uint16_t currency;
  uint32_t version;
  int64_t posted;
  uint64_t held;
  int64_t available;
  uint64_t credit_limit;
} flatlog_card_account;

typedef struct flatlog_card_hold {
  uint8_t code;
  uint8_t reserved[3];
  uint32_t deadline_s;
  uint64_t remaining;
  uint64_t captured;
} flatlog_card_hold;

typedef struct flatlog_card_outcome {
  uint8_t code;
  uint8_t outcome_code;  // What a repeat of the message gets.
  uint8_t reserved[6];
  uint64_t applied_amount;
  uint64_t original_index;
} flatlog_card_outcome;

typedef struct flatlog_card_batch {
  uint8_t code;
  uint8_t reserved[3];
  uint32_t next_row;
  uint32_t applied_count;
  uint32_t declined_count;
  uint64_t applied_sum;
  uint64_t declined_sum;
} flatlog_card_batch;

// Returns the id for the network's key of a message or a transaction. It is equal in every language. Thread-safe.
flatlog_ledger_id flatlog_card_derive_id(const void* key, size_t size_bytes);

// Returns the id of a message with FLATLOG_FLAG_BATCH. Rows start at 1. Returns 0, which is not a valid id, unless the
// low 32 bits of `batch_id` are 0, as in a derived id.
flatlog_ledger_id flatlog_card_make_row_id(flatlog_ledger_id batch_id, uint32_t row_number);

// Returns a static text that says why `request` is not valid, or NULL if it is valid.
const char* flatlog_card_get_request_error(flatlog_card_request request);

// A request that is not valid gives zeros, which the ledger declines with FLATLOG_CODE_MALFORMED_REQUEST.
flatlog_card_payload flatlog_card_encode_request(flatlog_card_request request);

// Decodes the payload of an event. The operation is 0 unless it is a valid card request.
flatlog_card_request flatlog_card_decode_request(const void* bytes, size_t size_bytes);

// Each returns false if `size_bytes` is not the size of such a result.
bool flatlog_card_decode_result(const void* bytes, size_t size_bytes, flatlog_card_result* result);
bool flatlog_card_decode_account(const void* bytes, size_t size_bytes, flatlog_card_account* account);
bool flatlog_card_decode_hold(const void* bytes, size_t size_bytes, flatlog_card_hold* hold);
bool flatlog_card_decode_outcome(const void* bytes, size_t size_bytes, flatlog_card_outcome* outcome);
bool flatlog_card_decode_batch(const void* bytes, size_t size_bytes, flatlog_card_batch* batch);

// Subscriptions

// Reads the committed log in order, and fails over without a gap or duplicate. Not thread-safe. In a forked child,
// reading fails and closing leaves the parent's subscription intact.
typedef struct flatlog_subscription flatlog_subscription;

// Where a subscription starts that has no saved position. A first_index above 1 takes precedence.
enum flatlog_start {
  FLATLOG_START_POSITION = 0,
  FLATLOG_START_EARLIEST = 1,  // The oldest entry that a node or an archive has at the first read.
  FLATLOG_START_LATEST = 2,    // After every command that was acknowledged before flatlog_subscription_open.
  FLATLOG_START_TIME = 3,      // The first entry whose log time is at least start_timestamp_ns.
};

typedef struct flatlog_subscription_options {
  uint64_t first_index;            // Default 1.
  uint64_t last_index;             // Inclusive. By default the subscription never finishes.
  int64_t unavailable_timeout_ns;  // Default 10 s. With INT64_MAX, reads retry without a limit.
  // Also deliver each ledger command's result and each expiry. The subscription then keeps a copy of the ledger.
  uint32_t includes_results;
  uint32_t start;              // A flatlog_start.
  uint64_t previous_checksum;  // Saved together with first_index. Without it, any log that is long enough is accepted.
  int64_t start_timestamp_ns;  // With FLATLOG_START_TIME; since the Unix epoch.
  // Archives and backups of the cluster, followed by NULL. They supply the entries that no node retains.
  const char* const* archive_directories;
  const char* certificate_name;  // With TLS, NAME.pem and NAME.key in the TLS directory. Default "subscriber".
} flatlog_subscription_options;

enum flatlog_event_type { FLATLOG_EVENT_COMMAND = 1, FLATLOG_EVENT_EXPIRY = 2 };

typedef struct flatlog_expiry {
  flatlog_ledger_id hold_id;
  uint64_t account_id;
  uint64_t amount;
  int64_t deadline_ns;
  uint64_t available;  // The account's amounts after the expiry.
  uint64_t held;
} flatlog_expiry;

// One entry causes any number of expiries, and then at most one command. Fields that do not apply are 0.
typedef struct flatlog_event {
  uint64_t index;
  int64_t timestamp_ns;  // Log time since the Unix epoch.
  uint64_t session_id;
  uint64_t sequence;
  const uint8_t* payload;
  const uint8_t* result;
  uint32_t payload_size_bytes;
  uint32_t result_size_bytes;
  flatlog_expiry expiry;
  uint32_t type;
  uint32_t expiry_is_card_hold;
  uint64_t expiry_overdraft;  // By how much the account's available amount is below 0. expiry.available is then 0.
} flatlog_event;

// The log entry of an event.
typedef struct flatlog_entry_id {
  uint64_t term;
  uint64_t checksum;  // The previous_checksum of the position after the entry.
} flatlog_entry_id;

// Its pointers are valid until the next read.
typedef struct flatlog_subscription_status {
  // With FLATLOG_ERROR_INDEX_BEYOND_LOG, the end of the log. Otherwise the highest commit index that a node has
  // reported, or 0 with includes_results.
  uint64_t commit_index;
  const char* last_disconnect;  // Why a stream from a node last ended, or an empty string.
  // If the last read failed with FLATLOG_ERROR_NOT_RETAINED: the nodes that may still retain the entry.
  const uint32_t* unanswered_node_ids;
  uint32_t unanswered_node_count;
  // The last read failed with FLATLOG_ERROR_UNAVAILABLE because every node refuses the certificate or the cluster id.
  uint32_t is_rejected;
  uint32_t reserved[8];
} flatlog_subscription_status;

// With archive_directories, `config_path` may be NULL, and the subscription then finishes at their end. Connects on
// first use, except to find the position of FLATLOG_START_LATEST or FLATLOG_START_TIME, for which it waits at most 10 s
// without a node. Returns NULL on failure.
flatlog_subscription* flatlog_subscription_open(const char* config_path, const flatlog_subscription_options* options,
                                                flatlog_error* error);

// Points `events` to the next events, which are valid until the next call, and returns their count. The count is 0
// after `timeout_ns` or once the subscription is finished. Returns -1 on failure, after which it may be called again.
int64_t flatlog_subscription_read(flatlog_subscription* subscription, const flatlog_event** events, int64_t timeout_ns,
                                  flatlog_error* error);

// Returns one element for each event of the last read, valid until the next read.
const flatlog_entry_id* flatlog_subscription_get_entry_ids(const flatlog_subscription* subscription);

void flatlog_subscription_get_status(const flatlog_subscription* subscription, flatlog_subscription_status* status);

// Returns true once every entry up to last_index was read.
bool flatlog_subscription_is_finished(const flatlog_subscription* subscription);

// These two are the subscription's position. A new subscription that has them as first_index and previous_checksum
// continues without a gap or duplicate, or fails if the cluster has another history.
uint64_t flatlog_subscription_get_next_index(const flatlog_subscription* subscription);
uint64_t flatlog_subscription_get_previous_checksum(const flatlog_subscription* subscription);

// `subscription` may be NULL.
void flatlog_subscription_close(flatlog_subscription* subscription);

#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-*,readability-identifier-naming)
