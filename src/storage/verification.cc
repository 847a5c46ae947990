#include "storage/verification.h"

#include <rocksdb/sst_file_reader.h>

#include "storage/rocksdb_adapter.h"

namespace walshift::storage {

void verify_store_file(const Path& path) {
  if (path.extension() == ".sst") {
    // VerifyChecksum skips filter partitions. Open reads them, given the store's filter policy.
    rocksdb::Options options;
    options.table_factory = make_read_only_options().table_factory;
    rocksdb::SstFileReader reader(options);
    check_status(reader.Open(path), "verify");
    check_status(reader.VerifyChecksum(), "verify");
  } else if (path.filename() == "CURRENT") {
    // Reads the manifest that this file names, which an open store never does again.
    std::vector<std::string> family_names;
    check_status(rocksdb::DB::ListColumnFamilies({}, path.parent_path(), &family_names), "verify");
  }
}

}  // namespace walshift::storage
