// A server with Walshift's event loop, message framing and links for gateways, and nothing else: no
// authentication, SQL, WAL or replication. Every statement returns one constant row, so pgbench's
// rate against it bounds what Walshift can reach with the same clients on the same machine.

#include <fmt/format.h>

#include <array>
#include <csignal>

#include "common/core_count.h"
#include "gateway/link.h"
#include "gateway/link_stream.h"
#include "gateway/messages.h"
#include "protocol/backend_messages.h"
#include "protocol/handshake.h"
#include "runtime/certificate.h"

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

void send_ready_for_query(protocol::Connection& connection, bool is_relayed) {
  write_ready_for_query(connection.get_output(), protocol::TransactionStatus::kIdle);
  if (is_relayed) {  // The gateway keeps all input after the last point.
    gateway::write_resume_point(connection.get_output(),
                                {.input_offset = connection.get_input_offset(), .is_pinned = true});
  }
  connection.flush();
}

void serve_session(protocol::Connection& connection, bool is_relayed) {
  std::string& output = connection.get_output();
  protocol::MessageWriter(output, BackendType::kAuthentication).write_big_endian<int32_t>(0);
  protocol::write_parameter_status(output, "server_version", "18.0");
  send_ready_for_query(connection, is_relayed);
  while (true) {
    switch (connection.read_message()->type) {
      case FrontendType::kQuery:
        write_description(output);
        write_result(output);
        [[fallthrough]];
      case FrontendType::kSync:
        send_ready_for_query(connection, is_relayed);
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

// `tls` is for links, and may be null.
void start_client(runtime::EventLoop& loop, std::shared_ptr<runtime::Transport> transport,
                  const runtime::TlsContext* tls, bool is_relayed) {
  loop.spawn([&loop, transport = std::move(transport), tls, is_relayed] {
    if (is_relayed) {
      static_cast<gateway::LinkStream&>(*transport).bind_to_current_task();
    }
    try {
      protocol::Connection connection(transport);
      const auto request = read_first_request(connection, /*tls=*/nullptr, kNoDeadline);
      const auto* link_request = std::get_if<protocol::LinkRequest>(&request);
      if (link_request == nullptr) {
        return serve_session(connection, is_relayed);
      }
      accept_link(connection, *link_request, tls, kNoDeadline);
      const auto accept_stream = [&](std::shared_ptr<gateway::LinkStream> stream) {
        start_client(loop, std::move(stream), tls, /*is_relayed=*/true);
      };
      const auto make_status = [&] {
        return gateway::encode_status({.system_identifier = 1, .writable_term = 1},
                                      link_request->version);
      };
      std::make_shared<gateway::Link>(transport->get_peer_address(), link_request->version)
          ->run(connection, {accept_stream, make_status});
    } catch (Error& error) {
      throw std::move(error).mark_fatal();  // Ends only this coroutine.
    }
  });
}

// Prints the port, which the kernel selects by default.
void accept_clients(runtime::EventLoop& loop, runtime::Listener& listener,
                    const runtime::TlsContext* tls) {
  fmt::print("{}\n", listener.get_port());
  std::fflush(stdout);
  while (true) {
    start_client(loop, std::make_shared<runtime::Socket>(listener.accept(loop)), tls,
                 /*is_relayed=*/false);
  }
}

}  // namespace
}  // namespace walshift

// usage: ceiling_server [HOST:PORT [CERTIFICATE_DIRECTORY]]
int main(int argument_count, char** arguments) try {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);

  const auto tls =
      walshift::runtime::load_certificate_directory(argument_count > 2 ? arguments[2] : "");
  walshift::runtime::EventLoop loop("session");
  loop.set_max_thread_count(walshift::get_core_count());
  walshift::runtime::Listener listener(
      loop, walshift::runtime::parse_address(argument_count > 1 ? arguments[1] : "127.0.0.1:0"));
  loop.spawn([&] { walshift::accept_clients(loop, listener, tls ? &*tls : nullptr); });
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  loop.stop();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
