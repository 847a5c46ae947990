#include <map>

#include "common/error.h"
#include "common/injection.h"
#include "server/system/administration.h"
#include "sql/functions/registry.h"

namespace walshift::server {

using sql::FunctionCall;
using types::Value;

void register_injection_functions(sql::FunctionRegistry& registry) {
  constexpr auto kVolatile = sql::Volatility::kVolatile;
  const auto attach_point = [](const FunctionCall& call) {
    static const std::map<std::string_view, injection::Action> kActions = {
        {"count", injection::Action::kCount},
        {"hold", injection::Action::kHold},
        {"crash", injection::Action::kCrash}};
    if (!kActions.contains(call[1].get_text())) {
      throw Error(sql_state::kInvalidParameterValue, "action \"{}\" is not count, hold or crash",
                  call[1].get_text());
    }
    injection::attach_point(call[0].get_text(), kActions.at(call[1].get_text()));
    return Value::from_text("");
  };
  const auto detach_point = [](const FunctionCall& call) {
    injection::detach_point(call[0].get_text());
    return Value::from_text("");
  };
  const auto get_hit_count = [](const FunctionCall& call) {
    return Value::from_integer(static_cast<int64_t>(injection::get_hit_count(call[0].get_text())));
  };
  registry.add_scalar("injection_points_attach", {types::kText, types::kText}, types::kVoid,
                      attach_point, kVolatile);
  registry.add_scalar("injection_points_detach", {types::kText}, types::kVoid, detach_point,
                      kVolatile);
  registry.add_scalar("injection_points_hit_count", {types::kText}, types::kInt8, get_hit_count,
                      kVolatile);
}

}  // namespace walshift::server
