#pragma once

#include "transaction/access/key_locker.h"
#include "transaction/access/row_reader.h"

namespace walshift::transaction {

// Keeps a unique index correct although its entries can differ from its rows' keys: release 0.1.0
// computed other keys for some expressions, a blocked migration skips rows, and a concurrent build
// loads the entries of an older snapshot. Has no state.
class OutdatedKeyResolver {
 public:
  OutdatedKeyResolver(TransactionContext& context, Visibility& visibility, RowReader& reader,
                      KeyLocker& keys)
      : context_(context), visibility_(visibility), reader_(reader), keys_(keys) {}

  // Removes the entry of the unique `key` unless its row has that key. The row at `written_row_key`
  // has just received it, so an entry that exists already is outdated too.
  void remove_outdated_entry(const catalog::Table& table, const catalog::Index& index,
                             std::string_view key, std::string_view written_row_key);

  // If a row has the unique `key` although `index` lacks its entry, returns that entry's value. The
  // caller must hold the lock of `key`, which each writer that adds or removes such a row takes.
  std::optional<std::string> find_missing_entry_value(const catalog::Table& table,
                                                      const catalog::Index& index,
                                                      std::string_view key,
                                                      std::string_view ignored_row_key);

 private:
  bool may_have_outdated_keys(const catalog::Table& table, const catalog::Index& index) const;
  void collect_missing_keys(const catalog::Table& table, const catalog::Index& index);

  TransactionContext& context_;
  Visibility& visibility_;
  RowReader& reader_;
  KeyLocker& keys_;
};

}  // namespace walshift::transaction
