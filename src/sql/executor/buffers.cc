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

size_t estimate_size(std::span<const types::Value> values) {
  constexpr size_t kAllocationOverhead = 24;
  size_t size = values.size_bytes();
  for (const types::Value& value : values) {
    if (value.get_kind() == types::Value::Kind::kBytes) {
      const size_t byte_count = value.get_bytes().size();
      size += byte_count < sizeof(value) ? 0 : kAllocationOverhead + byte_count;
    } else if (value.get_kind() == types::Value::Kind::kArray) {
      size +=
          kAllocationOverhead + sizeof(types::Array) + estimate_size(value.get_array().elements);
    } else if (value.get_kind() == types::Value::Kind::kRecord) {
      size +=
          kAllocationOverhead + sizeof(types::Record) + estimate_size(value.get_record().fields);
    }
  }
  return size;
}

}  // namespace

bool OperatorMemory::is_scarce() const {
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

void OperatorMemory::add_bytes(size_t size) {
  if (try_add_bytes(size)) [[likely]] {
    return;
  }
  if (total_.get_size() + size > get_small_statement_limit()) {
    throw_out_of_memory(size);
  }
  // A worker must not wait for its leader.
  if (execution_.get_leader() == nullptr) {
    execution_.get_state(&small_statement_pool, [] {
      return small_statement_pool.acquire_memory({get_small_statement_limit()});
    });
  }
  force_add_bytes(size);
}

void OperatorMemory::check_limit() const {
  if (total_.get_size() > get_statement_memory_limit()) {
    throw_out_of_memory(0);
  }
}

void OperatorMemory::throw_out_of_memory(size_t size) const {
  throw Error(sql_state::kOutOfMemory, "out of memory for {}", purpose_)
      .with_detail(fmt::format("The statement needs {} bytes and may use {}. The node has "
                               "reserved {} of {} bytes of work memory.",
                               total_.get_size() + size, get_statement_memory_limit(),
                               get_reserved_work_memory(), get_work_memory_limit()))
      .with_hint("Group or join fewer rows, add an index, or increase \"memory_budget\".");
}

void OperatorMemory::add_row(std::span<const types::Value> row) { add_bytes(estimate_size(row)); }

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
  memory_.add_row(row);
  if (row_count_ % kBlockRowCount == 0) {
    memory_.add_bytes(sizeof(types::Row));
    blocks_.emplace_back().reserve(row_count_ == 0 ? 0 : kBlockRowCount * row.size());
  }
  blocks_.back().insert(blocks_.back().end(), row.begin(), row.end());
  width_ = row.size();
  ++row_count_;
}

}  // namespace walshift::sql
