#include "common/log.h"

#include <absl/strings/ascii.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace walshift {
namespace {

spdlog::logger& get_logger() {
  // Never destroyed, because other threads may log while the process exits.
  static spdlog::logger* const logger = [] {
    auto* created = new spdlog::logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l: %v", spdlog::pattern_time_type::utc);
    return created;
  }();
  return *logger;
}

}  // namespace

void write_log_line(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  std::string line;
  for (const char character : fmt::vformat(format, arguments)) {
    if (absl::ascii_iscntrl(character)) {
      line += fmt::format("\\x{:02x}", static_cast<int>(character));
    } else {
      line += character;
    }
  }
  constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::critical};
  get_logger().log(kLevels[static_cast<size_t>(level)], line);
}

}  // namespace walshift
