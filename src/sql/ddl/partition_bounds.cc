#include "sql/ddl/partition_bounds.h"

#include <algorithm>

#include "catalog/partition_tree.h"
#include "sql/binder/implication.h"
#include "sql/binder/partition_display.h"
#include "sql/ddl/partition_commands.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/executor/partition_routing.h"
#include "sql/executor/standalone_evaluator.h"
#include "sql/parser/parser.h"
#include "sql/planner/conditions.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::sql::ddl {
namespace {

using catalog::BoundKind;
using catalog::BoundValue;
using catalog::PartitionBound;
using catalog::PartitionNode;
using catalog::PartitionStrategy;
using catalog::Table;

BoundValue evaluate_bound_value(const Node& expression, const Table& parent, size_t position,
                                Context& context) {
  const catalog::Index& key = parent.partition_key->definition;
  const catalog::Column column{key.columns[position] != 0
                                   ? parent.get_column(key.columns[position]).name
                                   : key.elements[position].expression,
                               1, parent.get_key_type(key, position)};
  BindEnvironment environment = context.make_bind_environment();
  environment.time_zone = context.get_session().get_format_options().time_zone;
  StandaloneExpression bound = bind_default_expression(expression, column, environment);
  check_routine_schemas(bound, context.get_session());
  BoundValue value;
  types::append_field(value.encoded_value, 1,
                      StandaloneEvaluator(std::move(bound), context.get_session()).evaluate_row());
  return value;
}

BoundKind read_bound_kind(const Node& expression) {
  const std::vector<std::string> names = expression.has_type("ColumnRef")
                                             ? expression["fields"].get_strings()
                                             : std::vector<std::string>();
  if (names == std::vector<std::string>{"minvalue"}) {
    return BoundKind::kMinimum;
  }
  return names == std::vector<std::string>{"maxvalue"} ? BoundKind::kMaximum : BoundKind::kValue;
}

std::vector<BoundValue> read_range_bound(const Node& expressions, std::string_view keyword,
                                         const Table& parent, Context& context) {
  if (expressions.size() != parent.partition_key->definition.columns.size()) {
    throw Error(sql_state::kInvalidTableDefinition,
                "{} must specify exactly one value per partitioning column", keyword);
  }
  std::vector<BoundValue> values;
  for (const Node& expression : expressions) {
    const BoundKind kind = read_bound_kind(expression);
    if (!values.empty() && values.back().kind != BoundKind::kValue && values.back().kind != kind) {
      throw Error(sql_state::kDatatypeMismatch, "every bound following {0} must also be {0}",
                  values.back().kind == BoundKind::kMinimum ? "MINVALUE" : "MAXVALUE");
    }
    values.push_back(kind == BoundKind::kValue
                         ? evaluate_bound_value(expression, parent, values.size(), context)
                         : BoundValue{kind});
    if (kind == BoundKind::kValue && values.back().decode_value().is_null()) {
      throw Error(sql_state::kInvalidObjectDefinition, "cannot specify NULL in range bound");
    }
  }
  return values;
}

void read_hash_bound(const Node& specification, PartitionBound& bound) {
  const int64_t modulus = specification["modulus"].get_integer();
  const int64_t remainder = specification["remainder"].get_integer();
  if (modulus <= 0) {
    throw Error(sql_state::kInvalidTableDefinition,
                "modulus for hash partition must be an integer value greater than zero");
  }
  if (remainder >= modulus) {
    throw Error(sql_state::kInvalidTableDefinition,
                "remainder for hash partition must be less than modulus");
  }
  bound.modulus = static_cast<uint32_t>(modulus);
  bound.remainder = static_cast<uint32_t>(remainder);
}

void check_no_overlap(const PartitionBound& bound, const Table& parent,
                      std::string_view partition_name, const catalog::Catalog& catalog) {
  std::vector<catalog::KeyInterval> intervals = list_key_intervals(parent, bound);
  std::ranges::sort(intervals, {}, &catalog::KeyInterval::begin);
  if (!intervals.empty() && intervals[0].begin >= intervals[0].end) {
    throw Error(sql_state::kInvalidObjectDefinition,
                "empty range bound specified for partition \"{}\"", partition_name);
  }
  const auto overlaps = [&](const catalog::KeyInterval& other) {
    const auto next = std::ranges::partition_point(
        intervals,
        [&](const catalog::KeyInterval& interval) { return interval.end <= other.begin; });
    return next != intervals.end() && next->begin < other.end;
  };
  for (const catalog::TablePtr& sibling : catalog.list_partitions(parent.oid)) {
    const PartitionBound& other = *sibling->partition_bound;
    if (bound.is_default() && other.is_default()) {
      throw Error(sql_state::kInvalidObjectDefinition,
                  R"(partition "{}" conflicts with existing default partition "{}")",
                  partition_name, sibling->name);
    }
    const uint32_t modulus = std::min(bound.modulus, other.modulus);
    if (modulus != 0 && std::max(bound.modulus, other.modulus) % modulus != 0) {
      throw Error(sql_state::kInvalidObjectDefinition,
                  "every hash partition modulus must be a factor of the next larger modulus");
    }
    if (modulus != 0 ? bound.remainder % modulus == other.remainder % modulus
                     : std::ranges::any_of(list_key_intervals(parent, other), overlaps)) {
      throw Error(sql_state::kInvalidObjectDefinition,
                  R"(partition "{}" would overlap partition "{}")", partition_name, sibling->name);
    }
  }
}

// A check also accepts NULL, so only those on a key column that cannot be NULL prove anything.
bool is_proven_by_checks(const Table& table, const std::string& condition, Context& context) {
  BindEnvironment environment = context.make_bind_environment();
  environment.time_zone = context.get_session().get_format_options().time_zone;
  const auto bind_text = [&](const std::string& text) {
    return bind_table_expression(*parse_expression(text), table, types::kBool, "check constraints",
                                 environment);
  };
  const StandaloneExpression predicate = bind_text(condition);
  std::deque<StandaloneExpression> checks;
  Expressions conditions;
  for (const catalog::CheckConstraint& check : table.checks) {
    if (check.is_validated) {
      std::ranges::copy(
          split_conjunction(checks.emplace_back(bind_text(check.expression)).expression),
          std::back_inserter(conditions));
    }
  }
  std::erase_if(conditions, [](const Expression* conjunct) {
    return contains_node(*conjunct, [](const Expression& node) {
      return node.kind == ExpressionKind::kConstant &&
             (node.value.is_null() || node.value.get_kind() == types::Value::Kind::kArray);
    });
  });
  for (const catalog::AttributeNumber number : predicate.columns) {
    const catalog::Column& column = table.get_column(number);
    const Expression& test =
        checks.emplace_back(bind_text(types::quote_identifier(column.name) + " IS NOT NULL"))
            .expression;
    if (!column.is_not_null && std::ranges::none_of(conditions, [&](const Expression* conjunct) {
          return are_expressions_equal(*conjunct, test);
        })) {
      return false;
    }
    conditions.push_back(&test);
  }
  return is_implied(predicate.expression, conditions);
}

// Returns the first leaf under `node` with a row outside the bounds of `node`, or nullptr. A table
// whose checks imply `condition` is not read.
const Table* find_violating_leaf(const catalog::PartitionTree& tree, const PartitionNode& node,
                                 const std::optional<std::string>& condition, Context& context) {
  transaction::Transaction& transaction = context.get_transaction();
  transaction.begin_statement();  // Makes the rows that were committed during a lock wait visible.
  for (const catalog::TablePtr& table : context.get_catalog().list_tree_tables(node.table->oid)) {
    if (!table->has_rows() ||
        (condition && !table->checks.empty() && is_proven_by_checks(*table, *condition, context))) {
      continue;
    }
    runtime::pause_at_injection_point("partition_before_validation");
    const catalog::ColumnMap& columns = tree.find_node(table->oid)->to_root;
    const auto scan = transaction.get_reader().open_latest_scan(*table);
    types::Row buffer;
    for (transaction::TableRow row; scan->read_row(row);) {
      if (!is_in_partition(node, columns.map_row(row.values, buffer), transaction)) {
        return table.get();
      }
    }
  }
  return nullptr;
}

catalog::PartitionTreePtr share_enclosing_tree(const Table& table, Context& context) {
  const catalog::Catalog& catalog = context.get_catalog();
  return catalog.share_partition_tree(catalog.list_lineage(table).back()->oid);
}

bool has_only_column_keys(const Table& table, Context& context) {
  const std::vector<const Table*> lineage = context.get_catalog().list_lineage(table);
  return std::none_of(lineage.begin() + 1, lineage.end(), [](const Table* parent) {
    return parent->partition_key->definition.has_expressions() ||
           parent->partition_key->strategy == PartitionStrategy::kHash;
  });
}

DisplayOptions make_condition_options(Context& context) {
  return {context.make_bind_environment(), context.get_session().get_format_options()};
}

// A writer under REPEATABLE READ, whose snapshot has the wider bounds, then fails.
void revise_bounds(Oid table_oid, Context& context) {
  for (const catalog::TablePtr& old_table : context.get_catalog().list_tree_tables(table_oid)) {
    Table table = *old_table;
    ++table.partition_bound->revision;
    context.put_object(std::move(table));
  }
}

}  // namespace

PartitionBound read_partition_bound(const Node& specification, const Table& parent,
                                    std::string_view partition_name, Context& context) {
  const PartitionStrategy strategy = parent.partition_key->strategy;
  PartitionBound bound{parent.oid};
  if (specification["is_default"].get_boolean()) {
    if (strategy == PartitionStrategy::kHash) {
      throw Error(sql_state::kInvalidTableDefinition,
                  "a hash-partitioned table may not have a default partition");
    }
  } else if (specification["strategy"].get_string()[0] != static_cast<char>(strategy)) {
    throw Error(sql_state::kInvalidTableDefinition,
                "invalid bound specification for a {} partition",
                types::convert_to_lower(get_strategy_keyword(strategy)));
  } else if (strategy == PartitionStrategy::kHash) {
    read_hash_bound(specification, bound);
  } else if (strategy == PartitionStrategy::kRange) {
    bound.values = read_range_bound(specification["lowerdatums"], "FROM", parent, context);
    bound.upper_values = read_range_bound(specification["upperdatums"], "TO", parent, context);
  } else {
    std::set<std::string> encoded_values;
    for (const Node& expression : specification["listdatums"]) {
      if (BoundValue value = evaluate_bound_value(expression, parent, 0, context);
          encoded_values.insert(value.encoded_value).second) {
        bound.values.push_back(std::move(value));
      }
    }
  }
  check_no_overlap(bound, parent, partition_name, context.get_catalog());
  return bound;
}

void validate_partition_rows(Oid table_oid, Context& context) {
  const Table& table = *context.get_catalog().find_table(table_oid);
  const auto tree = share_enclosing_tree(table, context);
  const auto condition = has_only_column_keys(table, context)
                             ? format_partition_constraint(table, make_condition_options(context))
                             : std::nullopt;
  if (const Table* leaf =
          find_violating_leaf(*tree, *tree->find_node(table_oid), condition, context)) {
    throw Error(sql_state::kCheckViolation,
                "partition constraint of relation \"{}\" is violated by some row", leaf->name);
  }
  revise_bounds(table_oid, context);
}

void narrow_default_partition(Oid table_oid, Context& context) {
  const Table& table = *context.get_catalog().find_table(table_oid);
  const Table* default_table =
      context.get_catalog().find_default_partition(table.partition_bound->table_oid);
  if (default_table == nullptr || default_table->oid == table_oid) {
    return;
  }
  lock_partition_tree(default_table->oid, LockMode::kShareRowExclusive, context);
  const auto tree = share_enclosing_tree(table, context);
  const auto condition = has_only_column_keys(table, context)
                             ? format_bound_exclusion(table, make_condition_options(context))
                             : std::nullopt;
  if (const Table* leaf =
          find_violating_leaf(*tree, *tree->find_node(default_table->oid), condition, context)) {
    throw Error(sql_state::kCheckViolation,
                "updated partition constraint for default partition \"{}\" would be violated by "
                "some row",
                leaf->name);
  }
  revise_bounds(default_table->oid, context);
}

}  // namespace walshift::sql::ddl
