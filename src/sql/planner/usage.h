#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/binder/statement.h"
#include "sql/stack_guard.h"

namespace walshift::sql {

using VariableSet = absl::flat_hash_set<VariableIndex>;

// Half of a coroutine's stack, as for the binder.
inline constexpr intptr_t kMaxPlannerStackSize = intptr_t{512} << 10;

VariableSet make_variable_set(VariableRange range);
bool have_common_variable(const VariableSet& left, const VariableSet& right);

// What parts of a statement read and contain, including their subqueries and the WITH queries that
// they refer to.
class Usage {
 public:
  // Nested queries and FROM items, the outermost first.
  using Path = std::vector<std::variant<const Query*, const FromItem*>>;

  template <typename Part>
  explicit Usage(const Part& part) {
    add_part(part);
  }

  bool reads_any(const VariableSet& variables) const {
    return have_common_variable(read_variables, variables);
  }

  bool has_side_effects() const { return is_volatile || !row_locked_tables.empty(); }

  bool defines_variable(VariableIndex variable) const {
    return defined_variables_.contains(variable);
  }
  // True if the result depends on the current row of an enclosing query, other than through
  // `local_variables`.
  bool is_correlated(const VariableSet& local_variables = {}) const;
  // True if one of `common_tables` is correlated.
  bool reads_correlated_table() const;

  VariableSet read_variables;
  VariableSet repeatedly_read_variables;         // Those that several expressions read.
  absl::flat_hash_set<const Query*> subqueries;  // Those in expressions.
  absl::flat_hash_set<const Expression*> any_tests;
  absl::flat_hash_set<const CommonTable*> common_tables;
  // The WITH queries, and an expression for each of `subqueries`, after those that they contain.
  std::vector<std::variant<const Expression*, const CommonTable*>> subplans;
  std::vector<const FromItem*> table_items;
  absl::flat_hash_set<Oid> row_locked_tables;
  // Each ends with a function or subquery in FROM that is volatile or locks rows.
  std::vector<Path> side_effect_paths;
  // One of the called functions with Effect::kConsumesChanges, and with Effect::kDestructive.
  const Function* consuming_function = nullptr;
  const Function* destructive_function = nullptr;
  bool is_volatile = false;
  bool reads_virtual_table = false;
  size_t expression_size = 0;  // The memory of the expressions and their constants.

 private:
  template <typename... Parts>
  void add_parts(const Parts&... parts) {
    (add_part(parts), ...);
  }
  template <typename Part>
  void add_part(const std::vector<Part>& parts) {
    for (const Part& part : parts) {
      add_part(part);
    }
  }
  template <typename Part>
  void add_part(const std::optional<Part>& part) {
    if (part) {
      add_part(*part);
    }
  }
  template <typename Part>
    requires requires(const Part& part) { part.expression; }
  void add_part(const Part& part) {
    add_part(part.expression);
  }

  void add_part(VariableRange defined_variables);
  void add_part(const Expression& expression);
  void add_part(const RowFunction& function);
  void add_part(const GroupKey& key);
  void add_part(const AggregateCall& call);
  void add_part(const WindowCall& call);
  void add_part(const CommonTable& table);
  void add_part(const FromItem& item);
  void add_part(const Query& query);
  void add_part(const std::shared_ptr<const Query>& query);
  void add_part(const ModifyTarget& target);
  void add_part(const OnConflict& on_conflict);
  void add_part(const Insert& statement);
  void add_part(const Update& statement);
  void add_part(const Delete& statement);
  void add_part(const BoundStatement& statement);

  StackGuard stack_guard_;
  Path path_;
  size_t side_effect_count_ = 0;
  VariableSet defined_variables_;
  std::vector<const CommonTable*> working_tables_;
};

// Returns the usage of the array or subquery of a kAnyElement or kAnyRow.
Usage analyze_candidates(const Expression& any_test);

}  // namespace walshift::sql
