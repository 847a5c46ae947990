#include "transaction/inverted_index.h"

#include "runtime/task.h"
#include "transaction/database.h"
#include "transaction/overlay.h"
#include "types/index_tokens.h"

namespace walshift::transaction {
namespace {

std::string make_token_prefix(const catalog::Index& index, int64_t token) {
  std::string prefix = make_storage_prefix(index.storage_id);
  types::append_key(prefix, types::Value::from_integer(token), types::kInt8);
  return prefix;
}

}  // namespace

bool has_tokens(const catalog::Table& table, const catalog::Index& index, size_t position) {
  const Oid type = table.get_key_type(index, position).oid;
  if (index.method == catalog::IndexMethod::kGinTrigrams) {
    return type == types::kText || type == types::kVarchar;
  }
  return (index.is_inverted() && type == types::kJsonb) ||
         (index.method == catalog::IndexMethod::kGin && types::has_element_tokens(type));
}

std::vector<int64_t> list_row_tokens(const catalog::Table& table, const catalog::Index& index,
                                     const RowValues& values, IndexEvaluator* evaluator) {
  const std::optional<RowValues> key = evaluator->evaluate_key(table, index, values);
  std::vector<int64_t> tokens;
  for (size_t position = 0; key && position < key->size(); ++position) {
    if ((*key)[position].is_null() || !has_tokens(table, index, position)) {
      continue;
    }
    std::vector<int64_t> key_tokens =
        types::list_tokens((*key)[position], table.get_key_type(index, position).oid,
                           index.method == catalog::IndexMethod::kGin);
    key_tokens.insert(key_tokens.begin(), types::kUniversalToken);
    const std::vector<int64_t> earlier_tokens = std::exchange(tokens, {});
    std::ranges::set_union(earlier_tokens, key_tokens, std::back_inserter(tokens));
  }
  return tokens;
}

IndexEntry make_token_entry(const catalog::Index& index, int64_t token, std::string_view row_key) {
  ByteReader reader(row_key);
  reader.read_varint();  // The table's storage id.
  return {make_token_prefix(index, token).append(reader.get_remaining()), {}};
}

void visit_index_entries(const catalog::Table& table, const catalog::Index& index,
                         const RowValues& values, std::string_view row_key,
                         IndexEvaluator* evaluator,
                         absl::FunctionRef<void(const IndexEntry&)> visit) {
  if (!index.is_inverted()) {
    return visit(make_index_entry(table, index, values, row_key, evaluator));
  }
  for (const int64_t token : list_row_tokens(table, index, values, evaluator)) {
    runtime::yield_if_due();
    visit(make_token_entry(index, token, row_key));
  }
}

// Advances through the entries of all tokens in turn, until one has no more.
int64_t find_rarest_token(const Database& database, const Snapshot& snapshot,
                          const catalog::Index& index, std::span<const int64_t> tokens) {
  constexpr size_t kMaxTokenCount = 16;
  constexpr size_t kMaxEntryCount = 1000;
  if (tokens.size() <= 1) {
    return tokens.empty() ? types::kUniversalToken : tokens.front();
  }
  std::vector<std::unique_ptr<storage::Iterator>> iterators;
  for (const int64_t token : tokens.first(std::min(tokens.size(), kMaxTokenCount))) {
    iterators.push_back(
        create_iterator(database.get_store(), snapshot,
                        storage::make_prefix_range(make_token_prefix(index, token))));
  }
  for (size_t step = 0; step < kMaxEntryCount * iterators.size(); ++step) {
    runtime::yield_if_due();
    storage::Iterator& iterator = *iterators[step % iterators.size()];
    if (!iterator.is_valid()) {
      return tokens[step % iterators.size()];
    }
    iterator.advance();
  }
  // The token whose entries have reached the highest row key is the sparsest.
  const auto get_row_key = [&](size_t position) {
    return iterators[position]->is_valid() ? iterators[position]->get_key().substr(
                                                 make_token_prefix(index, tokens[position]).size())
                                           : std::string_view("\xFF");
  };
  size_t best = 0;
  for (size_t position = 1; position < iterators.size(); ++position) {
    best = get_row_key(position) > get_row_key(best) ? position : best;
  }
  return tokens[best];
}

}  // namespace walshift::transaction
