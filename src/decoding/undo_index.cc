#include "decoding/undo_index.h"

#include "common/bytes.h"
#include "runtime/task.h"
#include "storage/temporary_store.h"

namespace walshift::decoding {
namespace {

using VersionMap = absl::btree_map<std::string, std::string>;

class MapIterator final : public storage::Iterator {
 public:
  MapIterator(const VersionMap& map, const storage::KeyRange& range)
      : position_(map.lower_bound(range.begin)), end_(map.lower_bound(range.end)) {}

  bool is_valid() const override { return position_ != end_; }
  std::string_view get_key() const override { return position_->first; }
  storage::VersionedValue get_value() const override { return {.bytes = position_->second}; }
  void advance() override { ++position_; }

 private:
  VersionMap::const_iterator position_;
  const VersionMap::const_iterator end_;
};

class UndoIterator final : public storage::Iterator {
 public:
  // The keys of `versions` start with `prefix_size` other bytes.
  UndoIterator(std::unique_ptr<Iterator> rows, std::unique_ptr<Iterator> versions,
               size_t prefix_size)
      : rows_(std::move(rows)), versions_(std::move(versions)), prefix_size_(prefix_size) {
    find_row();
  }

  bool is_valid() const override { return is_at_version_ || rows_->is_valid(); }
  std::string_view get_key() const override {
    return is_at_version_ ? get_version_key() : rows_->get_key();
  }
  storage::VersionedValue get_value() const override {
    return {.bytes =
                is_at_version_ ? versions_->get_value().bytes.substr(1) : rows_->get_value().bytes};
  }
  void advance() override {
    (is_at_version_ ? versions_ : rows_)->advance();
    find_row();
  }

 private:
  std::string_view get_version_key() const { return versions_->get_key().substr(prefix_size_); }

  void find_row() {
    for (;; versions_->advance()) {
      is_at_version_ =
          versions_->is_valid() && (!rows_->is_valid() || get_version_key() <= rows_->get_key());
      if (!is_at_version_) {
        return;
      }
      if (rows_->is_valid() && rows_->get_key() == get_version_key()) {
        rows_->advance();
      }
      if (!versions_->get_value().bytes.empty()) {
        return;
      }
      runtime::yield_if_due();
    }
  }

  const std::unique_ptr<Iterator> rows_;
  const std::unique_ptr<Iterator> versions_;
  const size_t prefix_size_;
  bool is_at_version_ = false;
};

}  // namespace

UndoIndex::~UndoIndex() {
  if (spilled_versions_) {
    spill_directory_.release_index(std::move(spilled_versions_),
                                   storage::make_prefix_range(prefix_));
  }
}

void UndoIndex::add_version(std::string_view key, std::optional<std::string_view> row) {
  if (std::string value;
      versions_.contains(absl::string_view(key.data(), key.size())) ||
      (spilled_versions_ && spilled_versions_->read_value(prefix_ + std::string(key), value))) {
    return;
  }
  versions_.emplace(key, row ? std::string(1, '\1').append(*row) : std::string());
  memory_size_ += sizeof(VersionMap::value_type) + key.size() + row.value_or("").size();
  if (memory_size_ >= spill_directory_.get_threshold_size()) {
    spill_versions();
  }
}

void UndoIndex::spill_versions() {
  runtime::run_blocking([this] {
    spill_directory_.check_disk_space(memory_size_);
    if (!spilled_versions_) {
      ByteWriter(prefix_).write_varint(spill_directory_.allocate_id());
      spilled_versions_ = spill_directory_.acquire_index();
    }
    std::vector<storage::TemporaryStore::Item> items;
    for (auto& [key, value] : versions_) {
      items.emplace_back(prefix_ + key, std::move(value));
    }
    spilled_versions_->put_items(items);
  });
  versions_.clear();
  memory_size_ = 0;
}

std::unique_ptr<storage::Iterator> UndoIndex::undo_changes(
    std::unique_ptr<storage::Iterator> current_rows, const storage::KeyRange& range) {
  if (spilled_versions_ && !versions_.empty()) {
    spill_versions();
  }
  return std::make_unique<UndoIterator>(
      std::move(current_rows),
      spilled_versions_
          ? spilled_versions_->create_iterator({prefix_ + range.begin, prefix_ + range.end},
                                               storage::Direction::kForward)
          : std::make_unique<MapIterator>(versions_, range),
      prefix_.size());
}

}  // namespace walshift::decoding
