#pragma once

#include <memory>

#include "sql/executor/update_reserver.h"

namespace walshift::sql {

// Returns null if `update`, which must outlive the result, can never take a reservation.
std::shared_ptr<const ReservationPlan> plan_reservation(const Update& update);

}  // namespace walshift::sql
