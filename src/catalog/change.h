#pragma once

#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "catalog/access.h"
#include "catalog/objects.h"
#include "catalog/routine.h"
#include "common/bytes.h"
#include "common/format_version.h"

namespace walshift::catalog {

using SchemaPtr = std::shared_ptr<const Schema>;
using TablePtr = std::shared_ptr<const Table>;
using SequencePtr = std::shared_ptr<const Sequence>;
using PublicationPtr = std::shared_ptr<const Publication>;
using EnumPtr = std::shared_ptr<const Enum>;
using ObjectCommentsPtr = std::shared_ptr<const ObjectComments>;
using RolePtr = std::shared_ptr<const Role>;
using ObjectAccessPtr = std::shared_ptr<const ObjectAccess>;
using RoutinePtr = std::shared_ptr<const Routine>;
using CompositeTypePtr = std::shared_ptr<const CompositeType>;
using DomainPtr = std::shared_ptr<const Domain>;

// Creates or replaces the object `oid`, or drops it if `object` is std::monostate. An
// ObjectAccessPtr replaces only the owner and the grants of the object, and an ObjectCommentsPtr
// only its comments.
struct Change {
  Oid oid = kInvalidOid;
  std::variant<std::monostate, SchemaPtr, TablePtr, SequencePtr, PublicationPtr, RolePtr,
               ObjectAccessPtr, EnumPtr, ObjectCommentsPtr, RoutinePtr, CompositeTypePtr, DomainPtr>
      object;
};

template <typename Object>
Change make_put_change(Object object) {
  return {object.oid, std::make_shared<const Object>(std::move(object))};
}

inline Change make_drop_change(Oid oid) { return {oid, {}}; }

// The encoding is self-delimiting. decode_changes throws XX001 for malformed input.
void encode_changes(std::span<const Change> changes, FormatVersion version, ByteWriter& writer);
std::vector<Change> decode_changes(ByteReader& reader);

}  // namespace walshift::catalog
