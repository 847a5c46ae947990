#include "transaction/overlay.h"

#include <algorithm>

#include "runtime/task.h"
#include "storage/repaired_ranges.h"
#include "transaction/keys.h"
#include "types/row_codec.h"

namespace walshift::transaction {
namespace {

using storage::MutationType;

void patch_row(std::optional<std::string_view> row, const storage::Mutation& patch,
               std::string& output) {
  if (!row) {
    throw Error(sql_state::kDataCorrupted,
                "the transaction that ends at LSN {} patches a row that does not exist",
                format_lsn(patch.lsn));
  }
  output.clear();
  types::append_patched_row(output, *row, patch.value);
}

class OverlayIterator final : public storage::Iterator {
 public:
  OverlayIterator(const Overlay& overlay, const storage::RepairedRanges& repaired_ranges,
                  std::unique_ptr<Iterator> base, std::unique_ptr<Iterator> staged,
                  storage::Direction direction)
      : overlay_(overlay),
        repaired_ranges_(repaired_ranges),
        base_(std::move(base)),
        staged_(std::move(staged)),
        prefix_size_(make_staging_prefix(overlay.begin_lsn).size()),
        is_forward_(direction == storage::Direction::kForward) {
    find_current_key();
  }

  bool is_valid() const override { return is_staged_ || is_in_base_; }
  std::string_view get_key() const override {
    return is_staged_ ? staged_->get_key().substr(prefix_size_) : base_->get_key();
  }
  storage::VersionedValue get_value() const override {
    return is_staged_ ? value_ : base_->get_value();
  }

  void advance() override {
    skip_current_key();
    find_current_key();
  }

 private:
  void skip_current_key() {
    if (is_in_base_) {
      base_->advance();
    }
    if (is_staged_) {
      staged_->advance();
    }
  }

  void skip_repaired_keys() {
    while (staged_->is_valid() &&
           repaired_ranges_.includes_change(staged_->get_key().substr(prefix_size_),
                                            overlay_.commit_lsn)) {
      staged_->advance();
      runtime::yield_if_due();
    }
  }

  void find_current_key() {
    for (;; skip_current_key()) {
      if (overlay_.commit_lsn <= repaired_ranges_.get_max_lsn()) [[unlikely]] {
        skip_repaired_keys();
      }
      is_in_base_ = base_->is_valid();
      is_staged_ = staged_->is_valid();
      if (is_in_base_ && is_staged_) {
        if (const int order = get_key().compare(base_->get_key()); order != 0) {
          is_staged_ = (order < 0) == is_forward_;
          is_in_base_ = !is_staged_;
        }
      }
      if (!is_staged_) {
        return;
      }
      const storage::Mutation mutation =
          decode_staged_value(overlay_, get_key(), staged_->get_value().bytes);
      value_ = {mutation.lsn, mutation.value};
      if (mutation.type == MutationType::kPatch) {
        patch_row(is_in_base_ ? std::optional(base_->get_value().bytes) : std::nullopt, mutation,
                  patched_row_);
        value_.bytes = patched_row_;
      }
      if (mutation.type != MutationType::kErase) {
        return;
      }
      runtime::yield_if_due();
    }
  }

  const Overlay& overlay_;
  const storage::RepairedRanges& repaired_ranges_;
  const std::unique_ptr<Iterator> base_;
  const std::unique_ptr<Iterator> staged_;
  const size_t prefix_size_;
  const bool is_forward_;
  // Which of the two iterators are at the current key.
  bool is_in_base_ = false;
  bool is_staged_ = false;
  storage::VersionedValue value_;
  std::string patched_row_;
};

// Omits the hidden versions of a snapshot.
class CommittedIterator final : public storage::Iterator {
 public:
  CommittedIterator(const Snapshot& snapshot, std::unique_ptr<Iterator> base)
      : snapshot_(snapshot), base_(std::move(base)) {
    skip_hidden_versions();
  }

  bool is_valid() const override { return base_->is_valid(); }
  std::string_view get_key() const override { return base_->get_key(); }
  storage::VersionedValue get_value() const override { return base_->get_value(); }

  void advance() override {
    base_->advance();
    skip_hidden_versions();
  }

 private:
  void skip_hidden_versions() {
    for (; base_->is_valid() && snapshot_.hides_version(base_->get_value().lsn); base_->advance()) {
      runtime::yield_if_due();
    }
  }

  const Snapshot& snapshot_;
  const std::unique_ptr<Iterator> base_;
};

}  // namespace

bool Overlay::may_contain(std::string_view key) const {
  const catalog::StorageId storage_id = get_storage_id(key);
  return storage_id == storage_ids.back() ? key >= drain_key
                                          : std::ranges::count(storage_ids, storage_id) > 0;
}

std::string make_staging_prefix(Lsn begin_lsn) {
  return make_system_key(SystemKey::kStagedMutation, begin_lsn);
}

void start_staged_value(MutationType type, std::string& output) {
  output.push_back(static_cast<char>(type));
}

storage::Mutation decode_staged_value(const Overlay& overlay, std::string_view key,
                                      std::string_view staged_value) {
  return {static_cast<MutationType>(staged_value.at(0)), overlay.commit_lsn, key,
          staged_value.substr(1)};
}

std::optional<Lsn> read_value(const storage::Store& store, const Snapshot& snapshot,
                              std::string_view key, std::string& value) {
  std::optional<Lsn> lsn = store.read_value(snapshot.rows, key, value);
  if (lsn && snapshot.hides_version(*lsn)) [[unlikely]] {
    lsn.reset();
  }
  for (const Overlay& overlay : snapshot.overlays) {
    std::string staged_value;
    if (!overlay.may_contain(key) ||
        store.get_repaired_ranges().includes_change(key, overlay.commit_lsn) ||
        !store.read_value(snapshot.rows, make_staging_prefix(overlay.begin_lsn).append(key),
                          staged_value)) {
      continue;
    }
    const storage::Mutation mutation = decode_staged_value(overlay, key, staged_value);
    if (mutation.type == MutationType::kPatch) {
      const std::string row = std::exchange(value, {});
      patch_row(lsn ? std::optional<std::string_view>(row) : std::nullopt, mutation, value);
    } else {
      value = mutation.value;
    }
    lsn = mutation.type == MutationType::kErase ? std::nullopt : std::optional(mutation.lsn);
  }
  return lsn;
}

std::unique_ptr<storage::Iterator> create_iterator(const storage::Store& store,
                                                   const Snapshot& snapshot,
                                                   const storage::KeyRange& range,
                                                   storage::Direction direction,
                                                   storage::CacheFillCounter* fill_counter) {
  auto iterator = store.create_iterator(snapshot.rows, range, direction, fill_counter);
  if (!snapshot.hidden_versions.empty()) [[unlikely]] {
    iterator = std::make_unique<CommittedIterator>(snapshot, std::move(iterator));
  }
  for (const Overlay& overlay : snapshot.overlays) {
    const catalog::StorageId storage_id = get_storage_id(range.begin);
    if (std::ranges::count(overlay.storage_ids, storage_id) == 0) {
      continue;
    }
    const std::string& begin = storage_id == overlay.storage_ids.back()
                                   ? std::max(range.begin, overlay.drain_key)
                                   : range.begin;
    const std::string prefix = make_staging_prefix(overlay.begin_lsn);
    iterator = std::make_unique<OverlayIterator>(
        overlay, store.get_repaired_ranges(), std::move(iterator),
        store.create_iterator(snapshot.rows, {prefix + begin, prefix + range.end}, direction,
                              fill_counter),
        direction);
  }
  return iterator;
}

}  // namespace walshift::transaction
