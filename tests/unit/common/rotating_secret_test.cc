#include "common/rotating_secret.h"

#include <gtest/gtest.h>

namespace walshift {
namespace {

using Values = std::vector<std::string>;

TEST(RotatingSecretTest, CopiesAcceptARemovedValueOnlyDuringTheGracePeriod) {
  RotatingSecret secret("old");
  const RotatingSecret copy = secret;
  secret.replace_values({"new", "old"});
  EXPECT_EQ(copy.list_values(1h), (Values{"new", "old"}));
  secret.replace_values({"new"});
  EXPECT_EQ(copy.list_values(), Values{"new"});
  EXPECT_EQ(copy.list_values(1h), (Values{"new", "old"}));
}

}  // namespace
}  // namespace walshift
