#pragma once

#include <concepts>
#include <functional>
#include <initializer_list>
#include <ranges>
#include <set>
#include <span>

#include "catalog/catalog.h"
#include "runtime/task.h"
#include "sql/access/privileges.h"
#include "sql/functions/function.h"
#include "sql/session_context.h"
#include "sql/system/relation_selection.h"
#include "sql/system/system_catalog.h"
#include "sql/virtual_table.h"

// A compact notation for system relations, most of whose columns are constant.
namespace walshift::sql::system {

// Converts C++ values to SQL values implicitly.
struct Cell {
  Cell(types::Value value) : value(std::move(value)) {}
  Cell(FixedWidth auto number) : value(types::Value::from_integer(static_cast<int64_t>(number))) {}
  Cell(const std::convertible_to<std::string_view> auto& text)
      : value(types::Value::from_text(text)) {}

  template <typename Element>
  Cell(const std::vector<Element>& elements, int32_t lower_bound = 1) {
    std::vector<types::Value> values;
    for (const Element& element : elements) {
      values.push_back(Cell(element).value);
    }
    value = types::Value::from_array(std::move(values), lower_bound);
  }

  types::Value value;
};

// Returns `cell` if `condition` holds, otherwise NULL.
inline types::Value make_nullable(bool condition, const Cell& cell) {
  return condition ? cell.value : types::Value();
}

// Returns a view of `objects` that yields and checks interrupts before each element. For every loop
// over objects whose number users control; add_row cannot do so, because some callers hold a mutex.
template <std::ranges::viewable_range Range>
auto iterate_with_yields(Range&& objects) {
  return std::views::filter(std::forward<Range>(objects), [](const auto&) {
    runtime::yield_after_long_step();
    return true;
  });
}

// Collects the rows of one read of a relation. The constructor's arguments must outlive it.
class RowBuilder {
 public:
  struct Assignment {
    std::string_view column_name;
    Cell cell;
  };

  RowBuilder(std::span<const VirtualColumn> columns, const types::Row& defaults,
             SessionContext& session, std::span<const types::Value> arguments,
             const RelationSelection& selection)
      : columns_(columns),
        defaults_(defaults),
        session_(session),
        arguments_(arguments),
        selection_(selection) {}

  // The relations whose rows the scan needs; see RelationDefinition::columns.
  auto list_tables() const { return iterate_with_yields(selection_.list_tables()); }
  auto list_sequences() const { return iterate_with_yields(selection_.list_sequences()); }
  std::vector<const VirtualTable*> list_virtual_tables() const;

  // Empty unless the rows are the result of a function.
  std::span<const types::Value> get_arguments() const { return arguments_; }

  SessionContext& get_session() const { return session_; }
  // No row needs freezing, so this xid has the age 0. The age of xid 0 would raise alerts.
  uint32_t get_frozen_xid() const;

  // Columns that are not assigned have their defaults.
  void add_row(std::initializer_list<Assignment> assignments);
  void update_last_row(std::initializer_list<Assignment> assignments);

  VirtualRows release_rows() { return std::move(rows_); }

 private:
  std::span<const VirtualColumn> columns_;
  const types::Row& defaults_;
  SessionContext& session_;
  std::span<const types::Value> arguments_;
  const RelationSelection& selection_;
  VirtualRows rows_;
};

struct RelationDefinition {
  std::string_view name;
  Oid oid;  // kInvalidOid where PostgreSQL has no fixed one.
  // Separated by spaces, each as name:type or name:type=default. The implicit default is NULL.
  // The prefix * marks a column with the name or OID of the relation of RowBuilder's lists that the
  // row comes from, or of one of its indexes. The prefix ^ marks one with that relation's schema.
  std::string_view columns;
  // Null for a kind of object that Walshift does not have.
  void (*add_rows)(const catalog::Catalog&, RowBuilder&) = nullptr;
};

void add_relations(VirtualTableRegistry& registry, std::string_view schema_name,
                   std::initializer_list<RelationDefinition> definitions);

// Adds a function that returns the rows of `definition`.
void add_table_function(FunctionRegistry& registry, const RelationDefinition& definition,
                        std::vector<FunctionParameter> parameters = {});

// Returns the catalog of the session's transaction, valid until the session next waits.
const catalog::Catalog& get_session_catalog(SessionContext& session);

// The parts of add_system_catalog, one per file.
void add_table_catalogs(VirtualTableRegistry& registry);
void add_global_catalogs(VirtualTableRegistry& registry);
void add_publication_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions);
void add_access_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions);
void add_comment_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions);
void add_function_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions);
void add_trigger_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions);
void add_extension_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions);
void add_partition_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions);
void add_absent_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions);
void add_dependency_catalogs(VirtualTableRegistry& registry);
void add_sequence_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions);
void add_size_functions(FunctionRegistry& registry);
void add_information_schema(VirtualTableRegistry& registry);
void add_catalog_functions(FunctionRegistry& registry);

// The OIDs of the catalogs, which identify kinds of objects in pg_depend and pg_description.
inline constexpr Oid kTypeCatalogOid = 1247;
inline constexpr Oid kFunctionCatalogOid = 1255;
inline constexpr Oid kTriggerCatalogOid = 2620;
inline constexpr Oid kClassCatalogOid = 1259;
inline constexpr Oid kDefaultCatalogOid = 2604;
inline constexpr Oid kConstraintCatalogOid = 2606;
inline constexpr Oid kNamespaceCatalogOid = 2615;
inline constexpr Oid kExtensionCatalogOid = 3079;
inline constexpr Oid kPublicationCatalogOid = 6104;
inline constexpr Oid kPublicationTableCatalogOid = 6106;

inline constexpr Oid kHeapMethodOid = 2;
inline constexpr Oid kBtreeMethodOid = 403;
inline constexpr Oid kHashMethodOid = 405;
inline constexpr Oid kGinMethodOid = 2742;

// `visitor` receives each of rows.list_tables() and the OID of its first column (see ColumnIndex).
void visit_column_oids(const catalog::Catalog& catalog, const RowBuilder& rows,
                       const std::function<void(const catalog::Table&, Oid first_oid)>& visitor);

// Returns the row types that pg_type lists: those of composite types, and of the tables that a
// function's signature names. Two rows for every table would slow down each reader of pg_type.
std::set<Oid> list_visible_row_types(const catalog::Catalog& catalog);

// Returns the value of a column such as pg_class.relacl.
types::Value make_grant_list(const catalog::Catalog& catalog, Oid object_oid);

// The values of pg_type.typstorage and pg_type.typcollation.
char get_type_storage(const types::TypeInfo& type);
Oid get_type_collation(const types::TypeInfo& type);

// Returns the default btree operator class for `type`, which has the OID of its input type.
Oid get_operator_class(Oid type);

std::string_view get_action_name(catalog::ReferentialAction action);

// Returns the result of pg_get_indexdef.
std::string format_index_definition(const catalog::Table& table, const catalog::Index& index,
                                    const DisplayOptions& options);

}  // namespace walshift::sql::system
