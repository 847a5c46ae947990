#pragma once

#include "types/format.h"

namespace walshift::sql {

class SessionContext;

// Resolves object names and enum labels with the catalog of the current transaction and the search
// path of `session`, which must outlive it. For the session's own task only.
class CatalogNameResolver : public types::ObjectNameResolver, public types::EnumResolver {
 public:
  // With `checks_schema_usage`, the name of a sequence gets 42501 unless the current role has USAGE
  // on its schema.
  explicit CatalogNameResolver(SessionContext& session, bool checks_schema_usage = true)
      : session_(session), checks_schema_usage_(checks_schema_usage) {}

  Oid resolve_object_name(Oid alias_type, std::string_view name) const override;
  std::optional<std::string> find_object_name(Oid alias_type, Oid oid) const override;
  Oid find_user_type(std::string_view name) const override;
  types::Value resolve_enum_label(Oid type, std::string_view label) const override;
  types::RowFields resolve_row_type(Oid type) const override;

 private:
  // Returns kInvalidOid if there is no match. An empty `schema_name` selects the search path.
  Oid find_relation_oid(std::string_view schema_name, std::string_view name) const;

  SessionContext& session_;
  bool checks_schema_usage_;
};

}  // namespace walshift::sql
