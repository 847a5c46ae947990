cmake_minimum_required(VERSION 3.25)
project(walshift VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
add_compile_options(-Wall -Wextra -Werror -Wimplicit-fallthrough -Wthread-safety
  -Wno-missing-field-initializers)
# Lets ccache reuse objects when the precompiled header is rebuilt with the same contents.
add_compile_options("SHELL:-Xclang -fno-pch-timestamp")

option(WALSHIFT_INJECTION_POINTS "Compile the injection points that tests use" OFF)
add_compile_definitions(WALSHIFT_INJECTION_POINTS=$<BOOL:${WALSHIFT_INJECTION_POINTS}>)

include(cmake/libraries.cmake)
include(cmake/profile.cmake)
add_subdirectory(src)
add_subdirectory(bench)
add_subdirectory(packaging)

enable_testing()
add_subdirectory(tests)
