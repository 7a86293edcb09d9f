#include "kafka/record_batch.h"

#include <isa-l/crc.h>

#include <limits>

#include "events/event_block.h"
#include "kafka/wire.h"

namespace flatlog::kafka {
namespace {

constexpr std::size_t kBatchHeaderBytes = 61;
constexpr std::size_t kBatchLengthEnd = 12;  // The length counts the bytes after it,
constexpr std::size_t kBatchCrcEnd = 21;     // and the CRC covers those after it.
constexpr std::size_t kMaxRecordOverheadBytes = 32;

// Precondition: `value` is not negative, so its zigzag code is twice its value.
std::size_t get_varint_size(std::int64_t value) {
  return (static_cast<std::size_t>(std::bit_width(static_cast<std::uint64_t>(value))) / 7) + 1;
}

void append_varint(std::string& output, std::int64_t value) {
  auto code = static_cast<std::uint64_t>(value) << 1;
  for (; code >= 0x80; code >>= 7) output.push_back(static_cast<char>(code | 0x80));
  output.push_back(static_cast<char>(code));
}

}  // namespace

std::size_t RecordWriter::get_max_record_bytes(const Event& event, std::string_view value) {
  return kBatchHeaderBytes + kMaxRecordOverheadBytes + event.key.size() + value.size();
}

void RecordWriter::append_record(const Event& event, std::string_view value) {
  const auto offset = static_cast<std::int64_t>(event.offset);
  const std::int64_t timestamp_ms = event.timestamp_ns / kMillisecond;
  if (offset - base_offset_ > std::numeric_limits<std::int32_t>::max()) finish_records();
  if (record_count_++ == 0) {
    batch_position_ = bytes_.size();
    bytes_.append(kBatchHeaderBytes, '\0');
    base_offset_ = offset;
    base_timestamp_ms_ = timestamp_ms;
  }
  last_offset_ = offset;
  last_timestamp_ms_ = timestamp_ms;

  const std::array<std::int64_t, 4> fields{timestamp_ms - base_timestamp_ms_, offset - base_offset_,
                                           std::ssize(event.key), std::ssize(value)};
  std::size_t size_bytes = 2 + event.key.size() + value.size();  // With the attributes and the header count.
  for (const std::int64_t field : fields) size_bytes += get_varint_size(field);
  append_varint(bytes_, static_cast<std::int64_t>(size_bytes));
  bytes_.push_back('\0');
  for (const std::int64_t field : std::span(fields).first<3>()) append_varint(bytes_, field);
  bytes_.append(events::view_as_text(event.key));
  append_varint(bytes_, fields.back());
  bytes_.append(value);
  bytes_.push_back('\0');
}

std::string_view RecordWriter::finish_records() {
  if (record_count_ == 0) return bytes_;
  const std::size_t size_bytes = bytes_.size() - batch_position_;
  Writer header;
  header.write_int64(base_offset_);
  header.write_int32(static_cast<std::int64_t>(size_bytes - kBatchLengthEnd));
  header.write_int32(-1);  // Leader epoch.
  header.write_int8(2);    // Format.
  header.write_int32(0);   // CRC.
  header.write_int16(0);   // Attributes: no compression, and each record has its own time.
  header.write_int32(last_offset_ - base_offset_);
  header.write_int64(base_timestamp_ms_);
  header.write_int64(last_timestamp_ms_);
  header.write_int64(-1);  // Producer id,
  header.write_int16(-1);  // its epoch,
  header.write_int32(-1);  // and its sequence number.
  header.write_int32(std::exchange(record_count_, 0));
  bytes_.replace(batch_position_, kBatchHeaderBytes, header.get_message());

  std::string crc;
  append_integer(crc,
                 ~crc32_iscsi(reinterpret_cast<unsigned char*>(&bytes_[batch_position_ + kBatchCrcEnd]),
                              static_cast<int>(size_bytes - kBatchCrcEnd), ~0U),
                 4);
  bytes_.replace(batch_position_ + kBatchCrcEnd - crc.size(), crc.size(), crc);
  return bytes_;
}

}  // namespace flatlog::kafka
