#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "server/session/state_store.h"

namespace walshift::node {
class Node;
}

namespace walshift::server {

struct Subscription {
  Oid oid = kInvalidOid;
  uint64_t revision = 0;  // Increases with each change, which invalidates the running worker.
  std::string name;
  Oid owner_oid = kInvalidOid;
  std::string connection_string;
  std::vector<std::string> publications;
  std::string slot_name;  // Empty for NONE.
  bool is_enabled = false;
  Lsn skip_lsn = kInvalidLsn;  // The source transaction with this commit LSN is not applied.
  // The options that were set, with Booleans as "on" or "off". See get_option.
  std::vector<std::string> option_names;
  std::vector<std::string> option_values;
  std::string disabling_error;  // Set if disable_on_error has taken effect.
  // Of the cluster that stored this version.
  uint64_t system_identifier = 0;
  uint64_t history_epoch = 0;

  auto get_fields() {
    return std::tie(oid, revision, name, owner_oid, connection_string, publications, slot_name,
                    is_enabled, skip_lsn, option_names, option_values, disabling_error,
                    system_identifier, history_epoch);
  }

  std::string_view get_option(std::string_view option_name,
                              std::string_view default_value = "off") const;
  bool is_option_on(std::string_view option_name) const { return get_option(option_name) == "on"; }
  void set_option(const std::string& option_name, std::string value);
};

struct SubscriptionProgress {
  Lsn lsn = kInvalidLsn;  // The source transactions that end at or before it are applied.
  // These identify the WAL that `lsn` and the tables' copy_lsn refer to.
  std::string publisher_identifier;
  uint32_t timeline_id = 0;
  Lsn timeline_start_lsn = kInvalidLsn;
  bool is_publisher_standby = false;
  std::vector<std::string> publications;  // Those of the subscription that existed at `lsn`.
  // The publisher's OIDs of the others, when a worker first saw them.
  std::map<std::string, std::string> added_publication_oids;

  auto get_fields() {
    return std::tie(lsn, publisher_identifier, timeline_id, timeline_start_lsn,
                    is_publisher_standby, publications, added_publication_oids);
  }
};

struct SubscribedTable {
  Oid oid = kInvalidOid;
  bool needs_copy = false;
  Lsn copy_lsn = kInvalidLsn;  // The copy includes the source transactions that commit before it.

  auto get_fields() { return std::tie(oid, needs_copy, copy_lsn); }
};

// Reads and writes the state of subscriptions (transaction/subscription_keys.h) in a transaction.
// Reads use the statement's snapshot, and after a lock the newest one. Not thread-safe.
class SubscriptionStore : private StateStore {
 public:
  using StateStore::Access;

  SubscriptionStore(node::Node& node, transaction::Transaction& transaction)
      : StateStore(transaction), node_(node) {}

  // A change of a definition needs both locks exclusively, in this order. Other writes need the
  // second one shared. The locks last until the commit is visible.
  void lock_definitions(Access access);
  void lock_subscription(Oid oid, Access access);
  // Also throws a fatal 40001, which ends a worker, if `subscription` is not the current revision.
  void lock_revision(const Subscription& subscription, Access access);

  // In a restored backup, and after a forced primary, a subscription is disabled and has no slot,
  // which can still serve the original cluster.
  std::vector<Subscription> list_subscriptions();
  void write_subscription(Subscription& subscription);
  void erase_subscription(Oid oid);

  SubscriptionProgress read_progress(Oid oid);
  void write_progress(Oid oid, const SubscriptionProgress& progress);

  // Orders two transactions, of which the first commits while the second runs. The first calls
  // lock_progress and write_progress. In the second, wait_for_progress waits until the first is in
  // the WAL or has ended. It returns false unless that commit is known to be there with `progress`.
  void lock_progress(Oid oid);
  bool wait_for_progress(Oid oid, const SubscriptionProgress& progress);

  std::map<Oid, SubscribedTable> list_tables(Oid oid);
  void write_table(Oid oid, const SubscribedTable& table);
  void erase_table(Oid oid, Oid table_oid);

  // Tells decoders that the transaction's later changes are not local. Needs no lock.
  void write_origin(Oid oid);

 private:
  uint64_t get_current_epoch() const;

  node::Node& node_;
};

}  // namespace walshift::server
