#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "catalog/catalog.h"
#include "common/mutex.h"
#include "sql/functions/function.h"

namespace walshift::sql {

// The executable form of a user-defined function, which is a part of its catalog object. It depends
// on no other object. Thread-safe.
class CompiledRoutine {
 public:
  CompiledRoutine(const catalog::Routine& routine, const catalog::Catalog& catalog);

  // The result lives as long as `routine`.
  static const CompiledRoutine& get_for_routine(const catalog::Routine& routine,
                                                const catalog::Catalog& catalog);

  const catalog::Routine& get_routine() const { return routine_; }

  // It returns one value per row, and takes the arguments of a VARIADIC parameter as an array.
  const Function& get_function() const { return function_; }
  // The signature with separate arguments, only for resolution. Null without such a parameter.
  const Function* find_variadic_function() const {
    return variadic_function_ ? &*variadic_function_ : nullptr;
  }

  // True if several output parameters form the result.
  bool has_output_record() const { return !output_names_.is_null(); }
  types::RowFields describe_output_record(std::span<const types::Type> argument_types) const;

  // Returns the type that the declared `type` has in a call with `argument_types`.
  Oid resolve_type(Oid type, std::span<const types::Type> argument_types) const;
  // False for a polymorphic type that no argument determines.
  bool can_resolve_type(Oid type) const;

  // Returns the result of `parse_body`, which is always the same function, for the routine. Parsing
  // can yield, so concurrent first calls each parse, and one result is kept.
  template <typename Body>
  const Body& get_body(Body (*parse_body)(const catalog::Routine&)) const {
    if (body_.load(std::memory_order_acquire) == nullptr) {
      store_body(std::make_shared<const Body>(parse_body(routine_)));
    }
    return *static_cast<const Body*>(body_.load(std::memory_order_acquire));
  }

 private:
  void store_body(const std::shared_ptr<const void>& body) const;

  const catalog::Routine& routine_;
  Function function_;
  std::optional<Function> variadic_function_;
  types::Value output_names_;
  mutable Mutex mutex_;
  mutable std::shared_ptr<const void> body_owner_ GUARDED_BY(mutex_);
  mutable std::atomic<const void*> body_ = nullptr;
};

}  // namespace walshift::sql
