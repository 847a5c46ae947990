// The relations and the function that show sequences and their positions.
#include "sql/functions/registry.h"
#include "sql/functions/sequence_functions.h"
#include "sql/system/relation_builder.h"
#include "transaction/transaction.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;
using types::Value;

// Returns nullopt if there is no such sequence, or if the current role may not read it.
std::optional<SequenceState> find_readable_state(SessionContext& session, Oid oid) {
  const bool is_readable =
      session.get_transaction().get_newest_catalog()->find_sequence(oid) != nullptr &&
      Authorizer(session).has_privilege(oid, privilege::kSelect | privilege::kUsage);
  return is_readable ? std::optional(read_sequence_state(session, oid)) : std::nullopt;
}

Value read_last_value(SessionContext& session, Oid oid) {
  const std::optional<SequenceState> state = find_readable_state(session, oid);
  return state && state->is_called ? Value::from_integer(state->last_value) : Value();
}

RowGenerator generate_sequence_data(const FunctionCall& call) {
  const auto state = find_readable_state(call.session, static_cast<Oid>(call[0].get_integer()));
  return make_row_generator({state ? types::Row{Value::from_integer(state->last_value),
                                                Value::from_bool(state->is_called)}
                                   : types::Row(2)});
}

void add_sequence_rows(const Catalog&, RowBuilder& rows) {
  for (const auto& [oid, sequence] : rows.list_sequences()) {
    rows.add_row({{"seqrelid", oid},
                  {"seqtypid", sequence->type_oid},
                  {"seqstart", sequence->start_value},
                  {"seqincrement", sequence->increment},
                  {"seqmax", sequence->maximum_value},
                  {"seqmin", sequence->minimum_value}});
  }
}

void add_sequence_view_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, sequence] : rows.list_sequences()) {
    rows.add_row({{"schemaname", catalog.find_schema(sequence->schema_oid)->name},
                  {"sequencename", sequence->name},
                  {"sequenceowner", get_owner_name(catalog, oid)},
                  {"data_type", sequence->type_oid},
                  {"start_value", sequence->start_value},
                  {"min_value", sequence->minimum_value},
                  {"max_value", sequence->maximum_value},
                  {"increment_by", sequence->increment},
                  {"last_value", read_last_value(rows.get_session(), oid)}});
  }
}

}  // namespace

void add_sequence_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  add_relations(
      tables, "pg_catalog",
      {{"pg_sequence", 2224,
        "*seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 "
        "seqcache:int8=1 seqcycle:bool=f",
        add_sequence_rows},
       {"pg_sequences", kInvalidOid,
        "^schemaname:name *sequencename:name sequenceowner:name data_type:regtype start_value:int8 "
        "min_value:int8 max_value:int8 increment_by:int8 cycle:bool=f cache_size:int8=1 "
        "last_value:int8",
        add_sequence_view_rows}});
  functions.add_function(
      {.name = "pg_get_sequence_data",
       .parameters = {types::kRegclass},
       .output_columns = {{"last_value", types::kInt8}, {"is_called", types::kBool}},
       .volatility = Volatility::kVolatile,
       .generate = generate_sequence_data});
  functions.add_scalar(
      "pg_sequence_last_value", {types::kRegclass}, types::kInt8,
      [](const FunctionCall& call) {
        return read_last_value(call.session, static_cast<Oid>(call[0].get_integer()));
      },
      Volatility::kVolatile);
}

}  // namespace walshift::sql::system
