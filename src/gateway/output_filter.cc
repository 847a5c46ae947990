#include "gateway/output_filter.h"

#include <algorithm>

namespace walshift::gateway {
namespace {

using enum protocol::BackendType;

constexpr size_t kHeaderSize = 1 + sizeof(uint32_t);

// An error can follow only a whole message, so a smaller one waits for its end.
constexpr size_t kMaxBufferedMessageSize = size_t{16} << 10;

// Enough for the Parse messages of the longest request that can move.
constexpr size_t kMaxParseResponseSize = size_t{2} << 20;

bool is_for_relay(protocol::BackendType type) {
  return type == kResumePoint || type == kResumeToken || type == kResumeRetry ||
         type == kSideEffect || type == kSequenceValues || type == kMissingSlot ||
         type == kStatementTypes || type == kSlotCreation;
}

// Each message of an extended query has one such response.
bool is_completion(protocol::BackendType type) {
  return type == kParseComplete || type == kBindComplete || type == kRowDescription ||
         type == kNoData || type == kCommandComplete || type == kPortalSuspended ||
         type == kEmptyQueryResponse || type == kCloseComplete;
}

bool is_partial_result(protocol::BackendType type) {
  return type == kDataRow || is_completion(type) || type == kParameterDescription ||
         type == kNoticeResponse || type == kCopyOutResponse || type == kCopyData ||
         type == kCopyDone;
}

}  // namespace

void OutputFilter::reset_progress() {
  progress_ = Progress::kNothing;
  completed_work_ = {};
}

void OutputFilter::discard_input() {
  input_.clear();
  if (progress_ == Progress::kNothing) {
    reset_progress();  // A repetition starts with the sequence values of the resume point.
  }
}

// `body` is empty for a large message.
OutputFilter::Progress OutputFilter::record_message(protocol::BackendType type,
                                                    std::string_view body) {
  completed_work_.completion_count += is_completion(type) ? 1 : 0;
  if (type == kDataRow || type == kCommandComplete || type == kCopyData) {
    rollback_requests_.clear();
  }
  if (type != kCommandComplete) {
    return is_partial_result(type) ? Progress::kPartialResult : Progress::kIrrevocable;
  }
  const std::string_view command = body.substr(0, body.find_first_of(std::string_view(" \0", 2)));
  const bool is_begin = command == "BEGIN" || command == "START";
  completed_work_.has_begun_block |= is_begin;
  completed_work_.may_have_set_modes |= is_begin || command == "SET";
  return command == "COMMIT" || command == "ROLLBACK" || command == "DISCARD"
             ? Progress::kIrrevocable
             : Progress::kPartialResult;
}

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
    const bool is_buffered = is_for_relay(type) || size <= kMaxBufferedMessageSize;
    if (is_buffered && input.size() < size) {
      break;
    }
    const std::string_view body = input.substr(kHeaderSize, is_buffered ? size - kHeaderSize : 0);
    if (completed_work_.parse_responses.size() > kMaxParseResponseSize) [[unlikely]] {
      progress_ = Progress::kIrrevocable;
    } else if (type == kStatementTypes || type == kParseComplete) {
      completed_work_.parse_responses += input.substr(0, size);
    }
    if (!is_for_relay(type)) {
      remaining_size_ = size;
      progress_ = std::max(progress_, record_message(type, body));
      if (type == kBackendKeyData) {
        handle_message(type, body);
      }
      continue;
    }
    if (type == kResumePoint) {
      reset_progress();
      rollback_requests_.clear();
    } else if (type == kSlotCreation) {
      rollback_requests_.push_back({std::string(body)});
    } else if (type == kSequenceValues) {
      completed_work_.sequence_values = body;
    } else if (type == kSideEffect) {
      progress_ = Progress::kIrrevocable;
    }
    handle_message(type, body);
    input.remove_prefix(size);
  }
  // A new string, so that an idle session keeps no buffer.
  std::string(input).swap(input_);
}

}  // namespace walshift::gateway
