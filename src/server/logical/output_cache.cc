#include "server/logical/output_cache.h"

#include <algorithm>
#include <map>

#include "common/mutex.h"

namespace walshift::server {
namespace {

constexpr size_t kMaxOutputSize = 256 << 10;

}  // namespace

std::shared_ptr<const uint64_t> intern_format(const std::vector<std::string>& description) {
  static Mutex mutex;
  static std::map<std::vector<std::string>, std::weak_ptr<const uint64_t>> ids;
  static uint64_t last_id = 0;
  const LockGuard lock(mutex);
  std::erase_if(ids, [](const auto& element) { return element.second.expired(); });
  std::shared_ptr<const uint64_t> id = ids[description].lock();
  if (!id) {
    ids[description] = id = std::make_shared<const uint64_t>(++last_id);
  }
  return id;
}

void OutputCache::start_recording(std::shared_ptr<const decoding::SharedBatch> batch, size_t index,
                                  WallTime send_time) {
  output_ = {.end_index = index, .send_time = send_time, .dependencies = {batch->get_catalog()}};
  batch_ = std::move(batch);
  start_index_ = index;
  step_offset_ = 0;
}

void OutputCache::append_bytes(std::string_view bytes) {
  if (output_.bytes.size() + bytes.size() > kMaxOutputSize) {
    finish_recording();
  } else {
    output_.bytes += bytes;
  }
}

void OutputCache::record_step(size_t end_index, const decoding::OutputDependencies* dependencies) {
  if (dependencies == nullptr || dependencies->catalog != output_.dependencies.catalog) {
    return finish_recording();
  }
  std::vector<Oid>& oids = output_.dependencies.described_table_oids;
  for (const Oid oid : dependencies->described_table_oids) {
    if (std::ranges::find(oids, oid) == oids.end()) {
      oids.push_back(oid);
    }
  }
  if (std::exchange(step_offset_, output_.bytes.size()) != output_.bytes.size()) {
    output_.last_message_index = end_index - 1;
  }
  output_.end_index = end_index;
  if (end_index == batch_->get_records().size()) {
    finish_recording();
  }
}

void OutputCache::finish_recording() {
  if (is_recording()) {
    output_.bytes.resize(step_offset_);
    batch_->add_output(*format_id_, start_index_, std::exchange(output_, {}));
    batch_ = nullptr;
  }
}

}  // namespace walshift::server
