#include "sql/binder/view_binder.h"

#include <algorithm>

#include "sql/binder/grouping.h"
#include "sql/binder/query_binder.h"
#include "sql/functions/function.h"
#include "sql/parser/parser.h"
#include "sql/parser/unread_fields.h"

namespace walshift::sql {
namespace {

bool is_defining_view(const BindState& state) {
  return state.view_sources != nullptr && state.expanding_views.empty();
}

bool is_variable(const OutputColumn& output) {
  return output.expression.kind == ExpressionKind::kVariable;
}

// True if `query` is equivalent to `(from WHERE where) JOIN LATERAL (SELECT computed outputs)`.
bool can_inline(const Query& query) {
  if (!query.from || query.is_grouped || query.limit || query.offset ||
      !query.common_tables.empty() || !query.windows.empty() || !query.row_functions.empty() ||
      !query.order_by.empty() || !query.distinct_outputs.empty()) {
    return false;
  }
  const auto can_be_volatile = [](const OutputColumn& output) {
    return is_volatile(output.expression) ||
           contains_node(output.expression,
                         [](const Expression& node) { return node.query != nullptr; });
  };
  return std::ranges::none_of(query.outputs, can_be_volatile);
}

// Exposes the tables of `query` to the enclosing query, whose conditions can then use their
// indexes.
FromItem inline_query(const std::shared_ptr<Query>& query, ScopeRelation& relation, Scope& scope) {
  relation.columns = std::exchange(query->outputs, {});
  FromItem projection{.kind = FromKind::kSubquery,
                      .variables = {static_cast<VariableIndex>(scope.state.variable_types.size())},
                      .query = query};
  for (OutputColumn& column : relation.columns) {
    if (is_variable(column)) {
      scope.state.variable_levels[column.expression.index] = scope.level;
    } else {
      query->outputs.push_back(column);
      projection.variables.count += scope.allocate_columns({&column, 1}).count;
    }
  }
  query->visible_count = query->outputs.size();
  std::optional<FromItem> from = add_barrier(*std::exchange(query->from, std::nullopt),
                                             std::exchange(query->where, std::nullopt));
  if (!query->outputs.empty()) {
    append_from_item(from, std::move(projection), scope);
  }
  return std::move(*from);
}

}  // namespace

FromItem add_barrier(FromItem item, std::optional<Expression> condition) {
  if (!condition && (item.kind == FromKind::kTable || item.kind == FromKind::kBarrier)) {
    return item;
  }
  FromItem barrier{.kind = FromKind::kBarrier, .condition = std::move(condition)};
  barrier.children.push_back(std::move(item));
  return barrier;
}

FromItem expand_view(const catalog::Table& view, ScopeRelation& relation, Scope& scope) {
  BindState& state = scope.state;
  if (std::ranges::count(state.expanding_views, &view) > 0) {
    throw Error(sql_state::kInvalidObjectDefinition,
                "infinite recursion detected in rules for relation \"{}\"", view.name);
  }
  scope.count_join();
  // Without a parent, so that the view sees no names of the enclosing query.
  Scope view_scope(state);
  view_scope.level = scope.level;
  state.expanding_views.push_back(&view);
  const std::shared_ptr<Query> query =
      bind_query(*parse_sql(view.view_query).front().root, view_scope);
  state.expanding_views.pop_back();

  FromItem item{.kind = FromKind::kSubquery, .query = query};
  if (can_inline(*query)) {
    item = inline_query(query, relation, scope);
  } else {
    relation.columns = describe_result_columns(*query);
    item.variables = scope.allocate_columns(relation.columns);
    item = add_barrier(std::move(item), std::nullopt);
  }
  relation.is_view = true;
  for (const catalog::Column& column : view.columns) {
    OutputColumn& output = relation.columns[column.number - 1];
    output.name = column.name;
    output.table_oid = view.oid;
    output.attnum = column.number;
  }
  return item;
}

const catalog::ViewSource* find_view_source(const Node& node, const BindState& state) {
  if (state.expanding_views.empty()) {
    return nullptr;
  }
  const catalog::Table& view = *state.expanding_views.back();
  const auto source =
      std::ranges::find(view.view_sources, node.get_position(), &catalog::ViewSource::position);
  if (source == view.view_sources.end()) {
    throw Error(sql_state::kDataCorrupted, "view \"{}\" has no source at position {}", view.name,
                node.get_position());
  }
  return &*source;
}

types::Type bind_type_name(const Node& type_name, BindState& state) {
  if (!state.expanding_views.empty()) {
    for (const catalog::ViewSource& source : state.expanding_views.back()->view_sources) {
      if (source.position == type_name.get_position() && !source.is_routine) {
        return source.relation_oid;
      }
    }
  }
  const types::Type type = resolve_type_name(type_name, state.environment);
  if (is_defining_view(state) && types::is_row_type(types::get_scalar_type(type.oid))) {
    throw_unsupported("a cast to a row type in a view");
  }
  // The stored text would be resolved with its reader's search path.
  if (const std::vector<std::string> names =
          is_defining_view(state) ? type_name["names"].get_strings() : std::vector<std::string>();
      !names.empty() && !types::is_user_type(type.oid) &&
      state.environment.catalog.resolve_user_type(names.size() == 2 ? names[0] : "", names.back(),
                                                  state.environment.search_path) != kInvalidOid) {
    throw_unsupported("a cast to a domain in a view");
  }
  if (types::is_user_type(type.oid)) {
    record_view_source(type_name, type.oid, {}, state);
  }
  return type;
}

void restore_source_columns(const catalog::ViewSource& source, bool is_virtual,
                            ScopeRelation& relation) {
  std::vector<OutputColumn> columns;
  columns.reserve(source.columns.size());
  for (size_t i = 0; i < source.columns.size(); ++i) {
    // A table's column can be renamed. A system relation's can have another number in each release.
    const auto column =
        is_virtual
            ? std::ranges::find(relation.columns, source.column_names[i], &OutputColumn::name)
            : std::ranges::find(relation.columns, source.columns[i], &OutputColumn::attnum);
    // A dropped column is unused, but still counts in a list of column aliases.
    columns.push_back(column != relation.columns.end() ? *column
                                                       : OutputColumn{make_constant(types::kText)});
    columns.back().name = source.column_names[i];
  }
  relation.columns = std::move(columns);
}

void record_view_source(const Node& node, Oid relation_oid, const ScopeRelation& relation,
                        BindState& state) {
  if (!is_defining_view(state)) {
    return;
  }
  catalog::ViewSource source{node.get_position(), relation_oid, relation.schema_name};
  source.is_routine = node.has_type("FuncCall");
  for (const OutputColumn& column : relation.columns) {
    source.columns.push_back(column.attnum);
    source.column_names.push_back(column.name);
  }
  state.view_sources->push_back(std::move(source));
}

void record_column_use(const OutputColumn& column, BindState& state) {
  if (!is_defining_view(state)) {
    return;
  }
  for (catalog::ViewSource& source : *state.view_sources) {
    if (source.relation_oid == column.table_oid &&
        std::ranges::count(source.used_columns, column.attnum) == 0) {
      source.used_columns.push_back(column.attnum);
    }
  }
}

bool record_key_use(VariableIndex variable, const Scope& scope) {
  const catalog::Table* table = nullptr;
  for (const ScopeRelation& relation : scope.relations) {
    for (const OutputColumn& column : relation.columns) {
      if (table == nullptr && reads_variables(column.expression, {variable, 1})) {
        table = scope.state.environment.catalog.find_table(column.table_oid);
      }
    }
  }
  if (table == nullptr || table->is_view()) {
    return false;
  }
  if (is_defining_view(scope.state)) {
    for (catalog::ViewSource& source : *scope.state.view_sources) {
      source.needs_primary_key |= source.relation_oid == table->oid;
    }
  }
  return true;
}

BoundView bind_view_query(const Node& query, const BindEnvironment& environment) {
  BoundView view;
  BindState state{.environment = environment, .view_sources = &view.sources};
  Scope scope(state);
  view.query = bind_query(query, scope);
  reject_unread_fields(query);
  view.routines = std::move(state.routines);
  return view;
}

}  // namespace walshift::sql
