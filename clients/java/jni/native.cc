// The native methods of flatlog.Native. Structs are passed as bytes, and decoded in Java.
#include <jni.h>

#include <array>
#include <bit>
#include <string>
#include <vector>

#include "flatlog/flatlog.h"

namespace {

template <typename Struct>
Struct* get_address(JNIEnv* environment, jobject direct_buffer) {
  return static_cast<Struct*>(environment->GetDirectBufferAddress(direct_buffer));
}

flatlog_client* get_client(jlong handle) { return std::bit_cast<flatlog_client*>(handle); }
flatlog_subscription* get_subscription(jlong handle) { return std::bit_cast<flatlog_subscription*>(handle); }

std::string copy_string(JNIEnv* environment, jbyteArray bytes) {
  std::string text(environment->GetArrayLength(bytes), '\0');
  environment->GetByteArrayRegion(bytes, 0, static_cast<jsize>(text.size()), reinterpret_cast<jbyte*>(text.data()));
  return text;
}

void append_bytes(std::vector<jbyte>& output, const void* bytes, std::size_t size_bytes) {
  output.insert(output.end(), static_cast<const jbyte*>(bytes), static_cast<const jbyte*>(bytes) + size_bytes);
}

template <typename Struct>
void store_struct(JNIEnv* environment, jbyteArray output, const Struct& value, jint offset = 0) {
  environment->SetByteArrayRegion(output, offset, sizeof(value), reinterpret_cast<const jbyte*>(&value));
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

JNIEXPORT jlong Java_flatlog_Native_openClient(JNIEnv* environment, jclass, jbyteArray config_path,
                                               jbyteArray certificate_name, jlong connect_timeout_ns, jint window_size,
                                               jboolean waits_in_overload, jobject error) {
  const std::string name = copy_string(environment, certificate_name);
  flatlog_client_options options{name.c_str(), connect_timeout_ns, static_cast<uint32_t>(window_size)};
  if (waits_in_overload != JNI_FALSE) options.flags = FLATLOG_CLIENT_WAIT_IN_OVERLOAD;
  return std::bit_cast<jlong>(flatlog_client_open(copy_string(environment, config_path).c_str(), &options,
                                                  get_address<flatlog_error>(environment, error)));
}

// The caller has checked `offset` and `length` against the array.
JNIEXPORT jint Java_flatlog_Native_submitRequest(JNIEnv* environment, jclass, jlong handle, jbyteArray payload,
                                                 jint offset, jint length, jlong token, jlong timeout_ns, jint flags) {
  if (length > FLATLOG_MAX_COMMAND_BYTES) return FLATLOG_REASON_COMMAND_TOO_LARGE;
  // Pinning the array instead would delay garbage collection while this thread waits for the mutex.
  std::array<jbyte, FLATLOG_MAX_COMMAND_BYTES> copy;
  environment->GetByteArrayRegion(payload, offset, length, copy.data());
  return flatlog_client_submit(get_client(handle), copy.data(), length, token, timeout_ns, flags);
}

JNIEXPORT jint Java_flatlog_Native_pollCompletions(JNIEnv* environment, jclass, jlong handle, jobject completions,
                                                   jint capacity, jlong timeout_ns) {
  return flatlog_client_poll(get_client(handle), get_address<flatlog_completion>(environment, completions), capacity,
                             timeout_ns);
}

JNIEXPORT void Java_flatlog_Native_copyMemory(JNIEnv* environment, jclass, jlong address, jbyteArray destination) {
  environment->SetByteArrayRegion(destination, 0, environment->GetArrayLength(destination),
                                  std::bit_cast<const jbyte*>(address));
}

JNIEXPORT void Java_flatlog_Native_describeCluster(JNIEnv* environment, jclass, jlong handle, jobject error) {
  flatlog_client_describe_cluster(get_client(handle), get_address<flatlog_error>(environment, error));
}

JNIEXPORT void Java_flatlog_Native_shutDownClient(JNIEnv*, jclass, jlong handle) {
  flatlog_client_shut_down(get_client(handle));
}

JNIEXPORT void Java_flatlog_Native_closeClient(JNIEnv*, jclass, jlong handle) {
  flatlog_client_close(get_client(handle));
}

JNIEXPORT void Java_flatlog_Native_generateId(JNIEnv* environment, jclass, jlongArray low_and_high) {
  const auto id = std::bit_cast<std::array<jlong, 2>>(flatlog_ledger_generate_id());
  environment->SetLongArrayRegion(low_and_high, 0, id.size(), id.data());
}

JNIEXPORT void Java_flatlog_Native_encodeRequest(JNIEnv* environment, jclass, jbyteArray output, jint operation,
                                                 jlong id_low, jlong id_high, jlong account_id, jlong amount,
                                                 jint timeout_ms) {
  flatlog_ledger_request request = flatlog_ledger_make_request(
      operation, {static_cast<uint64_t>(id_low), static_cast<uint64_t>(id_high)}, account_id, amount);
  request.timeout_ms = timeout_ms;
  store_struct(environment, output, request);
}

// The caller has checked `offset` and `length` against the array.
JNIEXPORT void Java_flatlog_Native_deriveId(JNIEnv* environment, jclass, jbyteArray key, jint offset, jint length,
                                            jbyteArray output, jint output_offset) {
  auto* bytes = static_cast<jbyte*>(environment->GetPrimitiveArrayCritical(key, nullptr));
  if (bytes == nullptr) return;
  const flatlog_ledger_id id = flatlog_card_derive_id(bytes + offset, length);
  environment->ReleasePrimitiveArrayCritical(key, bytes, JNI_ABORT);
  store_struct(environment, output, id, output_offset);
}

JNIEXPORT jstring Java_flatlog_Native_encodeCardRequest(JNIEnv* environment, jclass, jbyteArray fields,
                                                        jbyteArray output) {
  flatlog_card_request request;
  environment->GetByteArrayRegion(fields, 0, sizeof(request), reinterpret_cast<jbyte*>(&request));
  const flatlog_card_payload payload = flatlog_card_encode_request(request);
  if (payload.bytes[0] == 0) return environment->NewStringUTF(flatlog_card_get_request_error(request));
  store_struct(environment, output, payload);
  return nullptr;
}

JNIEXPORT void Java_flatlog_Native_decodeCardRequest(JNIEnv* environment, jclass, jbyteArray payload,
                                                     jbyteArray fields) {
  const std::string bytes = copy_string(environment, payload);
  store_struct(environment, fields, flatlog_card_decode_request(bytes.data(), bytes.size()));
}

JNIEXPORT jboolean Java_flatlog_Native_wasApplied(JNIEnv*, jclass, jint operation, jint code,
                                                  jboolean is_first_attempt) {
  return flatlog_ledger_was_attempt_applied(operation, code, is_first_attempt);
}

JNIEXPORT jlong Java_flatlog_Native_openSubscription(JNIEnv* environment, jclass, jbyteArray config_path,
                                                     jlong first_index, jlong previous_checksum, jlong last_index,
                                                     jlong unavailable_timeout_ns, jboolean includes_results,
                                                     jint start_mode, jlong start_timestamp_ns,
                                                     jobjectArray archive_directories, jbyteArray certificate_name,
                                                     jobject error) {
  std::vector<std::string> directories(environment->GetArrayLength(archive_directories));
  std::vector<const char*> paths(directories.size() + 1);
  for (jsize index = 0; index < std::ssize(directories); ++index) {
    jobject directory = environment->GetObjectArrayElement(archive_directories, index);
    directories[index] = copy_string(environment, std::bit_cast<jbyteArray>(directory));
    paths[index] = directories[index].c_str();
    environment->DeleteLocalRef(directory);
  }
  const std::string name = copy_string(environment, certificate_name);
  const flatlog_subscription_options options{static_cast<uint64_t>(first_index),
                                             static_cast<uint64_t>(last_index),
                                             unavailable_timeout_ns,
                                             includes_results,
                                             static_cast<uint32_t>(start_mode),
                                             static_cast<uint64_t>(previous_checksum),
                                             start_timestamp_ns,
                                             paths.data(),
                                             name.c_str()};
  return std::bit_cast<jlong>(flatlog_subscription_open(copy_string(environment, config_path).c_str(), &options,
                                                        get_address<flatlog_error>(environment, error)));
}

// Returns each flatlog_event followed by its payload and its result, or null on failure.
JNIEXPORT jbyteArray Java_flatlog_Native_readEvents(JNIEnv* environment, jclass, jlong handle, jlong timeout_ns,
                                                    jobject error) {
  const flatlog_event* events = nullptr;
  const int64_t event_count = flatlog_subscription_read(get_subscription(handle), &events, timeout_ns,
                                                        get_address<flatlog_error>(environment, error));
  if (event_count < 0) return nullptr;
  std::vector<jbyte> bytes;
  for (const flatlog_event* event = events; event != events + event_count; ++event) {
    append_bytes(bytes, event, sizeof(*event));
    append_bytes(bytes, event->payload, event->payload_size_bytes);
    append_bytes(bytes, event->result, event->result_size_bytes);
  }
  jbyteArray array = environment->NewByteArray(static_cast<jsize>(bytes.size()));
  if (array != nullptr) environment->SetByteArrayRegion(array, 0, static_cast<jsize>(bytes.size()), bytes.data());
  return array;
}

JNIEXPORT jboolean Java_flatlog_Native_isFinished(JNIEnv*, jclass, jlong handle) {
  return flatlog_subscription_is_finished(get_subscription(handle));
}

JNIEXPORT jlong Java_flatlog_Native_getNextIndex(JNIEnv*, jclass, jlong handle) {
  return static_cast<jlong>(flatlog_subscription_get_next_index(get_subscription(handle)));
}

JNIEXPORT jlong Java_flatlog_Native_getPreviousChecksum(JNIEnv*, jclass, jlong handle) {
  return static_cast<jlong>(flatlog_subscription_get_previous_checksum(get_subscription(handle)));
}

JNIEXPORT void Java_flatlog_Native_closeSubscription(JNIEnv*, jclass, jlong handle) {
  flatlog_subscription_close(get_subscription(handle));
}
}
// NOLINTEND(readability-identifier-naming)
