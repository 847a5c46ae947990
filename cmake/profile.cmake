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
  # A function that has changed since the recording is compiled as without a profile.
  add_compile_options(-fprofile-use=${PROJECT_SOURCE_DIR}/cmake/release.profdata
    "SHELL:-mllvm -no-pgo-warn-mismatch")
endif()
