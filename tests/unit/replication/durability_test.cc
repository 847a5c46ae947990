// A process can end between a write and its sync, so the next one must sync what it finds.

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>

#include "replication/vote_file.h"
#include "tests/unit/common/test_support.h"
#include "wal/wal.h"

namespace {

std::mutex calls_mutex;
std::vector<std::string> recorded_calls;  // Such as "fsync /tmp/directory".

void record_call(std::string_view name, int descriptor) {
  const auto path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
  const std::lock_guard lock(calls_mutex);
  recorded_calls.push_back(fmt::format("{} {}", name, path.native()));
}

}  // namespace

// These replace the C library's functions in this test program.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" {

int fsync(int descriptor) {
  record_call("fsync", descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

int fdatasync(int descriptor) {
  record_call("fdatasync", descriptor);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

int posix_fadvise(int descriptor, off_t offset, off_t size, int advice) noexcept {
  record_call("fadvise", descriptor);
  return static_cast<int>(syscall(SYS_fadvise64, descriptor, offset, size, advice));
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace walshift::replication {
namespace {

using testing::ElementsAre;
using testing::IsSupersetOf;

class DurabilityTest : public testing::Test {
 protected:
  // Returns the calls that `function` makes, with "." for `root`.
  std::vector<std::string> capture_calls(const std::function<void()>& function) const {
    recorded_calls.clear();
    function();
    for (std::string& call : recorded_calls) {
      call.replace(call.find(' ') + 1, root.native().size(), ".");
    }
    return recorded_calls;
  }

  const TemporaryDirectory directory;
  const Path root = std::filesystem::canonical(directory.get_path());
};

TEST_F(DurabilityTest, OpeningTheWalSyncsItsDirectoryAndBypassesThePageCache) {
  const auto open_wal = [&] { const wal::Wal wal({.directory = root / "wal"}); };
  open_wal();
  EXPECT_THAT(capture_calls(open_wal),
              IsSupersetOf({"fsync ./wal", "fadvise ./wal/0000000001000000.wal"}));
}

TEST_F(DurabilityTest, LoadingTheVoteSyncsItAndBypassesThePageCache) {
  save_vote_file(root, {.term = 7});
  EXPECT_THAT(capture_calls([&] { EXPECT_EQ(load_vote_file(root).term, 7); }),
              ElementsAre("fdatasync ./vote", "fadvise ./vote"));
}

TEST_F(DurabilityTest, CreatingDirectoriesSyncsEachParent) {
  EXPECT_THAT(capture_calls([&] { EXPECT_TRUE(create_directories_durably(root / "a/b/")); }),
              ElementsAre("fsync .", "fsync ./a"));
  EXPECT_FALSE(create_directories_durably(root / "a/b"));
}

TEST_F(DurabilityTest, FailedRenameHasASqlState) {
  std::filesystem::create_directory(root / "target");
  EXPECT_EQ(capture_sql_state([&] { write_file_atomically(root / "target", ""); }), "58030");
}

}  // namespace
}  // namespace walshift::replication
