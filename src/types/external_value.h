#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "common/mutex.h"
#include "types/row_codec.h"

// An external value is a large string or array that is stored once, immutable, outside its row. The
// row has a reference to it. See journal/external-values.md.
namespace walshift::types {

struct ValueReference {
  // These two identify the value: a term has one primary, which never repeats a number.
  Term term = 0;
  uint64_t number = 0;

  // These describe the stored form, which is a field with attribute number 0.
  uint32_t size = 0;
  uint32_t checksum = 0;
  bool is_array = false;

  bool operator==(const ValueReference&) const = default;
};

// Reads the external values of one table. Thread-safe.
class ValueSource {
 public:
  virtual ~ValueSource() = default;

  // Can wait.
  virtual Value read_value(const ValueReference& reference) const = 0;
};

// The state that the copies of an external Value share. Thread-safe.
class ExternalValue {
 public:
  explicit ExternalValue(const ValueReference& reference) : reference_(reference) {}

  const ValueReference& get_reference() const { return reference_; }

  // The reader of a row calls one of these before it passes the value on, so set_source needs no
  // lock.
  void set_source(std::shared_ptr<const ValueSource> source) NO_THREAD_SAFETY_ANALYSIS {
    source_ = std::move(source);
  }
  void set_contents(Value contents);

  // Returns null once the contents are loaded.
  std::shared_ptr<const ValueSource> get_source() const;

  // The first call reads the source, and releases it. Throws XX000 if there is none.
  const Value& load_contents();

 private:
  const ValueReference reference_;
  std::atomic<bool> is_loaded_ = false;
  mutable Mutex mutex_;
  std::shared_ptr<const ValueSource> source_ GUARDED_BY(mutex_);
  Value contents_;  // Written under mutex_, and constant once is_loaded_ is set.
};

// A field of an encoded row.
struct EncodedField {
  AttributeNumber attribute_number = 0;
  std::string_view bytes;  // Includes the header.
  std::optional<ValueReference> reference;
};

// The row codec's functions for external values.
std::vector<EncodedField> list_fields(std::string_view row);
void append_reference_field(std::string& output, AttributeNumber attribute_number,
                            const ValueReference& reference);

// Gives the encoded `field` the attribute number 0, in place. Returns the part that it now
// occupies.
std::string_view remove_attribute_number(std::span<char> field);

}  // namespace walshift::types
