#include "storage/verification.h"

#include <rocksdb/convenience.h>

#include "storage/rocksdb_adapter.h"

namespace walshift::storage {

void verify_store_file(const Path& path) {
  if (path.extension() == ".sst") {
    check_status(rocksdb::VerifySstFileChecksum({}, {}, path), "verify");
  } else if (path.filename() == "CURRENT") {
    // Reads the manifest that this file names, which an open store never does again.
    std::vector<std::string> family_names;
    check_status(rocksdb::DB::ListColumnFamilies({}, path.parent_path(), &family_names), "verify");
  }
}

}  // namespace walshift::storage
