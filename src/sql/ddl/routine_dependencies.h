#pragma once

#include <absl/functional/function_ref.h>

#include "sql/ddl/context.h"

// What user-defined functions depend on, and what depends on them. As in PostgreSQL, a body has no
// dependencies.
namespace walshift::sql::ddl {

// Each locks what its argument uses against DROP, and throws 42704 if that no longer exists.
void lock_used_objects(const catalog::Routine& routine, Context& context);
void lock_used_routines(const catalog::Table& table, Context& context);

// Throws 42501 unless the current role has USAGE on the schema of each function in `expression`.
void check_routine_schemas(const StandaloneExpression& expression, SessionContext& session);

// Stores a new or changed function. Throws 0A000 if the name in a stored expression would then mean
// another function, or none.
void put_routine(catalog::Routine routine, Context& context);

// Locks the functions that are dependent on `object`. Throws 2BP01 for one unless `is_cascade`.
std::vector<Oid> lock_dependent_routines(
    absl::FunctionRef<bool(const catalog::Routine&)> is_dependent, std::string_view object,
    bool is_cascade, Context& context);

// Needs the kAccessExclusive locks of `oids`. Throws 2BP01 for another dependent object, unless
// `is_cascade`.
void drop_routines(std::vector<Oid> oids, bool is_cascade, Context& context);

// Call it before dropping the enum, table, view or composite type `oid`, which `object` describes.
// Drops the functions that have its type in their signatures.
void drop_routines_of_type(Oid oid, std::string_view object, bool is_cascade, Context& context);

// True if a view or a stored expression calls the routine.
bool is_routine_used(Oid routine_oid, Context& context);

}  // namespace walshift::sql::ddl
