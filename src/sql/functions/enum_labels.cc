#include "sql/functions/enum_labels.h"

#include "catalog/enum_values.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

using types::Value;

Value update_record(const Value& value, SessionContext& session) {
  const types::Record& record = value.get_record();
  std::optional<types::Record> copy;
  for (size_t index = 0; index < record.fields.size(); ++index) {
    if (!can_have_labels(record.field_types[index])) {
      continue;
    }
    if (!copy) {
      copy = record;
    }
    copy->fields[index] = update_labels(record.fields[index], record.field_types[index], session);
  }
  return copy ? Value::from_record(*std::move(copy)) : value;
}

}  // namespace

bool can_have_labels(Oid type) {
  return types::is_user_type(type) || types::get_scalar_type(type) == types::kRecord;
}

bool have_enums_changed(SessionContext& session) {
  const catalog::Catalog* initial_catalog = session.get_nesting().initial_catalog;
  // Catalogs share the map until an enum changes.
  return initial_catalog == nullptr ||
         &initial_catalog->get_enums() != &session.get_transaction().get_catalog()->get_enums();
}

Value update_labels(const Value& value, Oid type, SessionContext& session) {
  if (value.get_kind() == Value::Kind::kRecord) {
    return update_record(value, session);
  }
  const Oid scalar_type = types::get_scalar_type(type);
  if (const catalog::Enum* definition =
          session.get_transaction().get_catalog()->find_enum(scalar_type)) {
    return catalog::update_enum_labels(value, *definition);
  }
  // Without the last condition, each loop over an array of records would take quadratic time.
  if (value.get_kind() != Value::Kind::kArray || !types::is_record_type(scalar_type) ||
      !have_enums_changed(session)) {
    return value;
  }
  std::vector<Value> elements = value.get_array().elements;
  for (Value& element : elements) {
    element = update_labels(element, scalar_type, session);
  }
  return Value::from_array(std::move(elements), value.get_array().lower_bound);
}

}  // namespace walshift::sql
