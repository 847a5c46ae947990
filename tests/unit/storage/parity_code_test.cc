#include "storage/parity_code.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace walshift::storage {
namespace {

class ParityCodeTest : public testing::Test {
 protected:
  void encode_stripe(size_t size) {
    original.resize(size);
    std::ranges::generate(original, [&] { return static_cast<char>(random()); });
    stripe = original;
    StripeEncoder encoder;
    encoder.add_bytes(stripe);
    record = encoder.encode_record();
    ASSERT_EQ(record.size(), get_stripe_record_size(size));
  }

  size_t restore_sectors() {
    return StripeDecoder::decode_record(record).value().restore_sectors(stripe).size();
  }

  std::mt19937 random{1};
  std::string original;
  std::string stripe;
  std::string record;
};

TEST_F(ParityCodeTest, RestoresAnyThreeSectorsOfAColumnAndItsParity) {
  for (int round = 0; round < 60; ++round) {
    encode_stripe(round == 0 ? kMaxStripeSize : 3 * kStripeRowSize + random() % (1 << 20));
    const size_t column_offset = (round % 2 == 0 ? stripe.size() - 1 : random()) % kStripeRowSize;
    std::vector<char*> bytes;
    for (size_t offset = column_offset; offset < stripe.size(); offset += kStripeRowSize) {
      bytes.push_back(&stripe[offset]);
    }
    for (size_t index = 1; index <= 3; ++index) {
      bytes.push_back(&record[record.size() - index * kStripeRowSize + column_offset]);
    }
    std::ranges::shuffle(bytes, random);
    for (size_t index = 0; index < 3; ++index) {
      *bytes[index] ^= 1;
    }
    restore_sectors();
    ASSERT_TRUE(stripe == original) << round;
  }
}

TEST_F(ParityCodeTest, RestoresAWholeSmallStripe) {
  for (const size_t size :
       {size_t{1}, kSectorSize + 1, kStripeRowSize, kStripeRowSize + 1, 3 * kStripeRowSize}) {
    encode_stripe(size);
    stripe.assign(size, '?');
    EXPECT_EQ(restore_sectors(), (size + kSectorSize - 1) / kSectorSize);
    EXPECT_TRUE(stripe == original) << size;
  }
}

TEST_F(ParityCodeTest, ReportsOnlyTheSectorsThatItHasRestored) {
  encode_stripe(8 * kStripeRowSize);
  for (size_t row_index = 0; row_index < 4; ++row_index) {
    stripe[row_index * kStripeRowSize] ^= 1;
  }
  stripe[kSectorSize] ^= 1;
  EXPECT_EQ(StripeDecoder::decode_record(record).value().restore_sectors(stripe),
            std::vector{kSectorSize});
}

TEST_F(ParityCodeTest, DetectsAnyDamageToItsRecord) {
  encode_stripe(100);
  for (size_t offset = 0; offset < record.size(); ++offset) {
    std::string flipped = record;
    flipped[offset] ^= 1;
    for (const std::string& damaged : {flipped, record.substr(0, offset)}) {
      const auto decoder = StripeDecoder::decode_record(damaged);
      EXPECT_FALSE(decoder && decoder->is_parity_intact()) << offset;
    }
  }
}

}  // namespace
}  // namespace walshift::storage
