#include "sql/planner/virtual_keys.h"

#include "sql/planner/key_conditions.h"
#include "sql/virtual_table.h"

namespace walshift::sql {
namespace {

using Key = VirtualTableScan::Key;

bool is_name_type(types::Type type) {
  return (type.oid == types::kName || type.oid == types::kText || type.oid == types::kVarchar) &&
         type.typmod == types::kNoTypmod;
}

// Equal values of these types have the same low 32 bits.
bool is_oid_type(types::Type type) {
  return type.oid == types::kOid || type.oid == types::kRegclass || type.oid == types::kInt4 ||
         type.oid == types::kInt8;
}

// Returns the variable that `expression` is, apart from casts that keep a name or an OID.
std::optional<VariableIndex> find_variable(const Expression& expression, bool has_names) {
  if (!(has_names ? is_name_type : is_oid_type)(expression.type)) {
    return std::nullopt;
  }
  if (expression.kind == ExpressionKind::kCast) {
    return find_variable(expression.arguments[0], has_names);
  }
  return expression.kind == ExpressionKind::kVariable ? std::optional(expression.index)
                                                      : std::nullopt;
}

std::optional<Key> match_key(const Expression& condition, const FromItem& item,
                             const VariableSet& variables) {
  const bool is_list = condition.kind == ExpressionKind::kAnyElement;
  const auto match = match_key_condition(is_list ? condition.arguments[1] : condition, variables);
  if (!match || match->test != KeyTest::kEqual) {
    return std::nullopt;
  }
  const bool has_names = is_name_type(match->value->type);
  const std::optional<VariableIndex> variable = find_variable(*match->operand, has_names);
  const std::vector<VirtualColumn>& columns = item.virtual_table->columns;
  if (!variable || *variable - item.variables.first >= columns.size() ||
      !(has_names || is_oid_type(match->value->type))) {
    return std::nullopt;
  }
  // A cast of an element to the type `name` could truncate it.
  if (is_list &&
      (find_variable(*match->value, has_names) != condition.index ||
       (match->value->kind == ExpressionKind::kCast && match->value->type.oid == types::kName))) {
    return std::nullopt;
  }
  const Expression* value = is_list ? condition.arguments.data() : match->value;
  const Usage usage(*value);
  if (usage.reads_any(variables)) {
    return std::nullopt;
  }
  return Key{columns[*variable - item.variables.first].key_role, value, has_names, is_list,
             usage.is_correlated()};
}

}  // namespace

std::vector<Key> choose_virtual_keys(const FromItem& item, const Conjuncts& conjuncts,
                                     const VariableSet& variables) {
  const auto get_rank = [](const Key& key) { return std::pair(key.is_list, !key.is_correlated); };
  std::vector<Key> keys;
  for (const KeyRole role : {KeyRole::kRelation, KeyRole::kSchema}) {
    std::optional<Key> best_key;
    for (const Conjunct& conjunct : conjuncts) {
      const std::optional<Key> key =
          conjunct.is_volatile ? std::nullopt : match_key(*conjunct.expression, item, variables);
      if (key && key->role == role &&
          (role == KeyRole::kRelation || !key->is_correlated || !keys.empty()) &&
          (!best_key || get_rank(*key) < get_rank(*best_key))) {
        best_key = key;
      }
    }
    if (best_key) {
      keys.push_back(*best_key);
    }
  }
  return keys;
}

}  // namespace walshift::sql
