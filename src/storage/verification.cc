#include "storage/verification.h"

#include <rocksdb/convenience.h>

#include "storage/rocksdb_adapter.h"

namespace walshift::storage {

void verify_store_file(const Path& path) {
  if (path.extension() == ".sst") {
    check_status(rocksdb::VerifySstFileChecksum({}, {}, path), "verify");
  }
}

}  // namespace walshift::storage
