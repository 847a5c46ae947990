#pragma once

#include <absl/functional/function_ref.h>

#include "transaction/access/row_writer.h"

namespace walshift::transaction {

struct ReservedUpdate;

// Defers updates of reservable columns until the commit, so that no exclusive lock spans a client's
// round trip. See journal/reservable-columns.md.
class RowReserver {
 public:
  enum class Outcome {
    kReserved,
    kSkipped,  // The current statement has already reserved the row.
    kRefused,  // Nothing has changed. The caller must lock and update the row instead.
  };

  // Describes the update of the newest version of the row. Returns false if it has no such form.
  using Describer = absl::FunctionRef<bool(const RowValues&, ReservedUpdate&)>;

  RowReserver(TransactionContext& context, Visibility& visibility, PublicationTracker& publications,
              KeyLocker& keys, RowWriter& writer)
      : context_(context),
        visibility_(visibility),
        publications_(publications),
        keys_(keys),
        writer_(writer) {}

  // Waits only for stronger locks. The update must not change a key or an index expression.
  Outcome try_reserve_row(const catalog::TablePtr& table, std::string_view key, Describer describe);

  // Turns all reservations into writes, under locks in `mode`: kApply inside the commit, where no
  // wait can deadlock, and otherwise kNoKeyUpdate.
  void write_reserved_rows(RowLockMode mode);

 private:
  std::optional<LockedKey> lock_stored_row(std::string_view key);
  bool is_valid_for_confirmed_row(const catalog::Table& table, const LockedRow& newest,
                                  const ReservedUpdate& update);

  TransactionContext& context_;
  Visibility& visibility_;
  PublicationTracker& publications_;
  KeyLocker& keys_;
  RowWriter& writer_;
};

}  // namespace walshift::transaction
