#include "storage/key_distance.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {
namespace {

// A snapshot of the store, overlaid with a transaction's writes.
struct ReadSource {
  const Database& database;
  const storage::Store& store;
  const StatementView& view;
  Workspace* workspace;  // Null only if view.write_count is 0.

  bool read_row(const catalog::Table& table, std::string_view key, RowValues& values,
                types::ColumnMask unused_columns = 0) const {
    const Write* write = view.write_count == 0
                             ? nullptr
                             : workspace->get_write_set().find_write(key, view.write_count);
    std::string buffer;
    if (write != nullptr ? !write->value : !read_stored_row(key, buffer)) {
      return false;
    }
    table.decode_row(write != nullptr ? *write->value : buffer, values, unused_columns);
    return true;
  }

  bool read_stored_row(std::string_view key, std::string& row) const {
    // The store caches the newest version, which is usually the snapshot's.
    const std::optional<Lsn> lsn = database.read_newest_value(key, row);
    return (lsn && *lsn <= view.snapshot->lsn) || read_value(store, *view.snapshot, key, row);
  }
};

class MergingScan final : public Scan {
 public:
  MergingScan(const ReadSource& source, const catalog::Table& table, const ScanRange& range)
      : MergingScan(source, table, range, make_key_range(table, range), nullptr) {}

  // `key_range` replaces the values and bounds of `range`.
  MergingScan(const ReadSource& source, const catalog::Table& table, const ScanRange& range,
              storage::KeyRange key_range, std::shared_ptr<storage::CacheFillCounter> fill_counter)
      : view_(source.view),
        source_{source.database, source.store, view_, source.workspace},
        table_(table),
        secondary_index_(range.index != nullptr && !is_primary_key(*range.index) ? range.index
                                                                                 : nullptr),
        is_forward_(range.direction == storage::Direction::kForward),
        unused_columns_(range.unused_columns),
        fill_counter_(std::move(fill_counter)) {
    if (range.first_key > key_range.begin) {
      key_range.begin = range.first_key;
    }
    if (view_.write_count > 0) {
      writes_.emplace(source.workspace->share_write_set(), view_.write_count, key_range,
                      range.direction);
    }
    stored_ = open_stored_range(key_range, range.direction);
    end_key_ = std::move(key_range.end);
  }

  bool read_row(TableRow& row) override {
    runtime::yield_if_due();
    while (is_write_next()) {
      const Write& write = *writes_->get_write();
      if (stored_->is_valid() && stored_->get_key() == write.key) {
        stored_->advance();
      }
      if (write.value) {
        load_row(write.key, *write.value, row);
        writes_->advance();
        return true;
      }
      writes_->advance();
      runtime::yield_if_due();
    }
    if (!stored_->is_valid()) {
      return false;
    }
    load_row(stored_->get_key(), stored_->get_value().bytes, row);
    stored_->advance();
    return true;
  }

  // The middle lies between two existing keys, so both halves have rows, whatever their
  // distribution.
  std::unique_ptr<Scan> split_range() override {
    if (!stored_->is_valid()) {
      return nullptr;
    }
    const std::string first_key(stored_->get_key());
    const std::string last_key(
        open_stored_range({first_key, end_key_}, storage::Direction::kBackward)->get_key());
    const std::optional<std::string> middle_key =
        storage::KeyDistance::measure_keys(first_key, last_key, 0.5).add_to_key(first_key);
    if (!middle_key) {
      return nullptr;
    }
    if (!fill_counter_) {
      fill_counter_ = std::make_shared<storage::CacheFillCounter>();
    }
    stored_ = open_stored_range({first_key, *middle_key}, storage::Direction::kForward);
    return std::make_unique<MergingScan>(
        source_, table_, ScanRange{.index = secondary_index_, .unused_columns = unused_columns_},
        storage::KeyRange{*middle_key, std::exchange(end_key_, *middle_key)}, fill_counter_);
  }

 private:
  std::unique_ptr<storage::Iterator> open_stored_range(const storage::KeyRange& range,
                                                       storage::Direction direction) const {
    return create_iterator(source_.store, *view_.snapshot, range, direction, fill_counter_.get());
  }

  bool is_write_next() const {
    const Write* write = writes_ ? writes_->get_write() : nullptr;
    if (write == nullptr || !stored_->is_valid()) {
      return write != nullptr;
    }
    return is_forward_ ? write->key <= stored_->get_key() : write->key >= stored_->get_key();
  }

  void load_row(std::string_view key, std::string_view value, TableRow& row) const {
    if (secondary_index_ == nullptr) {
      row.key = key;
      table_.decode_row(value, row.values, unused_columns_);
      return;
    }
    row.key = get_indexed_row_key(table_, *secondary_index_, key, value);
    if (!source_.read_row(table_, row.key, row.values, unused_columns_)) {
      throw Error(sql_state::kDataCorrupted,
                  "index \"{}\" references a row that table \"{}\" does not have",
                  secondary_index_->name, table_.name);
    }
  }

  const StatementView view_;
  const ReadSource source_;
  const catalog::Table& table_;
  const catalog::Index* const secondary_index_;
  const bool is_forward_;
  const types::ColumnMask unused_columns_;
  std::string end_key_;
  std::shared_ptr<storage::CacheFillCounter> fill_counter_;  // Null until the first split.
  std::unique_ptr<storage::Iterator> stored_;
  std::optional<WriteSet::Cursor> writes_;
};

}  // namespace

bool Transaction::read_row(const catalog::Table& table, std::string_view key, RowValues& values) {
  const StatementView& view = prepare_read();
  return ReadSource{database_, database_.store_, view, workspace_.get()}.read_row(table, key,
                                                                                  values);
}

std::unique_ptr<Scan> Transaction::open_scan(const catalog::Table& table, const ScanRange& range) {
  return std::make_unique<MergingScan>(
      ReadSource{database_, database_.store_, prepare_read(), workspace_.get()}, table, range);
}

std::unique_ptr<Scan> Transaction::open_latest_scan(const catalog::Table& table,
                                                    const ScanRange& range) {
  const StatementView view{database_.get_snapshot(),
                           get_workspace().get_write_set().get_write_count()};
  primary_state_->check_not_superseded(view.snapshot->lsn);
  return std::make_unique<MergingScan>(
      ReadSource{database_, database_.store_, view, workspace_.get()}, table, range);
}

}  // namespace walshift::transaction
