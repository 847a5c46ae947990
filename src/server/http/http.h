#pragma once

#include <functional>
#include <string>

#include "runtime/stream.h"

// HTTP/1.1 with one exchange per connection. Failures throw a fatal Error.
namespace walshift::server {

struct HttpRequest {
  std::string method;
  std::string target;
  std::string authorization;
};

struct HttpResponse {
  unsigned status_code = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

// Serves each connection in a coroutine of `loop`, which has one thread. With `tls`, a request
// without TLS gets status 403 unless it comes from a loopback address.
[[noreturn]] void serve_http_requests(runtime::Listener& listener, runtime::EventLoop& loop,
                                      const runtime::TlsContext* tls,
                                      const HttpHandler& handle_request);

// Call it from a coroutine of `loop`. `tls` may be null.
HttpResponse send_http_request(runtime::EventLoop& loop, const std::string& address,
                               const runtime::TlsContext* tls, const HttpRequest& request,
                               TimePoint deadline);

}  // namespace walshift::server
