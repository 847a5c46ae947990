#include "sql/nested/result.h"

#include "runtime/task.h"
#include "sql/executor/subquery.h"
#include "transaction/transaction.h"
#include "types/record.h"

namespace walshift::sql {
namespace {

void check_members(const types::Value& value, Oid type, size_t depth) {
  constexpr size_t kMaxDepth = 100;
  if (value.is_null() || types::get_scalar_type(type) != types::kRecord) {
    return;
  }
  if (depth == kMaxDepth) {
    throw Error(sql_state::kStatementTooComplex, "record is nested more than {} levels deep",
                kMaxDepth);
  }
  runtime::yield_if_due();
  if (type != types::kRecord) {
    for (const types::Value& element : value.get_array().elements) {
      check_members(element, types::kRecord, depth + 1);
    }
    return;
  }
  const types::Record& record = value.get_record();
  for (size_t index = 0; index < record.fields.size(); ++index) {
    if (record.fields[index].get_kind() >= types::Value::Kind::kArray) {
      check_members(record.fields[index], record.field_types[index], depth + 1);
    }
  }
}

}  // namespace

const types::RowFields* RoutineResult::find_fields() {
  if (!fields_ && compiled_.has_output_record()) {
    fields_ = compiled_.describe_output_record(call_.argument_types);
  } else if (!fields_ && types::is_row_type(get_type().oid)) {
    fields_ = call_.session.get_transaction().get_catalog()->resolve_row_type(get_type().oid);
  }
  return fields_ ? &*fields_ : nullptr;
}

void RoutineResult::add_value(types::Value value) {
  check_value_depth(value, get_type().oid);
  if (!compiled_.get_routine().returns_set) {
    value_ = std::move(value);
    return;
  }
  if (execution_ == nullptr) {
    static const Subplans kNoSubplans;
    execution_ = std::make_unique<Execution>(call_.session, kNoSubplans, 0);
  }
  rows_.add_values({&value, 1}, *execution_);
}

RowGenerator RoutineResult::take_rows() {
  return [rows = std::move(rows_)](types::Row& row) mutable {
    if (!rows.has_rows()) {
      return false;
    }
    rows.read_row().unpack_values(row);
    return true;
  };
}

types::RowFields describe_columns(std::span<const ResultColumn> columns) {
  types::RowFields fields;
  std::vector<types::Value> names;
  for (const ResultColumn& column : columns) {
    fields.types.push_back(column.type);
    names.push_back(types::Value::from_text(column.name));
  }
  fields.names = types::Value::from_array(std::move(names));
  return fields;
}

void check_value_depth(const types::Value& value, Oid type) {
  if (value.get_kind() >= types::Value::Kind::kArray) {
    check_members(value, type, 0);
  }
}

}  // namespace walshift::sql
