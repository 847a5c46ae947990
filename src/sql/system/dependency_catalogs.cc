// pg_depend and pg_rewrite. Clients find a column's sequence in them, and pg_dump derives the order
// of a restore from them.
#include <absl/container/flat_hash_map.h>

#include "sql/system/relation_builder.h"
#include "types/identifier.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;

// A view's rule has the OID of the view.
constexpr Oid kRuleCatalogOid = 2618;
constexpr Oid kPublicationSchemaCatalogOid = 6237;

// The values of pg_depend.deptype.
enum class Dependency : char { kNormal = 'n', kAutomatic = 'a', kInternal = 'i', kPartition = 'P' };

struct Address {
  Oid class_oid;
  Oid oid;
  catalog::AttributeNumber column = 0;
};

class DependencyWriter {
 public:
  using enum Dependency;

  DependencyWriter(const Catalog& catalog, RowBuilder& rows) : catalog_(catalog), rows_(rows) {}

  void add_all_rows() {
    for (const auto& [oid, type] : iterate_with_yields(catalog_.get_enums())) {
      add_row({kTypeCatalogOid, oid}, {kNamespaceCatalogOid, type->schema_oid});
    }
    for (const auto& [oid, domain] : iterate_with_yields(catalog_.get_domains())) {
      add_row({kTypeCatalogOid, oid}, {kNamespaceCatalogOid, domain->schema_oid});
    }
    std::ranges::for_each(iterate_with_yields(list_visible_row_types(catalog_)),
                          [this](Oid type) { add_row_type(type); });
    for (const auto& [oid, schema] : iterate_with_yields(catalog_.get_schemas())) {
      for (const catalog::Extension& extension : schema->extensions) {
        add_row({kExtensionCatalogOid, extension.oid}, {kNamespaceCatalogOid, oid});
      }
    }
    for (const auto& [oid, sequence] : rows_.list_sequences()) {
      add_sequence(*sequence);
    }
    for (const auto& [oid, routine] : iterate_with_yields(catalog_.list_routines())) {
      add_routine(*routine);
    }
    visit_column_oids(catalog_, rows_, [this](const catalog::Table& table, Oid first_oid) {
      add_row({kClassCatalogOid, table.oid}, {kNamespaceCatalogOid, table.schema_oid});
      if (table.partition_bound) {
        add_row({kClassCatalogOid, table.oid}, {kClassCatalogOid, table.partition_bound->table_oid},
                kAutomatic);
      }
      add_columns(table, first_oid);
      add_indexes(table);
      add_constraints(table);
      add_triggers(table);
      if (table.is_view()) {
        add_rule(table);
      }
    });
    Oid schema_entry_oid = UINT32_MAX;  // As pg_publication_namespace numbers its rows.
    for (const auto& [oid, publication] : catalog_.get_publications()) {
      for (const Oid schema_oid : publication->schema_oids) {
        const Address address{kPublicationSchemaCatalogOid, --schema_entry_oid};
        add_row(address, {kPublicationCatalogOid, oid}, kAutomatic);
        add_row(address, {kNamespaceCatalogOid, schema_oid}, kAutomatic);
      }
      for (const catalog::PublicationTable& entry : iterate_with_yields(publication->tables)) {
        const Address address{kPublicationTableCatalogOid, entry.oid};
        add_row(address, {kPublicationCatalogOid, oid}, kAutomatic);
        add_row(address, {kClassCatalogOid, entry.table_oid}, kAutomatic);
      }
    }
  }

 private:
  void add_row(Address object, Address referenced, Dependency type = kNormal) {
    rows_.add_row({{"classid", object.class_oid},
                   {"objid", object.oid},
                   {"objsubid", object.column},
                   {"refclassid", referenced.class_oid},
                   {"refobjid", referenced.oid},
                   {"refobjsubid", referenced.column},
                   {"deptype", type}});
  }

  // Without `columns`, the object depends on the whole relation.
  void add_column_rows(Address object, Oid relation_oid,
                       const std::vector<catalog::AttributeNumber>& columns, Dependency type) {
    if (columns.empty()) {
      add_row(object, {kClassCatalogOid, relation_oid}, type);
    }
    for (const catalog::AttributeNumber column : columns) {
      add_row(object, {kClassCatalogOid, relation_oid, column}, type);
    }
  }

  void add_type_reference(Address object, Oid type) {
    if (types::is_user_type(type)) {
      add_row(object, {kTypeCatalogOid, types::get_scalar_type(type)});
    }
  }

  void add_routine_references(Address object, const std::string& text,
                              const catalog::Table& table) {
    for (const Oid oid : list_called_routines(text, table, options_.environment)) {
      add_row(object, {kFunctionCatalogOid, oid});
    }
  }

  void add_row_type(Oid type) {
    const Address address{kTypeCatalogOid, type};
    const Address relation{kClassCatalogOid, types::get_defining_oid(type)};
    if (const catalog::CompositeType* composite = catalog_.find_composite_type(relation.oid)) {
      add_row(address, {kNamespaceCatalogOid, composite->schema_oid});
      add_row(relation, address, kInternal);
      for (const catalog::Column& column : composite->columns) {
        add_type_reference({kClassCatalogOid, relation.oid, column.number}, column.type.oid);
      }
    } else {
      add_row(address, relation, kInternal);
    }
  }

  void add_routine(const catalog::Routine& routine) {
    const Address address{kFunctionCatalogOid, routine.oid};
    add_row(address, {kNamespaceCatalogOid, routine.schema_oid});
    for (const Oid type : routine.list_used_types()) {
      add_type_reference(address, type);
    }
    for (const catalog::RoutineParameter& parameter : routine.parameters) {
      add_sequence_references(address, parameter.default_expression);
      add_routine_references(address, parameter.default_expression, {});
    }
  }

  void add_sequence(const catalog::Sequence& sequence) {
    const Address address{kClassCatalogOid, sequence.oid};
    sequence_oids_[types::quote_literal(
        catalog_.format_qualified_name(sequence.schema_oid, sequence.name))] = sequence.oid;
    add_row(address, {kNamespaceCatalogOid, sequence.schema_oid});
    if (const catalog::Table* table = catalog_.find_table(sequence.owner_table_oid)) {
      const catalog::Column& column = table->get_column(sequence.owner_column);
      add_row(address, {kClassCatalogOid, table->oid, column.number},
              column.identity == catalog::Identity::kNone ? kAutomatic : kInternal);
    }
  }

  // Stored text names a sequence as 'schema.name'::regclass, and the name can contain quotes.
  void add_sequence_references(Address object, std::string_view text) {
    constexpr std::string_view kSuffix = "'::regclass";
    for (size_t end = text.find(kSuffix); end != text.npos; end = text.find(kSuffix, end + 1)) {
      for (size_t start = text.find('\''); start < end; start = text.find('\'', start + 1)) {
        const auto entry = sequence_oids_.find(std::string(text.substr(start, end + 1 - start)));
        if (entry != sequence_oids_.end()) {
          add_row(object, {kClassCatalogOid, entry->second});
        }
      }
    }
  }

  void add_columns(const catalog::Table& table, Oid first_oid) {
    for (const catalog::Column& column : table.columns) {
      if (column.is_dropped) {
        continue;
      }
      const Address address{kClassCatalogOid, table.oid, column.number};
      add_type_reference(address,
                         column.domain_oid != kInvalidOid ? column.domain_oid : column.type.oid);
      if (const auto text = find_visible_default(column, options_.environment)) {
        const Address default_address{kDefaultCatalogOid, first_oid + column.number - 1};
        add_row(default_address, address, column.is_generated() ? kInternal : kAutomatic);
        add_sequence_references(default_address, *text);
        add_routine_references(default_address, *text, table);
      }
    }
  }

  void add_indexes(const catalog::Table& table) {
    for (const catalog::Index* index : table.list_indexes()) {
      Address address{kClassCatalogOid, index->oid};
      if (index->constraint_oid != kInvalidOid) {
        const Address constraint{kConstraintCatalogOid, index->constraint_oid};
        add_row(std::exchange(address, constraint), constraint, kInternal);
      }
      add_column_rows(address, table.oid, index->columns, kAutomatic);
    }
  }

  void add_constraints(const catalog::Table& table) {
    for (const catalog::CheckConstraint& check : table.checks) {
      const Address address{kConstraintCatalogOid, check.oid};
      add_column_rows(address, table.oid, check.columns, kAutomatic);
      add_sequence_references(address, check.expression);
      add_routine_references(address, check.expression, table);
    }
    for (const catalog::ForeignKey& key : table.foreign_keys) {
      const Address address{kConstraintCatalogOid, key.oid};
      add_column_rows(address, table.oid, key.columns, kAutomatic);
      add_column_rows(address, key.parent_oid, key.parent_columns, kNormal);
      add_row(address, {kClassCatalogOid, key.parent_index_oid});
    }
  }

  void add_triggers(const catalog::Table& table) {
    for (const catalog::Trigger& trigger : table.triggers) {
      const Address address{kTriggerCatalogOid, trigger.oid};
      add_row(address, {kClassCatalogOid, table.oid}, kAutomatic);
      add_row(address, {kFunctionCatalogOid, trigger.routine_oid});
      add_routine_references(address, trigger.condition, table);
      if (trigger.inherited_oid != kInvalidOid) {
        add_row(address, {kTriggerCatalogOid, trigger.inherited_oid}, kPartition);
      }
    }
  }

  void add_rule(const catalog::Table& view) {
    const Address rule{kRuleCatalogOid, view.oid};
    add_row(rule, {kClassCatalogOid, view.oid}, kInternal);
    for (const catalog::ViewSource& source : view.view_sources) {
      if (const catalog::Table* table = catalog_.find_table(source.relation_oid)) {
        add_column_rows(rule, table->oid, source.used_columns, kNormal);
        if (source.needs_primary_key && table->primary_key) {
          add_row(rule, {kConstraintCatalogOid, table->primary_key->constraint_oid});
        }
      } else if (source.is_routine) {
        add_row(rule, {kFunctionCatalogOid, source.relation_oid});
      } else {
        add_type_reference(rule, source.relation_oid);
      }
    }
  }

  const Catalog& catalog_;
  RowBuilder& rows_;
  const DisplayOptions options_ = make_display_options(catalog_, rows_.get_session());
  absl::flat_hash_map<std::string, Oid> sequence_oids_;  // By the literal of the qualified name.
};

void add_rule_rows(const Catalog&, RowBuilder& rows) {
  for (const auto& [oid, table] : rows.list_tables()) {
    if (table->is_view()) {
      rows.add_row({{"oid", oid}, {"ev_class", oid}});
    }
  }
}

}  // namespace

void add_dependency_catalogs(VirtualTableRegistry& registry) {
  add_relations(registry, "pg_catalog",
                {{"pg_depend", 2608,
                  "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid "
                  "refobjsubid:int4 deptype:char",
                  [](const Catalog& catalog, RowBuilder& rows) {
                    DependencyWriter(catalog, rows).add_all_rows();
                  }},
                 {"pg_rewrite", kRuleCatalogOid,
                  "oid:oid rulename:name=_RETURN *ev_class:oid ev_type:char=1 ev_enabled:char=O "
                  "is_instead:bool=t",
                  add_rule_rows}});
}

}  // namespace walshift::sql::system
