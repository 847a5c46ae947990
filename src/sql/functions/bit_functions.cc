// The operators and functions of bit and varbit.
#include "sql/functions/builtins.h"
#include "types/input_memory.h"

namespace walshift::sql {
namespace {

using namespace types;

template <typename Operation>
Value combine_bits(const FunctionCall& call) {
  constexpr SqlState kStringDataLengthMismatch = "22026";
  std::string bits(call[0].get_text());
  const std::string_view other = call[1].get_text();
  if (bits.size() != other.size()) {
    throw Error(kStringDataLengthMismatch, "cannot combine bit strings of the lengths {} and {}",
                bits.size(), other.size());
  }
  std::ranges::transform(bits, other, bits.begin(), [](char left, char right) {
    return Operation()(left == '1', right == '1') ? '1' : '0';
  });
  return Value::from_text(bits);
}

// A negative `distance` shifts to the right.
Value shift_left(std::string_view bits, int64_t distance) {
  const size_t count = std::min<size_t>(std::abs(distance), bits.size());
  const std::string zeros(count, '0');
  return Value::from_text(distance < 0 ? zeros + std::string(bits.substr(0, bits.size() - count))
                                       : std::string(bits.substr(count)) + zeros);
}

size_t read_bit_index(const FunctionCall& call) {
  const int64_t index = call[1].get_integer();
  if (const int64_t length = std::ssize(call[0].get_text()); index < 0 || index >= length) {
    throw Error(sql_state::kArraySubscriptError, "bit index {} out of valid range (0..{})", index,
                length - 1);
  }
  return index;
}

Value set_bit(const FunctionCall& call) {
  std::string bits(call[0].get_text());
  const int64_t bit = call[2].get_integer();
  bits[read_bit_index(call)] = bit == 0 ? '0' : '1';
  if (bit != 0 && bit != 1) {
    throw Error(sql_state::kInvalidParameterValue, "new bit must be 0 or 1, not {}", bit);
  }
  return Value::from_text(bits);
}

}  // namespace

void add_bit_functions(FunctionRegistry& registry) {
  registry.add_scalar("&", {kBit, kBit}, kBit, combine_bits<std::logical_and<>>);
  registry.add_scalar("|", {kBit, kBit}, kBit, combine_bits<std::logical_or<>>);
  registry.add_scalar("#", {kBit, kBit}, kBit, combine_bits<std::not_equal_to<>>);
  registry.add_scalar("~", {kBit}, kBit, [](const FunctionCall& call) {
    std::string bits(call[0].get_text());
    std::ranges::for_each(bits, [](char& bit) { bit = bit == '0' ? '1' : '0'; });
    return Value::from_text(bits);
  });
  for (const int sign : {1, -1}) {
    registry.add_scalar(sign > 0 ? "<<" : ">>", {kBit, kInt4}, kBit,
                        [sign](const FunctionCall& call) {
                          return shift_left(call[0].get_text(), sign * call[1].get_integer());
                        });
  }
  registry.add_scalar("||", {kVarbit, kVarbit}, kVarbit, [](const FunctionCall& call) {
    check_new_value_size(call[0].get_text().size() + call[1].get_text().size());
    return Value::from_text(std::string(call[0].get_text()).append(call[1].get_text()));
  });
  for (const char* name : {"length", "bit_length"}) {
    registry.add_scalar(name, {kBit}, kInt4, [](const FunctionCall& call) {
      return Value::from_integer(std::ssize(call[0].get_text()));
    });
  }
  registry.add_scalar("octet_length", {kBit}, kInt4, [](const FunctionCall& call) {
    return Value::from_integer((std::ssize(call[0].get_text()) + 7) / 8);
  });
  registry.add_scalar("get_bit", {kBit, kInt4}, kInt4, [](const FunctionCall& call) {
    return Value::from_integer(call[0].get_text()[read_bit_index(call)] - '0');
  });
  registry.add_scalar("set_bit", {kBit, kInt4, kInt4}, kBit, set_bit);
}

}  // namespace walshift::sql
