#include "sql/ddl/view.h"

#include <absl/algorithm/container.h>

#include <deque>

#include "sql/binder/collation.h"
#include "sql/binder/traversal.h"
#include "sql/ddl/routine_dependencies.h"
#include "sql/ddl/stored_sql.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/time_literals.h"
#include "sql/parser/lexer.h"
#include "sql/parser/options.h"
#include "sql/parser/parser.h"
#include "sql/parser/statement_name.h"
#include "sql/parser/unread_fields.h"
#include "sql/planner/effect_check.h"
#include "sql/planner/usage.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Table;
using ViewPredicate = std::function<bool(const Table&)>;

// Returns the query of "CREATE ... AS query [WITH [NO] DATA]".
std::string extract_query_text(std::string_view statement_text) {
  Lexer lexer(statement_text);
  std::deque<Token> tokens;
  for (Token token = lexer.read_token(); token.kind != TokenKind::kEnd;
       token = lexer.read_token()) {
    tokens.push_back(token);
  }
  // After a period, AS is a name.
  while (!tokens.at(1).is_keyword("as") || tokens[0].text == ".") {
    tokens.pop_front();
  }
  size_t end = tokens.size();
  if (tokens.back().is_keyword("data")) {
    const size_t start = end - (tokens[end - 2].is_keyword("no") ? 3 : 2);
    end = tokens[start].is_keyword("with") ? start : end;
  }
  return {tokens[2].text.begin(), tokens[end - 1].text.end()};
}

std::vector<catalog::Column> define_columns(const Query& query, const Node& aliases) {
  if (aliases.size() > query.visible_count) {
    throw Error(sql_state::kSyntaxError, "too many column names were specified");
  }
  std::vector<catalog::Column> columns;
  for (size_t i = 0; i < query.visible_count; ++i) {
    const OutputColumn& output = query.outputs[i];
    const std::string& name = i < aliases.size() ? aliases.at(i).get_string() : output.name;
    if (std::ranges::count(columns, name, &catalog::Column::name) > 0) {
      throw Error(sql_state::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
    check_column_type(name, output.expression.type);
    columns.push_back({name, get_next_column_number(columns), output.expression.type});
    columns.back().collation = require_collation({&output.expression, 1});
  }
  return columns;
}

// Appends the time literals of `query` to literals.arguments. Refuses object names, which would be
// resolved at each use of a view.
void collect_literals(Query& query, Expression& literals) {
  visit_query_expressions(query, [&](const Expression& root) {
    visit_nodes(root, [&](const Expression& node) {
      if (node.query) {
        collect_literals(get_mutable_query(node.query), literals);
      } else if (is_time_literal(node)) {
        literals.arguments.push_back(node);
      } else if (node.kind == ExpressionKind::kCast && types::is_oid_alias_type(node.type.oid) &&
                 node.arguments[0].type.oid == types::kUnknown) {
        throw_unsupported(fmt::format("a {} constant in a view", types::format_type(node.type)));
      }
    });
  });
}

// Fills the columns, query and sources of `view`, and locks the sources.
void define_view(Table& view, const Node& statement, Context& context) {
  check_sql_version(statement["query"], context);
  BoundView bound;
  for (const catalog::Catalog* catalog = nullptr; catalog != &context.get_catalog();) {
    catalog = &context.get_catalog();
    bound = bind_view_query(statement["query"], context.make_bind_environment());
    for (const catalog::ViewSource& source : bound.sources) {
      if (source.is_routine) {
        context.get_authorizer().check_privilege(
            catalog->find_routine(source.relation_oid)->schema_oid, privilege::kUsage);
      }
      if (catalog->find_table(source.relation_oid) != nullptr) {
        context.get_authorizer().check_relation_access(source.relation_oid, privilege::kNone);
        context.lock_relation(source.relation_oid, LockMode::kAccessShare);
      } else if (!source.columns.empty()) {
        // Release 0.3.0 would look up the columns by this release's numbers.
        context.require_cluster_version_4("a view of a system relation");
      }
      if (catalog != &context.get_catalog()) {
        break;  // The remaining sources may have been dropped.
      }
    }
  }
  if (!Usage(*bound.query).row_locked_tables.empty()) {
    throw_unsupported("FOR UPDATE in a view");
  }
  check_view_effects(*bound.query);
  view.columns = define_columns(*bound.query, statement["aliases"]);
  Expression literals;
  collect_literals(*bound.query, literals);
  view.view_query = resolve_time_literals(extract_query_text(context.get_statement_text()),
                                          literals, context.get_session());
  // Bound again for the positions in the stored text.
  view.view_sources =
      bind_view_query(*parse_sql(view.view_query).front().root, context.make_bind_environment())
          .sources;
}

// Every view is a security barrier, whatever that option says.
void check_view_options(const Node& options) {
  for (const auto& [name, argument] : read_options(options)) {
    if (name == "check_option") {
      throw_unsupported("WITH CHECK OPTION");
    }
    if (name != "security_barrier" && name != "security_invoker") {
      throw Error(sql_state::kInvalidParameterValue, "unrecognized parameter \"{}\"", name);
    }
    const std::string text = *argument ? read_string_option(*argument) : "true";
    const std::optional<bool> is_on = types::parse_bool(text);
    if (!is_on) {
      throw Error(sql_state::kInvalidParameterValue, "invalid value for boolean option \"{}\": {}",
                  name, text);
    }
    if (*is_on && name == "security_invoker") {
      throw_unsupported("view option \"security_invoker\"");
    }
  }
}

void check_replacement(const Table& old_view, const Table& new_view) {
  if (new_view.columns.size() < old_view.columns.size()) {
    throw Error(sql_state::kInvalidTableDefinition, "cannot drop columns from view");
  }
  for (const catalog::Column& column : old_view.columns) {
    const catalog::Column& new_column = new_view.get_column(column.number);
    if (new_column.name != column.name || new_column.type != column.type ||
        new_column.collation != column.collation) {
      throw Error(sql_state::kInvalidTableDefinition, "cannot change {} of view column \"{}\"",
                  new_column.name != column.name ? "name" : "data type or collation", column.name);
    }
  }
}

bool depends_on(const Table& view, Oid relation_oid, catalog::AttributeNumber column = 0) {
  return absl::c_any_of(view.view_sources, [&](const catalog::ViewSource& source) {
    return source.relation_oid == relation_oid &&
           (column == 0 || absl::c_linear_search(source.used_columns, column));
  });
}

// Drops the views for which `is_dependent` is true, and then those that depend on a dropped one.
void drop_matching_views(const ViewPredicate& is_dependent, std::string_view object,
                         bool is_cascade, Context& context) {
  std::deque<std::pair<ViewPredicate, std::string>> queue;
  for (queue.emplace_back(is_dependent, object); !queue.empty(); queue.pop_front()) {
    const auto& [is_match, description] = queue.front();
    for (const auto& [oid, unlocked_view] : context.get_catalog().list_tables()) {
      if (!is_match(*unlocked_view)) {
        continue;
      }
      context.lock_relation(oid, LockMode::kAccessExclusive);
      if (const Table* view = context.get_catalog().find_table(oid);
          view != nullptr && is_match(*view)) {
        context.require_cascade(is_cascade, description, "view " + view->name);
        drop_routines_of_type(oid, "view " + view->name, is_cascade, context);
        context.drop_object(oid);
        queue.emplace_back([view](const Table& other) { return depends_on(other, view->oid); },
                           "view " + view->name);
      }
    }
  }
}

}  // namespace

std::string execute_create_view(const Node& statement, Context& context) {
  check_view_options(statement["options"]);
  if (statement["withCheckOption"].get_string() != "NO_CHECK_OPTION") {
    throw_unsupported("WITH CHECK OPTION");
  }
  // The grammar wraps the query of a RECURSIVE view in a WITH clause that is not in the text.
  if (const Node& tables = statement["query"]["withClause"]["ctes"];
      tables && tables.at(0).get_position() == 0) {
    throw_unsupported("CREATE RECURSIVE VIEW");
  }
  require_permanent_relation(statement["view"]);
  QualifiedName name = read_range_variable(statement["view"]);
  const Oid schema_oid = context.open_creation_schema(name);
  context.lock_name(schema_oid, name.name, LockMode::kAccessExclusive);
  Table old_view;
  if (statement["replace"] && context.get_catalog().find_relation(schema_oid, name.name)) {
    name.schema_name = context.get_catalog().find_schema(schema_oid)->name;
    old_view = *context.open_relation(name, RelationKind::kView, LockMode::kAccessExclusive).table;
  } else {
    context.reserve_relation_name(schema_oid, name.name);
    old_view = {context.allocate_oid(), schema_oid, name.name, context.allocate_oid()};
  }
  Table view = old_view;
  define_view(view, statement, context);
  check_replacement(old_view, view);
  context.put_object(std::move(view));
  return "CREATE VIEW";
}

std::string execute_alter_view(const Node& statement, Context& context) {
  context.open_relation(read_range_variable(statement["relation"]), RelationKind::kView,
                        LockMode::kAccessExclusive, statement["missing_ok"].get_boolean());
  for (const Node& command : statement["cmds"]) {
    if (const std::string& type = command["subtype"].get_string(); type == "AT_SetRelOptions") {
      check_view_options(command["def"]);
    } else if (type != "AT_ResetRelOptions") {
      throw_unsupported("ALTER VIEW ... " + describe_enumerator(type));
    }
    mark_fields_read(command);  // No option is stored.
  }
  return "ALTER VIEW";
}

std::string execute_create_table_as(const Node& statement, Context& context) {
  if (statement["objtype"].get_string() != "OBJECT_TABLE") {
    throw_unsupported("CREATE MATERIALIZED VIEW");
  }
  const Node& target = statement["into"];
  reject_fields(target,
                {{"tableSpaceName", "TABLESPACE"}, {"accessMethod", "a table access method"}});
  const QueryParameters& parameters = context.get_query_parameters();
  const auto bind_query = [&] {
    return bind_statement(statement["query"], context.make_bind_environment(), parameters.oids,
                          parameters.names);
  };
  if (bind_query().parameter_types.size() > parameters.oids.size()) {
    throw_unsupported("a parameter in CREATE TABLE AS");
  }
  std::optional<Table> table = reserve_table(target["rel"], target["onCommit"], target["options"],
                                             statement["if_not_exists"].get_boolean(), context);
  if (!table) {
    return "CREATE TABLE AS";
  }

  // Opened first, because the new table could hide one that the query reads.
  const std::unique_ptr<Cursor> cursor = context.start_query(
      parse_sql(extract_query_text(context.get_statement_text())).front(), !target["skipData"]);
  // Bound again, now that the plan has locked the query's tables.
  table->columns = define_columns(std::get<Query>(bind_query().body), target["colNames"]);
  check_column_names(*table);
  context.put_object(*table);
  if (cursor == nullptr) {
    return "CREATE TABLE AS";
  }
  while (cursor->fetch_row()) {
    const std::span<const types::Value> row = cursor->get_row();
    context.get_transaction().get_writer().insert_row(*table, {row.begin(), row.end()});
  }
  return cursor->get_command_tag();
}

bool has_dependent_view(Oid relation_oid, catalog::AttributeNumber column, Context& context) {
  return absl::c_any_of(context.get_catalog().list_tables(), [&](const auto& entry) {
    return depends_on(*entry.second, relation_oid, column);
  });
}

void drop_dependent_views(Oid relation_oid, catalog::AttributeNumber column,
                          std::string_view object, bool is_cascade, Context& context) {
  drop_matching_views([&](const Table& view) { return depends_on(view, relation_oid, column); },
                      object, is_cascade, context);
}

void drop_views_grouped_by_key(Oid relation_oid, std::string_view object, bool is_cascade,
                               Context& context) {
  const auto is_dependent = [&](const Table& view) {
    return absl::c_any_of(view.view_sources, [&](const catalog::ViewSource& source) {
      return source.relation_oid == relation_oid && source.needs_primary_key;
    });
  };
  drop_matching_views(is_dependent, object, is_cascade, context);
}

}  // namespace walshift::sql::ddl
