#pragma once

#include "sql/binder/expression.h"

// Keys and stored expressions compare an oidvector with its lower bound, so they distinguish
// ARRAY[1, 2]::oidvector from the equal literal '1 2'. Stored keys contain the bound, so existing
// definitions keep that comparison, and new ones are refused.
namespace walshift::sql::ddl {

// Throws 0A000 if `type` is oidvector. `clause_name` names the definition that uses it.
void reject_oidvector(Oid type, std::string_view clause_name);

// Throws 0A000 if any part of `expression` is an oidvector.
void reject_oidvector(const Expression& expression, std::string_view clause_name);

}  // namespace walshift::sql::ddl
