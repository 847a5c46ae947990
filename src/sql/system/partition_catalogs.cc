// The catalogs and functions that describe partitions.

#include <fmt/ranges.h>

#include "sql/binder/partition_display.h"
#include "sql/functions/registry.h"
#include "sql/session_context.h"
#include "sql/system/relation_builder.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;
using catalog::Relation;
using namespace types;

void add_inheritance_rows(const Catalog&, RowBuilder& rows) {
  for (const auto& [oid, table] : rows.list_tables()) {
    if (!table->partition_bound) {
      continue;
    }
    rows.add_row({{"inhrelid", oid}, {"inhparent", table->partition_bound->table_oid}});
    for (const catalog::Index* index : table->list_indexes()) {
      if (index->inherited_oid != kInvalidOid) {
        rows.add_row({{"inhrelid", index->oid}, {"inhparent", index->inherited_oid}});
      }
    }
  }
}

void add_partitioned_table_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, table] : rows.list_tables()) {
    if (!table->partition_key) {
      continue;
    }
    const auto& [strategy, key] = *table->partition_key;
    std::vector<Oid> operator_classes;
    std::vector<Oid> collations;
    std::vector<std::string> expressions;
    for (size_t position = 0; position < key.columns.size(); ++position) {
      const Oid type = table->get_key_type(key, position).oid;
      operator_classes.push_back(get_operator_class(type));
      collations.push_back(get_type_collation(catalog.get_type_info(type)));
      if (key.columns[position] == 0) {
        expressions.push_back(key.elements[position].expression);
      }
    }
    const catalog::Table* default_table = catalog.find_default_partition(oid);
    rows.add_row({{"partrelid", oid},
                  {"partstrat", strategy},
                  {"partnatts", key.columns.size()},
                  {"partdefid", default_table != nullptr ? default_table->oid : kInvalidOid},
                  {"partattrs", Cell(key.columns, 0)},
                  {"partclass", Cell(operator_classes, 0)},
                  {"partcollation", Cell(collations, 0)},
                  {"partexprs", make_nullable(!expressions.empty(),
                                              fmt::to_string(fmt::join(expressions, ", ")))}});
  }
}

Oid get_oid(const Relation& relation) {
  return relation.index != nullptr ? relation.index->oid : relation.table->oid;
}

Oid get_parent_oid(const Relation& relation) {
  if (relation.index != nullptr) {
    return relation.index->inherited_oid;
  }
  return relation.table->partition_bound ? relation.table->partition_bound->table_oid : kInvalidOid;
}

// The result is empty unless the argument is partitioned or a partition.
Relation find_tree_member(const FunctionCall& call) {
  const Relation relation =
      get_session_catalog(call.session).find_relation(static_cast<Oid>(call[0].get_integer()));
  return relation.table != nullptr &&
                 (relation.table->is_partitioned() || get_parent_oid(relation) != kInvalidOid)
             ? relation
             : Relation();
}

std::vector<Row> list_ancestors(const FunctionCall& call) {
  std::vector<Row> rows;
  for (Relation relation = find_tree_member(call); relation;
       relation = get_session_catalog(call.session).find_relation(get_parent_oid(relation))) {
    rows.push_back({Cell(get_oid(relation)).value});
  }
  return rows;
}

RowGenerator generate_tree(const FunctionCall& call) {
  const Catalog& catalog = get_session_catalog(call.session);
  std::vector<std::pair<Relation, int>> members;  // With their levels.
  if (const Relation root = find_tree_member(call)) {
    members.emplace_back(root, 0);
  }
  std::vector<Row> rows;
  for (size_t index = 0; index < members.size(); ++index) {
    const auto [relation, level] = members[index];
    const Oid parent_oid = get_parent_oid(relation);
    rows.push_back({Cell(get_oid(relation)).value,
                    make_nullable(parent_oid != kInvalidOid, parent_oid),
                    Value::from_bool(!relation.table->is_partitioned()), Cell(level).value});
    for (const catalog::TablePtr& partition : catalog.list_partitions(relation.table->oid)) {
      const Relation member{partition.get(),
                            relation.index != nullptr
                                ? partition->find_inherited_index(relation.index->oid)
                                : nullptr};
      if (member.is_table() == relation.is_table()) {
        members.emplace_back(member, level + 1);
      }
    }
  }
  return make_row_generator(std::move(rows));
}

DisplayOptions make_options(const FunctionCall& call) {
  return make_display_options(get_session_catalog(call.session), call.session);
}

Value get_key_definition(const FunctionCall& call) {
  const Relation relation = find_tree_member(call);
  return relation.is_table() && relation.table->is_partitioned()
             ? Value::from_text(format_partition_key(*relation.table, make_options(call)))
             : Value();
}

Value get_constraint_definition(const FunctionCall& call) {
  const Relation relation = find_tree_member(call);
  const auto text = relation.is_table()
                        ? format_partition_constraint(*relation.table, make_options(call))
                        : std::nullopt;
  return text ? Value::from_text(*text) : Value();
}

Value get_root(const FunctionCall& call) {
  const std::vector<Row> ancestors = list_ancestors(call);
  return ancestors.empty() ? Value() : ancestors.back()[0];
}

}  // namespace

void add_partition_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  add_relations(
      tables, "pg_catalog",
      {{"pg_inherits", 2611, "*inhrelid:oid inhparent:oid inhseqno:int4=1 inhdetachpending:bool=f",
        add_inheritance_rows},
       {"pg_partitioned_table", 3350,
        "*partrelid:oid partstrat:char partnatts:int2 partdefid:oid partattrs:int2vector "
        "partclass:oidvector partcollation:oidvector partexprs:pg_node_tree",
        add_partitioned_table_rows}});
  functions.add_scalar("pg_get_partkeydef", {kOid}, kText, get_key_definition, Volatility::kStable);
  functions.add_scalar("pg_get_partition_constraintdef", {kOid}, kText, get_constraint_definition,
                       Volatility::kStable);
  functions.add_scalar("pg_partition_root", {kRegclass}, kRegclass, get_root, Volatility::kStable);
  functions.add_function({.name = "pg_partition_ancestors",
                          .parameters = {kRegclass},
                          .result_type = kRegclass,
                          .output_columns = {{"relid", kRegclass}},
                          .volatility = Volatility::kStable,
                          .generate = [](const FunctionCall& call) {
                            return make_row_generator(list_ancestors(call));
                          }});
  functions.add_function({.name = "pg_partition_tree",
                          .parameters = {kRegclass},
                          .output_columns = {{"relid", kRegclass},
                                             {"parentrelid", kRegclass},
                                             {"isleaf", kBool},
                                             {"level", kInt4}},
                          .volatility = Volatility::kStable,
                          .generate = generate_tree});
}

}  // namespace walshift::sql::system
