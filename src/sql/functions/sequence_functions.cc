#include "sql/functions/sequence_functions.h"

#include "catalog/catalog.h"
#include "sql/functions/builtins.h"
#include "sql/session_context.h"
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
  const int64_t value = call.session.get_transaction().advance_sequence(*sequence);
  SequenceValues& values = call.session.get_sequence_values();
  values.current_values[sequence->oid] = value;
  values.last_advanced_oid = sequence->oid;
  return Value::from_integer(value);
}

Value set_sequence(const FunctionCall& call) {
  const SequenceArgument sequence(call);
  call.session.get_transaction().set_sequence(*sequence, call[1].get_integer(), call[2].get_bool());
  if (call[2].get_bool()) {
    call.session.get_sequence_values().current_values[sequence->oid] = call[1].get_integer();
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

}  // namespace

const Function& get_identity_function() {
  static const Function function{.name = "nextval",
                                 .parameters = {kRegclass},
                                 .result_type = kInt8,
                                 .volatility = Volatility::kVolatile,
                                 .evaluate = advance_sequence};
  return function;
}

void add_sequence_functions(FunctionRegistry& registry) {
  registry.add_scalar("nextval", {kRegclass}, kInt8, advance_sequence, Volatility::kVolatile);
  registry.add_scalar("setval", {kRegclass, kInt8, {kBool, "", Value::from_bool(true)}}, kInt8,
                      set_sequence, Volatility::kVolatile);
  registry.add_scalar("currval", {kRegclass}, kInt8, get_current_value, Volatility::kVolatile);
  registry.add_scalar("lastval", {}, kInt8, get_last_value, Volatility::kVolatile);
}

}  // namespace walshift::sql
