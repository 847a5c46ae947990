// The catalogs of types, and those whose contents no DDL changes.
#include "sql/access/privileges.h"
#include "sql/functions/function_oids.h"
#include "sql/system/relation_builder.h"
#include "types/cast.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;

constexpr Oid kDefaultCollationOid = types::kCollations[0].oid;

void add_type_row(const types::TypeInfo& type, RowBuilder& rows) {
  const bool is_pseudo =
      type.category == types::Category::kPseudo || type.category == types::Category::kUnknown;
  rows.add_row({{"oid", type.oid},
                {"typname", type.name},
                {"typlen", type.length},
                {"typbyval", type.length > 0 && type.length <= 8},
                {"typtype", is_pseudo ? 'p' : 'b'},
                {"typcategory", type.category},
                {"typispreferred", type.is_preferred},
                {"typelem", type.element_type},
                {"typarray", type.array_type},
                {"typinput", get_input_function_oid(type)},
                {"typoutput", get_format_function_oid(type, FormatFunction::kOutput)},
                {"typreceive", get_format_function_oid(type, FormatFunction::kReceive)},
                {"typsend", get_format_function_oid(type, FormatFunction::kSend)},
                {"typstorage", get_type_storage(type)},
                {"typcollation", get_type_collation(type)}});
}

void add_type_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const types::TypeInfo& type : types::get_all_types()) {
    add_type_row(type, rows);
  }
  for (const auto& [oid, type] : iterate_with_yields(catalog.get_enums())) {
    for (const Oid type_oid : {oid, types::get_array_type(oid)}) {
      add_type_row(catalog.get_type_info(type_oid), rows);
      rows.update_last_row({{"typnamespace", type->schema_oid},
                            {"typowner", get_owner_oid(catalog, oid)},
                            {"typtype", type_oid == oid ? 'e' : 'b'}});
    }
  }
  for (const auto& [oid, domain] : iterate_with_yields(catalog.get_domains())) {
    const catalog::Column& value = domain->value;
    add_type_row(types::get_type_info(value.type.oid), rows);
    rows.update_last_row({{"oid", oid},
                          {"typname", domain->name},
                          {"typnamespace", domain->schema_oid},
                          {"typowner", get_owner_oid(catalog, oid)},
                          {"typtype", 'd'},
                          {"typispreferred", false},
                          {"typelem", kInvalidOid},
                          {"typarray", kInvalidOid},
                          {"typnotnull", value.is_not_null},
                          {"typbasetype", value.type.oid},
                          {"typtypmod", value.type.typmod}});
    if (const auto text =
            display_default(value, make_display_options(catalog, rows.get_session()))) {
      rows.update_last_row({{"typdefault", *text}, {"typdefaultbin", *text}});
    }
  }
  for (const Oid oid : iterate_with_yields(list_visible_row_types(catalog))) {
    for (const Oid type_oid : {oid, types::get_array_type(oid)}) {
      add_type_row(catalog.get_type_info(type_oid), rows);
      rows.update_last_row(
          {{"typnamespace", catalog.find_type_schema(oid)},
           {"typowner", get_owner_oid(catalog, types::get_defining_oid(oid))},
           {"typtype", type_oid == oid ? 'c' : 'b'},
           {"typrelid", type_oid == oid ? types::get_defining_oid(oid) : kInvalidOid}});
    }
  }
}

void add_enum_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, type] : iterate_with_yields(catalog.get_enums())) {
    for (int number = 0; const catalog::EnumLabel& label : type->labels) {
      rows.add_row({{"oid", label.oid},
                    {"enumtypid", oid},
                    {"enumsortorder", types::Value::from_float(++number)},
                    {"enumlabel", label.name}});
    }
  }
}

void add_access_method_rows(const Catalog&, RowBuilder& rows) {
  rows.add_row({{"oid", kHeapMethodOid}, {"amname", "heap"}, {"amtype", 't'}});
  rows.add_row({{"oid", kBtreeMethodOid}, {"amname", "btree"}, {"amtype", 'i'}});
  rows.add_row({{"oid", kHashMethodOid}, {"amname", "hash"}, {"amtype", 'i'}});
  rows.add_row({{"oid", kGinMethodOid}, {"amname", "gin"}, {"amtype", 'i'}});
}

void add_operator_class_rows(const Catalog&, RowBuilder& rows) {
  for (const types::TypeInfo& type : types::get_all_types()) {
    const bool is_polymorphic = type.oid == types::kAnyArray || type.oid == types::kAnyEnum;
    const bool is_sortable = type.category != types::Category::kPseudo &&
                             type.oid != types::kUnknown && type.oid != types::kJson &&
                             type.oid != types::kXid;
    if (is_polymorphic || (is_sortable && get_operator_class(type.oid) == type.oid)) {
      const size_t prefix_size = is_polymorphic ? std::string_view("any").size() : 0;
      rows.add_row({{"oid", type.oid},
                    {"opcname", fmt::format("{}_ops", type.name.substr(prefix_size))},
                    {"opcmethod", kBtreeMethodOid},
                    {"opcintype", type.oid}});
    }
  }
}

void add_collation_rows(const Catalog&, RowBuilder& rows) {
  for (const types::CollationInfo& info : types::kCollations) {
    rows.add_row({{"oid", info.oid},
                  {"collname", std::string(info.name)},
                  {"collprovider", info.oid == kDefaultCollationOid ? 'd' : 'c'}});
  }
}

// As in PostgreSQL, this omits arrays, and the casts that go through a value's text.
void add_cast_rows(const Catalog&, RowBuilder& rows) {
  using enum types::CastContext;
  const auto is_listed = [](const types::TypeInfo& type) {
    return type.element_type == kInvalidOid && type.category != types::Category::kPseudo &&
           type.category != types::Category::kUnknown;
  };
  Oid next_oid = 10000;  // Where PostgreSQL's start.
  for (const types::TypeInfo& source : types::get_all_types()) {
    for (const types::TypeInfo& target : types::get_all_types()) {
      const auto can_cast = std::bind_front(types::can_cast, source.oid, target.oid);
      const bool has_string =
          types::is_string_type(source.oid) || types::is_string_type(target.oid);
      if (source.oid != target.oid && is_listed(source) && is_listed(target) &&
          can_cast(has_string ? kImplicit : kExplicit)) {
        rows.add_row({{"oid", next_oid++},
                      {"castsource", source.oid},
                      {"casttarget", target.oid},
                      {"castcontext", can_cast(kImplicit)     ? 'i'
                                      : can_cast(kAssignment) ? 'a'
                                                              : 'e'}});
      }
    }
  }
}

void add_database_rows(const Catalog& catalog, RowBuilder& rows) {
  rows.add_row({{"oid", kDatabaseOid},
                {"datname", rows.get_session().get_database_name()},
                {"datctype", catalog.has_unicode_rules() ? "C.UTF-8" : "C"},
                {"datacl", make_grant_list(catalog, kDatabaseOid)},
                {"datfrozenxid", rows.get_frozen_xid()}});
}

}  // namespace

std::set<Oid> list_visible_row_types(const Catalog& catalog) {
  std::set<Oid> oids;
  for (const auto& [oid, type] : catalog.get_composite_types()) {
    oids.insert(types::get_row_type(oid));
  }
  for (const auto& [oid, routine] : iterate_with_yields(catalog.list_routines())) {
    for (const Oid type : routine->list_used_types()) {
      if (types::is_row_type(types::get_scalar_type(type))) {
        oids.insert(types::get_scalar_type(type));
      }
    }
  }
  return oids;
}

Oid get_operator_class(Oid type) {
  if (types::is_array_type(type)) {
    return types::kAnyArray;
  }
  if (types::is_enum_type(type)) {
    return types::kAnyEnum;
  }
  return type == types::kVarchar ? types::kText : type;
}

char get_type_storage(const types::TypeInfo& type) { return type.length == -1 ? 'x' : 'p'; }

Oid get_type_collation(const types::TypeInfo& type) {
  return types::is_string_type(type.oid) || types::is_string_type(type.element_type)
             ? kDefaultCollationOid
             : kInvalidOid;
}

void add_global_catalogs(VirtualTableRegistry& registry) {
  add_relations(
      registry, "pg_catalog",
      {
          {"pg_type", kTypeCatalogOid,
           "oid:oid typname:name typnamespace:oid=11 typowner:oid=10 typlen:int2 typbyval:bool "
           "typtype:char typcategory:char typispreferred:bool typisdefined:bool=t typdelim:char=, "
           "typrelid:oid=0 typelem:oid typarray:oid typinput:regproc typoutput:regproc "
           "typreceive:regproc typsend:regproc typstorage:char "
           "typnotnull:bool=f typbasetype:oid=0 typtypmod:int4=-1 typndims:int4=0 typcollation:oid "
           "typdefault:text typdefaultbin:pg_node_tree typacl:_text",
           add_type_rows},
          {"pg_am", 2601, "oid:oid amname:name amhandler:regproc=0 amtype:char",
           add_access_method_rows},
          {"pg_opclass", 2616,
           "oid:oid opcmethod:oid opcname:name opcnamespace:oid=11 opcowner:oid=10 opcintype:oid "
           "opcdefault:bool=t",
           add_operator_class_rows},
          {"pg_collation", 3456,
           "oid:oid collname:name collnamespace:oid=11 collowner:oid=10 collprovider:char=d "
           "collisdeterministic:bool=t collencoding:int4=-1",
           add_collation_rows},
          // psql 15 reads daticulocale, which PostgreSQL 17 renamed to datlocale.
          {"pg_database", 1262,
           "oid:oid datname:name datdba:oid=10 encoding:int4=6 datlocprovider:char=c "
           "datistemplate:bool=f datallowconn:bool=t datconnlimit:int4=-1 dattablespace:oid=1663 "
           "datcollate:text=C "
           "datctype:text datlocale:text daticulocale:text daticurules:text datacl:_text "
           "datcollversion:text datfrozenxid:xid datminmxid:xid=0",
           add_database_rows},

          {"pg_enum", 3501, "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name",
           add_enum_rows},
          {"pg_cast", 2605,
           "oid:oid castsource:oid casttarget:oid castfunc:oid=0 castcontext:char "
           "castmethod:char=f",
           add_cast_rows},
          {"pg_tablespace", 1213, "oid:oid=1663 spcname:name=pg_default spcowner:oid=10",
           [](const Catalog&, RowBuilder& rows) { rows.add_row({}); }},
      });
}

}  // namespace walshift::sql::system
