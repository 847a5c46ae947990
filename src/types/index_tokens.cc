#include "types/index_tokens.h"

#include <algorithm>

#include "common/checksum.h"
#include "runtime/task.h"
#include "types/input_memory.h"
#include "types/json.h"
#include "types/key_codec.h"

namespace walshift::types {
namespace {

// A scan tests each row again, so a collision only costs time, and short tokens save space.
int64_t make_token(std::string_view bytes, uint64_t seed) {
  return static_cast<int64_t>(compute_checksum(bytes, seed) >> 24) + 1;
}

// `path_hash` describes the enclosing keys. Arrays are no part of a path.
void add_json_tokens(std::string_view json, uint64_t path_hash, std::vector<int64_t>& tokens) {
  const JsonKind kind = get_json_kind(json);
  if (!is_json_container(json)) {
    tokens.push_back(make_token(make_jsonb_sort_bytes(json), path_hash));
    return check_new_value_size(tokens.capacity() * sizeof(int64_t));
  }
  for (JsonMemberReader reader(json); const auto member = reader.read_member();) {
    add_json_tokens(
        member->json,
        kind == JsonKind::kObject ? compute_checksum(member->key, path_hash) : path_hash, tokens);
  }
}

void add_key_tokens(std::string_view json, std::vector<int64_t>& tokens) {
  const auto add_string = [&](std::string_view text) {
    if (get_json_kind(text) == JsonKind::kString) {
      tokens.push_back(make_key_token(decode_json_string(text)));
    }
  };
  add_string(json);
  const bool is_object = get_json_kind(json) == JsonKind::kObject;
  for (JsonMemberReader reader(json); const auto member = reader.read_member();) {
    is_object ? tokens.push_back(make_key_token(member->key)) : add_string(member->json);
  }
}

}  // namespace

bool has_element_tokens(Oid type) {
  const Oid element_type = get_element_type(type);
  return element_type != kInvalidOid && element_type != kJson && element_type != kXid &&
         !is_vector_type(type);
}

std::vector<int64_t> list_tokens(const Value& value, Oid type, bool includes_keys) {
  std::vector<int64_t> tokens;
  if (type == kJsonb) {
    add_json_tokens(value.get_text(), 0, tokens);
    if (includes_keys) {
      add_key_tokens(value.get_text(), tokens);
    }
  } else {
    for (const Value& element : value.get_array().elements) {
      runtime::yield_if_due();
      std::string key;
      append_key(key, element, get_element_type(type));
      tokens.push_back(make_token(key, 0));
    }
  }
  std::ranges::sort(tokens);
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
  return tokens;
}

int64_t make_key_token(std::string_view key) { return make_token(key, 1); }

}  // namespace walshift::types
