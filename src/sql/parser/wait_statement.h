#pragma once

#include <string>
#include <string_view>
#include <vector>

// libpg_query 15 lacks PostgreSQL 19's WAIT FOR LSN 'lsn' [WITH (option, ...)]. COPY name TO 'file'
// has the same options, and so stands in for it during parsing.
namespace walshift::sql {

// The type of the node. It has the fields of COPY: "filename" is the LSN, and "options" the list.
inline constexpr std::string_view kWaitStatementType = "WaitForLsn";

struct WaitReplacement {
  std::string text;             // Every token keeps its offset. Empty without `offsets`.
  std::vector<size_t> offsets;  // Of each replaced statement, in ascending order.
};

// Leaves a WAIT whose start is malformed for the parser to reject.
WaitReplacement replace_wait_statements(std::string_view text);

}  // namespace walshift::sql
