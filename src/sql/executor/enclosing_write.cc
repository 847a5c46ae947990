#include "sql/executor/enclosing_write.h"

#include <absl/algorithm/container.h>

#include "transaction/conflict_errors.h"

namespace walshift::sql {

EnclosingWrite::EnclosingWrite(SessionContext& session, std::span<const Oid> table_oids,
                               size_t target_count)
    : nesting_(session.get_nesting()),
      outer_(std::exchange(nesting_.write, this)),
      depth_(nesting_.depth),
      table_oids_(table_oids),
      scanned_target_oids_(table_oids.first(target_count)) {}

bool EnclosingWrite::is_using_table(const SessionContext& session, Oid table_oid) {
  const EnclosingWrite* write = session.get_nesting().write;
  while (write != nullptr && !absl::c_linear_search(write->table_oids_, table_oid)) {
    write = write->outer_;
  }
  return write != nullptr;
}

bool EnclosingWrite::is_writing_table(const SessionContext& session, Oid table_oid) {
  const NestingState& nesting = session.get_nesting();
  const EnclosingWrite* write = nesting.write;
  while (write != nullptr && (write->depth_ == nesting.depth ||
                              !absl::c_linear_search(write->scanned_target_oids_, table_oid))) {
    write = write->outer_;
  }
  return write != nullptr;
}

void EnclosingWrite::record_nested_row(const NestingState& nesting, Oid table_oid,
                                       std::string_view key) {
  for (EnclosingWrite* write = nesting.write; write != nullptr; write = write->outer_) {
    if (write->depth_ < nesting.depth &&
        absl::c_linear_search(write->scanned_target_oids_, table_oid) &&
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
