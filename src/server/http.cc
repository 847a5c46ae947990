#include "server/http.h"

#include <array>
#include <boost/beast/http.hpp>
#include <sstream>

namespace walshift::server {
namespace {

namespace http = boost::beast::http;

constexpr Duration kTransferTimeout = 5s;

template <bool kIsRequest>
http::message<kIsRequest, http::string_body> read_message(runtime::Socket& socket,
                                                          TimePoint deadline) {
  http::parser<kIsRequest, http::string_body> parser;
  parser.eager(true);
  std::string input;
  std::array<char, 4096> buffer;
  while (!parser.is_done()) {
    const size_t size = socket.read_some(buffer, deadline);
    boost::system::error_code error = http::error::end_of_stream;
    if (size > 0) {
      input.append(buffer.data(), size);
      input.erase(0, parser.put(boost::asio::buffer(input), error));
    }
    if (error && error != http::error::need_more) {
      throw Error(sql_state::kProtocolViolation, "invalid HTTP message: {}", error.message())
          .mark_fatal();
    }
  }
  return parser.release();
}

template <bool kIsRequest>
void write_message(runtime::Socket& socket, http::message<kIsRequest, http::string_body>& message,
                   TimePoint deadline) {
  message.keep_alive(false);
  message.prepare_payload();
  std::ostringstream output;
  output << message;
  socket.write_all(output.view(), deadline);
}

}  // namespace

void serve_http_request(runtime::Socket& socket,
                        const std::function<HttpResponse(const HttpRequest&)>& handle_request) {
  const auto request = read_message<true>(socket, make_deadline(kTransferTimeout));
  const HttpResponse response = handle_request(
      {request.method_string(), request.target(), request[http::field::authorization]});
  http::response<http::string_body> message;
  message.result(response.status_code);
  message.set(http::field::content_type, response.content_type);
  message.body() = response.body;
  write_message(socket, message, make_deadline(kTransferTimeout));
}

HttpResponse send_http_request(runtime::EventLoop& loop, const std::string& address,
                               const HttpRequest& request, TimePoint deadline) {
  runtime::Socket socket =
      runtime::Socket::connect(loop, runtime::parse_address(address), deadline);
  http::request<http::string_body> message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, address);
  if (!request.authorization.empty()) {
    message.set(http::field::authorization, request.authorization);
  }
  write_message(socket, message, deadline);
  const auto response = read_message<false>(socket, deadline);
  return {response.result_int(), response.body(), response[http::field::content_type]};
}

}  // namespace walshift::server
