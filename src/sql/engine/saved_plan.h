#pragma once

#include "sql/engine/engine.h"
#include "sql/engine/text_store.h"

namespace walshift::sql {

// For the default style, the encoding is the zone's name alone, which release 0.3.0 reads too. The
// decoder throws 08P01.
std::string encode_literal_settings(const LiteralSettings& settings);
LiteralSettings decode_literal_settings(std::string_view bytes);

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
                                     const LiteralSettings& literal_settings);
  std::string read_description() const { return TextStore::read_text(*description_); }

  // Returns null unless the plan cache or a session still has the plan.
  PlanPtr find_plan() const { return plan_.lock(); }

  Source read_source() const;

  // Returns estimate_statement_memory of the text.
  size_t get_parse_size() const { return parse_size_; }
  LiteralSettings get_literal_settings() const { return literal_settings_; }

  // Throws 0A000 if `plan` has other result columns.
  void replace_plan(const PlanPtr& plan);

 private:
  std::weak_ptr<const Plan> plan_;
  uint64_t columns_checksum_;
  size_t parse_size_;
  LiteralSettings literal_settings_;
  TextStore::EntryPtr description_;
};

}  // namespace walshift::sql
