// HTTP/1.1 GET requests over a ServiceConnection. Only http.cc includes Boost.Beast.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "service/service_connection.h"

namespace flatlog::service {

struct HttpResponse {
  unsigned status = 200;
  std::string body;
  const char* content_type = "application/json";
};

// Receives the path and the query, as the client sent them.
using HttpHandler = std::function<HttpResponse(std::string_view target)>;

// Answers requests until the connection ends.
void serve_http(ServiceConnection& connection, const HttpHandler& handle_request);

// Sends one request. The result's content_type is not set. Throws Error.
HttpResponse fetch_http(ServiceConnection& connection, std::string_view host, std::string_view target);

}  // namespace flatlog::service
