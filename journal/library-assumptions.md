# What the code assumes about its libraries and the kernel

A model that had not written the code compared each use with RocksDB's tag v7.8.3 and the bug fixes in its
later `HISTORY.md` and commits, and with Linux's `fs/ext4/fsync.c`. System calls were compared with their manual
pages and Beast 1.81 with its headers. A second model compared [OpenSSL and Boost](#openssl-and-boost). The entry
about the pages of a failed sync rests on the reader's knowledge. No test cuts power or fails a real disk.

## Mismatches, all fixed

| Assumption | Fact | Effect | Fix |
|---|---|---|---|
| A restarted process reads what the disk has | The page cache outlives a process that ends before its sync, and may keep the pages of a failed one | An unsynced vote or segment name, or WAL that never reached the disk, counted as durable | Startup syncs the directories, and syncs and evicts the vote and the last segment before reading them (`DurabilityTest`) |
| Descriptors never run out | For RocksDB, EMFILE in a flush is fatal (`error_handler.cc`) | 150 idle sockets aborted a node with a limit of 128 | `descriptor_budget.h`; `test_limits.py` |
| Opening a store verifies its manifest | A checkpoint only copies it, and nothing opens a backup | A backup with a corrupt manifest succeeded | The source reads it, and reseeds if it is corrupt; `test_backup.py` |
| Compactions write with `IO_LOW` | During a write stall they have `IO_USER`, like flushes (`compaction_job.cc`) | On a full disk a compaction waited and kept its output | A listener identifies them; `WaitingFileTest` |
| `steady_clock` measures a lease | It stops during a suspend (clock_gettime(2)) | A resumed primary could answer stale reads for 270 ms | `CLOCK_BOOTTIME`. Not tested. |
| Beast bounds what it buffers | Not a chunk's header | Any client could grow a buffer for 5 s | A limit of 16 KiB; `test_monitoring.py` |
| toml++ reads what it writes | It loses the leading newline of a multi-line string | `ALTER SYSTEM` and generated node files changed such a value | Only basic strings; `configuration_test.cc` |
| fdatasync suffices for a directory, and so does syncing one parent | fsync(2) names only fsync, for each directory. Current ext4 forces a commit either way. | None seen | fsync; `create_directories_durably` |
| A rename fails with an `Error` | It threw `filesystem_error`, also for ENOSPC (rename(2)) | A full disk could terminate the flusher | 53100 |
| An exceeded quota is a full disk | RocksDB maps only ENOSPC to `NoSpace` (`IOError` in `env/io_posix.cc`) | The node aborted | Creating, writing, syncing and closing a file convert it; `WaitingFileTest`, without a real quota |
| Spill files are few | Each open cursor can have one | One session could take all descriptors | An eighth of the limit, then 53400; `test_limits.py` |
| A host has one address | getaddrinfo(3) returns a list | A dual-stack peer could be unreachable | Each is tried. Not tested. |
| A thread always starts | `std::thread` throws at a task limit | A queued job outlived its submitter's stack | The other threads run it. Not tested. |

Reading backup, peer TLS and reload found two more bugs. A failed backup removed the symbolic link to its
directory and left the files. A metrics request during startup could read a checkpointer that did not exist yet.

## Assumptions that hold

| Subject | Assumption |
|---|---|
| Memtable | `LookupKey` starts with a pointer to the entry's key, and an arena iterator is destroyed but not freed. Another minor version of RocksDB now fails to compile. |
| Flushes without RocksDB's WAL | One column family, so a batch is in one memtable, and memtables are installed in order. Four background jobs give one flush thread, which avoids the ordering bug fixed in 7.9. |
| Background errors | ENOSPC recovers by itself. Other I/O errors and corruption fail the next write, so the node aborts or reseeds. |
| Iterators | The two bugs fixed in 8.7 lose a read error while skipping range tombstones. Scans set `ignore_range_deletions`, and the compactions of 7.8 do not use that code. |
| Exports | Deletion truncates only files with one link (`delete_scheduler.cc`). |
| Coroutines | `Fiber` swaps the exception state. No user of `errno`, of OpenSSL's error queue or of a `thread_local` waits between setting and reading it, and no RocksDB call yields. |
| TLS | With memory BIOs a write is never partial. Both protocols frame their messages, so a missing close_notify hides no truncation. The documented key replacement works (`TlsChannelTest`). |
| Sockets | A short read or write exhausts an edge (epoll(7)). File reads and writes repeat after EINTR and short counts. |

## OpenSSL and Boost

The sources are the manual pages and headers of OpenSSL 3.0.22, and the headers of Boost 1.81. `ssl3_read_bytes` was
read in an earlier and a later release, which agree.

| Assumption that failed | Source | Effect | Fix |
|---|---|---|---|
| `SSL_is_init_finished` stays true | `ssl3_read_bytes` resets it for a ticket or key update until that message is complete | Output in between was silently discarded | The session remembers the handshake, and such a write ends the connection; `tls_test.cc` |
| Any host fits a certificate | `X509V3_EXT_conf_nid` returned null for a blank one | Abort | 22023; `tls_test.cc` |
| Releasing a stack may throw | `fiber_record::destroy` is `noexcept` (`fiber_fcontext.hpp`) | At a task limit, starting the thread that unmaps stacks terminated the node | Caught. Not tested. |

| Assumption that holds | Source |
|---|---|
| The error queue is emptied before an operation, and read on the same thread. No `SSL_shutdown` follows a fatal error. | SSL_get_error(3), SSL_shutdown(3) |
| A write is never partial, a memory BIO takes any size, and zero bytes are no error | SSL_write(3), BIO_s_mem(3), BIO_read(3) |
| Peers reject a missing or untrusted certificate | SSL_CTX_set_verify(3) |
| A context is shared only after its last change, and its key is compared with its certificate | SSL_CTX_new(3), SSL_CTX_use_certificate(3) |
| An HMAC key may be empty; only 1 means that `RAND_bytes` succeeded | HMAC(3), RAND_bytes(3) |
| Detached threads need no `OPENSSL_thread_stop` | OPENSSL_init_crypto(3) |
| A fiber's constructor enters the stack once, and the stack is released from the resumer's, so it can be reused at once | `create_fiber2`, `fiber_exit` in `fiber_fcontext.hpp` |
| A stack's size includes its guard page | `posix/protected_fixedsize_stack.hpp` |
| Asio, which supplies only addresses and buffers, derives an endpoint's size from its family, and a host that does not parse is not loopback | `ip/detail/endpoint.hpp`, `ip/impl/address.ipp` |

## Left as it is

- RocksDB before 8.7 can stay in a write stall with no compaction scheduled. The next section limits the damage.
- A [quota that the kernel does not report](bugs/quota-and-resource-limits.md) stops writes without first
  invalidating slots.
- A session's stack takes two mappings, so more than about 30,000 sessions need a higher `vm.max_map_count`.
- Debian's RocksDB has its assertions enabled; one of them fired in a test that wrote to a device file.
- A primary whose disk reads hang, while its WAL and replay continue, keeps its role.

## A primary whose replay stalls

A stalled WAL write already transferred leadership. A stalled replay did not, although each commit waits for it.

| Rule | Why not, or why |
|---|---|
| Replay lags by some size | Overload does that, and a stall with few clients never does |
| The applied LSN is unchanged for 4.8 s | A record that is slow on every node would move leadership in circles |
| The same, counted only while a standby is ahead | RocksDB stops writes for longer than that on a slow disk that works |
| The same, and restarted by each record, each read of the writer, and each flush or compaction write while the writer waits (chosen) | It needs the applied LSN in acknowledgments |

The last two were built. With a preloaded library that delayed each MiB of the primary's table files by 2.5 s,
the third caused an election, and the chosen one did not, although a commit waited for 27 s. So those writes now
count only [in units of 4 MiB](bug-degraded-primary-keeps-role.md). With a flush blocked forever in `open`, the
third rule transferred leadership after 4.8 s, and the waiting client was disconnected after 9.8 s.

The successor is the standby that has applied the most, because another one may
have stalled just after the primary. The old primary stays a standby and keeps its vote, which an abort would lose.
It may have the only log that can win, so it still stands for election, and then transfers at once.
