#include "service/http.h"

#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace flatlog::service {
namespace {

namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;

constexpr std::uint32_t kMaxHeaderBytes = 16 * kKibibyte;
constexpr std::size_t kMaxWriteBytes = 128 * kKibibyte;
constexpr std::uint64_t kMaxResponseBytes = 64 * kMebibyte;
constexpr Nanoseconds kRequestTimeoutNs = 60 * kSecond;
constexpr unsigned kVersion = 11;

// Beast's SyncReadStream and SyncWriteStream. A ConnectionFailure passes through the library.
class BeastStream {
 public:
  explicit BeastStream(ServiceConnection& connection) : connection_(connection) {}

  // The parser's header_limit does not count the fields that it has already stored, so this counts the reads.
  ErrorCode read_header(boost::beast::flat_buffer& buffer, auto& parser) {
    parser.header_limit(kMaxHeaderBytes);
    remaining_bytes_ = kMaxHeaderBytes - buffer.size();
    ErrorCode error;
    http::read_header(*this, buffer, parser, error);
    remaining_bytes_ = SIZE_MAX;
    return error;
  }

  // SyncReadStream requires this overload, but nothing calls it.
  template <typename Buffers>
  std::size_t read_some(const Buffers& buffers);
  template <typename Buffers>
  std::size_t read_some(const Buffers& buffers, ErrorCode& error) {
    error = remaining_bytes_ == 0 ? ErrorCode(http::error::header_limit) : ErrorCode();
    for (const boost::asio::mutable_buffer buffer : boost::beast::buffers_range_ref(buffers)) {
      const MutableBytes bytes(static_cast<std::byte*>(buffer.data()), std::min(buffer.size(), remaining_bytes_));
      if (bytes.empty()) continue;
      const std::size_t size_bytes = connection_.read_available(bytes);
      remaining_bytes_ -= size_bytes;
      return size_bytes;
    }
    return 0;
  }

  // One write, so that the header's fields do not become separate packets and records.
  template <typename Buffers>
  std::size_t write_some(const Buffers& buffers) {
    std::vector<std::byte> bytes(std::min(boost::asio::buffer_size(buffers), kMaxWriteBytes));
    boost::asio::buffer_copy(boost::asio::buffer(bytes), buffers);
    connection_.write_bytes(bytes);
    return bytes.size();
  }
  template <typename Buffers>
  std::size_t write_some(const Buffers& buffers, ErrorCode& error) {
    error = {};
    return write_some(buffers);
  }

 private:
  ServiceConnection& connection_;
  std::size_t remaining_bytes_ = SIZE_MAX;
};

}  // namespace

void serve_http(ServiceConnection& connection, const HttpHandler& handle_request) {
  BeastStream stream(connection);
  boost::beast::flat_buffer buffer(kMaxHeaderBytes);
  for (bool keeps_alive = true; keeps_alive;) {
    http::request_parser<http::empty_body> parser;
    connection.set_timeout(kRequestTimeoutNs);
    const ErrorCode error = stream.read_header(buffer, parser);
    const auto& request = parser.get();
    const bool is_head = !error && request.method() == http::verb::head;
    const bool is_valid = !error && parser.is_done() && (is_head || request.method() == http::verb::get);
    HttpResponse result{error ? 400U : 405U, error ? error.message() + "\n" : "use GET, without a body\n",
                        "text/plain"};
    if (is_valid) result = handle_request({request.target().data(), request.target().size()});
    keeps_alive = is_valid && request.keep_alive();

    http::response<http::string_body> response(static_cast<http::status>(result.status), kVersion,
                                               std::move(result.body));
    response.set(http::field::content_type, result.content_type);
    if (!is_valid) response.set(http::field::allow, "GET, HEAD");
    response.keep_alive(keeps_alive);
    response.prepare_payload();
    if (is_head) response.body().clear();
    connection.set_timeout(kRequestTimeoutNs);
    http::write(stream, response);
  }
}

HttpResponse fetch_http(ServiceConnection& connection, std::string_view host, std::string_view target) {
  BeastStream stream(connection);
  http::request<http::empty_body> request(http::verb::get, std::string(target), kVersion);
  request.set(http::field::host, std::string(host));
  http::write(stream, request);
  boost::beast::flat_buffer buffer(kMaxHeaderBytes);
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxResponseBytes);
  ErrorCode error = stream.read_header(buffer, parser);
  if (!error) http::read(stream, buffer, parser, error);
  if (error) throw_error("{} did not answer with HTTP: {}", host, error.message());
  return {parser.get().result_int(), std::move(parser.get().body())};
}

}  // namespace flatlog::service
