#include <algorithm>
#include <map>

#include "sql/binder/column_name.h"
#include "sql/binder/index_binder.h"
#include "sql/binder/partition_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/sequence_functions.h"
#include "sql/virtual_table.h"

namespace walshift::sql {
namespace {

using transaction::RowLockMode;
using transaction::WaitPolicy;

FromItem bind_from_item(const Node& node, Scope& scope);

void add_aliased_relation(ScopeRelation relation, const Node& alias, Scope& scope) {
  if (alias) {
    relation.schema_name.clear();
    relation.name = alias["aliasname"].get_string();
    apply_column_aliases(alias["colnames"], relation.name, relation.columns);
  }
  scope.add_relation(std::move(relation));
}

// Applies the locking clauses that cover the relation that was added last, whose item is `item`.
// Returns false if there are none.
bool apply_locking_clauses(FromItem& item, const Scope& scope) {
  static const std::map<std::string, RowLockMode> kModes = {
      {"LCS_FORKEYSHARE", RowLockMode::kKeyShare},
      {"LCS_FORSHARE", RowLockMode::kShare},
      {"LCS_FORNOKEYUPDATE", RowLockMode::kNoKeyUpdate},
      {"LCS_FORUPDATE", RowLockMode::kUpdate}};
  if (scope.select == nullptr) {
    return false;
  }
  bool is_covered = false;
  const auto names_relation = [&](const Node& relation) {
    return relation["relname"].get_string() == scope.relations.back().name;
  };
  for (const Node& clause : (*scope.select)["lockingClause"]) {
    if (clause["lockedRels"] && std::ranges::none_of(clause["lockedRels"], names_relation)) {
      continue;
    }
    is_covered = true;
    item.lock_mode = std::max(item.lock_mode, kModes.at(clause["strength"].get_string()));
    const std::string& policy = clause["waitPolicy"].get_string();
    if (policy != "LockWaitBlock" && item.wait_policy != WaitPolicy::kError) {
      item.wait_policy = policy == "LockWaitError" ? WaitPolicy::kError : WaitPolicy::kSkip;
    }
  }
  item.locks_rows = is_covered && item.table != nullptr;
  return is_covered;
}

std::optional<FromItem> bind_common_table_reference(const Node& node, Scope& scope) {
  using State = ScopeCommonTable::State;
  const std::string& name = node["relname"].get_string();
  bool is_in_subquery = false;
  for (Scope* owner = &scope; owner != nullptr && !node["schemaname"]; owner = owner->parent) {
    is_in_subquery |= owner->is_in_subquery_expression;
    for (ScopeCommonTable& entry : owner->common_tables) {
      if (entry.table->name != name || entry.state == State::kHidden) {
        continue;
      }
      if (entry.state == State::kUnbound) {
        bind_common_table(entry, *owner);
      }
      const bool is_bound = entry.state == State::kBound;
      if (!is_bound && owner->current_common_table != &entry) {
        throw_unsupported("mutual recursion between WITH queries");
      }
      if (!is_bound && (entry.state == State::kInDefinition || is_in_subquery ||
                        std::exchange(entry.is_recursive, true))) {
        throw Error(sql_state::kInvalidRecursion, "invalid reference to recursive query \"{}\"",
                    name)
            .with_hint(
                "Before the end of its definition, it may appear only once, in the FROM clause of "
                "the right operand of its UNION.");
      }
      if (entry.table->modification) {
        if (entry.columns.empty()) {
          throw Error(sql_state::kFeatureNotSupported,
                      "WITH query \"{}\" does not have a RETURNING clause", name);
        }
        entry.table->is_referenced = true;
      }
      ScopeRelation relation{.name = name, .columns = entry.columns};
      const VariableRange variables = scope.allocate_columns(relation.columns);
      add_aliased_relation(std::move(relation), node["alias"], scope);
      return FromItem{.kind = is_bound ? FromKind::kCommonTable : FromKind::kWorkingTable,
                      .variables = variables,
                      .common_table = entry.table.get()};
    }
  }
  return std::nullopt;
}

FromItem bind_named_relation(const Node& node, Scope& scope) {
  std::optional<FromItem> item = bind_common_table_reference(node, scope);
  return item ? std::move(*item) : bind_catalog_relation(node, scope);
}

FromItem bind_sequence(const catalog::Sequence& sequence, ScopeRelation& relation, Scope& scope) {
  if (scope.state.view_sources != nullptr) {
    throw_unsupported(fmt::format("a view of sequence \"{}\"", sequence.name));
  }
  const Function& function = get_sequence_row_function();
  Expression call = make_call(
      {&function, {types::kOid}, {0}, types::kRecord, function.output_columns},
      make_list(make_constant(types::kOid, types::Value::from_integer(sequence.oid))), scope);
  relation.columns = describe_function_columns(call, sequence.name);
  FromItem item{.kind = FromKind::kFunction, .variables = scope.allocate_columns(relation.columns)};
  item.functions.push_back({std::move(call), item.variables});
  return item;
}

// Looks up relation.schema_name and relation.name, or in a view, the source that it recorded for
// `node`. On success, fills relation.columns.
std::optional<FromItem> find_catalog_relation(const Node& node, ScopeRelation& relation,
                                              Scope& scope) {
  const BindEnvironment& environment = scope.state.environment;
  if (const VirtualTable* table =
          environment.virtual_tables == nullptr
              ? nullptr
              : environment.virtual_tables->find_table(relation.schema_name, relation.name)) {
    for (const VirtualColumn& column : table->columns) {
      relation.columns.push_back({make_constant(column.type), column.name, table->oid,
                                  static_cast<int16_t>(relation.columns.size() + 1)});
    }
    record_view_source(node, table->oid, relation, scope.state);
    relation.columns.push_back({make_constant(types::kOid), "tableoid"});
    const VariableRange variables = scope.allocate_columns(relation.columns);
    relation.system_columns.push_back(std::move(relation.columns.back()));
    relation.columns.pop_back();
    return FromItem{
        .kind = FromKind::kVirtualTable, .variables = variables, .virtual_table = table};
  }
  const catalog::ViewSource* source = find_view_source(node, scope.state);
  const catalog::Relation match =
      source != nullptr
          ? environment.catalog.find_relation(source->relation_oid)
          : environment.catalog.resolve_relation(relation.schema_name, relation.name, {});
  if (!match) {
    return std::nullopt;
  }
  if (match.sequence != nullptr) {
    return bind_sequence(*match.sequence, relation, scope);
  }
  if (!match.is_table()) {
    throw Error(sql_state::kWrongObjectType, "\"{}\" is an index", relation.name);
  }
  FromItem item{.table = environment.catalog.share_table(match.table->oid)};
  BindState& state = scope.state;
  state.tables.push_back(item.table);
  state.enclosing_view_oids.push_back(
      state.expanding_views.empty() ? kInvalidOid : state.expanding_views.back()->oid);
  if (match.table->is_view()) {
    item = expand_view(*match.table, relation, scope);
  } else {
    allocate_relation_row(*item.table, item.variables, relation, scope);
    item.indexes = bind_indexes(*item.table, relation.columns, state);
    if (match.table->is_partitioned()) {
      bind_partitions(item, relation, node["inh"].get_boolean(), state);
    }
    if (item.table->has_row_security && environment.session != nullptr) {
      SecuredReference& reference =
          state.secured_references.emplace_back(item.table->oid, state.enclosing_view_oids.back());
      reference.is_hidden = hides_rows(*environment.session, reference);
      if (reference.is_hidden) {
        item = add_barrier(std::move(item), make_boolean(false));
      }
    }
  }
  for (size_t index = 0; index < relation.columns.size() && !relation.not_null_column_index;
       ++index) {
    if (match.table->get_column(relation.columns[index].attnum).is_not_null) {
      relation.not_null_column_index = index;
    }
  }
  record_view_source(node, match.table->oid, relation, state);
  return item;
}

FromItem bind_subquery_item(const Node& node, Scope& scope) {
  const ScopedValue visibility(scope.first_visible_relation,
                               node["lateral"] ? size_t{0} : scope.relations.size());
  FromItem item{.kind = FromKind::kSubquery, .query = bind_query(node["subquery"], scope)};
  ScopeRelation relation{.columns = describe_result_columns(*item.query), .is_subquery = true};
  item.variables = scope.allocate_columns(relation.columns);
  add_aliased_relation(std::move(relation), node["alias"], scope);
  if (apply_locking_clauses(item, scope) && !node["subquery"]["valuesLists"]) {
    throw_unsupported("FOR UPDATE of a subquery");
  }
  return item;
}

// Returns several calls for unnest(a, b), which abbreviates ROWS FROM (unnest(a), unnest(b)).
std::vector<Expression> bind_function_entry(const Node& node, Scope& scope) {
  if (!node.has_type("FuncCall") || derive_column_name(node) != "unnest" ||
      node["args"].size() < 2) {
    return make_list(bind_table_function(node, scope));
  }
  std::vector<Expression> calls = bind_expressions(node["args"], scope);
  for (Expression& call : calls) {
    const ResolvedFunction resolved =
        scope.state.environment.functions.resolve_function("unnest", {&call.type, 1});
    call = make_call(resolved, make_list(std::move(call)), scope);
  }
  return calls;
}

FromItem bind_function_item(const Node& node, Scope& scope) {
  const ScopedValue clause(scope.clause, {"functions in FROM"});
  FromItem item{.kind = FromKind::kFunction, .has_ordinality = node["ordinality"].get_boolean()};
  const Node& entries = node["functions"];
  ScopeRelation relation{.name = derive_column_name(entries.at(0).at(0))};
  for (const Node& entry : entries) {
    if (node["coldeflist"] && (entry.at(1) || entries.size() > 1 || item.has_ordinality)) {
      throw Error(sql_state::kSyntaxError,
                  "this column definition list must follow its function inside ROWS FROM()");
    }
    const Node& definitions = entry.at(1) ? entry.at(1) : node["coldeflist"];
    std::vector<Expression> calls = bind_function_entry(entry.at(0), scope);
    const std::string column_name = node["alias"] && entries.size() == 1 && calls.size() == 1
                                        ? node["alias"]["aliasname"].get_string()
                                        : derive_column_name(entry.at(0));
    for (Expression& call : calls) {
      const bool expands_record =
          definitions || (types::is_record_type(call.type.oid) &&
                          (call.function == nullptr || call.function->output_columns.empty()));
      const std::string output_name = find_output_parameter_name(call);
      const uint32_t offset = relation.columns.size();
      std::ranges::move(expands_record ? expand_record_function(call, definitions, scope)
                                       : describe_function_columns(
                                             call, output_name.empty() ? column_name : output_name),
                        std::back_inserter(relation.columns));
      item.functions.push_back({std::move(call),
                                {offset, static_cast<uint32_t>(relation.columns.size() - offset)},
                                expands_record});
    }
  }
  if (item.has_ordinality) {
    relation.columns.push_back({make_constant(types::kInt8), "ordinality"});
  }
  item.variables = scope.allocate_columns(relation.columns);
  relation.is_scalar = relation.columns.size() == 1 && !item.functions[0].expands_record;
  for (RowFunction& function : item.functions) {
    function.variables.first += item.variables.first;
  }
  add_aliased_relation(std::move(relation), node["alias"], scope);
  return item;
}

OutputColumn extract_join_column(std::vector<OutputColumn>& columns, std::string_view name,
                                 std::string_view side) {
  const OutputColumn* match = find_column_by_name(columns, name);
  if (match == nullptr) {
    throw Error(sql_state::kUndefinedColumn,
                "column \"{}\" specified in USING clause does not exist in {} table", name, side);
  }
  OutputColumn column = *match;
  columns.erase(columns.begin() + (match - columns.data()));
  return column;
}

// Sets the condition of a USING or NATURAL join, removes the compared columns from `left` and
// `right`, and returns them merged.
std::vector<OutputColumn> merge_join_columns(const Node& node, std::vector<OutputColumn>& left,
                                             std::vector<OutputColumn>& right, FromItem& join,
                                             Scope& scope) {
  std::vector<std::string> names = node["usingClause"].get_strings();
  for (const OutputColumn& column : left) {
    if (node["isNatural"] && find_column_by_name(right, column.name) != nullptr) {
      names.push_back(column.name);
    }
  }
  std::vector<OutputColumn> merged;
  std::vector<Expression> conditions;
  for (const std::string& name : names) {
    if (find_column_by_name(merged, name) != nullptr) {
      throw Error(sql_state::kDuplicateColumn,
                  "column name \"{}\" appears more than once in USING clause", name);
    }
    OutputColumn first = extract_join_column(left, name, "left");
    OutputColumn second = extract_join_column(right, name, "right");
    record_column_use(first, scope.state);
    record_column_use(second, scope.state);
    std::vector<Expression> operands = make_list(first.expression, second.expression);
    const types::Type type = coerce_to_common_type(
        std::array{&first.expression, &second.expression}, "JOIN/USING", scope);
    conditions.push_back(make_operator("=", std::move(operands), scope));
    if (join.join_kind == JoinKind::kFull) {
      merged.push_back(
          {make_expression(ExpressionKind::kCoalesce, type, first.expression, second.expression),
           name});
    } else {
      // An inner join prefers the column that needs no cast, which shows in a numeric's scale.
      const bool uses_right =
          join.join_kind == JoinKind::kRight ||
          (join.join_kind == JoinKind::kInner && first.expression.kind == ExpressionKind::kCast &&
           second.expression.kind != ExpressionKind::kCast);
      merged.push_back(uses_right ? second : first);
    }
  }
  if (!conditions.empty()) {
    join.condition = make_junction(ExpressionKind::kAnd, std::move(conditions));
  }
  return merged;
}

// Returns the relation of a join that merges columns or has an alias. The operands are the
// relations from `left_index` and from `right_index` on.
ScopeRelation make_join_relation(const Node& node, size_t left_index, size_t right_index,
                                 FromItem& join, Scope& scope) {
  std::vector<OutputColumn> left = scope.list_columns(left_index);
  std::vector<OutputColumn> right = scope.list_columns(right_index);
  left.resize(left.size() - right.size());
  ScopeRelation relation{.columns = merge_join_columns(node, left, right, join, scope)};
  if (node["join_using_alias"]) {
    add_aliased_relation(relation, node["join_using_alias"], scope);
  }
  std::ranges::move(left, std::back_inserter(relation.columns));
  std::ranges::move(right, std::back_inserter(relation.columns));
  if (node["alias"]) {
    scope.relations.resize(left_index);
  }
  for (ScopeRelation& operand : std::span(scope.relations).subspan(left_index)) {
    operand.exposes_columns = false;
  }
  return relation;
}

FromItem bind_join(const Node& node, Scope& scope) {
  scope.count_join();
  const std::string& type = node["jointype"].get_string();
  FromItem join{.kind = FromKind::kJoin,
                .join_kind = type == "JOIN_INNER"   ? JoinKind::kInner
                             : type == "JOIN_LEFT"  ? JoinKind::kLeft
                             : type == "JOIN_RIGHT" ? JoinKind::kRight
                                                    : JoinKind::kFull};
  const size_t left_index = scope.relations.size();
  std::optional<ScopedValue<size_t>> hidden_names;
  if (node["alias"]) {
    hidden_names.emplace(scope.first_conflicting_relation, left_index);
  }
  join.children.push_back(bind_from_item(node["larg"], scope));
  const size_t right_index = scope.relations.size();
  const auto set_left_referenceable = [&](bool is_referenceable) {
    for (size_t index = left_index; index < right_index; ++index) {
      scope.relations[index].is_referenceable = is_referenceable;
    }
  };
  set_left_referenceable(join.join_kind == JoinKind::kInner || join.join_kind == JoinKind::kLeft);
  join.children.push_back(bind_from_item(node["rarg"], scope));
  set_left_referenceable(true);

  const ScopedValue visibility(scope.first_visible_relation, left_index);
  join.condition = bind_clause(node["quals"], {"JOIN/ON"}, scope);
  for (size_t index = left_index; index < scope.relations.size(); ++index) {
    scope.relations[index].is_null_extended |=
        join.join_kind == JoinKind::kFull ||
        join.join_kind == (index < right_index ? JoinKind::kRight : JoinKind::kLeft);
  }
  if (node["usingClause"] || node["isNatural"] || node["alias"]) {
    ScopeRelation relation = make_join_relation(node, left_index, right_index, join, scope);
    hidden_names.reset();
    add_aliased_relation(std::move(relation), node["alias"], scope);
  }
  return join;
}

FromItem bind_from_item(const Node& node, Scope& scope) {
  static const std::map<std::string_view, FromItem (*)(const Node&, Scope&)> kBinders{
      {"JoinExpr", bind_join},
      {"RangeFunction", bind_function_item},
      {"RangeSubselect", bind_subquery_item},
      {"RangeVar", bind_named_relation},
  };
  scope.check_stack_depth();
  const auto entry = kBinders.find(node.get_type());
  if (entry == kBinders.end()) {
    throw_unsupported(node.has_type("RangeTableSample") ? "TABLESAMPLE" : "XMLTABLE");
  }
  return bind_with_position(node, [&] { return entry->second(node, scope); });
}

}  // namespace

std::optional<FromItem> bind_from_clause(const Node& list, Scope& scope) {
  std::optional<FromItem> from;
  for (const Node& node : list) {
    append_from_item(from, bind_from_item(node, scope), scope);
  }
  return from;
}

void append_from_item(std::optional<FromItem>& from, FromItem item, Scope& scope) {
  if (!from) {
    from = std::move(item);
    return;
  }
  scope.count_join();
  FromItem join{.kind = FromKind::kJoin};
  join.children.push_back(std::move(*from));
  join.children.push_back(std::move(item));
  from = std::move(join);
}

void apply_column_aliases(const Node& aliases, std::string_view relation_name,
                          std::span<OutputColumn> columns) {
  if (aliases.size() > columns.size()) {
    throw Error(sql_state::kInvalidColumnReference,
                "table \"{}\" has {} columns available but {} columns specified", relation_name,
                columns.size(), aliases.size());
  }
  for (size_t index = 0; index < aliases.size(); ++index) {
    columns[index].name = aliases.at(index).get_string();
  }
}

FromItem bind_catalog_relation(const Node& node, Scope& scope) {
  if (node["catalogname"]) {
    throw_unsupported("a table reference with a database name");
  }
  const std::string& name = node["relname"].get_string();
  const std::span<const std::string> search_path = scope.state.environment.search_path;
  std::vector<std::string> schema_names(search_path.begin(), search_path.end());
  const catalog::ViewSource* source = find_view_source(node, scope.state);
  if (source != nullptr) {
    schema_names = {source->schema_name};
  } else if (node["schemaname"]) {
    schema_names = {node["schemaname"].get_string()};
  } else {
    for (const std::string_view first :
         {std::string_view("pg_catalog"), catalog::kTemporarySchemaName}) {
      if (std::ranges::count(schema_names, first) == 0) {
        schema_names.emplace(schema_names.begin(), first);
      }
    }
  }
  for (const std::string& schema_name : schema_names) {
    ScopeRelation relation{schema_name, name};
    if (std::optional<FromItem> item = find_catalog_relation(node, relation, scope)) {
      relation.is_catalog_relation = true;
      if (source != nullptr) {
        restore_source_columns(*source, item->kind == FromKind::kVirtualTable, relation);
      }
      add_aliased_relation(std::move(relation), node["alias"], scope);
      if (apply_locking_clauses(*item, scope) && scope.relations.back().is_view) {
        throw_unsupported("FOR UPDATE of a view");
      }

      return std::move(*item);
    }
  }
  throw Error(sql_state::kUndefinedTable, "relation \"{}{}\" does not exist",
              node["schemaname"] ? schema_names[0] + "." : "", name);
}

std::vector<OutputColumn> allocate_table_row(const catalog::Table& table, VariableRange& variables,
                                             Scope& scope) {
  std::vector<OutputColumn> columns;
  for (const catalog::Column& column : table.columns) {
    columns.push_back({make_constant(column.type), column.name, table.oid, column.number});
    columns.back().expression.collation = column.collation;
  }
  variables = scope.allocate_columns(columns);
  std::erase_if(columns, [&](const OutputColumn& column) {
    return table.get_column(column.attnum).is_dropped;
  });
  return columns;
}

}  // namespace walshift::sql
