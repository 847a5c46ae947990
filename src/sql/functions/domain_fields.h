#pragma once

#include "catalog/catalog.h"
#include "sql/cursor.h"
#include "sql/session_context.h"

// The fields of a table's row type have the base types of their columns' domains, so code that
// builds such a row must check it.
namespace walshift::sql {

// Returns the domain of `column` if it has constraints, otherwise nullptr.
const catalog::Domain* find_constrained_domain(const catalog::Column& column,
                                               const catalog::Catalog& catalog);

// Throws 23502 or 23514 if `value` violates the domain of `column`.
void check_domain_field(const catalog::Column& column, const types::Value& value,
                        SessionContext& session);

// Likewise for each field of `row`, which is NULL or has `type`. Ignores other types than row
// types. `sources` are the query's columns that gave the fields, if any. Like PostgreSQL, it trusts
// one that has the field's domain, although an outer join can make that NULL.
void check_domain_fields(Oid type, const types::Value& row, SessionContext& session,
                         std::span<const ResultColumn> sources = {});

}  // namespace walshift::sql
