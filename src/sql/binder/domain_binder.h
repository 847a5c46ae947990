#pragma once

#include "sql/binder/scope.h"

// A domain exists only for the binder and for DDL: its values have the base type.
namespace walshift::sql {

// Returns the domain that a TypeName node names without array bounds or modifiers, or nullptr.
const catalog::Domain* find_named_domain(const Node& type_name, const BindEnvironment& environment);

// Returns the type that stands for `domain` where nothing tests values. Throws 0A000 if the domain
// has constraints.
types::Type get_alias_type(const catalog::Domain& domain, bool is_array);

// Resolves a TypeName node, which can be column%TYPE, of a parameter or result. Those have no type
// modifier, so it throws 0A000 for a domain with one.
Oid resolve_signature_type(const Node& type_name, const BindEnvironment& environment);

// Returns 23514, or 23502 if `check_name` is empty.
Error make_domain_violation(std::string_view domain_name, std::string_view check_name);

// Converts `value` to the base type, and raises 23502 or 23514 where it violates `domain`.
Expression make_domain_cast(Expression value, const catalog::Domain& domain, Scope& scope);

}  // namespace walshift::sql
