#pragma once

#include <exception>
#include <string>
#include <string_view>

#include "common/bytes.h"

// The framing of PostgreSQL's frontend/backend protocol, versions 3.0 and 3.2.
namespace walshift::protocol {

enum class FrontendType : char {
  kBind = 'B',
  kClose = 'C',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyFail = 'f',
  kDescribe = 'D',
  kExecute = 'E',
  kFlush = 'H',
  kFunctionCall = 'F',
  kParse = 'P',
  kQuery = 'Q',
  kSaslResponse = 'p',
  kSync = 'S',
  kTerminate = 'X',
};

enum class BackendType : char {
  kAuthentication = 'R',
  kBackendKeyData = 'K',
  kBindComplete = '2',
  kCloseComplete = '3',
  kCommandComplete = 'C',
  kCopyBothResponse = 'W',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyInResponse = 'G',
  kCopyOutResponse = 'H',
  kDataRow = 'D',
  kEmptyQueryResponse = 'I',
  kErrorResponse = 'E',
  kNegotiateProtocolVersion = 'v',
  kNoData = 'n',
  kNoticeResponse = 'N',
  kNotificationResponse = 'A',
  kParameterDescription = 't',
  kParameterStatus = 'S',
  kParseComplete = '1',
  kPortalSuspended = 's',
  kReadyForQuery = 'Z',
  kRowDescription = 'T',

  // Only between a node and a relay (gateway/messages.h).
  kResumePoint = '!',
  kResumeToken = '#',
  kResumeRetry = '$',     // This node is not the primary.
  kSideEffect = '%',      // The current request must be neither repeated nor reported as failed.
  kSequenceValues = '&',  // From version 3. Precedes the output that can reveal them.
  kMissingSlot = '?',     // From version 3. The request names a slot that this node lacks.
  kStatementTypes = '*',  // From version 3. Precedes ParseComplete, with what Parse has inferred.
  kSlotCreation =
      '+',  // From version 4. The body of the RollbackRequest for a creation that begins.
};

struct Message {
  FrontendType type;
  std::string_view body;
};

// Appends one backend message to `output`. The destructor completes the message, or removes it
// during stack unwinding, so that an ErrorResponse never follows a partial message. Do not wait
// while a writer exists.
class MessageWriter : public ByteWriter {
 public:
  MessageWriter(std::string& output, BackendType type)
      : ByteWriter(output), output_(output), start_offset_(output.size()) {
    const char header[] = {static_cast<char>(type), 0, 0, 0, 0};
    output.append(header, sizeof(header));
  }
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;

  ~MessageWriter() {
    if (std::uncaught_exceptions() > exception_count_) [[unlikely]] {
      output_.resize(start_offset_);
    } else {
      patch_length(start_offset_ + 1, output_.size() - start_offset_ - 1);
    }
  }

  void write_c_string(std::string_view text) {
    write_bytes(text.substr(0, text.find('\0')));
    output_.push_back('\0');
  }

  // Writes a 32-bit length, followed by the bytes that `append(output)` appends.
  template <typename Append>
  void write_field(Append&& append) {
    const size_t offset = output_.size();
    write_fixed<uint32_t>(0);
    append(output_);
    patch_length(offset, output_.size() - offset - sizeof(uint32_t));
  }

  void write_null_field() { write_big_endian<int32_t>(-1); }

 private:
  void patch_length(size_t offset, size_t length) {
    const uint32_t encoded = swap_bytes(static_cast<uint32_t>(length));
    std::memcpy(output_.data() + offset, &encoded, sizeof(encoded));
  }

  std::string& output_;
  size_t start_offset_;
  int exception_count_ = std::uncaught_exceptions();
};

// Reads a message body. Malformed input throws 08P01.
class MessageReader : public ByteReader {
 public:
  explicit MessageReader(std::string_view body) : ByteReader(body, sql_state::kProtocolViolation) {}

  std::string_view read_c_string() {
    // Most names of portals are empty.
    const size_t size = get_remaining().starts_with('\0') ? 0 : get_remaining().find('\0');
    if (size == std::string_view::npos) [[unlikely]] {
      throw_unterminated_string();
    }
    return {read_bytes(size + 1).data(), size};
  }

  void expect_end() const {
    if (!is_at_end()) [[unlikely]] {
      throw_trailing_bytes(get_remaining().size());
    }
  }

 private:
  [[noreturn, gnu::noinline]] static void throw_unterminated_string() {
    throw Error(sql_state::kProtocolViolation, "unterminated string in message");
  }
  [[noreturn, gnu::noinline]] static void throw_trailing_bytes(size_t size) {
    throw Error(sql_state::kProtocolViolation, "message has {} trailing bytes", size);
  }
};

}  // namespace walshift::protocol
