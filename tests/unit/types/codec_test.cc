#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "tests/unit/common/test_support.h"
#include "types/compare.h"
#include "types/format.h"
#include "types/key_codec.h"
#include "types/row_codec.h"

namespace walshift::types {
namespace {

// Returns strictly ascending values of each type.
std::map<Oid, Row> make_samples() {
  const std::map<Oid, std::vector<std::string_view>> texts_by_type = {
      {kInt8,
       {"-9223372036854775808", "-257", "-256", "-1", "0", "255", "256", "9223372036854775807"}},
      {kFloat8, {"-inf", "-1e300", "-1e-320", "0", "0.1", "1e23", "inf", "nan"}},
      {kNumeric,
       {"-inf", "-10", "-1.55", "-1.5", "-0.001", "0.00", "0.00009", "0.1", "9.90", "1e40", "inf",
        "nan"}},
      {kBytea, {"", "\\x00", "\\x0000", "\\x00ff", "\\x01", "\\xff"}},
      {kText, {"", "B", "a", "a text that exceeds the inline size", "é"}},
      {kPgLsn, {"0/0", "7FFFFFFF/FFFFFFFF", "80000000/0"}},
      {kTimestamptz, {"-infinity", "0044-03-15 BC", "epoch", "2024-01-01 00:00:00.5", "infinity"}},
      {kInterval, {"-1 year", "-1 day +1 hour", "0", "29 days", "1 mon", "745 hours"}},
      {kTextArray, {"{}", "[0:0]={a}", "{a}", "{a,\"b c\"}", "{a,NULL}", "{\"null\"}", "{NULL}"}},
  };
  std::map<Oid, Row> samples;
  for (const auto& [type, texts] : texts_by_type) {
    for (const std::string_view text : texts) {
      samples[type].push_back(parse_text(text, type));
    }
  }
  return samples;
}

std::string make_key(const Value& value, Oid type, KeyOrder order = {}) {
  std::string key;
  append_key(key, value, type, order);
  return key;
}

TEST(ValueTest, CopyOutlivesItsSource) {
  for (const size_t size : {0, 8, 15, 16, 1000}) {
    const std::string bytes(size, '\xFF');
    Value value = Value::from_record({.fields = {Value::from_array({Value::from_bytes(bytes)})}});
    value = value.get_record().fields[0].get_array().elements[0];
    EXPECT_EQ(value.get_kind(), Value::Kind::kBytes);
    EXPECT_EQ(value.get_bytes(), bytes);
    EXPECT_EQ(capture_sql_state([&] { value.get_integer(); }), sql_state::kInternalError);
  }
}

TEST(RowCodecTest, SkipsOnlyColumnsOfTheMask) {
  Row expected(kColumnMaskSize + 2, Value::from_integer(7));
  Row decoded(expected.size());
  decode_row(encode_row(expected), decoded, /*skipped_columns=*/0b10);
  expected[1] = {};
  EXPECT_TRUE(decoded == expected);
}

TEST(KeyCodecTest, ByteOrderIsValueOrder) {
  constexpr KeyOrder kReversed{.is_descending = true, .are_nulls_first = true};
  for (auto& [type, values] : make_samples()) {
    values.emplace_back();
    for (size_t i = 1; i < values.size(); ++i) {
      SCOPED_TRACE(format_text(values[i - 1], type));
      EXPECT_LT(compare_values(values[i - 1], values[i], type), 0);
      EXPECT_LT(make_key(values[i - 1], type) + '\xFF', make_key(values[i], type));
      EXPECT_GT(make_key(values[i - 1], type, kReversed),
                make_key(values[i], type, kReversed) + '\xFF');
      for (const KeyOrder order : {KeyOrder(), kReversed}) {
        const std::string key = make_key(values[i], type, order);
        EXPECT_EQ(get_key_value_size(key + key, order), key.size());
      }
    }
  }
}

TEST(KeyCodecTest, EqualValuesHaveEqualKeys) {
  const std::tuple<Oid, const char*, const char*> cases[] = {{kNumeric, "1.0", "1.000"},
                                                             {kFloat8, "0", "-0"},
                                                             {kFloat8, "nan", "-nan"},
                                                             {kBpchar, "a", "a  "},
                                                             {kInterval, "1 mon", "720 hours"}};
  for (const auto& [type, left, right] : cases) {
    EXPECT_EQ(make_key(parse_text(left, type), type), make_key(parse_text(right, type), type));
  }
}

TEST(FormatTest, TextAndBinaryRoundTrip) {
  for (const auto& [type, values] : make_samples()) {
    for (const Value& value : values) {
      const std::string text = format_text(value, type);
      std::string bytes;
      append_binary(bytes, value, type);
      EXPECT_EQ(parse_text(text, type), value) << text;
      EXPECT_EQ(parse_binary(bytes, type), value) << text;
    }
  }
}

TEST(ValueTest, KeepsBytesOfEverySize) {
  const std::string_view text = "abcdefghijklmnopq\xFF";
  for (size_t offset = 0; offset <= text.size(); ++offset) {
    const Value value = Value::from_bytes(text.substr(offset));
    EXPECT_EQ(value.get_bytes(), text.substr(offset));
  }
}

TEST(TextInputTest, RejectsAnInvalidByteAtEveryOffset) {
  for (size_t size = 1; size <= 20; ++size) {
    for (size_t offset = 0; offset < size; ++offset) {
      for (const char byte : {'\0', '\x80', '\xFF'}) {
        std::string text(size, '\x7F');
        text[offset] = byte;
        EXPECT_EQ(capture_sql_state([&] { parse_text(text, kText); }),
                  sql_state::kCharacterNotInRepertoire);
      }
    }
  }
}

TEST(TextInputTest, AcceptsHyphensOnlyBetweenGroupsOfAUuid) {
  for (const std::string_view text :
       {"A0EEBC999C0B4EF8BB6D6BB9BD380A11", "{a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11}"}) {
    EXPECT_EQ(format_text(parse_text(text, kUuid), kUuid), "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
  }
  for (const std::string_view text :
       {"", "{}", "-a0eebc999c0b4ef8bb6d6bb9bd380a11", "a0eebc999c0b4ef8bb6d6bb9bd380a11-",
        "a0-eebc999c0b4ef8bb6d6bb9bd380a11", "a0ee--bc999c0b4ef8bb6d6bb9bd380a11",
        "{a0eebc999c0b4ef8bb6d6bb9bd380a11", "a0eebc999c0b4ef8bb6d6bb9bd380a11}",
        "a0eebc999c0b4ef8bb6d6bb9bd380a1", "a0eebc999c0b4ef8bb6d6bb9bd380a1g"}) {
    EXPECT_EQ(capture_sql_state([&] { parse_text(text, kUuid); }),
              sql_state::kInvalidTextRepresentation)
        << text;
  }
}

TEST(RowCodecTest, RowsRoundTrip) {
  for (const auto& [type, values] : make_samples()) {
    Row decoded(values.size());
    decode_row(encode_row(values), decoded);
    EXPECT_EQ(decoded, values) << format_type(type);
  }
}

TEST(RowCodecTest, DistinguishesNullFromAbsentAndDetectsTruncation) {
  const Value text = Value::from_text("text");
  const std::string row = encode_row(Row{Value(), text});
  EXPECT_TRUE(decode_field(row, 1, text).is_null());
  EXPECT_EQ(decode_field(row, 3, text), text);
  EXPECT_EQ(capture_sql_state([&] { decode_field(row.substr(0, 4), 2); }),
            sql_state::kDataCorrupted);
}

TEST(RowCodecTest, CombinedPatchesProduceTheLatestRow) {
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<uint8_t, int64_t>>& updates) {
    Row values(2);
    const std::string first_row = encode_row(values);
    std::string combined_patch;
    for (const auto& [index, number] : updates) {
      const std::string old_row = encode_row(values);
      values.resize(std::max<size_t>(values.size(), index + 1));
      values[index] = number % 3 == 0 ? Value() : Value::from_integer(number);
      std::string patch;
      append_patch(patch, old_row, encode_row(values));
      append_patched_row(combined_patch, std::exchange(combined_patch, {}), patch);
    }
    std::string row;
    append_patched_row(row, first_row, combined_patch);
    RC_ASSERT(row == encode_row(values));
  }));
}

}  // namespace
}  // namespace walshift::types
