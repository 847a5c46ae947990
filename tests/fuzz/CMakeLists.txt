set(WALSHIFT_FUZZ_OPTIONS -runs=1000 -seed=1 CACHE STRING "libFuzzer options for each target")

file(GLOB sources CONFIGURE_DEPENDS *.cc)
# Without sanitizers, the target only gives clang-tidy its compile commands.
add_executable(fuzzer EXCLUDE_FROM_ALL ${sources})
target_include_directories(fuzzer PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(fuzzer PRIVATE server)

if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_compile_options(fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(unit_tests fuzzer)
  foreach(target backup_download backup_request binary_value client_handshake client_session copy
                 key_range parity_record peer_handshake peer_message plpgsql record relay_link
                 relay_output replication_command session_state shard sql_statement sql_text
                 text_value wal_record)
    # LeakSanitizer runs only at exit, because it does not scan suspended coroutines.
    add_test(NAME fuzz_${target} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
      COMMAND fuzzer ${CMAKE_CURRENT_BINARY_DIR}/corpus/${target} -max_len=4096 -timeout=120
              -rss_limit_mb=8192 -artifact_prefix=${CMAKE_CURRENT_BINARY_DIR}/${target}-
              -detect_leaks=0 ${WALSHIFT_FUZZ_OPTIONS})
    set_tests_properties(fuzz_${target} PROPERTIES
      LABELS "fuzz;unit" ENVIRONMENT WALSHIFT_FUZZ_TARGET=${target})
  endforeach()
endif()
