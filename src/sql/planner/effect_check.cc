#include "sql/planner/effect_check.h"

#include <absl/container/flat_hash_map.h>

#include <set>

#include "runtime/task.h"
#include "sql/binder/statement_body.h"
#include "sql/functions/function.h"
#include "sql/planner/conditions.h"
#include "sql/planner/query_level.h"

namespace walshift::sql {
namespace {

const Function* find_checked_function(const Usage& usage) {
  return usage.consuming_function != nullptr ? usage.consuming_function
                                             : usage.destructive_function;
}

bool is_consuming_call(const Expression& node) {
  return node.function != nullptr && node.function->effect == Effect::kConsumesChanges;
}

bool is_subquery_test(const Expression& node) {
  return node.kind == ExpressionKind::kExists || node.kind == ExpressionKind::kAnyRow;
}

// True if `call` itself acts on a slot or session, and its first argument is the same for all rows.
bool has_constant_target(const Expression& call) {
  return call.function != nullptr && call.function == find_checked_function(Usage(call)) &&
         is_foldable(call.arguments[0]);
}

// False for ALL and NULL, and for 0 if `is_offset`.
bool can_discard_rows(const std::optional<Expression>& count, bool is_offset) {
  if (!count) {
    return false;
  }
  const Expression& value = remove_key_preserving_casts(*count);
  return value.kind != ExpressionKind::kConstant ||
         !(value.value.is_null() || (is_offset && value.value.get_integer() == 0));
}

[[noreturn]] void refuse_call(const Function& function, std::string_view position) {
  throw Error(sql_state::kFeatureNotSupported, "{} {} is not supported", function.name, position)
      .with_hint(function.effect == Effect::kConsumesChanges
                     ? "Call it in FROM with a constant or a parameter as slot_name, and limit its "
                       "rows with upto_nchanges. Alternatively, peek and then advance the slot."
                     : "Call it in the select list of a query that selects its arguments.");
}

// The items that one FROM clause joins with inner and left joins, in written order.
class JoinList {
 public:
  JoinList(const FromItem& from, const std::optional<Expression>& where) {
    add_item(from);
    add_condition(where);
    for (size_t index = 0; index < items_.size(); ++index) {
      links_.push_back(find_indexes(Usage(*items_[index])));
      links_.back().insert(index);
    }
    for (const Expression* conjunct : conjuncts_) {
      links_.push_back(find_indexes(Usage(*conjunct)));
    }
  }

  const std::vector<const FromItem*>& get_items() const { return items_; }
  const Expressions& get_conjuncts() const { return conjuncts_; }
  bool is_lateral(size_t index) const { return links_[index].size() > 1; }

  // True if the earlier items only supply the arguments of the lateral item `index`. A join with
  // any other could repeat a slot's name, and only the first call would get its changes.
  bool reads_earlier_items(size_t index) const {
    std::set<size_t> read_indexes = links_[index];
    for (size_t earlier = index; earlier-- > 0;) {
      const FromItem& item = *items_[earlier];
      const bool is_projection = item.kind == FromKind::kSubquery && !item.query->from &&
                                 item.query->row_functions.empty() && is_lateral(earlier);
      if (read_indexes.contains(earlier)) {
        read_indexes.insert(links_[earlier].begin(), links_[earlier].end());
      } else if (!is_projection) {
        return false;
      }
    }
    return true;
  }

  // True if the planner applies every condition on the earlier items before it runs the lateral
  // item `index`. See GraphBuilder::order_side_effects.
  bool filters_earlier_items_first(size_t index) const {
    return !has_volatile_join_ && std::ranges::none_of(links_, [&](const std::set<size_t>& link) {
      return &link != &links_[index] && !link.empty() && *link.begin() < index &&
             *link.rbegin() >= index;
    });
  }

  // True if conditions or arguments connect each later item to the lateral item `index`. Any other
  // could be empty, and so discard all of its rows unseen.
  bool connects_later_items(size_t index) const {
    return find_connected_items(index, index).size() == items_.size() - index;
  }

  // True if `usage` reads only items that nothing connects to the item `index`, or no row at all.
  bool is_unrelated(const Usage& usage, size_t index) const {
    const std::set<size_t> indexes = find_indexes(usage);
    if (indexes.empty()) {
      return !usage.is_correlated();
    }
    return !find_connected_items(index, 0).contains(*indexes.begin());
  }

  // Returns the variables of the items that nothing connects to a consuming item.
  VariableSet find_unrelated_variables() const {
    std::set<size_t> related;
    for (size_t index = 0; index < items_.size(); ++index) {
      if (!related.contains(index) && Usage(*items_[index]).consuming_function != nullptr) {
        related.merge(find_connected_items(index, 0));
      }
    }
    VariableSet variables;
    for (const auto& [variable, index] : item_indexes_) {
      if (!related.contains(index)) {
        variables.insert(variable);
      }
    }
    return variables;
  }

 private:
  std::set<size_t> find_connected_items(size_t index, size_t min_index) const {
    std::set<size_t> connected{index};
    for (size_t old_size = 0; old_size != connected.size();) {
      runtime::yield_if_due();
      old_size = connected.size();
      for (const std::set<size_t>& link : links_) {
        if (std::ranges::any_of(link, [&](size_t member) { return connected.contains(member); })) {
          connected.insert(link.lower_bound(min_index), link.end());
        }
      }
    }
    return connected;
  }

  void add_item(const FromItem& item) {
    if (item.kind != FromKind::kJoin || item.is_nullable_child(0)) {
      add_whole_item(item);
      return;
    }
    add_item(item.children[0]);
    item.is_nullable_child(1) ? add_whole_item(item.children[1]) : add_item(item.children[1]);
    add_condition(item.condition);
    has_volatile_join_ |= Usage(item.condition).is_volatile;
  }

  void add_whole_item(const FromItem& item) {
    visit_leaf_items(const_cast<FromItem*>(&item), [&](const FromItem& leaf, bool) {
      for (const VariableIndex variable : make_variable_set(leaf.variables)) {
        item_indexes_[variable] = items_.size();
      }
    });
    items_.push_back(&item);
  }

  void add_condition(const std::optional<Expression>& condition) {
    if (condition) {
      std::ranges::copy(split_conjunction(*condition), std::back_inserter(conjuncts_));
    }
  }

  std::set<size_t> find_indexes(const Usage& usage) const {
    runtime::yield_if_due();
    std::set<size_t> indexes;
    for (const VariableIndex variable : usage.read_variables) {
      if (const auto entry = item_indexes_.find(variable); entry != item_indexes_.end()) {
        indexes.insert(entry->second);
      }
    }
    return indexes;
  }

  std::vector<const FromItem*> items_;
  absl::flat_hash_map<VariableIndex, size_t> item_indexes_;
  Expressions conjuncts_;
  // For each item, its index and those of the items that it reads. Then those that each conjunct
  // reads.
  std::vector<std::set<size_t>> links_;
  bool has_volatile_join_ = false;
};

// What encloses a call.
struct Position {
  bool is_top_level = false;  // Only the query of the call selects its rows.
  bool is_in_view = false;
  bool is_recursive = false;
  bool is_correlated = false;
  bool is_limited = false;  // LIMIT, OFFSET or EXISTS can discard rows that the plan has read.

  Position enter_subquery() const {
    Position inner = *this;
    inner.is_top_level = false;
    return inner;
  }
};

class EffectChecker {
 public:
  void check_query(const Query& query, Position position) {
    stack_guard_.check_depth();
    const auto [has_effect, is_correlated] = analyze_part(query);
    if (!has_effect) {
      return;
    }
    position.is_correlated |= is_correlated;
    position.is_limited |=
        can_discard_rows(query.offset, /*is_offset=*/true) ||
        (can_discard_rows(query.limit, /*is_offset=*/false) && !streams_one_call(query));
    for (const RowFunction& function : query.row_functions) {
      check_row_function(function.call, position);
      if (is_consuming_call(function.call) && !position.is_top_level &&
          (query.from || !has_constant_target(function.call))) {
        refuse_call(*function.call.function, "for the rows of a subquery");
      }
    }
    // The only result row of such a query has evaluated all of its input.
    position.is_limited &= !query.is_grouped || !query.group_keys.empty();
    visit_own_expressions(const_cast<Query&>(query), [&](const Expression& root) {
      const auto is_root = [&](const RowFunction& function) { return &function.call == &root; };
      if (std::ranges::none_of(query.row_functions, is_root)) {
        check_expression(root, position);
      }
    });
    if (query.from) {
      position.is_top_level &= !query.having;
      check_from(*query.from, query.where, position);
      for (const GroupKey& key : query.group_keys) {
        add_label(key.variable, key.expression);
      }
      check_label_use(query.having);
    }
  }

  void check_body(const StatementBody& body) {
    if (const auto* query = std::get_if<Query>(&body)) {
      check_query(*query, {.is_top_level = true});
      return;
    }
    visit_write_expressions(const_cast<StatementBody&>(body),
                            [&](const Expression& root) { check_expression(root, {}); });
    const auto check_input = [&](const auto& write) {
      if constexpr (requires { write.source; }) {
        if (write.source) {
          check_query(*write.source, {.is_top_level = true});
        }
      } else if (write.from) {
        check_from(*write.from, write.where, {});
      }
    };
    std::visit(check_input, body);
  }

  // A WITH query may be read under a limit if another reference evaluates all of its rows.
  void check_limited_tables() {
    while (!limited_tables_.empty()) {
      const auto [table, position] = limited_tables_.back();
      limited_tables_.pop_back();
      check_common_table(*table, position);
    }
  }

 private:
  // Not inlined, so that the recursion has no Usage on its stack.
  [[gnu::noinline]] static std::pair<bool, bool> analyze_part(const auto& part) {
    runtime::yield_if_due();
    const Usage usage(part);
    return {find_checked_function(usage) != nullptr, usage.is_correlated()};
  }

  // True if the LIMIT of `query` stops its only function, which then consumes nothing. The
  // semi-join for a subquery in WHERE can hash all rows of the function first.
  static bool streams_one_call(const Query& query) {
    const bool has_one_call = query.from
                                  ? query.from->functions.size() == 1 && query.row_functions.empty()
                                  : query.row_functions.size() == 1;
    return has_one_call && !query.is_grouped && query.windows.empty() && query.order_by.empty() &&
           query.distinct_outputs.empty() &&
           !(query.where && contains_node(*query.where, is_subquery_test));
  }

  void check_expression(const Expression& root, Position position) {
    visit_nodes(root, [&](const Expression& node) {
      if (is_consuming_call(node)) {
        refuse_call(*node.function, "inside an expression");
      }
      if (!node.query) {
        return;
      }
      // These two kinds join their rows to the enclosing query. The others yield one value.
      const bool is_join = node.kind == ExpressionKind::kAnyRow || analyze_part(*node.query).second;
      Position inner = position.enter_subquery();
      inner.is_limited = is_join ? position.is_limited : node.kind == ExpressionKind::kExists;
      check_query(*node.query, inner);
    });
  }

  void check_row_function(const Expression& call, Position position) {
    if (!is_consuming_call(call)) {
      check_expression(call, position);
      return;
    }
    const std::pair<bool, std::string_view> refusals[] = {
        {position.is_in_view, "in a view"},
        {position.is_recursive, "in a recursive term"},
        {position.is_correlated, "in a correlated subquery or join"},
        {position.is_limited, "where LIMIT, OFFSET or EXISTS can discard its rows"}};
    for (const auto& [applies, description] : refusals) {
      if (applies) {
        refuse_call(*call.function, description);
      }
    }
    if (!has_constant_target(call) &&
        (!position.is_top_level || !reads_column(call.arguments[0]))) {
      refuse_call(*call.function,
                  "with a slot_name other than a constant, a parameter or a column of the "
                  "top-level query");
    }
    for (const Expression& argument : call.arguments) {
      check_expression(argument, position);
    }
  }

  static bool reads_column(const Expression& expression) {
    const Usage usage(expression);
    return usage.is_correlated() && usage.subqueries.empty() && !usage.is_volatile;
  }

  void check_from(const FromItem& from, const std::optional<Expression>& where, Position position) {
    const JoinList list(from, where);
    for (size_t index = 0; index < list.get_items().size(); ++index) {
      check_item(*list.get_items()[index], position);
      if (list.is_lateral(index)) {
        check_lateral_item(list, index, position);
      }
      check_volatile_conditions(list, index);
      if (list.is_lateral(index)) {
        check_label_use(*list.get_items()[index]);
      }
    }
    // The caller has checked `where`, which ends the list.
    const Expressions& conjuncts = list.get_conjuncts();
    const size_t join_conjunct_count =
        conjuncts.size() - (where ? split_conjunction(*where).size() : 0);
    for (const Expression* conjunct : std::span(conjuncts).first(join_conjunct_count)) {
      check_expression(*conjunct, position);
    }
    for (const Expression* conjunct : conjuncts) {
      check_label_use(*conjunct);
    }
    add_join_labels(from, list);
  }

  // Runs after the conditions of `list` are checked, because those can prevent its calls.
  [[gnu::noinline]] void add_join_labels(const FromItem& from, const JoinList& list) {
    const Function* function = Usage(from).consuming_function;
    if (function == nullptr) {
      return;
    }
    labeled_function_ = function;
    labels_.merge(list.find_unrelated_variables());
    for (const FromItem* item : list.get_items()) {
      if (item->kind == FromKind::kSubquery && !item->query->from && !item->query->where) {
        add_output_labels(*item, *item->query);
      }
    }
  }

  // A volatile condition runs after the joins, so unlike any other it cannot prevent a call.
  [[gnu::noinline]] static void check_volatile_conditions(const JoinList& list, size_t index) {
    const Function* function = Usage(*list.get_items()[index]).consuming_function;
    if (function == nullptr) {
      return;
    }
    for (const Expression* conjunct : list.get_conjuncts()) {
      runtime::yield_if_due();
      const Usage usage(*conjunct);
      if (usage.is_volatile && usage.consuming_function == nullptr &&
          list.is_unrelated(usage, index)) {
        refuse_call(*function, "under a volatile condition that is unrelated to its rows");
      }
    }
  }

  // Records the side of a RIGHT or FULL join that its condition does not connect to the other.
  [[gnu::noinline]] void add_outer_join_labels(const FromItem& item) {
    const Function* function = Usage(item).consuming_function;
    if (item.kind != FromKind::kJoin || function == nullptr) {
      return;
    }
    for (const FromItem& child : item.children) {
      VariableSet variables = JoinList(child, std::nullopt).find_unrelated_variables();
      if (!Usage(item.condition).is_correlated(variables)) {
        labeled_function_ = function;
        labels_.merge(variables);
      }
    }
  }

  // Records `variable`, which receives `expression`, if it is a label.
  [[gnu::noinline]] void add_label(VariableIndex variable, const Expression& expression) {
    const Usage usage(expression);
    if (usage.consuming_function == nullptr && !usage.is_correlated(labels_)) {
      labels_.insert(variable);
    }
  }

  [[gnu::noinline]] void add_item_labels(const FromItem& item, const Query& query) {
    if (const Function* function = Usage(query).consuming_function) {
      labeled_function_ = function;
      add_output_labels(item, query);
    }
  }

  void add_output_labels(const FromItem& item, const Query& query) {
    for (size_t index = 0; index < query.visible_count; ++index) {
      runtime::yield_if_due();
      add_label(item.variables.first + index, query.outputs[index].expression);
    }
  }

  // A condition on a label appears to select calls, but each call runs before it.
  [[gnu::noinline]] void check_label_use(const auto& part) const {
    if (labeled_function_ != nullptr && Usage(part).reads_any(labels_)) {
      refuse_call(*labeled_function_,
                  "in a subquery whose constant column an enclosing condition reads");
    }
  }

  [[gnu::noinline]] static void check_lateral_item(const JoinList& list, size_t index,
                                                   Position position) {
    const FromItem& item = *list.get_items()[index];
    const Usage usage(item);
    // A subquery that only reads the stored rows of a WITH query has no effect of its own.
    const Function* function = item.kind == FromKind::kFunction ? find_checked_function(usage)
                                                                : usage.destructive_function;
    if (function == nullptr) {
      return;
    }
    const bool has_constant_targets =
        item.kind == FromKind::kFunction &&
        std::ranges::all_of(item.functions, has_constant_target, &RowFunction::call);
    if (!item.children.empty() || (!position.is_top_level && !has_constant_targets)) {
      refuse_call(*function, "as a lateral call whose rows an enclosing clause can filter");
    }
    if (!list.reads_earlier_items(index)) {
      refuse_call(*function, "as a lateral call after a FROM item that it does not read");
    }
    if (!list.filters_earlier_items_first(index)) {
      refuse_call(*function, "as a lateral call whose arguments are filtered or joined after it");
    }
    if (!list.connects_later_items(index)) {
      refuse_call(*function, "as a lateral call before a FROM item that is not joined to it");
    }
  }

  void check_item(const FromItem& item, Position position) {
    stack_guard_.check_depth();
    for (const RowFunction& function : item.functions) {
      check_row_function(function.call, position);
    }
    position.is_top_level = false;
    position.is_in_view |= item.kind == FromKind::kBarrier;
    if (item.kind == FromKind::kCommonTable) {
      // Its rows are stored, so it runs once wherever it is read.
      const Position inner{.is_in_view = position.is_in_view, .is_limited = position.is_limited};
      if (position.is_limited) {
        limited_tables_.emplace_back(item.common_table, inner);
      } else {
        check_common_table(*item.common_table, inner);
      }
    } else if (item.kind != FromKind::kFunction) {
      const auto [has_effect, is_correlated] = analyze_part(item);
      position.is_correlated |= is_correlated;
      if (has_effect) {
        check_item_parts(item, position);
      }
    }
  }

  void check_item_parts(const FromItem& item, Position position) {
    if (item.kind == FromKind::kJoin && !item.is_nullable_child(0)) {
      check_from(item, std::nullopt, position);
      return;
    }
    for (const FromItem& child : item.children) {
      check_from(child, std::nullopt, position);
    }
    if (item.condition) {
      check_expression(*item.condition, position);
      check_label_use(*item.condition);
    }
    add_outer_join_labels(item);
    for (const Query* query : list_item_queries(item)) {
      check_query(*query, position);
      add_item_labels(item, *query);
    }
    for (const std::vector<Expression>& row : item.rows) {
      for (const Expression& value : row) {
        check_expression(value, position);
      }
    }
  }

  void check_common_table(const CommonTable& table, Position position) {
    if (!checked_tables_.insert(&table).second) {
      return;
    }
    check_query(*table.query, position);
    if (table.recursive_query) {
      position.is_recursive = true;
      check_query(*table.recursive_query, position);
    }
  }

  absl::flat_hash_set<const CommonTable*> checked_tables_;
  std::vector<std::pair<const CommonTable*, Position>> limited_tables_;
  // The labels: columns of consuming subqueries whose values do not depend on a call's rows.
  VariableSet labels_;
  const Function* labeled_function_ = nullptr;
  StackGuard stack_guard_;
};

}  // namespace

void check_statement_effects(const BoundStatement& statement, bool discards_rows) {
  const Usage usage(statement);
  if (find_checked_function(usage) == nullptr) {
    return;
  }
  if (discards_rows && usage.consuming_function != nullptr) {
    refuse_call(*usage.consuming_function, "in EXPLAIN ANALYZE");
  }
  EffectChecker checker;
  for (const StatementBody* body : list_bodies(statement)) {
    checker.check_body(*body);
  }
  checker.check_limited_tables();
}

bool returns_consumed_changes(const BoundStatement& statement, const Usage& usage) {
  const ModifyTarget* target = find_target(statement.body);
  if (usage.consuming_function == nullptr || target == nullptr) {
    return usage.consuming_function != nullptr;
  }
  VariableSet target_variables = make_variable_set(target->old_row);
  target_variables.merge(make_variable_set(target->new_row));
  const Usage returning(target->returning);
  return returning.consuming_function != nullptr || returning.is_correlated(target_variables);
}

void check_view_effects(const Query& definition) {
  EffectChecker checker;
  checker.check_query(definition, {.is_in_view = true});
  checker.check_limited_tables();
}

}  // namespace walshift::sql
