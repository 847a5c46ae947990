#include <fmt/format.h>

#include "server/copy/source.h"
#include "server/session/session.h"
#include "server/utility/utility.h"
#include "types/identifier.h"

namespace walshift::server {
namespace {

using protocol::BackendType;
using protocol::Format;
using protocol::FrontendType;
using protocol::MessageWriter;

std::string join_identifiers(std::vector<std::string> names, std::string_view separator) {
  std::erase(names, "");
  std::ranges::transform(names, names.begin(), types::quote_identifier);
  return fmt::to_string(fmt::join(names, separator));
}

std::string format_table_name(const sql::Node& statement) {
  const sql::Node& relation = statement["relation"];
  return join_identifiers({relation["catalogname"].get_string(),
                           relation["schemaname"].get_string(), relation["relname"].get_string()},
                          ".");
}

std::vector<std::string> get_column_names(const ResultColumns& columns) {
  std::vector<std::string> names(columns.size());
  std::ranges::transform(columns, names.begin(), &sql::ResultColumn::name);
  return names;
}

PreparedStatementPtr prepare_select(Session& session, const sql::Node& statement,
                                    std::string_view columns) {
  const std::string text = fmt::format("SELECT {} FROM {}", columns, format_table_name(statement));
  return std::make_shared<PreparedStatement>(session,
                                             session.get_engine().parse_statements(text).front());
}

// Returns the query whose result has the columns that the statement copies.
PreparedStatementPtr prepare_source_query(Session& session, const NodePtr& statement) {
  if (const sql::Node& query = (*statement)["query"]) {
    return prepare_nested_query(session, statement, query);
  }
  const sql::Node& names = (*statement)["attlist"];
  PreparedStatementPtr query = prepare_select(
      session, *statement, names ? join_identifiers(names.get_strings(), ", ") : "*");
  const auto is_generated = [&](const sql::ResultColumn& column) {
    const catalog::Table* table =
        session.get_transaction().get_catalog()->find_table(column.table_oid);
    return table != nullptr && column.attribute_number > 0 &&
           table->get_column(column.attribute_number).is_generated();
  };
  ResultColumns columns = *query->find_result_columns();
  const auto generated = std::ranges::find_if(columns, is_generated);
  if (generated == columns.end()) {
    return query;
  }
  if (names) {
    throw Error(sql_state::kInvalidColumnReference, "column \"{}\" is a generated column",
                generated->name)
        .with_detail("Generated columns cannot be used in COPY.");
  }
  std::erase_if(columns, is_generated);
  return prepare_select(session, *statement, join_identifiers(get_column_names(columns), ", "));
}

Format get_wire_format(const CopyOptions& options) {
  return options.format == CopyFormat::kBinary ? Format::kBinary : Format::kText;
}

std::optional<std::string_view> read_copy_data(protocol::Connection& connection) {
  while (true) {
    runtime::yield_if_due();
    const protocol::Message message =
        *connection.read_message(kNoDeadline, runtime::Interrupts::kAll);
    switch (message.type) {
      case FrontendType::kCopyData:
        return message.body;
      case FrontendType::kCopyDone:
        runtime::check_interrupts();
        return std::nullopt;
      case FrontendType::kCopyFail:
        throw Error(sql_state::kQueryCanceled, "COPY from stdin failed: {}",
                    protocol::MessageReader(message.body).read_c_string());
      case FrontendType::kFlush:
      case FrontendType::kSync:
        break;  // A client sends these after Execute, before it knows that the statement is COPY.
      default:
        throw Error(sql_state::kProtocolViolation,
                    "unexpected message type {} during COPY from stdin",
                    static_cast<int>(message.type))
            .mark_fatal();
    }
  }
}

sql::PlanPtr prepare_insert(Session& session, const std::string& table_name,
                            const ResultColumns& columns) {
  std::vector<std::string> parameters;
  std::vector<Oid> parameter_oids;
  for (const sql::ResultColumn& column : columns) {
    parameters.push_back(fmt::format("${}", parameters.size() + 1));
    parameter_oids.push_back(column.type.oid);
  }
  const std::string text =
      fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES ({})", table_name,
                  join_identifiers(get_column_names(columns), ", "), fmt::join(parameters, ", "));
  return session.get_engine().prepare(session.get_engine().parse_statements(text).front(),
                                      parameter_oids, session);
}

uint64_t copy_from_client(Session& session, const std::string& table_name,
                          const ResultColumns& columns, const CopyOptions& options,
                          CopyProgress& progress) {
  sql::PlanPtr plan = prepare_insert(session, table_name, columns);
  protocol::Connection& connection = session.get_connection();
  connection.set_holds_locks(true);
  bool has_requested_data = false;
  const auto read_data = [&] {
    // Requested only now, so that the client sends nothing if the table cannot be written.
    if (!std::exchange(has_requested_data, true)) {
      write_copy_response(connection.get_output(), BackendType::kCopyInResponse,
                          get_wire_format(options), columns.size());
      connection.flush();
    }
    const std::optional<std::string_view> data = read_copy_data(connection);
    progress.add_bytes(data ? data->size() : 0);
    return data;
  };

  const Settings::Overrides& overrides = session.get_settings().get_overrides();
  const bool has_date_order =
      overrides.session_values.contains(Setting::kDateStyle) ||
      overrides.local_values.contains(Setting::kDateStyle) ||
      session.get_format_options().datetime_style.order != types::DateOrder::kMdy;

  // The transaction can have renamed a label.
  const catalog::CatalogPtr worker_catalog =
      session.get_transaction().create_savepoint().catalog_change_count == 0
          ? session.get_transaction().get_newest_catalog()
          : nullptr;
  CopySource source(
      {options, columns, session.get_format_options(), has_date_order, worker_catalog.get()},
      read_data, progress);
  try {
    return session.get_engine().insert_rows(plan, source, session);
  } catch (Error& error) {
    throw std::move(error).with_field(
        ErrorField::kContext, fmt::format("COPY {}, {}", table_name, source.describe_position()));
  }
}

void encode_line(std::string& output, size_t line_offset, const CopyOptions& options) {
  if (options.encoding) {
    options.encoding->convert_from_utf8(output, line_offset);
  }
}

void write_copy_header(std::string& output, const CopyOptions& options) {
  const MessageWriter writer(output, BackendType::kCopyData);
  const size_t line_offset = output.size();
  for (const CopyColumn& column : options.columns) {
    append_copy_field(output, column.name, options, false);
    output += options.delimiter;
  }
  output.back() = '\n';
  encode_line(output, line_offset, options);
}

CopyOptions resolve_copy_options(const sql::Node& statement, const PreparedStatement& query) {
  const ResultColumns* columns = query.find_result_columns();
  if (columns == nullptr ||
      (columns->empty() && (statement["is_from"].get_boolean() || statement["options"]))) {
    throw_unsupported("COPY without columns");
  }
  return parse_copy_options(statement, get_column_names(*columns));
}

uint64_t copy_to_client(Session& session, PreparedStatement& query, const sql::Node& statement,
                        CopyProgress& progress) {
  // On a standby, replay can have changed the columns since the preparation.
  const CursorPtr cursor = query.open_cursor(session, {}, /*is_described=*/false);
  const std::shared_ptr<const void> published_snapshot = publish_snapshot(
      session.get_status(), session.get_transaction().get_visibility().get_view().snapshot);
  const CopyOptions options = resolve_copy_options(statement, query);
  const ResultColumns& columns = *query.find_result_columns();
  const Formats formats{get_wire_format(options)};
  std::string& output = session.get_connection().get_output();
  write_copy_response(output, BackendType::kCopyOutResponse, formats[0], columns.size());
  if (options.header != CopyHeader::kNone) {
    write_copy_header(output, options);
  }

  // Drivers expect the binary header in the same message as the first row.
  std::string_view binary_header = kBinaryCopyHeader;
  std::string text;
  const auto write_row = [&](std::span<const types::Value> row) {
    MessageWriter writer(output, BackendType::kCopyData);
    if (options.format == CopyFormat::kBinary) {
      writer.write_bytes(std::exchange(binary_header, ""));
      return write_row_fields(writer, row, columns, formats, session.get_format_options());
    }
    const size_t line_offset = output.size();
    for (size_t index = 0; index < columns.size(); ++index) {
      if (row[index].is_null()) {
        output += options.null_text;
      } else {
        text.clear();
        types::append_text(text, row[index], columns[index].type.oid, session.get_format_options());
        append_copy_field(output, text, options, options.columns[index].forces_quote);
      }
      output += options.delimiter;
    }
    output.resize(output.size() - (columns.empty() ? 0 : 1));
    output += '\n';
    encode_line(output, line_offset, options);
  };
  uint64_t row_count = 0;
  for (; cursor->fetch_row(); ++row_count) {
    const std::span<const types::Value> row = cursor->get_row();
    session.send_row(*cursor, row, query.get_plan().get(), [&] {
      constexpr size_t kMessageHeaderSize = 5;
      const size_t offset = output.size() + kMessageHeaderSize;
      write_row(row);
      progress.add_bytes(output.size() - offset);
    });
    progress.add_row();
  }
  if (options.format == CopyFormat::kBinary) {
    MessageWriter writer(output, BackendType::kCopyData);
    writer.write_bytes(binary_header);
    writer.write_big_endian(kBinaryCopyTrailer);
  }
  write_empty_message(output, BackendType::kCopyDone);
  return row_count;
}

}  // namespace

CursorPtr execute_copy(Session& session, const NodePtr& statement) {
  if ((*statement)["filename"]) {
    throw Error(sql_state::kFeatureNotSupported,
                "COPY with a server file or program is not supported")
        .with_hint("Use STDIN or STDOUT, or psql's \\copy.");
  }
  if ((*statement)["whereClause"]) {
    throw_unsupported("COPY FROM with WHERE");
  }
  runtime::Task::get_current().set_workload_class(runtime::WorkloadClass::kBackground);
  const PreparedStatementPtr query = prepare_source_query(session, statement);
  const CopyOptions options = resolve_copy_options(*statement, *query);
  const ResultColumns& columns = *query->find_result_columns();
  const auto progress = std::make_shared<CopyProgress>(
      (*statement)["query"] || columns.empty() ? kInvalidOid : columns.front().table_oid,
      (*statement)["is_from"].get_boolean());
  {
    const LockGuard lock(session.get_status().mutex);
    session.get_status().copy_progress = progress;
  }
  const uint64_t row_count =
      progress->is_from_client
          ? copy_from_client(session, format_table_name(*statement), columns, options, *progress)
          : copy_to_client(session, *query, *statement, *progress);
  return make_result(fmt::format("COPY {}", row_count));
}

}  // namespace walshift::server
