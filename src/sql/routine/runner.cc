#include "sql/routine/runner.h"

#include "sql/access/privileges.h"
#include "sql/plpgsql/interpreter.h"
#include "sql/routine/domain_checker.h"
#include "sql/routine/sql_function.h"
#include "sql/routine/trigger_function.h"

namespace walshift::sql {
namespace {

bool is_sql_function(const CompiledRoutine& compiled) {
  return compiled.get_routine().language == catalog::Language::kSql;
}

class LanguageRunner final : public RoutineRunner {
 public:
  explicit LanguageRunner(std::unique_ptr<RoutineHost> host) : host_(std::move(host)) {}

  types::Value call_function(const CompiledRoutine& compiled, const FunctionCall& call) override {
    return run_function(compiled, call).take_value();
  }

  RowGenerator call_set_function(const CompiledRoutine& compiled,
                                 const FunctionCall& call) override {
    return run_function(compiled, call).take_rows();
  }

  bool evaluate_trigger_condition(const TriggerCall& call) override {
    return run_trigger_condition(call, *host_);
  }

  types::Row call_trigger(const TriggerCall& call) override { return run_trigger(call, *host_); }

  void check_domain_value(const catalog::Domain& domain, const types::Value& value) override {
    domain_checker_.check_value(domain, value, host_->get_session());
  }

  void run_block(std::string body) override {
    Invocation::run(*host_, nullptr, [&](Invocation& invocation) {
      plpgsql::run_anonymous_block(std::move(body), invocation);
    });
  }

  void validate_body(const CompiledRoutine& compiled) override {
    Invocation::run(*host_, &compiled.get_routine(), [&](Invocation& invocation) {
      (is_sql_function(compiled) ? validate_sql_function : plpgsql::validate_function)(compiled,
                                                                                       invocation);
    });
  }

 private:
  RoutineResult run_function(const CompiledRoutine& compiled, const FunctionCall& call) {
    // Schema changes, referential actions and arguments of EXECUTE call without a statement's
    // check.
    Authorizer(call.session).check_privilege(compiled.get_routine().oid, privilege::kExecute);
    RoutineResult result(compiled, call);
    Invocation::run(*host_, &compiled.get_routine(), [&](Invocation& invocation) {
      (is_sql_function(compiled) ? run_sql_function : plpgsql::run_function)(compiled, call,
                                                                             invocation, result);
    });
    return result;
  }

  const std::unique_ptr<RoutineHost> host_;
  DomainChecker domain_checker_;
};

}  // namespace

std::unique_ptr<RoutineRunner> make_routine_runner(std::unique_ptr<RoutineHost> host) {
  return std::make_unique<LanguageRunner>(std::move(host));
}

}  // namespace walshift::sql
