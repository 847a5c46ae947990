#include "sql/system/column_index.h"
#include "sql/system/relation_builder.h"
#include "types/typmod.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;

// The privileges that SQL defines for columns.
constexpr Privileges kColumnPrivileges =
    privilege::kSelect | privilege::kInsert | privilege::kUpdate | privilege::kReferences;

// Returns the tables and views that the session's role owns or has one of `privileges` on.
auto list_visible_tables(const RowBuilder& rows, Privileges privileges = privilege::kAllOnTable) {
  const Authorizer authorizer(rows.get_session());
  std::vector<std::pair<Oid, catalog::TablePtr>> tables;
  std::ranges::copy_if(rows.list_tables(), std::back_inserter(tables), [&](const auto& entry) {
    return authorizer.has_privilege(entry.first, privileges | privilege::kOwnership);
  });
  return iterate_with_yields(std::move(tables));
}

void add_table_row(const Catalog& catalog, const catalog::Table& table, RowBuilder& rows) {
  rows.add_row({{"table_catalog", rows.get_session().get_database_name()},
                {"table_schema", catalog.find_schema(table.schema_oid)->name},
                {"table_name", table.name}});
}

void add_constraint_row(const Catalog& catalog, const catalog::Table& table, std::string_view name,
                        RowBuilder& rows) {
  add_table_row(catalog, table, rows);
  rows.update_last_row({{"constraint_catalog", rows.get_session().get_database_name()},
                        {"constraint_schema", catalog.find_schema(table.schema_oid)->name},
                        {"constraint_name", name}});
}

void add_schema_rows(const Catalog& catalog, RowBuilder& rows) {
  const Authorizer authorizer(rows.get_session());
  for (const auto& [oid, schema] : iterate_with_yields(catalog.get_schemas())) {
    if (!authorizer.has_privilege(oid,
                                  privilege::kOwnership | privilege::kUsage | privilege::kCreate)) {
      continue;
    }
    rows.add_row({{"catalog_name", rows.get_session().get_database_name()},
                  {"schema_name", schema->name},
                  {"schema_owner", get_owner_name(catalog, schema->oid)}});
  }
}

void add_table_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, table] : list_visible_tables(rows)) {
    add_table_row(catalog, *table, rows);
    rows.update_last_row({{"table_type", table->is_view()        ? "VIEW"
                                         : table->is_temporary() ? "LOCAL TEMPORARY"
                                                                 : "BASE TABLE"}});
  }
}

void assign_type_limits(types::Type type, RowBuilder& rows) {
  const auto assign_precision = [&](int precision, int radix, const Cell& scale) {
    rows.update_last_row({{"numeric_precision", precision},
                          {"numeric_precision_radix", radix},
                          {"numeric_scale", scale}});
  };
  if (types::is_integer_type(type.oid)) {
    assign_precision(8 * types::get_type_info(type.oid).length, 2, 0);
  } else if (types::is_float_type(type.oid)) {
    assign_precision(type.oid == types::kFloat4 ? 24 : 53, 2, types::Value());
  } else if (type.typmod != types::kNoTypmod && type.oid == types::kNumeric) {
    assign_precision(types::get_numeric_precision(type.typmod), 10,
                     types::get_numeric_scale(type.typmod));
  } else if (type.oid == types::kNumeric) {
    rows.update_last_row({{"numeric_precision_radix", 10}});
  } else if (type.typmod != types::kNoTypmod && types::is_string_type(type.oid)) {
    rows.update_last_row({{"character_maximum_length", type.typmod - types::kTypmodOffset}});
  } else if (type.typmod != types::kNoTypmod && types::is_bit_type(type.oid)) {
    rows.update_last_row({{"character_maximum_length", type.typmod}});
  } else if (type.oid == types::kDate) {
    rows.update_last_row({{"datetime_precision", 0}});
  } else if (type.oid == types::kTime || type.oid == types::kTimestamp ||
             type.oid == types::kTimestamptz || type.oid == types::kInterval) {
    // The low half of the modifier has the precision, or all bits set.
    rows.update_last_row({{"datetime_precision", std::min(type.typmod & 0xFFFF, 6)}});
  }
}

void assign_identity(const Catalog& catalog, Oid table_oid, const catalog::Column& column,
                     RowBuilder& rows) {
  const catalog::Sequence* sequence = catalog.find_sequence(
      ColumnIndex::get_for_catalog(catalog)->find_owned_sequence(table_oid, column.number));
  if (sequence == nullptr) {
    return;
  }
  rows.update_last_row({{"is_identity", "YES"},
                        {"identity_generation",
                         column.identity == catalog::Identity::kAlways ? "ALWAYS" : "BY DEFAULT"},
                        {"identity_start", std::to_string(sequence->start_value)},
                        {"identity_increment", std::to_string(sequence->increment)},
                        {"identity_maximum", std::to_string(sequence->maximum_value)},
                        {"identity_minimum", std::to_string(sequence->minimum_value)}});
}

void add_column_rows(const Catalog& catalog, RowBuilder& rows) {
  const DisplayOptions options = make_display_options(catalog, rows.get_session());
  for (const auto& [oid, table] : list_visible_tables(rows, kColumnPrivileges)) {
    for (const catalog::Column& column : table->columns) {
      if (column.is_dropped) {
        continue;
      }
      const types::TypeInfo type = catalog.get_type_info(column.type.oid);
      const auto default_text = display_default(column, options);
      add_table_row(catalog, *table, rows);
      rows.update_last_row(
          {{"column_name", column.name},
           {"ordinal_position", column.number},
           {"column_default", make_nullable(default_text.has_value(), default_text.value_or(""))},
           {"is_nullable", column.is_not_null ? "NO" : "YES"},
           {"data_type", type.element_type != kInvalidOid ? "ARRAY" : type.sql_name},
           {"udt_name", type.name}});
      if (column.identity != catalog::Identity::kNone) {
        assign_identity(catalog, oid, column, rows);
      }
      if (column.is_generated()) {
        rows.update_last_row(
            {{"is_generated", "ALWAYS"},
             {"generation_expression",
              display_expressions(*find_visible_default(column, options.environment), table.get(),
                                  options)}});
      }
      if (column.collation != types::Collation::kDefault) {
        rows.update_last_row(
            {{"collation_name", types::kCollations[static_cast<int>(column.collation)].name}});
      }
      assign_type_limits(column.type, rows);
      if (const catalog::Domain* domain = catalog.find_domain(column.domain_oid)) {
        rows.update_last_row({{"domain_schema", catalog.find_schema(domain->schema_oid)->name},
                              {"domain_name", domain->name}});
      }
      if (const catalog::Enum* definition = catalog.find_enum(types::get_scalar_type(type.oid))) {
        rows.update_last_row({{"data_type", definition->oid == type.oid ? "USER-DEFINED" : "ARRAY"},
                              {"udt_schema", catalog.find_schema(definition->schema_oid)->name}});
      }
    }
  }
}

void add_constraint_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, table] :
       list_visible_tables(rows, privilege::kAllOnTable & ~privilege::kSelect)) {
    for (const catalog::Index* index : table->list_indexes()) {
      if (index->constraint_oid != kInvalidOid && !index->is_exclusion) {
        add_constraint_row(catalog, *table, index->name, rows);
        rows.update_last_row(
            {{"constraint_type", index->is_primary_key() ? "PRIMARY KEY" : "UNIQUE"}});
      }
    }
    for (const catalog::ForeignKey& key : table->foreign_keys) {
      add_constraint_row(catalog, *table, key.name, rows);
      rows.update_last_row({{"constraint_type", "FOREIGN KEY"},
                            {"is_deferrable", key.is_deferrable ? "YES" : "NO"},
                            {"initially_deferred", key.is_initially_deferred ? "YES" : "NO"}});
    }
    for (const catalog::CheckConstraint& check : table->checks) {
      add_constraint_row(catalog, *table, check.name, rows);
    }
  }
}

const catalog::Index& get_parent_index(const Catalog& catalog, const catalog::ForeignKey& key) {
  return *catalog.find_relation(key.parent_index_oid).index;
}

// Returns the 1-based position of each referenced column in the referenced index.
std::vector<int> list_key_positions(const Catalog& catalog, const catalog::ForeignKey& key) {
  const std::vector<catalog::AttributeNumber>& columns = get_parent_index(catalog, key).columns;
  std::vector<int> positions;
  positions.reserve(key.parent_columns.size());
  for (const catalog::AttributeNumber number : key.parent_columns) {
    positions.push_back(static_cast<int>(std::ranges::find(columns, number) - columns.begin()) + 1);
  }
  return positions;
}

void add_key_column_rows(const Catalog& catalog, RowBuilder& rows) {
  const auto add_key = [&](const catalog::Table& table, const auto& key,
                           const std::vector<int>& parent_positions) {
    for (int position = 0; const std::string& name : table.get_column_names(key.columns)) {
      add_constraint_row(catalog, table, key.name, rows);
      if (!parent_positions.empty()) {
        rows.update_last_row({{"position_in_unique_constraint", parent_positions[position]}});
      }
      rows.update_last_row({{"column_name", name}, {"ordinal_position", ++position}});
    }
  };
  for (const auto& [oid, table] : list_visible_tables(rows, kColumnPrivileges)) {
    for (const catalog::Index* index : table->list_indexes()) {
      if (index->constraint_oid != kInvalidOid && !index->is_exclusion) {
        add_key(*table, *index, {});
      }
    }
    for (const catalog::ForeignKey& key : table->foreign_keys) {
      add_key(*table, key, list_key_positions(catalog, key));
    }
  }
}

// For a foreign key, these are the referenced columns.
void add_constraint_column_rows(const Catalog& catalog, RowBuilder& rows) {
  const Authorizer authorizer(rows.get_session());
  for (const auto& [oid, table] : rows.list_tables()) {
    const auto add_columns = [&](std::string_view constraint_name, const catalog::Table& used_table,
                                 const std::vector<catalog::AttributeNumber>& columns) {
      if (!authorizer.has_privilege(used_table.oid, privilege::kOwnership)) {
        return;
      }
      for (const std::string& name : used_table.get_column_names(columns)) {
        add_constraint_row(catalog, used_table, constraint_name, rows);
        rows.update_last_row({{"column_name", name},
                              {"constraint_schema", catalog.find_schema(table->schema_oid)->name}});
      }
    };
    for (const catalog::CheckConstraint& check : table->checks) {
      add_columns(check.name, *table, check.columns);
    }
    for (const catalog::Index* index : table->list_indexes()) {
      if (index->constraint_oid != kInvalidOid && !index->is_exclusion) {
        add_columns(index->name, *table, index->columns);
      }
    }
    for (const catalog::ForeignKey& key : table->foreign_keys) {
      add_columns(key.name, *catalog.find_table(key.parent_oid), key.parent_columns);
    }
  }
}

void add_referential_constraint_rows(const Catalog& catalog, RowBuilder& rows) {
  const std::string& database_name = rows.get_session().get_database_name();
  for (const auto& [oid, table] :
       list_visible_tables(rows, privilege::kAllOnTable & ~privilege::kSelect)) {
    for (const catalog::ForeignKey& key : table->foreign_keys) {
      rows.add_row({{"constraint_catalog", database_name},
                    {"constraint_schema", catalog.find_schema(table->schema_oid)->name},
                    {"constraint_name", key.name},
                    {"match_option", key.is_match_full ? "FULL" : "NONE"},
                    {"update_rule", get_action_name(key.update_action)},
                    {"delete_rule", get_action_name(key.delete_action)}});
      if (const catalog::Index& index = get_parent_index(catalog, key);
          index.constraint_oid != kInvalidOid) {
        rows.update_last_row(
            {{"unique_constraint_catalog", database_name},
             {"unique_constraint_schema",
              catalog.find_schema(catalog.find_table(key.parent_oid)->schema_oid)->name},
             {"unique_constraint_name", index.name}});
      }
    }
  }
}

// Omits the sequences of identity columns.
void add_sequence_rows(const Catalog& catalog, RowBuilder& rows) {
  const Authorizer authorizer(rows.get_session());
  for (const auto& [oid, sequence] : rows.list_sequences()) {
    const catalog::Table* owner = catalog.find_table(sequence->owner_table_oid);
    if ((owner != nullptr &&
         owner->get_column(sequence->owner_column).identity != catalog::Identity::kNone) ||
        !authorizer.has_privilege(oid, privilege::kAllOnSequence | privilege::kOwnership)) {
      continue;
    }
    rows.add_row({{"sequence_catalog", rows.get_session().get_database_name()},
                  {"sequence_schema", catalog.find_schema(sequence->schema_oid)->name},
                  {"sequence_name", sequence->name},
                  {"data_type", types::format_type(sequence->type_oid)},
                  {"start_value", std::to_string(sequence->start_value)},
                  {"minimum_value", std::to_string(sequence->minimum_value)},
                  {"maximum_value", std::to_string(sequence->maximum_value)},
                  {"increment", std::to_string(sequence->increment)}});
    assign_type_limits(sequence->type_oid, rows);
  }
}

void add_view_rows(const Catalog& catalog, RowBuilder& rows) {
  const Authorizer authorizer(rows.get_session());
  for (const auto& [oid, view] : list_visible_tables(rows)) {
    if (!view->is_view()) {
      continue;
    }
    add_table_row(catalog, *view, rows);
    if (const auto text =
            authorizer.has_privilege(oid, privilege::kOwnership)
                ? display_view(*view, make_display_options(catalog, rows.get_session()))
                : std::nullopt) {
      rows.update_last_row({{"view_definition", *text}});
    }
  }
}

}  // namespace

void add_information_schema(VirtualTableRegistry& registry) {
  add_relations(
      registry, "information_schema",
      {
          {"schemata", kInvalidOid, "catalog_name:name schema_name:name schema_owner:name",
           add_schema_rows},
          {"tables", kInvalidOid,
           "table_catalog:name ^table_schema:name *table_name:name table_type:varchar",
           add_table_rows},
          {"columns", kInvalidOid,
           "table_catalog:name ^table_schema:name *table_name:name column_name:name "
           "ordinal_position:int4 column_default:varchar is_nullable:varchar data_type:varchar "
           "character_maximum_length:int4 numeric_precision:int4 numeric_precision_radix:int4 "
           "numeric_scale:int4 udt_schema:name=pg_catalog udt_name:name is_identity:varchar=NO "
           "is_generated:varchar=NEVER generation_expression:varchar datetime_precision:int4 "
           "character_set_name:name collation_name:name identity_generation:varchar "
           "identity_start:varchar identity_increment:varchar identity_maximum:varchar "
           "identity_minimum:varchar identity_cycle:varchar=NO domain_schema:name domain_name:name",
           add_column_rows},
          {"table_constraints", kInvalidOid,
           "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name "
           "^table_schema:name *table_name:name constraint_type:varchar=CHECK "
           "is_deferrable:varchar=NO initially_deferred:varchar=NO",
           add_constraint_rows},
          {"constraint_column_usage", kInvalidOid,
           "table_catalog:name table_schema:name table_name:name column_name:name "
           "constraint_catalog:name constraint_schema:name constraint_name:name",
           add_constraint_column_rows},
          {"key_column_usage", kInvalidOid,
           "constraint_catalog:name constraint_schema:name constraint_name:name table_catalog:name "
           "^table_schema:name *table_name:name column_name:name ordinal_position:int4 "
           "position_in_unique_constraint:int4",
           add_key_column_rows},
          {"referential_constraints", kInvalidOid,
           "constraint_catalog:name ^constraint_schema:name constraint_name:name "
           "unique_constraint_catalog:name unique_constraint_schema:name "
           "unique_constraint_name:name "
           "match_option:varchar update_rule:varchar delete_rule:varchar",
           add_referential_constraint_rows},
          {"sequences", kInvalidOid,
           "sequence_catalog:name ^sequence_schema:name *sequence_name:name data_type:varchar "
           "numeric_precision:int4 numeric_precision_radix:int4 numeric_scale:int4 "
           "start_value:varchar minimum_value:varchar maximum_value:varchar increment:varchar "
           "cycle_option:varchar=NO",
           add_sequence_rows},
          {"views", kInvalidOid,
           "table_catalog:name ^table_schema:name *table_name:name view_definition:varchar "
           "check_option:varchar=NONE is_updatable:varchar=NO is_insertable_into:varchar=NO "
           "is_trigger_updatable:varchar=NO is_trigger_deletable:varchar=NO "
           "is_trigger_insertable_into:varchar=NO",
           add_view_rows},
      });
}

}  // namespace walshift::sql::system
