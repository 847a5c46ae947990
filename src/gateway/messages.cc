#include "gateway/messages.h"

#include "common/codec.h"
#include "protocol/handshake.h"

namespace walshift::gateway {

std::string encode_status(const NodeStatus& status, FormatVersion version) {
  return codec::encode(status, version);
}

NodeStatus decode_status(std::string_view bytes) {
  return codec::decode<NodeStatus>(bytes, "a node status", sql_state::kProtocolViolation);
}

std::string encode_progress(const SessionProgress& progress) {
  return codec::encode(progress, kOldestPeerVersion);
}

SessionProgress decode_progress(std::string_view bytes) {
  return codec::decode<SessionProgress>(bytes, "a session's progress",
                                        sql_state::kProtocolViolation);
}

void write_resume_point(std::string& output, const ResumePoint& point) {
  const protocol::MessageWriter writer(output, protocol::BackendType::kResumePoint);
  codec::encode(point, kOldestPeerVersion, output);
}

ResumePoint decode_resume_point(std::string_view body) {
  return codec::decode<ResumePoint>(body, "a resume point", sql_state::kProtocolViolation);
}

void write_resumption(std::string& output, std::string_view token, const Resumption& resumption,
                      FormatVersion version) {
  write_request(output, protocol::ResumeRequest{std::string(token)});
  const protocol::MessageWriter writer(output, protocol::BackendType::kResumePoint);
  codec::encode(resumption, version, output);
}

Resumption decode_resumption(std::string_view body) {
  return codec::decode<Resumption>(body, "a resumption", sql_state::kProtocolViolation);
}

}  // namespace walshift::gateway
