add_executable(ceiling_server ceiling_server.cc)
target_link_libraries(ceiling_server PRIVATE gateway)
target_precompile_headers(ceiling_server REUSE_FROM common)

add_executable(load_generator clients/load_generator.cc clients/scripts.cc clients/session.cc)
target_link_libraries(load_generator PRIVATE library::fmt PostgreSQL::PostgreSQL Threads::Threads)

add_executable(stream_consumer clients/stream_consumer.cc)
target_link_libraries(stream_consumer PRIVATE library::fmt library::xxhash PostgreSQL::PostgreSQL)

add_executable(scale_model scale_model.cc)
target_link_libraries(scale_model PRIVATE storage library::jemalloc)

set_target_properties(ceiling_server load_generator stream_consumer scale_model
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
