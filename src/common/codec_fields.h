#pragma once

#include <tuple>

#include "common/format_version.h"

// How a type describes itself to common/codec.h. A struct lists its fields once, in a member
// get_fields() or a free get_fields(Struct&):
//
//   auto get_fields() { return std::tie(term, lsn, codec::kSinceVersion2, new_field); }
//
// Fields are numbered from 1 in list order, and so are the alternatives of a variant, so only ever
// append to either. An alternative that version 1 lacks has a static member kFirstVersion. An
// enumeration has a free function `bool is_defined(Enumeration, FormatVersion)`.
namespace walshift::codec {

// An older version omits the fields after this marker, and they keep their defaults when decoded.
struct Since {
  FormatVersion version;
};

inline constexpr Since kSinceVersion2{kFormatVersion2};
inline constexpr Since kSinceVersion3{kFormatVersion3};
inline constexpr Since kSinceVersion4{kFormatVersion4};

// These markers describe the untagged layout of version 1. New fields need none.
namespace version_1 {

enum class Layout : uint8_t { kPlain, kFixedWidth, kVarints, kUncounted, kSized };

// The integers of the following fields, nested ones included. The default is kFixedWidth.
inline constexpr Layout kFixedWidth = Layout::kFixedWidth;
inline constexpr Layout kVarints = Layout::kVarints;
// The next field is a list without a count, which extends to the end of the input.
inline constexpr Layout kUncounted = Layout::kUncounted;
// The next field is preceded by its size.
inline constexpr Layout kSized = Layout::kSized;

}  // namespace version_1
}  // namespace walshift::codec
