# Third-party libraries, linked statically where Debian ships an archive.

find_package(PostgreSQL REQUIRED)  # Shared, because its Kerberos and LDAP libraries are.
find_package(Threads REQUIRED)

# Defines the target library::NAME, which links the listed libraries in order.
function(import_library name)
  add_library(library::${name} INTERFACE IMPORTED GLOBAL)
  foreach(library IN LISTS ARGN)
    find_library(${library}_PATH NAMES lib${library}.a ${library} REQUIRED)
    target_link_libraries(library::${name} INTERFACE ${${library}_PATH})
  endforeach()
endfunction()

import_library(abseil
  absl_symbolize absl_debugging_internal absl_demangle_internal absl_malloc_internal
  absl_raw_hash_set absl_hash absl_city absl_low_level_hash absl_time absl_civil_time
  absl_time_zone absl_strings absl_strings_internal absl_int128 absl_throw_delegate absl_base
  absl_spinlock_wait absl_raw_logging_internal)
import_library(boost_context boost_context)
import_library(fmt fmt)
import_library(icu icuuc)
import_library(jemalloc jemalloc_pic)
import_library(openssl ssl crypto)
import_library(pg_query pg_query)
import_library(prometheus prometheus-cpp-core)
import_library(rapidcheck rapidcheck)
import_library(re2 re2)
import_library(rocksdb rocksdb snappy lz4 zstd bz2 z)
import_library(simdjson simdjson)
import_library(uring uring)
import_library(xxhash xxhash)
import_library(zstd zstd)
