#include "transaction/block_run.h"

#include <algorithm>

#include "runtime/task.h"

namespace walshift::transaction {

void BlockRun::add_entry(std::string_view key, std::string_view value) {
  // A block's bounds stay in memory, so long keys get proportionally large blocks.
  constexpr size_t kMinKeyCount = 64;
  if (writer_.get_block().size() >= std::max(block_size_, kMinKeyCount * key.size())) {
    finish_block();
  }
  if (writer_.get_block().empty()) {
    first_key_ = key;
  }
  writer_.add_entry(key, value);
  ++entry_count_;
}

void BlockRun::finish_block() {
  if (!writer_.get_block().empty()) {
    blocks_.push_back(
        {std::string(writer_.get_block()), first_key_, std::string(writer_.get_last_key())});
    writer_.clear_block();
  }
}

void BlockRun::visit_entries(
    absl::FunctionRef<void(std::string_view, std::string_view)> visit) const {
  for (const Block& block : blocks_) {
    for (storage::SortedBlockReader reader(block.bytes); reader.read_entry();) {
      runtime::yield_if_due();
      visit(reader.get_key(), reader.get_value());
    }
  }
}

bool BlockRun::matches_any_key(absl::FunctionRef<bool(std::string_view)> predicate) const {
  bool has_match = false;
  visit_entries([&](std::string_view key, auto) { has_match = has_match || predicate(key); });
  return has_match;
}

bool BlockRun::has_any_key(storage::Iterator& keys,
                           absl::FunctionRef<bool(std::string_view)> has_key) const {
  constexpr size_t kStepsPerLookup = 8;
  size_t step_count = kStepsPerLookup * entry_count_;
  return keys.is_valid() && matches_any_key([&](std::string_view key) {
           for (; step_count > 0 && keys.is_valid() && keys.get_key() < key; --step_count) {
             runtime::yield_if_due();
             keys.advance();
           }
           return step_count == 0 ? has_key(key) : keys.is_valid() && keys.get_key() == key;
         });
}

bool BlockRun::has_any_key(std::vector<std::string> keys) const {
  std::ranges::sort(keys);
  return !keys.empty() && matches_any_key([&](std::string_view key) {
    return std::binary_search(keys.begin(), keys.end(), key);
  });
}

}  // namespace walshift::transaction
