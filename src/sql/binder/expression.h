#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "types/collation.h"
#include "types/type.h"
#include "types/value.h"

namespace walshift::sql {

class Node;
struct Function;
struct Query;

// A statement executes on one frame: a flat array of values. Each column of each FROM item, and
// each group key, aggregate, window and set-returning result, has its own index in it, unique
// across all subqueries. A correlated or LATERAL reference is therefore an ordinary kVariable.
using VariableIndex = uint32_t;

enum class ExpressionKind : uint8_t {
  kConstant,   // `value`
  kParameter,  // $(`index` + 1)
  kVariable,   // frame[`index`]
  kCall,       // `function`(arguments): functions and operators
  kCast,       // types::cast_value of arguments[0] to `type`; `is_explicit` permits truncation
  kAnd,        // two or more arguments
  kOr,         // two or more arguments
  kNot,
  kIsNull,
  kCase,  // condition, result, ..., default result
  kCoalesce,
  kGreatest,
  kLeast,
  kLet,        // stores arguments[0] in frame[`index`], then returns arguments[1]
  kArray,      // array of the arguments
  kSubscript,  // arguments: array, int4
  kSlice,      // arguments: array, int4 lower bound, int4 upper bound
  // Three-valued OR of arguments[1] over the elements of the array arguments[0], each stored in
  // frame[`index`]. NULL for a NULL array. ALL is bound as NOT ANY (NOT ...).
  kAnyElement,
  kScalarSubquery,  // the only value of `query`; NULL for no row, 21000 for several
  kExists,
  kArraySubquery,
  // Three-valued OR of arguments[0] over the rows of `query`, each stored from frame[`index`] on.
  kAnyRow,
  // arguments[0], or true if that fails because of the values that it reads. Only the planner
  // creates it; see planner/prefilters.h.
  kTrueOnError,
};

struct RecordField {
  std::string name;
  types::Type type;
  types::Collation collation = types::Collation::kDefault;
};

// A typed expression. BETWEEN, IN, NULLIF, IS DISTINCT FROM, IS TRUE and the like are expressed in
// the kinds above. Arguments already have the types that their consumer expects.
struct Expression {
  ExpressionKind kind = ExpressionKind::kConstant;
  types::Type type;
  std::vector<Expression> arguments;
  uint32_t index = 0;
  bool is_explicit = false;
  // kCast of a compared date: one beyond the timestamp range yields a value above all finite ones.
  bool is_saturating = false;
  // Unless one of these is set, the collation follows from the operands (collation.h).
  types::Collation collation = types::Collation::kDefault;
  bool has_collate_clause = false;
  types::Value value;
  const Function* function = nullptr;  // Owned by the FunctionRegistry, or by its routine.
  std::shared_ptr<const Query> query;
  // The fields of a record value, if the binder knows them.
  std::shared_ptr<const std::vector<RecordField>> record_fields;
  const Node* source = nullptr;  // Valid only during binding.
};

// True for a kAnyElement over a kArray whose elements need neither memory nor a conversion that can
// fail, as in `a IN (1, $1)`. That array is never built.
bool is_list_test(const Expression& node);

// Compares structurally, including subqueries. See also equality.h.
bool are_expressions_equal(const Expression& left, const Expression& right);

// Returns whether `predicate` holds for any node of `expression`, without entering subqueries.
template <typename Predicate>
bool contains_node(const Expression& expression, const Predicate& predicate) {
  if (predicate(expression)) {
    return true;
  }
  for (const Expression& argument : expression.arguments) {
    if (contains_node(argument, predicate)) {
      return true;
    }
  }
  return false;
}

// Calls `visit` with each node of `expression`, without entering subqueries.
void visit_nodes(const Expression& expression, const auto& visit) {
  visit(expression);
  for (const Expression& argument : expression.arguments) {
    visit_nodes(argument, visit);
  }
}

// Returns whether `expression` converts a value to an interval whose last field is SECOND. Release
// 0.1.0 dropped the fraction there, so an index from that release can have other keys.
bool has_cast_to_seconds(const Expression& expression);

// Returns whether `expression` calls a volatile function outside its subqueries.
bool is_volatile(const Expression& expression);

// Likewise for a user-defined function, which can have side effects whatever it declares.
bool calls_routine(const Expression& expression);

}  // namespace walshift::sql
