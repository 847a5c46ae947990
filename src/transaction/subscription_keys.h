#pragma once

#include <string>
#include <string_view>

#include "catalog/objects.h"

// The state of subscriptions is in the row store, so that it commits with the rows that they apply.
// A key has the storage id, a SubscriptionKey and big-endian OIDs. From format 4.
namespace walshift::transaction {

// No catalog lists this storage, and it always exists. Its varint has one byte.
inline constexpr catalog::StorageId kSubscriptionStorageId = 127;

enum class SubscriptionKey : char {
  kClusterSetting = 'c',  // Shares the storage. A system identifier and a name follow.
  kDefinition = 'd',
  kNamedOrigin = 'n',  // Shares the storage. A name follows, and the value is its id as a varint.
  kOrigin = 'o',  // Has no value. It is written before the applied changes of each transaction.
  kProgress = 'p',
  kTable = 't',
};

inline std::string make_subscription_prefix(SubscriptionKey kind) {
  return {static_cast<char>(kSubscriptionStorageId), static_cast<char>(kind)};
}

inline bool is_origin_key(std::string_view key) {
  return key.starts_with(make_subscription_prefix(SubscriptionKey::kOrigin));
}

}  // namespace walshift::transaction
