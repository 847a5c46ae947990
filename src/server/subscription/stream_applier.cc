#include "server/subscription/stream_applier.h"

#include <absl/strings/str_replace.h>

#include "server/subscription/change_applier.h"
#include "server/subscription/stream_receiver.h"
#include "server/subscription/thread_group.h"
#include "transaction/write_state.h"

namespace walshift::server {
namespace {

constexpr char kBegin = 'B';
constexpr char kCommit = 'C';

// A batch stays well below transaction_spill_threshold, and holds its row locks only briefly.
constexpr size_t kMaxBatchSize = 256 << 10;
constexpr Duration kMaxBatchDuration = 20ms;

// Only a stored LSN is confirmed. Over WAL without changes, it is stored at most this often.
constexpr Duration kProgressInterval = 100ms;

// A stream that lasts this long has recovered from the previous failure, even without progress.
constexpr Duration kRecoveryDuration = 5s;

// Groups the source transactions that are waiting into batches, each of which is one local commit.
// During a backlog, one batch commits on another thread while the next is applied.
class StreamApplier {
 public:
  StreamApplier(const WorkerContext& context, Publisher& publisher,
                const std::map<Oid, SubscribedTable>& tables, SubscriptionProgress progress,
                Lsn current_lsn)
      : context_(context),
        session_(std::make_unique<WorkerSession>(context)),
        previous_session_(std::make_unique<WorkerSession>(context)),
        changes_(context, *session_, tables),
        progress_(std::move(progress)),
        publication_guard_(context.subscription, progress_, current_lsn),
        receiver_(publisher, publication_guard_, context.monitor, progress_.lsn) {}

  [[noreturn]] void run() {
    try {
      apply_messages();
    } catch (Error& error) {
      if (error.is_fatal() || commit_lsn_ == kInvalidLsn) {
        throw;
      }
      // The subscription stops exactly before the transaction that failed.
      session_->get_transaction().rollback_to_savepoint(savepoint_);
      commit_batch();
      if (error.get_state() == sql_state::kConnectionFailure) {
        throw;
      }
      context_.monitor.update_status(
          [&](SubscriptionStatus& status) { status.failed_commit_lsn = commit_lsn_; });
      throw std::move(error).with_field(
          ErrorField::kContext, "source transaction finished at " + format_lsn(commit_lsn_));
    }
  }

 private:
  [[noreturn]] void apply_messages() {
    const TimePoint recovery_time = make_deadline(kRecoveryDuration);
    for (std::string messages;;) {
      runtime::check_interrupts();
      const bool can_commit_batch = has_batch_ && commit_lsn_ == kInvalidLsn;
      receiver_.take_messages(messages, can_commit_batch ? Duration() : kProgressInterval / 2);
      for (ByteReader reader(messages); !reader.is_at_end(); runtime::yield_if_due()) {
        apply_message(reader.read_string());
      }
      if (messages.empty()) {
        committer_.wait_for_threads();
        if (!can_commit_batch) {
          receiver_.check_stream();
        }
      }
      const TimePoint now = get_monotonic_time();
      if (commit_lsn_ == kInvalidLsn &&
          (has_batch_ ? messages.empty() || now >= batch_deadline_
                      : applied_lsn_ > progress_.lsn && now >= next_progress_time_)) {
        commit_batch();
      }
      if (now >= recovery_time || progress_.lsn > start_lsn_) {
        context_.monitor.update_status([&](SubscriptionStatus& status) {
          if (progress_.lsn > status.failed_commit_lsn) {
            status.failure.reset();
          }
        });
      }
    }
  }

  void apply_message(std::string_view message) {
    protocol::MessageReader reader(message);
    if (reader.read_fixed<char>() == kKeepaliveMessage) {
      if (commit_lsn_ == kInvalidLsn) {
        applied_lsn_ = std::max(applied_lsn_, reader.read_big_endian<Lsn>());
      }
      return;
    }
    reader.read_bytes(2 * sizeof(Lsn) + sizeof(WallTime));
    const auto type = reader.read_fixed<char>();
    if ((type == kBegin) != (commit_lsn_ == kInvalidLsn)) {
      throw Error(sql_state::kProtocolViolation, "unexpected logical replication message type {}",
                  int{type});
    }
    batch_size_ += message.size();
    if (type == kBegin) {
      begin_source_transaction(reader.read_big_endian<Lsn>());
    } else if (type == kCommit) {
      reader.read_bytes(sizeof(uint8_t) + sizeof(Lsn));  // The flags and the commit LSN.
      applied_lsn_ = std::max(applied_lsn_, reader.read_big_endian<Lsn>());
      commit_lsn_ = kInvalidLsn;
      if (batch_size_ >= kMaxBatchSize || get_monotonic_time() >= batch_deadline_) {
        commit_batch(/*has_backlog=*/true);
      }
    } else {
      changes_.apply_message(commit_lsn_, type, reader);
    }
  }

  void begin_source_transaction(Lsn commit_lsn) {
    if (!std::exchange(has_batch_, true)) {
      if (!SubscriptionStore(context_.node, session_->get_transaction())
               .wait_for_progress(context_.subscription.oid, progress_)) {
        committer_.wait_for_threads();
      }
      session_->begin_changes();
      batch_deadline_ = make_deadline(kMaxBatchDuration);
    }
    savepoint_ = session_->get_transaction().create_savepoint();
    commit_lsn_ = commit_lsn;
  }

  void commit_batch(bool has_backlog = false) {
    committer_.wait_for_threads();
    changes_.close_tables(*previous_session_);
    std::swap(session_, previous_session_);
    has_batch_ = false;
    batch_size_ = 0;
    next_progress_time_ = make_deadline(kProgressInterval);
    WorkerSession& session = *previous_session_;
    if (std::exchange(progress_.lsn, applied_lsn_) == applied_lsn_) {
      return session.get_transaction().rollback();  // No source transaction is complete.
    }
    publication_guard_.update_progress(progress_);
    SubscriptionStore store = session.lock_store();
    store.write_progress(context_.subscription.oid, progress_);
    const auto commit_and_confirm = [this, &session, lsn = applied_lsn_] {
      session.commit();
      runtime::pause_at_injection_point("subscription_before_confirmation");
      receiver_.confirm_lsn(lsn);
      context_.monitor.update_status(
          [](SubscriptionStatus& status) { status.commit_time = get_wall_time(); });
    };
    // A large transaction releases no lock early.
    if (has_backlog && !session.get_transaction().get_context().get_write_state().get_spill()) {
      store.lock_progress(context_.subscription.oid);
      committer_.start_thread("apply-commit", commit_and_confirm);
    } else {
      commit_and_confirm();
    }
  }

  const WorkerContext& context_;
  std::unique_ptr<WorkerSession> session_;
  std::unique_ptr<WorkerSession> previous_session_;  // It can still be committing.
  ChangeApplier changes_;
  SubscriptionProgress progress_;  // Of the last batch.
  const Lsn start_lsn_ = progress_.lsn;
  Lsn applied_lsn_ = progress_.lsn;  // Includes the complete transactions of the batch.
  TimePoint next_progress_time_;

  bool has_batch_ = false;
  size_t batch_size_ = 0;
  TimePoint batch_deadline_;

  // Of the current source transaction. The LSN is invalid between two of them.
  Lsn commit_lsn_ = kInvalidLsn;
  transaction::Savepoint savepoint_;

  const PublicationGuard publication_guard_;
  StreamReceiver receiver_;
  ThreadGroup committer_;
};

}  // namespace

void apply_stream(const WorkerContext& context, Publisher& publisher,
                  const std::map<Oid, SubscribedTable>& tables, SubscriptionProgress progress,
                  Lsn current_lsn) {
  const Subscription& subscription = context.subscription;
  // A string in a replication command has no backslash escapes.
  publisher.execute_query(fmt::format(
      "START_REPLICATION SLOT \"{}\" LOGICAL {} (proto_version '1', publication_names '{}'{})",
      subscription.slot_name, format_lsn(progress.lsn),
      absl::StrReplaceAll(format_identifiers(subscription.publications), {{"'", "''"}}),
      subscription.get_option("origin") == "none" ? ", origin 'none'" : ""));
  StreamApplier(context, publisher, tables, std::move(progress), current_lsn).run();
}

}  // namespace walshift::server
