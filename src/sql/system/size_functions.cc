// The functions that report the row store's estimates of sizes.
#include <re2/re2.h>

#include <cmath>

#include "sql/access/privileges.h"
#include "sql/functions/registry.h"
#include "sql/system/relation_builder.h"
#include "transaction/database.h"
#include "transaction/transaction.h"
#include "transaction/value/value_keys.h"
#include "types/cast.h"
#include "types/text.h"

namespace walshift::sql::system {
namespace {

using namespace types;

// The setting block_size. A tool that copies by ctid range skips a table that has no whole block.
constexpr uint64_t kBlockSize = 8192;

struct Parts {
  bool includes_relation;
  bool includes_indexes;
};

uint64_t estimate_size(const catalog::Relation& relation, Parts parts, SessionContext& session) {
  const transaction::Database& database = session.get_transaction().get_database();
  uint64_t size = 0;
  if (relation.table != nullptr && relation.table->is_partitioned()) {
    return size;
  }
  if (relation.is_table()) {
    if (const catalog::StorageId storage_id = relation.table->storage_id; parts.includes_relation) {
      size += std::max(database.estimate_storage_size(storage_id), kBlockSize) +
              database.get_store().estimate_size(transaction::make_value_range(storage_id));
    }
    for (const catalog::Index& index : relation.table->indexes) {
      size += parts.includes_indexes ? database.estimate_storage_size(index.storage_id) : 0;
    }
  } else if (parts.includes_relation && relation.index != nullptr &&
             !relation.index->is_primary_key()) {
    size = database.estimate_storage_size(relation.index->storage_id);
  }
  return size;
}

Value get_relation_size(Parts parts, const FunctionCall& call) {
  const catalog::CatalogPtr catalog = call.session.get_transaction().get_catalog();
  const catalog::Relation relation =
      catalog->find_relation(static_cast<Oid>(call[0].get_integer()));
  return make_nullable(static_cast<bool>(relation), estimate_size(relation, parts, call.session));
}

Value get_database_size(const FunctionCall& call) {
  const Oid type = call.argument_types[0].oid;
  if (type == kOid ? call[0].get_integer() != kDatabaseOid
                   : call[0].get_text() != call.session.get_database_name()) {
    throw Error(sql_state::kInvalidCatalogName, "database \"{}\" does not exist",
                format_text(call[0], type));
  }
  Authorizer(call.session).check_privilege(kDatabaseOid, privilege::kConnect);
  uint64_t size = 0;
  for (const auto& [oid, table] :
       iterate_with_yields(get_session_catalog(call.session).list_tables())) {
    size += estimate_size({table.get()}, {true, true}, call.session);
  }
  return Cell(size).value;
}

Value format_size(const FunctionCall& call) {
  constexpr std::string_view kUnits[] = {"bytes", "kB", "MB", "GB", "TB", "PB"};
  constexpr int64_t kMaxCount = 10 * 1024 - 1;
  const __int128 size =
      cast_value(call[0], call.argument_types[0].oid, kInt8, CastContext::kAssignment)
          .get_integer();
  for (size_t unit = 0;; ++unit) {
    const __int128 unit_size = __int128{1} << (10 * unit);
    const __int128 count = (size + (size < 0 ? -unit_size : unit_size) / 2) / unit_size;
    if ((count >= -kMaxCount && count <= kMaxCount) || unit + 1 == std::size(kUnits)) {
      return Value::from_text(fmt::format("{} {}", count, kUnits[unit]));
    }
  }
}

Value parse_size(const FunctionCall& call) {
  static const RE2 pattern(
      R"((?i)\s*([-+]?(?:\d+\.?\d*|\.\d+)(?:e[-+]?\d+)?)\s*(?:bytes|([kmgtp]?)b)?\s*)");
  std::string number;
  std::string prefix;
  if (!RE2::FullMatch(call[0].get_text(), pattern, &number, &prefix)) {
    throw Error(sql_state::kInvalidParameterValue, "invalid size: \"{}\"", call[0].get_text());
  }
  const size_t power = std::string_view(" kmgtp").find(convert_to_lower(prefix));
  // A long double represents every int8 exactly.
  const long double size =
      std::round(std::ldexp(std::strtold(number.c_str(), nullptr), static_cast<int>(10 * power)));
  return Value::from_integer(
      check_integer_range(static_cast<__int128>(std::clamp(size, -0x1p64L, 0x1p64L)), kInt8));
}

}  // namespace

void add_size_functions(FunctionRegistry& registry) {
  constexpr std::pair<const char*, Parts> kFunctions[] = {{"pg_relation_size", {true, false}},
                                                          {"pg_table_size", {true, false}},
                                                          {"pg_indexes_size", {false, true}},
                                                          {"pg_total_relation_size", {true, true}}};
  for (const auto& [name, parts] : kFunctions) {
    registry.add_scalar(name, {kRegclass}, kInt8, std::bind_front(get_relation_size, parts),
                        Volatility::kVolatile);
  }
  for (const Oid type : {kName, kOid}) {
    registry.add_scalar("pg_database_size", {type}, kInt8, get_database_size,
                        Volatility::kVolatile);
  }
  registry.add_scalar("pg_size_bytes", {kText}, kInt8, parse_size);
  for (const Oid type : {kInt8, kNumeric}) {
    registry.add_scalar("pg_size_pretty", {type}, kText, format_size);
  }
}

}  // namespace walshift::sql::system
