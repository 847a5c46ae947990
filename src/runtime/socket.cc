#include "runtime/socket.h"

#include <poll.h>

#include <boost/asio/bind_cancellation_slot.hpp>
#include <boost/asio/cancellation_signal.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <charconv>

#include "common/log.h"

namespace walshift::runtime {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using TcpSocket = asio::basic_stream_socket<tcp, asio::io_context::executor_type>;

struct Completion {
  error_code error;
  size_t byte_count = 0;
};

// Starts an Asio operation by calling `initiate(handler)` and waits for it. The handler refers to
// this frame, so a timeout or an interrupt cancels the operation and still waits for the handler.
template <typename Initiate>
Completion await_operation(TimePoint deadline, Interrupts interrupts, Initiate&& initiate) {
  Task& task = Task::get_current();
  task.check_interrupts(interrupts);
  std::optional<Completion> completion;
  asio::cancellation_signal cancellation;
  initiate(
      asio::bind_cancellation_slot(cancellation.slot(), [&](error_code error, size_t count = 0) {
        completion = {error, count};
        task.unpark();
      }));
  const auto is_complete = [&] { return completion.has_value(); };
  const auto try_cancel = [&] {
    cancellation.emit(asio::cancellation_type::terminal);
    task.wait_until(is_complete, kNoDeadline, Interrupts::kNone);
    return completion->error == asio::error::operation_aborted;
  };
  try {
    if (!task.wait_until(is_complete, deadline, interrupts) && try_cancel()) {
      completion->error = asio::error::timed_out;
    }
  } catch (const Error& interrupt) {
    if (try_cancel()) {
      throw;
    }
    // The operation has transferred bytes, which the caller must see first.
    task.interrupt(interrupt);
  }
  return *completion;
}

void check_success(error_code error, std::string_view operation, const Address& address) {
  if (error) [[unlikely]] {
    throw Error(error == asio::error::address_in_use ? sql_state::kObjectInUse
                                                     : sql_state::kConnectionFailure,
                "cannot {} {}: {}", operation, format_address(address), error.message())
        .mark_fatal();
  }
}

tcp::endpoint resolve_address(EventLoop& loop, const Address& address) {
  error_code error;
  tcp::endpoint endpoint(asio::ip::make_address(address.host, error), address.port);
  if (error) {
    tcp::resolver::results_type results;
    run_blocking(
        [&] { results = tcp::resolver(loop.get_io_context()).resolve(address.host, "", error); });
    check_success(error, "resolve", address);
    endpoint.address(results.begin()->endpoint().address());
  }
  return endpoint;
}

}  // namespace

Address parse_address(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  if (colon_index != std::string_view::npos && colon_index > 0) {
    std::string_view host = text.substr(0, colon_index);
    if (host.starts_with('[') && host.ends_with(']')) {
      host = host.substr(1, host.size() - 2);
    }
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(text.begin() + colon_index + 1, text.end(), port);
    if (error == std::errc() && end == text.end()) {
      return {std::string(host), port};
    }
  }
  throw Error(sql_state::kInvalidParameterValue, "invalid address \"{}\": expected host:port",
              text);
}

std::string format_address(const Address& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

bool is_ip_address(const std::string& host) {
  error_code error;
  asio::ip::make_address(host, error);
  return !error && host.find('%') == std::string::npos;
}

bool is_loopback_host(const std::string& host) {
  error_code ignored;
  return host == "localhost" || asio::ip::make_address(host, ignored).is_loopback();
}

struct Socket::State {
  explicit State(EventLoop& loop) : socket(loop.get_io_context()) {}

  size_t finish_read(Completion completion) const {
    if (completion.error != asio::error::eof) {
      check_success(completion.error, "receive from", peer_address);
    }
    return completion.byte_count;
  }

  TcpSocket socket;
  Address peer_address;

  // A readiness wait costs a system call to start, so it stays pending between calls.
  bool is_readiness_wait_pending = false;
  Task* readiness_waiter = nullptr;
};

Socket::Socket(std::shared_ptr<State> state) : state_(std::move(state)) {
  // These fail only on a connection that is already reset, which the first read then reports.
  error_code ignored;
  state_->socket.set_option(tcp::no_delay(true), ignored);
  state_->socket.set_option(asio::socket_base::keep_alive(true), ignored);
  state_->socket.non_blocking(true, ignored);
}

Socket::Socket(Socket&&) noexcept = default;

Socket& Socket::operator=(Socket&& other) noexcept {
  std::swap(state_, other.state_);
  return *this;
}

Socket::~Socket() {
  if (state_) {
    error_code ignored;
    state_->socket.close(ignored);
  }
}

Socket Socket::connect(EventLoop& loop, const Address& address, TimePoint deadline) {
  const tcp::endpoint endpoint = resolve_address(loop, address);
  auto state = std::make_shared<State>(loop);
  state->peer_address = address;
  const Completion completion =
      await_operation(deadline, Interrupts::kFatalOnly,
                      [&](auto handler) { state->socket.async_connect(endpoint, handler); });
  check_success(completion.error, "connect to", address);
  return Socket(std::move(state));
}

size_t Socket::read_some(std::span<char> buffer, TimePoint deadline, Interrupts interrupts) {
  return state_->finish_read(await_operation(deadline, interrupts, [&](auto handler) {
    state_->socket.async_read_some(asio::buffer(buffer.data(), buffer.size()), handler);
  }));
}

std::optional<size_t> Socket::try_read(std::span<char> buffer) {
  error_code error;
  const size_t count = state_->socket.read_some(asio::buffer(buffer.data(), buffer.size()), error);
  if (error == asio::error::would_block) {
    return std::nullopt;
  }
  return state_->finish_read({error, count});
}

bool Socket::wait_readable(TimePoint deadline) {
  if (!std::exchange(state_->is_readiness_wait_pending, true)) {
    state_->socket.async_wait(TcpSocket::wait_read, [state = state_](error_code) {
      state->is_readiness_wait_pending = false;
      if (state->readiness_waiter != nullptr) {
        state->readiness_waiter->unpark();
      }
    });
  }
  state_->readiness_waiter = &Task::get_current();
  state_->readiness_waiter->park(deadline);
  state_->readiness_waiter = nullptr;
  return !state_->is_readiness_wait_pending;
}

void Socket::wait_writable(TimePoint deadline, Interrupts interrupts) {
  const Completion completion = await_operation(deadline, interrupts, [&](auto handler) {
    state_->socket.async_wait(TcpSocket::wait_write, handler);
  });
  check_success(completion.error, "send to", state_->peer_address);
}

void Socket::write_all(std::string_view bytes, TimePoint deadline, Interrupts interrupts) {
  for (bytes.remove_prefix(try_write(bytes)); !bytes.empty();
       bytes.remove_prefix(try_write(bytes))) {
    wait_writable(deadline, interrupts);
  }
}

size_t Socket::try_write(std::string_view bytes) {
  error_code error;
  const size_t count = state_->socket.write_some(asio::buffer(bytes), error);
  if (error != asio::error::would_block) {
    check_success(error, "send to", state_->peer_address);
  }
  return count;
}

bool Socket::is_closed_by_peer() const {
  pollfd request{.fd = state_->socket.native_handle(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

void Socket::shut_down() { ::shutdown(state_->socket.native_handle(), SHUT_RDWR); }

const Address& Socket::get_peer_address() const { return state_->peer_address; }

struct Listener::State {
  tcp::acceptor acceptor;
};

Listener::Listener(EventLoop& loop, const Address& address) {
  try {
    state_ = std::make_shared<State>(
        tcp::acceptor(loop.get_io_context(), resolve_address(loop, address)));
  } catch (const boost::system::system_error& error) {
    check_success(error.code(), "listen on", address);
  }
}

Listener::~Listener() = default;

Socket Listener::accept(EventLoop& target_loop) {
  while (true) {
    auto state = std::make_shared<Socket::State>(target_loop);
    tcp::endpoint peer;
    const Completion completion = await_operation(
        kNoDeadline, Interrupts::kFatalOnly,
        [&](auto handler) { state_->acceptor.async_accept(state->socket, peer, handler); });
    if (!completion.error) {
      state->peer_address = {peer.address().to_string(), peer.port()};
      return Socket(std::move(state));
    }
    // Typically EMFILE. The connection stays queued, so an immediate retry would spin.
    log_warning("cannot accept a connection on port {}: {}", get_port(),
                completion.error.message());
    sleep_for(100ms, Interrupts::kFatalOnly);
  }
}

uint16_t Listener::get_port() const { return state_->acceptor.local_endpoint().port(); }

}  // namespace walshift::runtime
