#include "sql/binder/partition_display.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "types/identifier.h"

namespace walshift::sql {
namespace {

using catalog::BoundKind;
using catalog::BoundValue;
using catalog::PartitionBound;
using catalog::PartitionStrategy;
using catalog::Table;
using Texts = std::vector<std::string>;

std::string join_conditions(const Texts& conditions, std::string_view keyword) {
  return conditions.size() == 1
             ? conditions[0]
             : fmt::format("({})", fmt::join(conditions, fmt::format(" {} ", keyword)));
}

// Formats the parts of the bounds of one partitioned table.
class BoundFormatter {
 public:
  BoundFormatter(const Table& parent, const DisplayOptions& options)
      : parent_(parent), key_(parent.partition_key->definition), options_(options) {}

  std::string format_key(size_t position) const {
    return key_.columns[position] != 0
               ? types::quote_identifier(parent_.get_column(key_.columns[position]).name)
               : display_index_key(key_.elements[position].expression, parent_, options_);
  }

  Texts format_keys() const {
    Texts texts;
    for (size_t position = 0; position < key_.columns.size(); ++position) {
      texts.push_back(format_key(position));
    }
    return texts;
  }

  // The values of a list all belong to the first key column.
  std::string format_values(const std::vector<BoundValue>& values, bool is_list) const {
    Texts texts;
    for (const BoundValue& value : values) {
      texts.push_back(format_value(value, is_list ? 0 : texts.size()));
    }
    return fmt::format("({})", fmt::join(texts, ", "));
  }

  // Returns the conjuncts for a bound other than the default.
  Texts format_conditions(const PartitionBound& bound) const {
    if (bound.modulus != 0) {
      return {fmt::format("satisfies_hash_partition('{}'::oid, {}, {}, {})", parent_.oid,
                          bound.modulus, bound.remainder, fmt::join(format_keys(), ", "))};
    }
    if (bound.upper_values.empty()) {
      return format_list_conditions(bound.values);
    }
    Texts conditions = format_not_null_tests();
    std::ranges::move(format_range_conditions(bound), std::back_inserter(conditions));
    return conditions;
  }

  // Returns what the default partition's rows do not satisfy. `bounds` are those of the others.
  std::string format_union(const std::vector<const PartitionBound*>& bounds) const {
    if (parent_.partition_key->strategy == PartitionStrategy::kList) {
      std::vector<BoundValue> values;
      for (const PartitionBound* bound : bounds) {
        std::ranges::copy(bound->values, std::back_inserter(values));
      }
      return join_conditions(format_list_conditions(values), "AND");
    }
    Texts alternatives;
    for (const PartitionBound* bound : bounds) {
      const Texts conditions = format_range_conditions(*bound);
      alternatives.push_back(conditions.empty() ? "true" : join_conditions(conditions, "AND"));
    }
    Texts conditions = format_not_null_tests();
    conditions.push_back(join_conditions(alternatives, "OR"));
    return join_conditions(conditions, "AND");
  }

  std::optional<std::string> format_exclusion(const PartitionBound& bound) const {
    Texts texts;
    if (bound.upper_values.empty()) {
      for (const BoundValue& value : bound.values) {
        texts.push_back(value.decode_value().is_null() ? format_not_null_tests()[0]
                                                       : format_comparison(0, "<>", value));
      }
      return join_conditions(texts, "AND");
    }
    if (bound.values[0].kind == BoundKind::kValue) {
      texts.push_back(format_comparison(0, "<", bound.values[0]));
    }
    if (bound.upper_values[0].kind == BoundKind::kValue) {
      texts.push_back(
          format_comparison(0, key_.columns.size() == 1 ? ">=" : ">", bound.upper_values[0]));
    }
    return texts.empty() ? std::nullopt : std::optional(join_conditions(texts, "OR"));
  }

 private:
  std::string format_value(const BoundValue& bound, size_t position) const {
    if (bound.kind != BoundKind::kValue) {
      return bound.kind == BoundKind::kMinimum ? "MINVALUE" : "MAXVALUE";
    }
    const types::Value value = bound.decode_value();
    const Oid type = parent_.get_key_type(key_, position).oid;
    if (value.is_null()) {
      return "NULL";
    }
    if (type == types::kBool) {
      return value.get_bool() ? "true" : "false";
    }
    const std::string text = types::format_text(value, type, options_.format_options);
    const bool is_number =
        text.find_first_not_of("0123456789.") == std::string::npos &&
        (type == types::kInt4 || (type == types::kNumeric && text.find('.') != std::string::npos));
    return is_number ? text : types::quote_literal(text);
  }

  std::string format_constant(const BoundValue& value, size_t position) const {
    const std::string text = format_value(value, position);
    return text.ends_with('\'')
               ? text + "::" +
                     options_.environment.catalog.format_exact_type(
                         parent_.get_key_type(key_, position), options_.environment.search_path)
               : text;
  }

  std::string format_comparison(size_t position, std::string_view symbol,
                                const BoundValue& value) const {
    return fmt::format("({} {} {})", format_key(position), symbol,
                       format_constant(value, position));
  }

  Texts format_not_null_tests() const {
    Texts tests = format_keys();
    for (std::string& test : tests) {
      test = fmt::format("({} IS NOT NULL)", test);
    }
    return tests;
  }

  Texts format_list_conditions(const std::vector<BoundValue>& values) const {
    Texts constants;
    for (const BoundValue& value : values) {
      if (!value.decode_value().is_null()) {
        constants.push_back(format_constant(value, 0));
      }
    }
    const std::string null_test = fmt::format("({} IS NULL)", format_key(0));
    if (constants.empty()) {
      return {null_test};
    }
    const std::string test =
        constants.size() == 1
            ? fmt::format("({} = {})", format_key(0), constants[0])
            : fmt::format("({} = ANY (ARRAY[{}]))", format_key(0), fmt::join(constants, ", "));
    return constants.size() < values.size() ? Texts{join_conditions({null_test, test}, "OR")}
                                            : Texts{format_not_null_tests()[0], test};
  }

  Texts format_range_conditions(const PartitionBound& bound) const {
    Texts conditions;
    size_t first = 0;
    for (; first + 1 < key_.columns.size() && bound.values[first].kind == BoundKind::kValue &&
           bound.values[first].encoded_value == bound.upper_values[first].encoded_value;
         ++first) {
      conditions.push_back(format_comparison(first, "=", bound.values[first]));
    }
    for (const bool is_lower : {true, false}) {
      const std::vector<BoundValue>& values = is_lower ? bound.values : bound.upper_values;
      Texts alternatives;
      Texts prefix;
      for (size_t next = first + 1;
           next <= values.size() && values[next - 1].kind == BoundKind::kValue; ++next) {
        const bool is_inclusive =
            next == values.size()
                ? is_lower
                : values[next].kind == (is_lower ? BoundKind::kMinimum : BoundKind::kMaximum);
        prefix.push_back(format_comparison(
            next - 1, std::string(is_lower ? ">" : "<") + (is_inclusive ? "=" : ""),
            values[next - 1]));
        alternatives.push_back(join_conditions(prefix, "AND"));
        prefix.back() = format_comparison(next - 1, "=", values[next - 1]);
      }
      if (!alternatives.empty()) {
        conditions.push_back(join_conditions(alternatives, "OR"));
      }
    }
    return conditions;
  }

  const Table& parent_;
  const catalog::Index& key_;
  const DisplayOptions& options_;
};

BoundFormatter make_formatter(const Table& table, const DisplayOptions& options) {
  return {*options.environment.catalog.find_partitioned_table(table), options};
}

Texts format_own_conditions(const Table& table, const DisplayOptions& options) {
  const BoundFormatter formatter = make_formatter(table, options);
  if (!table.partition_bound->is_default()) {
    return formatter.format_conditions(*table.partition_bound);
  }
  std::vector<const PartitionBound*> bounds;
  for (const catalog::TablePtr& sibling :
       options.environment.catalog.list_partitions(table.partition_bound->table_oid)) {
    if (sibling->oid != table.oid) {
      bounds.push_back(&*sibling->partition_bound);
    }
  }
  return bounds.empty() ? Texts() : Texts{fmt::format("(NOT {})", formatter.format_union(bounds))};
}

}  // namespace

std::string_view get_strategy_keyword(PartitionStrategy strategy) {
  if (strategy == PartitionStrategy::kHash) {
    return "HASH";
  }
  return strategy == PartitionStrategy::kRange ? "RANGE" : "LIST";
}

std::string format_partition_key(const Table& table, const DisplayOptions& options) {
  return fmt::format("{} ({})", get_strategy_keyword(table.partition_key->strategy),
                     fmt::join(BoundFormatter(table, options).format_keys(), ", "));
}

std::string format_partition_bound(const Table& table, const DisplayOptions& options) {
  const PartitionBound& bound = *table.partition_bound;
  const BoundFormatter formatter = make_formatter(table, options);
  if (bound.is_default()) {
    return "DEFAULT";
  }
  if (bound.modulus != 0) {
    return fmt::format("FOR VALUES WITH (modulus {}, remainder {})", bound.modulus,
                       bound.remainder);
  }
  return bound.upper_values.empty()
             ? "FOR VALUES IN " + formatter.format_values(bound.values, /*is_list=*/true)
             : fmt::format("FOR VALUES FROM {} TO {}", formatter.format_values(bound.values, false),
                           formatter.format_values(bound.upper_values, false));
}

std::optional<std::string> format_partition_constraint(const Table& table,
                                                       const DisplayOptions& options) {
  Texts conditions;
  for (const Table* level : options.environment.catalog.list_lineage(table)) {
    if (level->partition_bound) {
      const Texts own_conditions = format_own_conditions(*level, options);
      conditions.insert(conditions.begin(), own_conditions.begin(), own_conditions.end());
    }
  }
  return conditions.empty() ? std::nullopt : std::optional(join_conditions(conditions, "AND"));
}

std::optional<std::string> format_bound_exclusion(const Table& table,
                                                  const DisplayOptions& options) {
  return make_formatter(table, options).format_exclusion(*table.partition_bound);
}

}  // namespace walshift::sql
