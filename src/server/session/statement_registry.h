#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/prefetch_list.h"
#include "server/session/portal.h"
#include "server/session/session_memory.h"
#include "sql/engine/saved_plan.h"

namespace walshift::server {

// A Parse message can prepare an EXECUTE, so statements can form a chain or a cycle. Throws 54001
// if `depth` exceeds the limit on their nesting.
void check_execute_depth(int depth);

// A row of pg_cursors.
struct CursorDescription {
  std::string statement;
  WallTime creation_time = 0;
  bool is_holdable = false;
};

// The prepared statements and portals of a session. The empty name denotes the unnamed one, which
// a new one replaces; any other duplicate or unknown name throws PostgreSQL's error.
//
// A statement keeps its plan only if that is resident. Otherwise it has a SavedPlan, and only the
// statement that was used last is loaded. Methods that add something can throw 53200.
class StatementRegistry {
 public:
  explicit StatementRegistry(Session& session) : session_(session) {}

  void add_statement(std::string_view name, PreparedStatementPtr statement);
  // Can plan the statement again, and throw the errors of that.
  PreparedStatementPtr load_statement(std::string_view name);
  void check_statement_exists(std::string_view name) { get_entry(name); }
  void remove_statement(std::string_view name);
  void remove_named_statements();

  // Returns the statements that were added or removed since the last call, or all on the first.
  std::set<std::string> take_changed_names();
  bool may_have_changed_names() const { return !changed_names_ || !changed_names_->empty(); }

  // An imported statement is prepared when it is first used. The export of an absent one is empty.
  using UtilityFinder = const Utility* (*)(const sql::Node&);
  std::string export_statement(std::string_view name) const;
  void import_statement(const std::string& name, std::string_view bytes,
                        UtilityFinder find_utility);

  // Like export_statement, without the text, for a statement that was just added.
  std::string export_types(std::string_view name) const;

  // Adds a statement that is prepared when it is first used. It keeps its
  // parameter types and its LiteralSettings, and gets 0A000 if its result columns have changed.
  void add_typed_statement(std::string_view name, std::string_view text,
                           std::string_view exported_types, UtilityFinder find_utility);

  // Call it when `statement` has replaced its plan.
  void record_new_plan(const PreparedStatement& statement);

  // Replaces the plans that are not resident with SavedPlans.
  void unload_statements();

  void add_portal(std::string_view name, PortalPtr portal, bool is_holdable = false);
  Portal* find_portal(std::string_view name) const;  // Returns nullptr instead of throwing.
  const PortalPtr& get_portal(std::string_view name) const;
  std::vector<PortalPtr> list_running_portals() const;
  void close_portal(std::string_view name);

  // Closes the portals that were added after get_added_portal_count returned `portal_count`.
  void close_portals_after(uint64_t portal_count);
  void close_transaction_portals() { close_portals_after(0); }
  void close_all_portals();
  uint64_t get_added_portal_count() const { return added_portal_count_; }

  std::map<std::string, CursorDescription> describe_cursors() const;

  // A commit closes the transaction's portals, except that it stores the rows of those WITH HOLD.
  // Call end_commit afterward, also if this throws.
  void prepare_commit();
  void end_commit(bool is_committed);
  bool has_holdable_portals() const { return holdable_count_ > 0; }

  // True if a statement or the unnamed portal has memory that only RequestMemory covers.
  bool has_request_memory() const { return !loaded_names_.empty() || is_unnamed_portal_uncharged_; }

  // Frees that memory, or charges it to the session. No portal may be running. What cannot be kept
  // fails when the client next uses it.
  void release_request_memory();

  void prefetch_statement(std::string_view name) {
    prefetch_object(get_recent_statement(name).get());
  }
  // Adds what the next Bind message destroys.
  void list_hot_memory(PrefetchList& list) const { list.add_object(unnamed_portal_.portal.get()); }

 private:
  struct StatementEntry {
    PreparedStatementPtr statement;  // Null unless it is loaded.
    std::unique_ptr<sql::SavedPlan> saved_plan;
    std::unique_ptr<Error> save_error;
    std::unique_ptr<std::string> imported_bytes;  // For a statement that has no SavedPlan.
    SessionMemory::Charge charge;
  };

  struct PortalEntry {
    PortalPtr portal;
    uint64_t sequence_number = 0;  // 0 once the portal has outlived its transaction.
    SessionMemory::Charge charge;
  };
  struct NamedPortalEntry : PortalEntry, CursorDescription {};

  const StatementEntry* find_entry(std::string_view name) const;
  StatementEntry* find_entry(std::string_view name);
  void set_entry(std::string_view name, StatementEntry&& entry);
  StatementEntry& get_entry(std::string_view name);
  void set_statement(std::string_view name, StatementEntry& entry, PreparedStatementPtr statement);
  void share_plan(const PreparedStatement& statement);
  void record_change(std::string_view name);
  PreparedStatementPtr prepare_imported_statement(std::string_view bytes);
  PreparedStatementPtr& get_recent_statement(std::string_view name);
  void release_spare_entries();
  const PortalPtr* find_portal_pointer(std::string_view name) const;
  void unload_statement(StatementEntry& entry);
  void close_named_portals(const auto& should_close);

  Session& session_;
  std::optional<StatementEntry> unnamed_statement_;
  absl::flat_hash_map<std::string, StatementEntry> named_statements_;
  // Loaded statements by a hash of their name. Unlike the map, it is prefetched with the
  // session.
  std::array<PreparedStatementPtr, 16> recent_statements_;
  std::optional<std::set<std::string>> changed_names_;
  UtilityFinder find_utility_ = nullptr;
  std::vector<std::string> loaded_names_;  // The statements that may have to be unloaded.
  std::map<std::string, NamedPortalEntry, std::less<>> named_portals_;
  PortalEntry unnamed_portal_;  // Its portal can be null.
  uint64_t added_portal_count_ = 0;
  int import_depth_ = 0;  // The nesting of prepare_imported_statement.
  size_t holdable_count_ = 0;
  bool is_unnamed_portal_uncharged_ = false;
};

}  // namespace walshift::server
