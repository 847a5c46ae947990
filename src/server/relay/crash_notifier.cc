#include "server/relay/crash_notifier.h"

#include <netdb.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "protocol/handshake.h"

namespace walshift::server {
namespace {

constexpr std::string_view kCrashPurpose = "crash";

constexpr size_t kMaxPeerCount = 64;

// An unreachable peer must not delay the end of the process for long.
constexpr Duration kSendTimeout = 200ms;

std::vector<sockaddr_storage> resolve_addresses(const std::vector<std::string>& addresses) {
  std::vector<sockaddr_storage> endpoints;
  for (const std::string& text : addresses) {
    const runtime::Address address = runtime::parse_address(text);
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* results = nullptr;
    if (::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints,
                      &results) != 0) {
      continue;
    }
    for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
      std::memcpy(&endpoints.emplace_back(), result->ai_addr, result->ai_addrlen);
    }
    ::freeaddrinfo(results);
  }
  endpoints.resize(std::min(endpoints.size(), kMaxPeerCount));
  return endpoints;
}

// Neither allocates nor locks. The end of the process closes the sockets.
void send_packet(std::string_view packet, std::span<const sockaddr_storage> endpoints) {
  std::array<pollfd, kMaxPeerCount> storage{};
  const std::span<pollfd> sockets(storage.data(), endpoints.size());
  for (size_t index = 0; index < endpoints.size(); ++index) {
    const sockaddr_storage& endpoint = endpoints[index];
    sockets[index] = {.fd = ::socket(endpoint.ss_family, SOCK_STREAM | SOCK_NONBLOCK, 0),
                      .events = POLLOUT};
    std::ignore = ::connect(sockets[index].fd, reinterpret_cast<const sockaddr*>(&endpoint),
                            sizeof(endpoint));
  }
  const TimePoint deadline = make_deadline(kSendTimeout);
  while (std::ranges::any_of(sockets, [](const pollfd& socket) { return socket.fd >= 0; }) &&
         get_monotonic_time() < deadline) {
    ::poll(sockets.data(), sockets.size(), /*timeout=*/10);
    for (pollfd& socket : sockets) {
      if (socket.fd >= 0 && socket.revents != 0) {
        ::send(std::exchange(socket.fd, -1), packet.data(), packet.size(), MSG_NOSIGNAL);
      }
    }
  }
}

}  // namespace

CrashNotifier::CrashNotifier(const TokenAuthority& authority, const SessionRegistry& sessions)
    : authority_(authority), sessions_(sessions) {
  runtime::set_crash_observer(this);
}

CrashNotifier::~CrashNotifier() { runtime::set_crash_observer(nullptr); }

// A signal handler cannot sign, so the signature covers only the term. It is secret until the
// term's primary has crashed.
std::string CrashNotifier::make_notice_prefix(Term term) const {
  std::string prefix;
  ByteWriter(prefix).write_fixed(term);
  return prefix + authority_.compute_signature(kCrashPurpose, prefix);
}

void CrashNotifier::prepare_notice(Term term, const std::vector<std::string>& peer_addresses) {
  // A rotation of the peer secret changes the prefix too.
  const std::pair source(make_notice_prefix(term), peer_addresses);
  if (std::exchange(prepared_source_, source) == source) {
    return;
  }
  std::string packet;
  std::vector<sockaddr_storage> endpoints;
  if (term != 0) {
    write_request(packet,
                  protocol::CrashNotice{source.first + std::string(sizeof(uint64_t), '\0')});
    runtime::run_blocking([&] { endpoints = resolve_addresses(peer_addresses); });
  }
  const LockGuard guard(mutex_);
  packet_.swap(packet);
  peer_endpoints_.swap(endpoints);
}

void CrashNotifier::handle_crash() {
  if (!try_lock_after_crash(mutex_)) {
    return;
  }
  const UniqueLock guard(mutex_, std::adopt_lock);
  if (packet_.empty()) {
    return;
  }
  const SessionStatus* status = sessions_.find_crashed_session();
  const uint64_t session_id = status != nullptr ? status->relay_session_id.load() : 0;
  if (status == nullptr || session_id != 0) {  // No relay repeats a direct session's request.
    std::memcpy(&packet_[packet_.size() - sizeof(session_id)], &session_id, sizeof(session_id));
    send_packet(packet_, peer_endpoints_);
  }
}

void CrashNotifier::receive_notice(std::string_view body) {
  const auto term = protocol::MessageReader(body).read_fixed<Term>();
  const std::string_view prefix = body.substr(0, make_notice_prefix(term).size());
  if (!authority_.is_signature_valid(prefix.substr(sizeof(term)), kCrashPurpose,
                                     prefix.substr(0, sizeof(term)))) {
    return;
  }
  const auto session_id =
      protocol::MessageReader(body.substr(prefix.size())).read_fixed<uint64_t>();
  const LockGuard guard(mutex_);
  if (term > crashed_term_) {
    crashed_term_ = term;
    crashed_session_id_ = session_id;
  }
}

CrashNotifier::CrashAttribution CrashNotifier::get_crash_attribution(
    const SessionIdentity& identity) const {
  const LockGuard guard(mutex_);
  if (crashed_term_ == 0 || crashed_term_ != identity.term) {
    return CrashAttribution::kNone;
  }
  if (crashed_session_id_ == 0) {
    return CrashAttribution::kPossible;
  }
  return crashed_session_id_ == identity.session_id ? CrashAttribution::kCertain
                                                    : CrashAttribution::kNone;
}

}  // namespace walshift::server
