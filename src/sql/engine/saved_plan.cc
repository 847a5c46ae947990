#include "sql/engine/saved_plan.h"

#include "common/bytes.h"
#include "common/checksum.h"

namespace walshift::sql {
namespace {

// Covers what check_same_columns compares.
uint64_t compute_columns_checksum(const Plan& plan) {
  const std::vector<ResultColumn>& columns = plan.get_result_columns();
  size_t max_size = 0;
  for (const ResultColumn& column : columns) {
    max_size += kMaxVarintSize + column.name.size() + sizeof(column.type);
  }
  std::string bytes;
  append_bounded(bytes, max_size, [&](BufferWriter& writer) {
    for (const ResultColumn& column : columns) {
      writer.write_string(column.name);
      writer.write_fixed(column.type.oid);
      writer.write_fixed(column.type.typmod);
    }
  });
  return compute_checksum(bytes);
}

struct Description {
  uint64_t columns_checksum;
  LiteralSettings literal_settings;
  SavedPlan::Source source;
};

Description decode_description(std::string_view bytes) {
  ByteReader reader(bytes, sql_state::kProtocolViolation);
  Description description{reader.read_fixed<uint64_t>(),
                          decode_literal_settings(reader.read_string()),
                          {std::string(reader.read_string())}};
  while (!reader.is_at_end()) {
    description.source.parameter_oids.push_back(static_cast<Oid>(reader.read_varint()));
  }
  return description;
}

}  // namespace

std::string encode_literal_settings(const LiteralSettings& settings) {
  std::string bytes(settings.zone ? settings.zone->get_internal_name() : "");
  if (const auto& style = settings.style; style && *style != types::DatetimeStyle()) {
    bytes += '\0';
    bytes += static_cast<char>(style->interval);
    bytes += types::format_date_style(*style);
  }
  return bytes;
}

LiteralSettings decode_literal_settings(std::string_view bytes) {
  const std::string zone_name(bytes.substr(0, bytes.find('\0')));
  LiteralSettings settings;
  if (!zone_name.empty()) {
    settings.zone = types::TimeZone::find_by_internal_name(zone_name);
    if (!settings.zone) {
      throw Error(sql_state::kProtocolViolation, "time zone \"{}\" not recognized", zone_name);
    }
  }
  types::DatetimeStyle style;
  if (zone_name.size() < bytes.size()) {
    ByteReader reader(bytes.substr(zone_name.size() + 1), sql_state::kProtocolViolation);
    style.interval = reader.read_fixed<types::IntervalStyle>();
    if (style.interval > types::IntervalStyle::kIso8601) {
      throw Error(sql_state::kProtocolViolation, "invalid IntervalStyle {}",
                  static_cast<int>(style.interval));
    }
    style = types::parse_date_style(reader.get_remaining(), style);
  }
  settings.style = style;
  return settings;
}

SavedPlan::SavedPlan(const PlanPtr& plan, TextStore& store, transaction::SpillDirectory& directory)
    : SavedPlan(describe_plan(*plan), store, directory) {
  plan_ = plan;
}

SavedPlan::SavedPlan(std::string_view description, TextStore& store,
                     transaction::SpillDirectory& directory)
    : description_(store.add_text(description, directory)) {
  const auto [columns_checksum, literal_settings, source] = decode_description(description);
  columns_checksum_ = columns_checksum;
  parse_size_ = estimate_statement_memory(source.text);
  literal_settings_ = literal_settings;
}

std::string SavedPlan::describe_plan(const Plan& plan) {
  return describe_source(plan, plan.get_statement().text, plan.get_parameter_types(),
                         plan.get_literal_settings());
}

std::string SavedPlan::describe_source(const Plan& plan, std::string_view text,
                                       std::span<const types::Type> parameter_types,
                                       const LiteralSettings& literal_settings) {
  const uint64_t checksum = compute_columns_checksum(plan);
  const std::string settings = encode_literal_settings(literal_settings);
  const size_t max_size =
      settings.size() + text.size() + (3 + parameter_types.size()) * kMaxVarintSize;
  std::string bytes;
  append_bounded(bytes, max_size, [&](BufferWriter& writer) {
    writer.write_fixed(checksum);
    writer.write_string(settings);
    writer.write_string(text);
    for (const types::Type& type : parameter_types) {
      writer.write_varint(type.oid);
    }
  });
  return bytes;
}

SavedPlan::Source SavedPlan::read_source() const {
  return decode_description(read_description()).source;
}

void SavedPlan::replace_plan(const PlanPtr& plan) {
  if (plan != find_plan() && compute_columns_checksum(*plan) != columns_checksum_) {
    throw_changed_columns();
  }
  plan_ = plan;
}

}  // namespace walshift::sql
