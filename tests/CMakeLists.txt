find_package(GTest REQUIRED)

# Builds every source file under DIRECTORY into one GoogleTest program.
function(add_test_program name directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cc)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE ${ARGN} GTest::gmock_main library::rapidcheck)
  target_precompile_headers(${name} REUSE_FROM common)
  # These take minutes, so their cases are divided among processes.
  set(shard_count 1)
  if(name MATCHES "^(consensus|simulation|sql|storage)_test$")
    set(shard_count 8)
  endif()
  math(EXPR last_index "${shard_count} - 1")
  string(REGEX MATCH "^[a-z]+" label ${directory})
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}.${index} COMMAND ${name} --gtest_brief=1)
    set_tests_properties(${name}.${index} PROPERTIES LABELS ${label}
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

add_custom_target(unit_tests)
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module IN LISTS modules)
  add_test_program(${module}_test unit/${module} ${module})
  add_dependencies(unit_tests ${module}_test)
endforeach()

# disk_space_test.cc simulates the kernel's quotas.
target_link_options(node_test PRIVATE LINKER:--wrap=syscall)

add_test_program(simulation_test simulation consensus slot)
target_sources(simulation_test PRIVATE unit/consensus/simulated_cluster.cc)

# The sanitizer presets use -O0 to build faster. The consensus simulation then spends minutes in
# instrumented standard library calls that would otherwise be inlined.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set_property(TARGET consensus consensus_test APPEND PROPERTY COMPILE_OPTIONS -O2)
  set_property(TARGET consensus consensus_test PROPERTY DISABLE_PRECOMPILE_HEADERS ON)
endif()

add_subdirectory(fault)
add_subdirectory(fuzz)
