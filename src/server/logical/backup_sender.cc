#include "server/logical/backup_sender.h"

#include "common/checksum.h"
#include "node/backup_label.h"
#include "node/node.h"
#include "protocol/backend_messages.h"
#include "server/session/session.h"

namespace walshift::server {

// A client that stops reading must not retain WAL forever.
constexpr Duration kBackupWriteTimeout = 60s;

void send_backup(Session& session, const std::set<uint64_t>& known_fingerprints) {
  node::Node& node = session.get_node();
  if (node.get_replicator().get_status().leadership.primary_id == kNoNode) {
    throw Error(sql_state::kCannotConnectNow,
                "cannot take a backup: this node has no primary, so it may lack commits")
        .with_hint("To save what it has, stop it and run walshift backup create --node-directory.");
  }
  // Applies a new record, and so every earlier one.
  node.get_slot_service().synchronize_slots();
  node.checkpoint();  // The backup then needs no older WAL.

  protocol::Connection& connection = session.get_connection();
  protocol::write_copy_response(connection.get_output(), protocol::BackendType::kCopyOutResponse,
                                protocol::Format::kBinary, 0);
  uint64_t checksum = 0;
  const auto write_frame = [&](std::string_view frame) {
    runtime::check_interrupts();
    checksum = compute_checksum(frame, checksum);
    {
      protocol::MessageWriter message(connection.get_output(), protocol::BackendType::kCopyData);
      // The tag is needed because libpq discards an empty message.
      connection.get_output().append("f").append(frame);
    }
    connection.flush(make_deadline(kBackupWriteTimeout));
  };
  node.get_replicator().send_backup(write_frame, [&](const Path& export_directory) {
    node::label_backup(export_directory, known_fingerprints);
  });
  write_frame(std::to_string(checksum));
  protocol::write_empty_message(connection.get_output(), protocol::BackendType::kCopyDone);
}

}  // namespace walshift::server
