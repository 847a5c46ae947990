#pragma once

#include <fmt/core.h>

#include <cstdlib>

namespace walshift {

enum class LogLevel { kInfo, kWarning, kFatal };

// Writes one line to standard error. Control characters are escaped, so that users' text cannot
// forge a line. Thread-safe.
void write_log_line(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_line(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_line(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

// Logs and aborts the process. For failures after which continuing could lose data.
template <typename... Arguments>
[[noreturn]] void log_fatal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_line(LogLevel::kFatal, format, fmt::make_format_args(arguments...));
  std::abort();
}

}  // namespace walshift
