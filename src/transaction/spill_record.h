#pragma once

#include "transaction/write.h"

// A record of a Spill's file: a write, and the offset of the previous write to its key.
namespace walshift::transaction {

inline constexpr uint64_t kNoSpillOffset = UINT64_MAX;

void encode_spilled_write(const Write& write, uint64_t previous_offset, std::string& record);

// The result points into `record`.
Write decode_spilled_write(std::string_view record, uint64_t& previous_offset);

}  // namespace walshift::transaction
