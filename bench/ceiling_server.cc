// A server with Walshift's event loop and message framing, and nothing else: no authentication,
// SQL, WAL or replication. Every statement returns one constant row, so pgbench's rate against it
// bounds what Walshift can reach with the same clients on the same machine.

#include <fmt/format.h>

#include <array>
#include <csignal>

#include "common/core_count.h"
#include "protocol/backend_messages.h"
#include "protocol/handshake.h"

namespace walshift {
namespace {

using protocol::BackendType;
using protocol::FrontendType;

void write_description(std::string& output) {
  constexpr Oid kInt8Oid = 20;
  // sql/place_order.sql reads this column with \gset.
  protocol::write_row_description(output,
                                  std::array{protocol::FieldDescription{"order_id", kInt8Oid}});
}

void write_result(std::string& output) {
  protocol::write_text_row(output, std::array{std::optional<std::string>("1")});
  protocol::write_command_complete(output, "SELECT 1");
}

void send_ready_for_query(protocol::Connection& connection) {
  write_ready_for_query(connection.get_output(), protocol::TransactionStatus::kIdle);
  connection.flush();
}

void serve_client(runtime::Socket socket) {
  protocol::Connection connection(std::move(socket));
  std::string& output = connection.get_output();
  read_first_request(connection, /*tls=*/nullptr, kNoDeadline);
  protocol::MessageWriter(output, BackendType::kAuthentication).write_big_endian<int32_t>(0);
  protocol::write_parameter_status(output, "server_version", "18.0");
  send_ready_for_query(connection);
  while (true) {
    switch (connection.read_message()->type) {
      case FrontendType::kQuery:
        write_description(output);
        write_result(output);
        [[fallthrough]];
      case FrontendType::kSync:
        send_ready_for_query(connection);
        break;
      case FrontendType::kParse:
        write_empty_message(output, BackendType::kParseComplete);
        break;
      case FrontendType::kBind:
        write_empty_message(output, BackendType::kBindComplete);
        break;
      case FrontendType::kDescribe:
        write_description(output);
        break;
      case FrontendType::kExecute:
        write_result(output);
        break;
      default:
        return;
    }
  }
}

// Prints the port, which the kernel selects by default.
void accept_clients(runtime::EventLoop& loop, runtime::Listener& listener) {
  fmt::print("{}\n", listener.get_port());
  std::fflush(stdout);
  while (true) {
    loop.spawn([socket = std::make_shared<runtime::Socket>(listener.accept(loop))] {
      try {
        serve_client(std::move(*socket));
      } catch (Error& error) {
        throw std::move(error).mark_fatal();  // Ends only this coroutine.
      }
    });
  }
}

}  // namespace
}  // namespace walshift

// usage: ceiling_server [HOST:PORT]
int main(int argument_count, char** arguments) try {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);

  walshift::runtime::EventLoop loop("session");
  loop.set_max_thread_count(walshift::get_core_count());
  walshift::runtime::Listener listener(
      loop, walshift::runtime::parse_address(argument_count > 1 ? arguments[1] : "127.0.0.1:0"));
  loop.spawn([&] { walshift::accept_clients(loop, listener); });
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  loop.stop();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
