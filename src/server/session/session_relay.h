#pragma once

#include <string>
#include <string_view>

namespace walshift::node {
struct SlotCreationId;
}

namespace walshift::server {

// What a session that runs behind a relay reports, so that it can continue on another primary.
class SessionRelay {
 public:
  virtual ~SessionRelay() = default;

  // Appends a resume point to the output. Call it between messages, just before a flush.
  virtual void write_resume_point(bool is_skipping_until_sync) = 0;

  // Returns once the relay knows that it must neither repeat nor fail the current request.
  virtual void announce_side_effect() = 0;

  // Like announce_side_effect, for state that ends with this attachment. The relay needs to know it
  // only before the client sees the result.
  virtual void mark_irrevocable() = 0;

  // Call it before using `slot_name`. If that is a local slot of the relay's node, the relay ends
  // the session.
  virtual void check_slot_name(std::string_view slot_name) = 0;

  // Returns once the relay will undo `creation` if its client gets no result.
  virtual void announce_slot_creation(const node::SlotCreationId& creation) = 0;

  // Call it before ParseComplete. Another node could infer other types from the same text.
  virtual void write_statement_types(std::string_view statement_name) = 0;

  // Describes the rest of the current message's response if the next commit succeeds: an optional
  // CommandComplete, and ReadyForQuery if `ends_request`.
  virtual void expect_commit(std::string_view command_tag, bool ends_request) = 0;

  // Returns what the commit record needs so that another primary can report the commit.
  virtual std::string make_commit_tag() = 0;

  // Call it when the commit with the last tag has succeeded.
  virtual void confirm_commit() = 0;
};

}  // namespace walshift::server
