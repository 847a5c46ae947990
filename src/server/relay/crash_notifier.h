#pragma once

#include <sys/socket.h>

#include <vector>

#include "runtime/crash_report.h"
#include "server/relay/token_authority.h"
#include "server/session/session_registry.h"

namespace walshift::server {

// Tells the other members which session was running when this primary got a fatal signal, so that
// the next primary does not repeat that session's request. Thread-safe.
class CrashNotifier final : public runtime::CrashObserver {
 public:
  enum class CrashAttribution {
    kNone,
    kPossible,  // The signal came in a task that belongs to no session, but can work for any.
    kCertain,
  };

  // The arguments must outlive it.
  CrashNotifier(const TokenAuthority& authority, const SessionRegistry& sessions);
  ~CrashNotifier() override;

  // Does in advance what a signal handler cannot. `term` is 0 unless the node is the primary.
  // Only one task may call it.
  void prepare_notice(Term term, const std::vector<std::string>& peer_addresses);
  void handle_crash() override;

  // Ignores `body` unless it is the first notice of a member about the newest term.
  void receive_notice(std::string_view body);

  // Returns the session's part in the end of the primary of its token.
  CrashAttribution get_crash_attribution(const SessionIdentity& identity) const;

 private:
  std::string make_notice_prefix(Term term) const;

  const TokenAuthority& authority_;
  const SessionRegistry& sessions_;
  std::pair<std::string, std::vector<std::string>> prepared_source_;  // The prefix and the peers.

  mutable Mutex mutex_;
  std::string packet_ GUARDED_BY(mutex_);  // Ends with the space for a session's ID.
  std::vector<sockaddr_storage> peer_endpoints_ GUARDED_BY(mutex_);
  Term crashed_term_ GUARDED_BY(mutex_) = 0;
  uint64_t crashed_session_id_ GUARDED_BY(mutex_) = 0;  // 0 if it is unknown.
};

}  // namespace walshift::server
