// The relation and the functions that return the text of COMMENT ON.
#include "sql/functions/extensions.h"
#include "sql/functions/registry.h"
#include "sql/system/relation_builder.h"
#include "sql/virtual_table.h"

namespace walshift::sql::system {
namespace {

using namespace types;
using catalog::Catalog;

// Returns the OID of the catalog that has the object of `comment`, or kInvalidOid if it is dropped.
Oid find_object_class(const Catalog& catalog, const catalog::Comment& comment) {
  const Oid oid = comment.object_oid;
  if (const catalog::Relation relation = catalog.find_relation(oid)) {
    const bool is_dropped =
        comment.column != 0 && relation.table->get_column(comment.column).is_dropped;
    return is_dropped ? kInvalidOid : kClassCatalogOid;
  }
  if (const catalog::Table* table = catalog.find_constraint_owner(oid).table) {
    return table->find_trigger(oid) != nullptr ? kTriggerCatalogOid : kConstraintCatalogOid;
  }
  if (catalog.find_enum(oid) != nullptr || catalog.find_domain(oid) != nullptr ||
      types::is_row_type(oid)) {
    return kTypeCatalogOid;
  }
  if (catalog.find_routine(oid) != nullptr) {
    return kFunctionCatalogOid;
  }
  if (catalog.find_schema(oid) != nullptr) {
    return kNamespaceCatalogOid;
  }
  return find_installed_extension(catalog, oid).extension != nullptr ? kExtensionCatalogOid
                                                                     : kInvalidOid;
}

void add_description_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, comments] : iterate_with_yields(catalog.list_comments())) {
    for (const catalog::Comment& comment : comments->entries) {
      if (const Oid class_oid = find_object_class(catalog, comment)) {
        rows.add_row({{"objoid", comment.object_oid},
                      {"classoid", class_oid},
                      {"objsubid", comment.column},
                      {"description", comment.text}});
      }
    }
  }
}

// The first argument is the object. An empty `class_name` matches every kind of object.
Value find_description(const FunctionCall& call, std::string_view class_name, int64_t column) {
  const Catalog& catalog = get_session_catalog(call.session);
  const auto oid = static_cast<Oid>(call[0].get_integer());
  const catalog::Relation relation = catalog.find_relation(oid);
  const catalog::Table* table = (relation ? relation : catalog.find_constraint_owner(oid)).table;
  const catalog::Schema* schema =
      table == nullptr ? find_installed_extension(catalog, oid).schema : nullptr;
  const catalog::ObjectComments* comments =
      catalog.find_comments(table              ? table->oid
                            : schema           ? schema->oid
                            : is_row_type(oid) ? get_defining_oid(oid)
                                               : oid);
  if (comments == nullptr) {
    return {};
  }
  for (const catalog::Comment& comment : comments->entries) {
    if (comment.object_oid == oid && comment.column == column) {
      const VirtualTable* object_class =
          call.session.get_virtual_tables().find_table(find_object_class(catalog, comment));
      return make_nullable(
          object_class != nullptr && (class_name.empty() || class_name == object_class->name),
          comment.text);
    }
  }
  return {};
}

}  // namespace

void add_comment_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  add_relations(tables, "pg_catalog",
                {{"pg_description", 2609, "objoid:oid classoid:oid objsubid:int4 description:text",
                  add_description_rows}});
  functions.add_scalar(
      "obj_description", {kOid, {kName, "", Value::from_text("")}}, kText,
      [](const FunctionCall& call) { return find_description(call, call[1].get_text(), 0); },
      Volatility::kStable);
  functions.add_scalar(
      "col_description", {kOid, kInt4}, kText,
      [](const FunctionCall& call) {
        return find_description(call, "pg_class", call[1].get_integer());
      },
      Volatility::kStable);
  // Roles and the database have no comments.
  functions.add_scalar("shobj_description", {kOid, kName}, kText,
                       [](const FunctionCall&) { return Value(); });
}

}  // namespace walshift::sql::system
