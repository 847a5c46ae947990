#include "replication/channel.h"

#include <gtest/gtest.h>

#include <future>

#include "common/bytes.h"
#include "common/crypto.h"
#include "runtime/certificate.h"
#include "tests/unit/common/test_support.h"

namespace walshift::replication {
namespace {

class ChannelTest : public testing::Test {
 protected:
  ChannelTest() {
    const std::string peer_address = runtime::format_address(address);
    server_options = {1, {{1, "node1", peer_address}, {2, "node2", peer_address}}, 7, "secret"};
    client_options = server_options;
    client_options.node_id = 2;
  }

  // Returns the SQLSTATE with which the server's handshake and first read end.
  SqlState run_handshake(const std::function<void()>& run_client) {
    std::promise<SqlState> server_state;
    loop.spawn([&] {
      server_state.set_value(capture_sql_state([&] {
        Channel channel = Channel::accept(listener.accept(loop), server_options, 11);
        EXPECT_EQ(channel.get_peer_incarnation(), 22);
        negotiated_version = channel.get_version();
        EXPECT_EQ(channel.read_frame(10s), "header body");
      }));
    });
    loop.spawn([&] { capture_sql_state(run_client); });
    const SqlState state = server_state.get_future().get();
    loop.stop();
    return state;
  }

  SqlState connect_as_member() {
    return run_handshake([&] {
      Channel::connect(loop, client_options, 22, 1, ChannelPurpose::kControl)
          .write_frame("header ", "body", 10s);
    });
  }

  SqlState send_raw_bytes(std::string_view bytes) {
    return run_handshake([&] {
      runtime::Socket socket = runtime::Socket::connect(loop, address, kNoDeadline);
      socket.write_all(bytes);
      runtime::sleep_for(1h);
    });
  }

  SqlState connect_with_version(FormatVersion version, FormatVersion cluster_version) {
    return run_handshake([&] {
      std::string hello = "WALSHIFT";
      ByteWriter writer(hello);
      writer.write_fixed(cluster_version);
      writer.write_fixed(client_options.system_identifier);
      writer.write_fixed(client_options.node_id);
      writer.write_fixed(server_options.node_id);
      writer.write_fixed(Incarnation{22});
      writer.write_fixed(ChannelPurpose::kControl);
      hello.append(32, 'n');
      if (version != kFormatVersion1) {
        writer.write_fixed(version);
      }
      std::string frames;
      append_frame(frames, hello);
      runtime::Socket socket = runtime::Socket::connect(loop, address, kNoDeadline);
      socket.write_all(std::exchange(frames, {}));
      std::string reply(256, 0);
      reply.resize(socket.read_some(reply, kNoDeadline));
      append_frame(frames, compute_hmac_sha256("secret", "client" + hello + reply.substr(4)));
      append_frame(frames, "header body");
      socket.write_all(frames);
      runtime::sleep_for(1h);
    });
  }

  FormatVersion negotiated_version = 0;
  runtime::EventLoop loop{"test"};
  runtime::Listener listener{loop, {"127.0.0.1", 0}};
  const runtime::Address address{"127.0.0.1", listener.get_port()};
  Options server_options;
  Options client_options;
};

TEST_F(ChannelTest, AcceptsAMember) {
  EXPECT_EQ(connect_as_member(), sql_state::kSuccessfulCompletion);
}

TEST_F(ChannelTest, NegotiatesTheNewestVersionWithAMemberThatLacksTheClusterVersion) {
  server_options.get_cluster_version = [] { return kNewestFormatVersion; };
  EXPECT_EQ(connect_as_member(), sql_state::kSuccessfulCompletion);
  EXPECT_EQ(negotiated_version, kNewestFormatVersion);
}

TEST_F(ChannelTest, AcceptsThePreviousRelease) {
  EXPECT_EQ(connect_with_version(kFormatVersion3, kFormatVersion3),
            sql_state::kSuccessfulCompletion);
  EXPECT_EQ(negotiated_version, kFormatVersion3);
}

TEST_F(ChannelTest, RefusesVersion1) {
  EXPECT_EQ(connect_with_version(kFormatVersion1, kFormatVersion1), sql_state::kProtocolViolation);
}

TEST_F(ChannelTest, RefusesVersion2) {
  EXPECT_EQ(connect_with_version(kFormatVersion2, kFormatVersion2), sql_state::kProtocolViolation);
}

TEST_F(ChannelTest, RefusesThePreviousReleaseDuringItsOwnUpgrade) {
  EXPECT_EQ(connect_with_version(kFormatVersion3, kFormatVersion2), sql_state::kProtocolViolation);
}

TEST_F(ChannelTest, RefusesAVersionBelowTheClusterVersion) {
  server_options.get_cluster_version = [] { return kFormatVersion4; };
  EXPECT_EQ(connect_with_version(kFormatVersion3, kFormatVersion3), sql_state::kProtocolViolation);
}

TEST_F(ChannelTest, SendsNothingOnceTheClusterVersionExceedsItsOwn) {
  FormatVersion cluster_version = kNewestFormatVersion;
  client_options.get_cluster_version = [&] { return cluster_version; };
  const SqlState state = run_handshake([&] {
    Channel channel = Channel::connect(loop, client_options, 22, 1, ChannelPurpose::kControl);
    ++cluster_version;
    channel.write_frame("header ", "body", 10s);
  });
  EXPECT_EQ(state, sql_state::kConnectionFailure);
}

class TlsChannelTest : public ChannelTest {
 protected:
  TlsChannelTest() {
    for (const char* name : {"own", "other"}) {
      runtime::generate_certificate_directory(root / name, name, {"127.0.0.1"});
    }
    server_options.tls = runtime::load_certificate_directory(root / "own");
  }

  // Returns a context with the certificate `name` that trusts the authority `authority_name`.
  std::shared_ptr<const runtime::TlsContext> load_context(const char* name,
                                                          const char* authority_name) {
    write_file_atomically(runtime::get_authority_path(root / name),
                          read_file(runtime::get_authority_path(root / authority_name)));
    return runtime::load_certificate_directory(root / name);
  }

  const TemporaryDirectory directory;
  const Path root = directory.get_path();
};

TEST_F(TlsChannelTest, AcceptsAMember) {
  client_options.tls = server_options.tls;
  EXPECT_EQ(connect_as_member(), sql_state::kSuccessfulCompletion);
}

TEST_F(TlsChannelTest, AcceptsBothCertificatesDuringAKeyReplacement) {
  const std::string authorities = read_file(runtime::get_authority_path(root / "own")) +
                                  read_file(runtime::get_authority_path(root / "other"));
  for (const char* name : {"own", "other"}) {
    write_file_atomically(runtime::get_authority_path(root / name), authorities);
  }
  server_options.tls = runtime::load_certificate_directory(root / "own");
  client_options.tls = runtime::load_certificate_directory(root / "other");
  EXPECT_EQ(connect_as_member(), sql_state::kSuccessfulCompletion);
}

TEST_F(TlsChannelTest, RefusesAPeerWithoutTls) {
  EXPECT_EQ(connect_as_member(), sql_state::kProtocolViolation);
}

TEST_F(TlsChannelTest, RefusesAPeerWithoutACertificate) {
  const auto context = std::make_shared<runtime::TlsContext>();
  context->load_authorities(runtime::get_authority_path(root / "own"));
  client_options.tls = context;
  EXPECT_EQ(connect_as_member(), sql_state::kProtocolViolation);
}

TEST_F(TlsChannelTest, RefusesAnUntrustedCertificate) {
  client_options.tls = load_context("other", "own");
  EXPECT_EQ(connect_as_member(), sql_state::kProtocolViolation);
}

TEST_F(TlsChannelTest, DisconnectsFromAnUntrustedServer) {
  client_options.tls = load_context("own", "other");
  EXPECT_EQ(connect_as_member(), sql_state::kConnectionFailure);
}

TEST_F(ChannelTest, RefusesAnotherSecret) {
  client_options.peer_secret = "other";
  EXPECT_EQ(connect_as_member(), sql_state::kInvalidAuthorizationSpecification);
}

TEST_F(ChannelTest, RefusesAnotherCluster) {
  client_options.system_identifier = 8;
  EXPECT_EQ(connect_as_member(), sql_state::kInvalidAuthorizationSpecification);
}

TEST_F(ChannelTest, AcceptsAMemberThatWasAddedLater) {
  client_options.node_id = 3;
  EXPECT_EQ(connect_as_member(), sql_state::kSuccessfulCompletion);
}

TEST_F(ChannelTest, RefusesAnotherProtocol) {
  EXPECT_EQ(send_raw_bytes("GET / HTTP/1.1\r\n\r\n"), sql_state::kProtocolViolation);
}

TEST_F(ChannelTest, ClosesAStalledHandshake) {
  server_options.election_timeout = 50ms;
  EXPECT_EQ(send_raw_bytes("x"), sql_state::kConnectionFailure);
}

}  // namespace
}  // namespace walshift::replication
