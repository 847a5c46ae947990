#pragma once

#include <initializer_list>
#include <map>
#include <string>

#include "server/subscription/store.h"
#include "sql/parser/node.h"

namespace walshift::server {

// The parameters of a subscription statement. Each method consumes those that it reads.
class SubscriptionOptions {
 public:
  explicit SubscriptionOptions(const sql::Node& statement);

  std::optional<bool> take_boolean(const std::string& name);
  std::optional<std::string> take_string(const std::string& name);

  // Applies the parameters that both CREATE and ALTER ... SET accept.
  void take_stored_options(Subscription& subscription);

  // Throws 42601 if a parameter remains.
  void check_all_taken() const;

 private:
  std::map<std::string, const sql::Node*> arguments_;
};

}  // namespace walshift::server
