#pragma once

namespace walshift::server {

class Session;
struct ResumedSession;

enum class SessionEnd {
  kTerminated,
  kHandover,  // The next message is unread, and belongs on another node.
};

// Answers the client's messages until one of those ends, or throws a fatal error. `resumed`, if
// set, says where the previous node left off.
SessionEnd process_queries(Session& session, const ResumedSession* resumed = nullptr);

}  // namespace walshift::server
