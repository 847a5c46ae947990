#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "common/identifiers.h"

namespace walshift::types {

struct Array;
class ExternalValue;
struct Record;
struct ValueReference;

// An immutable, owning SQL value. A copy does not allocate and may be used on another thread.
// A value has a representation but no SQL type; its column or expression supplies that.
// The attribute lets functions take and return it in two registers.
class [[clang::trivial_abi]] Value {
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

  Value(const Value& other) : data_(other.data_) {
    if (is_shared()) {
      get_block()->reference_count.fetch_add(1, std::memory_order_relaxed);
    }
  }
  Value(Value&& other) noexcept : data_(std::exchange(other.data_, {})) {}
  Value& operator=(Value other) noexcept {
    std::swap(data_, other.data_);
    return *this;
  }
  ~Value() {
    if (is_shared()) {
      release_block(get_block(), get_tag(), get_shared_size());
    }
  }

  static Value from_bool(bool value) { return from_integer(value ? 1 : 0); }
  static Value from_integer(int64_t value) { return {kIntegerTag, value}; }
  static Value from_lsn(Lsn lsn) { return from_integer(static_cast<int64_t>(lsn)); }
  static Value from_float(double value) { return {kFloatTag, value}; }
  // Throws 54000 above kMaxValueSize.
  static Value from_bytes(std::string_view bytes);
  static Value from_text(std::string_view text) { return from_bytes(text); }
  static Value from_array(std::vector<Value> elements, int32_t lower_bound = 1);
  static Value from_record(Record record);
  static Value from_reference(const ValueReference& reference);

  // An external string or array (types/external_value.h) behaves like any other, but the first
  // get_bytes or get_array reads its contents, which can wait. Until then it retains a snapshot.
  bool is_external() const { return get_tag() >= kExternalBytesTag; }
  ExternalValue& get_external() const;

  Kind get_kind() const { return static_cast<Kind>(get_tag() & kKindMask); }
  bool is_null() const { return get_tag() == kNullTag; }
  // For a nullable bool: false for NULL.
  bool is_true() const { return !is_null() && get_bool(); }

  // Returns the size of the string or array that copies of this value share, or 0. An array's size
  // omits its large elements, and that of an external value is its stored size.
  size_t get_shared_size() const { return is_shared() ? static_cast<uint32_t>(data_.tail) : 0; }

  // Each accessor throws XX000 for another kind. Views and references are valid until this object
  // is moved, assigned or destroyed.
  bool get_bool() const { return get_integer() != 0; }
  int64_t get_integer() const { return get_payload<int64_t>(kIntegerTag); }
  Lsn get_lsn() const { return static_cast<Lsn>(get_integer()); }
  double get_float() const { return get_payload<double>(kFloatTag); }
  std::string_view get_bytes() const {
    if ((get_tag() & (kKindMask | kSharedFlag)) == kInlineBytesTag) {
      return {reinterpret_cast<const char*>(&data_), size_t{get_tag()} >> kInlineSizeShift};
    }
    if (get_tag() != kSharedBytesTag) [[unlikely]] {
      return load_external_bytes();
    }
    return {reinterpret_cast<const char*>(get_block() + 1), static_cast<uint32_t>(data_.tail)};
  }
  std::string_view get_text() const { return get_bytes(); }
  const Array& get_array() const;
  const Record& get_record() const;

  // Compares representations: NULL equals NULL, and numeric 1.0 differs from 1.00. SQL equality is
  // in types/compare.h.
  bool operator==(const Value& other) const;

 private:
  // A tag has the Kind in bits 0-2, the size of inline bytes in bits 3-6, and kSharedFlag.
  static constexpr uint8_t kKindMask = 7;
  static constexpr int kInlineSizeShift = 3;
  static constexpr uint8_t kSharedFlag = 0x80;
  static constexpr uint8_t kExternalFlag = 0x40;  // Only with kSharedFlag.
  enum Tag : uint8_t {
    kNullTag,
    kIntegerTag,
    kFloatTag,
    kInlineBytesTag,
    kSharedBytesTag = kInlineBytesTag | kSharedFlag,
    kArrayTag,
    kRecordTag,
    kExternalBytesTag = kSharedBytesTag | kExternalFlag,
    kExternalArrayTag,
  };

  // Not a std::variant, whose copies, moves and destructor are calls. The last byte is the tag, and
  // inline bytes use the other 15. Shared bytes have their size in the low half of `tail`.
  struct Data {
    uint64_t payload;
    uint64_t tail;
  };
  static constexpr int kTagShift = 56;
  static_assert(std::endian::native == std::endian::little);

  // The header of a shared allocation.
  struct Block {
    std::atomic<uint64_t> reference_count = 1;
  };
  template <typename Contents>
  struct ObjectBlock;
  struct ExternalBlock;

  template <typename Payload>
  Value(Tag tag, Payload payload)
      : data_{std::bit_cast<uint64_t>(payload), uint64_t{tag} << kTagShift} {}

  Tag get_tag() const { return static_cast<Tag>(data_.tail >> kTagShift); }
  bool is_shared() const { return (get_tag() & kSharedFlag) != 0; }
  Block* get_block() const { return std::bit_cast<Block*>(data_.payload); }

  template <typename Payload>
  Payload get_payload(Tag expected_tag) const {
    if (get_tag() != expected_tag) [[unlikely]] {
      throw_wrong_kind(get_tag(), expected_tag);
    }
    return std::bit_cast<Payload>(data_.payload);
  }

  [[noreturn]] static void throw_wrong_kind(Tag tag, Tag expected_tag);
  [[gnu::cold]] std::string_view load_external_bytes() const;
  static void release_block(Block* block, Tag tag, size_t size) noexcept;
  static Value share_bytes(std::string_view bytes);
  void set_shared_size(size_t size);

  Data data_{};
};

using Row = std::vector<Value>;

// A value is large if get_shared_size returns at least this.
inline constexpr size_t kLargeValueSize = size_t{64} << 10;

// Returns the total size of the process's large values. Thread-safe.
size_t get_large_value_memory();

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
