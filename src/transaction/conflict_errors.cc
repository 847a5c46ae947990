#include "transaction/conflict_errors.h"

#include "types/format.h"

namespace walshift::transaction {
namespace {

std::string format_key_value(const types::Value& value, types::Type type) {
  return value.is_null() ? "null" : types::format_text(value, type.oid);
}

std::string format_index_key(const catalog::Table& table, const catalog::Index& index,
                             const RowValues& values, IndexEvaluator* evaluator) {
  if (!index.has_expressions()) {
    return format_key(table, index.columns, values);
  }
  std::vector<std::string> names;
  std::vector<std::string> texts;
  const RowValues key_values = evaluator->evaluate_key(table, index, values).value();
  for (size_t i = 0; i < key_values.size(); ++i) {
    names.push_back(index.columns[i] != 0 ? table.get_column(index.columns[i]).name
                                          : index.elements[i].expression);
    texts.push_back(format_key_value(key_values[i], table.get_key_type(index, i)));
  }
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(texts, ", "));
}

}  // namespace

std::string format_key(const catalog::Table& table,
                       const std::vector<catalog::AttributeNumber>& columns,
                       const RowValues& values) {
  std::string names;
  std::string texts;
  for (const catalog::AttributeNumber number : columns) {
    const catalog::Column& column = table.get_column(number);
    const char* separator = names.empty() ? "" : ", ";
    names += separator + column.name;
    texts += separator + format_key_value(values[number - 1], column.type);
  }
  return fmt::format("Key ({})=({})", names, texts);
}

void throw_concurrent_write(std::string_view operation) {
  throw Error(sql_state::kSerializationFailure, "could not serialize access due to concurrent {}",
              operation);
}

void throw_unique_violation(const catalog::Catalog& catalog, IndexEvaluator* evaluator,
                            const catalog::Table& table, const catalog::Index& index,
                            const RowValues& values, bool is_index_build) {
  const catalog::Schema* schema = catalog.find_schema(table.schema_oid);
  constexpr SqlState kExclusionViolation = "23P01";
  constexpr std::string_view kMessages[2][2] = {
      {"duplicate key value violates unique constraint", "could not create unique index"},
      {"conflicting key value violates exclusion constraint",
       "could not create exclusion constraint"}};
  throw Error(index.is_exclusion ? kExclusionViolation : sql_state::kUniqueViolation, "{} \"{}\"",
              kMessages[index.is_exclusion][is_index_build], index.name)
      .with_detail(format_index_key(table, index, values, evaluator) +
                   (is_index_build ? " is duplicated." : " already exists."))
      .with_field(ErrorField::kSchema, schema != nullptr ? schema->name : "")
      .with_field(ErrorField::kTable, table.name)
      .with_field(ErrorField::kConstraint, index.name);
}

void throw_triggered_change() {
  throw Error(sql_state::kTriggeredDataChangeViolation,
              "the row was already modified by an operation triggered by the current command")
      .with_hint("Change other rows in an AFTER trigger instead of a BEFORE trigger.");
}

}  // namespace walshift::transaction
