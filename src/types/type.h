#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/identifiers.h"

// The built-in types, with PostgreSQL's OIDs and type modifiers. Thread-safe.
namespace walshift::types {

inline constexpr Oid kBool = 16;
inline constexpr Oid kBytea = 17;
inline constexpr Oid kChar = 18;  // The one-byte type "char".
inline constexpr Oid kName = 19;
inline constexpr Oid kInt8 = 20;
inline constexpr Oid kInt2 = 21;
inline constexpr Oid kInt2Vector = 22;
inline constexpr Oid kInt4 = 23;
inline constexpr Oid kRegproc = 24;
inline constexpr Oid kText = 25;
inline constexpr Oid kOid = 26;
inline constexpr Oid kTid = 27;  // An integer: the block number, then 16 bits for the offset.
inline constexpr Oid kXid = 28;
inline constexpr Oid kOidVector = 30;
inline constexpr Oid kJson = 114;
inline constexpr Oid kPgNodeTree = 194;
inline constexpr Oid kCidr = 650;
inline constexpr Oid kFloat4 = 700;
inline constexpr Oid kFloat8 = 701;
inline constexpr Oid kUnknown = 705;  // An untyped literal, NULL or parameter.
inline constexpr Oid kInet = 869;     // See network_address.h.
inline constexpr Oid kNameArray = 1003;
inline constexpr Oid kInt2Array = 1005;
inline constexpr Oid kInt4Array = 1007;
inline constexpr Oid kTextArray = 1009;
inline constexpr Oid kOidArray = 1028;
inline constexpr Oid kBpchar = 1042;  // character(n).
inline constexpr Oid kVarchar = 1043;
inline constexpr Oid kDate = 1082;
inline constexpr Oid kTime = 1083;
inline constexpr Oid kTimestamp = 1114;
inline constexpr Oid kTimestamptz = 1184;
inline constexpr Oid kInterval = 1186;
inline constexpr Oid kBit = 1560;  // A text of 0s and 1s.
inline constexpr Oid kVarbit = 1562;
inline constexpr Oid kNumeric = 1700;
inline constexpr Oid kRegprocedure = 2202;
inline constexpr Oid kRegclass = 2205;
inline constexpr Oid kRegtype = 2206;
inline constexpr Oid kRecord = 2249;
inline constexpr Oid kAny = 2276;
inline constexpr Oid kAnyArray = 2277;
inline constexpr Oid kVoid = 2278;
inline constexpr Oid kTrigger = 2279;
inline constexpr Oid kAnyElement = 2283;
inline constexpr Oid kAnyNonArray = 2776;
inline constexpr Oid kUuid = 2950;
inline constexpr Oid kPgLsn = 3220;
inline constexpr Oid kAnyEnum = 3500;
inline constexpr Oid kJsonb = 3802;
inline constexpr Oid kRegnamespace = 4089;
inline constexpr Oid kPgSnapshot = 5038;  // Its text. See xid_snapshot.h.
inline constexpr Oid kXid8 = 5069;
inline constexpr Oid kAnyCompatible = 5077;
inline constexpr Oid kAnyCompatibleArray = 5078;

inline constexpr int32_t kNoTypmod = -1;
// The typmods of varchar, character and numeric include this offset.
inline constexpr int32_t kTypmodOffset = 4;

struct Type {
  constexpr Type(Oid oid = kUnknown, int32_t typmod = kNoTypmod) : oid(oid), typmod(typmod) {}
  bool operator==(const Type&) const = default;

  Oid oid;
  int32_t typmod;
};

// pg_type.typcategory.
enum class Category : char {
  kArray = 'A',
  kBoolean = 'B',
  kComposite = 'C',
  kDatetime = 'D',
  kEnum = 'E',
  kNetwork = 'I',
  kNumeric = 'N',
  kPseudo = 'P',
  kString = 'S',
  kTimespan = 'T',
  kUser = 'U',
  kBitString = 'V',
  kUnknown = 'X',
  kInternal = 'Z',
};

// A row of pg_type.
struct TypeInfo {
  Oid oid;
  std::string name;      // "int4"
  std::string sql_name;  // "integer"
  int16_t length;        // Negative if variable.
  Category category;
  Oid array_type = kInvalidOid;
  bool is_preferred = false;
  Oid element_type = kInvalidOid;
};

std::span<const TypeInfo> get_all_types();

// A user-defined type has an even OID, and its array type the next one. It is an enum, or the row
// type of a table, view or composite type, whose values are records. Only the catalog has their
// names, labels and fields; the functions below describe them as anyenum or record.
inline constexpr Oid kFirstUserTypeOid = 16384;
inline constexpr Oid kFirstRowTypeOid = Oid{1} << 30;
constexpr bool is_user_type(Oid oid) { return oid >= kFirstUserTypeOid; }
constexpr bool is_enum_type(Oid oid) {
  return is_user_type(oid) && oid < kFirstRowTypeOid && oid % 2 == 0;
}
constexpr bool is_row_type(Oid oid) { return oid >= kFirstRowTypeOid && oid % 2 == 0; }
constexpr bool is_record_type(Oid oid) { return oid == kRecord || is_row_type(oid); }

// Convert between a row type and the OID of the object that defines it. get_row_type throws 54000
// for an OID from kFirstRowTypeOid on.
Oid get_row_type(Oid defining_oid);
constexpr Oid get_defining_oid(Oid row_type) { return (row_type - kFirstRowTypeOid) / 2; }

constexpr bool is_polymorphic_type(Oid oid) {
  return oid == kAnyElement || oid == kAnyArray || oid == kAnyNonArray || oid == kAnyEnum ||
         oid == kAnyCompatible || oid == kAnyCompatibleArray;
}

// Return nullptr if there is no such type. `name` is TypeInfo::name, as the parser produces it.
const TypeInfo* find_type(Oid oid);
const TypeInfo* find_type_by_name(std::string_view name);

// Throws 42704 if there is no such type.
const TypeInfo& get_type_info(Oid oid);

// Returns kInvalidOid unless `oid` is an array type.
Oid get_element_type(Oid oid);
inline bool is_array_type(Oid oid) { return get_element_type(oid) != kInvalidOid; }

// Returns the element type of an array type, and any other type unchanged.
inline Oid get_scalar_type(Oid oid) { return is_array_type(oid) ? get_element_type(oid) : oid; }

// Throws 0A000 if `element_type` has no array type.
Oid get_array_type(Oid element_type);

constexpr bool is_integer_type(Oid oid) { return oid == kInt2 || oid == kInt4 || oid == kInt8; }
constexpr bool is_float_type(Oid oid) { return oid == kFloat4 || oid == kFloat8; }
constexpr bool is_json_type(Oid oid) { return oid == kJson || oid == kJsonb; }
constexpr bool is_bit_type(Oid oid) { return oid == kBit || oid == kVarbit; }
constexpr bool is_network_type(Oid oid) { return oid == kInet || oid == kCidr; }
constexpr bool is_string_type(Oid oid) {
  return oid == kText || oid == kVarchar || oid == kBpchar || oid == kName;
}
// The catalog arrays whose subscripts start at 0.
constexpr bool is_vector_type(Oid oid) { return oid == kInt2Vector || oid == kOidVector; }
constexpr bool is_oid_alias_type(Oid oid) {
  return oid == kRegclass || oid == kRegtype || oid == kRegproc || oid == kRegprocedure ||
         oid == kRegnamespace;
}

// Returns the type for a parsed type name, such as ("numeric", {10, 2}). Throws 0A000 for a
// PostgreSQL type that is not implemented, 42704 for another name, and 22023 or 42601 for invalid
// `modifiers`.
Type resolve_type(std::string_view name, std::span<const int32_t> modifiers = {},
                  bool is_array = false);

// Returns the SQL spelling, such as "character varying(16)".
std::string format_type(Type type);

}  // namespace walshift::types
