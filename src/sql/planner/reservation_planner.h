#pragma once

#include <memory>

#include "sql/executor/update_reserver.h"

namespace walshift::sql {

// Returns null if `update`, which must outlive the result, can never take a reservation.
std::shared_ptr<const ReservationPlan> plan_reservation(const Update& update);

// Returns the indexes of the columns to which `update` adds, if it could take a reservation once
// they were reservable. The table's keys and indexes may not allow that.
std::vector<size_t> find_reservable_columns(const Update& update);

}  // namespace walshift::sql
