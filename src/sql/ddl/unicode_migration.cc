#include "sql/ddl/unicode_migration.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "runtime/task.h"
#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/unicode_conflicts.h"
#include "transaction/database.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Table;

// The switch locks several tables, and must not hold up traffic on one while it waits for another.
constexpr Duration kSwitchLockTimeout = 100ms;
constexpr Duration kSwitchRetryInterval = 1s;

constexpr auto is_replacement = [](const auto& object) {
  return object.replaced_oid != kInvalidOid;
};

// Each affected index and check gets a replacement, which writers maintain under Unicode rules
// while queries still use the original. One transaction then swaps them and changes the rules.
//
// After the migration of release 0.2.0, only the indexes with outdated keys are affected.
class Migration {
 public:
  Migration(SessionContext& session, const QueryStarter& start_query)
      : session_(session),
        start_query_(start_query),
        transaction_(session.get_transaction()),
        changes_rules_(!transaction_.get_catalog()->has_unicode_rules()) {}

  std::vector<std::string> run_steps() {
    if (!changes_rules_) {
      find_outdated_indexes();
    }
    do {
      visit_tables(
          [&](const Table& table) { find_conflicts(table.oid, /*includes_indexes=*/true); });
      visit_tables([&](const Table& table) { build_replacements(table); });
      runtime::pause_at_injection_point("unicode_migration_before_switch");
    } while (conflicts_.empty() && !switch_rules_with_retries());
    return conflicts_;
  }

 private:
  void find_outdated_indexes() {
    for (const auto& [oid, unlocked_table] : transaction_.get_catalog()->list_tables()) {
      runtime::yield_if_due();
      for (const catalog::Index& candidate : unlocked_table->indexes) {
        if (!candidate.is_valid || !may_have_outdated_keys(*unlocked_table, candidate, session_)) {
          continue;
        }
        const catalog::TablePtr table = open_table(oid, LockMode::kAccessShare);
        const catalog::Index* index = table != nullptr ? table->find_index(candidate.oid) : nullptr;
        if (index != nullptr && !transaction_.get_schema_writer().verify_index(*table, *index)) {
          outdated_index_oids_.insert(index->oid);
        } else if (index != nullptr) {
          transaction_.commit_and_restart();  // A lock upgrade could deadlock with DDL.
          mark_index_verified(*table, index->oid);
        }
        transaction_.commit_and_restart();
      }
    }
  }

  void mark_index_verified(const Table& original, Oid index_oid) {
    edit_table(original, [&](Table& table) {
      for (catalog::Index& index : table.indexes) {
        index.has_verified_keys |= index.oid == index_oid;
      }
      return true;
    });
  }

  bool needs_replacement(const Table& table, const auto& object) {
    return !is_replacement(object) && (changes_rules_ ? depends_on_rules(table, object, session_)
                                                      : outdated_index_oids_.contains(object.oid));
  }

  // A replacement can outlast the need for it.
  bool is_affected(const Table& table) {
    const auto is_dependent = [&](const auto& object) {
      return is_replacement(object) || needs_replacement(table, object);
    };
    return std::ranges::any_of(table.indexes, is_dependent) ||
           std::ranges::any_of(table.checks, is_dependent);
  }

  // Calls `visit` with each affected table, which is not locked, and commits after each call.
  void visit_tables(const std::function<void(const Table&)>& visit) {
    transaction_.begin_statement();
    for (const auto& [oid, table] : transaction_.get_catalog()->list_tables()) {
      runtime::yield_if_due();
      if (is_affected(*table)) {
        visit(*table);
        transaction_.commit_and_restart();
      }
    }
  }

  // Returns null if the table was dropped.
  catalog::TablePtr open_table(Oid oid, LockMode mode) {
    transaction_.get_object_locker().lock_table(oid, mode,
                                                transaction::WaitPolicy::kWaitIntermittently);
    transaction_.begin_statement();
    return transaction_.get_catalog()->share_table(oid);
  }

  void put_table(Table table) {
    transaction_.get_schema_writer().change_catalog(
        std::array{catalog::make_put_change(std::move(table))});
  }

  // `edit` returns whether it changed its argument. It is called again once the table is locked.
  void edit_table(Table table, const std::function<bool(Table&)>& edit) {
    if (!edit(table)) {
      return;
    }
    if (const catalog::TablePtr locked = open_table(table.oid, LockMode::kShareRowExclusive)) {
      table = *locked;
      edit(table);
      put_table(std::move(table));
    }
  }

  void find_conflicts(Oid table_oid, bool includes_indexes) {
    const catalog::TablePtr table = open_table(table_oid, LockMode::kAccessShare);
    if (table == nullptr) {
      return;
    }
    if (changes_rules_) {
      add_conflicts(find_check_conflicts(*table, session_));
    }
    for (const catalog::Index& index : table->indexes) {
      if (includes_indexes && needs_replacement(*table, index)) {
        add_conflicts(find_index_conflicts(*table, index, session_, start_query_));
      }
    }
  }

  void add_conflicts(std::vector<std::string> conflicts) {
    std::ranges::move(conflicts, std::back_inserter(conflicts_));
  }

  // Keeps the replacements of earlier attempts. Returns false if none is missing.
  template <typename Object>
  bool add_replacements(const Table& table, std::vector<Object>& objects) {
    const size_t old_size = objects.size();
    for (Object copy : std::vector(objects)) {
      if (!needs_replacement(table, copy) ||
          std::ranges::count(objects, copy.oid, &Object::replaced_oid) > 0) {
        continue;
      }
      copy.replaced_oid = std::exchange(copy.oid, transaction_.get_schema_writer().allocate_oid());
      copy.name = fmt::format("pg_unicode_{}", copy.oid);
      if constexpr (std::is_same_v<Object, catalog::Index>) {
        copy.storage_id = transaction_.get_schema_writer().allocate_oid();
        copy.is_valid = false;
      } else {
        copy.is_validated = false;
      }
      objects.push_back(std::move(copy));
    }
    return objects.size() > old_size;
  }

  void build_replacements(const Table& original) {
    edit_table(original, [&](Table& table) {
      const bool has_new_index = add_replacements(table, table.indexes);
      return add_replacements(table, table.checks) || has_new_index;
    });
    const catalog::TablePtr table = transaction_.get_catalog()->share_table(original.oid);
    if (table == nullptr) {
      return;
    }
    // While the migration waits, the replacements keep new writes from adding conflicts.
    const bool is_blocked = !conflicts_.empty();
    for (const catalog::Index& index : table->indexes) {
      if (is_replacement(index) && (index.is_unique || !is_blocked)) {
        backfill_index(table->oid, index.oid, transaction_, /*skips_conflicts=*/is_blocked);
      }
    }
    transaction_.commit_and_restart();
    if (is_blocked) {
      return;
    }
    // For the rows that were written between the first scan and the replacements.
    find_conflicts(table->oid, /*includes_indexes=*/false);
    for (const catalog::CheckConstraint& check : table->checks) {
      if (check.is_validated) {
        validated_check_oids_.insert(check.oid);
      }
    }
  }

  // Returns false if DDL has left an index or check of `table` without a complete replacement.
  bool adopt_replacements(Table& table) {
    for (catalog::Index& index : table.indexes) {
      if (!needs_replacement(table, index)) {
        continue;
      }
      const auto replacement =
          std::ranges::find(table.indexes, index.oid, &catalog::Index::replaced_oid);
      if (replacement == table.indexes.end()) {
        return false;
      }
      index.storage_id = replacement->storage_id;
      index.has_verified_keys = true;
    }
    for (const catalog::CheckConstraint& check : table.checks) {
      const bool is_complete = std::ranges::count(table.checks, check.oid,
                                                  &catalog::CheckConstraint::replaced_oid) > 0 &&
                               (!check.is_validated || validated_check_oids_.contains(check.oid));
      if (!is_complete && needs_replacement(table, check)) {
        return false;
      }
    }
    std::erase_if(table.indexes, is_replacement);
    std::erase_if(table.checks, is_replacement);
    return true;
  }

  // A filter that began or ceased to select a stored row would leave its subscribers with other
  // rows. Returns the tables of the changed filters.
  std::set<Oid> pin_row_filters() {
    std::set<Oid> table_oids;
    const catalog::CatalogPtr catalog = transaction_.get_catalog();
    for (const auto& [oid, original] : catalog->get_publications()) {
      catalog::Publication publication = *original;
      bool has_changed = false;
      for (catalog::PublicationTable& entry : publication.tables) {
        if (entry.row_filter.empty()) {
          continue;
        }
        std::string filter =
            pin_ascii_rules(entry.row_filter, *catalog->find_table(entry.table_oid), session_);
        if (filter != entry.row_filter) {
          entry.row_filter = std::move(filter);
          table_oids.insert(entry.table_oid);
          has_changed = true;
        }
      }
      if (has_changed) {
        transaction_.get_schema_writer().change_catalog(
            std::array{catalog::make_put_change(std::move(publication))});
      }
    }
    return table_oids;
  }

  // Returns false if the replacements must be built again.
  bool switch_rules() {
    transaction_.get_context().set_lock_timeout(kSwitchLockTimeout);
    transaction_.get_object_locker().lock_object(kCharacterRulesLockId, LockMode::kShare);
    transaction_.begin_statement();
    auto tables = transaction_.get_catalog()->list_tables();
    std::erase_if(tables, [&](const auto& entry) { return !is_affected(*entry.second); });
    const TimePoint deadline = make_deadline(kSwitchLockTimeout);
    const auto lock_table = [&](Oid oid, LockMode mode) {
      transaction_.get_context().set_lock_timeout(
          std::max<Duration>(deadline - get_monotonic_time(), 1ms));
      transaction_.get_object_locker().lock_table(oid, mode);
      return transaction_.get_catalog()->find_table(oid);
    };
    for (const auto& [oid, unlocked_table] : tables) {
      const Table* locked_table = lock_table(oid, LockMode::kAccessExclusive);
      if (locked_table == nullptr) {
        return false;
      }
      Table table = *locked_table;
      if (!adopt_replacements(table)) {
        return false;
      }
      put_table(std::move(table));
    }
    if (changes_rules_) {
      // An open writer would keep its filter, and could be decoded under the new rules.
      std::set<Oid> table_oids = pin_row_filters();
      table_oids.merge(transaction_.get_database().list_formerly_filtered_tables());
      for (const Oid oid : table_oids) {
        lock_table(oid, LockMode::kShare);
      }
      enable_unicode_rules(transaction_);
    }
    transaction_.commit_and_restart();
    return true;
  }

  bool switch_rules_with_retries() {
    for (;; runtime::sleep_for(kSwitchRetryInterval)) {
      const absl::Cleanup cleanup = [&] {
        transaction_.rollback();
        transaction_.get_context().set_lock_timeout({});
      };
      try {
        return switch_rules();
      } catch (const Error& error) {
        if (error.get_state() != sql_state::kLockNotAvailable &&
            error.get_state() != sql_state::kDeadlockDetected) {
          throw;
        }
      }
    }
  }

  SessionContext& session_;
  const QueryStarter& start_query_;
  transaction::Transaction& transaction_;
  const bool changes_rules_;
  std::set<Oid> outdated_index_oids_;
  std::set<Oid> validated_check_oids_;
  std::vector<std::string> conflicts_;
};

}  // namespace

void enable_unicode_rules(transaction::Transaction& transaction) {
  catalog::Schema schema = *transaction.get_catalog()->find_schema(catalog::kSystemSchemaOid);
  schema.has_unicode_rules = true;
  transaction.get_schema_writer().change_catalog(
      std::array{catalog::make_put_change(std::move(schema))});
}

std::vector<std::string> migrate_to_unicode_rules(SessionContext& session,
                                                  const QueryStarter& start_query) {
  return Migration(session, start_query).run_steps();
}

}  // namespace walshift::sql::ddl
