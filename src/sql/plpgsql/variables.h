#pragma once

#include "common/memory_budget.h"
#include "sql/nested/invocation.h"
#include "sql/plpgsql/program.h"

namespace walshift::sql::plpgsql {

// Gives the variables of one invocation their types, and assigns to them. Not thread-safe.
class Variables {
 public:
  // The arguments must outlive this object.
  Variables(const Program& program, Invocation& invocation);

  const TypedValue& get_variable(Slot slot) const { return values_[slot]; }

  // For a variable without a declaration. With `is_record`, it can later take any row.
  void define_variable(Slot slot, TypedValue value, bool is_record = false);

  // Resolves the variable's type, and makes it NULL.
  void reset_variable(Slot slot);

  // `value` has the variable's type.
  void set_value(Slot slot, types::Value value) { values_[slot].value = std::move(value); }

  void assign_value(const Target& target, const TypedValue& value);

  // A single target that is a record takes the whole `row`, which is empty for a row of NULLs.
  // `sources` are the columns of the query that gave it, if any.
  void assign_row(const Targets& targets, const types::RowFields& fields,
                  std::span<const types::Value> row, std::span<const ResultColumn> sources = {});

  // Uses an assignment cast if there is one, and otherwise the value's text.
  types::Value convert_value(const TypedValue& value, types::Type type) const;

 private:
  types::Type resolve_type(const TypeReference& reference) const;
  types::Value convert_fields(const types::Record& record, Oid row_type) const;
  void assign_variable(Slot slot, const TypedValue& value);
  void charge_variable(Slot slot);
  void assign_field(const Target& target, const TypedValue& value);
  types::Value convert_part(const Target& target, const TypedValue& old_value,
                            const TypedValue& value);

  const Program& program_;
  Invocation& invocation_;
  std::vector<TypedValue>& values_;
  std::vector<types::Type> declared_types_;
  std::vector<size_t> charged_sizes_;  // By slot. Empty until the first charge.
  MemoryReservation memory_;
};

}  // namespace walshift::sql::plpgsql
