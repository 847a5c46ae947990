#pragma once

#include "common/log.h"

// Aborts the process, in release builds too, if the invariant `condition` does not hold.
#define WALSHIFT_CHECK(condition)                                                       \
  do {                                                                                  \
    if (!(condition)) [[unlikely]] {                                                    \
      ::walshift::log_fatal("{}:{}: check failed: {}", __FILE__, __LINE__, #condition); \
    }                                                                                   \
  } while (false)
