#include "protocol/scram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"

namespace walshift::protocol {
namespace {

// The example exchange of RFC 7677, section 3.
const std::string kServerNonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
const std::string kNonce = "r=rOprNGfwEbeRWgbNEkqO" + kServerNonce;
const std::string kClientFirst = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
const std::string kProof = ",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

ScramVerifier make_verifier(std::string_view password) {
  std::string salt;
  absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt);
  return make_scram_verifier(password, salt);
}

TEST(ScramTest, MatchesRfcExample) {
  const ScramVerifier verifier = make_verifier("pencil");
  ScramExchange exchange(verifier, kServerNonce);
  EXPECT_EQ(exchange.answer_first_message(kClientFirst),
            kNonce + ",s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  EXPECT_EQ(exchange.answer_final_message("c=biws," + kNonce + kProof),
            "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(ScramTest, RejectsWrongPassword) {
  const ScramVerifier verifier = make_verifier("other");
  ScramExchange exchange(verifier, kServerNonce);
  exchange.answer_first_message(kClientFirst);
  EXPECT_EQ(exchange.answer_final_message("c=biws," + kNonce + kProof), std::nullopt);
}

TEST(ScramTest, RejectsDowngradeAndOtherCertificate) {
  const ScramVerifier verifier = make_verifier("pencil");
  ScramExchange unbound(verifier, kServerNonce, {"hash", false});
  EXPECT_EQ(capture_sql_state([&] { unbound.answer_first_message("y,,n=,r=a"); }),
            sql_state::kProtocolViolation);

  const std::string header = "p=tls-server-end-point,,";
  ScramExchange bound(verifier, kServerNonce, {"hash", true});
  bound.answer_first_message(header + kClientFirst.substr(3));
  const std::string message = "c=" + absl::Base64Escape(header + "other") + "," + kNonce + kProof;
  EXPECT_EQ(capture_sql_state([&] { bound.answer_final_message(message); }),
            sql_state::kProtocolViolation);
}

TEST(ScramTest, RejectsMalformedMessages) {
  const ScramVerifier verifier = make_verifier("pencil");
  for (const char* message :
       {"", "n", "n,,", "n,,n=user", "p=tls-unique,,n=,r=a", "n,a=x,n=,r=a"}) {
    EXPECT_EQ(capture_sql_state(
                  [&] { ScramExchange(verifier, kServerNonce).answer_first_message(message); }),
              sql_state::kProtocolViolation)
        << message;
  }
  for (const std::string& message : {"c=biws," + kNonce, "c=biws," + kNonce + ",p=AAAA",
                                     "c=eSws," + kNonce + kProof, "c=biws,r=other" + kProof}) {
    ScramExchange exchange(verifier, kServerNonce);
    exchange.answer_first_message(kClientFirst);
    EXPECT_EQ(capture_sql_state([&] { exchange.answer_final_message(message); }),
              sql_state::kProtocolViolation)
        << message;
  }
}

}  // namespace
}  // namespace walshift::protocol
