#pragma once

#include <string>

#include "catalog/catalog.h"
#include "sql/session_context.h"

// The names of user-defined functions, as text. A name is qualified unless the search path finds
// it.
namespace walshift::sql {

// Returns the routine of that name and those input types. An empty `schema_name` selects the first
// schema of `search_path` that has one. Returns nullptr if there is no match.
const catalog::Routine* find_routine(const catalog::Catalog& catalog, std::string_view schema_name,
                                     const std::string& name, std::span<const Oid> input_types,
                                     std::span<const std::string> search_path);

// Like find_routine, for all input types. Omits the routines that earlier ones hide.
std::vector<const catalog::Routine*> list_named_routines(const catalog::Catalog& catalog,
                                                         std::string_view schema_name,
                                                         const std::string& name,
                                                         std::span<const std::string> search_path);

bool is_routine_visible(const catalog::Routine& routine, const catalog::Catalog& catalog,
                        std::span<const std::string> search_path);

std::string format_call_name(const catalog::Routine& routine, const catalog::Catalog& catalog,
                             const FunctionRegistry& functions,
                             std::span<const std::string> search_path);

// The texts of a regproc, and of a regprocedure such as "add_line(integer,text)".
std::string format_regproc(const catalog::Routine& routine, const catalog::Catalog& catalog,
                           const SessionContext& session);
std::string format_signature(const catalog::Routine& routine, const catalog::Catalog& catalog,
                             const SessionContext& session);

// Reads such a text. Returns kInvalidOid if it names no user-defined function. Throws 42725.
Oid find_routine_by_text(std::string_view text, bool has_signature, SessionContext& session);

}  // namespace walshift::sql
