#pragma once

#include <fmt/core.h>

#include <exception>
#include <string>
#include <utility>
#include <vector>

#include "common/sql_state.h"

namespace walshift {

// Optional parts of an error. Each value is the field's code in the ErrorResponse message.
enum class ErrorField : char {
  kDetail = 'D',
  kHint = 'H',
  kPosition = 'P',
  kContext = 'W',
  kSchema = 's',
  kTable = 't',
  kColumn = 'c',
  kDataType = 'd',
  kConstraint = 'n',
  kRoutine = 'R',
};

// An operational failure: bad input, a refused request or failed I/O. An outcome that the caller
// expects is a return value instead, and a violated invariant aborts (common/check.h).
class Error : public std::exception {
 public:
  using Fields = std::vector<std::pair<ErrorField, std::string>>;

  // Not inlined, so that a check adds little code to its function.
  template <typename... Arguments>
  [[gnu::cold, gnu::noinline]] Error(SqlState state, fmt::format_string<Arguments...> format,
                                     Arguments&&... arguments)
      : state_(state), message_(fmt::vformat(format, fmt::make_format_args(arguments...))) {}

  Error&& with_field(ErrorField field, std::string value) && {
    fields_.emplace_back(field, std::move(value));
    return std::move(*this);
  }
  Error&& with_detail(std::string detail) && {
    return std::move(*this).with_field(ErrorField::kDetail, std::move(detail));
  }
  Error&& with_hint(std::string hint) && {
    return std::move(*this).with_field(ErrorField::kHint, std::move(hint));
  }

  // A fatal error closes the client's connection after it is reported.
  Error&& mark_fatal() && {
    is_fatal_ = true;
    return std::move(*this);
  }

  void remove_field(ErrorField field) {
    std::erase_if(fields_, [&](const auto& entry) { return entry.first == field; });
  }

  // Returns an empty string if the error has no such field.
  std::string_view get_field(ErrorField field) const {
    for (const auto& [code, value] : fields_) {
      if (code == field) {
        return value;
      }
    }
    return {};
  }

  SqlState get_state() const { return state_; }
  const std::string& get_message() const { return message_; }
  const Fields& get_fields() const { return fields_; }
  bool is_fatal() const { return is_fatal_; }
  const char* what() const noexcept override { return message_.c_str(); }

 private:
  SqlState state_;
  std::string message_;
  Fields fields_;
  bool is_fatal_ = false;
};

// Throws 0A000, naming `construct`.
[[noreturn]] inline void throw_unsupported(std::string_view construct) {
  throw Error(sql_state::kFeatureNotSupported, "{} is not supported", construct);
}

}  // namespace walshift
