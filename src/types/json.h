#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "types/format.h"

// The types json and jsonb. A value is its output text: as written for json, normalized for jsonb.
// A `json` parameter must have passed check_json. Returned views point into it. Thread-safe.
// The functions that read containers check interrupts and yield.
namespace walshift::types {

// In jsonb's sort order.
enum class JsonKind { kNull, kString, kNumber, kBoolean, kArray, kObject };

struct JsonMember {
  std::string key;  // Empty in an array.
  std::string_view json;
};

// Throws 22P02 for invalid syntax and 54001 for more than 100 levels of nesting.
void check_json(std::string_view text);

JsonKind get_json_kind(std::string_view json);
inline bool is_json_container(std::string_view json) {
  return get_json_kind(json) >= JsonKind::kArray;
}

// Reads the members of an array or object in constant memory. A scalar has none.
class JsonMemberReader {
 public:
  explicit JsonMemberReader(std::string_view json);

  // Returns nullopt after the last member.
  std::optional<JsonMember> read_member();
  // Returns how many members it has skipped.
  size_t skip_members(size_t max_count);

 private:
  bool is_object_;
  std::string_view unread_text_;  // Without the closing bracket.
};

size_t count_json_members(std::string_view json);
// Throws 53200 if the list is too large for check_new_value_size.
std::vector<JsonMember> list_json_members(std::string_view json);
// Returns the array or object with `members`.
std::string format_json_container(JsonKind kind, std::span<const JsonMember> members);

// Throws 22P05 for \u0000, and 22P02 for an unpaired surrogate.
std::string decode_json_string(std::string_view json);
void append_json_string(std::string& output, std::string_view text);

// Sorts and deduplicates keys, and normalizes spacing, escapes and numbers.
std::string normalize_json(std::string_view json);

// Returns a string whose byte order is the order of jsonb values.
std::string make_jsonb_sort_bytes(std::string_view json);

// Appends what to_json returns for `value`, or "null".
void append_as_json(std::string& output, const Value& value, Oid type,
                    const FormatOptions& options);

}  // namespace walshift::types
