#include "server/copy/format.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/bytes.h"
#include "types/input_memory.h"
#include "types/text.h"
#include "types/value.h"

namespace walshift::server {
namespace {

using sql_state::kBadCopyFileFormat;

constexpr std::string_view kEndMarker = "\\.";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kControlCharacters = "\b\f\n\r\t\v";
constexpr std::string_view kControlEscapes = "bfnrtv";

// Returns the size of the longest prefix of `text` that has none of `characters` and no byte from
// kFirstControl to '\r'. Callers process such a prefix at once, and only the rest byte by byte.
template <uint8_t kFirstControl = '\n'>
size_t get_plain_prefix_size(std::string_view text, std::same_as<char> auto... characters) {
  const auto is_special = [&](auto bytes) {
    return ((bytes >= kFirstControl) & (bytes <= uint8_t{'\r'})) |
           ((bytes == static_cast<uint8_t>(characters)) | ...);
  };
  using Block [[gnu::vector_size(16)]] = uint8_t;
  size_t size = 0;
  for (Block block; size + sizeof(block) <= text.size(); size += sizeof(block)) {
    std::memcpy(&block, text.data() + size, sizeof(block));
    if (const auto mask = std::bit_cast<__uint128_t>(is_special(block)); mask != 0) {
      return size + std::countr_zero(mask) / 8;
    }
  }
  while (size < text.size() && !is_special(static_cast<uint8_t>(text[size]))) {
    ++size;
  }
  return size;
}

void append_text_field(std::string& output, std::string_view text, char delimiter) {
  if (text.starts_with(kByteOrderMark)) {
    output += R"(\357\273\277)";  // So that CopyReader keeps the character.
    text.remove_prefix(kByteOrderMark.size());
  }
  const size_t plain_size = get_plain_prefix_size<'\b'>(text, '\\', delimiter);
  output += text.substr(0, plain_size);
  for (const char character : text.substr(plain_size)) {
    if (character >= '\b' && character <= '\r') {
      output += {'\\', kControlEscapes[kControlCharacters.find(character)]};
    } else if (character == '\\' || character == delimiter) {
      output += {'\\', character};
    } else {
      output += character;
    }
  }
}

// Reads what follows a backslash in the text format.
char read_escape(types::Scanner& scanner) {
  if (scanner.is_at_end() || scanner.peek_character() == '.') {
    throw Error(kBadCopyFileFormat, "invalid backslash sequence; write a backslash as \\\\");
  }
  const bool is_hexadecimal =
      types::get_digit_value(scanner.peek_character(1)) < 16 && scanner.consume('x');
  const int base = is_hexadecimal ? 16 : 8;
  const int max_digit_count = is_hexadecimal ? 2 : 3;
  int value = 0;
  int digit_count = 0;
  for (; digit_count < max_digit_count && types::get_digit_value(scanner.peek_character()) < base;
       ++digit_count) {
    value = value * base + types::get_digit_value(scanner.read_character());
  }
  if (digit_count > 0) {
    return static_cast<char>(value);
  }
  const char character = scanner.read_character();
  const size_t index = kControlEscapes.find(character);
  return index == std::string_view::npos ? character : kControlCharacters[index];
}

void read_text_field(types::Scanner& scanner, const CopyOptions& options, CopyField& field) {
  // The null text is compared before escapes are resolved.
  bool is_escaped = false;
  const std::string_view raw_text = scanner.read_while([&](char character) {
    const bool is_end = !is_escaped && character == options.delimiter;
    is_escaped = !is_escaped && character == '\\';
    return !is_end;
  });
  field.is_null = raw_text == options.null_text;
  for (types::Scanner field_scanner(raw_text); !field.is_null && !field_scanner.is_at_end();) {
    field.bytes += field_scanner.read_while([](char character) { return character != '\\'; });
    if (field_scanner.consume('\\')) {
      field.bytes += read_escape(field_scanner);
    }
  }
}

void read_csv_field(types::Scanner& scanner, const CopyOptions& options, const CopyColumn& column,
                    CopyField& field) {
  bool has_quotes = false;
  bool is_in_quotes = false;
  while (!scanner.is_at_end() && (is_in_quotes || scanner.peek_character() != options.delimiter)) {
    const char character = scanner.read_character();
    const char next = scanner.peek_character();
    if (is_in_quotes && character == options.escape &&
        (next == options.escape || next == options.quote)) {
      field.bytes += scanner.read_character();
    } else if (character == options.quote) {
      has_quotes = true;
      is_in_quotes = !is_in_quotes;
    } else {
      field.bytes += character;
    }
  }
  if (is_in_quotes) {
    throw Error(kBadCopyFileFormat, "unterminated CSV quoted field");
  }
  field.is_null = field.bytes == options.null_text &&
                  (has_quotes ? column.forces_null : !column.forces_not_null);
}

std::string describe_line_format(const CopyOptions& options) {
  return fmt::format("Expected {} fields with the delimiter {:?}.", options.columns.size(),
                     options.delimiter);
}

}  // namespace

void append_copy_field(std::string& output, std::string_view text, const CopyOptions& options,
                       bool forces_quote) {
  if (options.format == CopyFormat::kText) {
    return append_text_field(output, text, options.delimiter);
  }
  const auto is_special = [&options](char character) {
    return character == options.delimiter || character == options.quote || character == '\n' ||
           character == '\r';
  };
  const size_t plain_size = get_plain_prefix_size(text, options.quote, options.delimiter);
  if (!forces_quote && text != options.null_text && text != kEndMarker &&
      !text.starts_with(kByteOrderMark) &&
      std::ranges::none_of(text.substr(plain_size), is_special)) {
    output += text;
    return;
  }
  output += options.quote;
  for (const char character : text) {
    if (character == options.quote || character == options.escape) {
      output += options.escape;
    }
    output += character;
  }
  output += options.quote;
}

bool CopyReader::read_row() {
  const std::optional<std::string_view> record = read_record();
  if (record) {
    split_record(*record);
  }
  return record.has_value();
}

std::optional<std::string_view> CopyReader::read_record() {
  const bool is_binary = options_.format == CopyFormat::kBinary;
  if (line_number_ == 0 && is_binary) {
    read_binary_header();
  } else if (line_number_ == 0 && options_.header != CopyHeader::kNone) {
    read_header_line();
  }
  if (!(is_binary ? read_binary_row() : read_data_line())) {
    return std::nullopt;
  }
  return line_;
}

void CopyReader::split_record(std::string_view record) {
  if (options_.format != CopyFormat::kBinary) {
    return split_line(record);
  }
  ByteReader reader(record);
  for (CopyField& field : fields_) {
    const auto size = reader.read_big_endian<int32_t>();
    field.is_null = size == -1;
    field.bytes = reader.read_bytes(std::max(size, 0));
  }
}

bool CopyReader::has_input() {
  while (chunk_.empty() && !is_at_end_) {
    const std::optional<std::string_view> chunk = source_();
    is_at_end_ = !chunk;
    chunk_ = chunk.value_or("");
  }
  return !chunk_.empty();
}

// Appends to line_.
void CopyReader::append_bytes(size_t size) {
  types::check_new_value_size(size);
  while (size > 0) {
    if (!has_input()) {
      throw Error(kBadCopyFileFormat, "unexpected EOF in COPY data");
    }
    const std::string_view piece = chunk_.substr(0, size);
    line_ += piece;
    chunk_.remove_prefix(piece.size());
    size -= piece.size();
  }
}

// Also appends it to line_.
template <typename Integer>
Integer CopyReader::read_integer() {
  append_bytes(sizeof(Integer));
  return ByteReader(std::string_view(line_).substr(line_.size() - sizeof(Integer)))
      .read_big_endian<Integer>();
}

void CopyReader::read_binary_header() {
  // The signature and the critical half of the flags; a reader ignores the rest of the header.
  const std::string_view required_prefix = kBinaryCopyHeader.substr(0, 13);
  append_bytes(required_prefix.size() + sizeof(uint16_t));
  if (!line_.starts_with(required_prefix)) {
    throw Error(kBadCopyFileFormat, "COPY file signature or flags not recognized");
  }
  append_bytes(read_integer<uint32_t>());
}

bool CopyReader::read_binary_row() {
  ++line_number_;
  const int16_t field_count = has_input() ? read_integer<int16_t>() : kBinaryCopyTrailer;
  if (field_count == kBinaryCopyTrailer) {
    if (has_input()) {
      throw Error(kBadCopyFileFormat, "received COPY data after the end-of-data marker");
    }
    return false;
  }
  if (field_count != std::ssize(fields_)) {
    throw Error(kBadCopyFileFormat, "row field count is {}, expected {}", field_count,
                fields_.size());
  }
  line_.clear();
  for (int16_t index = 0; index < field_count; ++index) {
    const auto size = read_integer<int32_t>();
    if (size < -1) {
      throw Error(kBadCopyFileFormat, "invalid field size {}", size);
    }
    append_bytes(std::max(size, 0));
  }
  return true;
}

bool CopyReader::read_line() {
  line_.clear();
  if (!has_input()) {
    return false;
  }
  ++line_number_;
  const bool is_csv = options_.format == CopyFormat::kCsv;
  bool is_escaped = false;
  bool is_in_quotes = false;
  const auto is_line_end = [&](char character) {
    if (is_escaped) {
      is_escaped = false;
      return false;
    }
    if (is_csv && character == options_.quote) {
      is_in_quotes = !is_in_quotes;
    } else {
      is_escaped = is_csv ? is_in_quotes && character == options_.escape : character == '\\';
    }
    return !is_in_quotes && (character == '\n' || character == '\r');
  };
  while (has_input()) {
    const size_t plain_size = is_escaped || is_in_quotes
                                  ? 0
                                  : get_plain_prefix_size(chunk_, is_csv ? options_.quote : '\\');
    const size_t size =
        std::ranges::find_if(chunk_.substr(plain_size), is_line_end) - chunk_.begin();
    types::check_new_value_size(line_.size() + size);
    line_ += chunk_.substr(0, size);
    chunk_.remove_prefix(size);
    if (!chunk_.empty()) {
      consume_line_end();
      break;
    }
  }
  if (options_.encoding) {
    line_ = options_.encoding->convert_to_utf8(std::move(line_));
    types::check_new_value_size(line_.size());
  }
  if (line_number_ == 1 && line_.starts_with(kByteOrderMark)) {
    line_.erase(0, skips_byte_order_mark_ ? kByteOrderMark.size() : 0);
  }
  return true;
}

// LF and CRLF can be mixed. A lone CR among them could be data, and so could an LF among lone CRs.
void CopyReader::consume_line_end() {
  bool is_lone_carriage_return = chunk_.front() == '\r';
  chunk_.remove_prefix(1);
  if (is_lone_carriage_return && has_input() && chunk_.front() == '\n') {
    is_lone_carriage_return = false;
    chunk_.remove_prefix(1);
  }
  if (line_number_ == 1) {
    has_carriage_return_line_ends_ = is_lone_carriage_return;
  } else if (is_lone_carriage_return != has_carriage_return_line_ends_) {
    throw Error(kBadCopyFileFormat, "unquoted {} found in data",
                is_lone_carriage_return ? "carriage return" : "newline");
  }
}

bool CopyReader::read_data_line() {
  const bool is_header = line_number_ == 0 && options_.header != CopyHeader::kNone;
  // With one column, an empty line is a value, and in CSV so is the end marker.
  const bool skips_empty_lines = fields_.size() > 1 && !is_header;
  if (options_.format == CopyFormat::kCsv && fields_.size() == 1) {
    return read_line();
  }
  bool has_end_marker = false;
  while (read_line()) {
    if (line_.empty() && (has_end_marker || skips_empty_lines)) {
      continue;
    }
    if (has_end_marker && line_ != kEndMarker) {
      throw Error(kBadCopyFileFormat, "received COPY data after the end-of-data marker");
    }
    has_end_marker = line_ == kEndMarker;
    if (!has_end_marker) {
      return true;
    }
  }
  return false;
}

void CopyReader::read_header_line() {
  if (!read_data_line()) {
    return;
  }
  const bool must_match = options_.header == CopyHeader::kMatch;
  try {
    types::check_utf8(line_);
    split_line(line_);
  } catch (const Error&) {
    if (must_match) {
      throw;
    }
    return;
  }
  // Any header is skipped, unless it shows that the columns would be swapped.
  if (!must_match && !std::ranges::is_permutation(fields_, options_.columns, {}, &CopyField::bytes,
                                                  &CopyColumn::name)) {
    return;
  }
  for (size_t index = 0; index < fields_.size(); ++index) {
    if (fields_[index].bytes != options_.columns[index].name) {
      throw Error(kBadCopyFileFormat,
                  R"(column name mismatch in header line field {}: got "{}", expected "{}")",
                  index + 1, fields_[index].bytes, options_.columns[index].name);
    }
  }
}

void CopyReader::split_line(std::string_view line) {
  const bool is_csv = options_.format == CopyFormat::kCsv;
  types::Scanner scanner(line);
  for (size_t index = 0; index < fields_.size(); ++index) {
    if (index > 0 && !scanner.consume(options_.delimiter)) {
      throw Error(kBadCopyFileFormat, "missing data for column \"{}\"",
                  options_.columns[index].name)
          .with_detail(describe_line_format(options_));
    }
    CopyField& field = fields_[index];
    field.bytes.clear();
    const auto rest = line.substr(line.size() - scanner.get_remaining_size());
    const size_t size =
        get_plain_prefix_size(rest, options_.delimiter, is_csv ? options_.quote : '\\');
    if (size == rest.size() || rest[size] == options_.delimiter) {
      field.bytes += rest.substr(0, size);
      field.is_null = field.bytes == options_.null_text && !options_.columns[index].forces_not_null;
      scanner = types::Scanner(rest.substr(size));
    } else if (is_csv) {
      read_csv_field(scanner, options_, options_.columns[index], field);
    } else {
      read_text_field(scanner, options_, field);
    }
  }
  if (!scanner.is_at_end()) {
    throw Error(kBadCopyFileFormat, "extra data after last expected column")
        .with_detail(describe_line_format(options_));
  }
}

}  // namespace walshift::server
