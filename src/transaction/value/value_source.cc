#include "transaction/value/value_source.h"

#include "common/checksum.h"
#include "runtime/row_admission.h"
#include "transaction/term_log.h"
#include "transaction/value/value_keys.h"
#include "transaction/write_set.h"
#include "types/column_mask.h"

namespace walshift::transaction {

std::optional<types::Value> find_stored_value(const storage::Store& store,
                                              const storage::SnapshotPtr& snapshot,
                                              catalog::StorageId storage_id,
                                              const types::ValueReference& reference) {
  std::string field;
  if (!store.read_value(snapshot, make_value_key(storage_id, reference), field)) {
    return std::nullopt;
  }
  if (static_cast<uint32_t>(compute_checksum(field)) != reference.checksum) {
    throw Error(sql_state::kDataCorrupted,
                "external value {} of term {} in storage {} does not match its reference",
                reference.number, reference.term, storage_id);
  }
  return types::decode_field(field, 0);
}

types::Value StoredValueSource::read_value(const types::ValueReference& reference) const {
  if (auto* admission = runtime::RowAdmission::find_for_row(reference.size)) {
    admission->admit_row(reference.size);
  }
  // A value never changes, and the store caches only the newest state.
  std::optional<types::Value> value = find_stored_value(store_, nullptr, storage_id_, reference);
  if (!value) {
    value = find_stored_value(store_, snapshot_, storage_id_, reference);
  }
  if (!value && newer_commit_) {
    newer_commit_->term_log->wait_until_visible(newer_commit_->lsn);
    value = find_stored_value(store_, nullptr, storage_id_, reference);
    // A kKeyShare lock does not prevent a later update, whose old value can be erased by now.
    if (!value) {
      throw Error(sql_state::kSerializationFailure,
                  "could not read a large value of a locked row due to concurrent update");
    }
  }
  if (!value) {
    throw Error(sql_state::kDataCorrupted, "external value {} of term {} in storage {} is missing",
                reference.number, reference.term, storage_id_);
  }
  return *std::move(value);
}

void bind_external_values(std::span<const types::Value> values, types::ColumnMask skipped_columns,
                          const std::shared_ptr<const StoredValueSource>& source,
                          const WriteSet* write_set, size_t write_count) {
  types::visit_unskipped_columns(values.size(), skipped_columns, [&](size_t index) {
    if (!values[index].is_external()) {
      return;
    }
    types::ExternalValue& external = values[index].get_external();
    const Write* write =
        write_set == nullptr
            ? nullptr
            : write_set->find_write(
                  make_value_key(source->get_storage_id(), external.get_reference()), write_count);
    if (write != nullptr && write->value) {
      external.set_contents(types::decode_field(*write->value, 0));
    } else {
      external.set_source(source);
    }
  });
}

}  // namespace walshift::transaction
