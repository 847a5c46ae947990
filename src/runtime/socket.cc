#include "runtime/socket.h"

#include <absl/cleanup/cleanup.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <boost/asio/ip/tcp.hpp>

#include "common/log.h"
#include "runtime/poller.h"

namespace walshift::runtime {
namespace {

using Endpoint = boost::asio::ip::tcp::endpoint;
using enum PolledDescriptor::Direction;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

// The kernel must probe a silent peer several times within kPeerTimeout. TCP_USER_TIMEOUT cannot
// replace it, because that also ends a live peer whose window stays zero.
constexpr Duration kPeerTimeout = 16s;
constexpr int kKeepaliveIdleSeconds = 8;
constexpr int kKeepaliveIntervalSeconds = 2;
constexpr int kKeepaliveProbeCount = 7;
// TCP_RTO_MAX_MS, from Linux 6.15. Without it, the probes of a zero window back off to 120 s.
constexpr int kMaxRetransmissionTimeoutOption = 44;
constexpr int kMaxRetransmissionTimeoutMilliseconds = 5000;

// The kernel reports no event when its send queue becomes empty.
constexpr Duration kMinOutputPollInterval = 100us;
constexpr Duration kMaxOutputPollInterval = 5ms;
constexpr Duration kMaxAcknowledgmentDelay = 250ms;

// Not inlined: a compiler may keep the address of errno across a wait, which can change threads.
[[gnu::noinline]] int get_errno() { return errno; }

[[noreturn]] void throw_socket_error(int code, std::string_view operation, const Address& address) {
  Error error(code == EADDRINUSE ? sql_state::kObjectInUse : sql_state::kConnectionFailure,
              "cannot {} {}: {}", operation, format_address(address),
              std::generic_category().message(code));
  if (code == EADDRINUSE) {
    throw std::move(error)
        .with_hint("Stop the program that uses the port, or configure another port.")
        .mark_fatal();
  }
  throw std::move(error).mark_fatal();
}

// Fails only for an option that the kernel lacks, or on a connection that is already reset, which
// the first read then reports.
void set_option(int descriptor, int level, int option, int value = 1) {
  ::setsockopt(descriptor, level, option, &value, sizeof(value));
}

// Returns at least one endpoint, in the order of preference.
std::vector<Endpoint> resolve_address(const Address& address) {
  addrinfo* results = nullptr;
  int code = 0;
  const auto resolve_host = [&] {
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    code = ::getaddrinfo(address.host.c_str(), nullptr, &hints, &results);
  };
  is_ip_address(address.host) ? resolve_host() : run_blocking(resolve_host);
  if (code != 0) {
    throw Error(sql_state::kConnectionFailure, "cannot resolve {}: {}", format_address(address),
                ::gai_strerror(code))
        .mark_fatal();
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    std::memcpy(endpoints.emplace_back().data(), result->ai_addr, result->ai_addrlen);
    endpoints.back().port(address.port);
  }
  ::freeaddrinfo(results);
  return endpoints;
}

int create_socket(const Endpoint& endpoint) {
  return ::socket(endpoint.protocol().family(), SOCK_STREAM | kSocketFlags, 0);
}

}  // namespace

Socket::Socket(EventLoop& loop, int descriptor, Address peer_address)
    : descriptor_(std::make_unique<PolledDescriptor>(loop.get_poller(), descriptor)),
      peer_address_(std::move(peer_address)) {
  if (is_unix_domain()) {
    return;
  }
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  set_option(descriptor, IPPROTO_TCP, kMaxRetransmissionTimeoutOption,
             kMaxRetransmissionTimeoutMilliseconds);
}

Socket::Socket(Socket&&) noexcept = default;
Socket& Socket::operator=(Socket&&) noexcept = default;
Socket::~Socket() = default;

Socket Socket::connect(EventLoop& loop, const Address& address, TimePoint deadline) {
  Task::get_current().check_interrupts(Interrupts::kFatalOnly);
  const std::vector<Endpoint> endpoints = resolve_address(address);
  int code = 0;
  for (auto remaining_count = std::ssize(endpoints); const Endpoint& endpoint : endpoints) {
    // An endpoint that drops packets must leave time for the others.
    const TimePoint now = get_monotonic_time();
    const TimePoint attempt_deadline = now + (deadline - now) / remaining_count--;
    const int descriptor = create_socket(endpoint);
    if (descriptor < 0) {
      code = get_errno();
      continue;
    }
    // Before the registration, because epoll reports an unconnected socket as hung up.
    code = ::connect(descriptor, endpoint.data(), endpoint.size()) == 0 ? 0 : get_errno();
    Socket socket(loop, descriptor, address);
    if (code == EINPROGRESS) {
      code = ETIMEDOUT;
      if (socket.descriptor_->wait_until_ready(kWrite, attempt_deadline, Interrupts::kFatalOnly)) {
        socklen_t size = sizeof(code);
        ::getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &code, &size);
      }
    }
    if (code == 0) {
      return socket;
    }
  }
  throw_socket_error(code, "connect to", address);
}

size_t Socket::read_some(std::span<char> buffer, TimePoint deadline, Interrupts interrupts) {
  Task& task = Task::get_current();
  if (descriptor_->is_ready(kRead)) {
    task.yield();  // A peer that never stops sending must not monopolize the thread.
  }
  task.check_interrupts(interrupts);
  while (true) {
    const bool is_ready = descriptor_->wait_until_ready(kRead, deadline, interrupts);
    if (const std::optional<size_t> size = try_read(buffer)) {
      return *size;
    }
    if (!is_ready) {
      throw_socket_error(ETIMEDOUT, "receive from", peer_address_);
    }
  }
}

std::optional<size_t> Socket::try_read(std::span<char> buffer) {
  descriptor_->set_ready(kRead, false);
  const ssize_t size = ::recv(descriptor_->get_number(), buffer.data(), buffer.size(), 0);
  if (size < 0) {
    if (const int code = get_errno(); code != EAGAIN) {
      throw_socket_error(code, "receive from", peer_address_);
    }
    return std::nullopt;
  }
  // A short read has exhausted a stream (see epoll(7)), which saves the call that returns EAGAIN.
  if (static_cast<size_t>(size) == buffer.size()) {
    descriptor_->set_ready(kRead, true);
  }
  return size;
}

bool Socket::wait_ready(bool is_write_pending, TimePoint deadline) {
  const PolledDescriptor::Alarm read_alarm(*descriptor_, kRead);
  std::optional<PolledDescriptor::Alarm> write_alarm;
  if (is_write_pending) {
    write_alarm.emplace(*descriptor_, kWrite);
  }
  if (!descriptor_->is_ready(kRead) && !(is_write_pending && descriptor_->is_ready(kWrite))) {
    const WaitScope scope(is_write_pending ? WaitEvent::kClientWrite : WaitEvent::kClientRead);
    Task::get_current().park(deadline);
  }
  return descriptor_->is_ready(kRead);
}

void Socket::wait_writable(TimePoint deadline, Interrupts interrupts) {
  Task::get_current().check_interrupts(interrupts);
  if (!descriptor_->wait_until_ready(kWrite, deadline, interrupts)) {
    throw_socket_error(ETIMEDOUT, "send to", peer_address_);
  }
}

size_t Socket::try_write(std::string_view bytes) {
  if (bytes.empty()) {
    return 0;
  }
  descriptor_->set_ready(kWrite, false);
  const ssize_t size = ::send(descriptor_->get_number(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0) {
    if (const int code = get_errno(); code != EAGAIN) {
      throw_socket_error(code, "send to", peer_address_);
    }
    return 0;
  }
  if (static_cast<size_t>(size) == bytes.size()) {
    descriptor_->set_ready(kWrite, true);
  }
  return size;
}

void Socket::wait_for_output(OutputState state) {
  if (is_unix_domain()) {
    return;  // A send has put its bytes into the peer's queue.
  }
  Task& task = Task::get_current();
  const TimePoint interruptible_time = make_deadline(kMaxAcknowledgmentDelay);
  for (Duration interval = kMinOutputPollInterval;;
       interval = std::min(2 * interval, kMaxOutputPollInterval)) {
    // The peer's next message carries the acknowledgment.
    const PolledDescriptor::Alarm read_alarm(*descriptor_, kRead);
    pollfd request{.fd = descriptor_->get_number()};
    const bool has_failed = ::poll(&request, 1, 0) > 0;
    int size = 0;
    if (::ioctl(request.fd, state == OutputState::kTransmitted ? SIOCOUTQNSD : SIOCOUTQ, &size) <
        0) {
      throw_socket_error(get_errno(), "send to", peer_address_);
    }
    if (size == 0) {
      return;
    }
    if (has_failed) {
      throw_socket_error(ECONNRESET, "send to", peer_address_);
    }
    if (get_monotonic_time() >= interruptible_time) {
      task.check_interrupts(Interrupts::kFatalOnly);
    }
    const WaitScope scope(WaitEvent::kClientWrite);
    task.park(make_deadline(interval));
  }
}

void Socket::set_output_timeout(Duration timeout) {
  set_option(descriptor_->get_number(), IPPROTO_TCP, TCP_USER_TIMEOUT,
             static_cast<int>(timeout / 1ms));
}

SegmentCounts Socket::get_segment_counts() const {
  return read_segment_counts(descriptor_->get_number());
}

bool Socket::is_closed_by_peer() const {
  pollfd request{.fd = descriptor_->get_number(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

bool Socket::is_peer_lost() const {
  if (is_unix_domain()) {
    pollfd request{.fd = descriptor_->get_number()};
    return ::poll(&request, 1, 0) > 0;
  }
  return is_tcp_peer_lost(descriptor_->get_number(), kPeerTimeout);
}

bool Socket::needs_peer_probe() const {
  return is_tcp_input_stalled(descriptor_->get_number(), kPeerTimeout / 2);
}

void Socket::shut_down() { ::shutdown(descriptor_->get_number(), SHUT_RDWR); }

Listener::Listener(EventLoop& loop, const Address& address, Sharing sharing) {
  const Endpoint endpoint = resolve_address(address).front();
  const int descriptor = create_socket(endpoint);
  if (descriptor < 0) {
    throw_socket_error(get_errno(), "create a socket for", address);
  }
  set_option(descriptor, SOL_SOCKET, SO_REUSEADDR);
  if (sharing == Sharing::kJoin) {
    set_option(descriptor, SOL_SOCKET, SO_REUSEPORT);
  }
  if (::bind(descriptor, endpoint.data(), endpoint.size()) < 0 ||
      ::listen(descriptor, SOMAXCONN) < 0) {
    const int code = get_errno();
    ::close(descriptor);
    throw_socket_error(code, "listen on", address);
  }
  // Only now, so that the bind has failed if another process listens there by mistake.
  if (sharing == Sharing::kAllow) {
    set_option(descriptor, SOL_SOCKET, SO_REUSEPORT);
  }
  descriptor_ = std::make_unique<PolledDescriptor>(loop.get_poller(), descriptor);
}

Listener::Listener(EventLoop& loop, const std::string& path, Sharing sharing) {
  const auto check_result = [&](int result) {
    if (result < 0) {
      throw Error(errno == EADDRINUSE ? sql_state::kObjectInUse : sql_state::kConnectionFailure,
                  "cannot listen on \"{}\": {}", path, std::generic_category().message(errno))
          .mark_fatal();
    }
    return result;
  };
  const int descriptor = check_result(::socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0));
  absl::Cleanup close_descriptor = [descriptor] { ::close(descriptor); };
  const auto call_with_address = [&](auto function, const std::string& name) {
    sockaddr_un address{.sun_family = AF_UNIX};
    if (name.copy(address.sun_path, sizeof(address.sun_path) - 1) < name.size()) {
      errno = ENAMETOOLONG;
      return check_result(-1);
    }
    return function(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  };
  if (struct stat status{};
      ::lstat(path.c_str(), &status) == 0 &&
      (!S_ISSOCK(status.st_mode) ||
       (sharing != Sharing::kJoin &&
        (call_with_address(::connect, path) == 0 || errno != ECONNREFUSED)))) {
    errno = EADDRINUSE;
    check_result(-1);
  }
  // With a rename, no client finds the path missing.
  const std::string temporary_path = fmt::format("{}.{}", path, ::getpid());
  const absl::Cleanup remove_file = [&] { ::unlink(temporary_path.c_str()); };
  check_result(call_with_address(::bind, temporary_path));
  check_result(::chmod(temporary_path.c_str(), ACCESSPERMS));
  check_result(::listen(descriptor, SOMAXCONN));
  check_result(::rename(temporary_path.c_str(), path.c_str()));
  std::move(close_descriptor).Cancel();
  descriptor_ = std::make_unique<PolledDescriptor>(loop.get_poller(), descriptor);
}

Listener::~Listener() = default;

Socket Listener::accept(EventLoop& target_loop) {
  while (true) {
    Task::get_current().yield();
    Task::get_current().check_interrupts(Interrupts::kFatalOnly);
    descriptor_->wait_until_ready(kRead, kNoDeadline, Interrupts::kFatalOnly);
    descriptor_->set_ready(kRead, false);
    Endpoint peer;
    auto size = static_cast<socklen_t>(peer.capacity());
    const int descriptor = ::accept4(descriptor_->get_number(), peer.data(), &size, kSocketFlags);
    const int code = descriptor < 0 ? get_errno() : 0;
    if (code == EAGAIN) {
      continue;
    }
    descriptor_->set_ready(kRead, true);
    try {
      if (code != 0) {
        throw std::system_error(code, std::generic_category());
      }
      if (peer.data()->sa_family == AF_UNIX) {
        return {target_loop, descriptor, {"localhost", 0}};
      }
      return {target_loop, descriptor, {peer.address().to_string(), peer.port()}};
    } catch (const std::exception& error) {
      log_warning("cannot accept a connection on port {}: {}", get_port(), error.what());
    }
    // Typically EMFILE. The connection stays queued, so an immediate retry would spin.
    sleep_for(100ms, Interrupts::kFatalOnly);
  }
}

bool Listener::has_queued_connection() const {
  pollfd request{.fd = descriptor_->get_number(), .events = POLLIN};
  return ::poll(&request, 1, 0) > 0;
}

uint16_t Listener::get_port() const {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  ::getsockname(descriptor_->get_number(), endpoint.data(), &size);
  return endpoint.port();
}

}  // namespace walshift::runtime
