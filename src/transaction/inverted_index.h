#pragma once

#include <absl/functional/function_ref.h>

#include "transaction/keys.h"

// An inverted index has an entry for each token of a row's key (types/index_tokens.h). Each is like
// that of an index on an integer. See journal/inverted-indexes.md.
namespace walshift::transaction {

// True if key `position` of an inverted index has the index's operator class. The tokens of all
// such keys form one set. The other keys, which btree_gin permits, are not stored.
bool has_tokens(const catalog::Table& table, const catalog::Index& index, size_t position);

struct Snapshot;
class Database;

// Returns the ascending tokens of the row `values`, or none if `index` omits the row.
std::vector<int64_t> list_row_tokens(const catalog::Table& table, const catalog::Index& index,
                                     const RowValues& values, IndexEvaluator* evaluator);

IndexEntry make_token_entry(const catalog::Index& index, int64_t token, std::string_view row_key);

// Calls `visit` for the result of make_index_entry, or for each entry of an inverted `index`.
void visit_index_entries(const catalog::Table& table, const catalog::Index& index,
                         const RowValues& values, std::string_view row_key,
                         IndexEvaluator* evaluator,
                         absl::FunctionRef<void(const IndexEntry&)> visit);

// Returns the one of `tokens` that probably has the fewest entries, or kUniversalToken for none.
int64_t find_rarest_token(const Database& database, const Snapshot& snapshot,
                          const catalog::Index& index, std::span<const int64_t> tokens);

}  // namespace walshift::transaction
