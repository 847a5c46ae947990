#include <cfloat>
#include <cmath>
#include <numbers>
#include <numeric>
#include <random>

#include "sql/functions/builtins.h"
#include "types/cast.h"
#include "types/interval.h"
#include "types/numeric.h"
#include "types/numeric_math.h"

namespace walshift::sql {
namespace {

using namespace types;

constexpr Oid kIntegerTypes[] = {kInt2, kInt4, kInt8};

int64_t get_divisor(const FunctionCall& call) {
  if (call[1].get_integer() == 0) {
    throw_division_by_zero();
  }
  return call[1].get_integer();
}

Value make_integer_result(const FunctionCall& call, __int128 result) {
  return Value::from_integer(check_integer_range(result, call.result_type.oid));
}

template <typename Operation>
Value apply_integer_operator(const FunctionCall& call) {
  return make_integer_result(call,
                             Operation()(__int128{call[0].get_integer()}, call[1].get_integer()));
}

template <bool kIsLeftShift>
Value shift_integer(const FunctionCall& call) {
  const Oid type = call.result_type.oid;
  const int64_t count = call[1].get_integer() & (type == kInt8 ? 63 : 31);
  const int64_t result =
      kIsLeftShift ? call[0].get_integer() << count : call[0].get_integer() >> count;
  return Value::from_integer(type == kInt2   ? static_cast<int16_t>(result)
                             : type == kInt4 ? static_cast<int32_t>(result)
                                             : result);
}

Value return_argument(const FunctionCall& call) { return call[0]; }
Value add_arguments(const FunctionCall& call) {
  return add_values(call[0], call[1], call.result_type.oid);
}

uint64_t get_magnitude(const Value& integer) {
  const __int128 value = integer.get_integer();
  return std::max(value, -value);
}

Value compute_least_common_multiple(const FunctionCall& call) {
  const uint64_t left = get_magnitude(call[0]);
  const uint64_t right = get_magnitude(call[1]);
  return make_integer_result(call, left == 0 ? 0 : __int128{left / std::gcd(left, right)} * right);
}

void add_integer_functions(FunctionRegistry& registry) {
  for (const Oid type : kIntegerTypes) {
    for (const Oid other : kIntegerTypes) {
      const Oid result = is_identity_cast(type, other) ? other : type;
      registry.add_scalar("+", {type, other}, result, add_arguments);
      registry.add_scalar("-", {type, other}, result, apply_integer_operator<std::minus<>>);
      registry.add_scalar("*", {type, other}, result, apply_integer_operator<std::multiplies<>>);
      registry.add_scalar("/", {type, other}, result, [](const FunctionCall& call) {
        return make_integer_result(call, __int128{call[0].get_integer()} / get_divisor(call));
      });
    }
    for (const char* name : {"%", "mod"}) {
      registry.add_scalar(name, {type, type}, type, [](const FunctionCall& call) {
        return make_integer_result(call, __int128{call[0].get_integer()} % get_divisor(call));
      });
    }
    registry.add_scalar("&", {type, type}, type, apply_integer_operator<std::bit_and<>>);
    registry.add_scalar("|", {type, type}, type, apply_integer_operator<std::bit_or<>>);
    registry.add_scalar("#", {type, type}, type, apply_integer_operator<std::bit_xor<>>);
    registry.add_scalar("<<", {type, kInt4}, type, shift_integer<true>);
    registry.add_scalar(">>", {type, kInt4}, type, shift_integer<false>);
    registry.add_scalar("~", {type}, type, [](const FunctionCall& call) {
      return Value::from_integer(~call[0].get_integer());
    });
    registry.add_scalar("+", {type}, type, return_argument);
    registry.add_scalar("-", {type}, type, [](const FunctionCall& call) {
      return make_integer_result(call, -__int128{call[0].get_integer()});
    });
    registry.add_scalar("abs", {type}, type, [](const FunctionCall& call) {
      return make_integer_result(call, get_magnitude(call[0]));
    });
  }
  for (const Oid type : {kInt4, kInt8}) {
    registry.add_scalar("gcd", {type, type}, type, [](const FunctionCall& call) {
      return make_integer_result(call, std::gcd(get_magnitude(call[0]), get_magnitude(call[1])));
    });
    registry.add_scalar("lcm", {type, type}, type, compute_least_common_multiple);
  }
}

// Throws 22003 if finite operands gave an infinity, or if `result` is zero and must not be.
Value make_float_result(Oid type, double result, double left, double right, bool may_be_zero) {
  const bool is_overflow = std::isinf(result) && !std::isinf(left) && !std::isinf(right);
  if (is_overflow || (result == 0 && !may_be_zero)) {
    throw Error(sql_state::kNumericValueOutOfRange, "value out of range: {}",
                is_overflow ? "overflow" : "underflow");
  }
  return Value::from_float(round_to_float_type(result, type));
}

Value multiply_floats(const FunctionCall& call) {
  const double left = call[0].get_float();
  const double right = call[1].get_float();
  return make_float_result(call.result_type.oid, left * right, left, right,
                           left == 0 || right == 0);
}

Value divide_floats(const FunctionCall& call) {
  const double left = call[0].get_float();
  const double right = call[1].get_float();
  if (right == 0 && !std::isnan(left)) {
    throw_division_by_zero();
  }
  return make_float_result(call.result_type.oid, left / right, left, right,
                           left == 0 || std::isinf(right));
}

Value compute_power(const FunctionCall& call) {
  const double base = call[0].get_float();
  const double exponent = call[1].get_float();
  if ((base == 0 && exponent < 0) || (base < 0 && std::floor(exponent) < exponent)) {
    throw Error(sql_state::kInvalidArgumentForPowerFunction,
                "{} raised to the power {} has no real result", base, exponent);
  }
  return make_float_result(kFloat8, std::pow(base, exponent), base, exponent,
                           base == 0 || std::isinf(base) || std::isinf(exponent));
}

Value compute_square_root(const FunctionCall& call) {
  if (call[0].get_float() < 0) {
    throw Error(sql_state::kInvalidArgumentForPowerFunction,
                "cannot take square root of a negative number");
  }
  return Value::from_float(std::sqrt(call[0].get_float()));
}

Value compute_exponential(const FunctionCall& call) {
  const double exponent = call[0].get_float();
  return make_float_result(kFloat8, std::exp(exponent), exponent, 0, std::isinf(exponent));
}

template <double (*kLogarithm)(double)>
Value compute_logarithm(const FunctionCall& call) {
  if (call[0].get_float() <= 0) {
    throw Error(sql_state::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                call[0].get_float());
  }
  return Value::from_float(kLogarithm(call[0].get_float()));
}

Value generate_random_float(const FunctionCall&) {
  thread_local std::mt19937_64 generator(std::random_device{}());
  return Value::from_float(std::uniform_real_distribution<double>()(generator));
}

void add_float_functions(FunctionRegistry& registry) {
  for (const Oid type : {kFloat4, kFloat8}) {
    for (const Oid other : {kFloat4, kFloat8}) {
      const Oid result = type == other ? type : kFloat8;
      registry.add_scalar("+", {type, other}, result, add_arguments);
      registry.add_scalar("-", {type, other}, result, [](const FunctionCall& call) {
        return add_values(call[0], Value::from_float(-call[1].get_float()), call.result_type.oid);
      });
      registry.add_scalar("*", {type, other}, result, multiply_floats);
      registry.add_scalar("/", {type, other}, result, divide_floats);
    }
    registry.add_scalar("+", {type}, type, return_argument);
    registry.add_scalar("-", {type}, type, [](const FunctionCall& call) {
      return Value::from_float(-call[0].get_float());
    });
    registry.add_scalar("abs", {type}, type, [](const FunctionCall& call) {
      return Value::from_float(std::abs(call[0].get_float()));
    });
  }
  registry.add_scalar("sign", {kFloat8}, kFloat8, [](const FunctionCall& call) {
    return Value::from_float((call[0].get_float() > 0) - (call[0].get_float() < 0));
  });
  registry.add_scalar("pi", {}, kFloat8,
                      [](const FunctionCall&) { return Value::from_float(std::numbers::pi); });
  registry.add_scalar("random", {}, kFloat8, generate_random_float, Volatility::kVolatile,
                      Effect::kNone);
}

void add_trigonometric_functions(FunctionRegistry& registry) {
  const auto add_function = [&](const char* name, double (*compute)(double), double max_magnitude) {
    registry.add_scalar(name, {kFloat8}, kFloat8, [=](const FunctionCall& call) {
      if (std::abs(call[0].get_float()) > max_magnitude) {
        throw Error(sql_state::kNumericValueOutOfRange, "input {} is out of range for {}",
                    call[0].get_float(), name);
      }
      return Value::from_float(compute(call[0].get_float()));
    });
  };
  add_function("sin", std::sin, DBL_MAX);
  add_function("cos", std::cos, DBL_MAX);
  add_function("tan", std::tan, DBL_MAX);
  add_function("asin", std::asin, 1);
  add_function("acos", std::acos, 1);
  add_function("atan", std::atan, INFINITY);
  registry.add_scalar("atan2", {kFloat8, kFloat8}, kFloat8, [](const FunctionCall& call) {
    return Value::from_float(std::atan2(call[0].get_float(), call[1].get_float()));
  });
  static constexpr double kRadiansPerDegree = std::numbers::pi / 180;
  registry.add_scalar("radians", {kFloat8}, kFloat8, [](const FunctionCall& call) {
    const double angle = call[0].get_float();
    return make_float_result(kFloat8, angle * kRadiansPerDegree, angle, 0, angle == 0);
  });
  registry.add_scalar("degrees", {kFloat8}, kFloat8, [](const FunctionCall& call) {
    const double angle = call[0].get_float();
    return make_float_result(kFloat8, angle / kRadiansPerDegree, angle, 0, true);
  });
}

void add_power_functions(FunctionRegistry& registry) {
  registry.add_scalar("cbrt", {kFloat8}, kFloat8, [](const FunctionCall& call) {
    return Value::from_float(std::cbrt(call[0].get_float()));
  });
  for (const char* name : {"^", "pow", "power"}) {
    registry.add_scalar(name, {kFloat8, kFloat8}, kFloat8, compute_power);
    registry.add_scalar(name, {kNumeric, kNumeric}, kNumeric, [](const FunctionCall& call) {
      return compute_numeric_power(call[0], call[1]);
    });
  }
  const auto add_overloads = [&](const char* name, Value (*compute_float)(const FunctionCall&),
                                 Value (*compute_numeric)(const Value&)) {
    registry.add_scalar(name, {kFloat8}, kFloat8, compute_float);
    registry.add_scalar(name, {kNumeric}, kNumeric,
                        [=](const FunctionCall& call) { return compute_numeric(call[0]); });
  };
  add_overloads("sqrt", compute_square_root, compute_numeric_square_root);
  add_overloads("exp", compute_exponential, compute_numeric_exponential);
  add_overloads("ln", compute_logarithm<std::log>, compute_numeric_natural_logarithm);
  for (const char* name : {"log", "log10"}) {
    add_overloads(name, compute_logarithm<std::log10>, [](const Value& value) {
      return compute_numeric_logarithm(make_numeric(10), value);
    });
  }
  registry.add_scalar("log", {kNumeric, kNumeric}, kNumeric, [](const FunctionCall& call) {
    return compute_numeric_logarithm(call[0], call[1]);
  });
}

Value compute_integer_quotient(const Value& dividend, const Value& divisor) {
  const bool are_finite = is_finite_numeric(dividend) && is_finite_numeric(divisor);
  // Without the remainder the division is exact, so it cannot round up to the next integer.
  const Value multiple =
      are_finite ? subtract_numerics(dividend, compute_numeric_remainder(dividend, divisor))
                 : dividend;
  return round_numeric(divide_numerics(multiple, divisor), 0);
}

Value trim_scale(const FunctionCall& call) {
  const size_t scale = split_numeric(call[0]).fraction_digits.find_last_not_of('0') + 1;
  return round_numeric(call[0], static_cast<int64_t>(scale));
}

void add_numeric_functions(FunctionRegistry& registry) {
  const std::pair<const char*, Value (*)(const Value&, const Value&)> operations[] = {
      {"+", add_numerics},
      {"-", subtract_numerics},
      {"*", multiply_numerics},
      {"/", divide_numerics},
      {"%", compute_numeric_remainder},
      {"mod", compute_numeric_remainder},
      {"div", compute_integer_quotient}};
  for (const auto& [name, operation] : operations) {
    registry.add_scalar(
        name, {kNumeric, kNumeric}, kNumeric,
        [operation](const FunctionCall& call) { return operation(call[0], call[1]); });
  }
  registry.add_scalar("trim_scale", {kNumeric}, kNumeric, trim_scale);
  registry.add_scalar("scale", {kNumeric}, kInt4, [](const FunctionCall& call) {
    return is_finite_numeric(call[0]) ? Value::from_integer(get_scale(call[0])) : Value();
  });
  registry.add_scalar("+", {kNumeric}, kNumeric, return_argument);
  registry.add_scalar("-", {kNumeric}, kNumeric,
                      [](const FunctionCall& call) { return negate_numeric(call[0]); });
  registry.add_scalar("abs", {kNumeric}, kNumeric, [](const FunctionCall& call) {
    return get_numeric_sign(call[0]) < 0 ? negate_numeric(call[0]) : call[0];
  });
  registry.add_scalar("sign", {kNumeric}, kNumeric, [](const FunctionCall& call) {
    const int sign = get_numeric_sign(call[0]);
    return sign == 0 && !is_finite_numeric(call[0]) ? call[0] : make_numeric(sign);
  });
}

void add_rounding_function(FunctionRegistry& registry, const char* name,
                           double (*round_float)(double), Rounding rounding) {
  registry.add_scalar(name, {kFloat8}, kFloat8, [round_float](const FunctionCall& call) {
    return Value::from_float(round_float(call[0].get_float()));
  });
  const auto round_argument = [rounding](const FunctionCall& call) {
    return round_numeric(call[0], call.arguments.size() == 2 ? call[1].get_integer() : 0, rounding);
  };
  registry.add_scalar(name, {kNumeric}, kNumeric, round_argument);
  if (rounding == Rounding::kHalfAwayFromZero || rounding == Rounding::kTowardZero) {
    registry.add_scalar(name, {kNumeric, kInt4}, kNumeric, round_argument);
  }
}

Value subtract_lsns(const FunctionCall& call) {
  return make_numeric(__int128{call[0].get_lsn()} - call[1].get_lsn());
}

Value offset_lsn(const Value& lsn, const Value& byte_count) {
  const __int128 result =
      convert_numeric_to_integer(add_numerics(make_numeric(lsn.get_lsn()), byte_count));
  if (result < 0 || result > kMaxLsn) {
    throw Error(sql_state::kInvalidParameterValue, "pg_lsn out of range");
  }
  return Value::from_lsn(static_cast<Lsn>(result));
}

void add_lsn_functions(FunctionRegistry& registry) {
  registry.add_scalar("-", {kPgLsn, kPgLsn}, kNumeric, subtract_lsns);
  registry.add_scalar("pg_wal_lsn_diff", {kPgLsn, kPgLsn}, kNumeric, subtract_lsns);
  registry.add_scalar("+", {kNumeric, kPgLsn}, kPgLsn,
                      [](const FunctionCall& call) { return offset_lsn(call[1], call[0]); });
  registry.add_scalar("+", {kPgLsn, kNumeric}, kPgLsn,
                      [](const FunctionCall& call) { return offset_lsn(call[0], call[1]); });
  registry.add_scalar("-", {kPgLsn, kNumeric}, kPgLsn, [](const FunctionCall& call) {
    return offset_lsn(call[0], negate_numeric(call[1]));
  });
}

}  // namespace

Value add_values(const Value& left, const Value& right, Oid type) {
  if (is_integer_type(type)) {
    return Value::from_integer(
        check_integer_range(__int128{left.get_integer()} + right.get_integer(), type));
  }
  if (is_float_type(type)) {
    return make_float_result(type, left.get_float() + right.get_float(), left.get_float(),
                             right.get_float(), true);
  }
  return type == kNumeric
             ? add_numerics(left, right)
             : add_intervals(Interval::from_value(left), Interval::from_value(right)).to_value();
}

void add_math_functions(FunctionRegistry& registry) {
  add_integer_functions(registry);
  add_float_functions(registry);
  add_numeric_functions(registry);
  add_power_functions(registry);
  add_trigonometric_functions(registry);
  add_lsn_functions(registry);
  add_rounding_function(registry, "round", std::rint, Rounding::kHalfAwayFromZero);
  add_rounding_function(registry, "trunc", std::trunc, Rounding::kTowardZero);
  add_rounding_function(registry, "floor", std::floor, Rounding::kFloor);
  add_rounding_function(registry, "ceil", std::ceil, Rounding::kCeiling);
  add_rounding_function(registry, "ceiling", std::ceil, Rounding::kCeiling);
}

}  // namespace walshift::sql
