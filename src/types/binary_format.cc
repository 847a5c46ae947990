#include "common/bytes.h"
#include "runtime/task.h"
#include "types/bit_string.h"
#include "types/cast.h"
#include "types/enum.h"
#include "types/input_memory.h"
#include "types/interval.h"
#include "types/network_address.h"
#include "types/numeric.h"
#include "types/xid_snapshot.h"

namespace walshift::types {
namespace {

constexpr int32_t kNullSize = -1;
constexpr uint8_t kJsonbVersion = 1;

void append_member(std::string& output, const Value& value, Oid type) {
  std::string bytes;
  if (!value.is_null()) {
    append_binary(bytes, value, type);
  }
  ByteWriter(output).write_big_endian(value.is_null() ? kNullSize
                                                      : static_cast<int32_t>(bytes.size()));
  output += bytes;
}

void append_array(std::string& output, const Array& array, Oid type) {
  const Oid element_type = get_element_type(type);
  const bool has_dimension = !array.elements.empty() || is_vector_type(type);
  ByteWriter writer(output);
  writer.write_big_endian<int32_t>(has_dimension ? 1 : 0);
  writer.write_big_endian<int32_t>(std::ranges::any_of(array.elements, &Value::is_null) ? 1 : 0);
  writer.write_big_endian(element_type);
  if (has_dimension) {
    writer.write_big_endian(static_cast<int32_t>(array.elements.size()));
    writer.write_big_endian(array.elements.empty() ? 0 : array.lower_bound);
  }
  for (const Value& element : array.elements) {
    runtime::yield_if_due();
    append_member(output, element, element_type);
  }
}

Value read_array(ByteReader& reader, Oid type, const FormatOptions& options) {
  const Oid element_type = get_element_type(type);
  const auto dimension_count = reader.read_big_endian<uint32_t>();
  reader.read_big_endian<int32_t>();  // The has-nulls flag is redundant.
  if (const auto actual_type = reader.read_big_endian<Oid>(); actual_type != element_type) {
    throw Error(sql_state::kDatatypeMismatch,
                "binary data has array element type {} instead of expected {}", actual_type,
                element_type);
  }
  if (dimension_count == 0) {
    return Value::from_array({});
  }
  if (dimension_count > 1) {
    throw_unsupported("a multidimensional array");
  }
  const auto element_count = reader.read_big_endian<uint32_t>();
  const auto lower_bound = reader.read_big_endian<int32_t>();
  std::vector<Value> elements;
  for (size_t total_size = 0; elements.size() < element_count;) {
    const auto size = reader.read_big_endian<int32_t>();
    if (size == kNullSize && is_vector_type(type)) {
      throw Error(sql_state::kInvalidBinaryRepresentation, "a vector cannot have a null element");
    }
    elements.push_back(
        size == kNullSize ? Value() : parse_binary(reader.read_bytes(size), element_type, options));
    continue_building_value(total_size += sizeof(Value) + elements.back().get_shared_size());
  }
  return Value::from_array(std::move(elements), lower_bound);
}

Value read_value(ByteReader& reader, Oid type, const FormatOptions& options) {
  switch (type) {
    case kBool:
      return Value::from_bool(reader.read_fixed<bool>());
    case kChar:
      return Value::from_integer(reader.read_fixed<uint8_t>());
    case kInt2:
      return Value::from_integer(reader.read_big_endian<int16_t>());
    case kInt4:
      return Value::from_integer(reader.read_big_endian<int32_t>());
    case kInt8:
    case kXid8:
    case kPgLsn:
      return Value::from_integer(reader.read_big_endian<int64_t>());
    case kOid:
    case kXid:
    case kRegclass:
    case kRegnamespace:
    case kRegproc:
    case kRegprocedure:
    case kRegtype:
      return Value::from_integer(reader.read_big_endian<uint32_t>());
    case kTid: {
      const int64_t block_number = reader.read_big_endian<uint32_t>();
      return Value::from_integer(block_number << 16 | reader.read_big_endian<uint16_t>());
    }
    case kPgSnapshot:
      return Value::from_text(XidSnapshot::read_binary(reader).format_text());
    case kFloat4:
      return Value::from_float(std::bit_cast<float>(reader.read_big_endian<uint32_t>()));
    case kFloat8:
      return Value::from_float(std::bit_cast<double>(reader.read_big_endian<uint64_t>()));
    case kNumeric:
      return read_numeric_binary(reader);
    case kDate: {
      const auto date = reader.read_big_endian<int32_t>();
      return Value::from_integer(is_finite_date(date) ? check_date_range(date) : date);
    }
    case kTime: {
      const auto time = reader.read_big_endian<int64_t>();
      if (time < 0 || time > kMicrosecondsPerDay) {
        throw Error(sql_state::kDatetimeFieldOverflow, "time out of range: {} microseconds", time);
      }
      return Value::from_integer(time);
    }
    case kTimestamp:
    case kTimestamptz: {
      const auto time = reader.read_big_endian<int64_t>();
      return Value::from_integer(is_finite_timestamp(time) ? check_timestamp_range(time) : time);
    }
    case kInterval: {
      const auto microseconds = reader.read_big_endian<int64_t>();
      const auto days = reader.read_big_endian<int32_t>();
      const auto months = reader.read_big_endian<int32_t>();
      if (months == days && ((days == INT32_MAX && microseconds == INT64_MAX) ||
                             (days == INT32_MIN && microseconds == INT64_MIN))) {
        throw_unsupported("an infinite interval");
      }
      return Interval{months, days, microseconds}.to_value();
    }
    case kBit:
    case kVarbit:
      return Value::from_text(read_bits_binary(reader));
    case kInet:
    case kCidr:
      return NetworkAddress::read_binary(reader, type).to_value();
    case kUuid:
      return Value::from_bytes(reader.read_bytes(16));
    case kBytea:
      return Value::from_bytes(reader.read_bytes(reader.get_remaining().size()));
    case kJsonb:
      if (const auto version = reader.read_fixed<uint8_t>(); version != kJsonbVersion) {
        throw Error(sql_state::kInvalidBinaryRepresentation, "unsupported jsonb version number {}",
                    version);
      }
      [[fallthrough]];
    default:
      if (is_row_type(type)) {
        throw_unsupported("binary input of a row type");
      }
      // The binary format of a string is its text.
      return is_array_type(type)
                 ? read_array(reader, type, options)
                 : parse_text(reader.read_bytes(reader.get_remaining().size()), type, options);
  }
}

}  // namespace

void append_binary(std::string& output, const Value& value, Oid type) {
  ByteWriter writer(output);
  if (value.get_kind() == Value::Kind::kInteger) {
    for (int index = get_type_info(type).length - 1; index >= 0; --index) {
      output += static_cast<char>(value.get_integer() >> (8 * index));
    }
  } else if (type == kFloat4) {
    writer.write_big_endian(std::bit_cast<uint32_t>(static_cast<float>(value.get_float())));
  } else if (type == kFloat8) {
    writer.write_big_endian(std::bit_cast<uint64_t>(value.get_float()));
  } else if (type == kNumeric) {
    append_numeric_binary(output, value);
  } else if (type == kInterval) {
    const Interval interval = Interval::from_value(value);
    writer.write_big_endian(interval.microseconds);
    writer.write_big_endian(interval.days);
    writer.write_big_endian(interval.months);
  } else if (is_bit_type(type)) {
    append_bits_binary(output, value.get_text());
  } else if (is_network_type(type)) {
    NetworkAddress::from_value(value).append_binary(output, type);
  } else if (type == kPgSnapshot) {
    XidSnapshot::parse_text(value.get_text()).append_binary(output);
  } else if (type == kJsonb) {
    output.append(1, kJsonbVersion).append(value.get_text());
  } else if (is_record_type(type)) {
    const Record& record = value.get_record();
    writer.write_big_endian(static_cast<int32_t>(record.fields.size()));
    for (size_t i = 0; i < record.fields.size(); ++i) {
      runtime::yield_if_due();
      writer.write_big_endian(record.field_types[i]);
      append_member(output, record.fields[i], record.field_types[i]);
    }
  } else if (value.get_kind() == Value::Kind::kArray) {
    append_array(output, value.get_array(), type);
  } else {
    output += is_enum_type(type) ? get_enum_label(value) : value.get_bytes();
  }
}

Value parse_binary(std::string_view bytes, Type type, const FormatOptions& options) {
  ByteReader reader(bytes, sql_state::kProtocolViolation);
  Value value = read_value(reader, type.oid, options);
  if (!reader.is_at_end()) {
    throw Error(sql_state::kInvalidBinaryRepresentation,
                "incorrect binary data format: {} excess bytes for type {}",
                reader.get_remaining().size(), format_type(type));
  }
  return apply_typmod(std::move(value), type, CastContext::kAssignment);
}

}  // namespace walshift::types
