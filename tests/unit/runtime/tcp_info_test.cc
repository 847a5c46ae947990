#include "runtime/tcp_info.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <string>

namespace walshift::runtime {
namespace {

TEST(TcpInfo, CountsAPartlyReadSegmentAsStalledInput) {
  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  const int client = ::socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in endpoint{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&endpoint);
  socklen_t address_size = sizeof(endpoint);
  ASSERT_EQ(::bind(listener, address, address_size), 0);
  ASSERT_EQ(::listen(listener, 1), 0);
  ASSERT_EQ(::getsockname(listener, address, &address_size), 0);
  ASSERT_EQ(::connect(client, address, address_size), 0);
  const int server = ::accept(listener, nullptr, nullptr);

  std::string segment(30'000, 'x');
  const auto size = static_cast<ssize_t>(segment.size());
  ASSERT_EQ(::send(client, segment.data(), size, 0), size);
  ASSERT_EQ(::recv(server, segment.data(), size - 1, MSG_WAITALL), size - 1);
  EXPECT_TRUE(is_tcp_input_stalled(server, 0s));
  EXPECT_FALSE(is_tcp_input_stalled(server, 1h));
  ASSERT_EQ(::recv(server, segment.data(), 1, 0), 1);
  EXPECT_FALSE(is_tcp_input_stalled(server, 0s));

  for (const int descriptor : {server, client, listener}) {
    ::close(descriptor);
  }
}

}  // namespace
}  // namespace walshift::runtime
