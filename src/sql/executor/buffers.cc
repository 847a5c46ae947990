#include "sql/executor/buffers.h"

#include <algorithm>

#include "runtime/memory_pool.h"

namespace walshift::sql {
namespace {

constexpr size_t kMinSmallStatementLimit = size_t{256} << 10;

// Idle transactions and cursors can hold all work memory, which must not make a small statement
// fail. Small statements may together exceed it by a quarter, and then take turns in this pool.
runtime::MemoryPool small_statement_pool("a query");

size_t get_small_statement_limit() {
  return std::max(kMinSmallStatementLimit, get_work_memory_limit() / 32);
}

bool can_overdraw(size_t statement_size) {
  return statement_size <= get_small_statement_limit() &&
         get_reserved_work_memory() < get_work_memory_limit() / 4 * 5;
}

}  // namespace

size_t estimate_row_size(std::span<const types::Value> values) {
  constexpr size_t kAllocationOverhead = 24;
  size_t size = values.size_bytes();
  for (const types::Value& value : values) {
    if (value.is_external()) [[unlikely]] {
      // Its contents can be read while the row is buffered. An array element has at least 2 bytes.
      const bool is_array = value.get_kind() == types::Value::Kind::kArray;
      size += value.get_shared_size() * (is_array ? sizeof(value) / 2 : 1);
    } else if (value.get_kind() == types::Value::Kind::kBytes) {
      const size_t byte_count = value.get_bytes().size();
      size += byte_count < sizeof(value) ? 0 : kAllocationOverhead + byte_count;
    } else if (value.get_kind() == types::Value::Kind::kArray) {
      size += kAllocationOverhead + sizeof(types::Array) +
              estimate_row_size(value.get_array().elements);
    } else if (value.get_kind() == types::Value::Kind::kRecord) {
      size += kAllocationOverhead + sizeof(types::Record) +
              estimate_row_size(value.get_record().fields);
    }
  }
  return size;
}

bool OperatorMemory::is_memory_low() const {
  return total_.get_size() > get_statement_memory_limit() / 2 ||
         (total_.get_size() > kMinSmallStatementLimit / 2 &&
          get_reserved_work_memory() > get_statement_memory_limit());
}

bool OperatorMemory::try_add_bytes(size_t size) {
  constexpr size_t kStep = MemoryReservation::kGranularity;
  const size_t new_total = total_.get_size() + size;
  if (new_total / kStep == total_.get_size() / kStep || can_overdraw(new_total)) {
    total_.force_add_bytes(size);
  } else if (new_total > get_statement_memory_limit() || !total_.try_add_bytes(size)) {
    return false;
  }
  size_ += size;
  return true;
}

void OperatorMemory::force_add_bytes(size_t size) {
  total_.force_add_bytes(size);
  size_ += size;
}

bool OperatorMemory::add_bytes_or_wait(size_t size) {
  if (try_add_bytes(size)) [[likely]] {
    return true;
  }
  if (total_.get_size() + size > get_small_statement_limit()) {
    return false;
  }
  // A worker must not wait for its leader.
  if (execution_.get_leader() == nullptr) {
    execution_.get_state(&small_statement_pool, [] {
      return small_statement_pool.acquire_memory({get_small_statement_limit()});
    });
  }
  force_add_bytes(size);
  return true;
}

void OperatorMemory::add_spillable_bytes(size_t size) {
  if (!add_bytes_or_wait(size)) {
    force_add_bytes(size);
  }
}

void OperatorMemory::add_bytes(size_t size, std::string_view purpose) {
  if (add_bytes_or_wait(size)) [[likely]] {
    return;
  }
  throw Error(sql_state::kOutOfMemory, "out of memory for {}", purpose)
      .with_detail(fmt::format("The statement needs {} bytes and may use {}. The node has "
                               "reserved {} of {} bytes of work memory.",
                               total_.get_size() + size, get_statement_memory_limit(),
                               get_reserved_work_memory(), get_work_memory_limit()))
      .with_hint("Collect fewer rows in one value, or increase \"memory_budget\".");
}

std::string_view ByteArena::copy_bytes(std::string_view bytes) {
  constexpr size_t kMinBlockSize = 64;
  constexpr size_t kMaxBlockSize = size_t{64} << 10;
  if (blocks_.empty() || blocks_.back().size() + bytes.size() > blocks_.back().capacity()) {
    const size_t size =
        blocks_.empty() ? kMinBlockSize : std::min(2 * blocks_.back().capacity(), kMaxBlockSize);
    blocks_.emplace_back().reserve(std::max(size, bytes.size()));
  }
  std::vector<char>& block = blocks_.back();
  block.insert(block.end(), bytes.begin(), bytes.end());
  return {block.data() + block.size() - bytes.size(), bytes.size()};
}

void RowBuffer::add_row(std::span<const types::Value> row) {
  memory_.add_spillable_bytes(estimate_row_size(row));
  if (row_count_ % kBlockRowCount == 0) {
    memory_.add_spillable_bytes(sizeof(types::Row));
    blocks_.emplace_back().reserve(row_count_ == 0 ? 0 : kBlockRowCount * row.size());
  }
  blocks_.back().insert(blocks_.back().end(), row.begin(), row.end());
  width_ = row.size();
  ++row_count_;
}

}  // namespace walshift::sql
