#include "transaction/access/sequence_access.h"

#include "transaction/database.h"
#include "transaction/primary_state.h"
#include "transaction/temporary_tables.h"

namespace walshift::transaction {
namespace {

// Returns null unless `sequence` is temporary.
CounterPosition* find_temporary_position(const catalog::Sequence& sequence,
                                         const TransactionContext& context) {
  return sequence.schema_oid == catalog::kTemporarySchemaOid
             ? &context.find_temporary_tables()->get_position(sequence)
             : nullptr;
}

}  // namespace

// A sequence is not read from a snapshot, so this returns its newest definition and leaves the
// view unchanged. The result lives as long as `sequence` and `newest_catalog`.
const catalog::Sequence& SequenceAccess::lock_sequence(const catalog::Sequence& sequence,
                                                       catalog::CatalogPtr& newest_catalog) {
  context_.get_write_state().lock_object(sequence.oid, LockMode::kRowExclusive, WaitPolicy::kWait,
                                         context_.get_lock_deadline());
  const catalog::Catalog& own_catalog = *visibility_.get_catalog();
  if (!visibility_.is_catalog_outdated() ||
      own_catalog.find_sequence(sequence.oid) !=
          visibility_.get_committed_catalog()->find_sequence(sequence.oid)) {
    return sequence;
  }
  newest_catalog = context_.get_database().get_catalog();
  const catalog::Sequence* newest = newest_catalog->find_sequence(sequence.oid);
  if (newest == nullptr) {
    throw Error(sql_state::kUndefinedTable, "relation \"{}\" does not exist", sequence.name);
  }
  return *newest;
}

int64_t SequenceAccess::advance_sequence(const catalog::Sequence& sequence) {
  context_.check_writable("nextval()");
  if (CounterPosition* position = find_temporary_position(sequence, context_)) [[unlikely]] {
    *position = {get_next_value(sequence, *position), true};
    return position->value;
  }
  catalog::CatalogPtr newest_catalog;
  return context_.get_primary_state().get_counters().allocate_value(
      lock_sequence(sequence, newest_catalog));
}

void SequenceAccess::set_sequence(const catalog::Sequence& definition, int64_t value,
                                  bool is_called) {
  context_.check_writable("setval()");
  catalog::CatalogPtr newest_catalog;
  const catalog::Sequence& sequence = lock_sequence(definition, newest_catalog);
  if (value < sequence.minimum_value || value > sequence.maximum_value) {
    throw Error(sql_state::kNumericValueOutOfRange,
                "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                sequence.name, sequence.minimum_value, sequence.maximum_value);
  }
  if (CounterPosition* position = find_temporary_position(sequence, context_)) {
    *position = {value, is_called};
  } else {
    context_.get_primary_state().get_counters().set_position(sequence, {value, is_called});
  }
}

CounterPosition SequenceAccess::read_position(const catalog::Sequence& sequence) {
  if (const CounterPosition* position = find_temporary_position(sequence, context_)) {
    return *position;
  }
  const auto [value, is_called] =
      context_.get_options().term == 0
          ? read_stored_position(context_.get_database().get_store(), sequence)
          : context_.get_primary_state().get_counters().get_position(sequence);
  // A new primary continues after the reserved range, which can end beyond a bound.
  return {std::clamp(value, sequence.minimum_value, sequence.maximum_value), is_called};
}

void SequenceAccess::copy_position(const catalog::Sequence& source,
                                   const catalog::Sequence& target) {
  if (CounterPosition* position = find_temporary_position(target, context_)) {
    *position = read_position(source);
    return;
  }
  Counters& counters = context_.get_primary_state().get_counters();
  counters.set_position(target, counters.get_position(source));
}

}  // namespace walshift::transaction
