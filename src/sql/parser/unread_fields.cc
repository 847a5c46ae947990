#include "sql/parser/unread_fields.h"

#include <absl/algorithm/container.h>

#include "common/error.h"

namespace walshift::sql {
namespace {

// These change no result by themselves.
constexpr std::string_view kExemptFields[] = {
    "location", "query",
    // Spellings of one construct.
    "funcformat", "is_rowsfrom", "row_format",
    // They only prevent an error, and are read where it would occur.
    "behavior", "if_not_exists", "missing_ok", "replace", "skipIfNewValExists",
    // The grammar derives them from other fields.
    "initially_valid", "isnull", "objfuncargs",
    // No table inherits from another.
    "inh", "is_no_inherit"};

// Likewise, in one type of node.
constexpr std::pair<std::string_view, std::string_view> kExemptTypeFields[] = {
    {"A_Expr", "name"},  // BETWEEN and others repeat their kind in it.
    {"ColumnDef", "is_local"},
    {"Constraint", "conname"},     // NOT NULL and DEFAULT have no stored name.
    {"MultiAssignRef", "source"},  // Each column has a copy, and reads one element of it.
    {"RangeFunction", "lateral"},  // A function in FROM always is.
};

// The grammar sets these fields to these values if the statement lacks their clause.
constexpr std::pair<std::string_view, std::string_view> kDefaultStrings[] = {
    {"action", "AP_AddObjects"},
    {"contype", "CONSTR_IDENTITY"},
    {"defaction", "DEFELEM_UNSPEC"},
    {"generated_when", "a"},
    {"limitOption", "LIMIT_OPTION_DEFAULT"},
    {"nulls_ordering", "SORTBY_NULLS_DEFAULT"},
    {"op", "SETOP_NONE"},
    {"ordering", "SORTBY_DEFAULT"},
    {"override", "OVERRIDING_NOT_SET"},
    {"pubobjtype", "PUBLICATIONOBJ_TABLE"},
    {"pubobjtype", "PUBLICATIONOBJ_TABLES_IN_CUR_SCHEMA"},
    {"pubobjtype", "PUBLICATIONOBJ_TABLES_IN_SCHEMA"},
    {"relationType", "OBJECT_ACCESS_METHOD"},
    {"relpersistence", "p"},
    {"roletype", "ROLESPEC_CSTRING"},
    {"targtype", "ACL_TARGET_DEFAULTS"},
    {"targtype", "ACL_TARGET_OBJECT"},
};
constexpr std::pair<std::string_view, int64_t> kDefaultIntegers[] = {
    {"action", 1}, {"argnumber", -1}, {"frameOptions", 1058}, {"typemod", -1}, {"typmod", -1}};

bool is_exempt(std::string_view owner_type, const Node& field) {
  const std::string_view name = field.get_field_name();
  if (name.empty()) {
    return false;
  }
  return absl::c_linear_search(kExemptFields, name) ||
         absl::c_linear_search(kExemptTypeFields, std::pair(owner_type, name)) ||
         absl::c_linear_search(kDefaultStrings,
                               std::pair(name, std::string_view(field.get_string()))) ||
         absl::c_linear_search(kDefaultIntegers, std::pair(name, field.get_integer()));
}

void check_children(const Node& node, std::string_view owner_type) {
  if (!node.get_type().empty()) {
    owner_type = node.get_type();
  }
  for (const Node& child : node) {
    if (is_exempt(owner_type, child)) {
      continue;
    }
    if (child.get_field_name().empty() || child.is_read()) {
      check_children(child, owner_type);
    } else {
      throw_unsupported(fmt::format("the clause \"{}\" of {}", child.get_field_name(), owner_type));
    }
  }
}

}  // namespace

void reject_unread_fields(const Node& statement) { check_children(statement, "a statement"); }

void mark_fields_read(const Node& node) {
  for (const Node& child : node) {
    mark_fields_read(child.get_field_name().empty() ? child : node[child.get_field_name()]);
  }
}

}  // namespace walshift::sql
