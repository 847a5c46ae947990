#include "server/subscription/statements.h"

#include <set>

#include "node/node.h"
#include "server/session/session.h"
#include "server/subscription/options.h"
#include "server/subscription/published_tables.h"
#include "server/subscription/publisher_history.h"
#include "server/subscription/service.h"
#include "sql/ddl/access_statements.h"
#include "sql/ddl/concurrent_index.h"

namespace walshift::server {
namespace {

using Access = SubscriptionStore::Access;

// Each enabled subscription has two threads, and five during a copy.
constexpr size_t kMaxSubscriptionCount = 128;

std::vector<std::string> add_publications(std::vector<std::string> publications,
                                          const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (std::ranges::count(publications, name) > 0) {
      throw Error(sql_state::kDuplicateObject, "publication name \"{}\" used more than once", name);
    }
    publications.push_back(name);
  }
  return publications;
}

void remove_publications(Subscription& subscription, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (std::erase(subscription.publications, name) == 0) {
      throw Error(sql_state::kInvalidObjectDefinition,
                  R"(publication "{}" is not in subscription "{}")", name, subscription.name);
    }
  }
  if (subscription.publications.empty()) {
    throw Error(sql_state::kInvalidObjectDefinition,
                "cannot drop all the publications from a subscription");
  }
}

// Executes one statement, with the lock on all definitions.
class SubscriptionStatement {
 public:
  SubscriptionStatement(Session& session, const sql::Node& statement, std::string_view command)
      : session_(session), statement_(statement), options_(statement) {
    transaction_.get_context().check_writable(command);
    transaction_.begin_statement();
    sql::Authorizer(session).check_superuser("create, alter or drop a subscription");
    if (session.get_node().get_cluster_version() < kFormatVersion4) {
      throw Error(sql_state::kObjectNotInPrerequisiteState, "subscriptions need cluster version {}",
                  kFormatVersion4)
          .with_hint("Upgrade all nodes.");
    }
    lock_definitions();
  }

  void create_subscription() {
    const std::string& name = statement_["subname"].get_string();
    subscription_ = {.name = name,
                     .owner_oid = session_.get_role_oid(),
                     .publications = add_publications({}, statement_["publication"].get_strings()),
                     .slot_name = name};
    const bool connects = options_.take_boolean("connect").value_or(true);
    const auto take_connected_option = [&](const std::string& option_name, bool needs_slot) {
      const bool is_on = options_.take_boolean(option_name).value_or(connects);
      if (is_on && (!connects || (needs_slot && subscription_.slot_name.empty()))) {
        throw Error(sql_state::kSyntaxError, "{} and {} = true are mutually exclusive options",
                    connects ? "slot_name = NONE" : "connect = false", option_name);
      }
      return is_on;
    };
    options_.take_stored_options(subscription_);
    subscription_.is_enabled = take_connected_option("enabled", true);
    const bool creates_slot = take_connected_option("create_slot", true);
    const bool copies_data = take_connected_option("copy_data", false);
    options_.check_all_taken();
    if (creates_slot) {
      begin_remote_change("CREATE SUBSCRIPTION ... WITH (create_slot = true)");
    }
    if (!subscription_.slot_name.empty()) {
      slot::validate_slot_name(subscription_.slot_name);
    }
    check_name_available(name);
    if (store_.list_subscriptions().size() >= kMaxSubscriptionCount) {
      throw Error(sql_state::kConfigurationLimitExceeded, "cannot have more than {} subscriptions",
                  kMaxSubscriptionCount);
    }
    set_connection_string();
    subscription_.oid = transaction_.get_schema_writer().allocate_oid();
    store_.write_subscription(subscription_);
    if (!connects) {
      return session_.send_notice(
          sql::NoticeSeverity::kWarning,
          Error(sql_state::kWarning, "subscription was created, but is not connected")
              .with_hint("Create the slot, then enable and refresh the subscription."));
    }
    Publisher publisher = connect_to_publisher();
    refresh_tables(publisher, copies_data);
    if (creates_slot) {
      create_slot_and_commit(publisher);
    }
  }

  void alter_subscription() {
    open_subscription(statement_[statement_["object"] ? "object" : "subname"].get_string());
    const std::string& kind = statement_["kind"].get_string();
    if (statement_.has_type("RenameStmt")) {
      subscription_.name = statement_["newname"].get_string();
      check_name_available(subscription_.name);
    } else if (statement_.has_type("AlterOwnerStmt")) {
      set_owner();
    } else if (kind == "ALTER_SUBSCRIPTION_ENABLED") {
      set_enabled();
    } else if (kind == "ALTER_SUBSCRIPTION_CONNECTION") {
      set_connection_string();
    } else if (kind == "ALTER_SUBSCRIPTION_OPTIONS") {
      set_options();
    } else if (kind == "ALTER_SUBSCRIPTION_SKIP") {
      set_skip_lsn();
    } else {
      change_publications(kind);
    }
    write_subscription();
  }

  void drop_subscription() {
    if (!open_subscription(statement_["subname"].get_string())) {
      return;
    }
    if (!subscription_.slot_name.empty()) {
      begin_remote_change("DROP SUBSCRIPTION");
      try {
        Publisher publisher = connect_to_publisher();
        // The worker holds the slot until a commit disables it.
        subscription_.is_enabled = false;
        write_subscription();
        transaction_.commit_and_restart();
        drop_slot(publisher);
      } catch (Error& error) {
        throw std::move(error).with_hint(
            "To leave the slot on the publisher, first use ALTER SUBSCRIPTION ... DISABLE and "
            "ALTER SUBSCRIPTION ... SET (slot_name = NONE).");
      }
      lock_definitions();
    }
    store_.lock_subscription(subscription_.oid, Access::kExclusive);
    store_.erase_subscription(subscription_.oid);
  }

 private:
  void lock_definitions() {
    store_.lock_definitions(Access::kExclusive);
    session_.get_server().subscriptions.request_reload();
  }

  void write_subscription() {
    store_.lock_subscription(subscription_.oid, Access::kExclusive);
    store_.write_subscription(subscription_);
  }

  std::optional<Subscription> find_subscription(std::string_view name) {
    const std::vector<Subscription> subscriptions = store_.list_subscriptions();
    const auto match = std::ranges::find(subscriptions, name, &Subscription::name);
    return match == subscriptions.end() ? std::nullopt : std::optional(*match);
  }

  // Returns false only with IF EXISTS.
  bool open_subscription(std::string_view name) {
    if (std::optional<Subscription> subscription = find_subscription(name)) {
      subscription_ = *std::move(subscription);
      return true;
    }
    ddl_context_.throw_or_send_notice(
        statement_["missing_ok"].get_boolean(),
        Error(sql_state::kUndefinedObject, "subscription \"{}\" does not exist", name));
    return false;
  }

  void check_name_available(std::string_view name) {
    if (find_subscription(name)) {
      throw Error(sql_state::kDuplicateObject, "subscription \"{}\" already exists", name);
    }
  }

  // No rollback undoes a change of the publisher's slot.
  void begin_remote_change(std::string_view command) {
    sql::ddl::check_outside_transaction_block(command, ddl_context_);
    session_.announce_side_effect();
  }

  Publisher connect_to_publisher() const {
    return {subscription_.connection_string, subscription_.name};
  }

  void create_slot_and_commit(Publisher& publisher) {
    SubscriptionProgress progress{.publications = subscription_.publications};
    check_publisher_history(publisher, publisher.read_identity(), subscription_.slot_name, {},
                            progress);
    const Publisher::Slot slot = publisher.create_slot(
        subscription_.slot_name, /*is_temporary=*/false, subscription_.is_option_on("failover"));
    try {
      progress.lsn = slot.consistent_lsn;
      store_.write_progress(subscription_.oid, progress);
      transaction_.commit_and_restart();
    } catch (const Error& error) {
      if (!error.is_fatal()) {
        drop_slot(publisher);
      }
      throw;
    }
  }

  void drop_slot(Publisher& publisher) const {
    const std::string& name = subscription_.slot_name;
    if (!publisher
             .execute_query(
                 fmt::format("SELECT 1 FROM pg_replication_slots WHERE slot_name = '{}'", name))
             .empty()) {
      publisher.execute_query(fmt::format("DROP_REPLICATION_SLOT \"{}\" WAIT", name));
    } else {
      session_.send_notice(sql::NoticeSeverity::kWarning,
                           Error(sql_state::kUndefinedObject,
                                 "replication slot \"{}\" does not exist on the publisher", name));
    }
  }

  void refresh_tables(Publisher& publisher, bool copies_data) {
    if (subscription_.get_option("origin") == "none" && publisher.get_major_version() < 16) {
      throw_unsupported("origin = none with a publisher older than PostgreSQL 16");
    }
    check_publications_exist(publisher, subscription_.publications);
    std::set<Oid> new_oids;
    for (const auto& [name, table] : list_published_tables(publisher, subscription_.publications)) {
      new_oids.insert(require_target_table(*transaction_.get_catalog(), name).oid);
    }
    for (const auto& [oid, table] : store_.list_tables(subscription_.oid)) {
      if (new_oids.erase(oid) == 0) {
        store_.erase_table(subscription_.oid, oid);
      }
    }
    for (const Oid oid : new_oids) {
      store_.write_table(subscription_.oid, {.oid = oid, .needs_copy = copies_data});
    }
  }

  void set_connection_string() {
    subscription_.connection_string = statement_["conninfo"].get_string();
    Publisher::check_connection_string(subscription_.connection_string);
  }

  void set_owner() {
    const catalog::Role& owner = sql::ddl::open_role(statement_["newowner"], ddl_context_);
    if (!owner.is_superuser) {
      throw Error(sql_state::kInsufficientPrivilege,
                  "the owner of a subscription must be a superuser");
    }
    subscription_.owner_oid = owner.oid;
  }

  void set_enabled() {
    subscription_.is_enabled = options_.take_boolean("enabled").value();
    subscription_.disabling_error.clear();
    if (subscription_.is_enabled && subscription_.slot_name.empty()) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "cannot enable subscription that does not have a slot name");
    }
  }

  void set_options() {
    const bool was_failover = subscription_.is_option_on("failover");
    options_.take_stored_options(subscription_);
    options_.check_all_taken();
    if (subscription_.is_enabled && subscription_.slot_name.empty()) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "cannot set slot_name = NONE for enabled subscription");
    }
    if (subscription_.is_option_on("failover") == was_failover) {
      return;
    }
    if (subscription_.is_enabled || subscription_.slot_name.empty()) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "option \"failover\" can be set only for a disabled subscription with a slot");
    }
    begin_remote_change("ALTER SUBSCRIPTION ... SET (failover)");
    connect_to_publisher().execute_query(fmt::format("ALTER_REPLICATION_SLOT \"{}\" (FAILOVER {})",
                                                     subscription_.slot_name, !was_failover));
  }

  void set_skip_lsn() {
    const std::string text = options_.take_string("lsn").value_or("");
    options_.check_all_taken();
    subscription_.skip_lsn =
        text == "none" ? kInvalidLsn : types::parse_text(text, types::kPgLsn).get_lsn();
    const Lsn applied_lsn = store_.read_progress(subscription_.oid).lsn;
    if (text != "none" && subscription_.skip_lsn < std::max<Lsn>(applied_lsn, 1)) {
      throw Error(sql_state::kInvalidParameterValue,
                  "skip WAL location (LSN {}) must be greater than origin LSN {}", text,
                  format_lsn(applied_lsn));
    }
  }

  void change_publications(std::string_view kind) {
    const bool refreshes =
        kind == "ALTER_SUBSCRIPTION_REFRESH" || options_.take_boolean("refresh").value_or(true);
    const bool copies_data = options_.take_boolean("copy_data").value_or(true);
    options_.check_all_taken();
    const std::vector<std::string> names = statement_["publication"].get_strings();
    if (kind == "ALTER_SUBSCRIPTION_SET_PUBLICATION") {
      subscription_.publications = add_publications({}, names);
    } else if (kind == "ALTER_SUBSCRIPTION_ADD_PUBLICATION") {
      subscription_.publications = add_publications(subscription_.publications, names);
    } else {
      remove_publications(subscription_, names);
    }
    if (!refreshes) {
      return;
    }
    if (!subscription_.is_enabled) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "ALTER SUBSCRIPTION with refresh is not allowed for disabled subscriptions");
    }
    Publisher publisher = connect_to_publisher();
    refresh_tables(publisher, copies_data);
  }

  Session& session_;
  const sql::Node& statement_;
  SubscriptionOptions options_;
  transaction::Transaction& transaction_ = session_.get_transaction();
  const sql::QueryStarter no_query_starter_;
  sql::ddl::Context ddl_context_{session_, no_query_starter_, /*is_write=*/true, ""};
  SubscriptionStore store_{session_.get_node(), transaction_};
  Subscription subscription_;
};

}  // namespace

bool is_subscription_statement(const sql::Node& statement) {
  const auto has_object_type = [&](std::string_view node_type, std::string_view field_name) {
    return statement.has_type(node_type) &&
           statement[field_name].get_string() == "OBJECT_SUBSCRIPTION";
  };
  return statement.has_type("CreateSubscriptionStmt") ||
         statement.has_type("AlterSubscriptionStmt") ||
         statement.has_type("DropSubscriptionStmt") ||
         has_object_type("RenameStmt", "renameType") ||
         has_object_type("AlterOwnerStmt", "objectType");
}

std::string execute_subscription_statement(Session& session, const sql::Node& statement) {
  const auto execute = [&](std::string command, void (SubscriptionStatement::*method)()) {
    (SubscriptionStatement(session, statement, command).*method)();
    return command;
  };
  if (statement.has_type("CreateSubscriptionStmt")) {
    return execute("CREATE SUBSCRIPTION", &SubscriptionStatement::create_subscription);
  }
  if (statement.has_type("DropSubscriptionStmt")) {
    return execute("DROP SUBSCRIPTION", &SubscriptionStatement::drop_subscription);
  }
  return execute("ALTER SUBSCRIPTION", &SubscriptionStatement::alter_subscription);
}

}  // namespace walshift::server
