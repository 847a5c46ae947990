#pragma once

namespace rocksdb {
class Env;
}

// Lets an event loop read a block that the kernel has cached, without a handoff to the I/O pool.
namespace walshift::storage {

class BlockLoader;

// Returns an environment whose table reads obey NonblockingReadScope.
rocksdb::Env* get_nonblocking_environment();

// While it exists, a table read on this thread fails instead of waiting for the disk. The task
// must not wait or yield during that time.
class NonblockingReadScope {
 public:
  // `loader`, unless it is null, supplies its blocks and records the first that is missing.
  explicit NonblockingReadScope(BlockLoader* loader = nullptr);
  NonblockingReadScope(const NonblockingReadScope&) = delete;
  NonblockingReadScope& operator=(const NonblockingReadScope&) = delete;
  ~NonblockingReadScope();

  // If true, discard the operation's result and repeat it outside the scope.
  bool has_failed_read() const;
};

}  // namespace walshift::storage
