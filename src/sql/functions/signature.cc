#include "sql/functions/signature.h"

#include <fmt/ranges.h>

#include "sql/functions/registry.h"
#include "transaction/transaction.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

using catalog::Catalog;
using catalog::Routine;

std::string format_name(const Routine& routine, const Catalog& catalog, bool is_visible) {
  return is_visible ? types::quote_identifier(routine.name)
                    : catalog.format_qualified_name(routine.schema_oid, routine.name);
}

// Splits "name(a, b(1, 2))" into the name and the types. The result is empty for other text.
std::vector<std::string_view> split_signature(std::string_view text) {
  std::vector<std::string_view> parts;
  size_t start = 0;
  int depth = 0;
  bool is_quoted = false;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    is_quoted ^= character == '"';
    if (!is_quoted && ((character == '(' && depth++ == 0) || (character == ',' && depth == 1) ||
                       (character == ')' && --depth == 0))) {
      parts.push_back(types::trim_spaces(text.substr(start, offset - start)));
      start = offset + 1;
    }
  }
  if (parts.size() == 2 && parts[1].empty()) {
    parts.pop_back();
  }
  return depth == 0 && start == text.size() ? parts : std::vector<std::string_view>();
}

Oid find_routine_by_signature(std::string_view text, const Catalog& catalog,
                              SessionContext& session) {
  const std::vector<std::string_view> parts = split_signature(types::trim_spaces(text));
  if (parts.empty()) {
    return kInvalidOid;
  }
  const std::vector<std::string> names = types::split_identifiers(parts[0]);
  const std::string schema_name = names.size() > 1 ? names.end()[-2] : "";
  const std::span search_path(session.get_search_path());
  if (list_named_routines(catalog, schema_name, names.back(), search_path).empty()) {
    return kInvalidOid;
  }
  std::vector<Oid> input_types;
  for (const std::string_view type_name : std::span(parts).subspan(1)) {
    input_types.push_back(static_cast<Oid>(
        types::parse_text(type_name, types::kRegtype, session.get_format_options()).get_integer()));
  }
  const Routine* routine =
      find_routine(catalog, schema_name, names.back(), input_types, search_path);
  return routine != nullptr ? routine->oid : kInvalidOid;
}

}  // namespace

std::vector<const Routine*> list_named_routines(const Catalog& catalog,
                                                std::string_view schema_name,
                                                const std::string& name,
                                                std::span<const std::string> search_path) {
  std::vector<const Routine*> routines;
  const auto add_schema = [&](std::string_view candidate) {
    const catalog::Schema* schema = catalog.find_schema(candidate);
    if (schema == nullptr) {
      return;
    }
    const std::vector earlier_routines = routines;
    for (const catalog::RoutinePtr& routine : catalog.find_overloads(schema->oid, name)) {
      if (std::ranges::count(earlier_routines, routine->list_input_types(),
                             &Routine::list_input_types) == 0) {
        routines.push_back(routine.get());
      }
    }
  };
  if (schema_name.empty()) {
    std::ranges::for_each(search_path, add_schema);
  } else {
    add_schema(schema_name);
  }
  return routines;
}

const Routine* find_routine(const Catalog& catalog, std::string_view schema_name,
                            const std::string& name, std::span<const Oid> input_types,
                            std::span<const std::string> search_path) {
  for (const Routine* routine : list_named_routines(catalog, schema_name, name, search_path)) {
    if (std::ranges::equal(routine->list_input_types(), input_types)) {
      return routine;
    }
  }
  return nullptr;
}

bool is_routine_visible(const Routine& routine, const Catalog& catalog,
                        std::span<const std::string> search_path) {
  const Routine* match =
      find_routine(catalog, "", routine.name, routine.list_input_types(), search_path);
  return match != nullptr && match->oid == routine.oid;
}

std::string format_call_name(const Routine& routine, const Catalog& catalog,
                             const FunctionRegistry& functions,
                             std::span<const std::string> search_path) {
  return format_name(
      routine, catalog,
      !functions.has_function(routine.name) && is_routine_visible(routine, catalog, search_path));
}

std::string format_regproc(const Routine& routine, const Catalog& catalog,
                           const SessionContext& session) {
  return format_name(routine, catalog,
                     !session.get_functions().has_function(routine.name) &&
                         list_named_routines(catalog, "", routine.name,
                                             session.get_search_path()) == std::vector{&routine});
}

std::string format_signature(const Routine& routine, const Catalog& catalog,
                             const SessionContext& session) {
  const std::span search_path(session.get_search_path());
  std::vector<std::string> type_names;
  for (const Oid type : routine.list_input_types()) {
    // An error message can describe a function whose caller has just dropped the type.
    const bool exists = !types::is_user_type(type) || catalog.find_type_schema(type) != kInvalidOid;
    type_names.push_back(exists ? catalog.format_type(type, search_path) : "???");
  }
  return fmt::format("{}({})",
                     format_name(routine, catalog,
                                 catalog.find_schema(routine.schema_oid) == nullptr ||
                                     is_routine_visible(routine, catalog, search_path)),
                     fmt::join(type_names, ","));
}

Oid find_routine_by_text(std::string_view text, bool has_signature, SessionContext& session) {
  const catalog::CatalogPtr catalog = session.get_transaction().get_catalog();
  if (!catalog->has_routines()) {
    return kInvalidOid;
  }
  if (has_signature) {
    return find_routine_by_signature(text, *catalog, session);
  }
  const std::vector<std::string> names = types::split_identifiers(text);
  const std::vector<const Routine*> routines = list_named_routines(
      *catalog, names.size() > 1 ? names.end()[-2] : "", names.back(), session.get_search_path());
  if (routines.size() > 1 ||
      (!routines.empty() && names.size() == 1 && session.get_functions().has_function(names[0]))) {
    throw Error(sql_state::kAmbiguousFunction, "more than one function named \"{}\"", text);
  }
  return routines.empty() ? kInvalidOid : routines[0]->oid;
}

}  // namespace walshift::sql
