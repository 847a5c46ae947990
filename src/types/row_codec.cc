#include "types/row_codec.h"

#include <set>

#include "common/bytes.h"
#include "types/external_value.h"
#include "types/input_memory.h"

namespace walshift::types {
namespace {

enum class Encoding : uint8_t {
  kNull,            // No payload.
  kVarint,          // A non-negative integer.
  kNegativeVarint,  // The bitwise complement of a negative integer.
  kFloat,           // Eight bytes.
  kBytes,           // A varint size and the bytes.
  kArray,           // Like kBytes, holding the lower bound and the elements as fields numbered 0.
  kRecord,          // Like kArray, holding the names and then each field's type and value.
  kReference,       // Like kBytes, holding a ValueReference. From format 2.
};
constexpr int kEncodingBits = 3;

ValueReference decode_reference(std::string_view payload) {
  ByteReader reader(payload);
  return {reader.read_varint(), reader.read_varint(), static_cast<uint32_t>(reader.read_varint()),
          reader.read_fixed<uint32_t>(), reader.read_fixed<bool>()};
}

[[gnu::noinline]] Value decode_external_value(std::string_view payload) {
  return Value::from_reference(decode_reference(payload));
}

// Iterates over the fields of a row without materializing their values.
class FieldCursor {
 public:
  [[gnu::always_inline]] explicit FieldCursor(std::string_view row) : reader_(row) {
    advance_field();
  }

  bool is_at_end() const { return attribute_number_ == kEnd; }
  // At the end, the result exceeds every attribute number.
  uint64_t get_attribute_number() const { return attribute_number_; }
  // At the end, the result is empty and follows the last field.
  std::string_view get_encoded_field() const { return field_; }
  bool is_reference() const { return encoding_ == Encoding::kReference; }
  ValueReference get_reference() const { return decode_reference(bytes_); }

  [[gnu::always_inline]] void advance_field() {
    const std::string_view input = reader_.get_remaining();
    if (input.empty()) {
      attribute_number_ = kEnd;
      field_ = input;
      return;
    }
    const uint64_t header = read_varint();
    attribute_number_ = header >> kEncodingBits;
    encoding_ = static_cast<Encoding>(header & ((1 << kEncodingBits) - 1));
    switch (encoding_) {
      case Encoding::kNull:
        break;
      case Encoding::kVarint:
        number_ = read_varint();
        break;
      case Encoding::kNegativeVarint:
        number_ = ~read_varint();
        break;
      case Encoding::kFloat:
        number_ = reader_.read_fixed<uint64_t>();
        break;
      case Encoding::kBytes:
      case Encoding::kArray:
      case Encoding::kRecord:
      case Encoding::kReference:
        bytes_ = reader_.read_bytes(read_varint());
        break;
    }
    field_ = {input.data(), reader_.get_remaining().data()};
  }

  // Skips the fields before `attribute_number`, and returns true if that field exists.
  [[gnu::always_inline]] bool seek_field(uint64_t attribute_number) {
    while (attribute_number_ < attribute_number) {
      advance_field();
    }
    return attribute_number_ == attribute_number;
  }

  [[gnu::always_inline]] Value get_value() const {
    switch (encoding_) {
      case Encoding::kVarint:
      case Encoding::kNegativeVarint:
        return Value::from_integer(static_cast<int64_t>(number_));
      case Encoding::kFloat:
        return Value::from_float(std::bit_cast<double>(number_));
      case Encoding::kBytes:
        return Value::from_bytes(bytes_);
      case Encoding::kArray:
        return decode_array(bytes_);
      case Encoding::kRecord:
        return decode_record(bytes_);
      case Encoding::kReference:
        return decode_external_value(bytes_);
      case Encoding::kNull:
        break;
    }
    return {};
  }

 private:
  static constexpr uint64_t kEnd = UINT64_MAX;

  // Inlining keeps the cursor in registers.
  [[gnu::always_inline]] uint64_t read_varint() {
    [[clang::always_inline]] return reader_.read_varint();
  }

  static Value decode_record(std::string_view payload) {
    FieldCursor cursor(payload);
    Record record{.field_names = cursor.get_value()};
    for (cursor.advance_field(); !cursor.is_at_end(); cursor.advance_field()) {
      record.field_types.push_back(static_cast<Oid>(cursor.number_));
      cursor.advance_field();
      record.fields.push_back(cursor.get_value());
    }
    return Value::from_record(std::move(record));
  }

  static Value decode_array(std::string_view payload) {
    FieldCursor cursor(payload);
    const auto lower_bound = static_cast<int32_t>(cursor.number_);
    std::vector<Value> elements;
    for (cursor.advance_field(); !cursor.is_at_end(); cursor.advance_field()) {
      elements.push_back(cursor.get_value());
    }
    return Value::from_array(std::move(elements), lower_bound);
  }

  ByteReader reader_;
  uint64_t attribute_number_ = 0;
  Encoding encoding_ = Encoding::kNull;
  uint64_t number_ = 0;
  std::string_view bytes_;
  std::string_view field_;
};

// Identifies the contents that the copies of `value` share.
const void* get_shared_address(const Value& value) {
  if (value.is_external()) {
    return &value.get_external();
  }
  switch (value.get_kind()) {
    case Value::Kind::kArray:
      return &value.get_array();
    case Value::Kind::kRecord:
      return &value.get_record();
    case Value::Kind::kBytes:
      return value.get_bytes().data();
    default:
      return nullptr;
  }
}

// The header of the highest attribute number has three bytes.
constexpr size_t kMaxFieldOverhead = 3 + kMaxVarintSize;

uint64_t make_header(AttributeNumber attribute_number, Encoding encoding) {
  return attribute_number << kEncodingBits | static_cast<int>(encoding);
}

bool is_composite(const Value& value) { return value.get_kind() >= Value::Kind::kArray; }

// `value` is not composite. This loads an external one, so that write_scalar_field cannot throw.
[[gnu::always_inline]] inline size_t get_max_field_size(const Value& value) {
  return kMaxFieldOverhead +
         (value.get_kind() == Value::Kind::kBytes ? value.get_bytes().size() : 0);
}

[[gnu::always_inline]] inline void write_scalar_field(BufferWriter& writer,
                                                      AttributeNumber attribute_number,
                                                      const Value& value) {
  if (const Value::Kind kind = value.get_kind(); kind == Value::Kind::kInteger) {
    const int64_t integer = value.get_integer();
    writer.write_varint(
        make_header(attribute_number, integer < 0 ? Encoding::kNegativeVarint : Encoding::kVarint));
    writer.write_varint(integer < 0 ? ~integer : integer);
  } else if (kind == Value::Kind::kBytes) {
    writer.write_varint(make_header(attribute_number, Encoding::kBytes));
    writer.write_string(value.get_bytes());
  } else if (kind == Value::Kind::kFloat) {
    writer.write_varint(make_header(attribute_number, Encoding::kFloat));
    writer.write_fixed(std::bit_cast<uint64_t>(value.get_float()));
  } else {
    writer.write_varint(make_header(attribute_number, Encoding::kNull));
  }
}

void append_composite_field(std::string& output, AttributeNumber attribute_number,
                            const Value& value) {
  const bool is_array = value.get_kind() == Value::Kind::kArray;
  std::string payload;
  if (is_array) {
    append_field(payload, 0, Value::from_integer(value.get_array().lower_bound));
    for (const Value& element : value.get_array().elements) {
      append_field(payload, 0, element);
    }
  } else {
    const Record& record = value.get_record();
    append_field(payload, 0, record.field_names);
    for (size_t index = 0; index < record.fields.size(); ++index) {
      append_field(payload, 0, Value::from_integer(record.field_types[index]));
      append_field(payload, 0, record.fields[index]);
    }
  }
  ByteWriter writer(output);
  writer.write_varint(
      make_header(attribute_number, is_array ? Encoding::kArray : Encoding::kRecord));
  writer.write_string(payload);
}

}  // namespace

void check_repeated_values(std::span<const Value> values) {
  const auto get_size = [](const Value& value) {
    return is_composite(value) && !value.is_external() ? get_expanded_size(value)
                                                       : value.get_shared_size();
  };
  size_t size = 0;
  for (const Value& value : values) {
    size += get_size(value);
  }
  if (size <= kUnchargedInputSize) [[likely]] {
    return;
  }
  std::set<const void*> addresses;
  for (const Value& value : values) {
    size -= addresses.insert(get_shared_address(value)).second ? get_size(value) : 0;
  }
  check_new_value_size(size);
}

void append_field(std::string& output, AttributeNumber attribute_number, const Value& value) {
  if (is_composite(value)) {
    return append_composite_field(output, attribute_number, value);
  }
  append_bounded(output, get_max_field_size(value), [&](BufferWriter& writer) {
    write_scalar_field(writer, attribute_number, value);
  });
}

void append_row(std::string& output, std::span<const Value> values) {
  if (values.size() > std::numeric_limits<AttributeNumber>::max()) [[unlikely]] {
    throw Error(sql_state::kTooManyColumns, "cannot encode a row of {} columns", values.size());
  }
  size_t max_size = 0;
  for (const Value& value : values) {
    max_size +=
        is_composite(value) || value.is_external() ? kLargeValueSize : get_max_field_size(value);
  }
  AttributeNumber attribute_number = 0;
  if (max_size < kLargeValueSize) [[likely]] {
    return append_bounded(output, max_size, [&](BufferWriter& writer) {
      for (const Value& value : values) {
        write_scalar_field(writer, ++attribute_number, value);
      }
    });
  }
  check_repeated_values(values);
  for (const Value& value : values) {
    append_field(output, ++attribute_number, value);
  }
}

std::string encode_row(std::span<const Value> values) {
  size_t size = values.size() * kMaxFieldOverhead;
  for (const Value& value : values) {
    size += value.get_kind() == Value::Kind::kBytes ? value.get_bytes().size() : 0;
  }
  check_repeated_values(values);
  std::string row;
  row.reserve(size);
  append_row(row, values);
  return row;
}

bool decode_row(std::string_view row, std::span<Value> values, ColumnMask skipped_columns) {
  if (values.size() < kColumnMaskSize) {
    values =
        values.first(std::bit_width(~skipped_columns & ((ColumnMask{1} << values.size()) - 1)));
  }
  if (values.empty()) {
    return false;
  }
  bool has_reference = false;
  for (FieldCursor cursor(row); cursor.get_attribute_number() - 1 < values.size();
       cursor.advance_field()) {
    const size_t index = cursor.get_attribute_number() - 1;
    if (index >= kColumnMaskSize || (skipped_columns >> index & 1) == 0) {
      values[index] = cursor.get_value();
      has_reference |= cursor.is_reference();
    }
    if (index + 1 == values.size()) {
      break;
    }
  }
  return has_reference;
}

bool has_value_references(std::string_view row) {
  for (FieldCursor cursor(row); !cursor.is_at_end(); cursor.advance_field()) {
    if (cursor.is_reference()) {
      return true;
    }
  }
  return false;
}

std::vector<EncodedField> list_fields(std::string_view row) {
  std::vector<EncodedField> fields;
  for (FieldCursor cursor(row); !cursor.is_at_end(); cursor.advance_field()) {
    fields.push_back(
        {static_cast<AttributeNumber>(cursor.get_attribute_number()), cursor.get_encoded_field(),
         cursor.is_reference() ? std::optional(cursor.get_reference()) : std::nullopt});
  }
  return fields;
}

void append_reference_field(std::string& output, AttributeNumber attribute_number,
                            const ValueReference& reference) {
  std::string payload;
  ByteWriter payload_writer(payload);
  payload_writer.write_varint(reference.term);
  payload_writer.write_varint(reference.number);
  payload_writer.write_varint(reference.size);
  payload_writer.write_fixed(reference.checksum);
  payload_writer.write_fixed(reference.is_array);
  ByteWriter writer(output);
  writer.write_varint(make_header(attribute_number, Encoding::kReference));
  writer.write_string(payload);
}

std::string_view remove_attribute_number(std::span<char> field) {
  ByteReader reader({field.data(), field.size()});
  const uint64_t header = reader.read_varint();
  field = field.last(reader.get_remaining().size() + 1);
  field[0] = static_cast<char>(header & ((1 << kEncodingBits) - 1));
  return {field.data(), field.size()};
}

Value decode_field(std::string_view row, AttributeNumber attribute_number,
                   const Value& missing_value) {
  FieldCursor cursor(row);
  return cursor.seek_field(attribute_number) ? cursor.get_value() : missing_value;
}

void append_patch(std::string& output, std::string_view old_row, std::string_view new_row) {
  for (FieldCursor cursor(new_row); !cursor.is_at_end(); cursor.advance_field()) {
    const std::string_view field = cursor.get_encoded_field();
    // Most fields are unchanged, and then the old one needs no parsing.
    if (old_row.starts_with(field)) {
      old_row.remove_prefix(field.size());
      continue;
    }
    FieldCursor old_cursor(old_row);
    const bool has_old_field = old_cursor.seek_field(cursor.get_attribute_number());
    const std::string_view old_field = old_cursor.get_encoded_field();
    if (old_field != field) {
      output += field;
    }
    old_row.remove_prefix(old_field.data() - old_row.data() +
                          (has_old_field ? old_field.size() : 0));
  }
}

void append_patched_row(std::string& output, std::string_view row, std::string_view patch) {
  output.reserve(output.size() + row.size() + patch.size());
  FieldCursor row_cursor(row);
  const char* uncopied_start = row.data();
  for (FieldCursor cursor(patch); !cursor.is_at_end(); cursor.advance_field()) {
    const bool is_replaced = row_cursor.seek_field(cursor.get_attribute_number());
    const std::string_view old_field = row_cursor.get_encoded_field();
    output += std::string_view(uncopied_start, old_field.data());
    output += cursor.get_encoded_field();
    uncopied_start = old_field.data() + (is_replaced ? old_field.size() : 0);
    if (is_replaced) {
      row_cursor.advance_field();
    }
  }
  output += row.substr(uncopied_start - row.data());
}

}  // namespace walshift::types
