#include "transaction/write.h"

#include "transaction/value/inline_rows.h"
#include "types/row_codec.h"

namespace walshift::transaction {

std::string_view WriteEncoder::make_patch(std::string_view old_row, std::string_view new_row) {
  patch_.clear();
  types::append_patch(patch_, old_row, new_row);
  return patch_;
}

void WriteEncoder::append_lean_entry(const Write& write,
                                     std::optional<std::string_view> stored_value,
                                     std::string& output) {
  if (write.key.empty()) {
    if (write.type == EntryType::kCatalogChange || write.type == EntryType::kNotification ||
        write.type == EntryType::kInsertBlock) {
      append_rich_entry(write, output);
    }
  } else if (write.type == EntryType::kPutValue || write.type == EntryType::kRetireValue) {
    if (write.value || stored_value) {
      append_rich_entry(write, output);
    }
  } else if (write.value && stored_value && write.type != EntryType::kPut &&
             !moves_values_out(*stored_value, *write.value)) {
    encode_entry({.type = EntryType::kPatch,
                  .key = write.key,
                  .value = make_patch(*stored_value, *write.value)},
                 output);
  } else if (write.value) {
    encode_entry({.type = EntryType::kPut, .key = write.key, .value = *write.value}, output);
  } else if (stored_value) {
    encode_entry({.type = EntryType::kErase, .key = write.key}, output);
  }
}

void WriteEncoder::append_rich_entry(const Write& write, std::string& output) {
  if (write.is_reservation_marker()) {
    return;
  }
  Entry entry{write.type, write.table_oid, write.key, write.value.value_or(""),
              write.old_value.value_or("")};
  if (write.type == EntryType::kUpdate) {
    entry.value = make_patch(entry.old_row, entry.value);
  } else if (write.type == EntryType::kRetireValue) {
    entry.value = entry.old_row;
  }
  encode_entry(entry, output);
}

}  // namespace walshift::transaction
