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

}  // namespace

SavedPlan::SavedPlan(const PlanPtr& plan, TextStore& store, transaction::SpillDirectory& directory)
    : plan_(plan),
      columns_checksum_(compute_columns_checksum(*plan)),
      parse_size_(estimate_statement_memory(plan->get_statement().text)),
      literal_zone_(plan->get_literal_zone()) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_string(plan->get_statement().text);
  for (const types::Type& type : plan->get_parameter_types()) {
    writer.write_varint(type.oid);
  }
  source_ = store.add_text(bytes, directory);
}

SavedPlan::Source SavedPlan::read_source() const {
  const std::string bytes = TextStore::read_text(*source_);
  ByteReader reader(bytes);
  Source source{std::string(reader.read_string())};
  while (!reader.is_at_end()) {
    source.parameter_oids.push_back(static_cast<Oid>(reader.read_varint()));
  }
  return source;
}

void SavedPlan::replace_plan(const PlanPtr& plan) {
  if (plan != find_plan() && compute_columns_checksum(*plan) != columns_checksum_) {
    throw_changed_columns();
  }
  plan_ = plan;
}

}  // namespace walshift::sql
