#include "sql/executor/index_evaluator.h"

#include <map>

#include "sql/executor/pipeline.h"
#include "sql/executor/standalone_evaluator.h"
#include "sql/parser/parser.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

class SessionIndexEvaluator final : public transaction::IndexEvaluator {
 public:
  explicit SessionIndexEvaluator(SessionContext& session) : session_(session) {}

  std::optional<types::Row> evaluate_key(const catalog::Table& table, const catalog::Index& index,
                                         const types::Row& row) override {
    const CompiledIndex& compiled = get_compiled_index(table, index);
    if (compiled.predicate && !compiled.predicate->evaluate_row(row).is_true()) {
      return std::nullopt;
    }
    types::Row key(index.columns.size());
    for (size_t i = 0; i < key.size(); ++i) {
      key[i] = compiled.elements[i] ? compiled.elements[i]->evaluate_row(row)
                                    : row[index.columns[i] - 1];
    }
    return key;
  }

  bool may_have_outdated_keys(const catalog::Table& table, const catalog::Index& index) override {
    return !index.has_verified_keys && get_compiled_index(table, index).has_cast_to_seconds;
  }

  std::unique_ptr<IndexEvaluator> create_worker_evaluator(const catalog::Table& table,
                                                          const catalog::Index& index) override {
    auto evaluator = std::make_unique<SessionIndexEvaluator>(session_);
    return evaluator->get_compiled_index(table, index).is_parallel_safe ? std::move(evaluator)
                                                                        : nullptr;
  }

 private:
  // A pointer is null where the index has no expression.
  struct CompiledIndex {
    std::unique_ptr<StandaloneEvaluator> predicate;
    std::vector<std::unique_ptr<StandaloneEvaluator>> elements;
    bool has_cast_to_seconds = false;
    bool is_parallel_safe = true;
  };

  static constexpr size_t kMaxIndexCount = 256;

  std::unique_ptr<StandaloneEvaluator> compile_expression(const std::string& text,
                                                          const catalog::Table& table,
                                                          const catalog::Index& index,
                                                          types::Type type,
                                                          CompiledIndex& compiled) {
    if (text.empty()) {
      return nullptr;
    }
    BindEnvironment environment{*session_.get_transaction().get_catalog(),
                                session_.get_functions()};
    environment.uses_unicode_rules |= index.replaced_oid != kInvalidOid;
    StandaloneExpression bound = bind_table_expression(*parse_expression(text), table, type,
                                                       "index expressions", environment);
    compiled.has_cast_to_seconds |= has_cast_to_seconds(bound.expression);
    compiled.is_parallel_safe &= is_parallel_safe(bound.expression);
    return std::make_unique<StandaloneEvaluator>(std::move(bound), session_);
  }

  const CompiledIndex& get_compiled_index(const catalog::Table& table,
                                          const catalog::Index& index) {
    if (const auto cached = indexes_.find(index.storage_id); cached != indexes_.end()) {
      return cached->second;
    }
    CompiledIndex compiled;
    compiled.predicate = compile_expression(index.predicate, table, index, types::kBool, compiled);
    for (const catalog::IndexElement& element : index.elements) {
      compiled.elements.push_back(
          compile_expression(element.expression, table, index, element.type, compiled));
    }
    if (indexes_.size() == kMaxIndexCount) {
      indexes_.clear();
    }
    return indexes_[index.storage_id] = std::move(compiled);
  }

  SessionContext& session_;
  // DDL that changes the meaning of an index also gives it new storage.
  std::map<catalog::StorageId, CompiledIndex> indexes_;
};

}  // namespace

std::unique_ptr<transaction::IndexEvaluator> make_index_evaluator(SessionContext& session) {
  return std::make_unique<SessionIndexEvaluator>(session);
}

}  // namespace walshift::sql
