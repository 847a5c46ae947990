#include "server/http/http.h"

#include <array>
#include <boost/beast/http.hpp>
#include <sstream>

#include "runtime/handshake_queue.h"

namespace walshift::server {
namespace {

namespace http = boost::beast::http;

constexpr Duration kTransferTimeout = 5s;
// Beast limits the header and the body, but not a chunk's header or the trailer.
constexpr size_t kMaxUnparsedSize = size_t{16} << 10;

template <bool kIsRequest>
http::message<kIsRequest, http::string_body> read_message(runtime::Stream& stream,
                                                          TimePoint deadline) {
  http::parser<kIsRequest, http::string_body> parser;
  parser.eager(true);
  std::string input;
  std::array<char, 4096> buffer;
  while (!parser.is_done()) {
    const size_t size = stream.read_some(buffer, deadline);
    boost::system::error_code error = http::error::end_of_stream;
    if (size > 0) {
      input.append(buffer.data(), size);
      input.erase(0, parser.put(boost::asio::buffer(input), error));
    }
    if (input.size() > kMaxUnparsedSize) {
      error = http::error::header_limit;
    }
    if (error && error != http::error::need_more) {
      throw Error(sql_state::kProtocolViolation, "invalid HTTP message: {}", error.message())
          .mark_fatal();
    }
  }
  return parser.release();
}

template <bool kIsRequest>
void write_message(runtime::Stream& stream, http::message<kIsRequest, http::string_body>& message,
                   TimePoint deadline) {
  message.keep_alive(false);
  std::ostringstream output;
  output << message;
  stream.write_all(output.view(), deadline);
}

void serve_http_request(runtime::Socket socket, const runtime::TlsContext* tls,
                        const std::function<HttpResponse(const HttpRequest&)>& handle_request,
                        runtime::HandshakeQueue& handshakes) {
  runtime::HandshakeQueue::Entry handshake(handshakes, socket.get_peer_address().host);
  runtime::Stream stream(std::move(socket));
  const TimePoint deadline = make_deadline(kTransferTimeout);
  bool is_refused = tls != nullptr && !runtime::is_loopback_host(stream.get_peer_address().host);
  if (tls != nullptr && stream.is_tls_requested(deadline)) {
    stream.start_tls(*tls, runtime::TlsRole::kServer, deadline);
    is_refused = false;
  }
  const auto request = read_message<true>(stream, deadline);
  handshake.end_handshake();
  const HttpResponse response =
      is_refused ? HttpResponse{403, "requests from other hosts must use HTTPS\n"}
                 : handle_request({request.method_string(), request.target(),
                                   request[http::field::authorization]});
  http::response<http::string_body> message;
  message.result(response.status_code);
  message.set(http::field::content_type, response.content_type);
  if (message.result() == http::status::unauthorized) {
    message.set(http::field::www_authenticate, "Bearer realm=\"walshift\"");
  }
  if (request.method() != http::verb::options) {
    message.body() = response.body;
  }
  message.prepare_payload();
  if (request.method() == http::verb::head) {
    message.body().clear();  // Content-Length remains that of GET.
  }
  write_message(stream, message, make_deadline(kTransferTimeout));
}

}  // namespace

void serve_http_requests(runtime::Listener& listener, runtime::EventLoop& loop,
                         const runtime::TlsContext* tls, const HttpHandler& handle_request) {
  constexpr int kMaxConnectionCount = 256;
  // Each connection has a reference.
  const auto handler = std::make_shared<const HttpHandler>(handle_request);
  const auto handshakes = std::make_shared<runtime::HandshakeQueue>();
  while (true) {
    auto socket = std::make_shared<runtime::Socket>(listener.accept(loop));
    if (handler.use_count() <= kMaxConnectionCount ||
        handshakes->interrupt_oldest(socket->get_peer_address().host)) {
      loop.spawn([socket, tls, handler, handshakes] {
        serve_http_request(std::move(*socket), tls, *handler, *handshakes);
      });
    }
  }
}

HttpResponse send_http_request(runtime::EventLoop& loop, const std::string& address,
                               const runtime::TlsContext* tls, const HttpRequest& request,
                               TimePoint deadline) {
  runtime::Stream stream(runtime::Socket::connect(loop, runtime::parse_address(address), deadline));
  if (tls != nullptr) {
    stream.start_tls(*tls, runtime::TlsRole::kClient, deadline);
  }
  http::request<http::string_body> message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(http::field::host, address);
  if (!request.authorization.empty()) {
    message.set(http::field::authorization, request.authorization);
  }
  message.prepare_payload();
  write_message(stream, message, deadline);
  const auto response = read_message<false>(stream, deadline);
  return {response.result_int(), response.body(), response[http::field::content_type]};
}

}  // namespace walshift::server
