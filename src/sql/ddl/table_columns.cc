#include <absl/algorithm/container.h>

#include <set>

#include "sql/binder/collation.h"
#include "sql/binder/column_name.h"
#include "sql/binder/deparse.h"
#include "sql/binder/domain_binder.h"
#include "sql/ddl/column_options.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/time_literals.h"
#include "sql/ddl/trigger.h"
#include "sql/ddl/vector_types.h"
#include "sql/ddl/view.h"
#include "sql/parser/parser.h"
#include "types/cast.h"
#include "types/identifier.h"
#include "types/typmod.h"

namespace walshift::sql::ddl {
namespace {

constexpr size_t kMaxColumnCount = 1600;

// Returns the integer type that `type_name` stands for if it is a serial type.
std::optional<Oid> find_serial_type(const Node& type_name) {
  static const std::map<std::string, Oid> serial_types = {
      {"smallserial", types::kInt2}, {"serial2", types::kInt2},   {"serial", types::kInt4},
      {"serial4", types::kInt4},     {"bigserial", types::kInt8}, {"serial8", types::kInt8}};
  const auto match = serial_types.find(type_name["names"].at(0).get_string());
  if (match == serial_types.end() || type_name["names"].size() != 1) {
    return std::nullopt;
  }
  reject_fields(type_name,
                {{"arrayBounds", "array of serial"}, {"typmods", "a modifier of serial"}});
  return match->second;
}

types::Type resolve_column_type(std::string_view column_name, const Node& definition,
                                Context& context) {
  reject_fields(definition, {{"compression", "COMPRESSION"}, {"fdwoptions", "column OPTIONS"}});
  reject_fields(definition["typeName"], {{"setof", "a SETOF column"}});
  if (const std::optional<Oid> serial_type = find_serial_type(definition["typeName"]);
      serial_type && definition["colname"]) {
    return *serial_type;
  }
  if (const catalog::Domain* domain =
          find_named_domain(definition["typeName"], context.make_bind_environment())) {
    return domain->value.type;
  }
  const types::Type type =
      resolve_type_name(definition["typeName"], context.make_bind_environment());
  check_column_type(column_name, type);
  return type;
}

Oid find_domain_oid(const Node& definition, Context& context) {
  const catalog::Domain* domain =
      find_named_domain(definition["typeName"], context.make_bind_environment());
  return domain != nullptr ? domain->oid : kInvalidOid;
}

types::Collation resolve_column_collation(const Node& definition, Oid type, Context& context) {
  return resolve_collation(definition["collClause"]["collname"], type,
                           context.make_bind_environment());
}

// True if the typmod of `target` changes no value that fits that of `source`.
bool has_wider_typmod(types::Type source, types::Type target) {
  if (target.typmod == types::kNoTypmod || source.typmod == types::kNoTypmod) {
    constexpr int32_t kMaxTimePrecision = 6;
    return target.typmod == types::kNoTypmod ||
           (target.typmod == kMaxTimePrecision && target.oid != types::kVarchar &&
            target.oid != types::kNumeric);
  }
  return target.oid != types::kNumeric
             ? target.typmod >= source.typmod
             : types::get_numeric_scale(target.typmod) == types::get_numeric_scale(source.typmod) &&
                   types::get_numeric_precision(target.typmod) >=
                       types::get_numeric_precision(source.typmod);
}

// True if the stored rows and keys of a column of type `source` are also valid for `target`.
bool keeps_stored_values(types::Type source, types::Type target, const types::TimeZone& zone) {
  const auto is_timestamp = [](Oid type) {
    return type == types::kTimestamp || type == types::kTimestamptz;
  };
  const bool differs_in_typmod =
      source.oid == target.oid
          ? source.oid == types::kVarchar || source.oid == types::kNumeric ||
                source.oid == types::kTime || is_timestamp(source.oid)
          : is_timestamp(source.oid) && is_timestamp(target.oid) && zone.is_utc();
  return differs_in_typmod ? has_wider_typmod(source, target)
                           : types::is_identity_cast(source, target) &&
                                 types::have_same_encoding(source.oid, target.oid);
}

// True if `expression`, which may be absent, only casts the column `name` to its new `type`, as in
// the migrations that frameworks generate.
bool is_plain_conversion(const Node& expression, const std::string& name, types::Type type,
                         Context& context) {
  if (expression.has_type("TypeCast")) {
    return resolve_type_name(expression["typeName"], context.make_bind_environment()) == type &&
           is_plain_conversion(expression["arg"], name, type, context);
  }
  return !expression || (expression.has_type("ColumnRef") && expression["fields"].size() == 1 &&
                         derive_column_name(expression) == name);
}

// True if the column list or the row filter that `publication` has for the table names the column.
bool references_column(const catalog::Publication& publication, Oid table_oid,
                       catalog::AttributeNumber number) {
  const catalog::PublicationTable* entry = publication.find_table(table_oid);
  return entry != nullptr && (absl::c_linear_search(entry->columns, number) ||
                              absl::c_linear_search(entry->row_filter_columns, number));
}

Error make_duplicate_column_error(const catalog::Table& table, std::string_view name) {
  return {sql_state::kDuplicateColumn, "column \"{}\" of relation \"{}\" already exists", name,
          table.name};
}

}  // namespace

// In a column definition, each clause about deferral is a node that follows its constraint.
void check_deferral_clauses(const Node& constraints) {
  std::set<std::string_view> types;  // Of the current constraint and its clauses.
  for (const Node& constraint : constraints) {
    const std::string& type = constraint["contype"].get_string();
    if (!type.starts_with("CONSTR_ATTR")) {
      types.clear();
    }
    types.insert(type);
    if (type.starts_with("CONSTR_ATTR_DEFERR") && !types.contains("CONSTR_FOREIGN")) {
      throw_unsupported("DEFERRABLE for a constraint other than a foreign key");
    }
    if (types.contains("CONSTR_ATTR_DEFERRED") && types.contains("CONSTR_ATTR_NOT_DEFERRABLE")) {
      throw Error(sql_state::kSyntaxError,
                  "constraint declared INITIALLY DEFERRED must be DEFERRABLE");
    }
  }
}

void check_column_type(std::string_view column_name, types::Type type) {
  const Oid base_type = types::get_scalar_type(type.oid);
  const types::Category category = types::get_type_info(base_type).category;
  if (category == types::Category::kPseudo || category == types::Category::kUnknown) {
    throw Error(sql_state::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}", column_name,
                types::format_type(type));
  }
  // An OID alias's text depends on the current catalog, which a decoder of older WAL cannot use.
  // A node of format 1 cannot read the other two.
  if (types::is_row_type(base_type)) {
    throw_unsupported("a column of a row type or composite type");
  }
  if (types::is_oid_alias_type(base_type) || base_type == types::kTid ||
      base_type == types::kPgSnapshot) {
    throw_unsupported(fmt::format("a column of type {}", types::format_type(type)));
  }
}

void check_column_names(const catalog::Table& table) {
  for (const catalog::Column& column : table.columns) {
    if (is_system_column_name(column.name)) {
      throw Error(sql_state::kDuplicateColumn,
                  "column name \"{}\" conflicts with a system column name", column.name);
    }
  }
}

catalog::AttributeNumber get_next_column_number(const std::vector<catalog::Column>& columns) {
  if (columns.size() == kMaxColumnCount) {
    throw Error(sql_state::kTooManyColumns, "tables can have at most {} columns", kMaxColumnCount);
  }
  return static_cast<catalog::AttributeNumber>(columns.size() + 1);
}

catalog::Column& TableEditor::get_mutable_column(std::string_view name) {
  return table_.columns[require_column(table_, name).number - 1];
}

void TableEditor::check_not_identity(const catalog::Column& column) const {
  if (column.identity != catalog::Identity::kNone) {
    throw Error(sql_state::kSyntaxError, "column \"{}\" of relation \"{}\" is an identity column",
                column.name, table_.name);
  }
}

StandaloneExpression TableEditor::bind_default(catalog::Column& column) {
  std::string& text = column.default_expression;
  StandaloneExpression bound =
      bind_default_expression(*parse_expression(text), column, context_.make_bind_environment());
  check_routine_schemas(bound, context_.get_session());
  text = resolve_time_literals(text, bound.expression, context_.get_session());
  return bound;
}

std::vector<const Node*> TableEditor::add_column(const Node& definition, bool is_duplicate_ok) {
  const std::string& name = definition["colname"].get_string();
  if (table_.find_column(name) != nullptr) {
    context_.throw_or_send_notice(is_duplicate_ok, make_duplicate_column_error(table_, name));
    return {};
  }
  catalog::Column column{name, get_next_column_number(table_.columns),
                         resolve_column_type(name, definition, context_)};
  column.collation = resolve_column_collation(definition, column.type.oid, context_);
  const auto check_no_default = [&] {
    if (!column.default_expression.empty() || column.is_generated()) {
      throw Error(sql_state::kSyntaxError,
                  "multiple default values specified for column \"{}\" of table \"{}\"", name,
                  table_.name);
    }
  };
  const auto set_default = [&](std::string expression) {
    check_no_default();
    column.default_expression = std::move(expression);
  };
  const auto add_sequence = [&](const Node& options) {
    set_default(create_column_sequence(table_, column, options, context_));
    column.is_not_null = true;
  };
  if (find_serial_type(definition["typeName"])) {
    add_sequence(Node());
  }

  bool is_declared_nullable = false;
  std::vector<const Node*> table_constraints;
  check_deferral_clauses(definition["constraints"]);
  for (const Node& constraint : definition["constraints"]) {
    const std::string& type = constraint["contype"].get_string();
    if (type == "CONSTR_NULL") {
      is_declared_nullable = true;
    } else if (type == "CONSTR_NOTNULL") {
      column.is_not_null = true;
    } else if (type == "CONSTR_DEFAULT") {
      set_default(format_default(constraint["raw_expr"], context_));
    } else if (type == "CONSTR_IDENTITY") {
      column.identity =
          static_cast<catalog::Identity>(constraint["generated_when"].get_string()[0]);
      add_sequence(constraint["options"]);
    } else if (type == "CONSTR_GENERATED") {
      check_no_default();
      new_generation_expressions_[column.number] = &constraint["raw_expr"];
      column.generation_expression =
          deparse_expression(constraint["raw_expr"], context_.make_bind_environment());
    } else if (type != "CONSTR_ATTR_NOT_DEFERRABLE" && type != "CONSTR_ATTR_IMMEDIATE") {
      table_constraints.push_back(&constraint);
    }
  }
  if (is_declared_nullable && column.is_not_null) {
    throw Error(sql_state::kSyntaxError,
                "conflicting NULL/NOT NULL declarations for column \"{}\" of table \"{}\"", name,
                table_.name);
  }
  column.domain_oid = find_domain_oid(definition, context_);
  add_domain_constraints(column);
  if (!column.default_expression.empty()) {
    conversions_.push_back({column.number, bind_default(column)});
    needs_rewrite_ |= is_volatile(conversions_.back().expression.expression);
  }
  table_.columns.push_back(std::move(column));
  return table_constraints;
}

void TableEditor::remove_null_default(catalog::Column& column) {
  if (column.default_expression.empty()) {
    return;
  }
  const auto root = parse_expression(column.default_expression);
  if ((root->has_type("TypeCast") ? (*root)["arg"] : *root)["isnull"].get_boolean()) {
    column.default_expression.clear();
  }
}

void TableEditor::drop_column_sequences(catalog::AttributeNumber number, bool is_cascade,
                                        std::string_view default_expression) {
  context_.put_object(table_);
  drop_owned_sequences(table_.oid, number, is_cascade, context_, default_expression);
  table_ = *context_.get_catalog().find_table(table_.oid);
}

void TableEditor::drop_column(const std::string& name, bool is_missing_ok, bool is_cascade) {
  if (table_.find_column(name) == nullptr) {
    context_.throw_or_send_notice(is_missing_ok, make_missing_column_error(table_, name));
    return;
  }
  const catalog::AttributeNumber number = require_column(table_, name).number;
  check_not_partition_key(table_.get_column(number), "drop");
  for (const std::string& dependent : list_generated_dependents(number)) {
    context_.require_cascade(is_cascade, fmt::format("column {} of table {}", name, table_.name),
                             fmt::format("column {} of table {}", dependent, table_.name));
    drop_column(dependent, /*is_missing_ok=*/false, is_cascade);
  }
  catalog::Column& column = get_mutable_column(name);
  std::erase_if(table_.triggers, [&](const catalog::Trigger& trigger) {
    const bool is_dependent = trigger_uses_column(trigger, column);
    if (is_dependent) {
      context_.require_cascade(is_cascade, fmt::format("column {} of table {}", name, table_.name),
                               fmt::format("trigger {} on table {}", trigger.name, table_.name));
    }
    return is_dependent;
  });
  column = {.name = fmt::format("........pg.dropped.{}........", number),
            .number = number,
            .type = column.type,
            .is_dropped = true};

  for (const auto& [oid, publication] : context_.get_catalog().get_publications()) {
    if (references_column(*publication, table_.oid, number)) {
      context_.require_cascade(
          is_cascade, fmt::format("column {} of table {}", name, table_.name),
          fmt::format("publication of table {} in publication {}", table_.name, publication->name));
    }
  }
  edit_publications(context_, [&](catalog::Publication& publication) {
    return references_column(publication, table_.oid, number) &&
           publication.remove_table(table_.oid);
  });

  drop_dependent_views(table_.oid, number, fmt::format("column {} of table {}", name, table_.name),
                       is_cascade, context_);

  const auto has_column = [&](const auto& object) {
    return absl::c_linear_search(object.columns, number);
  };
  const auto uses_column = [&](const catalog::Index& index) {
    return has_column(index) || absl::c_linear_search(index.expression_columns, number) ||
           absl::c_linear_search(index.included_columns, number);
  };
  // These go first, because storing the table binds each expression that has a qualified call.
  std::erase_if(table_.checks, has_column);
  std::erase_if(table_.indexes, [&](const catalog::Index& index) {
    return index.has_expressions() && uses_column(index);
  });
  drop_column_sequences(number, is_cascade);

  std::erase_if(table_.foreign_keys, has_column);
  for (const catalog::Index* index : original_->list_indexes()) {
    if (uses_column(*index)) {
      drop_index_dependents(index->oid, fmt::format("column {} of table {}", name, table_.name),
                            is_cascade);
    }
  }
  std::erase_if(table_.indexes, uses_column);
  if (table_.primary_key && uses_column(*table_.primary_key)) {
    table_.primary_key.reset();
    needs_rewrite_ = true;
  }
}

void TableEditor::rename_column(const std::string& old_name, const std::string& new_name) {
  catalog::Column& column = get_mutable_column(old_name);
  if (table_.find_column(new_name) != nullptr) {
    throw make_duplicate_column_error(table_, new_name);
  }
  column.name = new_name;
  const auto rename_references = [&](std::string& expression) {
    expression = deparse_expression(
        *parse_expression(expression), context_.make_bind_environment(),
        {.old_column_name = old_name, .new_column_name = new_name, .keeps_qualifiers = true});
  };
  for (std::string* expression : list_stored_expressions(table_)) {
    rename_references(*expression);
  }
  edit_publications(context_, [&](catalog::Publication& publication) {
    for (catalog::PublicationTable& entry : publication.tables) {
      if (entry.table_oid == table_.oid && !entry.row_filter.empty()) {
        rename_references(entry.row_filter);
        return true;
      }
    }
    return false;
  });
}

void TableEditor::set_column_default(const std::string& name, const Node& expression) {
  catalog::Column& column = get_mutable_column(name);
  check_not_identity(column);
  if (column.is_generated()) {
    throw Error(sql_state::kSyntaxError, R"(column "{}" of relation "{}" is a generated column)",
                name, table_.name);
  }
  column.default_expression.clear();
  if (expression) {
    column.default_expression = format_default(expression, context_);
    bind_default(column);
  } else if (const catalog::Domain* domain = find_column_domain(column)) {
    column.default_expression = domain->value.default_expression;
  }
}

void TableEditor::set_column_not_null(const std::string& name, bool is_not_null) {
  catalog::Column& column = get_mutable_column(name);
  if (!is_not_null) {
    check_not_identity(column);
    if (table_.primary_key && absl::c_linear_search(table_.primary_key->columns, column.number)) {
      throw Error(sql_state::kInvalidTableDefinition, "column \"{}\" is in a primary key", name);
    }
    if (table_.replica_identity == catalog::ReplicaIdentity::kIndex &&
        table_.is_replica_identity_column(column.number)) {
      throw Error(sql_state::kInvalidTableDefinition,
                  "column \"{}\" is in index used as replica identity", name);
    }
  }
  needs_validation_ |= is_not_null && !column.is_not_null && !is_proven_not_null(column);
  const catalog::Domain* domain = find_column_domain(column);
  column.is_not_null = is_not_null || (domain != nullptr && domain->value.is_not_null);
}

void TableEditor::set_column_options(const std::string& name, const Node& command) {
  apply_column_options(command, get_mutable_column(name), context_);
}

void TableEditor::make_casts_explicit(catalog::AttributeNumber number) {
  const auto add_casts = [&](std::string& text) {
    if (text.empty()) {
      return;
    }
    const auto tree = parse_expression(text);
    const BindEnvironment environment = context_.make_bind_environment();
    const StandaloneExpression bound = bind_table_expression(*tree, *original_, types::kUnknown,
                                                             "stored expressions", environment);
    text = deparse_expression(*tree, environment, {.added_casts = &bound.implicit_casts});
  };
  const auto needs_casts = [&](Oid oid, const std::vector<catalog::AttributeNumber>& columns) {
    return absl::c_linear_search(columns, number) && explicit_cast_oids_.insert(oid).second;
  };
  for (catalog::CheckConstraint& check : table_.checks) {
    if (needs_casts(check.oid, check.columns)) {
      add_casts(check.expression);
    }
  }
  for (catalog::Index& index : table_.indexes) {
    if (needs_casts(index.oid, index.expression_columns)) {
      add_casts(index.predicate);
      std::ranges::for_each(index.elements, add_casts, &catalog::IndexElement::expression);
    }
  }
}

void TableEditor::set_column_type(const std::string& name, const Node& definition) {
  catalog::Column& column = get_mutable_column(name);
  check_not_partition_key(column, "alter");
  const types::Type type = resolve_column_type(name, definition, context_);
  for (const auto& [oid, publication] : context_.get_catalog().get_publications()) {
    if (references_column(*publication, table_.oid, column.number)) {
      throw_unsupported(fmt::format(
          "altering the type of a column that publication \"{}\" references", publication->name));
    }
  }
  if (has_dependent_view(table_.oid, column.number, context_)) {
    throw Error(sql_state::kFeatureNotSupported,
                "cannot alter type of a column used by a view or rule");
  }
  for (const catalog::Trigger& trigger : table_.triggers) {
    if (trigger_uses_column(trigger, column)) {
      throw Error(sql_state::kFeatureNotSupported,
                  "cannot alter type of a column used in a trigger definition");
    }
  }
  if (column.type != original_->get_column(column.number).type) {
    throw Error(sql_state::kFeatureNotSupported, "cannot alter type of column \"{}\" twice", name);
  }
  remove_domain_constraints(column);
  remove_null_default(column);
  const Node& using_expression = definition["raw_default"];
  if (!list_generated_dependents(column.number).empty()) {
    throw Error(sql_state::kFeatureNotSupported,
                "cannot alter type of a column used by a generated column");
  }
  if (column.is_generated()) {
    if (using_expression) {
      constexpr SqlState kInvalidColumnDefinition = "42611";
      throw Error(kInvalidColumnDefinition,
                  "cannot specify USING when altering type of generated column");
    }
    if (!is_immutable(bind_table_expression(*parse_expression(column.generation_expression), table_,
                                            type, "column generation expressions",
                                            context_.make_bind_environment())
                          .expression)) {
      throw Error(sql_state::kInvalidObjectDefinition, "generation expression is not immutable");
    }
  }
  if (!types::can_cast(column.type.oid, type.oid, types::CastContext::kAssignment) &&
      (!using_expression || !column.default_expression.empty())) {
    throw Error(sql_state::kDatatypeMismatch,
                "{}column \"{}\" cannot be cast automatically to type {}",
                using_expression ? "default for " : "", name, types::format_type(type.oid));
  }
  const types::TimeZone& zone = context_.get_session().get_format_options().time_zone;
  if (!keeps_stored_values(column.type, type, zone) ||
      !is_plain_conversion(using_expression, name, type, context_)) {
    const auto old_value = parse_expression(types::quote_identifier(name));
    BindEnvironment environment = context_.make_bind_environment();
    environment.time_zone = zone;
    conversions_.push_back(
        {column.number,
         bind_table_expression(using_expression ? using_expression : *old_value, *original_, type,
                               "transform expressions", environment)});
    check_routine_schemas(conversions_.back().expression, context_.get_session());
    needs_rewrite_ = true;
  }
  // A string constant keeps the type that it had as the default of the old column.
  if (!column.default_expression.empty() &&
      (*parse_expression(column.default_expression))["sval"]) {
    column.default_expression +=
        "::" + (types::is_user_type(column.type.oid) || column.type.oid == types::kInterval
                    ? context_.get_catalog().format_type(column.type)
                    : types::quote_identifier(types::get_type_info(column.type.oid).name));
  }
  make_casts_explicit(column.number);
  const types::Collation collation = resolve_column_collation(definition, type.oid, context_);
  // Otherwise expressions over the column give the same results, unless its rows are rewritten.
  const bool changes_operators = column.type.oid != type.oid || column.collation != collation;
  column.type = type;
  column.collation = collation;
  column.domain_oid = find_domain_oid(definition, context_);
  add_domain_constraints(column);
  if (!column.default_expression.empty()) {
    bind_default(column);
  }
  if (column.identity != catalog::Identity::kNone) {
    for (const catalog::Sequence& sequence :
         open_owned_sequences(table_.oid, column.number, context_)) {
      change_sequence_type(sequence, type.oid, context_);
    }
  }
  for (catalog::Index& index : table_.indexes) {
    if (absl::c_linear_search(index.expression_columns, column.number)) {
      bind_index_expressions(index);
      if (changes_operators) {
        index.reset_storage(context_.allocate_oid());
      }
    }
  }
  for (const catalog::CheckConstraint& check : table_.checks) {
    if (absl::c_linear_search(check.columns, column.number)) {
      reject_oidvector(type.oid, "a check constraint");
      needs_validation_ |= changes_operators;
    }
  }
}

}  // namespace walshift::sql::ddl
