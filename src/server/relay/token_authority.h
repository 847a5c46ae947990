#pragma once

#include <absl/container/node_hash_map.h>

#include <memory>
#include <mutex>
#include <string>

#include "common/identifiers.h"
#include "runtime/transport.h"

namespace walshift::server {

// What a session keeps on every node, and its relay cannot change.
struct SessionIdentity {
  uint64_t session_id = 0;
  uint64_t generation = 0;  // The number of resumptions.
  Term term = 0;            // The last term in which the session may have committed.
  WallTime expiry_time = 0;
  Oid user_oid = kInvalidOid;
  bool is_replication = false;
  runtime::Address client_address;
  int32_t cancel_process_id = 0;
  std::string cancel_key;

  auto get_fields() {
    return std::tie(session_id, generation, term, expiry_time, user_oid, is_replication,
                    client_address.host, client_address.port, cancel_process_id, cancel_key);
  }
};

// Signs and verifies the tokens with which relays resume sessions, and ensures that a session runs
// at most once on this node. Thread-safe.
class TokenAuthority {
 public:
  static constexpr Duration kTokenLifetime = 5min;

  // The right of the constructing task to run a session. `transport` must outlive it.
  class Attachment {
   public:
    // Ends the session's previous attachment and waits for that. Throws a fatal 28000 if the token
    // of `identity` has been used or revoked on this node.
    Attachment(TokenAuthority& authority, SessionIdentity identity, runtime::Transport& transport);
    Attachment(const Attachment&) = delete;
    Attachment& operator=(const Attachment&) = delete;
    ~Attachment();

    const SessionIdentity& get_identity() const { return identity_; }

    // Returns a token that replaces those of earlier attachments.
    std::string issue_token(Term term, WallTime now = get_wall_time());
    void revoke_tokens();

   private:
    friend class TokenAuthority;

    TokenAuthority& authority_;
    SessionIdentity identity_;
    runtime::Transport& transport_;
    const std::shared_ptr<runtime::Task> task_ = runtime::Task::get_current().shared_from_this();
  };

  TokenAuthority(std::string_view peer_secret, uint64_t system_identifier);

  // Throws a fatal 28000 unless a member of this cluster issued `token` and it has not expired.
  SessionIdentity verify_token(std::string_view token) const;

 private:
  struct Entry {
    Attachment* attachment = nullptr;
    uint64_t min_generation = 0;
    TimePoint expiry_time;  // Every token that the entry rejects has expired by then.
  };

  void remove_expired_entries_unlocked();

  const std::string key_;
  std::mutex mutex_;
  absl::node_hash_map<uint64_t, Entry> entries_;
  TimePoint next_removal_time_;
};

}  // namespace walshift::server
