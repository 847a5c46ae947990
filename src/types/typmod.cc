#include "types/typmod.h"

#include "common/error.h"
#include "types/bit_string.h"
#include "types/cast.h"
#include "types/datetime.h"
#include "types/interval.h"
#include "types/numeric.h"
#include "types/text.h"

namespace walshift::types {
namespace {

constexpr int32_t kMaxStringLength = 10 * 1024 * 1024;
constexpr int32_t kMaxNumericPrecision = 1000;
constexpr int32_t kMaxTimePrecision = 6;
constexpr int32_t kAllIntervalFields = 0x7FFF;
constexpr int32_t kNoIntervalPrecision = 0xFFFF;

// An interval's typmod has PostgreSQL's field mask in its high half.
struct IntervalField {
  int32_t mask;
  TimeUnit unit;
  std::string_view name;
};

constexpr IntervalField kIntervalFields[] = {
    {1 << 2, TimeUnit::kYear, "year"},      {1 << 1, TimeUnit::kMonth, "month"},
    {1 << 3, TimeUnit::kDay, "day"},        {1 << 10, TimeUnit::kHour, "hour"},
    {1 << 11, TimeUnit::kMinute, "minute"}, {1 << 12, TimeUnit::kSecond, "second"}};

const IntervalField* find_field_by_mask(int32_t mask) {
  const IntervalField* field = std::ranges::find(kIntervalFields, mask, &IntervalField::mask);
  return field == std::end(kIntervalFields) ? nullptr : field;
}

int get_time_precision(int32_t typmod) { return typmod & 0xFFFF; }

Value apply_string_length(Value value, Type type, CastContext context) {
  const size_t length = type.typmod - kTypmodOffset;
  const std::string_view text = value.get_text();
  if (type.oid == kVarchar && text.size() <= length) {
    return value;
  }
  std::string result(get_character_prefix(text, length));
  if (context != CastContext::kExplicit && remove_padding(text).size() > result.size()) {
    throw Error(sql_state::kStringDataRightTruncation, "value too long for type {}",
                format_type(type));
  }
  if (type.oid == kBpchar) {
    result.append(length - count_characters(result), ' ');
  }
  return Value::from_text(result);
}

__int128 round_microseconds(__int128 microseconds, int32_t typmod) {
  int64_t unit = 1;
  for (int precision = get_time_precision(typmod); precision < kMaxTimePrecision; ++precision) {
    unit *= 10;
  }
  return (microseconds + (microseconds < 0 ? -unit : unit) / 2) / unit * unit;
}

}  // namespace

// A numeric typmod holds the precision in its high half and the scale in 11 signed bits.
int get_numeric_precision(int32_t typmod) { return (typmod - kTypmodOffset) >> 16; }
int get_numeric_scale(int32_t typmod) {
  return (((typmod - kTypmodOffset) & 0x7FF) ^ 0x400) - 0x400;
}

int32_t make_typmod(Oid type, std::span<const int32_t> modifiers) {
  if (modifiers.empty()) {
    return kNoTypmod;
  }
  if (modifiers.size() > (type == kNumeric || type == kInterval ? 2U : 1U)) {
    throw Error(sql_state::kInvalidParameterValue, "too many modifiers for type {}",
                format_type(type));
  }
  const auto get_modifier = [&](size_t index, std::string_view name, int minimum, int maximum) {
    const int32_t modifier = index < modifiers.size() ? modifiers[index] : 0;
    if (modifier < minimum || modifier > maximum) {
      throw Error(sql_state::kInvalidParameterValue, "{} {} for type {} must be between {} and {}",
                  name, modifier, format_type(type), minimum, maximum);
    }
    return modifier;
  };
  switch (type) {
    case kVarchar:
    case kBpchar:
      return get_modifier(0, "length", 1, kMaxStringLength) + kTypmodOffset;
    case kBit:
    case kVarbit:
      return get_modifier(0, "length", 1, 8 * kMaxStringLength);
    case kNumeric:
      return (get_modifier(0, "precision", 1, kMaxNumericPrecision) << 16) +
             (get_modifier(1, "scale", -kMaxNumericPrecision, kMaxNumericPrecision) & 0x7FF) +
             kTypmodOffset;
    case kTime:
    case kTimestamp:
    case kTimestamptz:
      return std::min(get_modifier(0, "precision", 0, INT32_MAX), kMaxTimePrecision);
    case kInterval:
      if (modifiers.size() == 1 && find_field_by_mask(modifiers[0]) != nullptr) {
        return modifiers[0] << 16 | kNoIntervalPrecision;
      }
      if (modifiers[0] != kAllIntervalFields) {
        throw_unsupported("an interval type with a field range, or a field and a precision");
      }
      return kAllIntervalFields << 16 |
             std::min(get_modifier(1, "precision", 0, INT32_MAX), kMaxTimePrecision);
    default:
      throw Error(sql_state::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                  get_type_info(type).name);
  }
}

std::optional<TimeUnit> find_interval_field(Type type) {
  const IntervalField* field =
      type.oid == kInterval ? find_field_by_mask(type.typmod >> 16) : nullptr;
  return field == nullptr ? std::nullopt : std::optional(field->unit);
}

std::string format_typmod(Type type) {
  if (find_interval_field(type)) {
    return fmt::format(" {}", find_field_by_mask(type.typmod >> 16)->name);
  }
  if (is_bit_type(type.oid)) {
    return fmt::format("({})", type.typmod);
  }
  if (type.oid == kNumeric) {
    return fmt::format("({},{})", get_numeric_precision(type.typmod),
                       get_numeric_scale(type.typmod));
  }
  return fmt::format("({})", is_string_type(type.oid) ? type.typmod - kTypmodOffset
                                                      : get_time_precision(type.typmod));
}

Value apply_typmod(Value value, Type type, CastContext context) {
  if (type.typmod < 0 || value.is_null()) {
    return value;
  }
  if (value.get_kind() == Value::Kind::kArray) {
    return cast_value(value, type.oid, type, context);
  }
  switch (type.oid) {
    case kVarchar:
    case kBpchar:
      return apply_string_length(std::move(value), type, context);
    case kBit:
    case kVarbit:
      return Value::from_text(constrain_bits(value.get_text(), type, context));
    case kNumeric:
      return constrain_numeric(value, get_numeric_precision(type.typmod),
                               get_numeric_scale(type.typmod));
    case kTime:
    case kTimestamp:
    case kTimestamptz:
      if (!is_finite_timestamp(value.get_integer())) {
        return value;
      }
      return Value::from_integer(
          check_timestamp_range(round_microseconds(value.get_integer(), type.typmod)));
    case kInterval: {
      Interval interval = Interval::from_value(value);
      // The field SECOND includes the fraction.
      if (const auto field = find_interval_field(type); field > TimeUnit::kSecond) {
        interval = truncate_interval(interval, *field);
      }
      return make_interval(interval.months, interval.days,
                           round_microseconds(interval.microseconds, type.typmod))
          .to_value();
    }
    default:
      return value;
  }
}

}  // namespace walshift::types
