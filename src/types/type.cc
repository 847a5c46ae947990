#include "types/type.h"

#include <algorithm>
#include <vector>

#include "common/error.h"
#include "types/typmod.h"

namespace walshift::types {
namespace {

constexpr std::string_view kUnsupportedTypeNames[] = {"box",
                                                      "cid",
                                                      "circle",
                                                      "daterange",
                                                      "int4range",
                                                      "int8range",
                                                      "jsonpath",
                                                      "line",
                                                      "lseg",
                                                      "macaddr",
                                                      "macaddr8",
                                                      "money",
                                                      "numrange",
                                                      "path",
                                                      "point",
                                                      "polygon",
                                                      "refcursor",
                                                      "event_trigger",
                                                      "cstring",
                                                      "internal",
                                                      "anyrange",
                                                      "anymultirange",
                                                      "anycompatiblerange",
                                                      "anycompatiblemultirange",
                                                      "anycompatiblenonarray",
                                                      "regconfig",
                                                      "regoper",
                                                      "regrole",
                                                      "timetz",
                                                      "tsquery",
                                                      "tsrange",
                                                      "tstzrange",
                                                      "tsvector",
                                                      "xml"};

TypeInfo make_array_type(const TypeInfo& element) {
  return {element.array_type,
          "_" + element.name,
          element.sql_name + "[]",
          -1,
          Category::kArray,
          kInvalidOid,
          false,
          element.oid};
}

std::vector<TypeInfo> make_types() {
  std::vector<TypeInfo> types = {
      {kBool, "bool", "boolean", 1, Category::kBoolean, 1000, true},
      {kBytea, "bytea", "bytea", -1, Category::kUser, 1001},
      {kChar, "char", "\"char\"", 1, Category::kInternal, 1002},
      {kName, "name", "name", 64, Category::kString, kNameArray},
      {kInt8, "int8", "bigint", 8, Category::kNumeric, 1016},
      {kInt2, "int2", "smallint", 2, Category::kNumeric, kInt2Array},
      {kInt2Vector, "int2vector", "int2vector", -1, Category::kArray, kInvalidOid, false, kInt2},
      {kInt4, "int4", "integer", 4, Category::kNumeric, kInt4Array},
      {kRegproc, "regproc", "regproc", 4, Category::kNumeric, 1008},
      {kText, "text", "text", -1, Category::kString, kTextArray, true},
      {kOid, "oid", "oid", 4, Category::kNumeric, kOidArray, true},
      {kTid, "tid", "tid", 6, Category::kUser, 1010},
      {kXid, "xid", "xid", 4, Category::kUser, 1011},
      {kOidVector, "oidvector", "oidvector", -1, Category::kArray, kInvalidOid, false, kOid},
      {kJson, "json", "json", -1, Category::kUser, 199},
      {kPgNodeTree, "pg_node_tree", "pg_node_tree", -1, Category::kInternal},
      {kFloat4, "float4", "real", 4, Category::kNumeric, 1021},
      {kFloat8, "float8", "double precision", 8, Category::kNumeric, 1022, true},
      {kUnknown, "unknown", "unknown", -2, Category::kUnknown},
      {kBpchar, "bpchar", "character", -1, Category::kString, 1014},
      {kVarchar, "varchar", "character varying", -1, Category::kString, 1015},
      {kDate, "date", "date", 4, Category::kDatetime, 1182},
      {kTime, "time", "time without time zone", 8, Category::kDatetime, 1183},
      {kTimestamp, "timestamp", "timestamp without time zone", 8, Category::kDatetime, 1115},
      {kTimestamptz, "timestamptz", "timestamp with time zone", 8, Category::kDatetime, 1185, true},
      {kInterval, "interval", "interval", 16, Category::kTimespan, 1187, true},
      {kNumeric, "numeric", "numeric", -1, Category::kNumeric, 1231},
      {kRegprocedure, "regprocedure", "regprocedure", 4, Category::kNumeric, 2207},
      {kRegclass, "regclass", "regclass", 4, Category::kNumeric, 2210},
      {kRegtype, "regtype", "regtype", 4, Category::kNumeric, 2211},
      {kRecord, "record", "record", -1, Category::kPseudo, 2287},
      {kAny, "any", "\"any\"", 4, Category::kPseudo},
      {kAnyArray, "anyarray", "anyarray", -1, Category::kPseudo},
      {kVoid, "void", "void", 4, Category::kPseudo},
      {kTrigger, "trigger", "trigger", 4, Category::kPseudo},
      {kAnyElement, "anyelement", "anyelement", 4, Category::kPseudo},
      {kAnyNonArray, "anynonarray", "anynonarray", 4, Category::kPseudo},
      {kAnyEnum, "anyenum", "anyenum", 4, Category::kPseudo},
      {kUuid, "uuid", "uuid", 16, Category::kUser, 2951},
      {kPgLsn, "pg_lsn", "pg_lsn", 8, Category::kUser, 3221},
      {kJsonb, "jsonb", "jsonb", -1, Category::kUser, 3807},
      {kRegnamespace, "regnamespace", "regnamespace", 4, Category::kNumeric, 4090},
      {kPgSnapshot, "pg_snapshot", "pg_snapshot", -1, Category::kUser, 5039},
      {kXid8, "xid8", "xid8", 8, Category::kUser, 271},
      {kBit, "bit", "bit", -1, Category::kBitString, 1561},
      {kVarbit, "varbit", "bit varying", -1, Category::kBitString, 1563, true},
      {kInet, "inet", "inet", -1, Category::kNetwork, 1041, true},
      {kCidr, "cidr", "cidr", -1, Category::kNetwork, 651},
      {kAnyCompatible, "anycompatible", "anycompatible", 4, Category::kPseudo},
      {kAnyCompatibleArray, "anycompatiblearray", "anycompatiblearray", -1, Category::kPseudo},
  };
  for (const TypeInfo& element : std::vector(types)) {
    if (element.array_type != kInvalidOid) {
      types.push_back(make_array_type(element));
    }
  }
  return types;
}

}  // namespace

std::span<const TypeInfo> get_all_types() {
  static const std::vector<TypeInfo> types = make_types();
  return types;
}

const TypeInfo* find_type(Oid oid) {
  if (is_user_type(oid)) {
    static const TypeInfo kEnumType{kAnyEnum, "anyenum", "anyenum", 4, Category::kEnum, kAnyArray};
    static const TypeInfo kEnumArrayType = make_array_type(kEnumType);
    static const TypeInfo kRowType{kRecord,  "record", "record", -1, Category::kComposite,
                                   kAnyArray};
    static const TypeInfo kRowArrayType = make_array_type(kRowType);
    if (oid >= kFirstRowTypeOid) {
      return is_row_type(oid) ? &kRowType : &kRowArrayType;
    }
    return is_enum_type(oid) ? &kEnumType : &kEnumArrayType;
  }
  static const auto types_by_oid = [] {
    std::vector<const TypeInfo*> index;
    for (const TypeInfo& type : get_all_types()) {
      index.resize(std::max<size_t>(index.size(), type.oid + 1));
      index[type.oid] = &type;
    }
    return index;
  }();
  return oid < types_by_oid.size() ? types_by_oid[oid] : nullptr;
}

const TypeInfo* find_type_by_name(std::string_view name) {
  const auto types = get_all_types();
  const auto type = std::ranges::find(types, name, &TypeInfo::name);
  return type == types.end() ? nullptr : &*type;
}

const TypeInfo& get_type_info(Oid oid) {
  const TypeInfo* type = find_type(oid);
  if (type == nullptr) {
    throw Error(sql_state::kUndefinedObject, "type with OID {} does not exist", oid);
  }
  return *type;
}

Oid get_row_type(Oid defining_oid) {
  if (defining_oid >= kFirstRowTypeOid) {
    throw Error(sql_state::kProgramLimitExceeded, "OID {} is too large to have a row type",
                defining_oid);
  }
  return kFirstRowTypeOid + 2 * defining_oid;
}

Oid get_element_type(Oid oid) {
  if (is_user_type(oid)) {
    return oid % 2 == 0 ? kInvalidOid : oid - 1;
  }
  const TypeInfo* type = find_type(oid);
  return type == nullptr ? kInvalidOid : type->element_type;
}

Oid get_array_type(Oid element_type) {
  if (is_enum_type(element_type) || is_row_type(element_type)) {
    return element_type + 1;
  }
  const TypeInfo& type = get_type_info(element_type);
  if (type.array_type == kInvalidOid) {
    throw_unsupported("an array of type " + type.sql_name);
  }
  return type.array_type;
}

Type resolve_type(std::string_view name, std::span<const int32_t> modifiers, bool is_array) {
  const TypeInfo* type = find_type_by_name(name);
  if (type == nullptr) {
    if (std::ranges::count(kUnsupportedTypeNames, name) > 0) {
      throw_unsupported(fmt::format("type {}", name));
    }
    throw Error(sql_state::kUndefinedObject, "type \"{}\" does not exist", name);
  }
  const int32_t typmod = make_typmod(type->oid, modifiers);
  if (is_array && find_interval_field({type->oid, typmod})) {
    throw_unsupported("an array of an interval type with a field");
  }
  return {is_array ? get_array_type(type->oid) : type->oid, typmod};
}

std::string format_type(Type type) {
  const TypeInfo& info = get_type_info(type.oid);
  if (type.typmod < 0) {
    return info.sql_name;
  }
  if (info.element_type != kInvalidOid) {
    return format_type({info.element_type, type.typmod}) + "[]";
  }
  std::string name = info.sql_name;
  return name.insert(std::min(name.find(" with"), name.size()), format_typmod(type));
}

}  // namespace walshift::types
