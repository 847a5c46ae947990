#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include "types/value.h"

namespace walshift::sql {

// The input of COPY FROM. A record has the unparsed parameters of one row. For the session's task.
class RecordSource {
 public:
  // Overwrites the parameters with those of a record.
  using Parser = std::function<void(std::string_view record, std::span<types::Value> parameters)>;

  virtual ~RecordSource() = default;

  // Returns nullopt at the end. The result is valid until the next call.
  virtual std::optional<std::string_view> read_record() = 0;
  virtual void parse_record(std::string_view record, std::span<types::Value> parameters) = 0;

  // Returns the equivalent of parse_record for one other thread.
  virtual Parser create_worker_parser() const = 0;

  // The line of the last record, which an error names unless it is about an earlier one.
  virtual uint64_t get_line_number() const = 0;
  virtual void set_error_line_number(uint64_t line_number) = 0;
};

}  // namespace walshift::sql
