#pragma once

#include "common/file.h"
#include "common/mutex.h"
#include "runtime/event_loop.h"
#include "runtime/wait.h"
#include "server/relay/token_authority.h"

namespace walshift::server {

// Stores a node's revocations each second, so that they outlast a restart of all members.
// Thread-safe.
class RevocationFile {
 public:
  // Imports the stored revocations. `authority` must outlive it, and `loop` must be stopped first.
  RevocationFile(const Path& directory, TokenAuthority& authority, runtime::EventLoop& loop);

  // Stores them now. Ignores interrupts, and waits at most a second for a slow disk.
  void wait_until_saved();

 private:
  void load_revocations();
  void save_revocations();
  [[noreturn]] void maintain_file();

  const Path path_;
  TokenAuthority& authority_;
  uint64_t saved_position_ = 0;  // For export_revocations. Only maintain_file's task uses it.
  Mutex mutex_;                  // Serializes the increments of request_count_.
  runtime::Watermark request_count_;
  runtime::Watermark completed_request_count_;
};

}  // namespace walshift::server
