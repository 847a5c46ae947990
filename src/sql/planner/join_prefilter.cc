#include "sql/planner/join_prefilter.h"

#include <absl/strings/match.h>

#include <ranges>

#include "runtime/task.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/scope.h"
#include "sql/functions/function.h"
#include "sql/planner/conditions.h"
#include "sql/planner/pushdown.h"
#include "sql/planner/query_copy.h"
#include "sql/planner/query_level.h"
#include "sql/planner/semi_joins.h"
#include "sql/planner/stored_scans.h"

namespace walshift::sql {
namespace {

// Bounds the copies of one statement, which needs one for each call.
constexpr size_t kMaxCopiedSize = size_t{16} << 20;

using FunctionPredicate = bool (*)(const Function&);

// Slots and sessions are few, so these calls can afford a subquery each.
bool needs_prefilter(const Function& function) {
  return absl::StrContains(function.name, "_slot") || function.name.ends_with("_backend");
}

bool is_destructive(const Function& function) {
  return needs_prefilter(function) && !absl::StrContains(function.name, "_peek_");
}

bool consumes_changes(const Function& function) {
  return absl::StrContains(function.name, "_slot_get_");
}

// False for the functions that only read a clock or the state of the WAL.
bool is_unrepeatable(const Function& function) {
  return !absl::StrContains(function.name, "_wal_") && function.name != "clock_timestamp" &&
         function.name != "pg_is_in_recovery";
}

// Unlike Usage, these two do not enter the WITH queries that their argument refers to.
bool has_volatile_call(const Expression& root, FunctionPredicate predicate) {
  bool is_found = false;
  visit_all_nodes(const_cast<Expression&>(root), [&](const Expression& node) {
    is_found |= node.function != nullptr && node.function->volatility == Volatility::kVolatile &&
                predicate(*node.function);
  });
  return is_found;
}

bool has_volatile_call(FromItem& item, FunctionPredicate predicate) {
  bool is_found = false;
  visit_from_item(item,
                  [&](const Expression& root) { is_found |= has_volatile_call(root, predicate); });
  return is_found;
}

FromItem make_single_row() {
  return {.kind = FromKind::kSubquery, .query = std::make_shared<Query>()};
}

FromItem make_join(FromItem left, FromItem right) {
  FromItem join{.kind = FromKind::kJoin};
  join.children.push_back(std::move(left));
  join.children.push_back(std::move(right));
  return join;
}

// True if a row of the FROM clause of `query` affects only result rows with its own values or keys.
bool has_independent_rows(const Query& query) {
  return !query.limit && !query.offset && query.windows.empty() &&
         (query.distinct_outputs.empty() || query.distinct_outputs.size() == query.outputs.size());
}

// Returns those queries of `item` whose calls a condition on its rows can limit.
std::vector<Query*> list_filterable_queries(const FromItem& item) {
  std::vector<Query*> queries = list_item_queries(item);
  std::erase_if(queries, [&](const Query* query) {
    return item.set_operator != SetOperator::kUnion || !query->from ||
           !has_independent_rows(*query) || (query->is_grouped && query->group_keys.empty());
  });
  return queries;
}

// A select list has no Prefilter. If that of `query` consumes changes, joins an item of one row
// that stands for those calls, and whose Prefilter removes their input rows.
void add_call_placeholder(Query& query) {
  FromItem placeholder = make_single_row();
  visit_projected_expressions(query, [&](const Expression& root) {
    if (!query.is_grouped && has_volatile_call(root, consumes_changes) &&
        Usage(root).is_correlated()) {
      placeholder.lateral_references.push_back(root);
    }
  });
  if (!placeholder.lateral_references.empty()) {
    query.from = make_join(*std::move(query.from), std::move(placeholder));
  }
}

// A copy of `expression` shares its uncorrelated subqueries with side effects, which run once.
bool repeats_side_effects(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    if (!node.query) {
      return node.function != nullptr && node.function->volatility == Volatility::kVolatile &&
             is_unrepeatable(*node.function);
    }
    const Usage usage(*node.query);
    return usage.is_correlated() &&
           (!usage.row_locked_tables.empty() || has_volatile_call(node, is_unrepeatable));
  });
}

using ItemSet = absl::flat_hash_set<const FromItem*>;
using Items = std::vector<const FromItem*>;

struct LateralCall {
  FromItem* item;
  // The items that it reads, directly or not, and those that its lateral subquery reads.
  ItemSet sources;
};

ItemSet find_sources(const FromItem& item, const Items& earlier_items) {
  ItemSet sources;
  VariableSet read_variables = Usage(item).read_variables;
  for (const FromItem* source : earlier_items | std::views::reverse) {
    if (have_common_variable(read_variables, make_variable_set(source->variables))) {
      sources.insert(source);
      read_variables.merge(Usage(*source).read_variables);
    }
  }
  return sources;
}

// `item` runs again for each row of `outer_sources`. Appends its leaves to `earlier_items`.
void collect_calls(FromItem& item, const ItemSet& outer_sources, const StoredScans& scans,
                   Items& earlier_items, std::vector<LateralCall>& calls) {
  runtime::yield_if_due();
  if (!has_volatile_call(item, needs_prefilter)) {
    visit_leaf_items(&item, [&](const FromItem& leaf, bool) { earlier_items.push_back(&leaf); });
    return;
  }
  for (size_t i = 0; i < item.children.size(); ++i) {
    // A merged lateral subquery stays one input only on a nullable side.
    ItemSet sources =
        item.is_nullable_child(i) ? find_sources(item.children[i], earlier_items) : ItemSet();
    sources.insert(outer_sources.begin(), outer_sources.end());
    collect_calls(item.children[i], sources, scans, earlier_items, calls);
  }
  if (!item.children.empty()) {
    return;
  }
  const LateralCall call{&item, find_sources(item, earlier_items)};
  if (!call.sources.empty()) {
    calls.emplace_back(call).sources.insert(outer_sources.begin(), outer_sources.end());
  }
  ItemSet inner_sources = call.sources;
  if (!scans.items.contains(&item)) {
    inner_sources.insert(outer_sources.begin(), outer_sources.end());
  }
  for (Query* query : list_filterable_queries(item)) {
    Items inner_items;
    collect_calls(*query->from, inner_sources, scans, inner_items, calls);
  }
  earlier_items.push_back(&item);
}

// Builds a query that has a row if the rows of a call, for the current rows of its sources, can
// reach the result of a query level. It omits whatever needs those rows or cannot be repeated.
class ProbeBuilder {
 public:
  ProbeBuilder(const LateralCall& call, VariableSet outer_variables)
      : call_(call),
        known_variables_(outer_variables),
        fixed_variables_(std::move(outer_variables)) {
    for (const FromItem* source : call.sources) {
      fixed_variables_.merge(make_variable_set(source->variables));
    }
  }

  // `target` is the table of an UPDATE or DELETE. Returns null if the planner limits the call.
  std::shared_ptr<const Query> build_query(const QueryLevel& level, FromItem target,
                                           std::vector<types::Type>& variable_types) {
    const auto query = std::make_shared<Query>();
    known_variables_.merge(make_variable_set(target.variables));
    current_query_ = level.query;
    Part part = reduce_item(*level.from);
    query->where = reduce_condition(level.where, part);
    if (level.query != nullptr) {
      query->late_filter = reduce_condition(level.query->late_filter, part);
    }
    query->from = make_join(std::move(target), std::move(part.item));
    if (!has_outer_condition_) {
      return nullptr;
    }
    std::vector<std::shared_ptr<const CommonTable>> tables;
    for (auto& [item, table, owner] : shared_items_) {
      refer_to_table(*item, *table);
      (owner != nullptr ? owner->common_tables : tables).push_back(std::move(table));
    }
    std::shared_ptr<const Query> copy = copy_query(query, variable_types);
    get_mutable_query(copy).common_tables = std::move(tables);
    return copy;
  }

 private:
  // What stands for one FROM item in the query.
  struct Part {
    FromItem item = make_single_row();
    bool is_exact = false;  // It has the same rows as the original.
    bool has_call = false;
    bool has_source = false;
    // Outer conditions run after the call, because of a view or subquery, or of an outer join.
    bool is_enclosed = false;
    bool is_nullable = false;
    // The columns that it lacks, or has in additional rows, because it omits side effects.
    VariableSet inexact_variables;
  };

  // A subquery with side effects, whose stored rows the statement and the query both read.
  struct SharedItem {
    FromItem* item;
    std::shared_ptr<const CommonTable> table;
    Query* owner;  // If not null, each of its runs discards those rows.
  };

  static void refer_to_table(FromItem& item, const CommonTable& table) {
    item = {.kind = FromKind::kCommonTable, .variables = item.variables, .common_table = &table};
  }

  bool has_known_inputs(const Usage& usage) const {
    return !usage.is_correlated(known_variables_) && !usage.reads_correlated_table();
  }

  bool can_repeat(const Expression& expression) const {
    return has_known_inputs(Usage(expression)) && !repeats_side_effects(expression);
  }

  bool can_repeat(FromItem& item) const {
    const Usage usage(item);
    if (item.kind == FromKind::kTable || item.kind == FromKind::kCommonTable) {
      // A WITH query is not copied, so it cannot read the variables of a copy.
      return !usage.is_correlated(known_variables_) && !usage.is_correlated(fixed_variables_);
    }
    return has_known_inputs(usage) && usage.row_locked_tables.empty() &&
           !has_volatile_call(item, is_unrepeatable);
  }

  void forget_variables(FromItem& item, bool keeps_sources) {
    visit_leaf_items(&item, [&](const FromItem& leaf, bool) {
      if (!keeps_sources || !call_.sources.contains(&leaf)) {
        for (const VariableIndex variable : make_variable_set(leaf.variables)) {
          known_variables_.erase(variable);
        }
      }
    });
  }

  // True if only side effects prevent the evaluation of `conjunct` before the call.
  bool depends_on_side_effects(const Expression& conjunct, const Part& part) const {
    const Usage usage(conjunct);
    VariableSet variables = part.inexact_variables;
    if (!usage.reads_any(variables) && can_repeat(conjunct)) {
      return false;
    }
    variables.insert(known_variables_.begin(), known_variables_.end());
    return usage.is_correlated() && !usage.is_correlated(variables);
  }

  // `condition` is a pointer or an optional, and filters the rows of `part`.
  std::optional<Expression> reduce_condition(const auto& condition, Part& part) {
    std::optional<Expression> result;
    for (const Expression* conjunct : condition ? split_conjunction(*condition) : Expressions()) {
      runtime::yield_if_due();
      if (can_repeat(*conjunct)) {
        append_condition(result, *conjunct);
        has_outer_condition_ |= part.is_enclosed || part.is_nullable;
      } else {
        part.is_exact = false;
      }
      if (part.is_enclosed && depends_on_side_effects(*conjunct, part) &&
          has_volatile_call(*call_.item, is_destructive)) {
        throw_unsupported(
            "a condition with side effects that selects the slots or sessions on which a view or "
            "subquery acts");
      }
    }
    return result;
  }

  Part reduce_item(FromItem& item) {
    stack_guard_.check_depth();
    if (item.kind == FromKind::kJoin) {
      return reduce_join(item);
    }
    if (item.kind != FromKind::kBarrier) {
      return reduce_leaf(item);
    }
    Part part = reduce_item(item.children[0]);
    FromItem barrier{.kind = FromKind::kBarrier,
                     .condition = reduce_condition(item.condition, part)};
    barrier.children.push_back(std::move(part.item));
    part.item = std::move(barrier);
    part.is_enclosed = part.has_call;
    return part;
  }

  Part reduce_join(FromItem& join) {
    const size_t first_index = join.join_kind == JoinKind::kRight ? 1 : 0;
    Part first = reduce_item(join.children[first_index]);
    Part second = reduce_item(join.children[1 - first_index]);
    Part part{.is_exact = second.is_exact,
              .has_call = first.has_call || second.has_call,
              .has_source = first.has_source || second.has_source,
              .is_enclosed = first.is_enclosed || second.is_enclosed,
              .is_nullable = first.is_nullable || second.is_nullable};
    const bool is_outer = join.join_kind != JoinKind::kInner;
    // A lateral subquery can contain the condition of its join.
    has_outer_condition_ |=
        first.is_enclosed && !is_outer && second.item.query && second.item.query->where;
    part.is_nullable |= is_outer && second.has_call && second.has_source;
    if (join.join_kind == JoinKind::kFull &&
        !(first.is_exact && second.is_exact && (!join.condition || can_repeat(*join.condition)))) {
      forget_variables(join, /*keeps_sources=*/!part.has_call);
      part.is_exact = false;
      return part;
    }
    // Any other join keeps the rows of the call, whatever its condition reads.
    if (!is_outer || !first.has_call) {
      part.inexact_variables.merge(first.inexact_variables);
      part.inexact_variables.merge(second.inexact_variables);
    }
    std::optional<Expression> condition = reduce_condition(join.condition, part);
    part.inexact_variables.merge(first.inexact_variables);
    if (is_outer && !part.is_exact) {
      // Without the rows that a later condition rejects, the join could add a row of NULLs.
      forget_variables(join.children[1 - first_index], /*keeps_sources=*/!second.has_call);
      if (!second.has_call) {
        part.item = std::move(first.item);
        return part;
      }
    }
    part.item = make_join(std::move(first.item), std::move(second.item));
    part.item.condition = std::move(condition);
    if (is_outer && !second.has_call) {
      part.item.join_kind = join.join_kind == JoinKind::kFull ? JoinKind::kFull : JoinKind::kLeft;
    }
    part.is_exact &= first.is_exact;
    return part;
  }

  Part reduce_leaf(FromItem& item) {
    runtime::yield_if_due();
    if (&item == call_.item) {
      return {.has_call = true};
    }
    Part part{.has_source = call_.sources.contains(&item)};
    if (!part.has_source) {
      if (Query* query = find_enclosing_query(item)) {
        const ScopedValue<Query*> current(current_query_, query);
        return reduce_subquery(item, *query, reduce_item(*query->from));
      }
      if (can_repeat(item)) {
        part = {.item = item, .is_exact = true};
        part.item.locks_rows = false;
      } else if (can_share(item)) {
        part = {.item = item, .is_exact = true};
        Query* owner = find_owner(item);
        const auto table = std::make_shared<CommonTable>(CommonTable{
            .name = "subquery", .query = item.query, .runs_with_owner = owner != nullptr});
        refer_to_table(part.item, *table);
        shared_items_.push_back({&item, table, owner});
      } else if (!Usage(item).is_correlated(known_variables_) &&
                 !has_volatile_call(item, needs_prefilter)) {
        return omit_side_effects(item);
      } else {
        const bool is_projection =
            item.kind == FromKind::kSubquery && !item.query->from && is_simple_query(*item.query);
        return is_projection ? reduce_subquery(item, *item.query, {}) : part;
      }
    }
    known_variables_.merge(make_variable_set(item.variables));
    return part;
  }

  // As in stored_scans.cc, a volatile subquery runs again with each run of a correlated query.
  Query* find_owner(const FromItem& item) const {
    const Usage usage(item);
    const bool runs_again =
        usage.is_correlated() || (current_query_ != nullptr && usage.row_locked_tables.empty() &&
                                  Usage(*current_query_).is_correlated());
    return runs_again ? current_query_ : nullptr;
  }

  // True if the rows of `item` can be stored for the statement, or for one run of current_query_.
  bool can_share(FromItem& item) const {
    if (item.kind != FromKind::kSubquery || has_volatile_call(item, needs_prefilter)) {
      return false;
    }
    const Usage usage(item);
    VariableSet variables;
    if (current_query_ != nullptr && usage.is_correlated() &&
        !usage.is_correlated(known_variables_)) {
      const Usage query_usage(*current_query_);
      variables = fixed_variables_;
      absl::erase_if(variables,
                     [&](VariableIndex each) { return query_usage.defines_variable(each); });
    }
    return !usage.is_correlated(variables);
  }

  // Returns a copy of `item` without locks and volatile calls, which has all rows that it can
  // select.
  Part omit_side_effects(const FromItem& item) {
    Part part;
    if (item.kind == FromKind::kSubquery && !item.query->is_grouped &&
        !Usage(item.query->from).reads_correlated_table()) {
      Query& query = get_mutable_query(item.query);
      const ScopedValue<Query*> current(current_query_, nullptr);
      part = reduce_subquery(item, query,
                             query.from ? reduce_item(*query.from) : Part{.is_exact = true});
      part.is_exact &= has_independent_rows(query) && query.row_functions.empty() &&
                       Usage(item).row_locked_tables.empty();
    }
    for (const VariableIndex variable : make_variable_set(item.variables)) {
      if (!part.is_exact || !known_variables_.contains(variable)) {
        part.inexact_variables.insert(variable);
      }
    }
    return part;
  }

  // Returns the query of `item` that contains the call, or null.
  Query* find_enclosing_query(const FromItem& item) const {
    for (Query* query : list_filterable_queries(item)) {
      bool has_call = false;
      visit_leaf_items(&*query->from, [&](const FromItem& leaf, bool) {
        has_call = has_call || &leaf == call_.item || find_enclosing_query(leaf) != nullptr;
      });
      if (has_call) {
        return query;
      }
    }
    return nullptr;
  }

  // `part` stands for the FROM clause of `original`, which is a query of `item`.
  Part reduce_subquery(const FromItem& item, const Query& original, Part part) {
    Query query{.where = reduce_condition(original.where, part),
                .late_filter = reduce_condition(original.late_filter, part),
                .visible_count = item.variables.count};
    query.from = std::move(part.item);
    for (const GroupKey& key : original.group_keys) {
      if (has_identical_equal_values(key.expression.type.oid) && can_repeat(key.expression)) {
        query.is_grouped = true;
        query.group_keys.push_back(key);
        known_variables_.insert(key.variable);
      }
    }
    for (uint32_t i = 0; i < item.variables.count; ++i) {
      const Expression& output = original.outputs[i].expression;
      const bool is_known = can_repeat(output);
      query.outputs.push_back({is_known ? output : make_constant(output.type)});
      if (is_known) {
        known_variables_.insert(item.variables.first + i);
      }
    }
    part.item = {.kind = FromKind::kSubquery,
                 .variables = item.variables,
                 .query = std::make_shared<Query>(std::move(query))};
    part.is_enclosed = part.has_call;
    return part;
  }

  const LateralCall& call_;
  VariableSet known_variables_;
  VariableSet fixed_variables_;  // Those that the query reads from the statement's current rows.
  bool has_outer_condition_ = false;
  Query* current_query_ = nullptr;  // The one being reduced, if it encloses the call.
  std::vector<SharedItem> shared_items_;
  StackGuard stack_guard_;
};

FromItem make_target_item(const BoundStatement& statement) {
  const auto* update = std::get_if<Update>(&statement.body);
  const ModifyTarget& target =
      update != nullptr ? update->target : std::get<Delete>(statement.body).target;
  return {.variables = target.old_row, .table = target.table, .indexes = target.indexes};
}

// True if `from` has a call in a subquery whose stored rows serve several outer rows.
bool has_stored_call(FromItem& from, const StoredScans& scans) {
  bool is_found = false;
  visit_leaf_items(&from, [&](FromItem& leaf, bool) {
    for (Query* query : list_filterable_queries(leaf)) {
      is_found = is_found || (scans.items.contains(&leaf) ? has_volatile_call(leaf, needs_prefilter)
                                                          : has_stored_call(*query->from, scans));
    }
  });
  return is_found;
}

// Returns the outer variables that `level` reads, if its calls run again for each outer row.
VariableSet list_outer_variables(const QueryLevel& level, const BoundStatement& statement,
                                 const StoredScans& scans) {
  if (level.query == nullptr) {
    return {};
  }
  Usage usage(*level.query);
  if (!usage.is_correlated() || (has_stored_call(*level.from, scans) &&
                                 (!usage.row_locked_tables.empty() ||
                                  Usage(statement).tested_subqueries.contains(level.query)))) {
    return {};
  }
  absl::erase_if(usage.read_variables,
                 [&](VariableIndex variable) { return usage.defines_variable(variable); });
  return std::move(usage.read_variables);
}

}  // namespace

void add_join_prefilters(BoundStatement& statement) {
  visit_levels(statement, LevelOrder::kOuterFirst, [](const QueryLevel& level) {
    visit_leaf_items(level.from, [](const FromItem& item, bool) {
      for (Query* query : list_filterable_queries(item)) {
        add_call_placeholder(*query);
      }
    });
  });
  const StoredScans scans = find_stored_scans(Usage(statement));
  absl::flat_hash_set<const FromItem*> visited_items;
  size_t copied_size = 0;
  visit_levels(statement, LevelOrder::kOuterFirst, [&](const QueryLevel& level) {
    std::vector<LateralCall> calls;
    if (Items items; level.from != nullptr) {
      collect_calls(*level.from, {}, scans, items, calls);
    }
    std::erase_if(calls,
                  [&](const LateralCall& call) { return !visited_items.insert(call.item).second; });
    const VariableSet outer_variables =
        calls.empty() ? VariableSet() : list_outer_variables(level, statement, scans);
    for (const LateralCall& call : calls) {
      const size_t variable_count = statement.variable_types.size();
      std::shared_ptr<const Query> query =
          ProbeBuilder(call, outer_variables)
              .build_query(level,
                           level.query == nullptr ? make_target_item(statement) : make_single_row(),
                           statement.variable_types);
      if (!query) {
        continue;
      }
      copied_size += Usage(query).expression_size +
                     sizeof(Expression) * (statement.variable_types.size() - variable_count);
      if (copied_size > kMaxCopiedSize) {
        throw Error(sql_state::kStatementTooComplex,
                    "statement is too large for its lateral calls of slot or session functions");
      }
      append_condition(
          call.item->condition,
          {.kind = ExpressionKind::kExists, .type = types::kBool, .query = std::move(query)});
    }
  });
}

}  // namespace walshift::sql
