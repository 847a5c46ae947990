#include "runtime/socket.h"

#include <gtest/gtest.h>

#include <array>

#include "tests/unit/common/test_support.h"

namespace walshift::runtime {
namespace {

void run_with_connection(const std::function<void(Socket& client, Socket& server)>& function) {
  run_concurrently(1, [&](EventLoop& loop, size_t) {
    Listener listener(loop, {"127.0.0.1", 0});
    Socket client = Socket::connect(loop, {"127.0.0.1", listener.get_port()}, kNoDeadline);
    Socket server = listener.accept(loop);
    function(client, server);
  });
}

TEST(Address, ParsesHostAndPort) {
  EXPECT_EQ(format_address(parse_address("[::1]:5440")), "[::1]:5440");
  EXPECT_EQ(parse_address("orders.example:80").host, "orders.example");
  for (const char* text : {"", "host", ":1", "host:", "host:65536", "host:1x"}) {
    EXPECT_THROW(parse_address(text), Error) << text;
  }
}

TEST(Socket, ReadsAfterATimeoutAndSeesTheEnd) {
  run_with_connection([](Socket& client, Socket& server) {
    std::array<char, 16> buffer{};
    EXPECT_EQ(server.try_read(buffer), std::nullopt);
    EXPECT_FALSE(server.wait_readable(make_deadline(1ms)));
    EXPECT_THROW(server.read_some(buffer, make_deadline(1ms)), Error);

    client.write_all("order");
    EXPECT_EQ(std::string_view(buffer.data(), server.read_some(buffer)), "order");
    client.shut_down();
    EXPECT_EQ(server.read_some(buffer), 0U);
    EXPECT_TRUE(server.is_closed_by_peer());
  });
}

TEST(Socket, WriteTimesOutWhenThePeerDoesNotRead) {
  run_with_connection([](Socket& client, Socket&) {
    const std::string bytes(size_t{1} << 20, 'x');
    const auto write_forever = [&] {
      while (true) {
        client.write_all(bytes, make_deadline(20ms));
      }
    };
    EXPECT_EQ(capture_sql_state(write_forever), sql_state::kConnectionFailure);
  });
}

TEST(Listener, ReportsAPortInUse) {
  EventLoop loop("test");
  const Listener listener(loop, {"127.0.0.1", 0});
  EXPECT_EQ(capture_sql_state([&] { Listener(loop, {"127.0.0.1", listener.get_port()}); }),
            sql_state::kObjectInUse);
}

}  // namespace
}  // namespace walshift::runtime
