#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>

#include "common/memory_budget.h"
#include "sql/session_context.h"

namespace walshift::sql {

// Exists while a statement writes that can run user-defined code, and protects it from the
// statements of that code. Not thread-safe.
class EnclosingWrite {
 public:
  // `table_oids` are the statement's tables, of which it writes the first `target_count`. They and
  // `session` must outlive this object.
  EnclosingWrite(SessionContext& session, std::span<const Oid> table_oids, size_t target_count);
  EnclosingWrite(const EnclosingWrite&) = delete;
  ~EnclosingWrite() { nesting_.write = outer_; }

  // Return whether a statement that encloses the running one uses, or writes, the table.
  static bool is_using_table(SessionContext& session, Oid table_oid);
  static bool is_writing_table(SessionContext& session, Oid table_oid);

  // Call it for each row that is updated or deleted.
  static void record_row(SessionContext& session, Oid table_oid, std::string_view key) {
    if (session.get_nesting().depth > 0) [[unlikely]] {
      record_nested_row(session, table_oid, key);
    }
  }

  // Call it before an UPDATE or DELETE skips a row because its own transaction has changed it.
  // Throws 27000 if a nested statement has, whose change would otherwise replace this one.
  static void check_skipped_row(const SessionContext& session, std::string_view key);

  // The statement has visited all of its rows.
  static void end_scans(SessionContext& session);

 private:
  static void record_nested_row(SessionContext& session, Oid table_oid, std::string_view key);
  static EnclosingWrite* find_own_write(const SessionContext& session);

  NestingState& nesting_;
  EnclosingWrite* const outer_;
  const uint32_t depth_;
  const std::span<const Oid> table_oids_;
  std::span<const Oid> scanned_target_oids_;
  absl::flat_hash_set<std::string> nested_row_keys_;
  MemoryReservation memory_;
};

}  // namespace walshift::sql
