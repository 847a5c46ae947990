#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "common/error.h"
#include "common/identifiers.h"
#include "gateway/messages.h"

namespace walshift::wal {
class Wal;
struct Record;
}  // namespace walshift::wal

namespace walshift::server {

// The first entry of a relayed session's commit record. With it, the WAL alone tells any later
// primary whether a request has committed, and what to answer.
struct CommitTag {
  // All output since a resume point, through the message that committed.
  struct Response {
    uint64_t start_offset = 0;  // The input_offset of that resume point.
    std::string output;
    bool ends_request = false;    // ReadyForQuery follows `output`.
    gateway::SessionState state;  // The changes, except for prepared statements.
  };

  uint64_t session_id = 0;
  uint64_t input_offset = 0;  // The end of the message that committed.
  std::optional<Response> response;
};

std::string encode_commit_tag(const CommitTag& tag);
CommitTag decode_commit_tag(std::string_view bytes);

struct CommitTagHeader {
  uint64_t session_id = 0;
  uint64_t input_offset = 0;
};

// Visits the encoded tags between `start_lsn` and the record boundary `end_lsn`. Throws a fatal
// 08007 if the node cannot read that WAL.
void visit_commit_tags(
    const wal::Wal& wal, Lsn start_lsn, Lsn end_lsn,
    absl::FunctionRef<void(const wal::Record&, const CommitTagHeader&, std::string_view tag)>
        visit);

// Returns the fatal 08007 that ends a session whose last request may have committed.
Error make_unknown_outcome_error(std::string cause);

}  // namespace walshift::server
