#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace walshift::runtime {

// What a task is doing. docs/monitoring.md describes each event.
enum class WaitEvent : uint8_t {
  kOther,  // A wait outside any WaitScope.
  kCpu,
  kCpuQueue,
  kClientRead,
  kClientWrite,
  kRowLock,
  kObjectLock,
  kRowRead,
  kIoPool,
  kMemory,
  kAdmission,
  kLease,
  kCommitDependency,
  kCommit,  // The server reports one of the next three instead, by the commit's LSN.
  kLocalSync,
  kQuorum,
  kApply,
  kNewWal,
  kSleep,
  kEnd
};

inline constexpr auto kWaitEventCount = static_cast<size_t>(WaitEvent::kEnd);

// The columns wait_event_type and wait_event, with PostgreSQL's name if it has the event.
struct WaitEventName {
  std::string_view type;
  std::string_view event;
};

constexpr WaitEventName get_wait_event_name(WaitEvent event) {
  constexpr auto kNames = std::to_array<WaitEventName>({{"IPC", "Other"},
                                                        {"CPU", "Cpu"},
                                                        {"Scheduler", "CpuQueue"},
                                                        {"Client", "ClientRead"},
                                                        {"Client", "ClientWrite"},
                                                        {"Lock", "tuple"},
                                                        {"Lock", "object"},
                                                        {"IO", "DataFileRead"},
                                                        {"IO", "IoPool"},
                                                        {"Scheduler", "Memory"},
                                                        {"Scheduler", "Admission"},
                                                        {"IPC", "Lease"},
                                                        {"IPC", "CommitDependency"},
                                                        {"IPC", "Commit"},
                                                        {"IO", "WalSync"},
                                                        {"IPC", "SyncRep"},
                                                        {"IPC", "WalApply"},
                                                        {"Client", "WalSenderWaitForWal"},
                                                        {"Timeout", "PgSleep"}});
  static_assert(kNames.size() == kWaitEventCount);
  return kNames[static_cast<size_t>(event)];
}

}  // namespace walshift::runtime
