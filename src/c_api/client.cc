#include "base/process_token.h"
#include "c_api/errors.h"
#include "c_api/shared_session.h"
#include "tls/openssl_cleanup.h"

static_assert(sizeof(flatlog_client_options) == 64 && sizeof(flatlog_completion) == 96);
static_assert(FLATLOG_MAX_COMMAND_BYTES == flatlog::kMaxCommandBytes &&
              FLATLOG_MAX_RESULT_BYTES == flatlog::kMaxResultBytes);

struct flatlog_client : flatlog::SharedSession {  // NOLINT(readability-identifier-naming)
  using SharedSession::SharedSession;

  // A forked child shares the session and its sockets with the parent, and has none of the threads.
  [[nodiscard]] bool is_inherited() const { return process_token_ != flatlog::get_process_token(); }
  [[nodiscard]] bool is_disabled() const { return is_inherited() || flatlog::has_openssl_cleanup_started(); }

 private:
  std::uint64_t process_token_ = flatlog::get_process_token();
};

flatlog_client* flatlog_client_open(const char* config_path, const flatlog_client_options* options,
                                    flatlog_error* error) {
  try {
    const flatlog_client_options values = options == nullptr ? flatlog_client_options{} : *options;
    if (config_path == nullptr) flatlog::throw_error("config_path is NULL");
    if (values.connect_timeout_ns < 0) {
      flatlog::throw_error("connect_timeout_ns={} is negative", values.connect_timeout_ns);
    }
    auto client = std::make_unique<flatlog_client>(config_path, values);
    if ((values.flags & FLATLOG_CLIENT_LAZY) != 0) return client.release();
    if (client->wait_until_ready(values.connect_timeout_ns == 0 ? flatlog::kDefaultRequestTimeoutNs
                                                                : values.connect_timeout_ns)) {
      return client.release();
    }
    client->describe_cluster(error);
  } catch (...) {
    flatlog::store_current_exception(error);
  }
  return nullptr;
}

int32_t flatlog_client_submit(flatlog_client* client, const void* payload, size_t size_bytes, uint64_t token,
                              int64_t timeout_ns, uint32_t flags) {
  if (client->is_disabled()) return FLATLOG_SHUT_DOWN;
  return client->submit_request({{static_cast<const std::byte*>(payload), size_bytes}, token, timeout_ns, flags});
}

int32_t flatlog_client_submit_batch(flatlog_client* client, const void* payloads, const uint64_t* offsets, size_t count,
                                    uint64_t first_token, int64_t timeout_ns, uint32_t flags, size_t* accepted_count) {
  *accepted_count = 0;
  if (client->is_disabled()) return FLATLOG_SHUT_DOWN;
  return client->submit_batch(static_cast<const std::byte*>(payloads), {offsets, count + 1}, first_token, timeout_ns,
                              flags, *accepted_count);
}

void flatlog_client_expire_requests(flatlog_client* client) {
  if (!client->is_disabled()) client->expire_requests();
}

int32_t flatlog_client_poll(flatlog_client* client, flatlog_completion* completions, size_t capacity,
                            int64_t timeout_ns) {
  if (client->is_disabled()) return FLATLOG_SHUT_DOWN;
  return client->poll_completions({completions, capacity}, timeout_ns);
}

// A program that was linked before FLATLOG_2 may not know flatlog_completion::long_result, and would read an empty
// result.
extern "C" int32_t poll_without_long_results(flatlog_client* client, flatlog_completion* completions, size_t capacity,
                                             int64_t timeout_ns) {
  const int32_t count = flatlog_client_poll(client, completions, capacity, timeout_ns);
  for (flatlog_completion& completion : std::span(completions, std::max(count, 0))) {
    if (completion.long_result == nullptr) continue;
    completion = {.token = completion.token,
                  .status = FLATLOG_STATUS_INVALID_REQUEST,
                  .reason = static_cast<std::uint8_t>(flatlog::Reason::kResultTooLarge)};
  }
  return count;
}
__asm__(".symver flatlog_client_poll, flatlog_client_poll@@@FLATLOG_2");
__asm__(".symver poll_without_long_results, flatlog_client_poll@FLATLOG_1");

void flatlog_client_describe_cluster(flatlog_client* client, flatlog_error* error) {
  if (!client->is_disabled()) return client->describe_cluster(error);
  flatlog::set_error(error, FLATLOG_ERROR_UNAVAILABLE,
                     client->is_inherited() ? "the client belongs to the parent; open a new one after fork()"
                                            : "OpenSSL's exit handler has run");
}

void flatlog_client_shut_down(flatlog_client* client) {
  if (!client->is_disabled()) client->shut_down();
}

void flatlog_client_close(flatlog_client* client) {
  if (client == nullptr || client->is_disabled()) return;
  const std::unique_ptr<flatlog_client> owner(client);
  owner->close_session();
}

const char* flatlog_get_status_name(uint8_t status) { return get_name(static_cast<flatlog::Status>(status)); }

const char* flatlog_get_reason_name(uint8_t reason) { return get_name(static_cast<flatlog::Reason>(reason)); }
