#pragma once

#include <set>
#include <utility>

#include "common/error.h"
#include "common/memory_budget.h"
#include "sql/binder/binder.h"
#include "sql/stack_guard.h"

// Name resolution. Internal to the binder, and not thread-safe.
namespace walshift::sql {

// What all query levels of one statement share.
struct BindState {
  const BindEnvironment& environment;
  bool allows_parameters = false;
  std::vector<types::Type> parameter_types;
  std::vector<types::Type> variable_types;
  // For each variable, the Scope::level whose FROM clause defines it, otherwise 0.
  std::vector<size_t> variable_levels;
  std::vector<catalog::TablePtr> tables;
  std::vector<Oid> enclosing_view_oids;
  const Node* top_with_clause = nullptr;  // The only one that may contain writes.
  std::vector<const CommonTable*> writing_tables;
  std::vector<const catalog::Table*> expanding_views;        // The innermost is last.
  std::vector<catalog::ViewSource>* view_sources = nullptr;  // Set while a view is defined.
  // The columns that an index expression or predicate combines with a constant.
  std::vector<VariableIndex> index_constant_operands;
  bool needs_literals = false;
  bool uses_unicode_rules = environment.uses_unicode_rules;
  bool is_session_independent = false;  // See Function::session_independent_variant.
  std::optional<types::TimeZone> literal_zone;
  std::optional<types::DatetimeStyle> literal_style;
  bool is_stored_expression =
      false;  // Set while a default, check or index of the catalog is bound.
  ImplicitCasts* implicit_casts = nullptr;  // Filled if it is set.
  size_t join_count = 0;                    // Includes WITH queries.
  StackGuard stack_guard;
  size_t added_depth = 0;  // The most that Scope::add_depth has added to a path in an expression.
  size_t expansion_size = 0;
  MemoryReservation expansion_memory;
  bool is_rebinding = false;  // The current parse nodes have been bound before.
  std::vector<Oid> named_sequence_oids;
  std::vector<catalog::RoutinePtr> routines;
  std::vector<Oid> named_schema_oids;
  std::vector<SecuredReference> secured_references;
};

// The part of a statement that is being bound, and what it may contain.
struct Clause {
  std::string_view name;
  bool allows_aggregates = false;
  bool allows_windows = false;
  bool allows_row_functions = false;
  bool allows_subqueries = true;
  bool allows_columns = true;
  bool allows_whole_rows = true;  // Stored text has no table name with which to refer to one.
};

struct ScopeRelation {
  std::string schema_name;  // Empty if the relation has an alias.
  std::string name;
  std::vector<OutputColumn> columns;
  // False if only qualified names reach the columns, as for the operands of JOIN ... USING.
  bool exposes_columns = true;
  // False where SQL forbids a LATERAL reference, as to the left side of a RIGHT JOIN.
  bool is_referenceable = true;
  bool is_catalog_relation = false;
  bool is_view = false;
  bool is_subquery = false;
  // The following determine the value of a whole-row reference.
  bool is_scalar = false;         // A function whose only column is that value.
  bool is_null_extended = false;  // By an outer join.
  std::optional<size_t> not_null_column_index;
  std::vector<OutputColumn> system_columns;  // `*` and a whole-row reference omit them.

  // Like find_column_by_name, over both kinds of column.
  const OutputColumn* find_column(std::string_view column_name) const;
};

struct ScopeCommonTable {
  enum class State { kHidden, kUnbound, kInDefinition, kInRecursiveTerm, kBound };

  std::shared_ptr<CommonTable> table;
  State state = State::kUnbound;
  const Node* definition = nullptr;
  std::vector<OutputColumn> columns;
  bool is_recursive = false;
};

// One query level.
struct Scope {
  explicit Scope(BindState& state) : state(state) {}
  Scope make_child();

  VariableIndex allocate_variable(types::Type type);
  // Allocates consecutive variables and replaces each column's expression with its variable.
  VariableRange allocate_columns(std::span<OutputColumn> columns, bool is_from_item = true);

  // Throws 42712 if the name is in use.
  void add_relation(ScopeRelation relation);
  // Returns the expansion of `*` over the relations from `first_relation` on.
  std::vector<OutputColumn> list_columns(size_t first_relation = 0) const;

  // The following also search the enclosing levels. `qualifier` is [schema.]relation. The find
  // functions return nullptr if nothing matches. Results are valid until a relation is added.
  const ScopeRelation* find_relation(std::span<const std::string> qualifier) const;
  const ScopeRelation& get_relation(std::span<const std::string> qualifier) const;
  const OutputColumn* find_column(std::string_view name) const;

  // Counts a join or another construct that deepens the plan but not the parse tree.
  void count_join() const;
  // Counts levels that an expression has in addition to those of its parse tree, after its operands
  // are bound. Throws 54001.
  void add_depth(size_t level_count) const;
  // Charges the copies that `*` or a field selection has made, whose size the statement's text does
  // not bound. Throws 53200.
  void charge_expansion(std::span<const OutputColumn> columns) const;
  void charge_expansion(const Expression& expression, size_t copy_count) const;
  // Likewise for `size` bytes of any other growth.
  void charge_growth(size_t size) const;
  // Throws 54001 if the binder has used half of a session's stack.
  void check_stack_depth() const;

  BindState& state;
  Scope* parent = nullptr;
  size_t level = 1;
  std::vector<ScopeRelation> relations;
  size_t first_visible_relation = 0;
  // The alias of a join hides the names in it, so that those can repeat the earlier ones.
  size_t first_conflicting_relation = 0;
  std::vector<ScopeCommonTable> common_tables;
  const ScopeCommonTable* current_common_table = nullptr;  // The one that is being bound.
  Clause clause;
  const ParameterNames* parameter_names = nullptr;  // Null in views and stored expressions.
  bool is_in_subquery_expression = false;
  // Both are null outside a SELECT. `query` collects aggregate, window and set-returning calls.
  Query* query = nullptr;
  const Node* select = nullptr;
  std::set<const Node*> bound_windows;  // Those of its WINDOW clause.
};

// Returns the element of `columns` named `name`, or nullptr. Throws 42702 if there are several.
const OutputColumn* find_column_by_name(std::span<const OutputColumn> columns,
                                        std::string_view name);

// Replaces a variable's value for the lifetime of this object.
template <typename T>
class ScopedValue {
 public:
  ScopedValue(T& variable, T value) : variable_(variable), saved_(std::exchange(variable, value)) {}
  ScopedValue(const ScopedValue&) = delete;
  ~ScopedValue() { variable_ = saved_; }

 private:
  T& variable_;
  T saved_;
};

// Returns `bind()`. An error that has no position yet gets that of `node`.
template <typename Bind>
auto bind_with_position(const Node& node, const Bind& bind) {
  try {
    return bind();
  } catch (Error& error) {
    const Error::Fields& fields = error.get_fields();
    if (node.get_position() != 0 &&
        (fields.empty() || fields.back().first != ErrorField::kPosition)) {
      std::move(error).with_field(ErrorField::kPosition, std::to_string(node.get_position()));
    }
    throw;
  }
}

}  // namespace walshift::sql
