#include "sql/executor/execution.h"

#include <algorithm>

#include "transaction/database.h"
#include "transaction/spill_file.h"

namespace walshift::sql {

using transaction::SpillFile;

Execution::Execution(const Execution& leader, PlanStatistics& statistics)
    : session_(leader.session_),
      subplans_(leader.subplans_),
      frame_(leader.frame_),
      parameters_(leader.parameters_),
      statistics_(leader.statistics_ != nullptr ? &statistics : nullptr),
      leader_(&leader),
      parallel_scan_(leader.parallel_scan_) {}

void Execution::copy_to_variables(VariableRange range, std::span<const types::Value> values) {
  std::copy_n(values.begin(), range.count, get_variables(range).begin());
}

void Execution::move_to_variables(VariableRange range, std::span<types::Value> values) {
  std::move(values.begin(), values.begin() + range.count, get_variables(range).begin());
}

const types::Row& Execution::save_variables(const Variables& variables, types::Row& values) const {
  values.clear();
  values.reserve(variables.size());
  for (const VariableIndex variable : variables) {
    values.push_back(frame_[variable]);
  }
  return values;
}

void Execution::restore_variables(const Variables& variables,
                                  std::span<const types::Value> values) {
  for (size_t i = 0; i < variables.size(); ++i) {
    frame_[variables[i]] = values[i];
  }
}

void Execution::clear_variables(const Variables& variables) {
  for (const VariableIndex variable : variables) {
    frame_[variable] = {};
  }
}

std::shared_ptr<SpillFile> Execution::share_spill_file() {
  std::shared_ptr<SpillFile> file = spill_file_.lock();
  if (!file) {
    spill_file_ = file =
        std::make_shared<SpillFile>(get_transaction().get_database().get_spill_directory());
  }
  return file;
}

}  // namespace walshift::sql
