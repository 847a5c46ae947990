#include "types/index_tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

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

// A token is three consecutive bytes, with ASCII letters in lower case.
void add_trigrams(std::string_view text, bool is_ascii_only, std::vector<int64_t>& tokens) {
  check_new_value_size((tokens.size() + text.size()) * sizeof(int64_t));
  // Only these two other letters have an ASCII letter as their lower case.
  const std::string folded = absl::StrReplaceAll(absl::AsciiStrToLower(std::string(text)),
                                                 {{"\u0130", "i"}, {"\u212A", "k"}});
  uint32_t trigram = 0;
  for (size_t count = 0; const char byte : folded) {
    runtime::yield_if_due();
    trigram = (trigram << 8 | static_cast<uint8_t>(byte)) & 0xFFFFFF;
    if (++count >= 3 && !(is_ascii_only && (trigram & 0x808080) != 0)) {
      tokens.push_back(trigram);
    }
  }
}

std::vector<int64_t> sort_tokens(std::vector<int64_t> tokens) {
  std::ranges::sort(tokens);
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
  return tokens;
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
  } else if (is_string_type(type)) {
    add_trigrams(value.get_text(), /*is_ascii_only=*/false, tokens);
  } else {
    for (const Value& element : value.get_array().elements) {
      runtime::yield_if_due();
      std::string key;
      append_key(key, element, get_element_type(type));
      tokens.push_back(make_token(key, 0));
    }
  }
  return sort_tokens(std::move(tokens));
}

std::vector<int64_t> list_pattern_tokens(std::string_view pattern, bool ignores_case) {
  std::vector<int64_t> tokens;
  std::string literal;
  for (size_t offset = 0; offset < pattern.size(); ++offset) {
    if (pattern[offset] == '%' || pattern[offset] == '_') {
      add_trigrams(std::exchange(literal, {}), ignores_case, tokens);
    } else if (pattern[offset] != '\\' || ++offset < pattern.size()) {
      literal += pattern[offset];
    }
  }
  add_trigrams(literal, ignores_case, tokens);
  return sort_tokens(std::move(tokens));
}

int64_t make_key_token(std::string_view key) { return make_token(key, 1); }

}  // namespace walshift::types
