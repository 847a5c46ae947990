#pragma once

#include <cctype>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "types/type.h"
#include "types/value.h"

namespace walshift::catalog {
struct Routine;
}

namespace walshift::sql {

class SessionContext;

// One invocation. The types are those of ResolvedFunction. The spans are valid only during the
// call; `session` outlives any RowGenerator or Accumulator.
struct FunctionCall {
  SessionContext& session;
  std::span<const types::Value> arguments;
  std::span<const types::Type> argument_types;
  types::Type result_type;

  const types::Value& operator[](size_t index) const { return arguments[index]; }
};

// Produces the result of a set-returning function: replaces the contents of `row` with one value
// per result column and returns true, or returns false after the last row.
using RowGenerator = std::function<bool(types::Row& row)>;

RowGenerator make_row_generator(std::vector<types::Row> rows);

// The state of an aggregate for one group. The caller implements DISTINCT, ORDER BY and FILTER.
class Accumulator {
 public:
  virtual ~Accumulator() = default;

  virtual void add_row(const FunctionCall& call) = 0;
  // More rows may be added afterward, as in a window frame.
  virtual types::Value get_result() const = 0;
  // True if the state grows with each row, which then counts against the statement's memory limit.
  virtual bool retains_rows() const { return false; }

  // Returns the bytes by which the state has grown since the last call, apart from retained rows.
  size_t take_size_increase() { return std::exchange(size_increase_, 0); }

 protected:
  // For a state that keeps values of any length. `size` is their total.
  void record_state_size(size_t size) {
    if (size > max_size_) {
      size_increase_ += size - max_size_;
      max_size_ = size;
    }
  }

 private:
  size_t max_size_ = 0;
  size_t size_increase_ = 0;
};

// An accumulator whose rows can be aggregated in parts, in any order.
class MergeableAccumulator : public Accumulator {
 public:
  // Adds the rows of `accumulator`, which belongs to the same call.
  virtual void merge_state(const Accumulator& accumulator) = 0;
};

enum class Volatility { kImmutable, kStable, kVolatile };

// What a call of a volatile function does besides returning a result.
enum class Effect {
  kUnspecified,  // Anything, also beyond the end of its transaction.
  kNone,         // It only reads a clock, a random number or the state of its session.
  kAdvancesSequence,
  // For these two, the first argument names the slot or session. See planner/effect_check.h.
  kConsumesChanges,
  kDestructive,  // It drops or advances a slot, or interrupts a session.
};

struct FunctionParameter {
  FunctionParameter(Oid type, std::string name = {},
                    std::optional<types::Value> default_value = std::nullopt)
      : type(type), name(std::move(name)), default_value(std::move(default_value)) {}

  Oid type;  // May be polymorphic, such as kAnyElement.
  std::string name;
  std::optional<types::Value> default_value;
};

struct FunctionColumn {
  std::string name;
  Oid type;
};

// One overload of a function or operator. Exactly one of the three implementations is set.
struct Function {
  std::string name;  // For an operator, its symbol.
  std::vector<FunctionParameter> parameters;
  Oid result_type = types::kRecord;
  // OUT parameters. A function that has them implements `generate`, even for a single row.
  std::vector<FunctionColumn> output_columns;
  Volatility volatility = Volatility::kImmutable;
  Effect effect = Effect::kUnspecified;
  // The caller skips a call with a NULL argument: the result is NULL or an empty set, and an
  // aggregate ignores the row.
  bool is_strict = true;
  // The last parameter has the element type and matches one or more arguments, or also none if it
  // has a default value. The implementation receives them as separate arguments.
  bool is_variadic = false;
  // VARIADIC with a NULL array passes no arguments, instead of making the result NULL.
  bool accepts_null_array = false;
  // An untyped literal that matches kAny keeps the type unknown instead of becoming text.
  bool accepts_unknown = false;
  // Several threads may call it at once for one session.
  bool is_parallel_safe = false;

  std::function<types::Value(const FunctionCall&)> evaluate;
  std::function<RowGenerator(const FunctionCall&)> generate;
  std::function<std::unique_ptr<Accumulator>()> make_accumulator;

  // Set if the result depends on the collation: the same function under CharacterRules::kAscii.
  std::shared_ptr<const Function> ascii_variant;
  // Set if the session's zone can override an abbreviation in an argument: the same function with
  // only the usual abbreviations, for stored expressions.
  std::shared_ptr<const Function> session_independent_variant;
  // Set with it, for queries that can use an index: asks the session only where that one fails.
  std::shared_ptr<const Function> indexed_variant;

  // Set for a user-defined function, which this object's lifetime is a part of. Its `name` is
  // qualified, so that no rule for a built-in function matches it.
  const catalog::Routine* routine = nullptr;
  // The call needs a column definition list, and gets a record of those columns as a last argument.
  bool takes_result_columns = false;

  bool is_operator() const {
    return routine == nullptr && !std::isalpha(name[0]) && name[0] != '_';
  }
  bool is_set_returning() const { return generate != nullptr; }
  bool is_aggregate() const { return make_accumulator != nullptr; }
};

}  // namespace walshift::sql
