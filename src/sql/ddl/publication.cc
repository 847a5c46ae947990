#include <absl/algorithm/container.h>

#include <algorithm>

#include "sql/access/privileges.h"
#include "sql/binder/deparse.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/time_literals.h"
#include "sql/ddl/vector_types.h"
#include "sql/functions/extensions.h"
#include "sql/functions/function.h"
#include "sql/parser/options.h"
#include "sql/planner/infallible.h"
#include "sql/session_context.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Publication;
using catalog::PublicationTable;

catalog::PublishedActions parse_actions(std::string_view text) {
  catalog::PublishedActions actions;
  if (text.empty()) {
    return actions;
  }
  for (const std::string& name : types::split_identifiers(text, ',')) {
    if (!actions.add_action(name)) {
      throw Error(sql_state::kSyntaxError,
                  "unrecognized value for publication option \"publish\": \"{}\"", name);
    }
  }
  return actions;
}

void apply_options(Publication& publication, const Node& options, const Context& context) {
  for (const auto& [name, argument] : read_options(options)) {
    if (name == "publish" && *argument) {
      publication.actions = parse_actions(read_string_option(*argument));
    } else if (name == "publish") {
      throw Error(sql_state::kSyntaxError, "publish requires a parameter");
    } else if (name == "publish_generated_columns") {
      const std::string value =
          *argument ? types::convert_to_lower(read_string_option(*argument)) : "";
      if (value != "none" && value != "stored") {
        throw Error(sql_state::kSyntaxError, R"({} must be "none" or "stored", not "{}")", name,
                    value);
      }
      publication.has_generated_columns = value == "stored";
      if (publication.has_generated_columns) {
        context.require_cluster_version_4(name);
      }
    } else if (name == "publish_via_partition_root") {
      publication.is_via_partition_root = read_boolean_option(name, *argument);
    } else {
      throw Error(sql_state::kSyntaxError, "unrecognized publication parameter: \"{}\"", name);
    }
  }
}

bool is_user_defined(const Expression& node) {
  return types::is_user_type(node.type.oid) ||
         (node.function != nullptr && (node.function->routine != nullptr ||
                                       find_extension_of_function(node.function->name) != nullptr));
}

// PostgreSQL has no function for such a cast, and converts the value's text.
bool is_cast_through_text(const Expression& node) {
  if (node.kind != ExpressionKind::kCast) {
    return false;
  }
  Oid source = node.arguments[0].type.oid;
  Oid target = node.type.oid;
  if (types::is_array_type(source) && types::is_array_type(target)) {
    source = types::get_scalar_type(source);
    target = types::get_scalar_type(target);
  }
  if (source == types::kUnknown || source == types::kChar || target == types::kChar) {
    return false;
  }
  return types::is_string_type(source) ? !types::is_string_type(target)
                                       : types::is_string_type(target) && source != types::kBool;
}

bool is_refused_node(const Expression& node) {
  return is_user_defined(node) || is_cast_through_text(node) ||
         node.kind == ExpressionKind::kSubscript || node.kind == ExpressionKind::kSlice;
}

// Like is_infallible, but also accepts the usual ways to partition rows: `id % 4` and `LIKE 'a%'`.
bool can_filter_fail(const Expression& node) {
  bool is_safe = is_infallible_node(node);
  if (node.kind == ExpressionKind::kCall && node.arguments.size() == 2 &&
      node.arguments[1].kind == ExpressionKind::kConstant && !node.arguments[1].value.is_null()) {
    const std::string& name = node.function->name;
    const Expression& operand = node.arguments[1];
    is_safe |= (name == "%" || name == "mod" || name == "/") &&
               types::is_integer_type(operand.type.oid) && operand.value.get_integer() > 0;
    is_safe |= (name.starts_with("~~") || name.starts_with("!~~")) &&
               !operand.value.get_bytes().ends_with('\\');
  }
  return !is_safe ||
         std::ranges::any_of(list_evaluated_operands(node),
                             [](const Expression* operand) { return can_filter_fail(*operand); });
}

PublicationTable read_table_entry(const Node& specification, Context& context) {
  const catalog::Table& table =
      context.open_table(specification["relation"], LockMode::kShareUpdateExclusive);
  if (table.is_unlogged) {
    throw Error(sql_state::kInvalidParameterValue, "cannot add relation \"{}\" to publication",
                table.name)
        .with_detail("This operation is not supported for unlogged tables.");
  }
  PublicationTable entry{context.allocate_oid(), table.oid};
  for (const std::string& name : specification["columns"].get_strings()) {
    const catalog::AttributeNumber number = require_column(table, name).number;
    if (absl::c_linear_search(entry.columns, number)) {
      throw Error(sql_state::kDuplicateObject, "duplicate column \"{}\" in publication column list",
                  name);
    }
    entry.columns.push_back(number);
  }
  std::ranges::sort(entry.columns);
  if (const Node& filter = specification["whereClause"]) {
    const StandaloneExpression bound =
        bind_table_expression(filter, table, types::kBool, "publication WHERE expressions",
                              context.make_bind_environment());
    // A filter must give the same result on every node and in every replay.
    if (!is_immutable(bound.expression) || contains_node(bound.expression, is_refused_node)) {
      throw Error(sql_state::kFeatureNotSupported, "invalid publication WHERE expression")
          .with_detail(
              "Mutable functions and casts, casts between text and other types, subscripts, "
              "extensions, and user-defined types and functions are not allowed.");
    }
    reject_oidvector(bound.expression, "a row filter");
    reject_variable_abbreviations(bound.expression, "a row filter");
    if (can_filter_fail(bound.expression)) {
      context.get_session().send_notice(
          NoticeSeverity::kWarning,
          Error(sql_state::kWarning, "the row filter of table \"{}\" may fail for some rows",
                table.name)
              .with_detail(
                  "An error in a row filter invalidates each slot that decodes the row with it."));
    }
    entry.row_filter =
        resolve_time_literals(deparse_definition(filter, table, context.make_bind_environment()),
                              bound.expression, context.get_session());
    // pg_get_expr would show a bare literal as text, which a subscriber cannot use as a condition.
    if (filter.has_type("A_Const") && !filter["boolval"]) {
      entry.row_filter += "::boolean";
    }
    entry.row_filter_columns = bound.columns;
  }
  return entry;
}

bool is_restricted(const PublicationTable& entry) {
  return !entry.columns.empty() || !entry.row_filter.empty();
}

// Locks the tables and schemas that `objects` lists, and returns a publication of only these.
Publication read_members(const Node& objects, Context& context) {
  Publication members;
  for (const Node& object : objects) {
    if (!object["pubtable"]) {
      const catalog::Schema& schema = context.open_schema(object["name"].get_string());
      if (schema.is_system()) {
        throw Error(sql_state::kInvalidParameterValue, "cannot add schema \"{}\" to publication",
                    schema.name);
      }
      if (!members.includes_schema(schema.oid)) {
        members.schema_oids.push_back(schema.oid);
      }
      continue;
    }
    PublicationTable entry = read_table_entry(object["pubtable"], context);
    const PublicationTable* previous = members.find_table(entry.table_oid);
    if (previous == nullptr) {
      members.tables.push_back(std::move(entry));
    } else if (is_restricted(*previous) || is_restricted(entry)) {
      throw Error(sql_state::kDuplicateObject,
                  "conflicting or redundant WHERE clauses or column lists for table \"{}\"",
                  context.get_catalog().find_table(entry.table_oid)->name);
    }
  }
  return members;
}

void add_members(Publication& publication, const Publication& members,
                 const catalog::Catalog& catalog) {
  for (const PublicationTable& entry : members.tables) {
    if (publication.find_table(entry.table_oid) != nullptr) {
      throw Error(sql_state::kDuplicateObject,
                  "relation \"{}\" is already member of publication \"{}\"",
                  catalog.find_table(entry.table_oid)->name, publication.name);
    }
    publication.tables.push_back(entry);
  }
  for (const Oid oid : members.schema_oids) {
    if (publication.includes_schema(oid)) {
      throw Error(sql_state::kDuplicateObject,
                  "schema \"{}\" is already member of publication \"{}\"",
                  catalog.find_schema(oid)->name, publication.name);
    }
    publication.schema_oids.push_back(oid);
  }
  for (const PublicationTable& entry : publication.tables) {
    if (!entry.columns.empty() && !publication.schema_oids.empty()) {
      throw Error(sql_state::kInvalidParameterValue,
                  "publication \"{}\" cannot have both a column list and FOR TABLES IN SCHEMA",
                  publication.name);
    }
  }
}

void remove_members(Publication& publication, const Publication& members,
                    const catalog::Catalog& catalog) {
  for (const PublicationTable& entry : members.tables) {
    if (is_restricted(entry)) {
      throw Error(
          sql_state::kSyntaxError,
          "cannot use a WHERE clause or column list when removing a table from a publication");
    }
    if (!publication.remove_table(entry.table_oid)) {
      throw Error(sql_state::kUndefinedObject, "relation \"{}\" is not part of the publication",
                  catalog.find_table(entry.table_oid)->name);
    }
  }
  for (const Oid oid : members.schema_oids) {
    if (std::erase(publication.schema_oids, oid) == 0) {
      throw Error(sql_state::kUndefinedObject,
                  "tables from schema \"{}\" are not part of the publication",
                  catalog.find_schema(oid)->name);
    }
  }
}

void check_partitioned_entries(const Publication& publication, const catalog::Catalog& catalog) {
  for (const PublicationTable& entry : publication.tables) {
    if (const catalog::Table& table = *catalog.find_table(entry.table_oid);
        table.is_partitioned() && is_restricted(entry) && !publication.is_via_partition_root) {
      throw Error(sql_state::kInvalidParameterValue,
                  "a WHERE clause or column list for partitioned table \"{}\" needs "
                  "publish_via_partition_root",
                  table.name);
    }
  }
}

void reserve_publication_name(std::string_view name, Context& context) {
  context.lock_publications();
  if (context.get_catalog().find_publication(name) != nullptr) {
    throw Error(sql_state::kDuplicateObject, "publication \"{}\" already exists", name);
  }
}

}  // namespace

const Publication* open_publication(std::string_view name, Context& context, bool is_missing_ok) {
  context.lock_publications();
  const Publication* publication = context.get_catalog().find_publication(name);
  if (publication == nullptr) {
    context.throw_or_send_notice(is_missing_ok, Error(sql_state::kUndefinedObject,
                                                      "publication \"{}\" does not exist", name));
  } else {
    context.get_authorizer().check_privilege(publication->oid, privilege::kOwnership);
  }
  return publication;
}

void check_publication_scope(const Publication& publication, const Authorizer& authorizer) {
  if (publication.has_all_tables || !publication.schema_oids.empty()) {
    authorizer.check_superuser("publish all tables of the database or of a schema");
  }
}

std::string execute_create_publication(const Node& statement, Context& context) {
  context.get_authorizer().check_privilege(kDatabaseOid, privilege::kCreate);
  const Publication members = read_members(statement["pubobjects"], context);
  Publication publication{context.allocate_oid(), statement["pubname"].get_string(),
                          statement["for_all_tables"].get_boolean()};
  reserve_publication_name(publication.name, context);
  apply_options(publication, statement["options"], context);
  add_members(publication, members, context.get_catalog());
  check_publication_scope(publication, context.get_authorizer());
  check_partitioned_entries(publication, context.get_catalog());
  context.put_object(std::move(publication));
  return "CREATE PUBLICATION";
}

std::string execute_alter_publication(const Node& statement, Context& context) {
  // Tables are locked before publications, as in DROP TABLE.
  const Publication members = read_members(statement["pubobjects"], context);
  Publication publication = *open_publication(statement["pubname"].get_string(), context);
  const std::string& action = statement["action"].get_string();
  if (statement["options"]) {
    apply_options(publication, statement["options"], context);
  } else if (publication.has_all_tables) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "publication \"{}\" is defined as FOR ALL TABLES", publication.name);
  } else if (action == "AP_DropObjects") {
    remove_members(publication, members, context.get_catalog());
  } else {
    check_publication_scope(members, context.get_authorizer());
    if (action == "AP_SetObjects") {
      publication.tables.clear();
      publication.schema_oids.clear();
    }
    add_members(publication, members, context.get_catalog());
  }
  check_partitioned_entries(publication, context.get_catalog());
  context.put_object(std::move(publication));
  return "ALTER PUBLICATION";
}

void rename_publication(std::string_view old_name, const std::string& new_name, Context& context) {
  Publication publication = *open_publication(old_name, context);
  reserve_publication_name(new_name, context);
  publication.name = new_name;
  context.put_object(std::move(publication));
}

void drop_publication(std::string_view name, bool is_missing_ok, Context& context) {
  if (const Publication* publication = open_publication(name, context, is_missing_ok)) {
    context.drop_object(publication->oid);
  }
}

void edit_publications(Context& context, const std::function<bool(Publication&)>& edit) {
  const auto collect_edits = [&] {
    std::vector<Publication> edited;
    for (const auto& [oid, original] : context.get_catalog().get_publications()) {
      if (Publication publication = *original; edit(publication)) {
        edited.push_back(std::move(publication));
      }
    }
    return edited;
  };
  // Most DDL affects no publication, and must not serialize on their lock.
  if (!collect_edits().empty()) {
    context.lock_publications();
    for (Publication& publication : collect_edits()) {
      context.put_object(std::move(publication));
    }
  }
}

}  // namespace walshift::sql::ddl
