#pragma once

#include <unistd.h>

#include <cstddef>

// Divides the process's limit on open files. A node aborts if it cannot create a WAL segment or a
// table file, so neither clients nor cached files may take the last descriptors. Thread-safe.
namespace walshift {

inline size_t get_descriptor_limit() { return static_cast<size_t>(::sysconf(_SC_OPEN_MAX)); }

inline size_t get_max_client_socket_count() { return get_descriptor_limit() / 2; }

// Leaves sockets for cancel requests, and for the connections that will be sent 53300.
inline size_t get_max_session_count() { return get_max_client_socket_count() * 7 / 8; }

// For each of the row store and the temporary store.
inline size_t get_max_table_file_count() { return get_descriptor_limit() / 8; }

// Second descriptors of the same files, for reads that bypass the page cache.
inline size_t get_max_direct_table_file_count() { return get_descriptor_limit() / 16; }

inline size_t get_max_spill_file_count() { return get_descriptor_limit() / 8; }

}  // namespace walshift
