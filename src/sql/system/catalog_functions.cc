// The functions that clients call on the rows of the system catalogs.
#include <absl/strings/str_join.h>

#include "sql/binder/deparse.h"
#include "sql/functions/extensions.h"
#include "sql/functions/object_names.h"
#include "sql/functions/registry.h"
#include "sql/system/column_index.h"
#include "sql/system/relation_builder.h"
#include "transaction/inverted_index.h"
#include "types/identifier.h"
#include "types/keywords.h"

namespace walshift::sql::system {
namespace {

using namespace types;

constexpr int kUtf8EncodingId = 6;

Oid get_oid_argument(const FunctionCall& call) { return static_cast<Oid>(call[0].get_integer()); }

catalog::Relation find_relation_argument(const FunctionCall& call) {
  return get_session_catalog(call.session).find_relation(get_oid_argument(call));
}

// The last argument selects the pretty format.
DisplayOptions read_display_options(const FunctionCall& call) {
  return make_display_options(get_session_catalog(call.session), call.session,
                              call.arguments.back().get_bool());
}

std::string format_columns(const catalog::Table& table,
                           const std::vector<catalog::AttributeNumber>& columns) {
  return absl::StrJoin(
      table.get_column_names(columns), ", ",
      [](std::string* output, const std::string& name) { *output += quote_identifier(name); });
}

std::string format_index_key(const catalog::Table& table, const catalog::Index& index,
                             size_t position, const DisplayOptions& options) {
  if (const catalog::AttributeNumber column = index.columns[position]) {
    return quote_identifier(table.get_column(column).name);
  }
  return display_index_key(index.elements[position].expression, table, options);
}

std::string format_included_columns(const catalog::Table& table, const catalog::Index& index) {
  return index.included_columns.empty()
             ? ""
             : fmt::format(" INCLUDE ({})", format_columns(table, index.included_columns));
}

std::string_view format_null_treatment(const catalog::Index& index) {
  return index.are_nulls_distinct ? "" : " NULLS NOT DISTINCT";
}

std::string_view get_method_name(const catalog::Index& index) {
  return index.is_inverted()                           ? "gin"
         : index.method == catalog::IndexMethod::kHash ? "hash"
                                                       : "btree";
}

// Returns what follows a key. It is empty for the default class.
std::string format_operator_class(const catalog::Index& index, const BindEnvironment& environment) {
  if (index.method != catalog::IndexMethod::kGinTrigrams) {
    return index.method == catalog::IndexMethod::kGinPaths ? " jsonb_path_ops" : "";
  }
  // Another session's temporary table does not keep the extension from being dropped.
  const catalog::Schema* schema = find_installed_extension(environment.catalog, "pg_trgm").schema;
  return schema == nullptr || std::ranges::count(environment.search_path, schema->name) > 0
             ? " gin_trgm_ops"
             : fmt::format(" {}.gin_trgm_ops", quote_identifier(schema->name));
}

std::string format_exclusion(const catalog::Table& table, const catalog::Index& index,
                             const DisplayOptions& options) {
  std::vector<std::string> keys;
  for (size_t position = 0; position < index.columns.size(); ++position) {
    keys.push_back(format_index_key(table, index, position, options) +
                   deparse_order(index.get_order(position)) + " WITH =");
  }
  return fmt::format(
      "EXCLUDE USING {} ({}){}{}", get_method_name(index), fmt::join(keys, ", "),
      format_included_columns(table, index),
      index.predicate.empty()
          ? ""
          : fmt::format(" WHERE ({})", display_expressions(index.predicate, &table, options)));
}

Value get_index_definition(const FunctionCall& call) {
  const auto [table, index, sequence] = find_relation_argument(call);
  if (index == nullptr) {
    return {};
  }
  const auto position = static_cast<size_t>(call[1].get_integer());
  if (position == 0) {
    return Value::from_text(format_index_definition(*table, *index, read_display_options(call)));
  }
  if (position <= index->columns.size()) {
    return Value::from_text(
        format_index_key(*table, *index, position - 1, read_display_options(call)));
  }
  const size_t included_index = position - 1 - index->columns.size();
  return Value::from_text(included_index < index->included_columns.size()
                              ? format_columns(*table, {index->included_columns[included_index]})
                              : "");
}

std::string format_action(std::string_view event, catalog::ReferentialAction action) {
  return action == catalog::ReferentialAction::kNoAction
             ? ""
             : fmt::format(" ON {} {}", event, get_action_name(action));
}

std::string format_foreign_key(const catalog::Table& table, const catalog::ForeignKey& key,
                               SessionContext& session) {
  const catalog::Catalog& catalog = get_session_catalog(session);
  const catalog::Table& parent = *catalog.find_table(key.parent_oid);
  return fmt::format(
      "FOREIGN KEY ({}) REFERENCES {}({}){}{}{}{}{}{}{}", format_columns(table, key.columns),
      catalog.format_table_name(parent, session.get_search_path()),
      format_columns(parent, key.parent_columns), key.is_match_full ? " MATCH FULL" : "",
      format_action("UPDATE", key.update_action), format_action("DELETE", key.delete_action),
      key.delete_set_columns.empty()
          ? ""
          : fmt::format(" ({})", format_columns(table, key.delete_set_columns)),
      key.is_deferrable ? " DEFERRABLE" : "",
      key.is_initially_deferred ? " INITIALLY DEFERRED" : "", key.is_validated ? "" : " NOT VALID");
}

Value find_not_null_definition(const catalog::Catalog& catalog, Oid oid) {
  const auto [table_oid, number] = ColumnIndex::get_for_catalog(catalog)->find_column(oid);
  if (table_oid == kInvalidOid) {
    return {};
  }
  const catalog::Column& column = catalog.find_table(table_oid)->get_column(number);
  return make_nullable(column.is_not_null, "NOT NULL " + quote_identifier(column.name));
}

Value find_domain_check_definition(const FunctionCall& call) {
  for (const auto& [oid, domain] : get_session_catalog(call.session).get_domains()) {
    if (const auto check = std::ranges::find(domain->checks, get_oid_argument(call),
                                             &catalog::CheckConstraint::oid);
        check != domain->checks.end()) {
      const catalog::Table table = domain->make_value_table();
      return Value::from_text(
          fmt::format("CHECK ({})",
                      display_expressions(check->expression, &table, read_display_options(call))));
    }
  }
  return {};
}

Value get_constraint_definition(const FunctionCall& call) {
  const Oid oid = get_oid_argument(call);
  const auto [table, index, sequence] =
      get_session_catalog(call.session).find_constraint_owner(oid);
  if (table == nullptr) {
    const Value definition = find_domain_check_definition(call);
    return definition.is_null() ? find_not_null_definition(get_session_catalog(call.session), oid)
                                : definition;
  }
  if (index != nullptr && index->is_exclusion) {
    return Value::from_text(format_exclusion(*table, *index, read_display_options(call)));
  }
  if (index != nullptr) {
    return Value::from_text(
        fmt::format("{}{} ({}){}", index->is_primary_key() ? "PRIMARY KEY" : "UNIQUE",
                    format_null_treatment(*index), format_columns(*table, index->columns),
                    format_included_columns(*table, *index)));
  }
  const auto key = std::ranges::find(table->foreign_keys, oid, &catalog::ForeignKey::oid);
  if (key != table->foreign_keys.end()) {
    return Value::from_text(format_foreign_key(*table, *key, call.session));
  }
  const auto trigger = std::ranges::find(table->triggers, oid, &catalog::Trigger::constraint_oid);
  if (trigger != table->triggers.end()) {
    return Value::from_text(
        fmt::format("TRIGGER{}{}", trigger->is_deferrable ? " DEFERRABLE" : "",
                    trigger->is_initially_deferred ? " INITIALLY DEFERRED" : ""));
  }
  const auto check = std::ranges::find(table->checks, oid, &catalog::CheckConstraint::oid);
  if (check == table->checks.end()) {
    return {};
  }
  return Value::from_text(fmt::format(
      "CHECK ({}){}", display_expressions(check->expression, table, read_display_options(call)),
      check->is_validated ? "" : " NOT VALID"));
}

Value get_view_definition(const FunctionCall& call) {
  const catalog::Table* table = find_relation_argument(call).table;
  if (table == nullptr || !table->is_view()) {
    return {};
  }
  const std::optional<std::string> text = display_view(*table, read_display_options(call));
  if (!text) {
    throw_unsupported(
        fmt::format("showing view \"{}\" after the names in its query have changed", table->name));
  }
  return Value::from_text(*text);
}

Value get_replica_identity_index(const FunctionCall& call) {
  const catalog::Relation relation = find_relation_argument(call);
  const catalog::Index* index =
      relation.is_table() ? relation.table->find_replica_identity_index() : nullptr;
  return index == nullptr ? Value() : Value::from_integer(index->oid);
}

Value get_serial_sequence(const FunctionCall& call) {
  const Oid table_oid =
      CatalogNameResolver(call.session).resolve_object_name(kRegclass, call[0].get_text());
  const catalog::Catalog& catalog = get_session_catalog(call.session);
  const catalog::Table* table = catalog.find_table(table_oid);
  const catalog::Column* column =
      table == nullptr ? nullptr : table->find_column(call[1].get_text());
  if (column == nullptr) {
    throw Error(sql_state::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                call[1].get_text(), call[0].get_text());
  }
  if (const catalog::Sequence* sequence = catalog.find_sequence(
          ColumnIndex::get_for_catalog(catalog)->find_owned_sequence(table_oid, column->number))) {
    return Value::from_text(catalog.format_qualified_name(sequence->schema_oid, sequence->name));
  }
  return {};
}

// The text of a regclass or regtype is qualified exactly if the object is not visible.
template <Oid kAliasType>
Value is_object_visible(const FunctionCall& call) {
  const auto name = CatalogNameResolver(call.session)
                        .find_object_name(kAliasType, kAliasType == kRegtype
                                                          ? get_scalar_type(get_oid_argument(call))
                                                          : get_oid_argument(call));
  return name ? Value::from_bool(split_identifiers(*name).size() == 1) : Value();
}

Value find_object_by_name(const FunctionCall& call) {
  try {
    return parse_text(call[0].get_text(), call.result_type, call.session.get_format_options());
  } catch (const Error& error) {
    for (const SqlState state :
         {sql_state::kUndefinedTable, sql_state::kUndefinedObject, sql_state::kInvalidSchemaName,
          sql_state::kUndefinedFunction, sql_state::kAmbiguousFunction}) {
      if (error.get_state() == state) {
        return {};
      }
    }
    throw;
  }
}

RowGenerator generate_keywords(const FunctionCall& /*call*/) {
  static const std::map<KeywordCategory, std::string_view> kDescriptions = {
      {KeywordCategory::kUnreserved, "unreserved"},
      {KeywordCategory::kColumnName, "unreserved (cannot be function or type name)"},
      {KeywordCategory::kTypeOrFunctionName, "reserved (can be function or type name)"},
      {KeywordCategory::kReserved, "reserved"}};
  std::vector<Row> rows;
  for (const auto& [word, keyword] : get_keywords()) {
    rows.push_back({Value::from_text(word),
                    parse_text(std::string(1, static_cast<char>(keyword.category)), kChar),
                    Value::from_bool(keyword.is_bare_label),
                    Value::from_text(kDescriptions.at(keyword.category)),
                    Value::from_text(keyword.is_bare_label ? "can be bare label" : "requires AS")});
  }
  return make_row_generator(std::move(rows));
}

Value format_vector_types(const FunctionCall& call) {
  const catalog::Catalog& catalog = get_session_catalog(call.session);
  std::vector<std::string> names;
  for (const Value& element : call[0].get_array().elements) {
    const auto oid = static_cast<Oid>(element.is_null() ? 0 : element.get_integer());
    const bool exists = is_user_type(oid) ? catalog.find_type_schema(oid) != kInvalidOid
                                          : find_type(oid) != nullptr;
    names.push_back(exists               ? catalog.format_type(oid, call.session.get_search_path())
                    : oid == kInvalidOid ? "-"
                                         : "???");
  }
  return Value::from_text(absl::StrJoin(names, ", "));
}

RowGenerator generate_options(const FunctionCall& call) {
  std::vector<Row> rows;
  for (const Value& option : call[0].get_array().elements) {
    if (option.is_null()) {
      throw Error(sql_state::kNullValueNotAllowed, "an array of options must not contain NULL");
    }
    const std::string_view text = option.get_text();
    const size_t separator = text.find('=');
    rows.push_back({Value::from_text(text.substr(0, separator)),
                    make_nullable(separator != text.npos, text.substr(separator + 1))});
  }
  return make_row_generator(std::move(rows));
}

}  // namespace

std::string_view get_action_name(catalog::ReferentialAction action) {
  using Action = catalog::ReferentialAction;
  static const std::map<Action, std::string_view> names = {{Action::kNoAction, "NO ACTION"},
                                                           {Action::kRestrict, "RESTRICT"},
                                                           {Action::kCascade, "CASCADE"},
                                                           {Action::kSetNull, "SET NULL"},
                                                           {Action::kSetDefault, "SET DEFAULT"}};
  return names.at(action);
}

std::string format_index_definition(const catalog::Table& table, const catalog::Index& index,
                                    const DisplayOptions& options) {
  const catalog::Catalog& catalog = options.environment.catalog;
  std::vector<std::string> keys;
  for (size_t position = 0; position < index.columns.size(); ++position) {
    keys.push_back(format_index_key(table, index, position, options) +
                   (transaction::has_tokens(table, index, position)
                        ? format_operator_class(index, options.environment)
                        : "") +
                   deparse_order(index.get_order(position)));
  }
  return fmt::format(
      "CREATE {}INDEX {} ON {}{} USING {} ({}){}{}{}{}", index.is_unique_key() ? "UNIQUE " : "",
      quote_identifier(index.name), table.is_partitioned() ? "ONLY " : "",
      catalog.format_table_name(table, options.is_pretty ? options.environment.search_path
                                                         : std::span<const std::string>()),
      get_method_name(index), fmt::join(keys, ", "), format_included_columns(table, index),
      format_null_treatment(index), index.predicate.empty() ? "" : " WHERE ",
      display_expressions(index.predicate, &table, options));
}

void add_catalog_functions(FunctionRegistry& registry) {
  const auto add_stable = [&](const char* name, std::vector<FunctionParameter> parameters,
                              Oid result_type, Value (*evaluate)(const FunctionCall&)) {
    registry.add_scalar(name, std::move(parameters), result_type, evaluate, Volatility::kStable);
  };
  const FunctionParameter is_pretty(kBool, "", Value::from_bool(false));
  // A pg_node_tree value is SQL text.
  add_stable("pg_get_expr", {kPgNodeTree, kOid, is_pretty}, kText, [](const FunctionCall& call) {
    return Value::from_text(display_expressions(
        call[0].get_text(),
        get_session_catalog(call.session).find_table(static_cast<Oid>(call[1].get_integer())),
        read_display_options(call)));
  });
  add_stable("pg_get_indexdef", {kOid, {kInt4, "", Value::from_integer(0)}, is_pretty}, kText,
             get_index_definition);
  add_stable("pg_get_viewdef", {kRegclass, is_pretty}, kText, get_view_definition);
  add_stable("pg_get_constraintdef", {kOid, is_pretty}, kText, get_constraint_definition);
  add_stable("pg_get_replica_identity_index", {kRegclass}, kRegclass, get_replica_identity_index);
  add_stable("pg_get_serial_sequence", {kText, kText}, kText, get_serial_sequence);
  add_stable("pg_table_is_visible", {kOid}, kBool, is_object_visible<kRegclass>);
  add_stable("to_regclass", {kText}, kRegclass, find_object_by_name);
  add_stable("to_regproc", {kText}, kRegproc, find_object_by_name);
  add_stable("to_regprocedure", {kText}, kRegprocedure, find_object_by_name);
  add_stable("to_regtype", {kText}, kRegtype, find_object_by_name);
  add_stable("to_regnamespace", {kText}, kRegnamespace, find_object_by_name);
  add_stable("pg_type_is_visible", {kOid}, kBool, [](const FunctionCall& call) {
    const Oid oid = get_oid_argument(call);
    return is_user_type(oid) ? is_object_visible<kRegtype>(call)
                             : make_nullable(find_type(oid) != nullptr, true);
  });
  add_stable("pg_collation_is_visible", {kOid}, kBool, [](const FunctionCall& call) {
    return make_nullable(
        std::ranges::count(kCollations, get_oid_argument(call), &CollationInfo::oid) > 0, true);
  });
  add_stable("pg_relation_is_publishable", {kRegclass}, kBool, [](const FunctionCall& call) {
    return Value::from_bool(find_relation_argument(call).is_table());
  });
  add_stable("pg_encoding_to_char", {kInt4}, kName, [](const FunctionCall& call) {
    return Value::from_text(call[0].get_integer() == kUtf8EncodingId ? "UTF8" : "");
  });
  add_stable("oidvectortypes", {kOidVector}, kText, format_vector_types);
  registry.add_function({.name = "pg_get_keywords",
                         .output_columns = {{"word", kText},
                                            {"catcode", kChar},
                                            {"barelabel", kBool},
                                            {"catdesc", kText},
                                            {"baredesc", kText}},
                         .generate = generate_keywords});
  registry.add_function({.name = "pg_options_to_table",
                         .parameters = {kTextArray},
                         .output_columns = {{"option_name", kText}, {"option_value", kText}},
                         .generate = generate_options});
}

}  // namespace walshift::sql::system
