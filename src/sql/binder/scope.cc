#include "sql/binder/scope.h"

#include "sql/binder/expression_builder.h"
#include "types/input_memory.h"

namespace walshift::sql {
namespace {

constexpr size_t kMaxJoinCount = 250;
constexpr intptr_t kMaxStackSize = 512 << 10;

[[noreturn]] void throw_ambiguous_column(std::string_view name) {
  throw Error(sql_state::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
}

void check_referenceable(const ScopeRelation& relation) {
  if (!relation.is_referenceable) {
    throw Error(sql_state::kInvalidColumnReference,
                "invalid reference to FROM-clause entry for table \"{}\"", relation.name);
  }
}

std::span<const ScopeRelation> get_visible_relations(const Scope& scope) {
  return std::span(scope.relations).subspan(scope.first_visible_relation);
}

}  // namespace

const OutputColumn* find_column_by_name(std::span<const OutputColumn> columns,
                                        std::string_view name) {
  const OutputColumn* match = nullptr;
  for (const OutputColumn& column : columns) {
    if (column.name == name && std::exchange(match, &column) != nullptr) {
      throw_ambiguous_column(name);
    }
  }
  return match;
}

const OutputColumn* ScopeRelation::find_column(std::string_view column_name) const {
  const OutputColumn* column = find_column_by_name(columns, column_name);
  return column != nullptr ? column : find_column_by_name(system_columns, column_name);
}

Scope Scope::make_child() {
  check_stack_depth();
  Scope child(state);
  child.parent = this;
  child.parameter_names = parameter_names;
  child.level = level + 1;
  return child;
}

VariableIndex Scope::allocate_variable(types::Type type) {
  state.variable_types.push_back(type);
  state.variable_levels.push_back(0);
  return state.variable_types.size() - 1;
}

VariableRange Scope::allocate_columns(std::span<OutputColumn> columns, bool is_from_item) {
  const VariableRange range{static_cast<VariableIndex>(state.variable_types.size()),
                            static_cast<uint32_t>(columns.size())};
  for (OutputColumn& column : columns) {
    column.expression = allocate_variable_for(column.expression, *this);
    state.variable_levels.back() = is_from_item ? level : 0;
  }
  return range;
}

void Scope::add_relation(ScopeRelation relation) {
  for (const ScopeRelation& other : std::span(relations).subspan(first_conflicting_relation)) {
    if (!relation.name.empty() && other.name == relation.name &&
        (other.schema_name == relation.schema_name || other.schema_name.empty() ||
         relation.schema_name.empty())) {
      throw Error(sql_state::kDuplicateAlias, "table name \"{}\" specified more than once",
                  relation.name);
    }
  }
  relations.push_back(std::move(relation));
}

std::vector<OutputColumn> Scope::list_columns(size_t first_relation) const {
  std::vector<OutputColumn> columns;
  for (const ScopeRelation& relation : std::span(relations).subspan(first_relation)) {
    if (relation.exposes_columns) {
      columns.insert(columns.end(), relation.columns.begin(), relation.columns.end());
    }
  }
  return columns;
}

const ScopeRelation* Scope::find_relation(std::span<const std::string> qualifier) const {
  if (qualifier.size() > 2) {
    throw_unsupported("a column reference with a database name");
  }
  const ScopeRelation* match = nullptr;
  for (const Scope* scope = this; scope != nullptr && match == nullptr; scope = scope->parent) {
    for (const ScopeRelation& relation : get_visible_relations(*scope)) {
      if (relation.name != qualifier.back() ||
          (qualifier.size() == 2 && relation.schema_name != qualifier.front())) {
        continue;
      }
      check_referenceable(relation);
      if (std::exchange(match, &relation) != nullptr) {
        throw Error(sql_state::kAmbiguousAlias, "table reference \"{}\" is ambiguous",
                    relation.name);
      }
    }
  }
  return match;
}

const ScopeRelation& Scope::get_relation(std::span<const std::string> qualifier) const {
  if (const ScopeRelation* relation = find_relation(qualifier)) {
    return *relation;
  }
  throw Error(sql_state::kUndefinedTable, "missing FROM-clause entry for table \"{}\"",
              qualifier.back());
}

const OutputColumn* Scope::find_column(std::string_view name) const {
  const OutputColumn* match = nullptr;
  for (const Scope* scope = this; scope != nullptr && match == nullptr; scope = scope->parent) {
    for (const ScopeRelation& relation : get_visible_relations(*scope)) {
      const OutputColumn* column = relation.exposes_columns ? relation.find_column(name) : nullptr;
      if (column == nullptr) {
        continue;
      }
      check_referenceable(relation);
      if (std::exchange(match, column) != nullptr) {
        throw_ambiguous_column(name);
      }
    }
  }
  return match;
}

void Scope::check_stack_depth() const { state.stack_guard.check_depth(kMaxStackSize); }

void Scope::charge_expansion(std::span<const OutputColumn> columns) const {
  for (const OutputColumn& column : columns) {
    charge_expansion(column.expression, 1);
  }
}

void Scope::charge_expansion(const Expression& expression, size_t copy_count) const {
  size_t node_count = 0;
  visit_nodes(expression, [&](const Expression&) { ++node_count; });
  // A growing vector has its old and its new elements at once.
  charge_growth(2 * node_count * copy_count * sizeof(OutputColumn));
}

void Scope::charge_growth(size_t size) const {
  state.expansion_size += size;
  const size_t covered_size = types::kUnchargedInputSize + state.expansion_memory.get_size();
  if (state.expansion_size > covered_size) {
    state.expansion_memory.add_bytes(state.expansion_size - covered_size, "an expanded statement");
  }
}

void Scope::add_depth(size_t level_count) const {
  constexpr size_t kMaxAddedDepth = 2000;
  state.added_depth += level_count;
  if (state.added_depth > kMaxAddedDepth) {
    throw Error(sql_state::kStatementTooComplex,
                "subscripts and row comparisons are nested more than {} levels deep",
                kMaxAddedDepth);
  }
}

void Scope::count_join() const {
  if (++state.join_count > kMaxJoinCount) {
    throw Error(sql_state::kStatementTooComplex,
                "statement has more than {} joins, WITH queries and mixed set operations",
                kMaxJoinCount);
  }
}

}  // namespace walshift::sql
