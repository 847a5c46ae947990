#include "types/cast.h"

#include <cmath>

#include "common/error.h"
#include "types/bit_string.h"
#include "types/input_memory.h"
#include "types/interval.h"
#include "types/json.h"
#include "types/network_address.h"
#include "types/numeric.h"
#include "types/record.h"

namespace walshift::types {
namespace {

// Within each sequence, a cast to a later type is implicit and one to an earlier type an
// assignment.
constexpr Oid kNumberTypes[] = {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8};
constexpr Oid kCalendarTypes[] = {kDate, kTimestamp, kTimestamptz};

// Returns the 1-based index of `type`, or 0.
ptrdiff_t find_rank(std::span<const Oid> sequence, Oid type) {
  const auto entry = std::ranges::find(sequence, type);
  return entry == sequence.end() ? 0 : entry - sequence.begin() + 1;
}

bool is_oid_type(Oid type) { return type == kOid || is_oid_alias_type(type); }

// Returns the most restrictive context that allows the cast.
std::optional<CastContext> find_cast_context(Oid source, Oid target) {
  using enum CastContext;
  const auto is_cast = [&](Oid from, Oid to) { return source == from && target == to; };
  if (source == target || source == kUnknown ||
      (is_string_type(source) && is_string_type(target)) || is_cast(kChar, kText) ||
      is_cast(kPgNodeTree, kText) || is_cast(kTime, kInterval) || is_cast(kCidr, kInet) ||
      (is_bit_type(source) && is_bit_type(target)) ||
      (is_oid_type(target) && (is_integer_type(source) || source == kOid)) ||
      (is_oid_type(source) && target == kOid) || (source == kRecord && is_row_type(target)) ||
      (is_row_type(source) && target == kRecord)) {
    return kImplicit;
  }
  for (const auto sequence : {std::span<const Oid>(kNumberTypes), {kCalendarTypes}}) {
    if (find_rank(sequence, source) != 0 && find_rank(sequence, target) != 0) {
      return find_rank(sequence, source) < find_rank(sequence, target) ? kImplicit : kAssignment;
    }
  }
  if (is_string_type(target) || (is_string_type(source) && target == kChar) ||
      (is_oid_type(source) && (target == kInt4 || target == kInt8)) || is_cast(kTimestamp, kTime) ||
      is_cast(kTimestamptz, kTime) || is_cast(kInterval, kTime) || is_cast(kInet, kCidr) ||
      (is_json_type(source) && is_json_type(target))) {
    return kAssignment;
  }
  if (is_string_type(source)) {
    return is_cast(kText, kRegclass) || is_cast(kVarchar, kRegclass) ? kImplicit : kExplicit;
  }
  if (is_cast(kInt4, kBool) || is_cast(kBool, kInt4) || is_cast(kInt4, kChar) ||
      is_cast(kChar, kInt4) || is_cast(kXid8, kXid) || is_cast(kBit, kInt4) ||
      is_cast(kBit, kInt8) || is_cast(kInt4, kBit) || is_cast(kInt8, kBit) ||
      (source == kJsonb && (target == kBool || find_rank(kNumberTypes, target) != 0))) {
    return kExplicit;
  }
  if (is_array_type(source) && is_array_type(target) && !is_vector_type(target)) {
    return find_cast_context(get_element_type(source), get_element_type(target));
  }
  return std::nullopt;
}

[[noreturn]] void throw_out_of_range(Oid type) {
  throw Error(sql_state::kNumericValueOutOfRange, "{} out of range", format_type(type));
}

int64_t convert_to_integer(const Value& value, Oid source, Oid target) {
  if (source == kNumeric) {
    return check_integer_range(convert_numeric_to_integer(value), target);
  }
  if (is_float_type(source)) {
    if (!(std::abs(value.get_float()) < 0x1p64)) {
      throw_out_of_range(target);
    }
    return check_integer_range(static_cast<__int128>(std::rint(value.get_float())), target);
  }
  if (source == kBit) {
    return convert_bits_to_integer(value.get_text(), target);
  }
  if (source == kChar) {
    return static_cast<int8_t>(value.get_integer());
  }
  if (is_oid_type(source) && target == kInt4) {
    return static_cast<int32_t>(value.get_integer());
  }
  return check_integer_range(value.get_integer(), target);
}

Value convert_to_float(const Value& value, Oid source, Oid target) {
  if (source == kNumeric) {
    return parse_text(value.get_text(), target);
  }
  if (source == kFloat8) {
    return Value::from_float(round_to_float_type(value.get_float(), target));
  }
  return Value::from_float(target == kFloat4 ? static_cast<float>(value.get_integer())
                                             : static_cast<double>(value.get_integer()));
}

// `target` is boolean or a number type.
Value convert_jsonb_scalar(const Value& value, Oid target) {
  const JsonKind kind = get_json_kind(value.get_text());
  if (kind == JsonKind::kNull) {
    return {};
  }
  if (kind != (target == kBool ? JsonKind::kBoolean : JsonKind::kNumber)) {
    throw Error(sql_state::kInvalidParameterValue, "cannot cast jsonb value {} to type {}",
                value.get_text(), format_type(target));
  }
  return cast_value(value, target == kBool ? kText : kNumeric, target, CastContext::kExplicit);
}

int64_t convert_datetime(int64_t value, Oid source, Oid target, const TimeZone& zone) {
  const int64_t local_time = source == kDate          ? convert_date_to_timestamp(value)
                             : source == kTimestamptz ? zone.convert_to_local(value)
                                                      : value;
  switch (target) {
    case kDate:
      return convert_timestamp_to_date(local_time);
    case kTime:
      return get_time_of_day(local_time);
    case kTimestamptz:
      return zone.convert_to_utc(local_time);
    default:
      return is_finite_timestamp(local_time) ? check_timestamp_range(local_time) : local_time;
  }
}

Value convert_to_string(const Value& value, Oid source, Oid target, const FormatOptions& options) {
  std::string text = format_text(value, source, options);
  if (source == kBpchar) {
    text.resize(remove_padding(text).size());
  } else if (source == kInet && target != kName) {
    text = NetworkAddress::from_value(value).format_text(/*has_length=*/true);
  } else if (source == kBool && target != kName) {
    text = value.get_bool() ? "true" : "false";
  }
  return Value::from_text(target == kName ? truncate_name(text) : text);
}

Value convert_scalar(const Value& value, Oid source, Oid target, const FormatOptions& options) {
  if (is_identity_cast(source, target)) {
    return value;
  }
  if (is_string_type(target) && source != kUnknown) {
    return convert_to_string(value, source, target, options);
  }
  if (is_string_type(source) || source == kUnknown || is_json_type(target)) {
    return parse_text(value.get_text(), target, options);
  }
  if (source == kJsonb) {
    return convert_jsonb_scalar(value, target);
  }
  switch (target) {
    case kInt2:
    case kInt4:
    case kInt8:
      return Value::from_integer(convert_to_integer(value, source, target));
    case kFloat4:
    case kFloat8:
      return convert_to_float(value, source, target);
    case kNumeric:
      return is_float_type(source)
                 ? parse_numeric(format_text(value, source, {.extra_float_digits = 0}))
                 : make_numeric(value.get_integer());
    case kCidr:
      return NetworkAddress::from_value(value).get_network().to_value();
    case kBool:
      return Value::from_bool(value.get_bool());
    case kChar:
      if (!std::in_range<int8_t>(value.get_integer())) {
        throw_out_of_range(target);
      }
      return Value::from_integer(static_cast<uint8_t>(value.get_integer()));
    case kInterval:
      return Interval{.microseconds = value.get_integer()}.to_value();
    case kTime:
      if (source == kInterval) {
        return Value::from_integer(get_time_of_day(Interval::from_value(value).microseconds));
      }
      if (!is_finite_timestamp(value.get_integer())) {
        return {};
      }
      [[fallthrough]];
    case kDate:
    case kTimestamp:
    case kTimestamptz:
      return Value::from_integer(
          convert_datetime(value.get_integer(), source, target, options.time_zone));
    default:  // xid, oid and its aliases.
      if (source == kInt8 && !std::in_range<Oid>(value.get_integer())) {
        throw_out_of_range(target);
      }
      return Value::from_integer(static_cast<Oid>(value.get_integer()));
  }
}

// Returns the candidate for the common type, to which some inputs may have no implicit cast.
Type select_candidate_type(std::span<const Type> input_types) {
  Oid candidate = kUnknown;
  for (const Type& input : input_types) {
    if (candidate == kUnknown || (!get_type_info(candidate).is_preferred &&
                                  can_cast(candidate, input.oid, CastContext::kImplicit) &&
                                  !can_cast(input.oid, candidate, CastContext::kImplicit))) {
      candidate = input.oid;
    }
  }
  if (candidate == kUnknown) {
    return kText;
  }
  const bool are_identical =
      std::ranges::count(input_types, input_types[0]) == std::ssize(input_types);
  return are_identical ? input_types[0] : Type(candidate);
}

const Type* find_mismatch(std::span<const Type> input_types, Oid candidate) {
  for (const Type& input : input_types) {
    if (input.oid != kUnknown &&
        (get_type_info(input.oid).category != get_type_info(candidate).category ||
         !can_cast(input.oid, candidate, CastContext::kImplicit))) {
      return &input;
    }
  }
  return nullptr;
}

}  // namespace

bool can_cast(Oid source, Oid target, CastContext context) {
  const auto required_context = find_cast_context(source, target);
  return required_context && *required_context <= context;
}

bool is_identity_cast(Type source, Type target) {
  if (target.typmod != kNoTypmod) {
    return source == target;
  }
  switch (target.oid) {
    case kInt8:
      return is_integer_type(source.oid);
    case kInt4:
      return source.oid == kInt2 || source.oid == kInt4;
    case kFloat8:
      return is_float_type(source.oid);
    case kText:
    case kVarchar:
      return is_string_type(source.oid) && source.oid != kBpchar;
    case kBit:
    case kVarbit:
      return is_bit_type(source.oid);
    case kInet:
      return is_network_type(source.oid);
    case kRecord:
      return is_record_type(source.oid);
    default:
      return source.oid == target.oid || (is_oid_type(source.oid) && is_oid_type(target.oid));
  }
}

bool have_same_encoding(Oid left, Oid right) {
  const auto is_text = [](Oid type) { return type == kText || type == kVarchar; };
  return left == right || (is_text(left) && is_text(right)) ||
         (is_integer_type(left) && is_integer_type(right));
}

bool is_immutable_cast(Oid source, Oid target) {
  const auto is_text = [](Oid type) { return is_string_type(type) || type == kUnknown; };
  source = get_scalar_type(source);
  target = get_scalar_type(target);
  const bool uses_options =
      source == kTimestamptz || target == kTimestamptz || is_user_type(target) ||
      (is_text(source) && is_oid_alias_type(target)) ||
      (is_text(target) &&
       (is_oid_alias_type(source) || is_float_type(source) || is_record_type(source)));
  return source == target || !uses_options;
}

Value cast_value(const Value& value, Oid source, Type target, CastContext context,
                 const FormatOptions& options) {
  if (value.is_null() || is_identity_cast(source, target)) {
    return value;
  }
  if (source == kUnknown && target.oid == kInterval) {
    return parse_text(value.get_text(), target, options);  // The typmod can supply the unit.
  }
  if (target.oid == kBit && is_integer_type(source)) {
    check_new_value_size(std::max(target.typmod, 1));
    return Value::from_text(
        convert_integer_to_bits(value.get_integer(), std::max(target.typmod, 1)));
  }
  if (source == kRecord && is_row_type(target.oid)) {
    return cast_record(value.get_record(), resolve_row_type(target.oid, options), context, options);
  }
  if (value.get_kind() != Value::Kind::kArray || !is_array_type(target.oid)) {
    return apply_typmod(convert_scalar(value, source, target.oid, options), target, context);
  }
  std::vector<Value> elements = value.get_array().elements;
  size_t size = elements.size() * sizeof(Value);
  for (Value& element : elements) {
    element = cast_value(element, get_element_type(source),
                         {get_element_type(target.oid), target.typmod}, context, options);
    continue_building_value(size += element.get_shared_size());
  }
  return Value::from_array(std::move(elements), value.get_array().lower_bound);
}

int64_t check_integer_range(__int128 value, Oid type) {
  const int64_t maximum = type == kInt2 ? INT16_MAX : type == kInt4 ? INT32_MAX : INT64_MAX;
  if (value > maximum || value < -maximum - 1) {
    throw_out_of_range(type);
  }
  return static_cast<int64_t>(value);
}

double round_to_float_type(double value, Oid type) {
  const double rounded = type == kFloat4 ? static_cast<float>(value) : value;
  if (std::isinf(rounded) != std::isinf(value) || (rounded == 0) != (value == 0)) {
    throw_out_of_range(type);
  }
  return rounded;
}

std::optional<Type> find_common_type(std::span<const Type> input_types) {
  const Type candidate = select_candidate_type(input_types);
  return find_mismatch(input_types, candidate.oid) ? std::nullopt : std::optional(candidate);
}

Type select_common_type(std::span<const Type> input_types, std::string_view construct) {
  const Type candidate = select_candidate_type(input_types);
  if (const Type* mismatch = find_mismatch(input_types, candidate.oid)) {
    throw Error(sql_state::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
                format_type(candidate.oid), format_type(mismatch->oid));
  }
  return candidate;
}

}  // namespace walshift::types
