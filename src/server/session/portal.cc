#include "server/session/portal.h"

#include <absl/cleanup/cleanup.h>

#include <charconv>

#include "server/session/session.h"
#include "server/session/time_accounting.h"
#include "sql/executor/stored_cursor.h"
#include "transaction/database.h"
#include "types/text.h"

namespace walshift::server {

using protocol::BackendType;
using protocol::Format;

void write_result_description(std::string& output, const ResultColumns* columns,
                              const Formats& formats) {
  if (columns == nullptr) {
    write_empty_message(output, BackendType::kNoData);
    return;
  }
  absl::InlinedVector<protocol::FieldDescription, 8> fields;
  fields.reserve(columns->size());
  for (const sql::ResultColumn& column : *columns) {
    fields.push_back({.name = column.name,
                      .type_oid = column.type.oid,
                      .type_size = types::get_type_info(column.type.oid).length,
                      .type_modifier = column.type.typmod,
                      .table_oid = column.table_oid,
                      .column_number = column.attribute_number,
                      .format = get_format(formats, fields.size())});
  }
  write_row_description(output, fields);
}

void write_row_fields(protocol::MessageWriter& writer, std::span<const types::Value> row,
                      const ResultColumns& columns, const Formats& formats,
                      const types::FormatOptions& options) {
  writer.write_big_endian(static_cast<int16_t>(columns.size()));
  for (size_t index = 0; index < columns.size(); ++index) {
    if (row[index].is_null()) {
      writer.write_null_field();
      continue;
    }
    writer.write_field([&](std::string& output) {
      if (get_format(formats, index) == Format::kText) {
        types::append_text(output, row[index], columns[index].type.oid, options);
      } else {
        types::append_binary(output, row[index], columns[index].type.oid);
      }
    });
  }
}

void Portal::write_description(std::string& output) const {
  write_result_description(output, statement_->find_result_columns(), result_formats_);
}

void Portal::run_step(const auto& step) {
  has_failed_ = is_running_ = true;
  const absl::Cleanup end_step = [this] { is_running_ = false; };
  step();
  has_failed_ = false;
}

void Portal::start(Session& session, bool is_described) {
  if (has_failed_) {
    throw abort_error_
        ? *abort_error_
        : Error(sql_state::kObjectNotInPrerequisiteState, "portal cannot be run after it failed");
  }
  if (!is_started()) {
    run_step(
        [&] { cursor_ = statement_->open_cursor(session, std::move(parameters_), is_described); });
  }
}

std::optional<std::span<const types::Value>> Portal::fetch_row() {
  bool has_row = std::exchange(has_prefetched_row_, false);
  if (!has_row && !final_tag_) {
    run_step([&] { has_row = cursor_->fetch_row(); });
  }
  is_on_row_ = has_row;
  if (!has_row && is_at_end_ != nullptr) {
    *is_at_end_ = true;
  }
  return has_row ? std::optional(cursor_->get_row()) : std::nullopt;
}

std::shared_ptr<const bool> Portal::watch_end() {
  if (is_at_end_ == nullptr) {
    is_at_end_ = std::make_shared<bool>(false);
  }
  return is_at_end_;
}

void Portal::detect_end(Session& session) {
  if (is_at_end_ != nullptr) {
    const bool was_on_row = is_on_row_;
    has_prefetched_row_ = fetch_row().has_value();
    is_on_row_ = was_on_row;
    session.get_row_memory().reset();  // Other consumers must not wait for an idle client.
  }
}

void Portal::store_rows(Session& session) {
  if (cursor_ != nullptr && !has_failed_) {
    run_step([&] {
      cursor_ = std::make_unique<sql::StoredCursor>(
          *cursor_, std::exchange(has_prefetched_row_, false), session);
    });
    session.get_row_memory().reset();
  } else {
    cursor_.reset();
  }
  release_statement();
}

std::optional<std::string_view> Portal::execute(Session& session, uint64_t max_row_count) {
  statement_->check_transaction_state(session);
  const bool is_resumed = cursor_ != nullptr || final_tag_;
  if (is_resumed && statement_->find_result_columns() == nullptr) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "portal has already run to completion");
  }
  if (is_resumed) {
    session.wait_for_lease();  // The rest of its query would run on a former primary.
  }
  session.publish_query(statement_->get_public_text());
  start(session);
  return send_rows(session, max_row_count, is_resumed);
}

std::string_view Portal::execute_with_description(Session& session) {
  session.publish_query(statement_->get_public_text());
  start(session, /*is_described=*/false);
  if (statement_->find_result_columns() != nullptr) {
    write_description(session.get_connection().get_output());
  }
  return *send_rows(session, /*max_row_count=*/0, /*is_resumed=*/false);
}

std::optional<std::string_view> Portal::send_rows(Session& session, uint64_t max_row_count,
                                                  bool is_resumed) {
  const ResultColumns* columns = statement_->find_result_columns();
  protocol::Connection& connection = session.get_connection();
  const RequestMemory& memory = session.get_request_memory();
  uint64_t row_count = 0;
  while (const auto row = fetch_row()) {
    session.send_row(*cursor_, *row, statement_->get_plan().get(), [&] {
      protocol::MessageWriter writer(connection.get_output(), BackendType::kDataRow);
      write_row_fields(writer, *row, *columns, result_formats_, session.get_format_options());
    });
    if (++row_count == max_row_count) {
      detect_end(session);
      record_execution(session, row_count, is_resumed);
      return std::nullopt;
    }
  }
  if (!final_tag_) {
    final_tag_ = cursor_->get_command_tag();
  }
  std::string& tag = *final_tag_;
  const size_t separator = tag.rfind(' ');
  if (is_resumed && separator != std::string::npos) {
    // The tag counts only the rows of the last Execute message.
    tag.replace(separator + 1, std::string::npos, std::to_string(row_count));
  }
  // A tag ends with the number of rows that were written, copied or fetched, if there is one.
  std::from_chars(tag.data() + (separator + 1), tag.data() + tag.size(), row_count);
  record_execution(session, row_count, is_resumed);
  if (memory.has_grants() && statement_->get_plan()) [[unlikely]] {
    session.get_transaction().end_large_statement();
  }
  cursor_.reset();
  // The caller still has to ask whether the statement needs its own transaction.
  if ((get_memory_size() > kMaxUnchargedStatementSize || memory.has_grants()) &&
      !statement_->needs_own_transaction()) {
    release_statement();
  }
  return tag;
}

void Portal::record_execution(Session& session, uint64_t row_count, bool is_resumed) {
  if (const std::string_view text = statement_->get_original_text(); !text.empty()) {
    end_time_ = get_wall_time();
    session.get_server().accounting.statements.record_execution(
        {session.get_role_oid(), statement_->get_query_id()}, text,
        {std::max<int64_t>(*end_time_ - session.get_statement_start_time(), 0), row_count,
         is_resumed});
  }
}

void Portal::release_statement() {
  statement_ = statement_->make_description();
  parameter_size_ = 0;
}

void Portal::abort(Error error) {
  abort_error_ = std::make_unique<Error>(std::move(error));
  has_failed_ = true;
  cursor_.reset();
  final_tag_.reset();
  parameters_ = types::Row();
  release_statement();
}

}  // namespace walshift::server
