#include "server/relay/resumption.h"

#include "common/history_epoch.h"
#include "node/node.h"

namespace walshift::server {
namespace {

// The previous attachment can have appended a commit. Returns false if `term` ends first.
bool wait_for_appended_commits(node::Node& node, Term term) {
  const Lsn end_lsn = node.get_wal().get_insert_watermark().get_lsn();
  while (node.get_writable_term() == term) {
    if (node.get_database().get_applied_watermark().wait_for(end_lsn, make_deadline(10ms),
                                                             runtime::Interrupts::kFatalOnly)) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<ResumedSession> prepare_resumption(node::Node& node, RelayService& relay,
                                                 const SessionIdentity& identity,
                                                 gateway::Resumption resumption,
                                                 runtime::Transport& transport) {
  const Term term = node.get_writable_term();
  // A lease rules out a later primary, so the cluster has then returned to an earlier term.
  const bool is_earlier_term = term < identity.term;
  if (term == 0 || (is_earlier_term &&
                    !(node.get_replicator().has_lease() && node.get_writable_term() == term))) {
    return std::nullopt;
  }
  if (is_earlier_term ||
      (identity.term != 0 && get_history_epoch(identity.term) != get_history_epoch(term))) {
    throw Error(sql_state::kAdminShutdown,
                "terminating connection because the cluster may have lost its earlier commits")
        .mark_fatal();
  }
  ResumedSession session{.resumption = std::move(resumption)};
  gateway::ResumePoint& point = session.resumption.point;
  try {
    session.attachment = std::make_unique<TokenAuthority::Attachment>(relay.get_token_authority(),
                                                                      identity, transport);
  } catch (const Error& error) {
    if (point.lsn != kInvalidLsn) {
      throw make_unknown_outcome_error(error.get_message());
    }
    throw;
  }
  if (point.lsn == kInvalidLsn) {
    return session;
  }
  const CrashNotifier::CrashAttribution attribution =
      relay.get_crash_notifier().get_crash_attribution(identity);
  if (attribution == CrashNotifier::CrashAttribution::kCertain) {
    throw make_unknown_outcome_error(
        "The primary crashed while it ran this request, which is therefore not repeated.");
  }
  session.resumption.may_crash_primary |= attribution == CrashNotifier::CrashAttribution::kPossible;
  if (!wait_for_appended_commits(node, term)) {
    return std::nullopt;
  }
  std::optional<CommitTag> commit = relay.get_commit_index().find_commit(
      identity.session_id, point, node.get_database().get_applied_watermark().get_lsn());
  if (!commit) {
    return session;
  }
  if (!commit->response || commit->response->start_offset != point.input_offset ||
      session.resumption.has_output) {
    throw make_unknown_outcome_error("A transaction has committed, but its response is lost.");
  }
  for (auto& [key, value] : commit->response->state) {
    point.state[key] = std::move(value);
  }
  session.commit = std::move(commit);
  return session;
}

}  // namespace walshift::server
