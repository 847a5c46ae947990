#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/copy/options.h"

// The text, CSV and binary formats of COPY.
namespace walshift::server {

// The signature, no flags and an empty header extension.
inline constexpr std::string_view kBinaryCopyHeader("PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0", 19);
inline constexpr int16_t kBinaryCopyTrailer = -1;

// Appends a non-null field in the text or CSV format.
void append_copy_field(std::string& output, std::string_view text, const CopyOptions& options,
                       bool forces_quote);

struct CopyField {
  std::string bytes;  // Without quotes and escapes.
  bool is_null = false;
};

// Splits COPY input into rows, in memory proportional to one row. Not thread-safe.
class CopyReader {
 public:
  // Returns the next piece of input, valid until the next call, or nullopt at the end.
  using Source = std::function<std::optional<std::string_view>()>;

  // `options` must outlive the reader.
  CopyReader(const CopyOptions& options, Source source)
      : options_(options), source_(std::move(source)), fields_(options.columns.size()) {}

  // For input from a server, in which a leading U+FEFF is part of the first value.
  void keep_byte_order_mark() { skips_byte_order_mark_ = false; }

  // Returns false once all input is consumed. Malformed input throws 22P04.
  bool read_row();

  // The two steps of read_row. A record is a line without its end, or the fields of a binary row,
  // and is valid until the next read. Any reader with the same options can split it.
  std::optional<std::string_view> read_record();
  void split_record(std::string_view record);

  // One field per column.
  const std::vector<CopyField>& get_fields() const { return fields_; }
  uint64_t get_line_number() const { return line_number_; }

 private:
  bool has_input();
  void append_bytes(size_t size);
  template <typename Integer>
  Integer read_integer();
  void read_binary_header();
  bool read_binary_row();

  bool read_line();
  void consume_line_end();
  bool read_data_line();
  void read_header_line();
  void split_line(std::string_view line);

  const CopyOptions& options_;
  Source source_;
  std::string_view chunk_;
  bool skips_byte_order_mark_ = true;
  bool is_at_end_ = false;
  std::string line_;
  uint64_t line_number_ = 0;
  bool has_carriage_return_line_ends_ = false;
  std::vector<CopyField> fields_;
};

}  // namespace walshift::server
