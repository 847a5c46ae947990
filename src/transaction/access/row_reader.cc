#include "transaction/access/row_reader.h"

#include "storage/key_distance.h"
#include "transaction/access/moved_row_scan.h"
#include "transaction/access/neighbor_reader.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "transaction/reservation_set.h"
#include "transaction/temporary_tables.h"
#include "transaction/value/value_source.h"

namespace walshift::transaction {
namespace {

// A snapshot of the store, overlaid with a transaction's writes.
struct ReadSource {
  const Database& database;
  const StatementView& view;
  WriteState* write_state;  // Null only if view.write_count is 0.
  const TemporaryTables* temporary_tables;
  mutable std::shared_ptr<const StoredValueSource> value_source;  // Created on first use.

  // Each call must pass the same table.
  void decode_row(const catalog::Table& table, std::string_view row, RowValues& values,
                  types::ColumnMask unused_columns) const {
    if (!table.decode_row(row, values, unused_columns)) [[likely]] {
      return;
    }
    if (value_source == nullptr) {
      value_source = std::make_shared<StoredValueSource>(database.get_store(), view.snapshot->rows,
                                                         table.storage_id);
    }
    bind_external_values(values, unused_columns, value_source,
                         view.write_count == 0 ? nullptr : &write_state->get_write_set(),
                         view.write_count);
  }

  bool read_row(const catalog::Table& table, std::string_view key, RowValues& values,
                types::ColumnMask unused_columns = 0) const {
    const Write* write = view.write_count == 0
                             ? nullptr
                             : write_state->get_write_set().find_write(key, view.write_count);
    std::string buffer;
    if (write != nullptr ? !write->value : !read_stored_row(table, key, buffer)) {
      return false;
    }
    decode_row(table, write != nullptr ? *write->value : buffer, values, unused_columns);
    if (write == nullptr) {
      apply_reservations(table, key, values, unused_columns);
    }
    return true;
  }

  ReservationSet* find_reservations() const {
    return view.write_count == 0 ? nullptr : write_state->find_reservations();
  }

  void apply_reservations(const catalog::Table& table, std::string_view key, RowValues& values,
                          types::ColumnMask unused_columns) const {
    if (const ReservationSet* reservations = find_reservations()) {
      reservations->apply_to_row(table, key, view.write_count, values, unused_columns);
    }
  }

  bool read_stored_row(const catalog::Table& table, std::string_view key, std::string& row) const {
    if (table.is_temporary()) [[unlikely]] {
      return temporary_tables->read_value(key, view.temporary_write_count, row);
    }
    // The store caches the newest version, which is usually the snapshot's.
    const std::optional<Lsn> lsn = database.read_newest_value(key, row);
    return (lsn && view.snapshot->includes_version(*lsn)) ||
           read_value(database.get_store(), *view.snapshot, key, row);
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
        source_{source.database, view_, source.write_state, source.temporary_tables},
        table_(table),
        secondary_index_(range.index != nullptr && !is_primary_key(*range.index) ? range.index
                                                                                 : nullptr),
        is_forward_(range.direction == storage::Direction::kForward),
        unused_columns_(range.unused_columns),
        is_index_only_(range.is_index_only && source.find_reservations() == nullptr),
        needs_row_keys_(range.needs_row_keys),
        neighbors_(source.database.get_store(), *view_.snapshot, range.direction),
        fill_counter_(std::move(fill_counter)) {
    if (range.first_key > key_range.begin) {
      key_range.begin = range.first_key;
    }
    if (view_.write_count > 0) {
      writes_.emplace(source.write_state->share_write_set(), view_.write_count, key_range,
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
    if (secondary_index_ == nullptr) {
      source_.apply_reservations(table_, stored_->get_key(), row.values, unused_columns_);
    }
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
        source_, table_,
        ScanRange{.index = secondary_index_,
                  .unused_columns = unused_columns_,
                  .is_index_only = is_index_only_,
                  .needs_row_keys = needs_row_keys_},
        storage::KeyRange{*middle_key, std::exchange(end_key_, *middle_key)}, fill_counter_);
  }

 private:
  std::unique_ptr<storage::Iterator> open_stored_range(const storage::KeyRange& range,
                                                       storage::Direction direction) const {
    if (table_.is_temporary()) {
      return source_.temporary_tables->create_iterator(range, direction,
                                                       view_.temporary_write_count);
    }
    return create_iterator(source_.database.get_store(), *view_.snapshot, range, direction,
                           fill_counter_.get());
  }

  bool is_write_next() const {
    const Write* write = writes_ ? writes_->get_write() : nullptr;
    if (write == nullptr || !stored_->is_valid()) {
      return write != nullptr;
    }
    return is_forward_ ? write->key <= stored_->get_key() : write->key >= stored_->get_key();
  }

  void load_row(std::string_view key, std::string_view value, TableRow& row) {
    if (secondary_index_ == nullptr) {
      if (needs_row_keys_) {
        row.key = key;
      }
      source_.decode_row(table_, value, row.values, unused_columns_);
      return;
    }
    if (needs_row_keys_ || !is_index_only_) {
      row.key = get_indexed_row_key(table_, *secondary_index_, key, value);
    }
    if (is_index_only_) {
      decode_key_columns(table_, *secondary_index_, key, value, unused_columns_, row.values);
    } else if (const auto stored =
                   view_.write_count == 0 ? neighbors_.find_row(row.key) : std::nullopt) {
      source_.decode_row(table_, *stored, row.values, unused_columns_);
    } else if (!source_.read_row(table_, row.key, row.values, unused_columns_)) {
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
  const bool is_index_only_;
  const bool needs_row_keys_;
  NeighborReader neighbors_;
  std::string end_key_;
  std::shared_ptr<storage::CacheFillCounter> fill_counter_;  // Null until the first split.
  std::unique_ptr<storage::Iterator> stored_;
  std::optional<WriteSet::Cursor> writes_;
};

std::unique_ptr<Scan> create_scan(const ReadSource& source, const catalog::Table& table,
                                  const ScanRange& range) {
  const ReservationSet* reservations = source.find_reservations();
  std::vector<TableRow> moved_rows;
  // A reservation assigns no column of the other kinds of index.
  if (reservations != nullptr && range.index != nullptr && !range.index->is_unique &&
      !range.index->has_expressions()) {
    for (const std::string_view key :
         reservations->list_rows_assigning(table.oid, range.index->columns)) {
      if (TableRow row{std::string(key)};
          get_storage_id(key) == table.storage_id && source.read_row(table, key, row.values)) {
        moved_rows.push_back(std::move(row));
      }
    }
  }
  if (moved_rows.empty()) {
    return std::make_unique<MergingScan>(source, table, range);
  }
  ScanRange full_rows = range;
  full_rows.unused_columns = 0;
  full_rows.needs_row_keys = true;
  return reorder_moved_rows(std::make_unique<MergingScan>(source, table, full_rows), table, range,
                            std::move(moved_rows));
}

}  // namespace

bool RowReader::read_row(const catalog::Table& table, std::string_view key, RowValues& values,
                         types::ColumnMask unused_columns) {
  const StatementView& view = visibility_.prepare_read();
  return ReadSource{context_.get_database(), view, context_.find_write_state(),
                    context_.find_temporary_tables()}
      .read_row(table, key, values, unused_columns);
}

std::unique_ptr<Scan> RowReader::open_scan(const catalog::Table& table, const ScanRange& range) {
  return create_scan(ReadSource{context_.get_database(), visibility_.prepare_read(),
                                context_.find_write_state(), context_.find_temporary_tables()},
                     table, range);
}

std::unique_ptr<Scan> RowReader::open_latest_scan(const catalog::Table& table,
                                                  const ScanRange& range) {
  visibility_.wait_for_dependencies();  // An own write can refer to their external values.
  const StatementView view{context_.get_database().get_snapshot(),
                           context_.get_write_state().get_write_set().get_write_count(),
                           kInvalidLsn, context_.get_temporary_write_count()};
  context_.get_primary_state().check_not_superseded(view.snapshot->lsn);
  return create_scan(ReadSource{context_.get_database(), view, context_.find_write_state(),
                                context_.find_temporary_tables()},
                     table, range);
}

std::unique_ptr<Scan> RowReader::open_snapshot_scan(const catalog::Table& table,
                                                    SnapshotPtr snapshot,
                                                    const ScanRange& range) const {
  const StatementView view{std::move(snapshot)};
  return create_scan(ReadSource{context_.get_database(), view, /*write_state=*/nullptr,
                                context_.find_temporary_tables()},
                     table, range);
}

bool RowReader::has_latest_key(const catalog::Table& table, const catalog::Index& index,
                               const RowValues& values) {
  const std::string key = make_index_key(table, index, values);
  WriteState& write_state = context_.get_write_state();
  if (const Write* write = write_state.get_write_set().find_write(key)) {
    return write->value.has_value();
  }
  const bool has_key =
      context_.get_database().read_newest_value(key, write_state.get_value_buffer()).has_value();
  context_.get_primary_state().check_not_superseded();
  return has_key;
}

}  // namespace walshift::transaction
