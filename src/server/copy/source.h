#pragma once

#include "server/copy/format.h"
#include "server/session/session_registry.h"
#include "sql/engine/engine.h"
#include "sql/record_source.h"
#include "types/format.h"

namespace walshift::server {

// Turns the input of COPY FROM into the parameters of an INSERT.
class CopySource final : public sql::RecordSource {
 public:
  // What it refers to must outlive the source.
  struct Conversion {
    const CopyOptions& options;
    const std::vector<sql::ResultColumn>& columns;
    types::FormatOptions format_options;
    bool has_date_order = false;  // The user has chosen the order of day and month.
    // Replaces the resolvers of format_options, which are for the session's task, in workers. A
    // value that needs more is converted by the session.
    const types::EnumResolver* worker_enums = nullptr;
  };

  CopySource(const Conversion& conversion, CopyReader::Source read_data, CopyProgress& progress)
      : conversion_(conversion),
        reader_(conversion.options, std::move(read_data)),
        progress_(progress) {}

  std::optional<std::string_view> read_record() override;
  void parse_record(std::string_view record, std::span<types::Value> parameters) override;
  Parser create_worker_parser() const override;
  uint64_t get_line_number() const override { return reader_.get_line_number(); }
  void set_error_line_number(uint64_t line_number) override { error_line_number_ = line_number; }

  // Returns "line 2, column a" or "line 2" for an error.
  std::string describe_position() const;

 private:
  const Conversion conversion_;
  CopyReader reader_;
  CopyProgress& progress_;
  size_t column_index_ = conversion_.columns.size();  // Less while a field is converted.
  std::optional<uint64_t> error_line_number_;
};

}  // namespace walshift::server
