#pragma once

#include "catalog/objects.h"
#include "transaction/context.h"
#include "types/external_value.h"

namespace walshift::transaction {

// Encodes the rows that a transaction writes to one table. Also adds the writes that store their
// new external values and retire the replaced ones. The arguments must outlive it. Not thread-safe.
class RowEncoder {
 public:
  RowEncoder(TransactionContext& context, const catalog::Table& table)
      : context_(context), write_state_(context.get_write_state()), table_(table) {}

  // Returns the row in the memory of the write set. For an update, `old_values` are the decoded
  // `old_row`; its external values are kept where `values` has equal ones.
  std::string_view encode_row(const types::Row& values, std::string_view old_row = {},
                              std::span<const types::Value> old_values = {});

  // For the deletion of `row`.
  void retire_values(std::string_view row);

 private:
  // By column index.
  using References = std::vector<std::optional<types::ValueReference>>;

  std::string_view encode_wide_row(const types::Row& values,
                                   std::span<const types::Value> old_values,
                                   const References& old_references);
  bool can_store_externally(types::AttributeNumber number) const;
  void store_value(types::ValueReference& reference, std::string_view field);
  void retire_value(const types::ValueReference& reference);

  const TransactionContext& context_;
  WriteState& write_state_;
  const catalog::Table& table_;
};

}  // namespace walshift::transaction
