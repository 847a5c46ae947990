#pragma once

#include <string>
#include <vector>

#include "server/session/session_memory.h"
#include "transaction/apply/notification_hub.h"

namespace walshift::sql {
class Node;
}

namespace walshift::server {

class Session;

// The state of LISTEN in one session. Only the session's task uses it.
class ChannelListener {
 public:
  using Channels = transaction::NotificationHub::Channels;

  explicit ChannelListener(Session& session);

  // Takes effect at the commit. UNLISTEN with an empty `channel` means all.
  void add_command(bool is_listen, std::string channel);
  size_t get_command_count() const { return commands_.size(); }
  void truncate_commands(size_t command_count);
  // Starts to queue the notifications of the new channels, including the transaction's own.
  void prepare_commit();
  void end_transaction(bool is_committed);

  const Channels& get_channels() const { return channels_; }
  bool is_listening() const { return !get_channels().empty(); }

  // Writes the queued notifications. Call it between transactions. Throws a fatal 57P01 if one was
  // missed.
  void write_notifications();

  // Sends notifications until the client's next message arrives. Call it between transactions.
  void wait_for_input();

  // Changes with each commit of a command.
  uint64_t get_version() const { return version_; }
  std::string export_channels() const;
  // The client has been sent the notifications of all commits up to this LSN.
  Lsn get_sent_lsn() const { return sent_lsn_; }
  void import_channels(std::string_view bytes, Lsn sent_lsn);

 private:
  struct Command {
    bool is_listen;
    std::string channel;
  };

  void charge_channels(size_t channel_count);

  Session& session_;
  transaction::NotificationHub::Listener listener_;
  Channels channels_;
  std::vector<Command> commands_;
  SessionMemory::Charge charge_;
  uint64_t version_ = 0;
  Lsn sent_lsn_ = kInvalidLsn;
};

// Runs a ListenStmt or an UnlistenStmt, and returns its command tag.
std::string execute_listen_statement(Session& session, const sql::Node& statement);

}  // namespace walshift::server
