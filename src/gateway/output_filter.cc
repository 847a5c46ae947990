#include "gateway/output_filter.h"

#include <algorithm>

namespace walshift::gateway {
namespace {

using enum protocol::BackendType;

constexpr size_t kHeaderSize = 1 + sizeof(uint32_t);

bool is_for_relay(protocol::BackendType type) {
  return type == kResumePoint || type == kResumeToken || type == kResumeRetry ||
         type == kSideEffect;
}

bool is_partial_result(protocol::BackendType type) {
  return type == kDataRow || type == kRowDescription || type == kBindComplete || type == kNoData ||
         type == kParameterDescription || type == kNoticeResponse || type == kCopyOutResponse ||
         type == kCopyData;
}

}  // namespace

void OutputFilter::filter_input(std::string& output, Handler handle_message) {
  std::string_view input = input_;
  while (!input.empty()) {
    if (remaining_size_ > 0) {
      const size_t size = std::min(remaining_size_, input.size());
      output += input.substr(0, size);
      input.remove_prefix(size);
      remaining_size_ -= size;
      continue;
    }
    if (input.size() < kHeaderSize) {
      break;
    }
    protocol::MessageReader header(input);
    const auto type = header.read_fixed<protocol::BackendType>();
    const size_t size = size_t{1} + header.read_big_endian<uint32_t>();
    if (size < kHeaderSize) {
      throw Error(sql_state::kProtocolViolation, "a node sent a message of length {}", size - 1);
    }
    if (!is_for_relay(type)) {
      remaining_size_ = size;
      progress_ = std::max(
          progress_, is_partial_result(type) ? Progress::kPartialResult : Progress::kIrrevocable);
      continue;
    }
    if (input.size() < size) {
      break;
    }
    if (type == kResumePoint || type == kSideEffect) {
      progress_ = type == kSideEffect ? Progress::kIrrevocable : Progress::kNothing;
    }
    handle_message(type, input.substr(kHeaderSize, size - kHeaderSize));
    input.remove_prefix(size);
  }
  // A new string, so that an idle session keeps no buffer.
  std::string(input).swap(input_);
}

}  // namespace walshift::gateway
