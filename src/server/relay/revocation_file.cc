#include "server/relay/revocation_file.h"

#include "common/codec.h"
#include "common/log.h"

namespace walshift::server {
namespace {

// All sessions can move at once, and their revocations then share one sync.
constexpr Duration kSaveInterval = 1s;

}  // namespace

RevocationFile::RevocationFile(const Path& directory, TokenAuthority& authority,
                               runtime::EventLoop& loop)
    : path_(directory / "revoked_tokens"), authority_(authority) {
  try {
    load_revocations();
  } catch (const Error& error) {
    log_warning("cannot load the revoked tokens: {}", error.what());  // Peers repeat them.
  }
  loop.spawn([this] { maintain_file(); });
}

void RevocationFile::load_revocations() {
  const std::string payload = read_state_file(path_, kFormatVersion3).value_or("");
  for (ByteReader reader(payload); !reader.is_at_end();) {
    authority_.import_revocations(reader.read_string());
  }
}

void RevocationFile::save_revocations() {
  if (uint64_t position = saved_position_; authority_.export_revocations(position).empty()) {
    return;
  }
  std::string payload;
  uint64_t position = 0;
  for (std::string batch; !(batch = authority_.export_revocations(position)).empty();) {
    ByteWriter(payload).write_string(batch);
  }
  runtime::run_blocking([&] { write_state_file(path_, kFormatVersion3, payload); });
  saved_position_ = position;
}

void RevocationFile::maintain_file() {
  for (std::string logged_failure;;) {
    request_count_.wait_for(completed_request_count_.get_lsn() + 1, make_deadline(kSaveInterval));
    const uint64_t request_count = request_count_.get_lsn();
    try {
      save_revocations();
    } catch (const Error& error) {
      if (std::exchange(logged_failure, error.what()) != error.what()) {
        log_warning("cannot save the revoked tokens: {}", error.what());
      }
    }
    completed_request_count_.advance_to(request_count);
  }
}

void RevocationFile::wait_until_saved() {
  UniqueLock guard(mutex_);
  const uint64_t request_count = request_count_.get_lsn() + 1;
  request_count_.advance_to(request_count);
  guard.unlock();
  completed_request_count_.wait_for(request_count, make_deadline(kSaveInterval),
                                    runtime::Interrupts::kNone);
}

}  // namespace walshift::server
