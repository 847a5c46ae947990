#include "transaction/bulk/table_loader.h"

#include "transaction/bulk/entry_sorter.h"
#include "transaction/bulk/index_loader.h"
#include "transaction/bulk/load_writer.h"
#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "transaction/value/row_encoder.h"
#include "transaction/write_state.h"
#include "types/row_codec.h"

namespace walshift::transaction {

void TableLoader::load_table() {
  runtime::Task::get_current().set_workload_class(runtime::WorkloadClass::kBackground);
  if (rewrite_.keeps_row_order) {
    LoadWriter writer(context_, table_.storage_id,
                      context_.get_database().estimate_storage_size(rewrite_.old_table.storage_id));
    convert_rows([&](std::string_view key, std::string_view row) { writer.add_entry(key, row); });
    writer.complete_load();
  } else {
    load_sorted_rows();
  }
  for (const catalog::Index& index : table_.indexes) {
    load_index(index);
  }
  visibility_.begin_statement();
}

void TableLoader::convert_rows(const VisitRow& visit) {
  Counters& counters = context_.get_primary_state().get_counters();
  const auto scan = reader_.open_latest_scan(rewrite_.old_table);
  std::string encoded_row;
  for (TableRow row; scan->read_row(row);) {
    rewrite_.convert_row(row.values);
    const std::string key =
        table_.primary_key
            ? make_index_key(table_, *table_.primary_key, row.values)
            : make_row_id_key(table_, counters.allocate_value(get_row_id_sequence()));
    check_key_size(key, {row.key});
    encoded_row.clear();
    types::append_row(encoded_row, row.values);
    if (encoded_row.size() > types::kMaxInlineRowSize) {
      context_.get_write_state().spill_if_due();
      encoded_row = RowEncoder(context_, table_).encode_row(row.values);
    }
    visit(key, encoded_row);
  }
}

void TableLoader::load_sorted_rows() {
  EntrySorter sorter(context_.get_primary_state().get_spill_directory(),
                     make_storage_prefix(table_.storage_id).size(), /*input_count=*/1);
  EntrySorter::Input& input = sorter.get_input(0);
  convert_rows([&](std::string_view key, std::string_view row) { input.add_entry(key, row); });
  input.write_run();
  sorter.reduce_runs();
  LoadWriter writer(context_, table_.storage_id, sorter.get_size());
  sorter.visit_entries([&](std::string_view key, std::string_view row) {
    if (key == writer.get_last_key()) {
      RowValues values;
      std::ignore = table_.decode_row(row, values);  // The key has no external value.
      throw_unique_violation(*visibility_.get_catalog(), context_.get_options().index_evaluator,
                             table_, table_.primary_key.value(), values, /*is_index_build=*/true);
    }
    writer.add_entry(key, row);
  });
  writer.complete_load();
}

void TableLoader::load_index(const catalog::Index& index) {
  BuildProgress progress;
  IndexLoader loader(context_, visibility_, reader_, table_, index,
                     context_.get_database().get_snapshot(), progress);
  try {
    loader.load_index();
  } catch (const Error& error) {
    // The scan finds a long key before any entry is loaded.
    if (error.get_state() != sql_state::kProgramLimitExceeded || !has_long_old_key(index)) {
      throw;
    }
    loader.load_index(/*checks_key_size=*/false);
  }
}

// Releases up to 0.2.0 had no limit, and their tables can still be rewritten.
bool TableLoader::has_long_old_key(const catalog::Index& index) const {
  const catalog::Index* old_index = rewrite_.old_table.find_index(index.oid);
  if (old_index == nullptr) {
    return false;
  }
  const Database& database = context_.get_database();
  const SnapshotPtr snapshot = database.get_snapshot();
  auto entries = create_iterator(database.get_store(), *snapshot,
                                 make_key_range(rewrite_.old_table, {old_index}));
  while (entries->is_valid() && entries->get_key().size() <= kMaxKeySize) {
    entries->advance();
    runtime::yield_if_due();
  }
  return entries->is_valid();
}

}  // namespace walshift::transaction
