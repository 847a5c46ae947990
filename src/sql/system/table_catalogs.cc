// The catalogs that describe schemas, tables and indexes.
#include "sql/binder/column_name.h"
#include "sql/binder/partition_display.h"
#include "sql/system/relation_builder.h"
#include "sql/system/statistics_catalogs.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;

// PostgreSQL implements foreign keys as triggers, and psql lists them only if a table has some.
bool has_triggers(const catalog::Table& table) {
  return !table.triggers.empty() || !table.foreign_keys.empty() || !table.child_oids.empty();
}

std::vector<catalog::AttributeNumber> list_all_columns(const catalog::Index& index) {
  std::vector<catalog::AttributeNumber> columns = index.columns;
  columns.insert(columns.end(), index.included_columns.begin(), index.included_columns.end());
  return columns;
}

void add_namespace_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, schema] : iterate_with_yields(catalog.get_schemas())) {
    rows.add_row({{"oid", oid},
                  {"nspname", schema->name},
                  {"nspowner", get_owner_oid(catalog, oid)},
                  {"nspacl", make_grant_list(catalog, oid)}});
  }
}

void assign_partition_columns(const Catalog& catalog, const catalog::Table& table,
                              RowBuilder& rows) {
  if (table.is_partitioned()) {
    rows.update_last_row({{"relam", kInvalidOid},
                          {"relfilenode", 0},
                          {"relhassubclass", !catalog.list_partitions(table.oid).empty()}});
  }
  if (table.partition_bound) {
    rows.update_last_row(
        {{"relispartition", true},
         {"relpartbound",
          format_partition_bound(table, make_display_options(catalog, rows.get_session()))}});
  }
}

// `inherited_oid` is the original of the last row's constraint, or kInvalidOid.
void assign_constraint_inheritance(Oid inherited_oid, bool has_parent_id, RowBuilder& rows) {
  if (inherited_oid != kInvalidOid) {
    rows.update_last_row({{"conislocal", false},
                          {"coninhcount", 1},
                          {"conparentid", has_parent_id ? inherited_oid : kInvalidOid}});
  }
}

// pg_dump skips the rows of 'u' tables on a standby, and pgcopydb on every node. These tables are
// logged and replicated, so both must see them as permanent.
char get_persistence(const catalog::Table& table, const SessionContext& session) {
  if (table.is_temporary()) {
    return 't';
  }
  return table.is_unlogged && session.find_setting("in_hot_standby") != "on" &&
                 !session.find_setting("application_name").value_or("").starts_with("pgcopydb")
             ? 'u'
             : 'p';
}

void add_class_rows(const Catalog& catalog, RowBuilder& rows) {
  const auto add_class = [&](const auto& relation, Oid schema_oid, char kind, size_t column_count) {
    rows.add_row({{"oid", relation.oid},
                  {"relname", relation.name},
                  {"relnamespace", schema_oid},
                  {"relowner", get_owner_oid(catalog, relation.oid)},
                  {"relacl", make_grant_list(catalog, relation.oid)},
                  {"relkind", kind},
                  {"relnatts", column_count}});
  };
  for (const VirtualTable* table : rows.list_virtual_tables()) {
    add_class(*table, catalog.find_schema(table->schema_name)->oid, 'v', table->columns.size());
  }
  for (const auto& [oid, table] : rows.list_tables()) {
    add_class(*table, table->schema_oid, static_cast<char>(table->get_kind()),
              table->columns.size());
    if (table->is_view()) {
      continue;
    }
    const auto indexes = table->list_indexes();
    const char persistence = get_persistence(*table, rows.get_session());
    rows.update_last_row({{"relam", kHeapMethodOid},
                          {"relfilenode", table->storage_id},
                          {"relhasindex", !indexes.empty()},
                          {"relchecks", table->checks.size()},
                          {"relhastriggers", has_triggers(*table)},
                          {"relreplident", table->replica_identity},
                          {"relpersistence", persistence},
                          {"relrowsecurity", table->has_row_security},
                          {"relfrozenxid", rows.get_frozen_xid()}});
    assign_size_estimates(*table, rows);
    assign_partition_columns(catalog, *table, rows);
    for (const catalog::Index* index : indexes) {
      add_class(*index, table->schema_oid, static_cast<char>(table->get_index_kind()),
                list_all_columns(*index).size());
      rows.update_last_row(
          {{"relam", index->is_inverted()                           ? kGinMethodOid
                     : index->method == catalog::IndexMethod::kHash ? kHashMethodOid
                                                                    : kBtreeMethodOid},
           {"relfilenode", table->has_rows() ? index->storage_id : 0},
           {"relispartition", index->inherited_oid != kInvalidOid},
           {"relhassubclass", table->is_partitioned()},
           {"relpersistence", persistence}});
    }
  }
  for (const auto& [oid, type] : iterate_with_yields(catalog.get_composite_types())) {
    add_class(*type, type->schema_oid, 'c', type->columns.size());
    rows.update_last_row({{"reltype", types::get_row_type(oid)}});
  }
  for (const auto& [oid, sequence] : rows.list_sequences()) {
    add_class(*sequence, sequence->schema_oid, 'S', 0);
    if (const catalog::Table* owner = catalog.find_table(sequence->owner_table_oid);
        owner != nullptr && owner->is_unlogged) {
      rows.update_last_row({{"relpersistence", get_persistence(*owner, rows.get_session())}});
    }
  }
}

// False if Column::is_not_null only repeats the constraint of the column's domain.
bool has_own_not_null(const Catalog& catalog, const catalog::Table& table,
                      const catalog::Column& column) {
  const catalog::Domain* domain = catalog.find_domain(column.domain_oid);
  return column.is_not_null &&
         (domain == nullptr || !domain->value.is_not_null ||
          (table.primary_key && std::ranges::count(table.primary_key->columns, column.number) > 0));
}

void add_attribute_rows(const Catalog& catalog, RowBuilder& rows) {
  const DisplayOptions options = make_display_options(catalog, rows.get_session());
  const auto add_attribute = [&](Oid relation_oid, int number, const VirtualColumn& column) {
    const types::TypeInfo type = catalog.get_type_info(column.type.oid);
    rows.add_row({{"attrelid", relation_oid},
                  {"attname", column.name},
                  {"atttypid", type.oid},
                  {"attlen", type.length},
                  {"attnum", number},
                  {"atttypmod", column.type.typmod},
                  {"attndims", type.element_type != kInvalidOid},
                  {"attalign", type.length == 1   ? 'c'
                               : type.length == 2 ? 's'
                               : type.length == 8 ? 'd'
                                                  : 'i'},
                  {"attstorage", get_type_storage(type)},
                  {"attcollation", get_type_collation(type)}});
  };
  for (const VirtualTable* table : rows.list_virtual_tables()) {
    for (int number = 0; const VirtualColumn& column : table->columns) {
      add_attribute(table->oid, ++number, column);
    }
  }
  for (const auto& [oid, type] : iterate_with_yields(catalog.get_composite_types())) {
    for (const catalog::Column& column : type->columns) {
      add_attribute(oid, column.number, {column.name, column.type});
      rows.update_last_row({{"attisdropped", column.is_dropped}});
    }
  }
  for (const auto& [oid, table] : rows.list_tables()) {
    types::Row missing_values(table->columns.size());
    types::decode_row(table->missing_values, missing_values);
    for (const catalog::Column& column : table->columns) {
      // The type of a dropped column can be dropped too.
      const bool has_type = !column.is_dropped || !types::is_user_type(column.type.oid);
      add_attribute(oid, column.number,
                    VirtualColumn{column.name, has_type ? column.type : types::kInt4});
      // PostgreSQL would reject a dump that has this option.
      if (column.is_reservable &&
          rows.get_session().find_setting("application_name") != "pg_dump") {
        rows.update_last_row({{"attoptions", std::vector<std::string>{"reservable=true"}}});
      }
      if (column.collation != types::Collation::kDefault) {
        rows.update_last_row(
            {{"attcollation", types::kCollations[static_cast<int>(column.collation)].oid}});
      }
      rows.update_last_row(
          {{"attnotnull", has_own_not_null(catalog, *table, column)},
           {"atthasdef", find_visible_default(column, options.environment).has_value()},
           {"attidentity", column.identity},
           {"attislocal", !table->partition_bound},
           {"attinhcount", table->partition_bound.has_value()},
           {"attgenerated", column.is_generated() ? 's' : '\0'},
           {"attisdropped", column.is_dropped},
           {"atttypid", column.is_dropped ? kInvalidOid : column.type.oid}});
      if (column.domain_oid != kInvalidOid) {
        rows.update_last_row({{"atttypid", column.domain_oid}, {"atttypmod", types::kNoTypmod}});
      }
      if (const types::Value& value = missing_values[column.number - 1];
          !value.is_null() && !column.is_dropped) {
        const std::vector texts{types::format_text(value, column.type.oid, options.format_options)};
        rows.update_last_row({{"atthasmissing", true}, {"attmissingval", texts}});
      }
    }
    for (const catalog::Index* index : table->list_indexes()) {
      const std::vector<std::string> names = list_index_column_names(*table, *index);
      for (int i = 0; const catalog::AttributeNumber column : list_all_columns(*index)) {
        add_attribute(
            index->oid, i + 1,
            {names[i], column != 0 ? table->get_column(column).type : index->elements[i].type});
        ++i;
      }
    }
  }
}

void add_default_rows(const Catalog& catalog, RowBuilder& rows) {
  const DisplayOptions options = make_display_options(catalog, rows.get_session());
  visit_column_oids(catalog, rows, [&](const catalog::Table& table, Oid first_oid) {
    for (const catalog::Column& column : table.columns) {
      if (const auto text = find_visible_default(column, options.environment)) {
        rows.add_row({{"oid", first_oid + column.number - 1},
                      {"adrelid", table.oid},
                      {"adnum", column.number},
                      {"adbin", *text}});
      }
    }
  });
}

void add_index_rows(const Catalog&, RowBuilder& rows) {
  for (const auto& [oid, table] : rows.list_tables()) {
    for (const catalog::Index* index : table->list_indexes()) {
      const size_t column_count = index->columns.size();
      const Cell zeros(std::vector<int>(column_count), 0);
      std::vector<int> options;
      std::vector<Oid> operator_classes;
      std::vector<std::string> expressions;
      for (size_t i = 0; i < column_count; ++i) {
        const types::KeyOrder order = index->get_order(i);
        options.push_back((order.is_descending ? 1 : 0) | (order.are_nulls_first ? 2 : 0));
        operator_classes.push_back(get_operator_class(table->get_key_type(*index, i).oid));
        if (index->columns[i] == 0) {
          expressions.push_back(index->elements[i].expression);
        }
      }
      rows.add_row({{"indexrelid", index->oid},
                    {"indrelid", oid},
                    {"indnatts", list_all_columns(*index).size()},
                    {"indnkeyatts", column_count},
                    {"indisunique", index->is_unique_key()},
                    {"indisexclusion", index->is_exclusion},
                    {"indisprimary", index->is_primary_key()},
                    {"indisreplident", index->oid == table->replica_identity_index_oid},
                    {"indkey", Cell(list_all_columns(*index), 0)},
                    {"indcollation", zeros},
                    {"indclass", Cell(operator_classes, 0)},
                    {"indoption", Cell(options, 0)},
                    {"indnullsnotdistinct", !index->are_nulls_distinct},
                    {"indisvalid", index->is_valid},
                    {"indisready", !index->is_loading()},
                    {"indexprs", make_nullable(!expressions.empty(),
                                               fmt::to_string(fmt::join(expressions, ", ")))},
                    {"indpred", make_nullable(!index->predicate.empty(), index->predicate)}});
    }
  }
}

void add_constraint_rows(const Catalog& catalog, RowBuilder& rows) {
  const auto add_constraint = [&](const catalog::Table& table, Oid oid, const auto& constraint,
                                  char type) {
    rows.add_row({{"oid", oid},
                  {"conname", constraint.name},
                  {"connamespace", table.schema_oid},
                  {"contype", type},
                  {"conrelid", table.oid},
                  {"conkey", constraint.columns},
                  {"connoinherit", type != 'c' && type != 'n'}});
  };
  for (const auto& [oid, table] : rows.list_tables()) {
    for (const catalog::Index* index : table->list_indexes()) {
      if (index->constraint_oid != kInvalidOid) {
        add_constraint(*table, index->constraint_oid, *index,
                       index->is_primary_key() ? 'p'
                       : index->is_exclusion   ? 'x'
                                               : 'u');
        rows.update_last_row({{"conindid", index->oid}});
        if (const catalog::Index* original = catalog.find_relation(index->inherited_oid).index) {
          assign_constraint_inheritance(original->constraint_oid, /*has_parent_id=*/true, rows);
        }
      }
    }
    for (const catalog::ForeignKey& key : table->foreign_keys) {
      add_constraint(*table, key.oid, key, 'f');
      rows.update_last_row({{"conindid", key.parent_index_oid},
                            {"confrelid", key.parent_oid},
                            {"condeferrable", key.is_deferrable},
                            {"condeferred", key.is_initially_deferred},
                            {"convalidated", key.is_validated},
                            {"confkey", key.parent_columns},
                            {"confupdtype", key.update_action},
                            {"confdeltype", key.delete_action},
                            {"confmatchtype", key.is_match_full ? 'f' : 's'}});
      assign_constraint_inheritance(key.inherited_oid, /*has_parent_id=*/true, rows);
    }
    for (const catalog::Trigger& trigger : table->triggers) {
      if (trigger.constraint_oid != kInvalidOid) {
        add_constraint(*table, trigger.constraint_oid, trigger, 't');
        rows.update_last_row({{"conkey", types::Value()},
                              {"condeferrable", trigger.is_deferrable},
                              {"condeferred", trigger.is_initially_deferred}});
      }
    }
    for (const catalog::CheckConstraint& check : table->checks) {
      add_constraint(*table, check.oid, check, 'c');
      rows.update_last_row({{"convalidated", check.is_validated}});
      assign_constraint_inheritance(check.inherited_oid, /*has_parent_id=*/false, rows);
    }
  }
  for (const auto& [oid, domain] : iterate_with_yields(catalog.get_domains())) {
    for (const catalog::CheckConstraint& check : domain->checks) {
      add_constraint({.schema_oid = domain->schema_oid}, check.oid, check, 'c');
      rows.update_last_row({{"contypid", oid}, {"conkey", types::Value()}});
    }
  }
  visit_column_oids(catalog, rows, [&](const catalog::Table& table, Oid first_oid) {
    for (const catalog::Column& column : table.columns) {
      if (has_own_not_null(catalog, table, column) && !column.is_dropped) {
        // pg_dump omits exactly this name, so it is not truncated.
        const catalog::CheckConstraint constraint{
            .name = fmt::format("{}_{}_not_null", table.name, column.name),
            .columns = {column.number}};
        add_constraint(table, first_oid + column.number - 1, constraint, 'n');
        if (const catalog::Table* parent = catalog.find_partitioned_table(table);
            parent != nullptr && parent->find_column(column.name)->is_not_null) {
          assign_constraint_inheritance(parent->oid, /*has_parent_id=*/false, rows);
        }
      }
    }
  });
}

void add_view_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, table] : rows.list_tables()) {
    if (table->is_view()) {
      const auto definition =
          display_view(*table, make_display_options(catalog, rows.get_session()));
      rows.add_row(
          {{"schemaname", catalog.find_schema(table->schema_oid)->name},
           {"viewname", table->name},
           {"viewowner", get_owner_name(catalog, oid)},
           {"definition", definition ? types::Value::from_text(*definition) : types::Value()}});
    }
  }
}

void add_table_view_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, table] : rows.list_tables()) {
    if (table->is_view()) {
      continue;
    }
    rows.add_row({{"schemaname", catalog.find_schema(table->schema_oid)->name},
                  {"tablename", table->name},
                  {"tableowner", get_owner_name(catalog, oid)},
                  {"hastriggers", has_triggers(*table)},
                  {"rowsecurity", table->has_row_security},
                  {"hasindexes", !table->list_indexes().empty()}});
  }
}

void add_index_view_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, table] : rows.list_tables()) {
    for (const catalog::Index* index : table->list_indexes()) {
      rows.add_row(
          {{"schemaname", catalog.find_schema(table->schema_oid)->name},
           {"tablename", table->name},
           {"indexname", index->name},
           {"indexdef", format_index_definition(
                            *table, *index, make_display_options(catalog, rows.get_session()))}});
    }
  }
}

// Scans are counted by table, so the counters of an index are NULL.
void add_index_activity_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, table] : rows.list_tables()) {
    for (const catalog::Index* index : table->list_indexes()) {
      rows.add_row({{"relid", oid},
                    {"indexrelid", index->oid},
                    {"schemaname", catalog.find_schema(table->schema_oid)->name},
                    {"relname", table->name},
                    {"indexrelname", index->name}});
    }
  }
}

}  // namespace

void add_table_catalogs(VirtualTableRegistry& registry) {
  add_relations(
      registry, "pg_catalog",
      {
          {"pg_namespace", kNamespaceCatalogOid,
           "oid:oid nspname:name nspowner:oid=10 nspacl:_text", add_namespace_rows},
          {"pg_class", kClassCatalogOid,
           "*oid:oid *relname:name ^relnamespace:oid reltype:oid=0 reloftype:oid=0 relowner:oid=10 "
           "relam:oid=0 relfilenode:oid=0 reltablespace:oid=0 relpages:int4=0 reltuples:float4=-1 "
           "reltoastrelid:oid=0 relhasindex:bool=f relisshared:bool=f relpersistence:char=p "
           "relkind:char relnatts:int2 relchecks:int2=0 relhasrules:bool=f relhastriggers:bool=f "
           "relhassubclass:bool=f relrowsecurity:bool=f relforcerowsecurity:bool=f "
           "relispopulated:bool=t relreplident:char=n relispartition:bool=f relacl:_text "
           "reloptions:_text relpartbound:pg_node_tree relallvisible:int4=0 relallfrozen:int4=0 "
           "relfrozenxid:xid=0 relminmxid:xid=0",
           add_class_rows},
          {"pg_attribute", 1249,
           "*attrelid:oid attname:name atttypid:oid attlen:int2 attnum:int2 atttypmod:int4 "
           "attndims:int2 attstorage:char attcompression:char= attnotnull:bool=f atthasdef:bool=f "
           "attidentity:char= attgenerated:char= attisdropped:bool=f attislocal:bool=t "
           "attinhcount:int2=0 attcollation:oid attstattarget:int2 attacl:_text attoptions:_text "
           "attfdwoptions:_text attalign:char atthasmissing:bool=f attmissingval:_text",
           add_attribute_rows},
          {"pg_attrdef", kDefaultCatalogOid, "oid:oid *adrelid:oid adnum:int2 adbin:pg_node_tree",
           add_default_rows},
          {"pg_index", 2610,
           "*indexrelid:oid *indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool "
           "indnullsnotdistinct:bool=f indisprimary:bool indisexclusion:bool=f indimmediate:bool=t "
           "indisclustered:bool=f indisvalid:bool=t indcheckxmin:bool=f indisready:bool=t "
           "indislive:bool=t indisreplident:bool indkey:int2vector indcollation:oidvector "
           "indclass:oidvector indoption:int2vector indexprs:pg_node_tree indpred:pg_node_tree",
           add_index_rows},
          {"pg_constraint", kConstraintCatalogOid,
           "oid:oid conname:name ^connamespace:oid contype:char condeferrable:bool=f "
           "condeferred:bool=f conenforced:bool=t convalidated:bool=t *conrelid:oid contypid:oid=0 "
           "conindid:oid=0 conparentid:oid=0 confrelid:oid=0 confupdtype:char confdeltype:char "
           "confmatchtype:char conislocal:bool=t coninhcount:int2=0 connoinherit:bool "
           "conperiod:bool=f conkey:_int2 confkey:_int2",
           add_constraint_rows},
          {"pg_tables", kInvalidOid,
           "^schemaname:name *tablename:name tableowner:name tablespace:name hasindexes:bool "
           "hasrules:bool=f hastriggers:bool=f rowsecurity:bool=f",
           add_table_view_rows},
          {"pg_views", kInvalidOid,
           "^schemaname:name *viewname:name viewowner:name definition:text", add_view_rows},
          {"pg_stat_user_indexes", kInvalidOid,
           "*relid:oid *indexrelid:oid ^schemaname:name *relname:name *indexrelname:name "
           "idx_scan:int8 "
           "idx_tup_read:int8 idx_tup_fetch:int8",
           add_index_activity_rows},
          {"pg_indexes", kInvalidOid,
           "^schemaname:name *tablename:name *indexname:name tablespace:name indexdef:text",
           add_index_view_rows},
      });
}

}  // namespace walshift::sql::system
