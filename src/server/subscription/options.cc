#include "server/subscription/options.h"

#include <absl/strings/ascii.h>

#include "common/error.h"
#include "slot/slot.h"
#include "sql/parser/options.h"
#include "types/format.h"

namespace walshift::server {
namespace {

struct StoredOption {
  std::string name;
  std::vector<std::string_view> values = {"on", "off"};
  std::string_view unsupported_value;
};

// binary, password_required, streaming and synchronous_commit change no result, and have no effect.
const StoredOption kStoredOptions[] = {
    {"binary"},
    {"disable_on_error"},
    {"failover"},
    {"origin", {"any", "none"}},
    {"password_required"},
    {.name = "run_as_owner", .unsupported_value = "on"},
    {"streaming", {"on", "off", "parallel"}},
    {"synchronous_commit", {"on", "off", "local", "remote_write", "remote_apply"}},
    {.name = "two_phase", .unsupported_value = "on"},
};

}  // namespace

SubscriptionOptions::SubscriptionOptions(const sql::Node& statement)
    : arguments_(sql::read_options(statement["options"])) {}

std::optional<bool> SubscriptionOptions::take_boolean(const std::string& name) {
  const auto entry = arguments_.extract(name);
  return entry ? std::optional(sql::read_boolean_option(name, *entry.mapped())) : std::nullopt;
}

std::optional<std::string> SubscriptionOptions::take_string(const std::string& name) {
  const auto entry = arguments_.extract(name);
  if (!entry) {
    return std::nullopt;
  }
  return *entry.mapped() ? sql::read_string_option(*entry.mapped()) : "true";
}

void SubscriptionOptions::take_stored_options(Subscription& subscription) {
  if (const std::optional<std::string> slot_name = take_string("slot_name")) {
    slot::validate_slot_name(*slot_name);
    subscription.slot_name = slot_name == "none" ? "" : *slot_name;
  }
  for (const StoredOption& option : kStoredOptions) {
    const std::optional<std::string> text = take_string(option.name);
    if (!text) {
      continue;
    }
    const std::optional<bool> is_on = types::parse_bool(*text);
    const std::string value = is_on ? (*is_on ? "on" : "off") : absl::AsciiStrToLower(*text);
    if (std::ranges::count(option.values, value) == 0) {
      throw Error(option.name == "origin" || option.name == "synchronous_commit"
                      ? sql_state::kInvalidParameterValue
                      : sql_state::kSyntaxError,
                  R"(invalid value for parameter "{}": "{}")", option.name, *text);
    }
    if (value == option.unsupported_value) {
      throw_unsupported(fmt::format("a subscription with {} = {}", option.name, value));
    }
    subscription.set_option(option.name, value);
  }
}

void SubscriptionOptions::check_all_taken() const {
  if (!arguments_.empty()) {
    throw Error(sql_state::kSyntaxError, "unrecognized subscription parameter: \"{}\"",
                arguments_.begin()->first);
  }
}

}  // namespace walshift::server
