#include "sql/functions/sequence_functions.h"

#include "catalog/catalog.h"
#include "sql/access/privileges.h"
#include "sql/functions/builtins.h"
#include "sql/session_context.h"
#include "transaction/counters.h"
#include "transaction/transaction.h"
#include "types/format.h"

namespace walshift::sql {
namespace {

using namespace types;

// The sequence that the first argument names. It keeps the catalog alive across waits.
class SequenceArgument {
 public:
  explicit SequenceArgument(const FunctionCall& call)
      : catalog_(call.session.get_transaction().get_catalog()) {
    const auto relation = catalog_->find_relation(static_cast<Oid>(call[0].get_integer()));
    sequence_ = relation.sequence;
    if (sequence_ == nullptr) {
      throw Error(relation ? sql_state::kWrongObjectType : sql_state::kUndefinedTable,
                  "\"{}\" is not a sequence",
                  format_text(call[0], kRegclass, call.session.get_format_options()));
    }
  }

  const catalog::Sequence& operator*() const { return *sequence_; }
  const catalog::Sequence* operator->() const { return sequence_; }

 private:
  catalog::CatalogPtr catalog_;
  const catalog::Sequence* sequence_;
};

Value advance_sequence(const FunctionCall& call) {
  const SequenceArgument sequence(call);
  const int64_t value = call.session.get_transaction().get_sequences().advance_sequence(*sequence);
  SequenceValues& values = call.session.modify_sequence_values();
  values.current_values[sequence->oid] = value;
  values.last_advanced_oid = sequence->oid;
  return Value::from_integer(value);
}

Value set_sequence(const FunctionCall& call) {
  const SequenceArgument sequence(call);
  call.session.get_transaction().get_sequences().set_sequence(*sequence, call[1].get_integer(),
                                                              call[2].get_bool());
  if (call[2].get_bool()) {
    call.session.modify_sequence_values().current_values[sequence->oid] = call[1].get_integer();
  }
  return call[1];
}

Value get_current_value(const FunctionCall& call) {
  const SequenceArgument sequence(call);
  const auto& values = call.session.get_sequence_values().current_values;
  if (!values.contains(sequence->oid)) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "currval of sequence \"{}\" is not yet defined in this session", sequence->name);
  }
  return Value::from_integer(values.at(sequence->oid));
}

Value get_last_value(const FunctionCall& call) {
  const SequenceValues& values = call.session.get_sequence_values();
  const catalog::CatalogPtr catalog = call.session.get_transaction().get_catalog();
  if (catalog->find_relation(values.last_advanced_oid).sequence == nullptr) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "lastval is not yet defined in this session");
  }
  return Value::from_integer(values.current_values.at(values.last_advanced_oid));
}

RowGenerator generate_sequence_row(const FunctionCall& call) {
  const SequenceArgument sequence(call);
  Authorizer(call.session).check_relation_access(sequence->oid, privilege::kSelect);
  const auto [last_value, is_called] = read_sequence_state(call.session, sequence->oid);
  return make_row_generator(
      {{Value::from_integer(last_value), Value::from_integer(0), Value::from_bool(is_called)}});
}

}  // namespace

const Function& get_identity_function() {
  static const Function function{.name = "nextval",
                                 .parameters = {kRegclass},
                                 .result_type = kInt8,
                                 .volatility = Volatility::kVolatile,
                                 .effect = Effect::kAdvancesSequence,
                                 .evaluate = advance_sequence};
  return function;
}

const Function& get_sequence_row_function() {
  static const Function function{
      .name = "read_sequence",
      .parameters = {kOid},
      .output_columns = {{"last_value", kInt8}, {"log_cnt", kInt8}, {"is_called", kBool}},
      .volatility = Volatility::kVolatile,
      .generate = generate_sequence_row};
  return function;
}

SequenceState read_sequence_state(SessionContext& session, Oid sequence_oid) {
  transaction::Transaction& transaction = session.get_transaction();
  const auto copy_newest_definition = [&] {
    const catalog::CatalogPtr catalog = transaction.get_newest_catalog();
    if (const catalog::Sequence* sequence = catalog->find_sequence(sequence_oid)) {
      return *sequence;
    }
    throw Error(sql_state::kUndefinedTable, "sequence with OID {} has been dropped", sequence_oid);
  };
  while (true) {
    const catalog::Sequence sequence = copy_newest_definition();
    const auto [value, is_called] = transaction.get_sequences().read_position(sequence);
    if (copy_newest_definition().counter_id == sequence.counter_id) {
      return {value, is_called};
    }
  }
}

void add_sequence_functions(FunctionRegistry& registry) {
  registry.add_scalar("nextval", {kRegclass}, kInt8, advance_sequence, Volatility::kVolatile,
                      Effect::kAdvancesSequence);
  registry.add_scalar("setval", {kRegclass, kInt8, {kBool, "", Value::from_bool(true)}}, kInt8,
                      set_sequence, Volatility::kVolatile);
  registry.add_scalar("currval", {kRegclass}, kInt8, get_current_value, Volatility::kVolatile,
                      Effect::kNone);
  registry.add_scalar("lastval", {}, kInt8, get_last_value, Volatility::kVolatile, Effect::kNone);
}

}  // namespace walshift::sql
