#include "sql/ddl/unicode_conflicts.h"

#include <set>

#include "runtime/task.h"
#include "sql/access/privileges.h"
#include "sql/binder/deparse.h"
#include "sql/ddl/unicode_migration.h"
#include "sql/executor/index_evaluator.h"
#include "sql/executor/pipeline.h"
#include "sql/executor/standalone_evaluator.h"
#include "sql/functions/function.h"
#include "sql/parser/parser.h"
#include "sql/session_context.h"
#include "types/format.h"
#include "types/identifier.h"
#include "types/json.h"
#include "types/text.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Table;

constexpr size_t kMaxListedRowCount = 20;
constexpr size_t kMaxListedValueSize = 100;

BindEnvironment make_unicode_environment(SessionContext& session) {
  BindEnvironment environment{*session.get_transaction().get_catalog(), session.get_functions()};
  environment.uses_unicode_rules = true;
  return environment;
}

StandaloneExpression bind_with_unicode_rules(const Node& tree, const Table& table,
                                             SessionContext& session) {
  return bind_table_expression(tree, table, types::kUnknown, "stored expressions",
                               make_unicode_environment(session));
}

bool is_collated_call(const Expression& node) {
  return node.function != nullptr && node.function->ascii_variant;
}

bool calls_collated_function(const std::string& text, const Table& table, SessionContext& session) {
  return contains_node(bind_with_unicode_rules(*parse_expression(text), table, session).expression,
                       is_collated_call);
}

// Returns whether `predicate` holds for the text of any expression of `index`.
bool has_expression(const catalog::Index& index, const auto& predicate) {
  return (!index.predicate.empty() && predicate(index.predicate)) ||
         std::ranges::any_of(index.elements, [&](const catalog::IndexElement& element) {
           return !element.expression.empty() && predicate(element.expression);
         });
}

// The rows that conflict with one index or check.
class ConflictList {
 public:
  // Rows are identified by their primary key and `columns`.
  ConflictList(const Table& table, const std::vector<catalog::AttributeNumber>& columns,
               SessionContext& session)
      : table_(table), columns_(columns.begin(), columns.end()), session_(session) {
    if (table.primary_key) {
      columns_.insert(table.primary_key->columns.begin(), table.primary_key->columns.end());
    }
  }

  bool is_empty() const { return rows_.empty(); }
  bool is_full() const { return rows_.size() == kMaxListedRowCount; }

  void add_row(std::span<const types::Value> row) {
    std::vector<std::string> fields;
    for (const catalog::AttributeNumber number : columns_) {
      const catalog::Column& column = table_.get_column(number);
      std::string& field = fields.emplace_back();
      types::append_json_string(field, column.name);
      field += ": ";
      std::string value;
      types::append_as_json(value, row[number - 1], column.type.oid, {});
      field += types::get_byte_prefix(value, kMaxListedValueSize);
    }
    rows_.push_back(fmt::format("{{{}}}", fmt::join(fields, ", ")));
  }

  // Adds the rows for which `is_valid` returns false or throws a data exception.
  void add_invalid_rows(const std::function<bool(const types::Row&)>& is_valid) {
    const auto scan = session_.get_transaction().get_reader().open_scan(table_);
    for (transaction::TableRow row; !is_full() && scan->read_row(row);) {
      runtime::yield_if_due();
      try {
        if (is_valid(row.values)) {
          continue;
        }
      } catch (const Error& error) {
        if (!error.get_state().starts_with("22")) {
          throw;
        }
      }
      add_row(row.values);
    }
  }

  void append_description(std::vector<std::string>& conflicts, std::string_view kind,
                          std::string_view name) const {
    if (!is_empty()) {
      std::string subject = fmt::format("{} ", kind);
      types::append_json_string(subject, name);
      subject += " of table ";
      types::append_json_string(subject,
                                session_.get_transaction().get_catalog()->format_qualified_name(
                                    table_.schema_oid, table_.name));
      conflicts.push_back(fmt::format("{} rejects {}{}", subject, fmt::join(rows_, ", "),
                                      is_full() ? ", ..." : ""));
    }
  }

 private:
  const Table& table_;
  std::set<catalog::AttributeNumber> columns_;
  SessionContext& session_;
  std::vector<std::string> rows_;
};

// Uses a window, whose sort can spill, under rules that only this transaction sees.
void add_duplicate_rows(ConflictList& list, const Table& table, const catalog::Index& index,
                        SessionContext& session, const QueryStarter& start_query) {
  transaction::Transaction& transaction = session.get_transaction();
  std::vector<std::string> keys;
  std::string condition = index.predicate.empty() ? "true" : index.predicate;
  for (size_t i = 0; i < index.columns.size(); ++i) {
    keys.push_back(index.columns[i] == 0
                       ? index.elements[i].expression
                       : types::quote_identifier(table.get_column(index.columns[i]).name));
    condition += index.are_nulls_distinct ? fmt::format(" AND ({}) IS NOT NULL", keys.back()) : "";
  }
  std::string outputs;
  for (const catalog::Column& column : table.columns) {
    outputs += (column.is_dropped ? "NULL" : types::quote_identifier(column.name)) + " AS value, ";
  }
  // OFFSET 0 keeps the query from reading an index, whose entries follow the old rules.
  const std::string query = fmt::format(
      "SELECT * FROM (SELECT {} count(*) OVER (PARTITION BY {}) AS row_count "
      "FROM (SELECT * FROM {} OFFSET 0) AS all_rows WHERE {}) AS counted WHERE row_count > 1",
      outputs, fmt::join(keys, ", "),
      transaction.get_catalog()->format_qualified_name(table.schema_oid, table.name), condition);
  const transaction::Savepoint savepoint = transaction.create_savepoint();
  enable_unicode_rules(transaction);
  for (const auto cursor = start_query(parse_sql(query).front(), /*needs_rows=*/true);
       !list.is_full() && cursor->fetch_row();) {
    list.add_row(cursor->get_row());
  }
  transaction.rollback_to_savepoint(savepoint);
}

}  // namespace

bool may_have_outdated_keys(const Table& table, const catalog::Index& index,
                            SessionContext& session) {
  return !index.has_verified_keys && has_expression(index, [&](const std::string& text) {
    return text.find("interval") != std::string::npos &&
           has_cast_to_seconds(
               bind_with_unicode_rules(*parse_expression(text), table, session).expression);
  });
}

std::string pin_ascii_rules(const std::string& text, const Table& table, SessionContext& session) {
  const auto tree = parse_expression(text);
  std::vector<const Node*> operands;
  visit_nodes(bind_with_unicode_rules(*tree, table, session).expression,
              [&](const Expression& node) {
                for (const Expression& argument : node.arguments) {
                  if (is_collated_call(node) && types::is_string_type(argument.type.oid)) {
                    const Expression* operand = &argument;
                    while (operand->source == nullptr && !operand->arguments.empty()) {
                      operand = operand->arguments.data();  // The binder has added a conversion.
                    }
                    operands.push_back(operand->source);
                  }
                }
              });
  if (operands.empty()) {
    return text;
  }
  std::string result =
      deparse_expression(*tree, make_unicode_environment(session), {.c_collated_nodes = operands});
  if (calls_collated_function(result, table, session)) {
    throw Error(sql_state::kFeatureNotSupported,
                "the row filter {} of table \"{}\" needs an explicit collation", text, table.name);
  }
  return result;
}

bool depends_on_rules(const Table& table, const catalog::Index& index, SessionContext& session) {
  return may_have_outdated_keys(table, index, session) ||
         has_expression(index, [&](const std::string& text) {
           return calls_collated_function(text, table, session);
         });
}

bool depends_on_rules(const Table& table, const catalog::CheckConstraint& check,
                      SessionContext& session) {
  return calls_collated_function(check.expression, table, session);
}

std::vector<std::string> find_check_conflicts(const Table& table, SessionContext& session) {
  std::vector<std::string> conflicts;
  for (const catalog::CheckConstraint& check : table.checks) {
    if (!check.is_validated || !depends_on_rules(table, check, session)) {
      continue;
    }
    StandaloneExpression bound =
        bind_with_unicode_rules(*parse_expression(check.expression), table, session);
    // A check that reads or changes its writer's session says nothing about stored rows.
    if (!is_parallel_safe(bound.expression)) {
      continue;
    }
    StandaloneEvaluator evaluator(std::move(bound), session);
    ConflictList list(table, check.columns, session);
    list.add_invalid_rows([&](const types::Row& row) {
      const types::Value result = evaluator.evaluate_row(row);
      return result.is_null() || result.get_bool();
    });
    list.append_description(conflicts, "check constraint", check.name);
  }
  return conflicts;
}

std::vector<std::string> find_index_conflicts(const Table& table, const catalog::Index& index,
                                              SessionContext& session,
                                              const QueryStarter& start_query) {
  catalog::Index replacement = index;
  replacement.replaced_oid = index.oid;
  // Each evaluator caches one form of an index.
  const auto old_evaluator = make_index_evaluator(session);
  const auto new_evaluator = make_index_evaluator(session);
  bool has_changed_key = may_have_outdated_keys(table, index, session);
  ConflictList list(table, index.expression_columns, session);
  list.add_invalid_rows([&](const types::Row& row) {
    has_changed_key |= new_evaluator->evaluate_key(table, replacement, row) !=
                       old_evaluator->evaluate_key(table, index, row);
    return true;
  });
  if (index.is_unique && has_changed_key && list.is_empty()) {
    add_duplicate_rows(list, table, index, session, start_query);
  }
  std::vector<std::string> conflicts;
  list.append_description(conflicts, "index", index.name);
  return conflicts;
}

}  // namespace walshift::sql::ddl
