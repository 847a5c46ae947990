#include "consensus/messages.h"

namespace walshift::consensus {
namespace {

template <typename T>
void write_field(ByteWriter& writer, T& field) {
  if constexpr (FixedWidth<T>) {
    writer.write_fixed(field);
  } else if constexpr (std::is_same_v<T, TimePoint>) {
    writer.write_fixed<int64_t>(field.time_since_epoch().count());
  } else if constexpr (std::is_same_v<T, wal::LogPosition>) {
    writer.write_fixed(field.term);
    writer.write_fixed(field.lsn);
  } else if constexpr (std::is_same_v<T, wal::TermHistory>) {
    field.encode(writer);
  } else if constexpr (std::is_same_v<T, Membership>) {
    writer.write_string(encode_membership(field));
  } else if constexpr (std::is_same_v<T, std::string>) {
    writer.write_string(field);
  } else if constexpr (std::is_same_v<T, std::vector<Lsn>>) {
    writer.write_varint(field.size());
    for (const Lsn lsn : field) {
      writer.write_fixed(lsn);
    }
  } else {
    std::apply([&](auto&... fields) { (write_field(writer, fields), ...); }, field.get_fields());
  }
}

template <typename T>
void read_field(ByteReader& reader, T& field) {
  if constexpr (FixedWidth<T>) {
    field = reader.read_fixed<T>();
  } else if constexpr (std::is_same_v<T, TimePoint>) {
    field = TimePoint(Duration(reader.read_fixed<int64_t>()));
  } else if constexpr (std::is_same_v<T, wal::LogPosition>) {
    field = {reader.read_fixed<Term>(), reader.read_fixed<Lsn>()};
  } else if constexpr (std::is_same_v<T, wal::TermHistory>) {
    field = wal::TermHistory::decode(reader);
  } else if constexpr (std::is_same_v<T, Membership>) {
    field = decode_membership(reader.read_string());
  } else if constexpr (std::is_same_v<T, std::string>) {
    field = reader.read_string();
  } else if constexpr (std::is_same_v<T, std::vector<Lsn>>) {
    for (uint64_t count = reader.read_varint(); count > 0; --count) {
      field.push_back(reader.read_fixed<Lsn>());
    }
  } else {
    std::apply([&](auto&... fields) { (read_field(reader, fields), ...); }, field.get_fields());
  }
}

template <size_t kIndex = 0>
Message read_alternative(ByteReader& reader, uint8_t tag) {
  if constexpr (kIndex == std::variant_size_v<Message>) {
    throw Error(sql_state::kProtocolViolation, "unknown consensus message tag {}", tag);
  } else {
    if (tag != kIndex) {
      return read_alternative<kIndex + 1>(reader, tag);
    }
    std::variant_alternative_t<kIndex, Message> message;
    read_field(reader, message);
    return message;
  }
}

}  // namespace

void encode_message(Message message, std::string& output) {
  ByteWriter writer(output);
  writer.write_fixed(static_cast<uint8_t>(message.index()));
  std::visit([&](auto& alternative) { write_field(writer, alternative); }, message);
}

Message decode_message(std::string_view bytes) {
  ByteReader reader(bytes, sql_state::kProtocolViolation);
  Message message = read_alternative(reader, reader.read_fixed<uint8_t>());
  if (!reader.is_at_end()) {
    throw Error(sql_state::kProtocolViolation, "consensus message has {} trailing bytes",
                reader.get_remaining().size());
  }
  return message;
}

}  // namespace walshift::consensus
