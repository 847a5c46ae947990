#include "server/session/channel_listener.h"

#include "node/node.h"
#include "server/session/session.h"
#include "transaction/notification.h"

namespace walshift::server {
namespace {

// How often a relay learns the sent LSN of an idle session. Another node must still have the
// notifications after it.
constexpr Duration kReportInterval = 1s;

}  // namespace

ChannelListener::ChannelListener(Session& session)
    : session_(session), listener_(session.get_node().get_database().get_notification_hub()) {}

void ChannelListener::charge_channels(size_t channel_count) {
  constexpr size_t kSizePerChannel = 512;
  charge_.shrink_to(channel_count * kSizePerChannel);
  session_.get_memory().grow_charge(charge_, channel_count * kSizePerChannel, "LISTEN");
}

void ChannelListener::add_command(bool is_listen, std::string channel) {
  charge_channels(get_channels().size() + commands_.size() + 1);
  commands_.push_back({is_listen, std::move(channel)});
}

void ChannelListener::truncate_commands(size_t command_count) {
  commands_.resize(std::min(command_count, commands_.size()));
}

void ChannelListener::prepare_commit() {
  if (!is_listening()) {
    sent_lsn_ = session_.get_node().get_database().get_applied_watermark().get_lsn();
  }
  for (const Command& command : commands_) {
    if (command.is_listen) {
      listener_.add_channel(command.channel);
    }
  }
}

void ChannelListener::end_transaction(bool is_committed) {
  if (commands_.empty()) {
    return;
  }
  std::vector<std::string> named_channels;
  for (Command& command : std::exchange(commands_, {})) {
    if (is_committed && command.is_listen) {
      channels_.insert(command.channel);
    } else if (is_committed && command.channel.empty()) {
      std::ranges::copy(std::exchange(channels_, {}), std::back_inserter(named_channels));
    } else if (is_committed) {
      channels_.erase(command.channel);
    }
    named_channels.push_back(std::move(command.channel));
  }
  // Only now, because a channel that is listened to again must lose no notification.
  for (const std::string& channel : named_channels) {
    if (!channels_.contains(channel)) {
      listener_.remove_channel(channel);
    }
  }
  ++version_;
}

void ChannelListener::write_notifications() {
  // The LSN comes first, because a commit's notifications are queued before it is published.
  Lsn lsn = session_.get_node().get_database().get_applied_watermark().get_lsn();
  const auto entries = listener_.take_entries();
  if (!entries) {
    throw Error(sql_state::kAdminShutdown,
                "terminating connection because it may have missed a notification")
        .with_detail("The session fell too far behind, or its node lacks the earlier commits.")
        .mark_fatal();
  }
  protocol::Connection& connection = session_.get_connection();
  for (const transaction::NotificationHub::EntryPtr& entry : *entries) {
    const auto [process_id, channel, payload] = transaction::decode_notification(entry->value);
    // The session can have come from a node whose replay was ahead of this one's.
    if (entry->commit_lsn > sent_lsn_ && get_channels().contains(channel)) {
      protocol::MessageWriter writer(connection.get_output(),
                                     protocol::BackendType::kNotificationResponse);
      writer.write_big_endian(process_id);
      writer.write_c_string(channel);
      writer.write_c_string(payload);
    }
    lsn = std::max(lsn, entry->commit_lsn);
    connection.flush_if_full();
    runtime::yield_if_due(runtime::Interrupts::kFatalOnly);
  }
  sent_lsn_ = std::max(sent_lsn_, lsn);
}

void ChannelListener::wait_for_input() {
  protocol::Connection& connection = session_.get_connection();
  SessionRelay* relay = session_.get_relay();
  Lsn reported_lsn = sent_lsn_;
  TimePoint report_time = make_deadline(kReportInterval);
  while (is_listening() && !connection.try_receive_input()) {
    session_.get_status().task->check_interrupts(runtime::Interrupts::kFatalOnly);
    const uint64_t flush_count = connection.get_flush_count();
    write_notifications();
    const bool is_due = get_monotonic_time() >= report_time;
    if (!connection.get_output().empty() || connection.get_flush_count() != flush_count ||
        (is_due && sent_lsn_ != reported_lsn)) {
      if (relay != nullptr) {
        relay->write_resume_point(/*is_skipping_until_sync=*/false);
      }
      connection.flush();
      reported_lsn = sent_lsn_;
      continue;  // The flush can have consumed a wakeup.
    }
    if (is_due) {
      report_time = make_deadline(kReportInterval);
    }
    connection.get_transport().wait_readable(relay != nullptr ? report_time : kNoDeadline);
  }
}

std::string ChannelListener::export_channels() const {
  std::string bytes;
  for (const std::string& channel : get_channels()) {
    ByteWriter(bytes).write_string(channel);
  }
  return bytes;
}

void ChannelListener::import_channels(std::string_view bytes, Lsn sent_lsn) {
  for (protocol::MessageReader reader(bytes); !reader.is_at_end();) {
    channels_.emplace(reader.read_string());
    charge_channels(channels_.size());
  }
  sent_lsn_ = sent_lsn;
  listener_.resume_channels(channels_, sent_lsn);
  ++version_;
}

std::string execute_listen_statement(Session& session, const sql::Node& statement) {
  const bool is_listen = statement.has_type("ListenStmt");
  if (is_listen && session.get_status().is_replication) {
    throw_unsupported("LISTEN in a replication connection");
  }
  // The session could move to a node that does not know its state.
  if (is_listen && session.get_node().get_database().get_cluster_version() < kFormatVersion4) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "LISTEN needs cluster version 4")
        .with_hint("Upgrade all nodes first.");
  }
  const std::string& channel = statement["conditionname"].get_string();
  if (is_listen || session.find_listener() != nullptr) {
    session.get_listener().add_command(is_listen, channel);
  }
  return is_listen ? "LISTEN" : "UNLISTEN";
}

}  // namespace walshift::server
