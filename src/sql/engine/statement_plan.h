#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/engine/engine.h"
#include "sql/engine/plan_variants.h"
#include "sql/engine/statement_privileges.h"
#include "sql/explain/plan_node.h"
#include "transaction/transaction.h"

namespace walshift::transaction {
class Transaction;
}

namespace walshift::sql {

struct ReservationPlan;

// The plan of a SELECT, INSERT, UPDATE or DELETE, or of its EXPLAIN, for one catalog and search
// path. Thread-safe.
class StatementPlan final : public Plan {
 public:
  StatementPlan(Statement statement, std::span<const Oid> parameter_oids,
                const BindEnvironment& environment);

  const Statement& get_statement() const override { return statement_; }
  const std::vector<types::Type>& get_parameter_types() const override {
    return bound_.parameter_types;
  }
  bool is_ddl() const override { return false; }
  bool returns_rows() const override { return target_ == nullptr || !result_columns_.empty(); }
  const std::vector<ResultColumn>& get_result_columns() const override { return result_columns_; }
  bool returns_consumed_changes() const override { return returns_consumed_changes_; }

  // The `parameter_oids` of the constructor.
  std::span<const Oid> get_declared_oids() const { return declared_oids_; }
  const std::vector<std::string>& get_search_path() const { return search_path_; }
  // True if the plan was made for the session's current catalog and search path.
  bool is_current(SessionContext& session) const;
  bool has_current_catalog(transaction::Transaction& transaction) const {
    return transaction.get_catalog()->get_instance_id() == catalog_instance_id_;
  }

  bool needs_literals() const { return bound_.needs_literals; }
  LiteralSettings get_literal_settings() const override {
    return {bound_.literal_zone, bound_.literal_style};
  }

  bool is_valid_in(types::TimeZone zone, types::DatetimeStyle style) const {
    return bound_.literal_zone.value_or(zone) == zone &&
           bound_.literal_style.value_or(style) == style;
  }

  // True if the statement writes or locks rows.
  bool needs_write_access() const {
    return (target_ != nullptr || locks_rows_ || !bound_.writing_tables.empty()) &&
           (!explain_ || explain_->analyzes);
  }
  // Returns the command as error messages name it, such as "SELECT FOR UPDATE".
  std::string_view get_command_name() const;

  // False if the statement has no table but its target, which it may access by key alone.
  bool has_source_tables() const { return has_source_tables_; }

  // True for UPDATE and DELETE, also in WITH, and for a locking clause.
  bool locks_scanned_rows() const { return locks_scanned_rows_; }
  bool has_locking_clause() const { return locks_rows_; }

  bool uses_table(Oid table_oid) const;

  // Returns the only value of a query that needs no snapshot, lock or privilege, or else nullptr.
  const Expression* find_simple_expression() const { return simple_expression_; }
  size_t get_variable_count() const { return bound_.variable_types.size(); }

  // Can change the transaction's catalog, so check is_current afterward.
  void lock_tables(transaction::Transaction& transaction) const;

  // These require a current plan whose tables are locked. `self` owns this plan. They throw 42501
  // if the session's role lacks a privilege.
  std::unique_ptr<Cursor> open_cursor(const PlanPtr& self, types::Row parameters,
                                      SessionContext& session,
                                      transaction::KeyUpdateRetention retention) const;
  uint64_t insert_rows(RecordSource& source, SessionContext& session) const;

 private:
  struct TableLock {
    Oid table_oid;
    transaction::LockMode mode;
  };

  PlanVariants::Variant make_physical_plan(PlanInputs* inputs) const;
  // Returns null if there is a fixed plan.
  PlanVariants::Variant choose_variant(const types::Row& parameters, SessionContext& session) const;
  void check_privileges(SessionContext& session) const;
  void check_replica_identity(const catalog::Catalog& catalog) const;
  std::unique_ptr<Cursor> execute_body(const PlanPtr& self, PlanVariants::Variant variant,
                                       types::Row parameters, SessionContext& session,
                                       PlanStatistics* statistics,
                                       transaction::KeyUpdateRetention retention = nullptr) const;
  std::unique_ptr<Cursor> modify_table(const Operator& root, Execution& execution) const;
  std::unique_ptr<Cursor> execute_all_bodies(const PhysicalPlan& plan, Execution& execution) const;
  std::unique_ptr<Cursor> make_result(uint64_t row_count, SpillQueue&& rows) const;
  std::unique_ptr<Cursor> explain_body(const PlanPtr& self, const PlanVariants::Variant& variant,
                                       types::Row parameters, SessionContext& session) const;

  const Statement statement_;
  const std::vector<Oid> declared_oids_;
  const std::vector<std::string> search_path_;
  const uint64_t catalog_instance_id_;
  const std::optional<ExplainOptions> explain_;
  const BoundStatement bound_;

  const ModifyTarget* target_ = nullptr;  // Null for SELECT.
  FromItem target_item_;                  // The target of UPDATE or DELETE as an input of the plan.
  // Set if neither statistics nor parameters can change the plan, as for a lookup by a unique key.
  std::shared_ptr<const PhysicalPlan> fixed_plan_;
  mutable PlanVariants variants_;
  bool is_large_ = false;
  bool can_have_label_parameter_ = false;
  bool returns_consumed_changes_ = false;
  bool has_source_tables_ = false;
  bool locks_scanned_rows_ = false;
  bool lacks_replica_identity_ = false;
  bool locks_rows_ = false;  // The statement has a locking clause.
  std::vector<TableLock> table_locks_;
  // If it writes and can run user-defined code: the OIDs of table_locks_, with the targets first.
  std::vector<Oid> protected_table_oids_;
  size_t target_count_ = 0;
  const Expression* simple_expression_ = nullptr;
  std::shared_ptr<const ReservationPlan> reservation_;  // Null unless an UPDATE can reserve rows.
  std::vector<RequiredPrivilege> required_privileges_;
  std::vector<ResultColumn> result_columns_;
};

}  // namespace walshift::sql
