#include "server/subscription/table_applier.h"

#include "sql/access/privileges.h"
#include "sql/binder/binder.h"
#include "sql/executor/subquery.h"
#include "sql/parser/parser.h"

namespace walshift::server {
namespace {

const sql::Subplans kNoSubplans;

std::vector<const catalog::Column*> map_columns(const SourceTable& source,
                                                const catalog::Table& table) {
  std::vector<const catalog::Column*> columns;
  for (const std::string& name : source.column_names) {
    if (columns.emplace_back(table.find_column(name)) == nullptr) {
      throw Error(
          sql_state::kObjectNotInPrerequisiteState,
          R"(logical replication target relation "{}.{}" is missing replicated column "{}")",
          source.name.schema_name, source.name.name, name);
    }
  }
  return columns;
}

sql::BoundStatement bind_insert(const SourceTable& source,
                                std::span<const catalog::Column* const> columns,
                                sql::SessionContext& session) {
  std::vector<Oid> parameter_oids;
  std::string parameters;
  for (const catalog::Column* column : columns) {
    parameter_oids.push_back(column->type.oid);
    parameters += fmt::format("{}${}", parameters.empty() ? "" : ",", parameter_oids.size());
  }
  const std::string text = fmt::format(
      "INSERT INTO {} {}", source.name.format_identifier(),
      columns.empty() ? "DEFAULT VALUES"
                      : fmt::format("({}) OVERRIDING SYSTEM VALUE VALUES ({})",
                                    format_identifiers(source.column_names), parameters));
  const types::FormatOptions& options = session.get_format_options();
  sql::BoundStatement statement =
      sql::bind_statement(*sql::parse_sql(text).at(0).root,
                          {*session.get_transaction().get_catalog(), session.get_functions(),
                           nullptr, session.get_search_path(), options.object_names, options.enums},
                          parameter_oids);
  // The publisher has checked its foreign keys, and sends the effects of their actions.
  sql::ModifyTarget& target = std::get<sql::Insert>(statement.body).target;
  const auto table = std::make_shared<catalog::Table>(*target.table);
  table->foreign_keys.clear();
  table->child_oids.clear();
  target.table = table;
  return statement;
}

}  // namespace

const catalog::Table& lock_target_table(transaction::Transaction& transaction,
                                        const TableName& name) {
  // The name can refer to another table after the wait for the lock.
  for (Oid locked_oid = kInvalidOid;;) {
    const catalog::Table& table = require_target_table(*transaction.get_catalog(), name);
    if (std::exchange(locked_oid, table.oid) == table.oid) {
      return table;
    }
    transaction.get_object_locker().lock_table(locked_oid, transaction::LockMode::kRowExclusive);
  }
}

TableApplier::TableApplier(const SourceTable& source, sql::SessionContext& session)
    : source_(source),
      session_(session),
      transaction_(session.get_transaction()),
      catalog_(transaction_.get_catalog()),
      table_(require_target_table(*catalog_, source.name)),
      owner_oid_(sql::get_owner_oid(*catalog_, table_.oid)),
      columns_(map_columns(source, table_)),
      statement_(bind_insert(source, columns_, session)),
      insert_(std::get<sql::Insert>(statement_.body)),
      execution_(session, kNoSubplans, statement_.variable_types.size(),
                 types::Row(columns_.size())),
      writer_(insert_.target, execution_),
      identity_row_(table_.columns.size()) {
  for (const catalog::Column* column : columns_) {
    const size_t index = column->number - 1;
    assignments_.push_back({index, insert_.rows[0][index]});
  }
  choose_index();
}

// Prefers the whole primary key, then a whole unique key, then the longest prefix of an index.
void TableApplier::choose_index() {
  const auto is_identity = [&](catalog::AttributeNumber number) {
    return std::ranges::any_of(source_.identity_indexes,
                               [&](size_t index) { return columns_[index]->number == number; });
  };
  for (const catalog::Index* index : table_.list_indexes()) {
    const size_t column_count =
        std::ranges::find_if_not(index->columns, is_identity) - index->columns.begin();
    const bool is_key = index->is_unique && column_count == index->columns.size();
    if (index->is_valid && index->predicate.empty() && !index->is_inverted() &&
        (is_key || column_count > range_.equal_values.size())) {
      range_ = {.index = index, .equal_values = types::Row(column_count)};
      if (is_key) {
        has_primary_key_identity_ = index->is_primary_key();
        return;
      }
    }
  }
}

types::Value TableApplier::parse_field(SourceRow row, size_t index) const {
  if (row[index].kind == SourceField::Kind::kUnchanged) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "the publisher omitted the value of column \"{}\"", columns_[index]->name)
        .with_hint("A table with a row filter and large values needs REPLICA IDENTITY FULL.");
  }
  return row[index].kind == SourceField::Kind::kNull
             ? types::Value()
             : types::parse_text(row[index].text, columns_[index]->type,
                                 session_.get_format_options());
}

void TableApplier::insert_row(SourceRow row) {
  session_.set_acting_owner(owner_oid_);
  for (size_t index = 0; index < row.size(); ++index) {
    execution_.get_parameters()[index] = parse_field(row, index);
  }
  writer_.execute_insert(insert_, {});
  fire_after_triggers();
}

bool TableApplier::update_row(SourceRow old_row, SourceRow new_row) {
  const auto row = lock_row(old_row, catalog::RowOperation::kUpdate);
  if (!row) {
    return false;
  }
  const std::span<types::Value> parameters = execution_.get_parameters();
  for (size_t index = 0; index < new_row.size(); ++index) {
    parameters[index] = new_row[index].kind == SourceField::Kind::kUnchanged
                            ? row->values[columns_[index]->number - 1]
                            : parse_field(new_row, index);
  }
  writer_.update_row(*row, assignments_);
  fire_after_triggers();
  return true;
}

bool TableApplier::delete_row(SourceRow old_row) {
  const auto row = lock_row(old_row, catalog::RowOperation::kDelete);
  if (row) {
    writer_.delete_row(*row);
    fire_after_triggers();
  }
  return row.has_value();
}

// As in PostgreSQL, only row triggers fire, if they are enabled for replicas. None stays deferred.
void TableApplier::fire_after_triggers() {
  if (const auto& triggers = writer_.get_triggers()) {
    triggers->fire_queued_triggers();
    sql::fire_deferred_triggers(session_, /*is_commit=*/true);
    session_.get_deferred_checks() = {};
  }
}

bool TableApplier::matches_identity(const types::Row& values) const {
  return std::ranges::all_of(source_.identity_indexes, [&](size_t index) {
    const size_t column_index = columns_[index]->number - 1;
    return values[column_index] == identity_row_[column_index];
  });
}

std::optional<transaction::LockedRow> TableApplier::lock_row(SourceRow old_row,
                                                             catalog::RowOperation operation) {
  session_.set_acting_owner(owner_oid_);
  if (!std::exchange(is_operation_checked_[static_cast<size_t>(operation)], true)) {
    if (source_.identity_indexes.empty() && !columns_.empty()) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "the publisher sent no replica identity for table \"{}\"", table_.name);
    }
    catalog::check_replica_identity(*catalog_, table_, operation);
  }
  for (const size_t index : source_.identity_indexes) {
    identity_row_[columns_[index]->number - 1] = parse_field(old_row, index);
  }
  for (size_t index = 0; index < range_.equal_values.size(); ++index) {
    range_.equal_values[index] = identity_row_[range_.index->columns[index] - 1];
  }
  const auto lock_key = [&](std::string_view key) {
    return transaction_.get_row_locker().lock_row(table_, key, transaction::WaitPolicy::kWait,
                                                  operation == catalog::RowOperation::kDelete
                                                      ? transaction::RowLockMode::kUpdate
                                                      : transaction::RowLockMode::kNoKeyUpdate);
  };
  if (has_primary_key_identity_) {
    return lock_key(transaction::make_row_key(table_, range_.equal_values));
  }
  const auto scan = transaction_.get_reader().open_latest_scan(table_, range_);
  for (transaction::TableRow scanned; scan->read_row(scanned);) {
    if (matches_identity(scanned.values)) {
      if (auto row = lock_key(scanned.key); row && matches_identity(row->values)) {
        return row;
      }
    }
  }
  return std::nullopt;
}

}  // namespace walshift::server
