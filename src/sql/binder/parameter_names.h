#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/binder/statement.h"

// The variables of a function, which the statements of its body read as parameters.
namespace walshift::sql {

struct Scope;

// What a name means that is both a variable and a column.
enum class NameConflict : uint8_t { kError, kUseVariable, kUseColumn };

struct ParameterName {
  std::string label;  // Of its block or function, with which a reference can be qualified.
  std::string name;
  uint32_t number = 0;  // The n of $n, for an argument of the function.

  // For the type record. Null while the variable has no value.
  std::shared_ptr<const std::vector<RecordField>> record_fields;
};

struct ParameterNames {
  std::vector<ParameterName> parameters;  // By parameter index. Earlier names hide later ones.
  NameConflict conflict = NameConflict::kError;
  bool is_stored_expression = false;  // As in BindState, for the whole statement.
};

// These two are internal to the binder, and require scope.parameter_names.

// Returns the variable or field that a ColumnRef node means, or nullopt if it means none. For
// `variable.*` that is the variable.
std::optional<OutputColumn> find_named_parameter(const Node& reference, Scope& scope);

// Throws 42P02 if the function has no argument `number`.
Expression bind_numbered_parameter(int64_t number, const Scope& scope);

}  // namespace walshift::sql
