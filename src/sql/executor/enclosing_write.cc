#include "sql/executor/enclosing_write.h"

#include <absl/algorithm/container.h>

#include "transaction/conflict_errors.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

// True if `table_oid` is one of `oids`, or a partition of one.
bool includes_table(std::span<const Oid> oids, Oid table_oid, SessionContext& session) {
  const catalog::Catalog& catalog = *session.get_transaction().get_catalog();
  for (const catalog::Table* table = catalog.find_table(table_oid); table != nullptr;
       table = catalog.find_partitioned_table(*table)) {
    if (absl::c_linear_search(oids, table->oid)) {
      return true;
    }
  }
  return false;
}

// Also true if one of `oids` is a partition of `table_oid`.
bool overlaps_table(std::span<const Oid> oids, Oid table_oid, SessionContext& session) {
  return includes_table(oids, table_oid, session) || absl::c_any_of(oids, [&](Oid oid) {
           return includes_table({&table_oid, 1}, oid, session);
         });
}

}  // namespace

EnclosingWrite::EnclosingWrite(SessionContext& session, std::span<const Oid> table_oids,
                               size_t target_count)
    : nesting_(session.get_nesting()),
      outer_(std::exchange(nesting_.write, this)),
      depth_(nesting_.depth),
      table_oids_(table_oids),
      scanned_target_oids_(table_oids.first(target_count)) {}

bool EnclosingWrite::is_using_table(SessionContext& session, Oid table_oid) {
  const EnclosingWrite* write = session.get_nesting().write;
  while (write != nullptr && !includes_table(write->table_oids_, table_oid, session)) {
    write = write->outer_;
  }
  return write != nullptr;
}

bool EnclosingWrite::is_writing_table(SessionContext& session, Oid table_oid) {
  const NestingState& nesting = session.get_nesting();
  const EnclosingWrite* write = nesting.write;
  while (write != nullptr && (write->depth_ == nesting.depth ||
                              !overlaps_table(write->scanned_target_oids_, table_oid, session))) {
    write = write->outer_;
  }
  return write != nullptr;
}

void EnclosingWrite::record_nested_row(SessionContext& session, Oid table_oid,
                                       std::string_view key) {
  const NestingState& nesting = session.get_nesting();
  for (EnclosingWrite* write = nesting.write; write != nullptr; write = write->outer_) {
    if (write->depth_ < nesting.depth &&
        includes_table(write->scanned_target_oids_, table_oid, session) &&
        write->nested_row_keys_.emplace(key).second) {
      write->memory_.add_bytes(2 * sizeof(std::string) + key.size(),
                               "the rows that a function changes in its caller's table");
    }
  }
}

EnclosingWrite* EnclosingWrite::find_own_write(const SessionContext& session) {
  const NestingState& nesting = session.get_nesting();
  return nesting.write != nullptr && nesting.write->depth_ == nesting.depth ? nesting.write
                                                                            : nullptr;
}

void EnclosingWrite::check_skipped_row(const SessionContext& session, std::string_view key) {
  if (const EnclosingWrite* write = find_own_write(session);
      write != nullptr && write->nested_row_keys_.contains(std::string(key))) {
    transaction::throw_triggered_change();
  }
}

void EnclosingWrite::end_scans(SessionContext& session) {
  if (EnclosingWrite* write = find_own_write(session)) {
    write->scanned_target_oids_ = {};
  }
}

}  // namespace walshift::sql
