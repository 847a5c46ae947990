#include "sql/ddl/table_editor.h"

#include <algorithm>
#include <deque>

#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/vector_types.h"
#include "sql/executor/foreign_keys.h"
#include "sql/executor/standalone_evaluator.h"
#include "sql/parser/parser.h"
#include "transaction/bulk/table_loader.h"
#include "types/row_codec.h"

namespace walshift::sql::ddl {
namespace {

// Rows are stored by primary key.
std::vector<catalog::AttributeNumber> list_key_columns(const catalog::Table& table) {
  return table.primary_key.value_or(catalog::Index()).columns;
}

}  // namespace

TableEditor::TableEditor(Context& context, catalog::Table table)
    : context_(context),
      original_(context.get_catalog().find_table(table.oid)),
      table_(std::move(table)) {}

// A key can reference any table of the tree, so all of them are stored first.
void TableEditor::apply_edits(const Recursion& recursion) {
  std::deque<TableEditor> editors;
  store_edits(recursion, editors);
  apply_foreign_key_edits();
  std::ranges::for_each(editors, &TableEditor::apply_foreign_key_edits);
}

void TableEditor::store_edits(const Recursion& recursion, std::deque<TableEditor>& editors) {
  check_column_names(table_);
  check_index_types();
  bind_generated_columns();
  if (!table_.is_partitioned()) {
    return store_table();
  }
  if (has_no_inherit_check_) {
    throw Error(sql_state::kInvalidTableDefinition,
                "cannot add NO INHERIT constraint to partitioned table \"{}\"", table_.name);
  }
  check_unique_keys_include_partition_key();
  if (recursion.is_only && !context_.get_catalog().list_partitions(table_.oid).empty()) {
    const auto invalidate_if_new = [&](catalog::Index& index) {
      index.is_valid &= original_->find_index(index.oid) != nullptr;
    };
    std::ranges::for_each(table_.indexes, invalidate_if_new);
    if (table_.primary_key) {
      invalidate_if_new(*table_.primary_key);
    }
  }
  context_.put_object(table_);
  if (recursion.lock_mode) {
    edit_partitions(recursion, editors);
  }
}

void TableEditor::apply_foreign_key_edits() {
  if (original_ != nullptr) {
    for (const catalog::Column& column : original_->columns) {
      const bool is_converted =
          std::ranges::find(conversions_, column.number, &Conversion::column) != conversions_.end();
      if (is_converted || column.type != table_.get_column(column.number).type) {
        revalidate_foreign_keys(table_, column.number, is_converted, context_);
      }
    }
    for (const catalog::ForeignKey& key : table_.foreign_keys) {
      if (key.is_validated &&
          !std::ranges::find(original_->foreign_keys, key.oid, &catalog::ForeignKey::oid)
               ->is_validated) {
        // Writers have obeyed the key since it was added, so they may continue.
        context_.lock_relation(key.parent_oid, LockMode::kRowShare);
        validate_foreign_key(table_, key, context_.get_session());
      }
    }
  }
  if (inheritance_) {
    inherit_foreign_keys();
  }
  for (const ForeignKeyDefinition& definition : new_foreign_keys_) {
    add_foreign_key(table_.oid, definition, context_);
  }
}

void TableEditor::check_index_types() const {
  for (const catalog::Index* index : table_.list_indexes()) {
    const catalog::Index* old_index =
        original_ == nullptr ? nullptr : original_->find_index(index->oid);
    if (index->is_inverted()) {
      check_gin_types(*index);
    }
    for (size_t position = 0; position < index->columns.size(); ++position) {
      const Oid type = table_.get_key_type(*index, position).oid;
      if (index->is_unique &&
          (old_index == nullptr || original_->get_key_type(*old_index, position).oid != type)) {
        reject_oidvector(type, "a primary or unique key");
      }
      if (type == types::kJson || type == types::kXid) {
        throw Error(sql_state::kUndefinedObject,
                    "data type {} has no default operator class for access method \"btree\"",
                    types::format_type(type));
      }
    }
  }
}

void TableEditor::drop_index_dependents(Oid index_oid, std::string_view object, bool is_cascade) {
  if (!table_.child_oids.empty()) {
    // A dependent key can belong to this table.
    context_.put_object(table_);
    drop_referencing_keys(table_, index_oid, object, is_cascade, context_);
    table_ = *context_.get_catalog().find_table(table_.oid);
  }
}

void TableEditor::store_table() {
  if (original_ == nullptr) {
    context_.put_object(table_);
    return;
  }

  // Makes the rows that were committed during the lock wait visible.
  transaction::Transaction& transaction = context_.get_transaction();
  transaction.begin_statement();
  if (needs_rewrite_ || list_key_columns(table_) != list_key_columns(*original_)) {
    rewrite_rows();
    return;
  }
  record_missing_values();
  context_.put_object(table_);
  if (needs_validation_) {
    validate_rows();
  }
  for (const catalog::Index& index : table_.indexes) {
    // A concurrent build fills a new invalid index, but takes new storage for a complete one.
    if (const catalog::Index* old_index = original_->find_index(index.oid);
        old_index == nullptr ? index.is_valid : old_index->storage_id != index.storage_id) {
      build_index(table_, index, "CREATE INDEX", context_);
    }
  }
}

// Without a rewrite, each conversion is the default of an added column, equal for all rows.
void TableEditor::record_missing_values() {
  for (const Conversion& conversion : conversions_) {
    StandaloneEvaluator evaluator(conversion.expression, context_.get_session());
    types::append_field(table_.missing_values, conversion.column, evaluator.evaluate_row());
  }
  for (const catalog::Column& column :
       std::span(table_.columns).subspan(original_->columns.size())) {
    needs_validation_ |=
        column.is_not_null && types::decode_field(table_.missing_values, column.number).is_null();
  }
}

void TableEditor::rewrite_rows() {
  assign_new_storage(table_, context_);
  context_.put_object(table_);
  std::deque<StandaloneEvaluator> evaluators;
  for (const Conversion& conversion : conversions_) {
    evaluators.emplace_back(conversion.expression, context_.get_session());
  }
  for (const Conversion& generation : generations_) {
    evaluators.emplace_back(generation.expression, context_.get_session());
  }
  const auto validate_row = make_row_validator();
  types::Row old_row;
  const std::function<void(types::Row&)> convert_row = [&](types::Row& row) {
    old_row = row;
    row.resize(table_.columns.size());
    for (const catalog::Column& column : table_.columns) {
      if (column.is_dropped) {
        row[column.number - 1] = {};
      }
    }
    for (size_t index = 0; index < conversions_.size(); ++index) {
      const auto& [number, expression] = conversions_[index];
      row[number - 1] = evaluators[index].evaluate_row(
          expression.columns.empty() ? std::span<types::Value>() : old_row);
    }
    for (size_t index = conversions_.size(); const Conversion& generation : generations_) {
      row[generation.column - 1] = evaluators[index++].evaluate_row(row);
    }
    validate_row(row);
  };
  const std::vector<catalog::AttributeNumber> key_columns = list_key_columns(table_);
  const bool keeps_row_order =
      key_columns.empty() || (key_columns == list_key_columns(*original_) &&
                              std::ranges::none_of(conversions_, [&](const Conversion& conversion) {
                                return std::ranges::count(key_columns, conversion.column) > 0;
                              }));
  context_.get_transaction().get_schema_writer().rewrite_table(
      {*original_, table_, convert_row, keeps_row_order});
}

void TableEditor::validate_rows() {
  const auto validate_row = make_row_validator();
  const auto scan = context_.get_transaction().get_reader().open_latest_scan(table_);
  for (transaction::TableRow row; scan->read_row(row);) {
    validate_row(row.values);
  }
}

std::function<void(const types::Row&)> TableEditor::make_row_validator() {
  std::vector<std::shared_ptr<StandaloneEvaluator>> checks;
  for (const catalog::CheckConstraint& check : table_.checks) {
    checks.push_back(std::make_shared<StandaloneEvaluator>(
        bind_check(*parse_expression(check.expression)), context_.get_session()));
  }
  return [this, checks](const types::Row& row) {
    for (const catalog::Column& column : table_.columns) {
      if (column.is_not_null && row[column.number - 1].is_null()) {
        throw Error(sql_state::kNotNullViolation,
                    "column \"{}\" of relation \"{}\" contains null values", column.name,
                    table_.name);
      }
    }
    for (size_t index = 0; index < checks.size(); ++index) {
      const types::Value result =
          table_.checks[index].is_validated ? checks[index]->evaluate_row(row) : types::Value();
      if (!result.is_null() && !result.get_bool()) {
        throw Error(sql_state::kCheckViolation,
                    "check constraint \"{}\" of relation \"{}\" is violated by some row",
                    table_.checks[index].name, table_.name);
      }
    }
  };
}

std::vector<std::string*> list_stored_expressions(catalog::Table& table) {
  std::vector<std::string*> expressions;
  for (catalog::Column& column : table.columns) {
    expressions.push_back(&column.default_expression);
    expressions.push_back(&column.generation_expression);
  }
  for (catalog::CheckConstraint& check : table.checks) {
    expressions.push_back(&check.expression);
  }
  for (catalog::Index& index : table.indexes) {
    expressions.push_back(&index.predicate);
    for (catalog::IndexElement& element : index.elements) {
      expressions.push_back(&element.expression);
    }
  }
  if (table.partition_key) {
    for (catalog::IndexElement& element : table.partition_key->definition.elements) {
      expressions.push_back(&element.expression);
    }
  }
  for (catalog::Trigger& trigger : table.triggers) {
    expressions.push_back(&trigger.condition);
  }
  std::erase_if(expressions, [](const std::string* text) { return text->empty(); });
  return expressions;
}

void put_inherited_table(catalog::Table table, LockMode lock_mode, bool is_cascade,
                         Context& context) {
  if (table.is_partitioned()) {
    TableEditor(context, std::move(table))
        .apply_edits({.lock_mode = lock_mode, .is_cascade = is_cascade});
  } else {
    context.put_object(std::move(table));
  }
}

void assign_new_storage(catalog::Table& table, Context& context) {
  table.storage_id = context.allocate_oid();
  table.missing_values.clear();
  for (catalog::Index& index : table.indexes) {
    index.reset_storage(context.allocate_oid());
  }
}

}  // namespace walshift::sql::ddl
