# Profile-guided optimization (journal/build-flags.md).

set(WALSHIFT_PROFILE "" CACHE STRING "generate, use or nothing")
if(WALSHIFT_PROFILE)
  # Names a file's static functions without the path of the checkout.
  add_compile_options("SHELL:-mllvm -static-func-full-module-prefix=false")
endif()
if(WALSHIFT_PROFILE STREQUAL generate)
  add_compile_options(-fprofile-generate "SHELL:-mllvm -vp-counters-per-site=4")
  link_libraries(-fprofile-generate)
elseif(WALSHIFT_PROFILE STREQUAL use)
  set(profile ${PROJECT_SOURCE_DIR}/cmake/release.profdata)
  # A function that has changed since the recording is compiled as without a profile.
  add_compile_options(-fprofile-use=${profile} "SHELL:-mllvm -no-pgo-warn-mismatch")
  # Clang does not list the profile as a dependency, so a new one must change the command.
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${profile})
  file(SHA1 ${profile} profile_hash)
  add_compile_definitions(WALSHIFT_PROFILE_HASH=${profile_hash})
endif()
