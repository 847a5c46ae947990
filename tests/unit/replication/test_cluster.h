#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <deque>

#include "replication/boot_state_file.h"
#include "replication/replicator.h"
#include "replication/reseed.h"
#include "tests/unit/common/test_support.h"
#include "wal/reader.h"

namespace walshift::replication {

inline constexpr Duration kTestTimeout = 30s;

// Polls `condition`. Returns false after kTestTimeout.
template <typename Condition>
[[nodiscard]] bool wait_until(Condition condition) {
  for (const TimePoint deadline = make_deadline(kTestTimeout); !condition();) {
    if (get_monotonic_time() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

// A WAL and a Replicator with real files and loopback sockets.
class TestNode final : public Listener {
 public:
  explicit TestNode(Options node_options) : options(std::move(node_options)) {}
  ~TestNode() override {
    stop();
    BootStateFile::remove_file(options);
  }

  void start() {
    std::filesystem::create_directories(options.directory);
    install_seed(options.directory);
    wal =
        std::make_unique<wal::Wal>(wal::WalOptions{options.directory / "wal", 64 << 10, 64 << 10});
    replicator = std::make_unique<Replicator>(options, *wal, *this);
    replicator->start();
  }

  void stop() {
    replicator.reset();
    wal.reset();
  }

  Status get_status() const { return replicator->get_status(); }
  bool is_primary() const { return replicator && get_status().leadership.is_primary; }

  // Returns the end LSN of the record.
  Lsn append_record(std::string_view payload) const {
    const auto result =
        wal->append(wal::RecordType::kLeanTransaction, payload, get_status().leadership.term);
    EXPECT_EQ(result.status, wal::AppendStatus::kAppended);
    return result.end_lsn;
  }

  [[nodiscard]] bool wait_for_commit(Lsn lsn, Duration timeout = kTestTimeout) const {
    return replicator->get_commit_watermark().wait_for(lsn, make_deadline(timeout)) &&
           wal->get_flush_watermark().wait_for(lsn, make_deadline(timeout));
  }

  std::vector<std::string> read_committed_payloads() const {
    std::vector<std::string> payloads;
    wal::Reader reader(*wal, wal->get_retention().get_oldest_lsn());
    while (const auto record = reader.read_record(replicator->get_commit_watermark().get_lsn())) {
      if (record->type == wal::RecordType::kLeanTransaction) {
        payloads.emplace_back(record->payload);
      }
    }
    return payloads;
  }

  // Each has the form "SENDER_ID:PAYLOAD".
  std::vector<std::string> get_messages() {
    const std::lock_guard lock(mutex_);
    return messages_;
  }

  Options options;
  std::unique_ptr<wal::Wal> wal;
  std::unique_ptr<Replicator> replicator;
  std::atomic<bool> is_reopen_required = false;

 private:
  void on_leadership_changed(const Leadership&) override {}
  void on_reopen_required() override { is_reopen_required = true; }
  void export_seed(const Path& output_directory, NodeId) override {
    std::filesystem::copy(options.directory / "store", output_directory / "store");
  }
  consensus::ReplayProgress get_replay_progress() const override {
    return {wal->get_insert_watermark().get_lsn()};
  }
  void verify_seed_file(const Path&) override {}
  void on_message_received(NodeId sender_id, std::string_view payload) override {
    const std::lock_guard lock(mutex_);
    messages_.push_back(fmt::format("{}:{}", sender_id, payload));
  }

  std::mutex mutex_;
  std::vector<std::string> messages_;
};

// Keeps other sockets from getting a loopback port as their ephemeral one while its node is
// stopped. It does not listen, so connections are refused, and the node can bind the port too.
class PortReservation {
 public:
  PortReservation() {
    const int is_enabled = 1;
    WALSHIFT_CHECK(
        ::setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0);
    socklen_t size = sizeof(address_);
    auto* const address = reinterpret_cast<sockaddr*>(&address_);
    WALSHIFT_CHECK(::bind(descriptor_, address, size) == 0);
    WALSHIFT_CHECK(::getsockname(descriptor_, address, &size) == 0);
  }
  PortReservation(const PortReservation&) = delete;
  PortReservation& operator=(const PortReservation&) = delete;
  ~PortReservation() { ::close(descriptor_); }

  uint16_t get_port() const { return ntohs(address_.sin_port); }

 private:
  const int descriptor_ = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

// Four nodes with ids 1 to 4, of which node 4 cascades from node 2.
class ClusterTest : public testing::Test {
 protected:
  ClusterTest() {
    Options options{.system_identifier = 7, .peer_secret = "secret"};
    for (NodeId id = 1; id <= 4; ++id) {
      const uint16_t port = port_reservations.emplace_back().get_port();
      options.members.push_back({id, fmt::format("node{}", id), fmt::format("127.0.0.1:{}", port),
                                 id == 4 ? NodeId{2} : kNoNode});
    }
    for (const Member& member : options.members) {
      options.node_id = member.id;
      options.directory = directory.get_path() / member.name;
      nodes.emplace_back(options);
    }
  }

  TestNode& get_node(NodeId id) { return nodes[id - 1]; }

  void start_cluster() {
    for (TestNode& node : nodes) {
      node.start();
    }
    for (TestNode& node : nodes) {
      ASSERT_TRUE(wait_until([&] { return node.replicator->get_catch_up_lsn().has_value(); }));
    }
  }

  TestNode& wait_for_primary() {
    auto primary = nodes.end();
    WALSHIFT_CHECK(wait_until([&] {
      primary = std::ranges::find_if(nodes, &TestNode::is_primary);
      return primary != nodes.end();
    }));
    return *primary;
  }

  // Returns when every running node has committed the record.
  void replicate_record(std::string_view payload) {
    const Lsn end_lsn = wait_for_primary().append_record(payload);
    for (const TestNode& node : nodes) {
      ASSERT_TRUE(!node.replicator || node.wait_for_commit(end_lsn));
    }
  }

  TemporaryDirectory directory;
  std::deque<PortReservation> port_reservations;
  std::deque<TestNode> nodes;
};

}  // namespace walshift::replication
