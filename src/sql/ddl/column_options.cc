#include "sql/ddl/column_options.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>

#include "sql/parser/options.h"
#include "sql/parser/unread_fields.h"
#include "types/format.h"

namespace walshift::sql::ddl {

bool is_column_option_command(const Node& command) {
  const std::string& type = command["subtype"].get_string();
  return type == "AT_SetOptions" || type == "AT_ResetOptions" || type == "AT_SetStatistics";
}

void apply_column_options(const Node& command, catalog::Column& column, Context& context) {
  // Like n_distinct, it only tunes PostgreSQL's estimates, and has no effect.
  if (command["subtype"].get_string() == "AT_SetStatistics") {
    return mark_fields_read(command);
  }
  const bool is_reset = command["subtype"].get_string() == "AT_ResetOptions";
  for (const Node& option : command["def"]) {
    if (const Node& name_space = option["defnamespace"]) {
      throw Error(sql_state::kInvalidParameterValue, "unrecognized parameter namespace \"{}\"",
                  name_space.get_string());
    }
  }
  for (const auto& [name, argument] : read_options(command["def"])) {
    const bool is_estimate = name == "n_distinct" || name == "n_distinct_inherited";
    if (!is_estimate && name != "reservable") {
      throw Error(sql_state::kInvalidParameterValue, "unrecognized parameter \"{}\"", name);
    }
    if (is_reset && *argument) {
      throw Error(sql_state::kSyntaxError, "RESET must not include values for parameters");
    }
    if (is_estimate) {
      if (double count = 0;
          !is_reset && (!*argument || !absl::SimpleAtod(read_string_option(*argument), &count) ||
                        !(count >= -1))) {
        throw Error(sql_state::kInvalidParameterValue,
                    "option \"{}\" needs a number of at least -1", name);
      }
      continue;
    }
    const std::optional<bool> value =
        *argument ? types::parse_bool(read_string_option(*argument)) : !is_reset;
    if (!value) {
      throw Error(sql_state::kInvalidParameterValue, "invalid value for boolean option \"{}\": {}",
                  name, read_string_option(*argument));
    }
    if (*value) {
      context.require_cluster_version_4("a reservable column");
    }
    column.is_reservable = *value;
  }
}

void check_reservable_columns(const catalog::Table& table) {
  for (const catalog::Column& column : table.columns) {
    if (!column.is_reservable) {
      continue;
    }
    constexpr const char* kHint =
        "Only an integer or numeric column that is in no key or index can be reservable. ALTER "
        "COLUMN ... RESET (reservable) removes the option.";
    if (!types::is_integer_type(column.type.oid) && column.type.oid != types::kNumeric) {
      throw Error(sql_state::kDatatypeMismatch,
                  R"(reservable column "{}" of relation "{}" must have an integer or numeric type)",
                  column.name, table.name)
          .with_hint(kHint);
    }
    if (column.is_generated()) {
      throw Error(sql_state::kInvalidTableDefinition,
                  R"(generated column "{}" of relation "{}" cannot be reservable)", column.name,
                  table.name);
    }
    const auto check_not_member = [&](const auto& numbers, std::string_view kind,
                                      std::string_view name) {
      if (absl::c_linear_search(numbers, column.number)) {
        throw Error(sql_state::kInvalidTableDefinition,
                    R"(column "{}" of relation "{}" cannot be both reservable and in {} "{}")",
                    column.name, table.name, kind, name)
            .with_hint(kHint);
      }
    };
    for (const catalog::Index* index : table.list_indexes()) {
      for (const auto* numbers :
           {&index->columns, &index->expression_columns, &index->included_columns}) {
        check_not_member(*numbers, "index", index->name);
      }
    }
    for (const catalog::ForeignKey& key : table.foreign_keys) {
      check_not_member(key.columns, "foreign key", key.name);
    }
  }
}

}  // namespace walshift::sql::ddl
