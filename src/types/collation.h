#pragma once

#include <cstdint>
#include <string_view>

#include "common/format_version.h"
#include "common/identifiers.h"

namespace walshift::types {

// Every collation sorts by bytes. They differ in the characters that have a case and a class: ASCII
// for kC, all of Unicode for kUnicode, and as the catalog says for kDefault. The values are stored.
enum class Collation : uint8_t {
  kDefault = 0,
  kC = 1,
  kUnicode = 2,
  kIndeterminate = 3,  // Of an expression whose operands have different ones.
};

constexpr bool is_defined(Collation collation, FormatVersion) {
  return collation <= Collation::kUnicode;
}

// A row of pg_collation.
struct CollationInfo {
  Oid oid;
  std::string_view name;
  Collation collation;
};

// The first entries are in the order of Collation.
inline constexpr CollationInfo kCollations[] = {
    {100, "default", Collation::kDefault},   {950, "C", Collation::kC},
    {811, "pg_c_utf8", Collation::kUnicode}, {951, "POSIX", Collation::kC},
    {962, "ucs_basic", Collation::kC},       {12340, "C.utf8", Collation::kUnicode}};

}  // namespace walshift::types
