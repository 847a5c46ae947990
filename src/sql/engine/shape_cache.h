#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/engine/literal_extraction.h"

namespace walshift::sql {

// Remembers where recent statements had their literals. A text that equals one of them between its
// literals has the same tokens there, so a comparison replaces the lexer. Not thread-safe.
class ShapeCache {
 public:
  static constexpr size_t kMaxTemplateSize = 4096;

  // Returns what extract_literals returns, but can omit the parameter_offsets.
  std::optional<StatementTemplate> make_template(std::string_view text);

  uint64_t get_hit_count() const { return hit_count_; }

 private:
  static constexpr size_t kSetCount = 31;
  static constexpr size_t kShapeCountPerSet = 4;

  // The bytes of Shape::template_text before a parameter, or after the last.
  struct Segment {
    uint16_t offset;
    uint16_t size;
  };

  struct Shape {
    uint32_t hash = 0;
    std::string template_text;
    std::vector<Oid> literal_types;  // Empty in an unused shape.
    std::vector<Segment> segments;
    std::string suffix;  // The final semicolon, which the template omits.

    void assign_from(std::string_view text, const StatementTemplate& extracted);
    std::optional<StatementTemplate> match_text(std::string_view text) const;
  };

  struct Set {
    std::array<Shape, kShapeCountPerSet> shapes;
    size_t addition_count = 0;
  };

  std::array<Set, kSetCount> sets_;
  uint64_t hit_count_ = 0;
};

}  // namespace walshift::sql
