#pragma once

namespace rocksdb {
class Env;
struct ReadOptions;
}  // namespace rocksdb

// Lets an event loop read a block that the kernel has cached, without a handoff to the I/O pool.
namespace walshift::storage {

class BlockLoader;

// Returns an environment whose table reads obey NonblockingReadScope.
rocksdb::Env* get_nonblocking_environment();

// While it exists, a table read on this thread fails instead of waiting for the disk. The task
// must not wait or yield during that time.
class NonblockingReadScope {
 public:
  NonblockingReadScope();
  // For a lookup by key, which must use `options`. `loader` supplies its blocks, and records the
  // first that is missing.
  NonblockingReadScope(BlockLoader& loader, rocksdb::ReadOptions& options);
  NonblockingReadScope(const NonblockingReadScope&) = delete;
  NonblockingReadScope& operator=(const NonblockingReadScope&) = delete;
  ~NonblockingReadScope();

  // If true, discard the operation's result and repeat it outside the scope.
  bool has_failed_read() const;
};

}  // namespace walshift::storage
