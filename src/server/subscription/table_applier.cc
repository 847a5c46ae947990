#include "server/subscription/table_applier.h"

#include "sql/access/privileges.h"
#include "sql/binder/binder.h"
#include "sql/executor/partition_references.h"
#include "sql/executor/subquery.h"
#include "sql/parser/parser.h"
#include "transaction/keys.h"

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

// Selects the rows that can equal `row` in `columns`. Prefers the whole primary key, then a whole
// unique key, then the longest prefix of an index.
transaction::ScanRange choose_range(const catalog::Table& table,
                                    const std::vector<catalog::AttributeNumber>& columns,
                                    const types::Row& row) {
  const auto is_identity = [&](auto number) { return std::ranges::count(columns, number) > 0; };
  transaction::ScanRange range;
  for (const catalog::Index* index : table.list_indexes()) {
    const size_t column_count =
        std::ranges::find_if_not(index->columns, is_identity) - index->columns.begin();
    const bool is_key = index->is_unique && column_count == index->columns.size();
    if (index->is_valid && index->predicate.empty() && !index->is_inverted() &&
        (is_key || column_count > range.equal_values.size())) {
      range = {.index = index};
      for (const catalog::AttributeNumber number : std::span(index->columns).first(column_count)) {
        range.equal_values.push_back(row[number - 1]);
      }
      if (is_key) {
        break;
      }
    }
  }
  return range;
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
  for (const size_t index : source.identity_indexes) {
    identity_columns_.push_back(columns_[index]->number);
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
  const auto get_old_value = [&](const catalog::Column& column) {
    const catalog::Table& table =
        table_.is_partitioned() ? *transaction_.get_catalog()
                                       ->find_storage_owner(transaction::get_storage_id(row->key))
                                       .table
                                : table_;
    return row->values[table.find_column(column.name)->number - 1];
  };
  for (size_t index = 0; index < new_row.size(); ++index) {
    parameters[index] = new_row[index].kind == SourceField::Kind::kUnchanged
                            ? get_old_value(*columns_[index])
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
  if (!table_.is_partitioned()) {
    return lock_matching_row(table_, identity_columns_, identity_row_, operation);
  }
  std::optional<transaction::LockedRow> row;
  sql::visit_referencing_leaves(table_, identity_columns_, identity_row_, /*is_write=*/true,
                                transaction_, [&](const catalog::PartitionNode& leaf) {
                                  types::Row buffer;
                                  row = lock_matching_row(
                                      *leaf.table, leaf.from_root.map_columns(identity_columns_),
                                      leaf.from_root.map_row(identity_row_, buffer), operation);
                                  return !row;
                                });
  return row;
}

std::optional<transaction::LockedRow> TableApplier::lock_matching_row(
    const catalog::Table& table, const std::vector<catalog::AttributeNumber>& identity_columns,
    const types::Row& identity_row, catalog::RowOperation operation) {
  const transaction::ScanRange range = choose_range(table, identity_columns, identity_row);
  const auto matches_identity = [&](const types::Row& values) {
    return std::ranges::all_of(identity_columns, [&](auto number) {
      return values[number - 1] == identity_row[number - 1];
    });
  };
  const auto lock_key = [&](std::string_view key) {
    return transaction_.get_row_locker().lock_row(table, key, transaction::WaitPolicy::kWait,
                                                  operation == catalog::RowOperation::kDelete
                                                      ? transaction::RowLockMode::kUpdate
                                                      : transaction::RowLockMode::kNoKeyUpdate);
  };
  if (range.index != nullptr && range.index->is_primary_key() &&
      range.equal_values.size() == range.index->columns.size()) {
    return lock_key(transaction::make_row_key(table, range.equal_values));
  }
  const auto scan = transaction_.get_reader().open_latest_scan(table, range);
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
