#include <absl/strings/str_replace.h>

#include "sql/binder/deparse.h"
#include "sql/ddl/access_statements.h"
#include "sql/ddl/parameter_defaults.h"
#include "sql/ddl/statements.h"
#include "sql/parser/options.h"
#include "transaction/counters.h"
#include "types/format.h"
#include "types/identifier.h"

namespace walshift::sql::ddl {
namespace {

using Options = std::map<std::string, const Node*>;

int64_t get_type_maximum(Oid type) {
  if (!types::is_integer_type(type)) {
    throw Error(sql_state::kInvalidParameterValue,
                "sequence type must be smallint, integer, or bigint");
  }
  return INT64_MAX >> (64 - 8 * types::get_type_info(type).length);
}

int64_t get_type_minimum(Oid type) { return -get_type_maximum(type) - 1; }

void set_type(catalog::Sequence& sequence, Oid type) {
  const int64_t maximum = get_type_maximum(type);
  if (sequence.maximum_value == get_type_maximum(sequence.type_oid)) {
    sequence.maximum_value = maximum;
  }
  if (sequence.minimum_value == get_type_minimum(sequence.type_oid)) {
    sequence.minimum_value = get_type_minimum(type);
  }
  sequence.type_oid = type;
}

void set_owner(catalog::Sequence& sequence, std::vector<std::string> names, Context& context) {
  if (const catalog::Table* owner = context.get_catalog().find_table(sequence.owner_table_oid);
      owner != nullptr && sequence.owner_column <= std::ssize(owner->columns) &&
      owner->get_column(sequence.owner_column).identity != catalog::Identity::kNone &&
      owner->get_column(sequence.owner_column).default_expression ==
          format_sequence_reference(sequence, context.get_catalog())) {
    throw Error(sql_state::kFeatureNotSupported,
                "cannot change ownership of identity sequence \"{}\"", sequence.name);
  }
  const std::string column_name = names.back();
  names.pop_back();
  if (names.empty()) {
    if (column_name != "none") {
      throw Error(sql_state::kSyntaxError, "invalid OWNED BY option")
          .with_hint("Specify OWNED BY table.column or OWNED BY NONE.");
    }
    sequence.owner_table_oid = kInvalidOid;
    sequence.owner_column = 0;
    return;
  }
  const catalog::Table& table =
      *context
           .open_relation(make_qualified_name(names), RelationKind::kTable, LockMode::kAccessShare)
           .table;
  const catalog::Catalog& catalog = context.get_catalog();
  const bool is_new = catalog.find_sequence(sequence.oid) == nullptr;
  if (get_owner_oid(catalog, table.oid) !=
      (is_new ? context.get_session().get_role_oid() : get_owner_oid(catalog, sequence.oid))) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "sequence must have same owner as table it is linked to");
  }
  if (table.schema_oid != sequence.schema_oid) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "sequence must be in same schema as table it is linked to");
  }
  sequence.owner_table_oid = table.oid;
  sequence.owner_column = require_column(table, column_name).number;
}

// A new sequence gets the default of each omitted option; an existing one keeps its value.
void apply_options(catalog::Sequence& sequence, const Options& options, bool is_new,
                   Context& context) {
  for (const auto& [name, argument] : options) {
    if (name == "as") {
      set_type(sequence, resolve_type_name(*argument, context.make_bind_environment()).oid);
    } else if (name == "owned_by") {
      set_owner(sequence, argument->get_strings(), context);
    } else if ((name == "cycle" && argument->get_boolean()) || name == "sequence_name") {
      throw_unsupported(name == "cycle" ? "CYCLE" : "SEQUENCE NAME");
    }
  }
  const auto assign_option = [&](const std::string& name, int64_t& field, int64_t default_value) {
    const auto option = options.find(name);
    if (option != options.end() && *option->second) {
      field = types::parse_text(read_string_option(*option->second), types::kInt8).get_integer();
    } else if (option != options.end() || is_new) {
      field = default_value;
    }
  };
  // Only validated, because all sessions share one counter.
  int64_t cache_size = 1;
  assign_option("cache", cache_size, 1);
  if (cache_size <= 0) {
    throw Error(sql_state::kInvalidParameterValue, "CACHE ({}) must be greater than zero",
                cache_size);
  }
  assign_option("increment", sequence.increment, 1);
  const bool is_ascending = sequence.increment > 0;
  assign_option("minvalue", sequence.minimum_value,
                is_ascending ? 1 : get_type_minimum(sequence.type_oid));
  assign_option("maxvalue", sequence.maximum_value,
                is_ascending ? get_type_maximum(sequence.type_oid) : -1);
  assign_option("start", sequence.start_value,
                is_ascending ? sequence.minimum_value : sequence.maximum_value);
  assign_option("restart", sequence.first_value, sequence.start_value);
  if (is_new || options.contains("restart")) {
    sequence.counter_id = context.allocate_oid();
  } else {
    // first_value matters only if the counter was never used.
    sequence.first_value =
        std::max(sequence.minimum_value, std::min(sequence.first_value, sequence.maximum_value));
  }
}

// Validates `sequence` and stores it. Unless `keeps_counter`, an altered sequence continues on a
// copy of its counter, which a rollback discards.
void store_sequence(catalog::Sequence sequence, Context& context, bool keeps_counter = false) {
  const auto check_range = [](std::string_view name, int64_t value, int64_t minimum,
                              int64_t maximum) {
    if (value < minimum || value > maximum) {
      throw Error(sql_state::kInvalidParameterValue, "{} ({}) must be between {} and {}", name,
                  value, minimum, maximum);
    }
  };
  if (sequence.increment == 0) {
    throw Error(sql_state::kInvalidParameterValue, "INCREMENT must not be zero");
  }
  const int64_t type_minimum = get_type_minimum(sequence.type_oid);
  check_range("MAXVALUE", sequence.maximum_value, type_minimum + 1,
              get_type_maximum(sequence.type_oid));
  check_range("MINVALUE", sequence.minimum_value, type_minimum, sequence.maximum_value - 1);
  check_range("START value", sequence.start_value, sequence.minimum_value, sequence.maximum_value);
  check_range("RESTART value", sequence.first_value, sequence.minimum_value,
              sequence.maximum_value);
  if (const catalog::Sequence* original = context.get_catalog().find_sequence(sequence.oid);
      original != nullptr && original->counter_id == sequence.counter_id) {
    check_range("current value",
                context.get_transaction().get_sequences().read_position(*original).value,
                sequence.minimum_value, sequence.maximum_value);
    if (!keeps_counter) {
      sequence.counter_id = context.allocate_oid();
      context.get_transaction().get_sequences().copy_position(*original, sequence);
    }
  }
  context.put_object(std::move(sequence));
}

std::string reserve_sequence_name(const Node& names, const catalog::Table& table,
                                  Context& context) {
  const QualifiedName name = make_qualified_name(names.get_strings());
  if (!name.schema_name.empty() && context.open_creation_schema(name) != table.schema_oid) {
    throw_unsupported("SEQUENCE NAME in another schema than the table's");
  }
  if (name.name == table.name) {
    throw Error(sql_state::kDuplicateTable, "relation \"{}\" already exists", name.name);
  }
  context.reserve_relation_name(table.schema_oid, name.name);
  return name.name;
}

// Collects, for each sequence function in `node` that takes a regclass constant, the text that
// names its sequence fully. A name of type text is instead resolved by each call.
void collect_sequence_calls(const Node& node, Context& context,
                            std::map<std::string, std::string>& replacements) {
  for (const Node& child : node) {
    collect_sequence_calls(child, context, replacements);
  }
  const std::string name = node.has_type("FuncCall") ? node["funcname"].get_strings().back() : "";
  if (name != "nextval" && name != "currval" && name != "setval") {
    return;
  }
  const Node& argument = node["args"].at(0);
  const bool is_regclass_cast =
      argument.has_type("TypeCast") &&
      resolve_type_name(argument["typeName"], context.make_bind_environment()) == types::kRegclass;
  const Node& constant = is_regclass_cast ? argument["arg"] : argument;
  if (constant["sval"]) {
    const auto names = types::split_identifiers(constant["sval"]["sval"].get_string());
    const catalog::Relation relation =
        context.open_relation(make_qualified_name(names), RelationKind::kSequence,
                              LockMode::kAccessShare, false, privilege::kNone);
    replacements[fmt::format("{}({}", fmt::join(node["funcname"].get_strings(), "."),
                             deparse_definition(argument, {}, context.make_bind_environment()))] =
        name + '(' + format_sequence_constant(*relation.sequence, context.get_catalog());
  }
}

}  // namespace

std::string format_sequence_constant(const catalog::Sequence& sequence,
                                     const catalog::Catalog& catalog) {
  return types::quote_literal(catalog.format_qualified_name(sequence.schema_oid, sequence.name)) +
         "::regclass";
}

std::string format_sequence_reference(const catalog::Sequence& sequence,
                                      const catalog::Catalog& catalog) {
  return fmt::format("nextval({})", format_sequence_constant(sequence, catalog));
}

void edit_dependent_defaults(
    const catalog::Sequence& sequence, Context& context,
    const std::function<void(const catalog::Table&, catalog::Column&)>& edit) {
  const std::string constant = format_sequence_constant(sequence, context.get_catalog());
  const auto is_dependent = [&](const catalog::Column& column) {
    return column.default_expression.find(constant) != std::string::npos;
  };
  for (const auto& [oid, unlocked_table] : context.get_catalog().list_tables()) {
    if (std::ranges::none_of(unlocked_table->columns, is_dependent)) {
      continue;
    }
    context.lock_relation(oid, LockMode::kAccessExclusive);
    if (const catalog::Table* locked_table = context.get_catalog().find_table(oid)) {
      catalog::Table table = *locked_table;
      for (catalog::Column& column : table.columns) {
        if (is_dependent(column)) {
          edit(table, column);
        }
      }
      context.put_object(std::move(table));
    }
  }
}

void rename_sequence(catalog::Sequence sequence, const std::string& new_name, Context& context) {
  context.reserve_relation_name(sequence.schema_oid, new_name);
  const catalog::Sequence original = sequence;
  sequence.name = new_name;
  const std::string old_constant = format_sequence_constant(original, context.get_catalog());
  const std::string new_constant = format_sequence_constant(sequence, context.get_catalog());
  const auto replace_name = [&](std::string& text) {
    absl::StrReplaceAll({{old_constant, new_constant}}, &text);
  };
  edit_parameter_defaults(
      context, [&](const std::string& text) { return text.find(old_constant) != text.npos; },
      replace_name);
  edit_dependent_defaults(original, context, [&](const catalog::Table&, catalog::Column& column) {
    replace_name(column.default_expression);
  });
  context.put_object(std::move(sequence));
}

std::string format_default(const Node& expression, Context& context) {
  std::map<std::string, std::string> replacements;
  collect_sequence_calls(expression, context, replacements);
  return absl::StrReplaceAll(deparse_definition(expression, {}, context.make_bind_environment()),
                             replacements);
}

std::string create_column_sequence(const catalog::Table& table, const catalog::Column& column,
                                   const Node& options, Context& context) {
  Options arguments = read_options(options);
  const auto name_option = arguments.extract("sequence_name");
  catalog::Sequence sequence{
      .oid = context.allocate_oid(),
      .schema_oid = table.schema_oid,
      .name = name_option ? reserve_sequence_name(*name_option.mapped(), table, context)
                          : context.generate_relation_name(table, column.name, "seq"),
      .type_oid = column.type.oid,
      .owner_table_oid = table.oid,
      .owner_column = column.number};
  apply_options(sequence, arguments, true, context);
  store_sequence(sequence, context);
  if (context.get_catalog().find_table(table.oid) != nullptr) {
    initialize_access(sequence.oid, get_owner_oid(context.get_catalog(), table.oid), context);
  }
  return format_sequence_reference(sequence, context.get_catalog());
}

std::vector<catalog::Sequence> open_owned_sequences(Oid table_oid, catalog::AttributeNumber column,
                                                    Context& context) {
  const auto is_owned = [&](const catalog::Sequence* sequence) {
    return sequence != nullptr && sequence->owner_table_oid == table_oid &&
           (column == 0 || sequence->owner_column == column);
  };
  std::vector<catalog::Sequence> sequences;
  for (const auto& [oid, unlocked_sequence] : context.get_catalog().list_sequences()) {
    if (is_owned(unlocked_sequence.get())) {
      context.lock_relation(oid, LockMode::kAccessExclusive);
      if (const catalog::Sequence* sequence = context.get_catalog().find_sequence(oid);
          is_owned(sequence)) {
        sequences.push_back(*sequence);
      }
    }
  }
  return sequences;
}

void change_sequence_type(const catalog::Sequence& sequence, Oid type_oid, Context& context) {
  catalog::Sequence altered = sequence;
  set_type(altered, type_oid);
  store_sequence(std::move(altered), context);
}

std::string execute_create_sequence(const Node& statement, Context& context) {
  // pg_dump declares the sequences of an unlogged table so. No sequence is decoded.
  if (statement["sequence"]["relpersistence"].get_string() != "u") {
    require_permanent_relation(statement["sequence"]);
  }
  const QualifiedName name = read_range_variable(statement["sequence"]);
  const Oid schema_oid = context.open_creation_schema(name);
  if (context.reserve_relation_name(schema_oid, name.name,
                                    statement["if_not_exists"].get_boolean())) {
    catalog::Sequence sequence{.oid = context.allocate_oid(),
                               .schema_oid = schema_oid,
                               .name = name.name,
                               .type_oid = types::kInt8};
    apply_options(sequence, read_options(statement["options"]), true, context);
    store_sequence(std::move(sequence), context);
  }
  return "CREATE SEQUENCE";
}

void alter_sequence(catalog::Sequence sequence, const Node& options, Context& context) {
  const Options arguments = read_options(options);
  apply_options(sequence, arguments, false, context);
  store_sequence(std::move(sequence), context,
                 /*keeps_counter=*/arguments.size() ==
                     arguments.count("owned_by") + arguments.count("generated"));
}

std::string execute_alter_sequence(const Node& statement, Context& context) {
  if (const catalog::Relation relation = context.open_relation(
          read_range_variable(statement["sequence"]), RelationKind::kSequence,
          LockMode::kShareRowExclusive, statement["missing_ok"].get_boolean())) {
    alter_sequence(*relation.sequence, statement["options"], context);
  }
  return "ALTER SEQUENCE";
}

}  // namespace walshift::sql::ddl
