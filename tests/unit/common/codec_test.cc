#include "common/codec.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "tests/unit/common/test_support.h"

namespace walshift::codec {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

enum class Color : uint8_t { kRed, kGreen, kBlue };

constexpr bool is_defined(Color color, FormatVersion version) {
  return color <= (version >= kFormatVersion2 ? Color::kBlue : Color::kGreen);
}

struct Parcel {
  uint16_t id = 0;
  Color color = Color::kRed;
  std::string label;
  int32_t weight = 7;

  bool operator==(const Parcel&) const = default;
  uint16_t get_key() const { return id; }
  auto get_fields() { return std::tie(id, color, label, kSinceVersion2, weight); }
};

struct Recall {
  static constexpr FormatVersion kFirstVersion = kFormatVersion2;

  bool operator==(const Recall&) const = default;
  static auto get_fields() { return std::tie(); }
};

using Event = std::variant<Parcel, std::monostate, Recall>;

struct Depot {
  std::vector<Event> events;
  std::optional<Parcel> largest;
  std::optional<Parcel> smallest;
  std::set<int64_t> numbers;
  std::map<std::string, bool> flags;
  std::map<uint16_t, Parcel> parcels;
  TimePoint opened_at;

  bool operator==(const Depot&) const = default;
  auto get_fields() {
    return std::tie(events, largest, smallest, version_1::kVarints, numbers, flags, parcels,
                    opened_at);
  }
};

void expect_rejection(const std::string& bytes, const std::string& message) {
  EXPECT_THAT([&] { decode<Parcel>(bytes, "a parcel"); },
              ThrowsMessage<Error>(HasSubstr("cannot decode a parcel: " + message)));
}

TEST(CodecTest, WritesTheDocumentedBytes) {
  const Parcel parcel{300, Color::kGreen, "x", -2};
  EXPECT_EQ(encode(parcel, kFormatVersion1), "\x2C\x01\x01\x01x");
  EXPECT_EQ(encode(std::tie(version_1::kVarints, version_1::kSized, parcel), kFormatVersion1),
            "\x05\xAC\x02\x01\x01x");
  EXPECT_EQ(encode(parcel, kFormatVersion2),
            "\xFF\x00\x12\x0A\x08\xAC\x02\x10\x01\x1A\x01x\x20\x03"s);
}

TEST(CodecTest, RestoresEveryKindOfFieldAndRejectsEveryTruncation) {
  const Depot depot{.events = {std::monostate(), Parcel{1}, std::monostate()},
                    .largest = Parcel{},
                    .numbers = {INT64_MIN, -1, INT64_MAX},
                    .flags = {{"", false}, {"a", true}},
                    .parcels = {{2, Parcel{2}}, {3, Parcel{3}}},
                    .opened_at = TimePoint::min()};
  for (const FormatVersion version : {kFormatVersion1, kFormatVersion2}) {
    const std::string bytes = encode(depot, version);
    EXPECT_EQ(get_version(bytes), version);
    EXPECT_EQ(decode<Depot>(bytes, "a depot"), depot);
    EXPECT_EQ(capture_sql_state([&] { decode<Depot>(bytes + "x", "a depot"); }), "XX001");
    for (size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_EQ(capture_sql_state([&] { decode<Depot>(bytes.substr(0, size), "a depot"); }),
                "XX001");
    }
  }
}

TEST(CodecTest, OlderVersionOmitsANewFieldAndRefusesANewValue) {
  const Parcel parcel{.weight = 9};
  EXPECT_EQ(decode<Parcel>(encode(parcel, kFormatVersion1), "a parcel").weight, 7);
  EXPECT_EQ(decode<Parcel>(encode(parcel, kFormatVersion2), "a parcel").weight, 9);
  for (const Event& event : {Event(Parcel{.color = Color::kBlue}), Event(Recall())}) {
    EXPECT_THROW(encode(event, kFormatVersion1), Error);
    EXPECT_EQ(decode<Event>(encode(event, kFormatVersion2), "an event"), event);
  }
}

TEST(CodecTest, RejectsWhatItDoesNotKnow) {
  expect_rejection("\xFF\x00\x12\x02\x28\x01"s, "field 5 is unknown");
  expect_rejection("\xFF\x00\x12\x02\x10\x03"s, "field 2 has unknown value 3");
  expect_rejection("\xFF\x00\x12\x03\x10\x80\x02"s, "field 2 has unknown value 256");
  expect_rejection("\xFF\x00\x12\x04\x08\x80\x80\x04"s, "field 1 has unknown value 65536");
  expect_rejection("\xFF\x00\x12\x02\x18\x01"s, "field 3 has wire type 0, expected 2");
  expect_rejection("\x01\x00\x02\x00"s, "field 2 has unknown value 2");
  for (const std::string& bytes :
       {"\x02"s, "\x03"s, "\xFF\x00\x12\x02\x22\x00"s, "\xFF\x00\x12\x00"s}) {
    EXPECT_EQ(capture_sql_state([&] { decode<Event>(bytes, "an event"); }), "XX001");
  }
}

TEST(CodecTest, AnyChangedByteIsDecodedOrGivesAnError) {
  const Depot depot{.events = {Parcel{1}}, .largest = Parcel{}, .flags = {{"a", true}}};
  for (const FormatVersion version : {kFormatVersion1, kFormatVersion2}) {
    const std::string original = encode(depot, version);
    for (size_t index = 0; index < original.size() * 256; ++index) {
      std::string bytes = original;
      bytes[index / 256] = static_cast<char>(index % 256);
      EXPECT_NO_THROW(capture_sql_state([&] { decode<Depot>(bytes, "a depot"); }));
    }
  }
}

// XX001 would make a node replace its files.
TEST(CodecTest, NewerVersionIsNotCorruption) {
  const std::string bytes = encode(Parcel(), kNewestFormatVersion + 1);
  EXPECT_EQ(capture_sql_state([&] { decode<Parcel>(bytes, "a parcel"); }), "55000");
}

}  // namespace
}  // namespace walshift::codec
