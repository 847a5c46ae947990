#pragma once

#include "sql/engine/engine.h"
#include "sql/engine/text_store.h"

namespace walshift::sql {

// Returns nullopt if `zone_name` is empty. Throws 08P01 if it is not an internal name.
std::optional<types::TimeZone> decode_literal_zone(std::string_view zone_name);

// What a prepared statement keeps instead of a plan that is not resident: enough to make the plan
// again. Not thread-safe.
class SavedPlan {
 public:
  struct Source {
    std::string text;
    std::vector<Oid> parameter_oids;  // Those that the client knows, so none is inferred again.
  };

  // `store` and `directory` must outlive this object.
  SavedPlan(const PlanPtr& plan, TextStore& store, transaction::SpillDirectory& directory);

  // A description is what another node needs to make the plan. The constructor throws 08P01.
  SavedPlan(std::string_view description, TextStore& store, transaction::SpillDirectory& directory);
  static std::string describe_plan(const Plan& plan);
  // For a statement with the result columns of `plan`.
  static std::string describe_source(const Plan& plan, std::string_view text,
                                     std::span<const types::Type> parameter_types,
                                     std::optional<types::TimeZone> literal_zone);
  std::string read_description() const { return TextStore::read_text(*description_); }

  // Returns null unless the plan cache or a session still has the plan.
  PlanPtr find_plan() const { return plan_.lock(); }

  Source read_source() const;

  // Returns estimate_statement_memory of the text.
  size_t get_parse_size() const { return parse_size_; }
  std::optional<types::TimeZone> get_literal_zone() const { return literal_zone_; }

  // Throws 0A000 if `plan` has other result columns.
  void replace_plan(const PlanPtr& plan);

 private:
  std::weak_ptr<const Plan> plan_;
  uint64_t columns_checksum_;
  size_t parse_size_;
  std::optional<types::TimeZone> literal_zone_;
  TextStore::EntryPtr description_;
};

}  // namespace walshift::sql
