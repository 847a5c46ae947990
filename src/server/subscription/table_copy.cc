#include "server/subscription/table_copy.h"

#include <list>

#include "common/crypto.h"
#include "common/log.h"
#include "server/copy/format.h"
#include "server/subscription/table_applier.h"
#include "server/subscription/thread_group.h"
#include "types/identifier.h"

namespace walshift::server {
namespace {

constexpr size_t kMaxThreadCount = 4;
constexpr uint64_t kRowsPerStatusUpdate = 1000;

struct CopyJob {
  Oid table_oid = kInvalidOid;
  SourceTable source;
  std::string query;
  bool is_partitioned = false;
  bool is_skipped = false;  // The snapshot cannot read the table.
};

std::vector<CopyJob> plan_jobs(const Subscription& subscription, Publisher& publisher,
                               const std::map<Oid, TableName>& tables) {
  const auto published_tables = list_published_tables(publisher, subscription.publications);
  std::vector<CopyJob> jobs;
  for (const auto& [oid, name] : tables) {
    const auto entry = published_tables.find(name);
    if (entry == published_tables.end()) {
      throw Error(sql_state::kUndefinedTable, "table {} is no longer published",
                  name.format_identifier())
          .with_hint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
    }
    const PublishedTable& table = entry->second;
    jobs.push_back(
        {oid,
         {name, table.column_names},
         fmt::format("COPY (SELECT {} FROM {} {} WHERE ({})) TO STDOUT",
                     format_identifiers(table.column_names), table.is_partitioned ? "" : "ONLY",
                     name.format_identifier(), fmt::join(table.row_filters, ") OR (")),
         table.is_partitioned});
  }
  return jobs;
}

uint64_t insert_rows(const WorkerContext& context, Publisher& publisher, const CopyJob& job,
                     sql::SessionContext& session) {
  const auto report_progress = [&](uint64_t row_count) {
    context.monitor.update_status([&](SubscriptionStatus& status) {
      status.copied_row_counts[job.table_oid] = row_count;
      if (row_count > 0 && status.failure && !status.failure->needs_operator) {
        status.failure.reset();
      }
    });
  };
  report_progress(0);
  TableApplier applier(job.source, session);
  publisher.execute_query(job.query);
  std::vector<SourceField> row(job.source.column_names.size());
  const CopyOptions options{.columns = std::vector<CopyColumn>(row.size())};
  uint64_t row_count = 0;
  CopyReader reader(options, [&] { return publisher.read_copy_data(); });
  reader.keep_byte_order_mark();
  while (reader.read_row()) {
    std::ranges::transform(reader.get_fields(), row.begin(), [](const CopyField& field) {
      return SourceField{field.is_null ? SourceField::Kind::kNull : SourceField::Kind::kText,
                         field.bytes};
    });
    applier.insert_row(row);
    runtime::yield_if_due();
    if (++row_count % kRowsPerStatusUpdate == 0) {
      report_progress(row_count);
    }
  }
  report_progress(row_count);
  return row_count;
}

void copy_table(const WorkerContext& context, Publisher& publisher, CopyJob& job,
                Lsn snapshot_lsn) {
  const std::string name = job.source.name.format_identifier();
  try {
    WorkerSession session(context);
    session.begin_changes();
    if (lock_target_table(session.get_transaction(), job.source.name).oid != job.table_oid) {
      throw Error(sql_state::kSerializationFailure, "the table was concurrently replaced");
    }
    if (!lock_source_table(publisher, job.source.name, job.is_partitioned)) {
      job.is_skipped = true;  // An error would cancel the other copies.
      return;
    }
    const uint64_t row_count = insert_rows(context, publisher, job, session.get_sql_session());
    runtime::pause_at_injection_point("subscription_before_copy_commit");
    session.lock_store().write_table(context.subscription.oid,
                                     {.oid = job.table_oid, .copy_lsn = snapshot_lsn});
    session.commit();
    context.monitor.update_status(
        [&](SubscriptionStatus& status) { status.copied_row_counts.erase(job.table_oid); });
    log_info("subscription \"{}\" has copied {} rows of table {}", context.subscription.name,
             row_count, name);
  } catch (Error& error) {
    throw std::move(error).with_field(ErrorField::kContext, "copy of table " + name);
  }
}

// Returns the LSN of the snapshot. Closing `publisher` then drops the temporary slot.
Lsn import_new_snapshot(const Subscription& subscription, Publisher publisher,
                        std::list<Publisher>& connections) {
  const Publisher::Slot slot = publisher.create_slot(
      fmt::format("pg_{}_sync_{}", subscription.oid, generate_random_number()),
      /*is_temporary=*/true);
  for (Publisher& connection : connections) {
    connection.execute_query(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "
        "SET TRANSACTION SNAPSHOT " +
        types::quote_literal(slot.snapshot_name));
  }
  return slot.consistent_lsn;
}

}  // namespace

void copy_tables(const WorkerContext& context, Publisher publisher,
                 const std::map<Oid, TableName>& tables, Lsn applied_lsn) {
  const Subscription& subscription = context.subscription;
  std::list<Publisher> connections;
  while (connections.size() < std::min(tables.size(), kMaxThreadCount)) {
    connections.emplace_back(subscription.connection_string, subscription.name, &publisher);
  }
  const Lsn snapshot_lsn = import_new_snapshot(subscription, std::move(publisher), connections);
  if (snapshot_lsn < applied_lsn) {  // The publisher is a standby that lags.
    throw Error(sql_state::kConnectionFailure,
                "the publisher's snapshot at {} precedes applied LSN {}", format_lsn(snapshot_lsn),
                format_lsn(applied_lsn));
  }
  std::vector<CopyJob> jobs = plan_jobs(subscription, connections.front(), tables);

  std::atomic<size_t> next_job_index = 0;
  ThreadGroup threads;
  for (Publisher& connection : connections) {
    threads.start_thread("table-copy", [&] {
      for (size_t index = 0; (index = next_job_index++) < jobs.size();) {
        copy_table(context, connection, jobs[index], snapshot_lsn);
      }
    });
  }
  threads.wait_for_threads();
  if (const auto job = std::ranges::find_if(jobs, &CopyJob::is_skipped); job != jobs.end()) {
    throw Error(sql_state::kSerializationFailure,
                "the publisher has rewritten table {} after the snapshot at {}",
                job->source.name.format_identifier(), format_lsn(snapshot_lsn));
  }
}

}  // namespace walshift::server
