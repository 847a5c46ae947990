#include "transaction/value/row_encoder.h"

#include <algorithm>

#include "common/checksum.h"
#include "transaction/database.h"
#include "transaction/value/value_keys.h"
#include "transaction/write_state.h"

namespace walshift::transaction {
namespace {

using types::EncodedField;
using types::ValueReference;

// Copying a smaller field with its row costs less than one more lookup.
constexpr size_t kMinExternalSize = 256;

// A process that starts again is the primary of a later term, so this need not be durable.
std::atomic<uint64_t> last_value_number = 0;

uint64_t compute_total_size(std::span<const EncodedField> fields) {
  uint64_t size = 0;
  for (const EncodedField& field : fields) {
    size += field.reference ? field.reference->size : field.bytes.size();
  }
  return size;
}

}  // namespace

std::string_view RowEncoder::encode_row(const types::Row& values, std::string_view old_row,
                                        std::span<const types::Value> old_values) {
  std::string& buffer = write_state_.get_value_buffer();
  buffer.clear();
  if (!types::has_value_references(old_row)) [[likely]] {
    types::append_row(buffer, values);
    return buffer.size() <= types::kMaxInlineRowSize ||
                   context_.get_database().get_cluster_version() < kFormatVersion4
               ? write_state_.copy_bytes(buffer)
               : encode_wide_row(values, old_values, References(values.size()));
  }
  types::check_repeated_values(values);
  // These include the references of dropped columns, which `old_values` lacks.
  References old_references(values.size());
  for (const EncodedField& field : types::list_fields(old_row)) {
    old_references.at(field.attribute_number - 1) = field.reference;
  }
  for (size_t index = 0; index < values.size(); ++index) {
    const auto number = static_cast<types::AttributeNumber>(index + 1);
    // A value has one owner, so that of another row or column is copied.
    if (const types::Value& value = values[index];
        value.is_external() && value.get_external().get_reference() == old_references[index]) {
      types::append_reference_field(buffer, number, *old_references[index]);
    } else {
      types::append_field(buffer, number, value);
    }
  }
  return encode_wide_row(values, old_values, old_references);
}

// WriteState's buffer has the row, with all new values inline.
std::string_view RowEncoder::encode_wide_row(const types::Row& values,
                                             std::span<const types::Value> old_values,
                                             const References& old_references) {
  std::string& buffer = write_state_.get_value_buffer();
  if (auto* admission = runtime::RowAdmission::find_for_row(buffer.size())) {
    admission->admit_row(buffer.size());
  }
  const std::vector<EncodedField> fields = types::list_fields(buffer);
  const bool is_wide = compute_total_size(fields) > types::kMaxInlineRowSize;
  std::string row;
  for (auto [number, bytes, reference] : fields) {
    const std::optional<ValueReference>& old_reference = old_references[number - 1];
    if (is_wide && bytes.size() >= kMinExternalSize && can_store_externally(number)) {
      const types::Value& value = values[number - 1];
      bytes = types::remove_attribute_number(
          std::span(buffer).subspan(bytes.data() - buffer.data(), bytes.size()));
      reference = {.size = static_cast<uint32_t>(bytes.size()),
                   .checksum = static_cast<uint32_t>(compute_checksum(bytes)),
                   .is_array = value.get_kind() == types::Value::Kind::kArray};
      // Many applications assign every column, whether or not it has changed.
      if (old_reference && old_reference->checksum == reference->checksum &&
          old_values[number - 1] == value) {
        reference = old_reference;
      } else {
        store_value(*reference, bytes);
      }
    }
    if (reference) {
      types::append_reference_field(row, number, *reference);
    } else {
      row += bytes;
    }
    if (old_reference && old_reference != reference) {
      retire_value(*old_reference);
    }
  }
  return write_state_.copy_bytes(row);
}

// Each update reads the primary key. Escrow reads a numeric under a mutex, where it cannot wait.
bool RowEncoder::can_store_externally(types::AttributeNumber number) const {
  return !table_.is_temporary() && table_.get_column(number).type.oid != types::kNumeric &&
         !(table_.primary_key && std::ranges::count(table_.primary_key->columns, number) > 0);
}

// Assigns the term and the number of `reference`.
void RowEncoder::store_value(ValueReference& reference, std::string_view field) {
  reference.term = context_.get_options().term;
  reference.number = ++last_value_number;
  write_state_.get_write_set().add_write(
      {.type = EntryType::kPutValue,
       .key = write_state_.copy_bytes(make_value_key(table_.storage_id, reference)),
       .value = write_state_.copy_bytes(field)});
}

void RowEncoder::retire_value(const ValueReference& reference) {
  std::string size;
  ByteWriter(size).write_varint(reference.size);
  write_state_.get_write_set().add_write(
      {.type = EntryType::kRetireValue,
       .key = write_state_.copy_bytes(make_value_key(table_.storage_id, reference)),
       .old_value = write_state_.copy_bytes(size)});
}

void RowEncoder::retire_values(std::string_view row) {
  if (!types::has_value_references(row)) [[likely]] {
    return;
  }
  for (const EncodedField& field : types::list_fields(row)) {
    if (field.reference) {
      retire_value(*field.reference);
    }
  }
}

}  // namespace walshift::transaction
