#include "sql/executor/foreign_keys.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <set>

#include "runtime/task.h"
#include "sql/access/privileges.h"
#include "sql/access/redaction.h"
#include "sql/binder/scope.h"
#include "sql/executor/foreign_key_reference.h"
#include "sql/executor/modify.h"
#include "sql/executor/partition_references.h"
#include "sql/executor/referential_action.h"
#include "sql/executor/subquery.h"
#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "types/compare.h"
#include "types/row_codec.h"

namespace walshift::sql {
namespace {

using catalog::ForeignKey;
using catalog::ReferentialAction;
using catalog::Table;
using transaction::LockMode;
using transaction::RowLockMode;
using types::Row;
bool writes_child(ReferentialAction action) {
  return action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict;
}

bool is_key_changed(const Row& old_row, const Row& new_row, const KeyColumns& columns) {
  return old_row.empty() || new_row.empty() || std::ranges::any_of(columns, [&](auto number) {
           return old_row[number - 1] != new_row[number - 1];
         });
}

bool removes_parent_key(const KeyChange& change, const KeyReference& reference) {
  const KeyColumns& columns = reference.key->parent_columns;
  return count_nulls(change.old_row, columns) == 0 &&
         is_key_changed(change.old_row, change.new_row, columns);
}

// `child` is null if it has been dropped.
void append_references(const catalog::TablePtr& child, const catalog::TablePtr& parent,
                       std::vector<KeyReference>& references) {
  if (child == nullptr) {
    return;
  }
  for (const ForeignKey& key : child->foreign_keys) {
    if (key.parent_oid == parent->oid && key.inherited_oid == kInvalidOid) {
      references.push_back({child, &key, parent});
    }
  }
}

// Uses the index with the most leading columns among `columns`, or else the whole table.
transaction::ScanRange choose_scan_range(const Table& table, const KeyColumns& columns,
                                         const Row& row) {
  transaction::ScanRange best_range;
  for (const catalog::Index* index : table.list_indexes()) {
    if (!index->is_valid || index->has_expressions()) {
      continue;
    }
    transaction::ScanRange range{index};
    for (const catalog::AttributeNumber number : index->columns) {
      if (std::ranges::find(columns, number) == columns.end()) {
        break;
      }
      range.equal_values.push_back(row[number - 1]);
    }
    if (range.equal_values.size() > best_range.equal_values.size()) {
      best_range = std::move(range);
    }
  }
  return best_range;
}

bool is_deferred(const ForeignKey& key, SessionContext& session) {
  return key.is_deferrable &&
         session.get_deferred_checks().modes.is_deferred(key.oid, key.is_initially_deferred);
}

std::vector<Oid> list_key_types(const KeyReference& reference) {
  std::vector<Oid> key_types;
  for (const catalog::AttributeNumber number : reference.key->columns) {
    key_types.push_back(reference.child->get_column(number).type.oid);
  }
  return key_types;
}

// Returns false if the violation must be reported now.
bool defer_violation(const KeyReference& reference, const Row& child_row, SessionContext& session) {
  if (!is_deferred(*reference.key, session)) {
    return false;
  }
  DeferredViolation violation{reference.child->oid, reference.key->oid, list_key_types(reference)};
  for (const catalog::AttributeNumber number : reference.key->columns) {
    violation.key_values.push_back(child_row[number - 1]);
  }
  DeferredChecks& checks = session.get_deferred_checks();
  checks.memory.add_bytes(2 * sizeof(violation) + types::encode_row(violation.key_values).size(),
                          "deferred foreign key checks");
  checks.violations.resize(checks.modes.violation_count);
  checks.violations.push_back(std::move(violation));
  ++checks.modes.violation_count;
  return true;
}

// Processes changes in the order of PostgreSQL's triggers: for each row the actions and then the
// checks, and the rows that actions write after all earlier rows.
class Enforcer {
 public:
  explicit Enforcer(SessionContext& session)
      : session_(session), transaction_(session.get_transaction()) {}

  void process_changes(const catalog::TablePtr& table, SpillQueue changes) {
    if (table->is_partitioned()) {
      process_headed_changes(changes);
    }
    for (ChangedTable target{table}; changes.has_rows();) {
      process_change(target, changes);
    }
    while (action_changes_.has_rows()) {
      changes = std::exchange(action_changes_, {});
      process_headed_changes(changes);
    }
  }

  TableTriggersList take_triggers() {
    TableTriggersList triggers;
    for (ActionWriter* writer : ordered_writers_) {
      if (std::unique_ptr<TableTriggers> table_triggers = writer->take_triggers()) {
        triggers.push_back(std::move(table_triggers));
      }
    }
    return triggers;
  }

  // Returns false if the key is still deferred, and throws if the violation remains.
  bool check_violation(const DeferredViolation& violation, bool is_commit) {
    const catalog::TablePtr child = open_table(violation.child_oid);
    if (child == nullptr) {
      return true;
    }
    const auto key = std::ranges::find(child->foreign_keys, violation.key_oid, &ForeignKey::oid);
    if (key == child->foreign_keys.end()) {
      return true;
    }
    if (!is_commit && is_deferred(*key, session_)) {
      return false;
    }
    const KeyReference reference{child, &*key, open_table(key->parent_oid)};
    if (list_key_types(reference) != violation.key_types) {
      return true;  // The type change has validated the key.
    }
    Row row(child->columns.size());
    for (size_t i = 0; i < key->columns.size(); ++i) {
      row[key->columns[i] - 1] = violation.key_values[i];
    }
    if (!lock_parent(reference, row) && has_child(reference, row)) {
      throw redact_row_values(make_child_error(reference, row, session_), child->oid, session_);
    }
    return true;
  }

 private:
  struct ChangedTable {
    catalog::TablePtr table;
    std::optional<std::vector<KeyReference>> unlocked_references;
    std::vector<KeyReference> incoming_references;  // Those whose child table is locked.
  };

  void process_headed_changes(SpillQueue& changes) {
    for (Row header; changes.has_rows();) {
      changes.read_row().unpack_values(header);
      const auto table_oid = static_cast<Oid>(header[0].get_integer());
      ChangedTable& changed_table = changed_tables_[table_oid];
      if (changed_table.table == nullptr) {
        changed_table.table = transaction_.get_catalog()->share_table(table_oid);
      }
      process_change(changed_table, changes, static_cast<Oid>(header[1].get_integer()));
    }
  }

  // Returns `change` of `table` as `parent` sees it, which is that table or one above it. A row
  // that moves to `destination_oid` is deleted from the tables that lack this partition.
  const KeyChange& translate_change(const KeyChange& change, const Table& table,
                                    const Table& parent, Oid destination_oid, KeyChange& buffer) {
    if (table.oid == parent.oid && destination_oid == kInvalidOid) {
      return change;
    }
    const catalog::Catalog& catalog = *transaction_.get_catalog();
    buffer = change;
    if (destination_oid != kInvalidOid &&
        std::ranges::count(catalog.list_lineage(*catalog.find_table(destination_oid)), parent.oid,
                           &Table::oid) == 0) {
      buffer.new_row.clear();
    }
    const catalog::ColumnMap columns(table, parent);
    columns.convert_row(buffer.old_row);
    columns.convert_row(buffer.new_row);
    return buffer;
  }

  // Processes the next KeyChange of `changes`.
  void process_change(ChangedTable& changed_table, SpillQueue& changes,
                      Oid destination_oid = kInvalidOid) {
    runtime::yield_if_due();
    const catalog::TablePtr& table = changed_table.table;
    KeyChange change;
    auto& [old_row, new_row] = change;
    changes.read_row().unpack_values(old_row);
    changes.read_row().unpack_values(new_row);
    if (!old_row.empty()) {
      KeyChange buffer;
      const auto get_change = [&](const KeyReference& reference) -> const KeyChange& {
        return translate_change(change, *table, *reference.parent, destination_oid, buffer);
      };
      const auto is_affected = [&](const KeyReference& reference) {
        return removes_parent_key(get_change(reference), reference);
      };
      open_incoming_references(changed_table, is_affected);
      for (const KeyReference& reference : changed_table.incoming_references) {
        if (is_affected(reference)) {
          run_action(reference, get_change(reference));
        }
      }
    }
    if (destination_oid != kInvalidOid) {
      return;  // The insertion into that partition follows.
    }
    for (const ForeignKey& key : table->foreign_keys) {
      if (!new_row.empty() && is_key_changed(old_row, new_row, key.columns)) {
        check_child({table, &key, open_table(key.parent_oid)}, new_row);
      }
    }
  }

  catalog::TablePtr open_table(Oid oid, LockMode mode = LockMode::kRowShare) {
    transaction_.get_object_locker().lock_table(oid, mode);
    return transaction_.get_catalog()->share_table(oid);
  }

  // Locks the child tables with a key that `is_affected`, and moves their keys to
  // `incoming_references`.
  void open_incoming_references(ChangedTable& changed_table, const auto& is_affected) {
    const catalog::TablePtr& parent = changed_table.table;
    auto& unlocked = changed_table.unlocked_references;
    auto& references = changed_table.incoming_references;
    // A partition is also referenced by the keys to the tables above it.
    const auto append_all = [&](const catalog::TablePtr& child, std::vector<KeyReference>& list) {
      for (catalog::TablePtr table = parent; table != nullptr;
           table = table->partition_bound
                       ? transaction_.get_catalog()->share_table(table->partition_bound->table_oid)
                       : nullptr) {
        append_references(child, table, list);
      }
    };
    if (!unlocked) {
      // The lock on the parent prevents new foreign keys to it.
      unlocked.emplace();
      for (const Oid oid : parent->child_oids) {
        append_all(transaction_.get_catalog()->share_table(oid), *unlocked);
      }
    }
    const size_t old_count = references.size();
    for (auto next = std::ranges::find_if(*unlocked, is_affected); next != unlocked->end();
         next = std::ranges::find_if(*unlocked, is_affected)) {
      const catalog::TablePtr child = next->child;
      const bool may_write = std::ranges::any_of(*unlocked, [&](const KeyReference& reference) {
        return reference.child == child && (writes_child(reference.key->delete_action) ||
                                            writes_child(reference.key->update_action));
      });
      std::erase_if(*unlocked,
                    [&](const KeyReference& reference) { return reference.child == child; });
      append_all(open_table(child->oid, may_write ? LockMode::kRowExclusive : LockMode::kRowShare),
                 references);
    }
    if (references.size() > old_count) {
      std::ranges::sort(references, {},
                        [](const KeyReference& reference) { return reference.key->oid; });
    }
  }

  // Locks and visits the child rows whose foreign key is not distinct from that of `child_row`.
  bool lock_children(const KeyReference& reference, const Row& child_row, RowLockMode mode,
                     const transaction::ReferenceLocker::RowVisitor& visit) {
    const KeyColumns& columns = reference.key->columns;
    if (!reference.child->is_partitioned()) {
      return lock_matching_rows(*reference.child, columns, child_row, mode, visit);
    }
    return visit_referencing_leaves(
        *reference.child, columns, child_row, /*is_write=*/mode != RowLockMode::kKeyShare,
        transaction_, [&](const catalog::PartitionNode& leaf) {
          Row buffer;
          return lock_matching_rows(*leaf.table, leaf.from_root.map_columns(columns),
                                    leaf.from_root.map_row(child_row, buffer), mode, visit);
        });
  }

  bool lock_matching_rows(const Table& child, const KeyColumns& columns, const Row& child_row,
                          RowLockMode mode, const transaction::ReferenceLocker::RowVisitor& visit) {
    const auto is_match = [&](const Row& row) {
      return std::ranges::all_of(columns, [&](auto number) {
        const types::Value& left = row[number - 1];
        const types::Value& right = child_row[number - 1];
        return left.is_null() || right.is_null()
                   ? left.is_null() == right.is_null()
                   : types::compare_values(left, right, child.get_column(number).type.oid) == 0;
      });
    };
    return transaction_.get_reference_locker().lock_referencing_rows(
        child, choose_scan_range(child, columns, child_row), is_match, mode, visit);
  }

  bool has_child(const KeyReference& reference, const Row& child_row) {
    return !lock_children(reference, child_row, RowLockMode::kKeyShare,
                          [](const auto&) { return false; });
  }

  bool test_parent_key(const KeyReference& reference, const Row& parent_row, const auto& test) {
    return reference.parent->is_partitioned()
               ? test_referenced_leaf(*reference.parent, reference.key->parent_index_oid,
                                      parent_row, /*should_lock=*/true, transaction_, test)
               : test(*reference.parent, reference.get_parent_index(), parent_row);
  }

  // Returns whether the child `row` is valid.
  bool lock_parent(const KeyReference& reference, const Row& row) {
    return is_valid_child(reference, row, [&](const Row& parent_row) {
      check_owner_privileges(*reference.parent, privilege::kUpdate);
      return test_parent_key(reference, parent_row,
                             std::bind_front(&transaction::ReferenceLocker::lock_referenced_key,
                                             &transaction_.get_reference_locker()));
    });
  }

  // As in PostgreSQL, a key reads and locks or writes `table` with the privileges of its owner.
  // It names no table, so it needs no USAGE on the schema, which 0.1.0 did not demand either.
  void check_owner_privileges(const Table& table, Privileges write_privilege) {
    const std::pair access(table.oid, write_privilege);
    if (absl::c_linear_search(permitted_accesses_, access)) {
      return;
    }
    if (const catalog::ObjectAccess* grants = transaction_.get_catalog()->find_access(table.oid);
        grants != nullptr && grants->owner_oid != kInitialRoleOid) {
      const Authorizer owner(session_, grants->owner_oid);
      owner.check_privilege(table.oid, privilege::kSelect);
      owner.check_privilege(table.oid, write_privilege);
    }
    permitted_accesses_.push_back(access);
  }

  void record_pending_check(const Table& written_table, const ForeignKey& key) {
    if (is_deferred(key, session_)) {
      session_.get_deferred_checks().modes.pending_checks.insert({written_table.oid, key.oid});
    }
  }

  void check_child(const KeyReference& reference, const Row& row) {
    record_pending_check(*reference.child, *reference.key);
    // An action or user-defined code can have updated or deleted the row since it was written.
    // has_child can scan the table, so a deferred key leaves that to check_violation.
    const bool is_row_current = writers_.empty() && session_.get_nesting().write == nullptr;
    if (!lock_parent(reference, row) && !defer_violation(reference, row, session_) &&
        (is_row_current || has_child(reference, row))) {
      throw make_child_error(reference, row, session_);
    }
  }

  ActionWriter& open_writer(const KeyReference& reference, bool is_delete, bool deletes_children) {
    const auto [entry, is_new] =
        writers_.try_emplace({reference.key->oid, is_delete}, reference, is_delete, session_);
    if (is_new) {
      ordered_writers_.push_back(&entry->second);
      begun_operations_.emplace(reference.parent->oid, is_delete);
      if (begun_operations_.emplace(reference.child->oid, deletes_children).second) {
        entry->second.begin_statement();
      }
    }
    return entry->second;
  }

  void run_action(const KeyReference& reference, const KeyChange& change) {
    const ForeignKey& key = *reference.key;
    const bool is_delete = change.new_row.empty();
    const ReferentialAction action = is_delete ? key.delete_action : key.update_action;
    const bool deletes_children = is_delete && action == ReferentialAction::kCascade;
    check_owner_privileges(*reference.child,
                           deletes_children ? privilege::kDelete : privilege::kUpdate);
    if (action == ReferentialAction::kNoAction) {
      check_owner_privileges(*reference.parent, privilege::kUpdate);
      record_pending_check(*reference.parent, key);
    }
    const bool is_key_reused = test_parent_key(
        reference, change.old_row,
        std::bind_front(&transaction::RowReader::has_latest_key, &transaction_.get_reader()));
    const Row child_row =
        copy_key(change.old_row, key.parent_columns, *reference.child, key.columns);
    if (writes_child(action)) {
      // The child's defaults and CHECK constraints are its owner's code, which the role that wrote
      // the parent has not chosen to run.
      const absl::Cleanup restore_role = [this, owner_oid = session_.get_acting_owner()] {
        session_.set_acting_owner(owner_oid);
      };
      session_.set_acting_owner(get_owner_oid(*transaction_.get_catalog(), reference.child->oid));
      RoutineRestriction& restriction = session_.get_nesting().restriction;
      const ScopedValue restricted(restriction,
                                   std::max(restriction, RoutineRestriction::kNoSchemaChange));
      uint32_t& trigger_depth = session_.get_nesting().trigger_depth;
      const ScopedValue next_depth(trigger_depth, trigger_depth + 1);  // As in PostgreSQL.
      ActionWriter& writer = open_writer(reference, is_delete, deletes_children);
      const RowLockMode mode = deletes_children ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate;
      lock_children(reference, child_row, mode, [&](const transaction::LockedRow& row) {
        writer.write_row(row, key, change.new_row);
        writer.move_key_changes(action_changes_);
        return true;
      });
      // Only a default can equal the removed key.
      if (action != ReferentialAction::kSetDefault) {
        return;
      }
    }
    if ((action == ReferentialAction::kRestrict || !is_key_reused) &&
        has_child(reference, child_row) &&
        !(action == ReferentialAction::kNoAction &&
          defer_violation(reference, child_row, session_))) {
      throw make_parent_error(reference, action, change.old_row, session_);
    }
  }

  SessionContext& session_;
  transaction::Transaction& transaction_;
  SpillQueue action_changes_;                   // From ActionWriter::move_key_changes.
  std::map<Oid, ChangedTable> changed_tables_;  // Those of the changes with a header.
  absl::InlinedVector<std::pair<Oid, Privileges>, 8> permitted_accesses_;
  std::map<std::pair<Oid, bool>, ActionWriter> writers_;  // By foreign key and is_delete.
  std::vector<ActionWriter*> ordered_writers_;            // In the order of their first use.
  // The tables, with is_delete, whose statement triggers the statement has fired.
  std::set<std::pair<Oid, bool>> begun_operations_;
};

}  // namespace

std::optional<KeyChange> find_key_change(const Table& table, const Row& old_row,
                                         const Row& new_row) {
  std::optional<KeyChange> change;
  const auto add_key = [&](const KeyColumns& columns) {
    if (!is_key_changed(old_row, new_row, columns)) {
      return;
    }
    if (!change) {
      change = KeyChange{Row(old_row.size()), Row(new_row.size())};
    }
    for (const catalog::AttributeNumber number : columns) {
      if (!old_row.empty()) {
        change->old_row[number - 1] = old_row[number - 1];
      }
      if (!new_row.empty()) {
        change->new_row[number - 1] = new_row[number - 1];
      }
    }
  };
  for (const ForeignKey& key : table.foreign_keys) {
    add_key(key.columns);
  }
  if (!old_row.empty() && !table.child_oids.empty()) {
    for (const catalog::Index* index : table.list_indexes()) {
      if (index->is_unique && !index->has_expressions()) {
        add_key(index->columns);
      }
    }
  }
  return change;
}

TableTriggersList enforce_foreign_keys(const catalog::TablePtr& table, SpillQueue changes,
                                       SessionContext& session) {
  Enforcer enforcer(session);
  enforcer.process_changes(table, std::move(changes));
  return enforcer.take_triggers();
}

void check_deferred_violations(SessionContext& session, bool is_commit) {
  session.get_transaction().begin_statement(/*is_query=*/false);
  fire_deferred_triggers(session, is_commit);
  Enforcer enforcer(session);
  DeferredChecks& checks = session.get_deferred_checks();
  bool are_all_checked = true;
  for (const DeferredViolation& violation : checks.get_unchecked_violations()) {
    runtime::yield_if_due();
    are_all_checked &= enforcer.check_violation(violation, is_commit);
    checks.modes.checked_violation_count += are_all_checked ? 1 : 0;
  }
  const catalog::Catalog& catalog = *session.get_transaction().get_catalog();
  std::erase_if(session.get_deferred_checks().modes.pending_checks, [&](const auto& check) {
    const Table* child = catalog.find_constraint_owner(check.second).table;
    return child == nullptr ||
           !is_deferred(*std::ranges::find(child->foreign_keys, check.second, &ForeignKey::oid),
                        session);
  });
}

}  // namespace walshift::sql
