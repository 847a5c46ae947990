# The fault tests load this library into the walshift program next to it. Its functions run before
# any sanitizer is initialized, so it does not take the preset's flags.
set(CMAKE_CXX_FLAGS "-O2")
add_library(fault_preload MODULE preload.cc)
set_target_properties(fault_preload PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_dependencies(walshift fault_preload)
