#include "sql/ddl/unicode_migration.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "runtime/task.h"
#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/unicode_conflicts.h"

namespace walshift::sql::ddl {
namespace {

using catalog::Table;

// The switch locks several tables, and must not hold up traffic on one while it waits for another.
constexpr Duration kSwitchLockTimeout = 100ms;
constexpr Duration kSwitchRetryInterval = 1s;

constexpr auto is_replacement = [](const auto& object) {
  return object.replaced_oid != kInvalidOid;
};

// Returns false if `table` has no replacement.
bool erase_replacements(Table& table) {
  return std::erase_if(table.indexes, is_replacement) +
             std::erase_if(table.checks, is_replacement) >
         0;
}

// Each affected index and check gets a replacement, which writers maintain under Unicode rules
// while queries still use the original. One transaction then swaps them and changes the rules.
class Migration {
 public:
  Migration(SessionContext& session, const QueryStarter& start_query)
      : session_(session), start_query_(start_query), transaction_(session.get_transaction()) {}

  std::vector<std::string> run_steps() {
    do {
      visit_tables([&](const Table& table) { edit_table(table, erase_replacements); });
      visit_tables(
          [&](const Table& table) { find_conflicts(table.oid, /*includes_indexes=*/true); });
      visit_tables([&](const Table& table) {
        if (conflicts_.empty()) {
          build_replacements(table);
        }
      });
      runtime::pause_at_injection_point("unicode_migration_before_switch");
    } while (conflicts_.empty() && !switch_rules_with_retries());
    visit_tables([&](const Table& table) { edit_table(table, erase_replacements); });
    return conflicts_;
  }

 private:
  bool is_affected(const Table& table) {
    const auto is_dependent = [&](const auto& object) {
      return depends_on_rules(table, object, session_);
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
    transaction_.lock_table(oid, mode, transaction::WaitPolicy::kWaitIntermittently);
    transaction_.begin_statement();
    return transaction_.get_catalog()->share_table(oid);
  }

  void put_table(Table table) {
    transaction_.change_catalog(std::array{catalog::make_put_change(std::move(table))});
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
    if (table != nullptr) {
      std::ranges::move(find_check_conflicts(*table, session_), std::back_inserter(conflicts_));
    }
    if (table != nullptr && includes_indexes) {
      std::ranges::move(find_index_conflicts(*table, session_, start_query_),
                        std::back_inserter(conflicts_));
    }
  }

  template <typename Object>
  void add_replacements(const Table& table, std::vector<Object>& objects) {
    for (Object copy : std::vector(objects)) {
      if (!depends_on_rules(table, copy, session_)) {
        continue;
      }
      copy.replaced_oid = std::exchange(copy.oid, transaction_.allocate_oid());
      copy.name = fmt::format("pg_unicode_{}", copy.oid);
      if constexpr (std::is_same_v<Object, catalog::Index>) {
        copy.storage_id = transaction_.allocate_oid();
        copy.is_valid = false;
      } else {
        copy.is_validated = false;
      }
      objects.push_back(std::move(copy));
    }
  }

  void build_replacements(const Table& original) {
    edit_table(original, [&](Table& table) {
      add_replacements(table, table.indexes);
      add_replacements(table, table.checks);
      return true;
    });
    const catalog::TablePtr table = transaction_.get_catalog()->share_table(original.oid);
    if (table == nullptr) {
      return;
    }
    for (const catalog::Index& index : table->indexes) {
      if (is_replacement(index)) {
        backfill_index(table->oid, index.oid, transaction_);
      }
    }
    transaction_.commit_and_restart();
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
      const auto replacement =
          std::ranges::find(table.indexes, index.oid, &catalog::Index::replaced_oid);
      if (replacement != table.indexes.end()) {
        index.storage_id = replacement->storage_id;
      } else if (!is_replacement(index) && depends_on_rules(table, index, session_)) {
        return false;
      }
    }
    for (const catalog::CheckConstraint& check : table.checks) {
      const bool is_complete = std::ranges::count(table.checks, check.oid,
                                                  &catalog::CheckConstraint::replaced_oid) > 0 &&
                               (!check.is_validated || validated_check_oids_.contains(check.oid));
      if (!is_complete && !is_replacement(check) && depends_on_rules(table, check, session_)) {
        return false;
      }
    }
    erase_replacements(table);
    return true;
  }

  // Returns false if the replacements must be built again.
  bool switch_rules() {
    transaction_.set_lock_timeout(kSwitchLockTimeout);
    transaction_.lock_object(kCharacterRulesLockId, LockMode::kShare);
    transaction_.begin_statement();
    auto tables = transaction_.get_catalog()->list_tables();
    std::erase_if(tables, [&](const auto& entry) { return !is_affected(*entry.second); });
    const TimePoint deadline = make_deadline(kSwitchLockTimeout);
    for (const auto& [oid, unlocked_table] : tables) {
      transaction_.set_lock_timeout(std::max<Duration>(deadline - get_monotonic_time(), 1ms));
      transaction_.lock_table(oid, LockMode::kAccessExclusive);
      Table table = *transaction_.get_catalog()->find_table(oid);
      if (!adopt_replacements(table)) {
        return false;
      }
      put_table(std::move(table));
    }
    enable_unicode_rules(transaction_);
    transaction_.commit_and_restart();
    return true;
  }

  bool switch_rules_with_retries() {
    for (;; runtime::sleep_for(kSwitchRetryInterval)) {
      const absl::Cleanup cleanup = [&] {
        transaction_.rollback();
        transaction_.set_lock_timeout({});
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
  std::set<Oid> validated_check_oids_;
  std::vector<std::string> conflicts_;
};

}  // namespace

void enable_unicode_rules(transaction::Transaction& transaction) {
  catalog::Schema schema = *transaction.get_catalog()->find_schema(catalog::kSystemSchemaOid);
  schema.has_unicode_rules = true;
  transaction.change_catalog(std::array{catalog::make_put_change(std::move(schema))});
}

std::vector<std::string> migrate_to_unicode_rules(SessionContext& session,
                                                  const QueryStarter& start_query) {
  return Migration(session, start_query).run_steps();
}

}  // namespace walshift::sql::ddl
