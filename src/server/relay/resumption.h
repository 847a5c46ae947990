#pragma once

#include "server/relay/commit_tag.h"
#include "server/relay/relay_service.h"
#include "server/session/transaction_block.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

// A session that has ended on its previous link, with the outcome of its last request.
struct ResumedSession {
  std::unique_ptr<TokenAuthority::Attachment> attachment;
  gateway::Resumption resumption;
  // Set, with a response, if input after the resume point has committed.
  std::optional<CommitTag> commit;
  std::optional<TransactionModes> transaction_modes;  // The result of import_state.
};

// Returns nullopt unless `node` is the primary. Throws a fatal 08007 if the client cannot be told
// the outcome of its last request.
std::optional<ResumedSession> prepare_resumption(node::Node& node, RelayService& relay,
                                                 const SessionIdentity& identity,
                                                 gateway::Resumption resumption,
                                                 runtime::Transport& transport);

}  // namespace walshift::server
