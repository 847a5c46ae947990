#pragma once

#include "sql/nested/host.h"

namespace walshift::server {

class Session;

// Gives user-defined code the savepoints, settings and connection of a client's session.
class ClientRoutineHost final : public sql::RoutineHost {
 public:
  // `session` must outlive this object.
  explicit ClientRoutineHost(Session& session);

  void wait_for_current_state() override;
  void restore_cancellation() override;
  sql::NestedCursor execute_utility(const sql::Statement& statement) override;
  std::unique_ptr<sql::Subtransaction> begin_subtransaction() override;
  std::shared_ptr<void> apply_settings(std::span<const catalog::RoleSetting> settings,
                                       Oid role_oid) override;
  void flush_notices() override;

 private:
  class SettingScope;

  Session& session_;
};

}  // namespace walshift::server
