#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace walshift::transaction {
class Transaction;
}

namespace walshift::server {

// Above the range of OIDs, and of the lock ids in sql/ddl.
inline constexpr uint64_t kSubscriptionsLockId = uint64_t{1} << 40;
inline constexpr uint64_t kClusterSettingsLockId = kSubscriptionsLockId + 1;
inline constexpr uint64_t kOriginsLockId = kSubscriptionsLockId + 2;

// Reads and writes, in a transaction, the replicated entries that belong to no table
// (transaction/subscription_keys.h). Reads use the statement's snapshot, and after a lock the
// newest one. Not thread-safe.
class StateStore {
 public:
  enum class Access { kShared, kExclusive };

  explicit StateStore(transaction::Transaction& transaction) : transaction_(transaction) {}

  // The lock lasts until the commit is visible.
  void lock_object(uint64_t object_id, Access access);

  std::map<std::string, std::string> read_entries(const std::string& prefix);

  // A `value` of nullopt erases the entry.
  void write_entry(std::string_view key, std::optional<std::string_view> value);

 protected:
  transaction::Transaction& transaction_;

 private:
  bool has_lock_ = false;
};

}  // namespace walshift::server
