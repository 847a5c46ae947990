#include "server/session/state_store.h"

#include "transaction/database.h"
#include "transaction/overlay.h"
#include "transaction/transaction.h"
#include "transaction/write_state.h"

namespace walshift::server {

void StateStore::lock_object(uint64_t object_id, Access access) {
  using transaction::LockMode;
  transaction_.get_object_locker().lock_object(
      object_id, access == Access::kShared ? LockMode::kAccessShare : LockMode::kAccessExclusive);
  has_lock_ = true;
}

std::map<std::string, std::string> StateStore::read_entries(const std::string& prefix) {
  const transaction::Database& database = transaction_.get_database();
  const transaction::SnapshotPtr snapshot =
      has_lock_ ? database.get_snapshot() : transaction_.get_visibility().prepare_read().snapshot;
  const storage::KeyRange range = storage::make_prefix_range(prefix);
  std::map<std::string, std::string> entries;
  for (const auto entry = transaction::create_iterator(database.get_store(), *snapshot, range);
       entry->is_valid(); entry->advance()) {
    entries.emplace(entry->get_key(), entry->get_value().bytes);
  }
  if (transaction::WriteState* write_state = transaction_.get_context().find_write_state()) {
    for (transaction::WriteSet::Cursor writes(write_state->share_write_set(),
                                              write_state->get_write_set().get_write_count(), range,
                                              storage::Direction::kForward);
         const transaction::Write* write = writes.get_write(); writes.advance()) {
      entries.erase(std::string(write->key));
      if (write->value) {
        entries.emplace(write->key, *write->value);
      }
    }
  }
  return entries;
}

void StateStore::write_entry(std::string_view key, std::optional<std::string_view> value) {
  transaction::WriteState& write_state = transaction_.get_context().get_write_state();
  // A lean record omits the erasure of a key without an old value.
  write_state.get_write_set().add_write(
      {.type = value ? transaction::EntryType::kPut : transaction::EntryType::kErase,
       .key = write_state.copy_bytes(key),
       .value = value ? std::optional(write_state.copy_bytes(*value)) : std::nullopt,
       .old_value = ""});
}

}  // namespace walshift::server
