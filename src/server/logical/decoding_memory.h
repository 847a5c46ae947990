#pragma once

#include <memory>

#include "runtime/memory_pool.h"
#include "wal/reader.h"

namespace walshift::server {

// Waits for `size` bytes of `pool`, which the result holds. What exceeds the pool's capacity is
// charged to work memory even past its limit, so that other sessions cannot make decoding fail.
std::shared_ptr<void> wait_for_memory(runtime::MemoryPool& pool, size_t size,
                                      runtime::Interrupts interrupts);

// One consumer's share of the memory for decoding (journal/consumer-memory.md). Its buffers shrink
// as the node gains consumers. For a record that exceeds them, it waits for a grant from a pool
// that all consumers share, so it must not wait for its client before release_record. Not
// thread-safe.
class DecodingMemory final : public wal::ReadLimiter {
 public:
  DecodingMemory();
  DecodingMemory(const DecodingMemory&) = delete;
  DecodingMemory& operator=(const DecodingMemory&) = delete;
  ~DecodingMemory() override;

  // Returns how much output a consumer collects before it sends or queues it.
  static size_t get_buffer_size();

  size_t get_batch_size() const override { return 2 * get_buffer_size(); }

  // Ignores interrupts, which must not end a stream inside a transaction.
  void reserve_record(size_t record_size) override;

  bool has_reserved_record() const { return record_size_ != 0; }
  void release_record();

 private:
  size_t record_size_ = 0;
  std::shared_ptr<void> grant_;
};

}  // namespace walshift::server
