#include "sql/engine/saved_plan.h"

#include "common/bytes.h"
#include "common/checksum.h"

namespace walshift::sql {
namespace {

// Covers what check_same_columns compares.
uint64_t compute_columns_checksum(const Plan& plan) {
  std::string bytes;
  ByteWriter writer(bytes);
  for (const ResultColumn& column : plan.get_result_columns()) {
    writer.write_string(column.name);
    writer.write_fixed(column.type.oid);
    writer.write_fixed(column.type.typmod);
  }
  return compute_checksum(bytes);
}

struct Description {
  uint64_t columns_checksum;
  std::string literal_zone_name;  // Empty if the plan has none.
  SavedPlan::Source source;
};

Description decode_description(std::string_view bytes) {
  ByteReader reader(bytes, sql_state::kProtocolViolation);
  Description description{reader.read_fixed<uint64_t>(),
                          std::string(reader.read_string()),
                          {std::string(reader.read_string())}};
  while (!reader.is_at_end()) {
    description.source.parameter_oids.push_back(static_cast<Oid>(reader.read_varint()));
  }
  return description;
}

}  // namespace

std::optional<types::TimeZone> decode_literal_zone(std::string_view zone_name) {
  if (zone_name.empty()) {
    return std::nullopt;
  }
  if (const auto zone = types::TimeZone::find_by_internal_name(std::string(zone_name))) {
    return zone;
  }
  throw Error(sql_state::kProtocolViolation, "time zone \"{}\" not recognized", zone_name);
}

SavedPlan::SavedPlan(const PlanPtr& plan, TextStore& store, transaction::SpillDirectory& directory)
    : SavedPlan(describe_plan(*plan), store, directory) {
  plan_ = plan;
}

SavedPlan::SavedPlan(std::string_view description, TextStore& store,
                     transaction::SpillDirectory& directory)
    : description_(store.add_text(description, directory)) {
  const auto [columns_checksum, zone_name, source] = decode_description(description);
  columns_checksum_ = columns_checksum;
  parse_size_ = estimate_statement_memory(source.text);
  literal_zone_ = decode_literal_zone(zone_name);
}

std::string SavedPlan::describe_plan(const Plan& plan) {
  return describe_source(plan, plan.get_statement().text, plan.get_parameter_types(),
                         plan.get_literal_zone());
}

std::string SavedPlan::describe_source(const Plan& plan, std::string_view text,
                                       std::span<const types::Type> parameter_types,
                                       std::optional<types::TimeZone> literal_zone) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(compute_columns_checksum(plan));
  writer.write_string(literal_zone ? literal_zone->get_internal_name() : "");
  writer.write_string(text);
  for (const types::Type& type : parameter_types) {
    writer.write_varint(type.oid);
  }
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
