// The operators and functions of inet and cidr.
#include "sql/functions/builtins.h"
#include "types/network_address.h"

namespace walshift::sql {
namespace {

using namespace types;

bool contains_strictly(const NetworkAddress& outer, const NetworkAddress& inner) {
  return outer.prefix_length < inner.prefix_length && outer.contains_network(inner);
}

Value set_prefix_length(const FunctionCall& call) {
  NetworkAddress address = NetworkAddress::from_value(call[0]);
  const int64_t length =
      call[1].get_integer() == -1 ? address.get_bit_count() : call[1].get_integer();
  if (length < 0 || length > address.get_bit_count()) {
    throw Error(sql_state::kInvalidParameterValue, "invalid mask length: {}", length);
  }
  address.prefix_length = static_cast<int>(length);
  return (call.result_type.oid == kCidr ? address.get_network() : address).to_value();
}

}  // namespace

void add_network_functions(FunctionRegistry& registry) {
  using Address = const NetworkAddress&;
  const auto add_operator = [&](const char* name, bool (*test)(Address, Address)) {
    registry.add_scalar(name, {kInet, kInet}, kBool, [test](const FunctionCall& call) {
      return Value::from_bool(
          test(NetworkAddress::from_value(call[0]), NetworkAddress::from_value(call[1])));
    });
  };
  add_operator(">>", contains_strictly);
  add_operator("<<", [](Address left, Address right) { return contains_strictly(right, left); });
  add_operator(">>=", [](Address left, Address right) { return left.contains_network(right); });
  add_operator("<<=", [](Address left, Address right) { return right.contains_network(left); });
  add_operator("&&", [](Address left, Address right) {
    return left.contains_network(right) || right.contains_network(left);
  });
  const auto add_function = [&](const char* name, Oid result_type, Value (*evaluate)(Address)) {
    registry.add_scalar(name, {kInet}, result_type, [evaluate](const FunctionCall& call) {
      return evaluate(NetworkAddress::from_value(call[0]));
    });
  };
  add_function("host", kText,
               [](Address address) { return Value::from_text(address.format_host()); });
  add_function("family", kInt4, [](Address address) {
    return Value::from_integer(address.bytes.size() == 4 ? 4 : 6);
  });
  add_function("masklen", kInt4,
               [](Address address) { return Value::from_integer(address.prefix_length); });
  add_function("network", kCidr, [](Address address) { return address.get_network().to_value(); });
  add_function("broadcast", kInet, [](Address address) {
    return NetworkAddress{address.fill_host_bits(address.prefix_length, true),
                          address.prefix_length}
        .to_value();
  });
  for (const Oid type : {kInet, kCidr}) {
    registry.add_scalar("set_masklen", {type, kInt4}, type, set_prefix_length);
  }
}

}  // namespace walshift::sql
