#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

namespace walshift {

// A byte offset in the WAL. A committed LSN names the same byte on every node.
using Lsn = uint64_t;
inline constexpr Lsn kInvalidLsn = 0;
inline constexpr Lsn kMaxLsn = std::numeric_limits<Lsn>::max();

// An election term. Each term has at most one primary; 0 precedes the first election.
using Term = uint64_t;

// Identifies a member within its cluster.
using NodeId = uint32_t;
inline constexpr NodeId kNoNode = 0;

// Identifies a catalog object or a type, as in PostgreSQL.
using Oid = uint32_t;
inline constexpr Oid kInvalidOid = 0;

// A transaction id. Protocols with 32-bit xids carry the low half.
using Xid = uint64_t;

// Returns PostgreSQL's notation, such as "16/B374D848".
std::string format_lsn(Lsn lsn);

// Returns nullopt unless `text` is in the notation of format_lsn, in either letter case.
std::optional<Lsn> parse_lsn(std::string_view text);

}  // namespace walshift
