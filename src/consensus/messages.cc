#include "consensus/messages.h"

#include "common/codec.h"

namespace walshift::consensus {

FormatVersion get_message_version(const Message& message) {
  return codec::get_first_version(message);
}

void encode_message(const Message& message, FormatVersion version, std::string& output) {
  codec::encode(message, version, output);
}

Message decode_message(std::string_view bytes) {
  return codec::decode<Message>(bytes, "a consensus message", sql_state::kProtocolViolation);
}

}  // namespace walshift::consensus
