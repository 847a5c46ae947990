#pragma once

#include "gateway/messages.h"
#include "server/relay/session_state.h"
#include "server/relay/token_authority.h"
#include "server/session/session_relay.h"
#include "server/settings/setting_definitions.h"

namespace walshift::gateway {
class LinkStream;
}

namespace walshift::sql {
class FunctionRegistry;
}

namespace walshift::server {

class Session;

// Produces the tokens, resume points and commit tags of a session. Only the session's task uses it.
class ResumeReporter final : public SessionRelay {
 public:
  // `known_point` is what the relay has, or null for a new relay. The other two must outlive it.
  ResumeReporter(Session& session, TokenAuthority::Attachment& attachment,
                 const gateway::ResumePoint* known_point = nullptr);
  ~ResumeReporter() override;

  std::string issue_token();

  // Sends a token, which tells the relay that its session has resumed.
  void confirm_resumption();

  // Call it before the first token. `commit_offset` is that of a commit that the resumption found.
  void answer_probes(uint64_t commit_offset);

  // Makes each flush begin with the values of currval if they have changed, because they outlast
  // the rollback of a partly answered request.
  void report_sequence_changes();

  // Returns a point with the state that has changed since the last one, except for the prepared
  // statements.
  gateway::ResumePoint make_resume_point();

  void write_handover();

  void write_resume_point(bool is_skipping_until_sync) override;
  void announce_side_effect() override;
  void mark_irrevocable() override;
  void check_slot_name(std::string_view slot_name) override;
  void announce_slot_creation(const node::SlotCreationId& creation) override;
  void write_statement_types(std::string_view statement_name) override;
  void expect_commit(std::string_view command_tag, bool ends_request) override;
  std::string make_commit_tag() override;
  void confirm_commit() override;

 private:
  // What the link's task reads for a gateway::SessionProgress.
  struct CommitOffsets {
    std::atomic<uint64_t> last_offset = 0;
    std::atomic<uint64_t> unrecoverable_offset = 0;
  };

  gateway::LinkStream& get_stream();
  void wait_for_relay();
  void write_token();
  void write_point(gateway::ResumePoint& point);

  Session& session_;
  TokenAuthority::Attachment& attachment_;
  WallTime token_time_ = 0;
  bool has_revoked_earlier_tokens_ = true;
  const std::shared_ptr<CommitOffsets> commit_offsets_ = std::make_shared<CommitOffsets>();
  bool has_logged_response_ = false;  // In the last commit tag.
  uint64_t flushed_sequence_version_ = 0;

  // These describe the last resume point.
  uint64_t point_offset_ = 0;
  uint64_t point_flush_count_ = 0;  // Includes the flush that sent the point.
  VariableExporter variables_{session_};
  size_t statement_types_size_ = 0;  // Of the output since then, which the client does not get.
  bool has_announced_side_effect_ = false;

  // The arguments of expect_commit, for the message that ends at commit_offset_.
  uint64_t commit_offset_ = 0;
  std::string command_tag_;
  bool commit_ends_request_ = false;
};

// Makes the functions whose effects outlast a rollback and a failover announce that first.
void announce_function_side_effects(sql::FunctionRegistry& functions);

}  // namespace walshift::server
