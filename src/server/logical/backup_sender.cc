#include "server/logical/backup_sender.h"

#include "common/checksum.h"
#include "node/backup_label.h"
#include "node/node.h"
#include "protocol/backend_messages.h"
#include "replication/checked_frame.h"
#include "replication/parallel_seed.h"
#include "server/session/session.h"

namespace walshift::server {
namespace {

using protocol::BackendType;

// A client that has stopped must not retain WAL forever.
constexpr Duration kBackupIdleTimeout = 60s;

template <typename AppendBody>
void write_copy_data(protocol::Connection& connection, const AppendBody& append_body) {
  runtime::check_interrupts();
  {
    protocol::MessageWriter message(connection.get_output(), BackendType::kCopyData);
    append_body(connection.get_output());
  }
  connection.flush(make_deadline(kBackupIdleTimeout));
}

std::string_view read_checked_frame(protocol::Connection& connection) {
  const auto message =
      connection.read_message(make_deadline(kBackupIdleTimeout), runtime::Interrupts::kAll);
  if (!message || message->type != protocol::FrontendType::kCopyData) {
    throw Error(sql_state::kConnectionFailure, "the client has {} the backup",
                message ? "abandoned" : "stopped requesting")
        .mark_fatal();
  }
  return replication::decode_checked_frame(message->body);
}

replication::SeedTransport start_copy_both(protocol::Connection& connection) {
  protocol::write_copy_response(connection.get_output(), BackendType::kCopyBothResponse,
                                protocol::Format::kBinary, 0);
  connection.flush(make_deadline(kBackupIdleTimeout));
  return {[&connection] { return read_checked_frame(connection); },
          [&connection](std::string_view frame) {
            write_copy_data(connection, std::bind_front(replication::append_checked_frame, frame));
          }};
}

void send_whole_backup(Session& session, const ReplicationCommand& command) {
  node::Node& node = session.get_node();
  if (node.get_replicator().get_status().leadership.primary_id == kNoNode) {
    throw Error(sql_state::kCannotConnectNow,
                "cannot take a backup: this node has no primary, so it may lack commits")
        .with_hint("To save what it has, stop it and run walshift backup create --node-directory.");
  }
  // Applies a new record, and so every earlier one.
  node.get_slot_service().synchronize_slots();
  node.run_checkpoint();  // The backup then needs no older WAL.

  protocol::Connection& connection = session.get_connection();
  const auto edit_export = [&](const Path& export_directory) {
    node::label_backup(export_directory, command.known_fingerprints);
  };
  if (command.is_parallel) {
    replication::SeedTransport transport = start_copy_both(connection);
    transport.edit_export = edit_export;
    return node.get_replicator().send_backup(transport, /*is_parallel=*/true);
  }
  protocol::write_copy_response(connection.get_output(), BackendType::kCopyOutResponse,
                                protocol::Format::kBinary, 0);
  uint64_t checksum = 0;
  const auto write_frame = [&](std::string_view frame) {
    checksum = compute_checksum(frame, checksum);
    // The tag is needed because libpq discards an empty message.
    write_copy_data(connection, [&](std::string& output) { output.append("f").append(frame); });
  };
  node.get_replicator().send_backup({.write_frame = write_frame, .edit_export = edit_export},
                                    /*is_parallel=*/false);
  write_frame(std::to_string(checksum));
}

}  // namespace

void send_backup(Session& session, const ReplicationCommand& command) {
  protocol::Connection& connection = session.get_connection();
  if (command.export_id) {
    session.get_node().get_replicator().send_backup_files(
        *command.export_id, [&] { return start_copy_both(connection); });
  } else {
    send_whole_backup(session, command);
  }
  protocol::write_empty_message(connection.get_output(), BackendType::kCopyDone);
}

}  // namespace walshift::server
