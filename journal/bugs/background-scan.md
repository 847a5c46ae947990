# The background scan aborted a node, missed filters and misread errors

A comparison of `storage/verification.cc` with RocksDB 7.8.3's source and `read(2)` found three faults before the
scan was released. `tests/unit/storage/verification_test.cc` failed for each before its fix.

| Fault | Cause | Fix |
|---|---|---|
| SIGABRT of a healthy node | The scan holds no RocksDB reference to its file. After a compaction, the gradual deletion truncates the file to an unaligned size. A short direct read then fails `chunk_len % alignment == 0` in `FilePrefetchBuffer`, an assertion that Debian's build keeps. | A read that ends before the file's size at open is an error, so RocksDB never sees it. The scanner already ignores errors of files that are no longer live. |
| A damaged filter passed the scan, and the node then failed to restart | `VerifySstFileChecksum` skips filter partitions. | The scan opens the file with `SstFileReader` and the store's filter policy, as the verification of a seed does. |
| A needless reseed, on all nodes if their file system causes it | Every read error counted as corruption, also `EINVAL` and `ENOMEM` of `O_DIRECT`. | Only errors that report damaged data count. After any other, the file is scanned again through the page cache, and a second failure is only logged. |

The abort needs the new end of the file to lie in the index partition that is being read, which is why ordinary runs
missed it. The test truncates at four offsets after each read of a scan.

## Rejected

Neither was built.

- **Exempt the scanned file from truncation,** with a hard link or a reference. A slow or paused scan would retain the
  file's space, and its last close would free all blocks at once, which the gradual deletion exists to avoid.
- **Count only `EIO` as damage.** A direct read can report a medium error as `ENODATA`, and the buffered retry would
  then succeed from the page cache and hide it.
