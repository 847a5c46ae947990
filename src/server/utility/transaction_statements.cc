#include "server/session/session.h"
#include "server/settings/set_syntax.h"
#include "server/utility/utility.h"

namespace walshift::server {
namespace {

std::string_view get_kind(const sql::Node& statement) {
  constexpr std::string_view kPrefix = "TRANS_STMT_";
  return std::string_view(statement["kind"].get_string()).substr(kPrefix.size());
}

void begin_block(Session& session, const sql::Node& modes) {
  TransactionBlock& block = session.get_transaction_block();
  if (block.is_explicit()) {
    session.send_notice(
        sql::NoticeSeverity::kWarning,
        Error(sql_state::kActiveSqlTransaction, "there is already a transaction in progress"));
  }
  // An unsupported mode fails the block, so that the statements after it do not autocommit.
  block.begin();
  apply_transaction_modes(session, modes);
}

// Returns the command tag.
std::string end_block(Session& session, std::string_view command, bool is_chained) {
  TransactionBlock& block = session.get_transaction_block();
  if (!block.is_explicit()) {
    if (is_chained) {
      throw make_no_block_error(fmt::format("{} AND CHAIN", command));
    }
    session.send_notice(
        sql::NoticeSeverity::kWarning,
        Error(sql_state::kNoActiveSqlTransaction, "there is no transaction in progress"));
  }
  // An earlier 40001 can have gone to a statement of the driver, such as ROLLBACK TO SAVEPOINT.
  if (command == "COMMIT" && block.is_lost()) {
    block.rollback();
    throw make_lost_transaction_error();
  }
  const bool is_commit =
      command == "COMMIT" && block.get_state() != TransactionBlock::State::kFailed;
  const std::optional<TransactionModes> modes = block.find_chained_modes();
  if (is_chained && !modes) {
    throw Error(sql_state::kFeatureNotSupported,
                "cannot chain a transaction whose modes were lost with its primary")
        .with_hint("Use ROLLBACK and BEGIN.");
  }
  block.release_all_savepoints();
  if (is_commit) {
    block.commit();
  } else {
    block.rollback();
  }
  if (is_chained) {
    block.begin();
    block.set_read_only(modes->is_read_only);
    block.set_isolation_level(modes->isolation_level);
    if (modes->is_deferrable) {
      session.set_setting("transaction_deferrable", "on", /*is_local=*/true);
    }
  }
  return is_commit ? "COMMIT" : "ROLLBACK";
}

// Returns the command tag.
std::string execute_savepoint_statement(TransactionBlock& block, std::string_view kind,
                                        const std::string& name) {
  if (!block.is_explicit()) {
    throw make_no_block_error("savepoints");
  }
  if (kind == "SAVEPOINT") {
    block.create_savepoint(name);
  } else if (kind == "RELEASE") {
    block.release_savepoint(name);
  } else {
    block.rollback_to_savepoint(name);
    return "ROLLBACK";
  }
  return std::string(kind);
}

}  // namespace

void apply_transaction_modes(Session& session, const sql::Node& modes, std::string_view name_prefix,
                             bool is_local) {
  for (const sql::Node& mode : modes) {
    session.set_setting(std::string(name_prefix) + mode["defname"].get_string(),
                        format_constant(mode["arg"]), is_local);
  }
}

CursorPtr execute_transaction_statement(Session& session, const NodePtr& statement) {
  const std::string_view kind = get_kind(*statement);
  if (kind == "BEGIN" || kind == "START") {
    begin_block(session, (*statement)["options"]);
    return make_result(kind == "BEGIN" ? "BEGIN" : "START TRANSACTION");
  }
  if (kind == "COMMIT" || kind == "ROLLBACK") {
    return make_result(end_block(session, kind, (*statement)["chain"].get_boolean()));
  }
  if (const sql::Node& name = (*statement)["savepoint_name"]) {
    return make_result(
        execute_savepoint_statement(session.get_transaction_block(), kind, name.get_string()));
  }
  throw_unsupported("two-phase commit (PREPARE TRANSACTION, COMMIT PREPARED, ROLLBACK PREPARED)");
}

}  // namespace walshift::server
