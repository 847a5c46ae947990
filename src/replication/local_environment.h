#pragma once

#include <atomic>

#include "consensus/environment.h"
#include "replication/commit_file.h"
#include "replication/cpu_monitor.h"
#include "replication/listener.h"
#include "replication/options.h"

namespace walshift::replication {

// The part of consensus::Environment that concerns this node's WAL, disk and CPU.
class LocalEnvironment : public consensus::Environment {
 public:
  // Thread-safe.
  void set_disk_report(const consensus::DiskReport& report);

 protected:
  LocalEnvironment(Options options, wal::Wal& wal, Listener& listener)
      : options_(std::move(options)), wal_(wal), listener_(listener) {}

  consensus::DurableState load_durable_state(const CommitFile& commit_file);

  wal::LogPosition get_insert_position() const override { return wal_.get_insert_position(); }
  wal::LogPosition get_flush_position() const override { return wal_.get_flush_position(); }
  wal::TermHistory get_term_history() const override { return wal_.get_term_history(); }
  bool is_inside_record(Lsn lsn) const override { return wal_.is_inside_record(lsn); }
  TimePoint get_disk_wait_start() const override { return wal_.get_disk_wait_start(); }
  TimePoint get_read_wait_start() const override { return options_.get_read_wait_start(); }
  bool is_disk_full() const override { return wal_.is_out_of_space(); }
  consensus::DiskReport get_disk_report() const override {
    return {oldest_lsn_, usable_disk_size_, credit_lsn_};
  }
  consensus::CpuLoad get_cpu_load() const override { return cpu_monitor_.get_load(); }
  uint32_t get_cpu_limit_millicores() const override { return read_cpu_limit_millicores(); }
  bool has_cold_caches() const override { return options_.has_cold_caches(); }
  consensus::ReplayProgress get_replay_progress() const override {
    return listener_.get_replay_progress();
  }
  void begin_term(Term term) override { wal_.begin_term(term); }
  bool prepare_transfer() override { return options_.prepare_transfer(); }
  void end_term() override { wal_.end_term(); }
  void append_membership(Term term, std::string_view payload) override;
  void append_cluster_version(Term term, FormatVersion version) override;
  void truncate_log(Lsn end_lsn) override;
  void save_state(const consensus::DurableState& state) override;

  Options options_;  // Only the loop may use `members`, which it keeps current.
  wal::Wal& wal_;
  Listener& listener_;
  std::atomic<bool> is_stopping_ = false;
  std::optional<Duration> unreported_sync_duration_;  // Of the last save_state.

 private:
  void write_or_abort(const std::function<void()>& write) const;

  CpuMonitor cpu_monitor_;
  std::atomic<Lsn> oldest_lsn_ = kMaxLsn;
  std::atomic<uint64_t> usable_disk_size_ = UINT64_MAX;
  std::atomic<Lsn> credit_lsn_ = kMaxLsn;
};

}  // namespace walshift::replication
