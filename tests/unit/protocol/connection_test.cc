#include "protocol/connection.h"

#include <gtest/gtest.h>

#include <future>

#include "protocol/handshake.h"
#include "tests/unit/common/test_support.h"

namespace walshift::protocol {
namespace {

using namespace std::string_literals;

// Runs `body` in a coroutine, with both ends of a loopback connection.
void run_with_connection(const std::function<void(runtime::Socket&, Connection&)>& body) {
  std::promise<void> completion;
  runtime::EventLoop loop("test");
  loop.spawn([&] {
    runtime::Listener listener(loop, {"127.0.0.1", 0});
    runtime::Socket client =
        runtime::Socket::connect(loop, {"127.0.0.1", listener.get_port()}, kNoDeadline);
    Connection connection(listener.accept(loop));
    EXPECT_NO_THROW(body(client, connection));
    completion.set_value();
  });
  completion.get_future().wait();
}

TEST(MessageWriterTest, RemovesPartialMessageOnException) {
  std::string output = "earlier";
  capture_sql_state([&] {
    MessageWriter writer(output, BackendType::kDataRow);
    writer.write_field([](std::string&) { throw_unsupported("type"); });
  });
  EXPECT_EQ(output, "earlier");
}

TEST(ConnectionTest, ReassemblesSplitMessages) {
  run_with_connection([](runtime::Socket& client, Connection& connection) {
    client.write_all("Q\0\0\0\7a"s);
    EXPECT_FALSE(connection.read_message(make_deadline(5ms)));
    client.write_all("bcS\0\0\0\4"s);
    EXPECT_EQ(connection.read_message()->body, "abc");
    EXPECT_EQ(connection.read_message()->type, FrontendType::kSync);
    EXPECT_FALSE(connection.try_read_message());
    client.shut_down();
    EXPECT_EQ(capture_sql_state([&] { connection.read_message(); }), sql_state::kConnectionFailure);
  });
}

TEST(ConnectionTest, RefusesInvalidLengthBeforeBodyArrives) {
  for (const std::string& header : {"Q\0\0\0\3"s, "Q\0\1\0\0"s, "Q\xFF\xFF\xFF\xFF"s}) {
    run_with_connection([&](runtime::Socket& client, Connection& connection) {
      client.write_all(header);
      EXPECT_EQ(capture_sql_state([&] { connection.read_message(); }),
                sql_state::kProtocolViolation);
    });
  }
}

TEST(HandshakeTest, DeclinesSslAndNegotiatesMinorVersion) {
  run_with_connection([](runtime::Socket& client, Connection& connection) {
    client.write_all("\0\0\0\x08\x04\xD2\x16\x2F"s + "\0\0\0\x10\0\3\0\3user\0u\0\0"s);
    const auto request =
        std::get<StartupRequest>(read_first_request(connection, nullptr, kNoDeadline));
    EXPECT_EQ(request.parameters.at("user"), "u");
    char response = 0;
    client.read_some({&response, 1});
    EXPECT_EQ(response, 'N');
    EXPECT_EQ(connection.get_output(), "v\0\0\0\x0C\0\3\0\2\0\0\0\0"s);
  });
}

TEST(HandshakeTest, TimesOutStalledClient) {
  run_with_connection([](runtime::Socket&, Connection& connection) {
    EXPECT_EQ(
        capture_sql_state([&] { read_first_request(connection, nullptr, make_deadline(5ms)); }),
        sql_state::kConnectionFailure);
  });
}

}  // namespace
}  // namespace walshift::protocol
