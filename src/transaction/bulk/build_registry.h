#pragma once

#include <atomic>
#include <list>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/mutex.h"

namespace walshift::transaction {

enum class BuildPhase : uint8_t {
  kInitializing,
  kScanning,
  kSorting,
  kLoading,
  kWaitingForWriters,
  kMerging,
  kFinishing,
};

// The state of a running index build, which other threads may read.
struct BuildProgress {
  struct Identity {
    int32_t process_id = 0;  // 0 without a session.
    Oid role_oid = kInvalidOid;
    Oid table_oid = kInvalidOid;
    Oid index_oid = kInvalidOid;
    std::string_view command;  // A literal.
    bool is_concurrent = false;
  };

  // `total_count` is an estimate, or 0 if there is none.
  void begin_phase(BuildPhase new_phase, uint64_t new_total_count = 0) {
    done_count = 0;
    total_count = new_total_count;
    phase = new_phase;
  }

  const Identity identity;
  std::atomic<BuildPhase> phase = BuildPhase::kInitializing;
  std::atomic<uint64_t> total_count = 0;  // Rows or entries of the phase.
  std::atomic<uint64_t> done_count = 0;
};

// The index builds of one term. Thread-safe.
class BuildRegistry {
 public:
  // Lists a build while it exists. `registry` must outlive it.
  class Registration {
   public:
    Registration(BuildRegistry& registry, const BuildProgress::Identity& identity);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    BuildProgress progress;

   private:
    BuildRegistry& registry_;
  };

  // `visit` runs under the mutex.
  template <typename Visit>
  void visit_builds(Visit visit) const {
    const LockGuard lock(mutex_);
    for (const BuildProgress* build : builds_) {
      visit(*build);
    }
  }

  // Returns true if a concurrent build of the index runs, or take_ended_builds will return it.
  bool has_build(Oid index_oid) const;

  // Returns the concurrent builds that have ended since the last call, with any outcome.
  std::vector<BuildProgress::Identity> take_ended_builds();

 private:
  mutable Mutex mutex_;
  std::list<const BuildProgress*> builds_ GUARDED_BY(mutex_);
  std::vector<BuildProgress::Identity> ended_builds_ GUARDED_BY(mutex_);
};

}  // namespace walshift::transaction
