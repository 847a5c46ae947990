#include "server/subscription/store.h"

#include "common/codec.h"
#include "common/history_epoch.h"
#include "node/node.h"
#include "transaction/primary_state.h"
#include "transaction/subscription_keys.h"
#include "transaction/transaction.h"
#include "transaction/write_state.h"

namespace walshift::server {
namespace {

using transaction::SubscriptionKey;

std::string make_key(SubscriptionKey kind, std::same_as<Oid> auto... oids) {
  std::string key = transaction::make_subscription_prefix(kind);
  (ByteWriter(key).write_big_endian(oids), ...);
  return key;
}

// Like a row lock, it is released as soon as the commit is appended.
auto lock_progress_key(transaction::Transaction& transaction, Oid oid) {
  return transaction.get_context()
      .get_write_state()
      .lock_key(make_key(SubscriptionKey::kProgress, oid), kInvalidOid, /*should_wait=*/true,
                kNoDeadline, transaction::RowLockMode::kUpdate)
      .value();
}

}  // namespace

std::string_view Subscription::get_option(std::string_view option_name,
                                          std::string_view default_value) const {
  const size_t index = std::ranges::find(option_names, option_name) - option_names.begin();
  return index < option_values.size() ? option_values[index] : default_value;
}

void Subscription::set_option(const std::string& option_name, std::string value) {
  const size_t index = std::ranges::find(option_names, option_name) - option_names.begin();
  if (index == option_names.size()) {
    option_names.push_back(option_name);
    option_values.emplace_back();
  }
  option_values[index] = std::move(value);
}

void SubscriptionStore::lock_definitions(Access access) {
  lock_object(kSubscriptionsLockId, access);
}

void SubscriptionStore::lock_subscription(Oid oid, Access access) { lock_object(oid, access); }

void SubscriptionStore::lock_revision(const Subscription& subscription, Access access) {
  lock_subscription(subscription.oid, access);
  if (std::ranges::none_of(list_subscriptions(), [&](const Subscription& current) {
        return current.oid == subscription.oid && current.revision == subscription.revision;
      })) {
    throw Error(sql_state::kSerializationFailure, "subscription \"{}\" was concurrently changed",
                subscription.name)
        .mark_fatal();
  }
}

uint64_t SubscriptionStore::get_current_epoch() const {
  return get_history_epoch(node_.get_wal().get_flush_position().term);
}

std::vector<Subscription> SubscriptionStore::list_subscriptions() {
  std::vector<Subscription> subscriptions;
  for (const auto& [key, value] : read_entries(make_key(SubscriptionKey::kDefinition))) {
    auto subscription = codec::decode<Subscription>(value, "a subscription");
    if (subscription.system_identifier != node_.get_system_identifier() ||
        subscription.history_epoch != get_current_epoch()) {
      subscription.is_enabled = false;
      subscription.slot_name.clear();
      subscription.disabling_error.clear();
    }
    subscriptions.push_back(std::move(subscription));
  }
  return subscriptions;
}

void SubscriptionStore::write_subscription(Subscription& subscription) {
  ++subscription.revision;
  subscription.system_identifier = node_.get_system_identifier();
  subscription.history_epoch = get_current_epoch();
  write_entry(make_key(SubscriptionKey::kDefinition, subscription.oid),
              codec::encode(subscription, kFormatVersion4));
}

void SubscriptionStore::erase_subscription(Oid oid) {
  for (const SubscriptionKey kind : {SubscriptionKey::kDefinition, SubscriptionKey::kOrigin,
                                     SubscriptionKey::kProgress, SubscriptionKey::kTable}) {
    for (const auto& [key, value] : read_entries(make_key(kind, oid))) {
      write_entry(key, std::nullopt);
    }
  }
}

SubscriptionProgress SubscriptionStore::read_progress(Oid oid) {
  const auto entries = read_entries(make_key(SubscriptionKey::kProgress, oid));
  return entries.empty() ? SubscriptionProgress()
                         : codec::decode<SubscriptionProgress>(entries.begin()->second,
                                                               "the progress of a subscription");
}

void SubscriptionStore::write_progress(Oid oid, const SubscriptionProgress& progress) {
  write_entry(make_key(SubscriptionKey::kProgress, oid), codec::encode(progress, kFormatVersion4));
}

void SubscriptionStore::lock_progress(Oid oid) { lock_progress_key(transaction_, oid); }

bool SubscriptionStore::wait_for_progress(Oid oid, const SubscriptionProgress& progress) {
  const auto lock = lock_progress_key(transaction_, oid);
  const bool is_appended = lock.pending_version.value == codec::encode(progress, kFormatVersion4);
  transaction_.get_visibility().add_dependency(lock.pending_version.lsn);
  transaction_.get_context().get_primary_state().get_lock_table().release_lock(*lock.new_lock);
  return is_appended;
}

std::map<Oid, SubscribedTable> SubscriptionStore::list_tables(Oid oid) {
  std::map<Oid, SubscribedTable> tables;
  for (const auto& [key, value] : read_entries(make_key(SubscriptionKey::kTable, oid))) {
    const auto table = codec::decode<SubscribedTable>(value, "a table of a subscription");
    tables.emplace(table.oid, table);
  }
  return tables;
}

void SubscriptionStore::write_table(Oid oid, const SubscribedTable& table) {
  write_entry(make_key(SubscriptionKey::kTable, oid, table.oid),
              codec::encode(table, kFormatVersion4));
}

void SubscriptionStore::erase_table(Oid oid, Oid table_oid) {
  write_entry(make_key(SubscriptionKey::kTable, oid, table_oid), std::nullopt);
}

void SubscriptionStore::write_origin(Oid oid) {
  write_entry(make_key(SubscriptionKey::kOrigin, oid), "");
}

}  // namespace walshift::server
