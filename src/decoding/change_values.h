#pragma once

#include "decoding/output_plugin.h"
#include "types/external_value.h"

namespace walshift::decoding {

// Reads the external values of one row change at a time, if the plugin uses them. The decoder's
// caller retains them in the store. `environment` must outlive it. Only for the decoder's task.
class ChangeValues final : public types::ValueSource,
                           public std::enable_shared_from_this<ChangeValues> {
 public:
  explicit ChangeValues(const DecoderEnvironment& environment) : environment_(environment) {}

  // Makes the external values of `change` readable, until the next call.
  void bind_values(const RowChange& change, catalog::StorageId storage_id);

  // Throws 58P01 if the value has been erased.
  types::Value read_value(const types::ValueReference& reference) const override;

  // The bytes read since the last reset.
  size_t get_read_size() const { return read_size_; }
  void reset_read_size() { read_size_ = 0; }

 private:
  const DecoderEnvironment& environment_;
  catalog::StorageId storage_id_ = 0;
  size_t change_size_ = 0;  // Of all external values of the change.
  mutable size_t read_size_ = 0;
};

}  // namespace walshift::decoding
