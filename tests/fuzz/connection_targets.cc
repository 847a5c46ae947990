// Parsers that read from a socket. Both ends of each connection are in this process.

#include <absl/strings/str_split.h>
#include <netinet/in.h>
#include <unistd.h>

#include <future>

#include "gateway/link_stream.h"
#include "gateway/output_filter.h"
#include "node/node.h"
#include "node/slot_lag.h"
#include "protocol/handshake.h"
#include "replication/channel.h"
#include "server/query_processor.h"
#include "server/relay/relay_service.h"
#include "server/relay/session_state.h"
#include "server/session/node_settings.h"
#include "server/session/session.h"
#include "server/session/time_accounting.h"
#include "server/subscription/service.h"
#include "sql/access/privileges.h"
#include "sql/system/system_catalog.h"
#include "tests/fuzz/target.h"
#include "tests/unit/common/test_support.h"

namespace walshift::fuzz {
namespace {

using namespace std::string_literals;

// Runs `serve` in a coroutine, on a socket that delivers `input` and discards all output.
void serve_input(std::string_view input, const std::function<void(runtime::Socket)>& serve) {
  static runtime::EventLoop loop("fuzz");
  static runtime::Listener listener(loop, {"127.0.0.1", 0});
  const auto task =
      std::make_shared<std::packaged_task<void()>>([&] { serve(listener.accept(loop)); });
  std::future<void> result = task->get_future();
  const int client = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(listener.get_port()), {htonl(INADDR_LOOPBACK)}};
  // libFuzzer's timer interrupts system calls. An interrupted connect continues by itself.
  if (connect(client, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
      errno != EINTR) {
    log_fatal("connect failed with errno {}", errno);
  }
  TEMP_FAILURE_RETRY(send(client, input.data(), input.size(), MSG_NOSIGNAL));
  shutdown(client, SHUT_WR);
  loop.spawn([task] { (*task)(); });
  std::array<char, 4096> output;
  while (TEMP_FAILURE_RETRY(read(client, output.data(), output.size())) > 0) {
  }
  close(client);
  result.get();
}

std::string add_length(std::string_view body) {
  std::string frame;
  ByteWriter(frame).write_big_endian<uint32_t>(body.size() + sizeof(uint32_t));
  return frame.append(body);
}

// A node with one table, whose sessions have an unprivileged role and a statement timeout.
class Server {
 public:
  Server() {
    node_.start();
    while (node_.get_writable_term() == 0) {
      std::this_thread::sleep_for(10ms);
    }
    run_session(
        "QCREATE ROLE client; CREATE TABLE t (a int PRIMARY KEY CHECK (a BETWEEN 0 AND 99),"
        " b varchar(20), c numeric[]); GRANT ALL ON t TO client\0"s);
    user_oid_ = sql::find_role(*node_.get_database().get_catalog(), "client")->oid;
  }

  // As in run_server, the loop's coroutines must end before the service that they use.
  ~Server() { relay_loop_.stop(); }

  // `input` has messages without their lengths, which mutation would break, separated by "`".
  void run_session(std::string_view input, const gateway::SessionState& state = {}) {
    std::string messages;
    for (const absl::string_view message :
         absl::StrSplit(std::string(input) + "`X", '`', absl::SkipEmpty())) {
      messages += message[0] + add_length({message.data() + 1, message.size() - 1});
    }
    serve_input(messages, [&](runtime::Socket socket) {
      protocol::Connection connection(std::move(socket));
      server::Session session(
          context_, connection,
          {.settings = settings_.get_snapshot()->values, .user_oid = user_oid_});
      server::import_state(session, state);
      if (user_oid_ != sql::kInitialRoleOid) {
        session.get_settings().set_default(server::Setting::kStatementTimeout, "500ms");
        session.apply_settings();
      }
      server::process_queries(session);
    });
  }

 private:
  Path write_configuration() const {
    const Path& directory = directory_.get_path();
    write_file_atomically(directory / "secret", "secret");
    // Nothing listens on or connects to these addresses.
    const std::string address = "127.0.0.1:1";
    write_file_atomically(directory / "walshift.toml",
                          server::format_configuration({.cluster_name = "fuzz",
                                                        .node_name = "node1",
                                                        .system_identifier = 1,
                                                        .data_directory = "data",
                                                        .listen_address = address,
                                                        .http_address = address,
                                                        .password_file = "secret",
                                                        .peer_secret_file = "secret",
                                                        .members = {{1, "node1", address}}}));
    return directory / "walshift.toml";
  }

  static std::string find_free_address() {
    runtime::EventLoop loop("probe");
    return fmt::format("127.0.0.1:{}", runtime::Listener(loop, {"127.0.0.1", 0}).get_port());
  }

  const TemporaryDirectory directory_;
  server::SettingService settings_{write_configuration()};
  server::SessionRegistry sessions_;
  node::Node node_{{.directory = directory_.get_path() / "data",
                    .replication = {1, {{1, "node1", find_free_address()}}, 1, "secret"},
                    .on_writable_term_changed = [] {}}};
  sql::Engine engine_;
  server::TimeAccounting accounting_;
  runtime::EventLoop relay_loop_{"relay"};
  server::RelayService relay_{settings_, node_, sessions_, relay_loop_};
  server::SubscriptionService subscriptions_{node_, settings_};
  transaction::LockTable standby_locks_;
  node::SlotLagMeter slot_lag_meter_{node_.get_wal()};
  const server::ServerContext context_{settings_.get_configuration(),
                                       node_,
                                       engine_,
                                       sessions_,
                                       settings_,
                                       accounting_,
                                       relay_,
                                       subscriptions_,
                                       standby_locks_,
                                       slot_lag_meter_};
  Oid user_oid_ = sql::kInitialRoleOid;
};

Server& get_server() {
  static Server server;
  return server;
}

void run_session(std::string_view input) { get_server().run_session(input); }

// The first byte is the key. A restored unnamed statement is then executed.
void restore_session(std::string_view input) {
  const std::string key(input.substr(0, 1));
  get_server().run_session("B\0\0\0\0\0\0\0\0`E\0\0\0\0\0`S"s,
                           {{key, std::string(input.substr(key.size()))}});
}

void run_link(std::string_view input) {
  serve_input(input, [](runtime::Socket socket) {
    protocol::Connection connection(std::move(socket));
    std::vector<std::shared_ptr<gateway::LinkStream>> streams;
    const auto accept_stream = [&](std::shared_ptr<gateway::LinkStream> stream) {
      streams.emplace_back(std::move(stream))->try_write("output");
    };
    std::make_shared<gateway::Link>(runtime::Address())
        ->run(connection,
              {.accept_stream = accept_stream, .handle_status = gateway::decode_status});
  });
}

// The result must not depend on how the network splits the input.
void filter_relay_output(std::string_view input) {
  const auto filter_in_parts = [input](size_t part_size) {
    gateway::OutputFilter filter;
    std::string output;
    for (size_t offset = 0; offset < input.size(); offset += part_size) {
      filter.get_input() += input.substr(offset, part_size);
      filter.filter_input(output, [&](protocol::BackendType type, std::string_view body) {
        if (type == protocol::BackendType::kResumePoint) {
          write_resume_point(output, gateway::decode_resume_point(body));
        }
      });
    }
    return std::pair(output, filter.get_progress());
  };
  WALSHIFT_CHECK(filter_in_parts(input.size()) == filter_in_parts(3));
}

void run_client_handshake(std::string_view input) {
  serve_input(input, [](runtime::Socket socket) {
    static const ScramVerifier verifier = make_scram_verifier("password", "salt");
    protocol::Connection connection(std::move(socket));
    protocol::read_first_request(connection, /*tls=*/nullptr, kNoDeadline);
    WALSHIFT_CHECK(!protocol::authenticate_client(connection, verifier, true, kNoDeadline));
  });
}

void run_peer_handshake(std::string_view input) {
  serve_input(input, [](runtime::Socket socket) {
    replication::Channel::accept(std::move(socket), {.node_id = 1, .peer_secret = "secret"}, 1);
    log_fatal("accepted a peer that does not know the secret");
  });
}

}  // namespace

void add_connection_targets(Targets& targets) {
  targets["client_handshake"] = {
      run_client_handshake,
      {add_length("\4\322\26\57") + add_length("\0\3\0\2user\0a\0_pq_.b\0c\0\0"s) + "p" +
       add_length("SCRAM-SHA-256\0\0\0\0\11n,,n=,r=a"s) + "p" +
       add_length("c=biws,r=a,p=" + std::string(43, 'A') + "=")}};
  targets["relay_link"] = {
      run_link,
      {"o" + add_length("\1") + "d" + add_length("\1input") + "c" + add_length("\1\6") + "w" +
       add_length("\1\1") + "s" + add_length('\0' + gateway::encode_status({1, 2, 3, {"a:1"}})) +
       "x" + add_length("\1")}};
  std::string relay_output = "D" + add_length("row") + "#" + add_length("token");
  write_resume_point(relay_output, gateway::ResumePoint{.input_offset = 5, .state = {{"q", "1"}}});
  targets["relay_output"] = {filter_relay_output, {relay_output}};
  targets["session_state"] = {
      restore_session,
      {"s\4role\1\4none\3a.b\0\1c"s, "q\5\5\7", "p\0\5BEGIN"s, "p\1checksum\3UTC\7TABLE t"}};
  targets["peer_handshake"] = {run_peer_handshake,
                               {"\100\0\0\0WALSHIFT\1"s + std::string(100, '\0')}};
  targets["client_session"] = {
      run_session,
      {"Ps\0SELECT $1, * FROM t\0\0\1\0\0\0\27`DSs\0`Bp\0s\0\0\1\0\1\0\1\0\0\0\4abcd\0\1\0\1`DPp\0"
       "`Ep\0\0\0\0\1`H`Ep\0\0\0\0\0`CPp\0`CSs\0`S"s,
       "P\0UPDATE t SET c = $1 RETURNING *\0\0\0`B\0\0\0\0\0\1\0\0\0\3{1}\0\0`E\0\0\0\0\0`S"s,
       "QBEGIN; COPY t FROM STDIN (FORMAT csv)\0`d7,a,`d{1}\n`c`QCOPY t TO STDOUT BINARY\0"s,
       "QCOPY t (a) FROM STDIN\0`d8\n`fstop\0`QINSERT INTO t VALUES (1), (2)\0"s,
       "QBEGIN; SAVEPOINT s; DECLARE c CURSOR FOR TABLE t; FETCH c; ROLLBACK TO s\0`Ec\0\0\0\0\0`S"s,
       "QPREPARE s (int) AS SELECT $1; EXECUTE s (1); SET TIME ZONE 'UTC'; DISCARD ALL\0`F"s}};
  targets["sql_statement"] = {
      [](std::string_view input) { run_session('Q' + std::string(input) + '\0'); },
      read_sample_queries()};
}

}  // namespace walshift::fuzz
