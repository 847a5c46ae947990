#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "decoding/shared_batch.h"

namespace walshift::server {

// Returns a number that is the same for equal descriptions while one of their results exists, and
// is never reused. Thread-safe.
std::shared_ptr<const uint64_t> intern_format(const std::vector<std::string>& description);

// Shares the framed messages of a batch among the streams with the same output. The first stream
// to reach a range of records records what it sends, and the others copy those bytes at once. Not
// thread-safe.
class OutputCache {
 public:
  using Output = decoding::SharedBatch::Output;

  // `description` lists everything but the WAL that determines the output.
  explicit OutputCache(const std::vector<std::string>& description)
      : format_id_(intern_format(description)) {}

  OutputCache(const OutputCache&) = delete;
  OutputCache& operator=(const OutputCache&) = delete;
  ~OutputCache() { finish_recording(); }

  bool has_other_streams() const { return format_id_.use_count() > 1; }

  // Returns the output that starts at the record `index`. After null, call start_recording.
  std::shared_ptr<const Output> claim_output(const decoding::SharedBatch& batch,
                                             size_t index) const {
    return batch.claim_output(*format_id_, index);
  }

  void start_recording(std::shared_ptr<const decoding::SharedBatch> batch, size_t index,
                       WallTime send_time);
  bool is_recording() const { return batch_ != nullptr; }
  void record_bytes(std::string_view bytes) {
    if (is_recording()) {
      append_bytes(bytes);
    }
  }

  // The bytes since the last call are those of the records up to `end_index`. If `dependencies` is
  // null, other streams cannot use them, and the recording ends before them.
  void record_step(size_t end_index, const decoding::OutputDependencies* dependencies);

  // Offers the recorded steps, if any, to the other streams.
  void finish_recording();

 private:
  void append_bytes(std::string_view bytes);

  const std::shared_ptr<const uint64_t> format_id_;
  std::shared_ptr<const decoding::SharedBatch> batch_;
  size_t start_index_ = 0;
  Output output_;
  size_t step_offset_ = 0;  // In output_.bytes.
};

}  // namespace walshift::server
