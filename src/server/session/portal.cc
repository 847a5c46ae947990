#include "server/session/portal.h"

#include "server/session/session.h"

namespace walshift::server {

using protocol::BackendType;
using protocol::Format;

namespace {

bool is_transaction_exit(const sql::Node& statement) {
  const std::string& kind = statement["kind"].get_string();
  return kind == "TRANS_STMT_COMMIT" || kind.starts_with("TRANS_STMT_ROLLBACK");
}

}  // namespace

PreparedStatement::PreparedStatement(Session& session, sql::Statement statement,
                                     std::span<const Oid> parameter_oids, const Utility* utility)
    : statement_(std::move(statement)), utility_(utility) {
  check_transaction_state(session);
  if (utility_ == nullptr) {
    plan_ = session.get_engine().prepare(statement_, parameter_oids, session);
    return;
  }
  utility_parameter_types_.assign(parameter_oids.begin(), parameter_oids.end());
  if (utility_->execute_with_query != nullptr) {
    utility_query_ =
        prepare_nested_query(session, statement_.root, (*statement_.root)["query"], parameter_oids);
    utility_parameter_types_ = utility_query_->get_parameter_types();
  }
  if (utility_->describe != nullptr) {
    utility_columns_ = utility_->describe(session, *statement_.root);
  }
}

bool PreparedStatement::needs_own_transaction() const {
  if (plan_ && !plan_->is_ddl()) {
    return false;
  }
  const sql::Node& root = *statement_.root;
  return root["concurrent"].get_boolean() || root["is_vacuumcmd"].get_boolean() ||
         root.has_type("AlterSystemStmt") ||
         (root.has_type("DiscardStmt") && root["target"].get_string() == "DISCARD_ALL");
}

std::string_view PreparedStatement::get_public_text() const {
  if (!is_empty() && statement_.root->has_type("CreateRoleStmt")) {
    return "CREATE ROLE <redacted>";
  }
  if (!is_empty() && statement_.root->has_type("AlterRoleStmt")) {
    return "ALTER ROLE <redacted>";
  }
  return statement_.text;
}

const std::vector<types::Type>& PreparedStatement::get_parameter_types() const {
  return plan_ ? plan_->get_parameter_types() : utility_parameter_types_;
}

const ResultColumns* PreparedStatement::find_result_columns() const {
  if (plan_) {
    return plan_->returns_rows() ? &plan_->get_result_columns() : nullptr;
  }
  return utility_columns_ ? &*utility_columns_ : nullptr;
}

void PreparedStatement::check_transaction_state(Session& session) const {
  const TransactionBlock& block = session.get_transaction_block();
  if (block.get_state() == TransactionBlock::State::kFailed && !is_empty() &&
      !is_transaction_exit(*statement_.root)) {
    block.check_not_failed();
  }
}

CursorPtr PreparedStatement::open_cursor(Session& session, types::Row parameters) {
  if (parameters.size() != get_parameter_types().size()) {
    throw Error(sql_state::kUndefinedParameter, "there is no parameter ${}",
                get_parameter_types().size());
  }
  session.get_transaction();
  if (plan_) {
    if (statement_.root->has_type("LockStmt") && !session.get_transaction_block().is_in_block()) {
      throw make_no_block_error("LOCK TABLE");
    }
    session.wait_for_lease();
    return session.get_engine().open_cursor(plan_, std::move(parameters), session);
  }
  if (utility_->describe != nullptr) {
    // The cursor or statement that FETCH or EXECUTE names may have been replaced.
    const std::optional<ResultColumns> columns = utility_->describe(session, *statement_.root);
    sql::check_same_columns(columns ? &*columns : nullptr, find_result_columns());
  }
  if (utility_query_) {
    return utility_->execute_with_query(
        session, *statement_.root, std::make_shared<Portal>(utility_query_, std::move(parameters)));
  }
  return utility_->execute(session, statement_.root);
}

void write_result_description(std::string& output, const ResultColumns* columns,
                              const Formats& formats) {
  if (columns == nullptr) {
    write_empty_message(output, BackendType::kNoData);
    return;
  }
  std::vector<protocol::FieldDescription> fields;
  fields.reserve(columns->size());
  for (const sql::ResultColumn& column : *columns) {
    fields.push_back({.name = column.name,
                      .type_oid = column.type.oid,
                      .type_size = types::get_type_info(column.type.oid).length,
                      .type_modifier = column.type.typmod,
                      .table_oid = column.table_oid,
                      .column_number = column.attribute_number,
                      .format = get_format(formats, fields.size())});
  }
  write_row_description(output, fields);
}

void write_row_fields(protocol::MessageWriter& writer, std::span<const types::Value> row,
                      const ResultColumns& columns, const Formats& formats,
                      const types::FormatOptions& options) {
  writer.write_big_endian(static_cast<int16_t>(columns.size()));
  for (size_t index = 0; index < columns.size(); ++index) {
    if (row[index].is_null()) {
      writer.write_null_field();
      continue;
    }
    writer.write_field([&](std::string& output) {
      if (get_format(formats, index) == Format::kText) {
        types::append_text(output, row[index], columns[index].type.oid, options);
      } else {
        types::append_binary(output, row[index], columns[index].type.oid);
      }
    });
  }
}

void Portal::write_description(std::string& output) const {
  write_result_description(output, statement_->find_result_columns(), result_formats_);
}

void Portal::start(Session& session) {
  if (has_failed_) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "portal cannot be run after it failed");
  }
  if (!cursor_) {
    has_failed_ = true;
    cursor_ = statement_->open_cursor(session, std::move(parameters_));
    has_failed_ = false;
  }
}

std::optional<std::span<const types::Value>> Portal::fetch_row() {
  has_failed_ = true;
  const bool has_row = cursor_->fetch_row();
  has_failed_ = false;
  return has_row ? std::optional(cursor_->get_row()) : std::nullopt;
}

std::optional<std::string> Portal::execute(Session& session, uint64_t max_row_count) {
  statement_->check_transaction_state(session);
  const bool is_resumed = cursor_ != nullptr;
  if (is_resumed && statement_->find_result_columns() == nullptr) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "portal has already run to completion");
  }
  session.publish_query(statement_->get_public_text());
  start(session);
  return send_rows(session, max_row_count, is_resumed);
}

std::string Portal::execute_with_description(Session& session) {
  session.publish_query(statement_->get_public_text());
  start(session);
  if (statement_->find_result_columns() != nullptr) {
    write_description(session.get_connection().get_output());
  }
  return *send_rows(session, /*max_row_count=*/0, /*is_resumed=*/false);
}

std::optional<std::string> Portal::send_rows(Session& session, uint64_t max_row_count,
                                             bool is_resumed) {
  const ResultColumns* columns = statement_->find_result_columns();
  protocol::Connection& connection = session.get_connection();
  uint64_t row_count = 0;
  while (const auto row = fetch_row()) {
    {
      protocol::MessageWriter writer(connection.get_output(), BackendType::kDataRow);
      write_row_fields(writer, *row, *columns, result_formats_, session.get_format_options());
    }
    connection.flush_if_full();
    if (++row_count == max_row_count) {
      return std::nullopt;
    }
  }
  std::string tag = cursor_->get_command_tag();
  if (const size_t separator = tag.rfind(' '); is_resumed && separator != std::string::npos) {
    // The tag counts only the rows of the last Execute message.
    tag.replace(separator + 1, std::string::npos, std::to_string(row_count));
  }
  return tag;
}

void StatementRegistry::add_statement(std::string_view name, PreparedStatementPtr statement) {
  if (!name.empty() && statements_.contains(name)) {
    throw Error(sql_state::kDuplicatePreparedStatement, "prepared statement \"{}\" already exists",
                name);
  }
  statements_[std::string(name)] = std::move(statement);
}

const PreparedStatementPtr& StatementRegistry::get_statement(std::string_view name) const {
  const auto entry = statements_.find(name);
  if (entry == statements_.end()) {
    throw Error(sql_state::kInvalidSqlStatementName, "prepared statement \"{}\" does not exist",
                name);
  }
  return entry->second;
}

void StatementRegistry::remove_named_statements() {
  std::erase_if(statements_, [](const auto& entry) { return !entry.first.empty(); });
}

void StatementRegistry::add_portal(std::string_view name, PortalPtr portal) {
  if (!name.empty() && portals_.contains(name)) {
    throw Error(sql_state::kDuplicateCursor, "cursor \"{}\" already exists", name);
  }
  portals_[std::string(name)] = {std::move(portal), ++added_portal_count_};
}

Portal* StatementRegistry::find_portal(std::string_view name) const {
  const auto entry = portals_.find(name);
  return entry == portals_.end() ? nullptr : entry->second.portal.get();
}

const PortalPtr& StatementRegistry::get_portal(std::string_view name) const {
  const auto entry = portals_.find(name);
  if (entry == portals_.end()) {
    throw Error(sql_state::kInvalidCursorName, "cursor \"{}\" does not exist", name);
  }
  return entry->second.portal;
}

void StatementRegistry::close_portals_after(uint64_t portal_count) {
  std::erase_if(portals_,
                [&](const auto& entry) { return entry.second.sequence_number > portal_count; });
}

PreparedStatementPtr prepare_nested_query(Session& session, const NodePtr& parent,
                                          const sql::Node& query,
                                          std::span<const Oid> parameter_oids) {
  // The query has no text of its own, which keeps it out of the plan cache.
  return std::make_shared<PreparedStatement>(session, sql::Statement{NodePtr(parent, &query)},
                                             parameter_oids);
}

}  // namespace walshift::server
