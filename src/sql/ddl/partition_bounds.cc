#include "sql/ddl/partition_bounds.h"

#include <algorithm>

#include "catalog/partition_tree.h"
#include "sql/binder/partition_display.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/executor/standalone_evaluator.h"
#include "types/text.h"

namespace walshift::sql::ddl {
namespace {

using catalog::BoundKind;
using catalog::BoundValue;
using catalog::PartitionBound;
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

}  // namespace walshift::sql::ddl
