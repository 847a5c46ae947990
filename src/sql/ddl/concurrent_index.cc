#include "sql/ddl/concurrent_index.h"

#include "runtime/task.h"
#include "transaction/bulk/index_loader.h"
#include "transaction/bulk/parallel_merge.h"
#include "transaction/keys.h"
#include "transaction/primary_state.h"

namespace walshift::sql::ddl {
namespace {

using catalog::BuildState;
using transaction::BuildPhase;
using transaction::BuildRegistry;

// Commits, and returns the table with a lock in the next transaction, or null if the index was
// dropped.
catalog::TablePtr begin_step(Oid table_oid, Oid index_oid, std::optional<LockMode> mode,
                             transaction::Transaction& transaction) {
  transaction.commit_and_restart();
  runtime::pause_at_injection_point("index_build_before_step");
  runtime::check_interrupts();
  transaction.begin_statement();
  if (mode) {
    transaction.get_object_locker().lock_table(
        table_oid, *mode, choose_wait_policy(*mode > LockMode::kShareUpdateExclusive));
  }
  catalog::TablePtr table = transaction.get_catalog()->share_table(table_oid);
  return table != nullptr && table->find_index(index_oid) != nullptr ? table : nullptr;
}

// `table` must be locked against other changes.
void edit_index(catalog::Table table, Oid index_oid, transaction::Transaction& transaction,
                const std::function<void(catalog::Index&)>& edit) {
  edit(*std::ranges::find(table.indexes, index_oid, &catalog::Index::oid));
  transaction.get_schema_writer().change_catalog(
      std::array{catalog::make_put_change(std::move(table))});
}

BuildRegistry::Registration register_build(Oid table_oid, Oid index_oid, std::string_view command,
                                           SessionContext& session) {
  runtime::Task::get_current().set_workload_class(runtime::WorkloadClass::kBackground);
  return {session.get_transaction().get_context().get_primary_state().get_build_registry(),
          {session.get_process_id(), session.get_role_oid(), table_oid, index_oid, command,
           command.ends_with("CONCURRENTLY")}};
}

// The steps of a concurrent build (journal/index-builds.md). Each reads the index's state anew:
// a rewrite, a truncation or REINDEX between two of them fills the index and ends its BuildState.
class ConcurrentBuild {
 public:
  ConcurrentBuild(const catalog::Table& table, Oid index_oid, SessionContext& session)
      : table_oid_(table.oid),
        index_oid_(index_oid),
        is_rebuild_(table.find_index(index_oid)->rebuilt_oid != kInvalidOid),
        transaction_(session.get_transaction()),
        registration_(register_build(
            table_oid_, index_oid,
            is_rebuild_ ? "REINDEX CONCURRENTLY" : "CREATE INDEX CONCURRENTLY", session)) {}

  void backfill_rows() {
    progress_.begin_phase(BuildPhase::kScanning);
    backfill_index(table_oid_, index_oid_, transaction_);
  }

  // Takes no lock, so that no schema change waits for it, with all traffic queued behind.
  void load_entries() {
    if (const catalog::TablePtr table = begin_step_in(BuildState::kLoading, std::nullopt)) {
      transaction_.get_schema_writer().load_index(*table, *table->find_index(index_oid_),
                                                  progress_);
    }
    // No transaction that has only logged its changes may commit once the merge has begun.
    progress_.begin_phase(BuildPhase::kWaitingForWriters);
    if (const catalog::TablePtr table =
            begin_step_in(BuildState::kLoading, LockMode::kShareRowExclusive)) {
      edit_index(*table, index_oid_, transaction_,
                 [](catalog::Index& index) { index.build_state = BuildState::kMerging; });
    }
  }

  void merge_changes() {
    progress_.begin_phase(BuildPhase::kMerging);
    merge_in_parallel();
    for (std::optional<std::string> key = ""; key;) {
      const catalog::TablePtr table = begin_step_in(BuildState::kMerging, LockMode::kRowExclusive);
      if (table == nullptr) {
        return;
      }
      runtime::pause_at_injection_point("index_build_before_merge");
      const catalog::Index& index = *table->find_index(index_oid_);
      storage::KeyRange range =
          storage::make_prefix_range(transaction::make_storage_prefix(index.log_storage_id));
      range.begin = std::max(range.begin, *key);
      key = transaction_.get_schema_writer().merge_change_log(
          *table, index, range, /*skips_locked_rows=*/false, progress_);
    }
  }

  void complete_index() {
    progress_.begin_phase(BuildPhase::kFinishing);
    // Writers and foreign key checks lock the keys of the storage that a rebuild drops.
    const catalog::TablePtr locked_table = begin_step(
        table_oid_, index_oid_,
        is_rebuild_ ? LockMode::kExclusive : LockMode::kShareUpdateExclusive, transaction_);
    if (locked_table == nullptr) {
      throw Error(sql_state::kUndefinedObject, "index {} was concurrently dropped", index_oid_);
    }
    catalog::Table table = *locked_table;
    const catalog::Index& built = *locked_table->find_index(index_oid_);
    if (is_rebuild_) {
      // REINDEX has made the copy an ordinary index, on which constraints can depend.
      if (built.rebuilt_oid == kInvalidOid) {
        throw Error(sql_state::kObjectNotInPrerequisiteState,
                    "index \"{}\" was concurrently reindexed, and remains as a separate index",
                    built.name);
      }
      std::erase_if(table.indexes, [&](const auto& index) { return index.oid == index_oid_; });
    }
    for (catalog::Index& index : table.indexes) {
      if (index.oid == (is_rebuild_ ? built.rebuilt_oid : index_oid_)) {
        index.reset_storage(built.storage_id);
        index.has_verified_keys = built.has_verified_keys;
        index.is_valid = true;
      }
    }
    transaction_.get_schema_writer().change_catalog(
        std::array{catalog::make_put_change(std::move(table))});
  }

 private:
  void merge_in_parallel() {
    if (const catalog::TablePtr table = begin_step_in(BuildState::kMerging, std::nullopt)) {
      runtime::pause_at_injection_point("index_build_before_merge");
      transaction::merge_log_in_parallel(transaction_, *table, *table->find_index(index_oid_),
                                         progress_);
    }
  }

  // Returns null unless the index has `state`.
  catalog::TablePtr begin_step_in(BuildState state, std::optional<LockMode> mode) {
    catalog::TablePtr table = begin_step(table_oid_, index_oid_, mode, transaction_);
    return table != nullptr && table->find_index(index_oid_)->build_state == state ? table
                                                                                   : nullptr;
  }

  const Oid table_oid_;
  const Oid index_oid_;
  const bool is_rebuild_;
  transaction::Transaction& transaction_;
  BuildRegistry::Registration registration_;
  transaction::BuildProgress& progress_ = registration_.progress;
};

bool has_build_state(const catalog::Table* table, Oid index_oid) {
  const catalog::Index* index = table != nullptr ? table->find_index(index_oid) : nullptr;
  return index != nullptr && index->build_state != BuildState::kNone;
}

}  // namespace

void check_outside_transaction_block(std::string_view command, Context& context) {
  if (context.get_session().is_in_transaction_block() ||
      context.get_transaction().create_savepoint().write_count > 0) {
    throw Error(sql_state::kActiveSqlTransaction, "{} cannot run inside a transaction block",
                command);
  }
}

void build_index(const catalog::Table& table, const catalog::Index& index, std::string_view command,
                 Context& context) {
  auto registration = register_build(table.oid, index.oid, command, context.get_session());
  context.get_transaction().get_schema_writer().build_index(table, index, registration.progress);
}

void backfill_index(Oid table_oid, Oid index_oid, transaction::Transaction& transaction,
                    bool skips_conflicts) {
  runtime::Task::get_current().set_workload_class(runtime::WorkloadClass::kBackground);
  // A rewrite or truncation between two steps fills the index itself, and later steps are harmless.
  for (std::optional<std::string> key = ""; key;) {
    const catalog::TablePtr table =
        begin_step(table_oid, index_oid, LockMode::kRowExclusive, transaction);
    if (table == nullptr) {
      return;
    }
    key = transaction.get_schema_writer().backfill_index(*table, *table->find_index(index_oid),
                                                         *key, skips_conflicts);
  }
}

void build_index_concurrently(Oid table_oid, Oid index_oid, Context& context) {
  transaction::Transaction& transaction = context.get_transaction();
  const catalog::Table& table = *context.get_catalog().find_table(table_oid);
  ConcurrentBuild build(table, index_oid, context.get_session());
  // The migration to Unicode rules copies and replaces indexes, and knows no BuildState.
  if (context.get_catalog().has_unicode_rules() &&
      transaction::IndexLoader::is_worthwhile(transaction.get_context(), table)) {
    edit_index(table, index_oid, transaction, [&](catalog::Index& index) {
      index.build_state = BuildState::kLoading;
      index.log_storage_id = context.allocate_oid();
    });
    build.load_entries();
    build.merge_changes();
  } else {
    build.backfill_rows();
  }
  build.complete_index();
}

void resume_index_build(Oid table_oid, Oid index_oid, SessionContext& session) {
  const catalog::TablePtr table = session.get_transaction().get_catalog()->share_table(table_oid);
  if (has_build_state(table.get(), index_oid)) {
    ConcurrentBuild build(*table, index_oid, session);
    build.load_entries();
    build.merge_changes();
    build.complete_index();
    session.get_transaction().commit();
  }
}

void abandon_index_build(Oid table_oid, Oid index_oid, SessionContext& session) {
  transaction::Transaction& transaction = session.get_transaction();
  // The first lock waits for the commit of a build that has succeeded, and blocks no writer.
  catalog::TablePtr table = transaction.get_catalog()->share_table(table_oid);
  for (const LockMode mode : {LockMode::kShareUpdateExclusive, LockMode::kShareRowExclusive}) {
    if (has_build_state(table.get(), index_oid)) {
      table = begin_step(table_oid, index_oid, mode, transaction);
    }
  }
  if (has_build_state(table.get(), index_oid)) {
    edit_index(*table, index_oid, transaction, [&](catalog::Index& index) {
      index.reset_storage(transaction.get_schema_writer().allocate_oid());
    });
  }
  transaction.commit();
}

}  // namespace walshift::sql::ddl
