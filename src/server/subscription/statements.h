#pragma once

#include <string>

#include "sql/parser/node.h"

namespace walshift::server {

class Session;

// True for CREATE, ALTER and DROP SUBSCRIPTION.
bool is_subscription_statement(const sql::Node& statement);

// Returns the command tag.
std::string execute_subscription_statement(Session& session, const sql::Node& statement);

}  // namespace walshift::server
