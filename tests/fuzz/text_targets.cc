// Values, COPY data, SQL text and replication commands.

#include <fstream>

#include "server/copy/format.h"
#include "server/logical/command_parser.h"
#include "slot/shard.h"
#include "sql/engine/shape_cache.h"
#include "sql/parser/parser.h"
#include "sql/plpgsql/parser.h"
#include "tests/fuzz/target.h"
#include "tests/unit/common/test_support.h"
#include "types/format.h"
#include "types/numeric.h"
#include "types/record.h"
#include "types/text.h"

namespace walshift::fuzz {
namespace {

using namespace std::string_literals;
using namespace types;

constexpr std::pair<Oid, std::string_view> kSampleValues[] = {
    {kBool, "true"},
    {kBytea, "\\x00ff"},
    {kChar, "\\101"},
    {kName, "name"},
    {kInt2, "-0x1F"},
    {kInt4, "2147483647"},
    {kInt8, "-9_223_372_036_854_775_808"},
    {kOid, "42"},
    {kXid8, "7"},
    {kInt2Vector, "1 2"},
    {kFloat4, "3.4e38"},
    {kFloat8, "-Infinity"},
    {kVarbit, "x1F"},
    {kInet, "::ffff:1.2.3.4/120"},
    {kCidr, "10.1/16"},
    {kNumeric, "-1234.5678e-3"},
    {kText, "café"},
    {kJson, R"({"a": [1, "\u00e9"]})"},
    {kJsonb, R"({"b": 1e2, "a": ["\ud83d\ude00", null]})"},
    {kDate, "Jan 8, 0044 BC"},
    {kTime, "04:05:06.789 PM"},
    {kTimestamp, "294276-12-31T23:59:59.999999"},
    {kTimestamptz, "2024-03-31 02:30 Europe/Berlin"},
    {kTimestamptz, "12/31/1999 23:00:00-08:30"},
    {kInterval, "178956970 years 2.5 mons -3 days 04:05:06.7 ago"},
    {kInterval, "P1Y2M3DT4H5.5S"},
    {kUuid, "{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}"},
    {kPgLsn, "16/B374D848"},
    {kPgSnapshot, "10:20:10,14,15"},
    {kTid, "(7,3)"},
    {kInt4Array, "[0:1]={1,NULL}"},
    {kTextArray, R"({a,"b \"c",NULL})"}};

// The first byte selects the type. An accepted value must survive both output formats.
template <auto kParse>
void parse_value(std::string_view input) {
  static const FormatOptions options{.time_zone = *TimeZone::find_by_name("America/New_York")};
  ByteReader reader(input);
  const Oid type = kSampleValues[reader.read_fixed<uint8_t>() % std::size(kSampleValues)].first;
  const Value value = kParse(reader.get_remaining(), type, options);
  const std::string text = format_text(value, type, options);
  std::string bytes;
  append_binary(bytes, value, type);
  try {
    WALSHIFT_CHECK(format_text(parse_binary(bytes, type, options), type, options) == text);
    WALSHIFT_CHECK(format_text(parse_text(text, type, options), type, options) == text);
  } catch (const Error& error) {
    log_fatal("cannot read the output \"{}\": {}", text, error.what());
  }
}

// Returns the fields that were read, and the final SQLSTATE.
auto read_copy_fields(const server::CopyOptions& options, std::string_view input,
                      size_t chunk_size) {
  ByteReader source(input);
  server::CopyReader reader(options, [&] {
    const size_t size = std::min(chunk_size, source.get_remaining().size());
    return size == 0 ? std::nullopt : std::optional(source.read_bytes(size));
  });
  std::vector<std::optional<std::string>> fields;
  const SqlState state = capture_sql_state([&] {
    while (reader.read_row()) {
      for (const server::CopyField& field : reader.get_fields()) {
        fields.push_back(field.is_null ? std::nullopt : std::optional(field.bytes));
      }
    }
  });
  return std::pair(fields, state);
}

// The first byte selects the options. The result must not depend on message boundaries.
void parse_copy_data(std::string_view input) {
  const int selector = ByteReader(input).read_fixed<uint8_t>();
  const server::CopyOptions options{
      .format = static_cast<server::CopyFormat>(selector % 3),
      .header = static_cast<server::CopyHeader>(selector % 3 == 2 ? 0 : selector / 3 % 3),
      .delimiter = ',',
      .escape = selector < 128 ? '"' : '\\',
      .columns = {{"a"}, {"b"}}};
  input.remove_prefix(1);
  WALSHIFT_CHECK(read_copy_fields(options, input, 1) == read_copy_fields(options, input, SIZE_MAX));
}

// Literal extraction must not turn an invalid statement into a valid one.
void parse_sql_text(std::string_view input) {
  const auto is_valid = [](std::string_view text) {
    return capture_sql_state([&] { sql::parse_sql(text); }) == sql_state::kSuccessfulCompletion;
  };
  const auto statement_template = sql::extract_literals(input);
  static sql::ShapeCache earlier_inputs;
  const auto cached = earlier_inputs.make_template(input);
  WALSHIFT_CHECK(cached.has_value() == statement_template.has_value());
  WALSHIFT_CHECK(!cached || (cached->text == statement_template->text &&
                             cached->literals == statement_template->literals));
  check_utf8(input);
  WALSHIFT_CHECK(is_valid(input) || !statement_template || !is_valid(statement_template->text));
}

void parse_plpgsql(std::string_view input) {
  check_utf8(input);
  sql::plpgsql::parse_program({.name = "f",
                               .parameters = {{"a", kInt4}},
                               .result_type_oid = kInt4,
                               .returns_set = input.size() % 2 == 0,
                               .body = std::string(input)});
}

// An accepted record must survive its output format.
void parse_record_text(std::string_view input) {
  const RowFields fields{{kInt4, kText, kTextArray}, Value::from_array({})};
  const Value record = parse_record(input, fields, {});
  WALSHIFT_CHECK(parse_record(format_text(record, kRecord), fields, {}) == record);
}

void parse_command(std::string_view input) {
  if (server::is_replication_command(input)) {
    server::parse_replication_command(input);
  }
}

void parse_shard(std::string_view input) {
  const slot::Shard shard = slot::parse_shard(input);
  WALSHIFT_CHECK(slot::parse_shard(slot::format_shard(shard)) == shard);
}

}  // namespace

std::vector<std::string> read_sample_queries() {
  std::vector<std::string> queries;
  for (const auto& entry : std::filesystem::directory_iterator("tests/integration/sql_cases")) {
    std::ifstream file(entry.path());
    for (std::string line; std::getline(file, line);) {
      if (line.starts_with("SELECT") || line.starts_with("WITH")) {
        queries.push_back(line);
      }
    }
  }
  return queries;
}

void add_text_targets(Targets& targets) {
  targets["text_value"] = {parse_value<parse_text>};
  targets["binary_value"] = {parse_value<parse_binary>};
  for (char index = 0; const auto& [type, text] : kSampleValues) {
    targets["text_value"].seeds.push_back(index + std::string(text));
    append_binary(targets["binary_value"].seeds.emplace_back(1, index++), parse_text(text, type),
                  type);
  }
  targets["copy"] = {
      parse_copy_data,
      {"\0\\N,\\x41\\101\\t\r\n\\.\n"s, "\7\uFEFFa,b\n\"x\"\"\ny\",\r\n1,2",
       "\2" + std::string(server::kBinaryCopyHeader) + "\0\2\0\0\0\1x\377\377\377\377\377\377"s}};
  targets["sql_text"] = {parse_sql_text, read_sample_queries()};
  targets["sql_text"].seeds.emplace_back(
      "SELECT E'\\'', $a$ ' $a$, U&'a' /* /* */ */, -1.e5, 'a'\n'b' -- c");
  targets["plpgsql"] = {
      parse_plpgsql,
      {"#variable_conflict use_column <<b>> DECLARE x t.c%TYPE[] := $1; c CURSOR (p int) FOR "
       "SELECT p; y ALIAS FOR a; BEGIN x[1] := 2; FOR r IN c(p := 1) LOOP EXIT b; END LOOP; END b",
       "BEGIN CASE a WHEN 1, 2 THEN RAISE NOTICE '%', a USING HINT = 'h'; END CASE; SELECT 1 INTO "
       "STRICT a; EXCEPTION WHEN SQLSTATE '22012' THEN GET STACKED DIAGNOSTICS a = TABLE_NAME; END",
       "BEGIN FOR i IN REVERSE 2..1 BY 1 LOOP IF i > 1 THEN EXECUTE 'x' INTO a USING i; ELSE "
       "RETURN "
       "NEXT 1; END IF; END LOOP; FOREACH a IN ARRAY '{}' LOOP ASSERT true; END LOOP; END;"}};
  targets["record"] = {parse_record_text, {R"((1,"a""\\b","{x,NULL}"))", " (,,) "}};
  targets["shard"] = {parse_shard, {"0/1", "1023 / 1024"}};
  targets["replication_command"] = {
      parse_command,
      {"IDENTIFY_SYSTEM;", "READ_REPLICATION_SLOT a", "DROP_REPLICATION_SLOT \"a\" WAIT",
       "ALTER_REPLICATION_SLOT a (FAILOVER true)", "BASE_BACKUP (LABEL 'a')",
       "CREATE_REPLICATION_SLOT a TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use', TWO_PHASE off)",
       "CREATE_REPLICATION_SLOT a LOGICAL wal2json NOEXPORT_SNAPSHOT",
       "WALSHIFT_BACKUP (known_files '1,2', parallel, export '3')",
       "START_REPLICATION SLOT a LOGICAL 0/1A (proto_version '1', \"publication_names\" 'p''')"}};
}

}  // namespace walshift::fuzz
