#include "sql/engine/shape_cache.h"

#include "sql/parser/lexer.h"
#include "types/type.h"

namespace walshift::sql {
namespace {

constexpr size_t kMaxSuffixSize = 8;

// Adds up the letters before the first string, and each byte that follows one, such as the digit in
// "shard7". Numbers therefore do not count, and the compiler vectorizes the loop.
uint32_t hash_shape(std::string_view text) {
  text = text.substr(0, text.find('\''));
  uint32_t hash = 0;
  for (size_t index = 1; index < text.size(); ++index) {
    const auto byte = static_cast<uint8_t>(text[index]);
    hash += (byte | static_cast<uint8_t>(text[index - 1])) >= 0x40 ? byte : 0;
  }
  return hash;
}

size_t skip_digits(std::string_view text, size_t offset) {
  while (offset < text.size() && text[offset] >= '0' && text[offset] <= '9') {
    ++offset;
  }
  return offset;
}

// Returns the literal at the start of `text` if it has `type`, and otherwise an empty string.
std::string_view find_literal(std::string_view text, Oid type) {
  if (type == kInvalidOid) {
    return text.starts_with('\'') ? Lexer(text).read_token().text : "";
  }
  const size_t size = skip_digits(text, 0);
  if (type != types::kNumeric) {
    return size != 0 && find_integer_type(text.substr(0, size)) == type ? text.substr(0, size) : "";
  }
  if (size == 0 || !text.substr(size).starts_with('.')) {
    return "";
  }
  const size_t total_size = skip_digits(text, size + 1);
  return total_size > size + 1 ? text.substr(0, total_size) : "";
}

}  // namespace

void ShapeCache::Shape::assign_from(std::string_view text, const StatementTemplate& extracted) {
  template_text = extracted.text;
  segments.clear();
  size_t offset = 0;
  for (size_t index = 0; index < extracted.literals.size(); ++index) {
    const size_t size = extracted.parameter_offsets[index] - offset;
    segments.push_back({static_cast<uint16_t>(offset), static_cast<uint16_t>(size)});
    text.remove_prefix(size);
    text.remove_prefix(find_literal(text, extracted.literal_types[index]).size());
    offset = template_text.find(' ', offset + size + 1) + 1;
  }
  const size_t size = template_text.size() - offset;
  segments.push_back({static_cast<uint16_t>(offset), static_cast<uint16_t>(size)});
  suffix = text.substr(size, kMaxSuffixSize);  // Only whitespace follows the semicolon.
  literal_types = extracted.literal_types;
}

std::optional<StatementTemplate> ShapeCache::Shape::match_text(std::string_view text) const {
  const auto skip_segment = [&](Segment segment) {
    if (!text.starts_with(std::string_view(template_text.data() + segment.offset, segment.size))) {
      return false;
    }
    text.remove_prefix(segment.size);
    return true;
  };
  std::vector<std::string> literals;
  for (size_t index = 0; index < literal_types.size(); ++index) {
    const std::string_view literal =
        skip_segment(segments[index]) ? find_literal(text, literal_types[index]) : "";
    if (literal.empty()) {
      return std::nullopt;
    }
    literals.reserve(literal_types.size());
    if (literal_types[index] != kInvalidOid) {
      literals.emplace_back(literal);
    } else if (std::optional<std::string> value = unquote_string(literal)) {
      literals.push_back(*std::move(value));
    } else {
      return std::nullopt;
    }
    text.remove_prefix(literal.size());
  }
  if (!skip_segment(segments.back()) || text != suffix) {
    return std::nullopt;
  }
  return StatementTemplate{template_text, std::move(literals), literal_types};
}

std::optional<StatementTemplate> ShapeCache::make_template(std::string_view text) {
  const uint32_t hash = hash_shape(text);
  Set& set = sets_[hash % kSetCount];
  for (const Shape& shape : set.shapes) {
    if (shape.hash == hash && !shape.literal_types.empty()) {
      if (std::optional<StatementTemplate> result = shape.match_text(text)) {
        ++hit_count_;
        return result;
      }
    }
  }
  std::optional<StatementTemplate> result = extract_literals(text);
  if (result && result->text.size() <= kMaxTemplateSize) {
    Shape& shape = set.shapes[set.addition_count++ % kShapeCountPerSet];
    shape.literal_types.clear();  // It stays unused if an allocation fails.
    shape.hash = hash;
    shape.assign_from(text, *result);
  }
  return result;
}

}  // namespace walshift::sql
