#include <cmath>

#include "sql/functions/builtins.h"
#include "types/cast.h"
#include "types/compare.h"
#include "types/input_memory.h"
#include "types/interval.h"
#include "types/numeric.h"
#include "types/numeric_math.h"

namespace walshift::sql {
namespace {

using namespace types;

class CountAccumulator : public MergeableAccumulator {
 public:
  void add_row(const FunctionCall&) override { ++row_count_; }

  void merge_state(const Accumulator& accumulator) override {
    const auto& other = static_cast<const CountAccumulator&>(accumulator);
    row_count_ += other.row_count_;
  }

  Value get_result() const override { return Value::from_integer(row_count_); }

 private:
  int64_t row_count_ = 0;
};

class SumAccumulator : public MergeableAccumulator {
 public:
  SumAccumulator(Oid result_type, bool is_average)
      : result_type_(result_type), is_average_(is_average) {}

  void add_row(const FunctionCall& call) override {
    ++row_count_;
    if (call[0].get_kind() == Value::Kind::kInteger) {
      integer_sum_ += call[0].get_integer();
    } else if (result_type_ == kNumeric) {
      add_to_numeric_sum(call[0]);
    } else {
      add_to_sum(call[0]);
    }
  }

  void merge_state(const Accumulator& accumulator) override {
    const auto& other = static_cast<const SumAccumulator&>(accumulator);
    row_count_ += other.row_count_;
    integer_sum_ += other.integer_sum_;
    if (result_type_ == kNumeric) {
      add_to_numeric_sum(other.numeric_sum_.get_result());
    } else if (!other.sum_.is_null()) {
      add_to_sum(other.sum_);
    }
  }

  Value get_result() const override {
    if (row_count_ == 0) {
      return {};
    }
    if (result_type_ == kInt8) {
      return Value::from_integer(check_integer_range(integer_sum_, kInt8));
    }
    Value sum = result_type_ == kNumeric
                    ? add_numerics(make_numeric(integer_sum_), numeric_sum_.get_result())
                    : sum_;
    if (!is_average_) {
      return sum;
    }
    if (result_type_ == kNumeric) {
      return divide_numerics(sum, make_numeric(row_count_));
    }
    return scale_interval(Interval::from_value(sum), 1, static_cast<double>(row_count_)).to_value();
  }

 private:
  void add_to_numeric_sum(const Value& value) {
    numeric_sum_.add_value(value);
    record_state_size(value.get_shared_size());
  }

  void add_to_sum(const Value& value) {
    sum_ = sum_.is_null() ? value : add_values(sum_, value, result_type_);
  }

  Oid result_type_;
  bool is_average_;
  int64_t row_count_ = 0;
  __int128 integer_sum_ = 0;
  NumericSum numeric_sum_;
  Value sum_;  // Of floats or intervals.
};

struct VarianceOptions {
  bool is_sample;
  bool is_standard_deviation;
};

class NumericVarianceAccumulator : public MergeableAccumulator {
 public:
  explicit NumericVarianceAccumulator(VarianceOptions options) : options_(options) {}

  void add_row(const FunctionCall& call) override {
    const Value value =
        cast_value(call[0], call.argument_types[0].oid, kNumeric, CastContext::kImplicit);
    ++row_count_;
    add_to_sums(value, value, value);
  }

  void merge_state(const Accumulator& accumulator) override {
    const auto& other = static_cast<const NumericVarianceAccumulator&>(accumulator);
    row_count_ += other.row_count_;
    add_to_sums(other.sum_, other.sum_of_squares_, make_numeric(1));
  }

  Value get_result() const override {
    const int64_t degrees_of_freedom = row_count_ - (options_.is_sample ? 1 : 0);
    if (degrees_of_freedom <= 0) {
      return {};
    }
    Value numerator = multiply_and_add_exactly(
        make_numeric(row_count_), sum_of_squares_,
        multiply_and_add_exactly(negate_numeric(sum_), sum_, make_numeric(0)));
    if (get_numeric_sign(numerator) <= 0) {
      return is_finite_numeric(numerator) ? make_numeric(0) : numerator;
    }
    const Value variance =
        divide_numerics(numerator, make_numeric(__int128{row_count_} * degrees_of_freedom));
    return options_.is_standard_deviation
               ? compute_numeric_square_root(variance, get_scale(variance))
               : variance;
  }

 private:
  // The sum of squares grows by `left_factor` * `right_factor`.
  void add_to_sums(const Value& value, const Value& left_factor, const Value& right_factor) {
    sum_ = multiply_and_add_exactly(value, make_numeric(1), sum_);
    sum_of_squares_ = multiply_and_add_exactly(left_factor, right_factor, sum_of_squares_);
    record_state_size(sum_.get_shared_size() + sum_of_squares_.get_shared_size());
  }

  VarianceOptions options_;
  int64_t row_count_ = 0;
  Value sum_ = make_numeric(0);
  Value sum_of_squares_ = make_numeric(0);
};

// Uses the Youngs-Cramer algorithm, so that its rounding errors equal PostgreSQL's.
class FloatVarianceAccumulator : public MergeableAccumulator {
 public:
  explicit FloatVarianceAccumulator(VarianceOptions options) : options_(options) {}

  void add_row(const FunctionCall& call) override {
    const double value = call[0].get_float();
    const double previous_count = row_count_++;
    sum_ = add_values(sum_, call[0], kFloat8);
    if (!std::isfinite(value)) {
      squared_deviations_ = NAN;
    } else if (previous_count > 0) {
      const double deviation = value * row_count_ - sum_.get_float();
      squared_deviations_ += deviation * deviation / (row_count_ * previous_count);
    }
    check_overflow();
  }

  void merge_state(const Accumulator& accumulator) override {
    const auto& other = static_cast<const FloatVarianceAccumulator&>(accumulator);
    squared_deviations_ += other.squared_deviations_;
    if (row_count_ > 0 && other.row_count_ > 0) {
      const double distance = get_mean().get_float() - other.get_mean().get_float();
      squared_deviations_ +=
          row_count_ * other.row_count_ * distance * distance / (row_count_ + other.row_count_);
    }
    row_count_ += other.row_count_;
    sum_ = add_values(sum_, other.sum_, kFloat8);
    check_overflow();
  }

  Value get_result() const override {
    const double degrees_of_freedom = row_count_ - (options_.is_sample ? 1 : 0);
    if (degrees_of_freedom <= 0) {
      return {};
    }
    const double variance = squared_deviations_ / degrees_of_freedom;
    return Value::from_float(options_.is_standard_deviation ? std::sqrt(variance) : variance);
  }

 protected:
  Value get_mean() const {
    return row_count_ == 0 ? Value() : Value::from_float(sum_.get_float() / row_count_);
  }

 private:
  void check_overflow() const {
    if (std::isinf(squared_deviations_)) {
      throw Error(sql_state::kNumericValueOutOfRange, "value out of range: overflow");
    }
  }

  VarianceOptions options_;
  double row_count_ = 0;
  Value sum_ = Value::from_float(0);
  double squared_deviations_ = 0;
};

// As in PostgreSQL, it overflows when the variance does.
class FloatAverageAccumulator : public FloatVarianceAccumulator {
 public:
  FloatAverageAccumulator() : FloatVarianceAccumulator({}) {}

  Value get_result() const override { return get_mean(); }
};

// Keeps the greatest value if `direction` is 1, and the least if it is -1.
class ExtremumAccumulator : public MergeableAccumulator {
 public:
  explicit ExtremumAccumulator(int direction) : direction_(direction) {}

  void add_row(const FunctionCall& call) override {
    add_value(call[0], call.argument_types[0].oid);
  }

  void merge_state(const Accumulator& accumulator) override {
    const auto& other = static_cast<const ExtremumAccumulator&>(accumulator);
    if (!other.extremum_.is_null()) {
      add_value(other.extremum_, other.type_);
    }
  }

  Value get_result() const override { return extremum_; }

 private:
  void add_value(const Value& value, Oid type) {
    if (extremum_.is_null() || direction_ * compare_values(value, extremum_, type) >= 0) {
      extremum_ = value;
      type_ = type;
      record_state_size(value.get_shared_size());
    }
  }

  int direction_;
  Oid type_ = kInvalidOid;
  Value extremum_;
};

template <typename Operation>
class BitwiseAccumulator : public MergeableAccumulator {
 public:
  void add_row(const FunctionCall& call) override { add_value(call[0]); }

  void merge_state(const Accumulator& accumulator) override {
    const auto& other = static_cast<const BitwiseAccumulator&>(accumulator);
    if (!other.result_.is_null()) {
      add_value(other.result_);
    }
  }

  Value get_result() const override { return result_; }

 private:
  void add_value(const Value& value) {
    result_ = result_.is_null()
                  ? value
                  : Value::from_integer(Operation()(result_.get_integer(), value.get_integer()));
  }

  Value result_;
};

class StringAccumulator : public Accumulator {
 public:
  bool retains_rows() const override { return true; }

  void add_row(const FunctionCall& call) override {
    if (call[0].is_null()) {
      return;
    }
    if (!text_) {
      text_.emplace();
    } else if (!call[1].is_null()) {
      *text_ += call[1].get_bytes();
    }
    check_new_value_size(text_->append(call[0].get_bytes()).size());
  }
  Value get_result() const override { return text_ ? Value::from_bytes(*text_) : Value(); }

 private:
  std::optional<std::string> text_;
};

class ArrayAccumulator : public Accumulator {
 public:
  bool retains_rows() const override { return true; }

  void add_row(const FunctionCall& call) override {
    check_new_value_size(elements_.size() * sizeof(Value));
    elements_.push_back(call[0]);
  }
  Value get_result() const override {
    return elements_.empty() ? Value() : Value::from_array(elements_);
  }

 private:
  std::vector<Value> elements_;
};

// Catalog queries aggregate arrays over relations that have no rows here, such as pg_inherits.
class NestedArrayAccumulator : public Accumulator {
 public:
  void add_row(const FunctionCall&) override { throw_unsupported("a multidimensional array"); }
  Value get_result() const override { return {}; }
};

template <typename Implementation, bool kIsStrict = true>
void add_aggregate(FunctionRegistry& registry, const char* name,
                   std::vector<FunctionParameter> parameters, Oid result_type, auto... arguments) {
  registry.add_function(
      {.name = name,
       .parameters = std::move(parameters),
       .result_type = result_type,
       .is_strict = kIsStrict,
       .make_accumulator = [=] { return std::make_unique<Implementation>(arguments...); }});
}

}  // namespace

void add_aggregate_functions(FunctionRegistry& registry) {
  add_aggregate<CountAccumulator>(registry, "count", {}, kInt8);
  add_aggregate<CountAccumulator>(registry, "count", {kAny}, kInt8);
  constexpr Oid kSumTypes[][3] = {{kInt2, kInt8, kNumeric},         {kInt4, kInt8, kNumeric},
                                  {kInt8, kNumeric, kNumeric},      {kNumeric, kNumeric, kNumeric},
                                  {kFloat4, kFloat4, kFloat8},      {kFloat8, kFloat8, kFloat8},
                                  {kInterval, kInterval, kInterval}};
  for (const auto& [input_type, sum_type, average_type] : kSumTypes) {
    add_aggregate<SumAccumulator>(registry, "sum", {input_type}, sum_type, sum_type, false);
    if (is_float_type(input_type)) {
      add_aggregate<FloatAverageAccumulator>(registry, "avg", {input_type}, average_type);
    } else {
      add_aggregate<SumAccumulator>(registry, "avg", {input_type}, average_type, average_type,
                                    true);
    }
  }
  for (const Oid type :
       {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8, kText, kBpchar, kBytea, kOid, kDate, kTime,
        kTimestamp, kTimestamptz, kInterval, kPgLsn, kXid8, kAnyArray, kAnyEnum}) {
    add_aggregate<ExtremumAccumulator>(registry, "min", {type}, type, -1);
    add_aggregate<ExtremumAccumulator>(registry, "max", {type}, type, 1);
  }
  add_aggregate<ExtremumAccumulator>(registry, "bool_and", {kBool}, kBool, -1);
  add_aggregate<ExtremumAccumulator>(registry, "every", {kBool}, kBool, -1);
  add_aggregate<ExtremumAccumulator>(registry, "bool_or", {kBool}, kBool, 1);
  for (const Oid type : {kInt2, kInt4, kInt8}) {
    add_aggregate<BitwiseAccumulator<std::bit_and<>>>(registry, "bit_and", {type}, type);
    add_aggregate<BitwiseAccumulator<std::bit_or<>>>(registry, "bit_or", {type}, type);
    add_aggregate<BitwiseAccumulator<std::bit_xor<>>>(registry, "bit_xor", {type}, type);
  }
  add_aggregate<StringAccumulator, false>(registry, "string_agg", {kText, kText}, kText);
  add_aggregate<StringAccumulator, false>(registry, "string_agg", {kBytea, kBytea}, kBytea);
  add_aggregate<ArrayAccumulator, false>(registry, "array_agg", {kAnyNonArray}, kAnyArray);
  add_aggregate<NestedArrayAccumulator, false>(registry, "array_agg", {kAnyArray}, kAnyArray);
  constexpr std::pair<const char*, VarianceOptions> kVarianceFunctions[] = {
      {"variance", {true, false}}, {"var_samp", {true, false}},   {"var_pop", {false, false}},
      {"stddev", {true, true}},    {"stddev_samp", {true, true}}, {"stddev_pop", {false, true}}};
  for (const auto& [name, options] : kVarianceFunctions) {
    for (const Oid type : {kInt2, kInt4, kInt8, kNumeric}) {
      add_aggregate<NumericVarianceAccumulator>(registry, name, {type}, kNumeric, options);
    }
    for (const Oid type : {kFloat4, kFloat8}) {
      add_aggregate<FloatVarianceAccumulator>(registry, name, {type}, kFloat8, options);
    }
  }
}

}  // namespace walshift::sql
