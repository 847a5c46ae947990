#pragma once

#include <functional>

#include "transaction/access/key_locker.h"
#include "transaction/access/row_reader.h"

namespace walshift::transaction {

// The locks that foreign keys need. See journal/foreign-keys.md.
class ReferenceLocker {
 public:
  ReferenceLocker(TransactionContext& context, Visibility& visibility, RowReader& reader,
                  KeyLocker& keys)
      : context_(context), visibility_(visibility), reader_(reader), keys_(keys) {}

  // Locks the row that has the key of `values` in kKeyShare mode, or returns false if there is
  // none. Under REPEATABLE READ, the key must also be in the snapshot, and a concurrent removal
  // throws 40001.
  bool lock_referenced_key(const catalog::Table& table, const catalog::Index& index,
                           const RowValues& values);

  // Locks and visits the newest rows in `range` for which `is_match` is true, at any isolation
  // level. The caller's kUpdate lock of the referenced row must prevent new matches. `visit` may
  // write the row, and can get it again if it still matches. Returns false as soon as `visit` does.
  // Under REPEATABLE READ, throws 40001 if a row ceases to match before it is locked.
  using RowVisitor = std::function<bool(const LockedRow&)>;
  bool lock_referencing_rows(const catalog::Table& table, const ScanRange& range,
                             const std::function<bool(const RowValues&)>& is_match,
                             RowLockMode mode, const RowVisitor& visit);

 private:
  TransactionContext& context_;
  Visibility& visibility_;
  RowReader& reader_;
  KeyLocker& keys_;
};

}  // namespace walshift::transaction
