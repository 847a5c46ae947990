#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "catalog/access.h"
#include "common/format_version.h"

// User-defined functions. Immutable once shared, like the other objects.
namespace walshift::catalog {

// A value that a higher module computes from its catalog object at the first use. A copy of the
// object starts without one. Thread-safe.
class DerivedValue {
 public:
  DerivedValue() = default;
  DerivedValue(const DerivedValue& /*other*/) {}
  DerivedValue& operator=(const DerivedValue&) = delete;

  // `create_value` returns a std::shared_ptr<T>, and must not wait. All callers use the same T.
  template <typename T>
  const T& get_value(const auto& create_value) const {
    std::call_once(flag_, [&] { value_ = create_value(); });
    return *static_cast<const T*>(value_.get());
  }

 private:
  mutable std::once_flag flag_;
  mutable std::shared_ptr<const void> value_;
};

// The values of pg_proc.proargmodes.
enum class ParameterMode : char {
  kIn = 'i',
  kOut = 'o',
  kInOut = 'b',
  kVariadic = 'v',
  kTable = 't'
};

struct RoutineParameter {
  std::string name;  // Can be empty.
  Oid type_oid = kInvalidOid;
  ParameterMode mode = ParameterMode::kIn;
  std::string default_expression;

  bool is_input() const { return mode != ParameterMode::kOut && mode != ParameterMode::kTable; }
  bool is_output() const { return mode != ParameterMode::kIn && mode != ParameterMode::kVariadic; }
};

enum class Language : char { kSql = 's', kPlpgsql = 'p' };

// The values of pg_proc.provolatile and pg_proc.proparallel.
enum class RoutineVolatility : char { kImmutable = 'i', kStable = 's', kVolatile = 'v' };
enum class ParallelSafety : char { kSafe = 's', kRestricted = 'r', kUnsafe = 'u' };

struct Routine {
  static constexpr FormatVersion kFirstVersion = kFormatVersion4;

  Oid oid = kInvalidOid;
  Oid schema_oid = kInvalidOid;
  std::string name;
  std::vector<RoutineParameter> parameters;
  Oid result_type_oid = kInvalidOid;  // record if there are several output parameters.
  bool returns_set = false;
  Language language = Language::kSql;
  std::string body;  // Its names are resolved at each call.
  RoutineVolatility volatility = RoutineVolatility::kVolatile;
  bool is_strict = false;
  bool is_security_definer = false;
  std::vector<RoleSetting> settings;  // In effect during a call.

  // These are stored only for pg_proc. A number is empty if it has the default.
  ParallelSafety parallel_safety = ParallelSafety::kUnsafe;
  bool is_leakproof = false;
  std::string cost;
  std::string row_count;

  DerivedValue compiled;  // See sql/functions/compiled_routine.h.

  // These identify the routine among those of the same name.
  std::vector<Oid> list_input_types() const;
  // Its parameter and result types.
  std::vector<Oid> list_used_types() const;
};

}  // namespace walshift::catalog
