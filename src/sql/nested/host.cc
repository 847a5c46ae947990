#include "sql/nested/host.h"

#include <charconv>

#include "sql/parser/statement_name.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

class PlainSubtransaction final : public Subtransaction {
 public:
  explicit PlainSubtransaction(SessionContext& session)
      : session_(session),
        savepoint_(session.get_transaction().create_savepoint()),
        constraint_modes_(session.get_deferred_checks().modes) {}

  void roll_back() override {
    session_.get_transaction().rollback_to_savepoint(savepoint_);
    session_.get_deferred_checks().modes = constraint_modes_;
  }

 private:
  SessionContext& session_;
  const transaction::Savepoint savepoint_;
  const ConstraintModes constraint_modes_;
};

}  // namespace

const std::vector<ResultColumn>* NestedCursor::find_columns() const {
  if (plan != nullptr) {
    return plan->returns_rows() ? &plan->get_result_columns() : nullptr;
  }
  return utility_columns ? &*utility_columns : nullptr;
}

int64_t NestedCursor::get_row_count() const {
  const std::string tag = cursor->get_command_tag();
  int64_t row_count = 0;
  std::from_chars(tag.data() + (tag.rfind(' ') + 1), tag.data() + tag.size(), row_count);
  return row_count;
}

NestedCursor RoutineHost::execute_utility(const Statement& statement) {
  throw_unsupported(get_statement_name(*statement.root) + " inside a function or DO block");
}

std::unique_ptr<Subtransaction> RoutineHost::begin_subtransaction() {
  return std::make_unique<PlainSubtransaction>(session_);
}

std::shared_ptr<void> RoutineHost::apply_settings(std::span<const catalog::RoleSetting> settings,
                                                  Oid role_oid) {
  if (!settings.empty()) {
    throw_unsupported(
        fmt::format("a function that sets \"{}\" in a background task", settings.front().name));
  }
  const Oid old_owner_oid = session_.get_acting_owner();
  if (role_oid != kInvalidOid) {
    session_.set_acting_owner(role_oid);
  }
  return {nullptr, [this, old_owner_oid](void*) { session_.set_acting_owner(old_owner_oid); }};
}

}  // namespace walshift::sql
