#include "server/relay/token_authority.h"

#include <gtest/gtest.h>

#include "gateway/link_stream.h"
#include "tests/unit/common/test_support.h"

namespace walshift::server {
namespace {

class TokenAuthorityTest : public testing::Test {
 protected:
  SqlState resume_session(const std::string& token) {
    attachment.reset();
    return capture_sql_state(
        [&] { attachment.emplace(authority, authority.verify_token(token), *stream); });
  }

  TokenAuthority authority{"secret", 1};
  const std::shared_ptr<gateway::LinkStream> stream =
      std::make_shared<gateway::Link>(runtime::Address())->open_stream();
  std::optional<TokenAuthority::Attachment> attachment{
      std::in_place, authority, SessionIdentity{.session_id = 7, .user_oid = 20}, *stream};
};

TEST_F(TokenAuthorityTest, RefusesAnExpiredToken) {
  const WallTime issue_time = get_wall_time() - TokenAuthority::kTokenLifetime / 1us;
  const std::string expired_token = attachment->issue_token(1, issue_time - 1);
  const std::string valid_token = attachment->issue_token(1, issue_time + 1min / 1us);
  EXPECT_EQ(resume_session(expired_token), "28000");
  ASSERT_EQ(resume_session(valid_token), "00000");
  EXPECT_EQ(attachment->get_identity().user_oid, 20U);
}

TEST_F(TokenAuthorityTest, RefusesARevokedToken) {
  const std::string token = attachment->issue_token(1);
  attachment->revoke_tokens();
  EXPECT_EQ(resume_session(token), "28000");
}

TEST_F(TokenAuthorityTest, OnlyMembersOfTheSameClusterAcceptAToken) {
  const std::string token = attachment->issue_token(1);
  EXPECT_EQ(TokenAuthority("secret", 1).verify_token(token).session_id, 7U);
  EXPECT_EQ(capture_sql_state([&] { TokenAuthority("secret", 2).verify_token(token); }), "28000");
  EXPECT_EQ(capture_sql_state([&] { TokenAuthority("other", 1).verify_token(token); }), "28000");
  EXPECT_EQ(resume_session(""), "28000");
}

}  // namespace
}  // namespace walshift::server
