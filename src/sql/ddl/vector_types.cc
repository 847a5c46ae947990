#include "sql/ddl/vector_types.h"

#include "common/error.h"

namespace walshift::sql::ddl {

void reject_oidvector(Oid type, std::string_view clause_name) {
  if (type == types::kOidVector) {
    throw Error(sql_state::kFeatureNotSupported, "type oidvector in {} is not supported",
                clause_name)
        .with_hint("Use type oid[] instead.");
  }
}

void reject_oidvector(const Expression& expression, std::string_view clause_name) {
  visit_nodes(expression,
              [&](const Expression& node) { reject_oidvector(node.type.oid, clause_name); });
}

}  // namespace walshift::sql::ddl
