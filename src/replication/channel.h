#pragma once

#include <string>
#include <string_view>

#include "replication/options.h"
#include "replication/status.h"
#include "runtime/stream.h"

namespace walshift::replication {

// A kIdentity channel ends after the handshake.
enum class ChannelPurpose : uint8_t {
  kControl,
  kWalStream,
  kSeed,
  kIdentity,
  kKeyRange,
  kSeedFiles
};

// Appends to `output` a frame with `payload`.
void append_frame(std::string& output, std::string_view payload);

// A connection between two members that have proved to each other that they know the peer secret.
// Unless both are on loopback, it runs over mutually authenticated TLS. It carries frames: a 4-byte
// size and a payload. Stream's threading rules and errors apply.
class Channel {
 public:
  // Both run the handshake. They throw 28000 if the peer is not the expected member of this
  // cluster, and 08P01 if the two share no version.
  static Channel connect(runtime::EventLoop& loop, const Options& options, Incarnation incarnation,
                         NodeId peer_id, ChannelPurpose purpose);
  static Channel accept(runtime::Socket socket, const Options& options, Incarnation incarnation);

  // Returns the next payload, which is valid until the next call. Throws if no byte arrives for
  // `idle_timeout`.
  std::string_view read_frame(Duration idle_timeout);

  // Sends one frame whose payload is `header` followed by `body`.
  void write_frame(std::string_view header, std::string_view body, Duration idle_timeout);

  // Sends bytes that are already framed. Throws if the peer stops reading for `idle_timeout`, and
  // 08P01 once the cluster version exceeds get_version, because the peer could misread them.
  void write_bytes(std::string_view bytes, Duration idle_timeout);

  void shut_down() { stream_.shut_down(); }

  runtime::SegmentCounts get_segment_counts() const { return stream_.get_segment_counts(); }
  NodeId get_peer_id() const { return peer_id_; }
  Incarnation get_peer_incarnation() const { return peer_incarnation_; }
  ChannelPurpose get_purpose() const { return purpose_; }
  // Returns the newest version that both ends support.
  FormatVersion get_version() const { return version_; }

 private:
  Channel(runtime::Socket socket, const Options& options)
      : stream_(std::move(socket)), get_cluster_version_(options.get_cluster_version) {}

  void secure_stream(const Options& options, runtime::TlsRole role);

  // Both return the hello message, which the proofs cover.
  std::string write_hello(const Options& options, Incarnation incarnation);
  std::string read_hello(const Options& options);
  void check_version() const;
  // Returns the value of the peer secret that the peer has proved to know.
  std::string verify_proof(const Options& options, std::string_view role,
                           const std::string& transcript);
  void fill_input(size_t size, Duration idle_timeout);

  runtime::Stream stream_;
  std::function<FormatVersion()> get_cluster_version_;
  FormatVersion peer_cluster_version_ = kFormatVersion1;
  FormatVersion version_ = kFormatVersion1;
  NodeId peer_id_ = kNoNode;
  Incarnation peer_incarnation_ = 0;
  ChannelPurpose purpose_ = ChannelPurpose::kControl;
  bool is_authenticated_ = false;
  std::string output_;
  size_t input_capacity_ = 0;
  std::unique_ptr<char[]> input_;  // The unread bytes are [input_start_, input_end_).
  size_t input_start_ = 0;
  size_t input_end_ = 0;
};

}  // namespace walshift::replication
