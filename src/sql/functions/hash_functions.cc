// hashtext, with which applications derive the keys of advisory locks.

#include "sql/functions/builtins.h"
#include "sql/functions/jenkins_hash.h"

namespace walshift::sql {
namespace {

using namespace types;

}  // namespace

void add_hash_functions(FunctionRegistry& registry) {
  registry.add_scalar("hashtext", {kText}, kInt4, [](const FunctionCall& call) {
    return Value::from_integer(static_cast<int32_t>(compute_jenkins_hash(call[0].get_text(), 0)));
  });
  registry.add_scalar("hashtextextended", {kText, kInt8}, kInt8, [](const FunctionCall& call) {
    return Value::from_integer(
        static_cast<int64_t>(compute_jenkins_hash(call[0].get_text(), call[1].get_integer())));
  });
}

}  // namespace walshift::sql
