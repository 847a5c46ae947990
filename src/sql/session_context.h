#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/error.h"
#include "common/identifiers.h"
#include "sql/deferred_checks.h"

namespace walshift::catalog {
class Catalog;
}
namespace walshift::transaction {
class Transaction;
}
namespace walshift::types {
struct FormatOptions;
}

namespace walshift::sql {

class EnclosingWrite;
class FunctionRegistry;
class Node;
class RoutineRunner;
class VirtualTableRegistry;

// The superuser "postgres", which always exists.
inline constexpr Oid kInitialRoleOid = 10;

// In the order of client_min_messages, which does not filter kInfo.
enum class NoticeSeverity : uint8_t { kDebug, kLog, kNotice, kWarning, kInfo };

// What the statement that calls a function forbids it. Each includes the previous one.
enum class RoutineRestriction : uint8_t { kNone, kNoSchemaChange, kNoWrite };

// Describes the user-defined code that encloses the running statement.
struct NestingState {
  uint32_t depth = 0;           // Of functions and DO blocks.
  uint32_t function_depth = 0;  // Of functions alone.
  uint32_t trigger_depth = 0;
  uint16_t definer_depth = 0;  // Of SECURITY DEFINER functions, which must not choose another role.
  uint16_t extra_stack_count = 0;
  RoutineRestriction restriction = RoutineRestriction::kNone;
  EnclosingWrite* write = nullptr;  // The innermost one.
  // The committed one when the outermost function started. Null once it has renamed a label.
  const catalog::Catalog* initial_catalog = nullptr;
};

// The session state behind currval() and lastval().
struct SequenceValues {
  std::map<Oid, int64_t> current_values;
  Oid last_advanced_oid = kInvalidOid;
};

class TableReader {
 public:
  virtual ~TableReader() = default;

  virtual bool is_reading_table(Oid table_oid) const = 0;
};

// What statements and SQL functions may ask of the client session. The server implements it.
// Not thread-safe: only the session's own task calls it.
class SessionContext {
 public:
  virtual ~SessionContext() = default;

  virtual const FunctionRegistry& get_functions() const = 0;
  virtual const VirtualTableRegistry& get_virtual_tables() const = 0;

  // Returns the current transaction, which exists whenever a statement is prepared or executed.
  virtual transaction::Transaction& get_transaction() = 0;
  virtual bool is_in_transaction_block() const { return false; }

  // Returns the value as SHOW prints it, or nullopt if no setting is named `name`.
  virtual std::optional<std::string> find_setting(std::string_view name) const = 0;
  // Acts as SET, or as SET LOCAL if `is_local`. Throws if `name` or `value` is invalid.
  virtual void set_setting(std::string_view name, std::string_view value, bool is_local) = 0;
  // Validates a VariableSetStmt as a default for later sessions. Returns the setting's canonical
  // name, and its value unless the statement resets it.
  virtual std::pair<std::string, std::optional<std::string>> parse_default_setting(
      const Node& /*statement*/) const {
    throw_unsupported("a default setting in this session");
  }

  // Both results are valid until a setting changes. The schema names need not exist.
  virtual const std::vector<std::string>& get_search_path() const = 0;
  virtual const types::FormatOptions& get_format_options() const = 0;

  // The current role, whose privileges apply.
  Oid get_role_oid() const {
    return is_acting_as_owner() ? acting_owner_oid_ : get_session_role_oid();
  }
  virtual Oid get_session_role_oid() const { return kInitialRoleOid; }

  // While `owner_oid` is valid, it is the current role and settings cannot change.
  void set_acting_owner(Oid owner_oid) { acting_owner_oid_ = owner_oid; }
  bool is_acting_as_owner() const { return acting_owner_oid_ != kInvalidOid; }
  Oid get_acting_owner() const { return acting_owner_oid_; }
  virtual const std::string& get_user_name() const = 0;

  virtual const std::string& get_database_name() const = 0;
  virtual int32_t get_process_id() const = 0;

  virtual WallTime get_transaction_start_time() const = 0;
  virtual WallTime get_statement_start_time() const = 0;

  virtual void send_notice(NoticeSeverity severity, const Error& notice) = 0;

  // Throws if the client relies on current publications, and this node's may be outdated.
  virtual void check_publications_are_current() const {}

  virtual RoutineRunner& get_routine_runner() {
    throw_unsupported("a user-defined function in a background task");
  }
  // True under session_replication_role = replica, which selects other triggers and enforces no
  // foreign keys.
  bool is_replica() const { return is_replica_; }
  void set_replica(bool is_replica) { is_replica_ = is_replica; }

  NestingState& get_nesting() { return nesting_; }
  const NestingState& get_nesting() const { return nesting_; }

  const SequenceValues& get_sequence_values() const { return sequence_values_; }
  SequenceValues& modify_sequence_values() {
    ++sequence_version_;
    return sequence_values_;
  }
  // Starts at 1, and rises with each call of modify_sequence_values.
  uint64_t get_sequence_version() const { return sequence_version_; }
  // Whoever ends the transaction runs and clears these.
  DeferredChecks& get_deferred_checks() { return deferred_checks_; }
  // A query's cursor is listed here while it exists.
  std::vector<const TableReader*>& get_table_readers() { return table_readers_; }

 private:
  SequenceValues sequence_values_;
  uint64_t sequence_version_ = 1;
  DeferredChecks deferred_checks_;
  std::vector<const TableReader*> table_readers_;
  Oid acting_owner_oid_ = kInvalidOid;
  bool is_replica_ = false;
  NestingState nesting_;
};

}  // namespace walshift::sql
