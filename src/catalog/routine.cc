#include "catalog/routine.h"

namespace walshift::catalog {

std::vector<Oid> Routine::list_input_types() const {
  std::vector<Oid> type_oids;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_input()) {
      type_oids.push_back(parameter.type_oid);
    }
  }
  return type_oids;
}

std::vector<Oid> Routine::list_used_types() const {
  std::vector<Oid> type_oids{result_type_oid};
  for (const RoutineParameter& parameter : parameters) {
    type_oids.push_back(parameter.type_oid);
  }
  return type_oids;
}

}  // namespace walshift::catalog
