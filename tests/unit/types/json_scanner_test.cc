#include <absl/strings/str_join.h>
#include <gtest/gtest.h>

#include <random>

#include "types/json.h"

namespace walshift::types {
namespace {

// Its strings have escapes and structural characters at any offset of the scanner's blocks.
std::string generate_json(std::mt19937& random, int depth) {
  constexpr std::string_view kCharacters = "\\\\\\\"\",[]{}: x";
  std::string json;
  switch (depth == 0 ? 0 : random() % 4) {
    case 0: {
      std::string text(random() % 70, ' ');
      std::ranges::generate(text, [&] { return kCharacters[random() % kCharacters.size()]; });
      append_json_string(json, text);
      return json;
    }
    case 1:
      return "[" + generate_json(random, depth - 1) + ",[]," + generate_json(random, depth - 1) +
             "]";
    case 2:
      return "{" + generate_json(random, 0) + " : " + generate_json(random, depth - 1) + "}";
    default:
      return std::to_string(random());
  }
}

TEST(JsonScannerTest, FindsEachMemberOfAnArray) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    std::vector<std::string> members(random() % 12);
    std::ranges::generate(members, [&] { return generate_json(random, 3); });
    const std::string array = "[ " + absl::StrJoin(members, trial % 2 == 0 ? "," : "\n,\t") + " ]";
    check_json(array);
    ASSERT_EQ(count_json_members(array), members.size()) << array;
    for (size_t index = 0; index < members.size(); ++index) {
      JsonMemberReader reader(array);
      ASSERT_EQ(reader.skip_members(index), index);
      ASSERT_EQ(reader.read_member()->json, members[index]) << array;
    }
  }
}

}  // namespace
}  // namespace walshift::types
