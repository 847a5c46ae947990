#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string_view>
#include <variant>
#include <vector>

#include "common/identifiers.h"

namespace walshift::types {

struct Array;
struct Record;

// An immutable, owning SQL value. A copy does not allocate and may be used on another thread.
// A value has a representation but no SQL type; its column or expression supplies that.
class Value {
 public:
  enum class Kind {
    kNull,
    // bool, the integers, "char", oid and its aliases, xid, pg_lsn, date (days since 2000-01-01),
    // time (microseconds) and both timestamps (WallTime).
    kInteger,
    kFloat,
    // The string types, unknown, bytea, uuid, void (empty), numeric (its output text) and interval.
    kBytes,
    kArray,
    kRecord,
  };

  // NULL.
  Value() = default;

  static Value from_bool(bool value) { return from_integer(value ? 1 : 0); }
  static Value from_integer(int64_t value) { return {std::in_place, value}; }
  static Value from_lsn(Lsn lsn) { return from_integer(static_cast<int64_t>(lsn)); }
  static Value from_float(double value) { return {std::in_place, value}; }
  // Throws 54000 above kMaxValueSize.
  static Value from_bytes(std::string_view bytes);
  static Value from_text(std::string_view text) { return from_bytes(text); }
  static Value from_array(std::vector<Value> elements, int32_t lower_bound = 1);
  static Value from_record(Record record);

  Kind get_kind() const {
    return std::holds_alternative<SharedBytes>(data_) ? Kind::kBytes
                                                      : static_cast<Kind>(data_.index());
  }
  bool is_null() const { return data_.index() == 0; }
  // For a nullable bool: false for NULL.
  bool is_true() const { return !is_null() && get_bool(); }

  // Each accessor requires the matching kind. Views and references are valid until this object is
  // moved, assigned or destroyed.
  bool get_bool() const { return get_integer() != 0; }
  int64_t get_integer() const { return std::get<int64_t>(data_); }
  Lsn get_lsn() const { return static_cast<Lsn>(get_integer()); }
  double get_float() const { return std::get<double>(data_); }
  std::string_view get_bytes() const {
    if (const auto* bytes = std::get_if<InlineBytes>(&data_)) {
      return {bytes->data.data(), bytes->size};
    }
    const char* block = std::get<SharedBytes>(data_).get();
    uint32_t size;
    std::memcpy(&size, block, sizeof(size));
    return {block + sizeof(size), size};
  }
  std::string_view get_text() const { return get_bytes(); }
  const Array& get_array() const { return *std::get<std::shared_ptr<const Array>>(data_); }
  const Record& get_record() const { return *std::get<std::shared_ptr<const Record>>(data_); }

  // Compares representations: NULL equals NULL, and numeric 1.0 differs from 1.00. SQL equality is
  // in types/compare.h.
  bool operator==(const Value& other) const;

 private:
  struct InlineBytes {
    std::array<char, 15> data;
    uint8_t size;
  };
  // A uint32_t size followed by the bytes, in one allocation.
  using SharedBytes = std::shared_ptr<const char[]>;

  template <typename T>
  Value(std::in_place_t, T data) : data_(std::in_place_type<T>, std::move(data)) {}

  // In the order of Kind, then SharedBytes.
  std::variant<std::monostate, int64_t, double, InlineBytes, std::shared_ptr<const Array>,
               std::shared_ptr<const Record>, SharedBytes>
      data_;
};

using Row = std::vector<Value>;

// Arrays have one dimension.
struct Array {
  std::vector<Value> elements;
  int32_t lower_bound = 1;

  bool operator==(const Array&) const = default;
};

// A value of the pseudo-type record. It cannot be stored.
struct Record {
  std::vector<Oid> field_types;
  std::vector<Value> fields;
  Value field_names;  // A text array.

  bool operator==(const Record&) const = default;
};

inline constexpr size_t kMaxValueSize = (size_t{1} << 30) - 1;

// Throws 54000 if `size` exceeds kMaxValueSize.
void check_value_size(size_t size);

}  // namespace walshift::types
