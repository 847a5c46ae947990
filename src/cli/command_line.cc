#include "cli/command_line.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include "cli/allocator.h"
#include "cli/backup_commands.h"
#include "cli/cluster_commands.h"
#include "cli/credential_commands.h"
#include "cli/directory_guards.h"
#include "cli/evacuation.h"
#include "cli/force_commands.h"
#include "cli/gateway_command.h"
#include "cli/hosts_file.h"
#include "cli/membership_commands.h"
#include "cli/restore_commands.h"
#include "cli/rolling_restart.h"
#include "cli/slot_report.h"
#include "cli/status_report.h"
#include "cli/wal_commands.h"
#include "server/run_server.h"
#include "types/datetime.h"
#include "types/type.h"

namespace walshift::cli {
namespace {

constexpr int kUnhealthyExitCode = 3;
constexpr int kRestartExitCode = 75;  // Also in packaging/walshift@.service.

struct Arguments {
  std::string path;
  std::string cluster_name;
  std::string node_name;
  std::string host;
  std::string dsn;
  std::string backup_directory;
  std::string previous_directory;
  std::vector<std::string> credential_names;
  size_t keep_count = 0;
  RestoreSource source;
  ClusterOptions cluster;
  NodeAddition addition;
  GatewayArguments gateway;
  consensus::MemberChange change;
  bool as_json = false;
  bool repeats = false;
  bool checks_health = false;
  bool accepts_data_loss = false;
  bool confirms_zone_down = false;
  bool confirms_no_earlier_force = false;
  bool creates_cluster = false;
};

// CLI11 would read a leading zero as the prefix of an octal number.
CLI::Validator make_decimal_range(int minimum, int maximum) {
  const auto remove_leading_zeros = [](std::string& text) {
    if (int value = 0; absl::SimpleAtoi(text, &value)) {
      text = std::to_string(value);
    }
    return std::string();
  };
  return CLI::Validator(remove_leading_zeros, "") & CLI::Range(minimum, maximum);
}

void add_serve_command(CLI::App& app, Arguments& arguments) {
  CLI::App* serve = app.add_subcommand("serve", "Run one node in the foreground");
  serve->add_option("--config", arguments.path, "The node's TOML file")
      ->required()
      ->type_name("FILE");
  serve->add_flag("--create-cluster", arguments.creates_cluster,
                  "For the first start of a cluster whose FILE is over a day old or in a "
                  "read-only directory");
  serve->callback([&] {
    check_node_directory_owner(server::load_configuration(arguments.path).data_directory);
    if (server::run_server(arguments.path, arguments.creates_cluster, purge_excess_memory) ==
        server::kRestartSignal) {
      throw CLI::RuntimeError(kRestartExitCode);
    }
  });
}

void add_setting(ClusterOptions& options, const std::string& assignment) {
  const size_t equals_index = assignment.find('=');
  if (equals_index == std::string::npos) {
    throw CLI::ValidationError(fmt::format("expected NAME=VALUE, found \"{}\"", assignment));
  }
  const std::string name = assignment.substr(0, equals_index);
  const std::string value = assignment.substr(equals_index + 1);
  server::validate_setting(name, value);
  options.settings[std::string(server::get_definition(server::resolve_setting(name)).name)] = value;
}

// Returns why `name` cannot be a cluster's name, or an empty string.
std::string validate_cluster_name(const std::string& name) {
  return RE2::FullMatch(name, R"(\w[\w.-]{0,57})") && !RE2::FullMatch(name, R"(cluster\d+)")
             ? ""
             : fmt::format(
                   "expected up to 58 letters, digits, '_', '.' or '-', other than clusterN, found "
                   "\"{}\"",
                   name);
}

void add_creation_options(CLI::App& command, ClusterOptions& options) {
  command.add_option("--name", options.name, "A new cluster's name; several get NAME-1 onward")
      ->type_name("NAME")
      ->check(validate_cluster_name);
  command.add_option("--base-port", options.base_port, "The first port; each new cluster takes 20")
      ->transform(make_decimal_range(1, 65535))
      ->capture_default_str();
  command.add_option("--nodes", options.node_count, "The number of nodes in each new cluster")
      ->transform(make_decimal_range(1, kMaxNodeCount))
      ->capture_default_str();
  command.add_option("--clusters", options.cluster_count, "The number of clusters")
      ->transform(make_decimal_range(1, 1000))
      ->capture_default_str();
  command.add_option("--set", "Write a setting into the nodes' configuration files")
      ->type_name("NAME=VALUE")
      ->take_all()
      ->each([&](const std::string& assignment) { add_setting(options, assignment); });
}

// Returns the option, which needs the option --nodes of `command`.
CLI::Option* add_zones_option(CLI::App& command, ClusterOptions& options) {
  const auto set_zones = [&](const std::string& list) {
    for (const absl::string_view name : absl::StrSplit(list, ',')) {
      options.zones.push_back(consensus::parse_zone(std::string(absl::StripAsciiWhitespace(name))));
    }
    const int count = static_cast<int>(options.zones.size());
    if (command.count("--nodes") == 0) {
      options.node_count = std::min(count, kMaxNodeCount);
    }
    if (count != options.node_count) {
      throw CLI::ValidationError(fmt::format(
          "--zones: expected one zone for each of {} nodes, found {}", options.node_count, count));
    }
  };
  return command
      .add_option_function<std::string>("--zones", set_zones,
                                        "The zone of each node of a new cluster, as in a,a,b,c")
      ->type_name("LIST");
}

// Returns the option --non-voting.
CLI::Option* add_member_options(CLI::App& command, consensus::MemberChange& change) {
  command.add_option("--zone", "The node's availability zone")
      ->type_name("NAME")
      ->each([&](const std::string& name) { change.zone = consensus::parse_zone(name); });
  command.add_option("--priority", change.priority, "Leadership moves to the highest; 1 at first")
      ->transform(make_decimal_range(0, consensus::kMaxPriority));
  return command.add_flag_callback(
      "--non-voting", [&] { change.is_voting = false; },
      "The node serves only reads and consumers");
}

CLI::Option* add_hosts_option(CLI::App& command, ClusterOptions& options) {
  return command.add_option("--hosts", "A file with a line HOST or HOST zone=NAME for each host")
      ->type_name("FILE")
      ->each([&](const std::string& path) { options.hosts = read_hosts_file(path); });
}

void add_selection_options(CLI::App& command, Arguments& arguments) {
  // An empty name, as from an unset shell variable, would select every node.
  command.add_option("--node", arguments.node_name, "Only this node")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; })
      ->type_name("[CLUSTER/]NAME");
  command.add_option("--host", "Only the nodes of this machine, named as in the hosts file")
      ->type_name("HOST")
      ->each([&](const std::string& host) { arguments.host = parse_host(host); });
}

void add_cluster_option(CLI::App& command, std::string& cluster_name) {
  command.add_option("--cluster", cluster_name, "The cluster, if there are several")
      ->type_name("NAME");
}

void add_data_loss_flag(CLI::App& command, Arguments& arguments) {
  command.add_flag("--accept-data-loss", arguments.accepts_data_loss,
                   "Proceed; without it, only print what may be lost");
}

CLI::App* add_cluster_command(CLI::App& cluster, Arguments& arguments, const char* name,
                              const char* description) {
  CLI::App* command = cluster.add_subcommand(name, description);
  command->add_option("--data-directory", arguments.path, "The directory that holds the clusters")
      ->required()
      ->type_name("DIRECTORY");
  return command;
}

void add_lifecycle_commands(CLI::App& cluster, Arguments& arguments) {
  ClusterOptions& options = arguments.cluster;
  CLI::App* init = add_cluster_command(cluster, arguments, "init",
                                       "Write the configuration of clusters on several hosts");
  add_hosts_option(*init, options)->required();
  add_creation_options(*init, options);
  init->callback([&] { initialize_fleet(arguments.path, options); });

  CLI::App* up = add_cluster_command(
      cluster, arguments, "up",
      "Create what is missing, start the nodes that are down, and wait until they are ready");
  add_creation_options(*up, options);
  add_zones_option(*up, options);
  add_selection_options(*up, arguments);
  up->callback(
      [&] { start_cluster(arguments.path, options, arguments.node_name, arguments.host); });

  CLI::App* restart =
      add_cluster_command(cluster, arguments, "restart",
                          "Restart this machine's nodes one at a time, with this binary");
  add_selection_options(*restart, arguments);
  restart->callback([&] { restart_cluster(arguments.path, arguments.node_name, arguments.host); });

  CLI::App* down =
      add_cluster_command(cluster, arguments, "down", "Stop the nodes and keep their data");
  add_selection_options(*down, arguments);
  down->callback([&] { stop_cluster(arguments.path, arguments.node_name, arguments.host); });
}

void add_status_command(CLI::App& cluster, Arguments& arguments) {
  CLI::App* status = add_cluster_command(
      cluster, arguments, "status", "Show each node's role, upstream, WAL level, lag and slots");
  status->add_flag("--json", arguments.as_json, "Print JSON");
  CLI::Option* watch = status->add_flag("--watch", arguments.repeats, "Repeat every 2 s");
  status
      ->add_flag("--check", arguments.checks_health, "Exit with 3 unless every cluster is healthy")
      ->excludes(watch);
  status->callback([&] {
    const bool is_healthy =
        print_cluster_status(arguments.path, arguments.as_json, arguments.repeats);
    if (arguments.checks_health && !is_healthy) {
      throw CLI::RuntimeError(kUnhealthyExitCode);
    }
  });
}

void add_slots_command(CLI::App& cluster, Arguments& arguments) {
  CLI::App* slots =
      add_cluster_command(cluster, arguments, "slots", "Show every slot, the worst lag first");
  slots->add_flag("--json", arguments.as_json, "Print JSON");
  slots->callback([&] { print_cluster_slots(arguments.path, arguments.as_json); });
}

void add_leadership_commands(CLI::App& cluster, Arguments& arguments) {
  CLI::App* switchover =
      add_cluster_command(cluster, arguments, "switchover", "Make a standby the primary");
  CLI::App* target = switchover->add_option_group("target")->require_option(1);
  target->add_option("--to", arguments.node_name, "The new primary")->type_name("[CLUSTER/]NAME");
  const CLI::Option* zone =
      target->add_option("--evacuate-zone", "Move every cluster's primary out of this zone")
          ->type_name("NAME");
  switchover->callback([&arguments, zone] {
    if (zone->count() > 0) {
      evacuate_zone(arguments.path, consensus::parse_zone(zone->as<std::string>()));
    } else {
      switch_primary(select_one_node(arguments.path, arguments.node_name));
    }
  });

  CLI::App* force = add_cluster_command(cluster, arguments, "force-primary",
                                        "Recover from the permanent loss of an election quorum");
  force->add_option("--to", arguments.node_name, "The surviving node with the newest WAL")
      ->required()
      ->type_name("[CLUSTER/]NAME");
  add_data_loss_flag(*force, arguments);
  force
      ->add_flag("--confirm-zone-down", arguments.confirms_zone_down,
                 "Proceed if the running voters have every commit; the others must be down")
      ->excludes("--accept-data-loss");
  force
      ->add_flag("--confirm-no-earlier-force", arguments.confirms_no_earlier_force,
                 "No absent voter was forced while the running ones were down")
      ->needs("--confirm-zone-down");
  force->callback([&] {
    if (arguments.confirms_zone_down) {
      elect_survivor(arguments.path, arguments.node_name, arguments.confirms_no_earlier_force);
    } else {
      force_primary(arguments.path, arguments.node_name, arguments.accepts_data_loss);
    }
  });

  CLI::App* election =
      add_cluster_command(cluster, arguments, "force-election",
                          "Elect a primary without the absent nodes that it waits for");
  add_cluster_option(*election, arguments.cluster_name);
  add_data_loss_flag(*election, arguments);
  election->callback(
      [&] { force_election(arguments.path, arguments.cluster_name, arguments.accepts_data_loss); });
}

void add_membership_commands(CLI::App& cluster, Arguments& arguments) {
  NodeAddition& addition = arguments.addition;
  CLI::App* add =
      add_cluster_command(cluster, arguments, "add-node", "Add a node to a running cluster");
  add_cluster_option(*add, addition.cluster_name);
  add->add_option("--host", "The node's machine; without it, the node is started on this one")
      ->type_name("HOST")
      ->each([&](const std::string& host) { addition.host = parse_host(host); });
  add->add_option("--upstream", addition.upstream, "The standby to cascade from")
      ->type_name("NAME");
  add_member_options(*add, addition.properties);
  add->callback([&] { add_node(arguments.path, addition); });

  CLI::App* alter =
      add_cluster_command(cluster, arguments, "alter-node", "Change a node of a running cluster");
  alter->add_option("--node", arguments.node_name, "The node to change")
      ->required()
      ->type_name("[CLUSTER/]NAME");
  CLI::App* changes = alter->add_option_group("changes")->require_option(1, 0);
  CLI::Option* non_voting = add_member_options(*changes, arguments.change);
  changes
      ->add_flag_callback(
          "--voting", [&] { arguments.change.is_voting = true; },
          "The node votes once it has caught up")
      ->excludes(non_voting);
  alter->callback([&] { alter_node(arguments.path, arguments.node_name, arguments.change); });

  CLI::App* remove = add_cluster_command(cluster, arguments, "remove-node",
                                         "Remove a node from a running cluster");
  remove->add_option("--node", arguments.node_name, "The node to remove")
      ->required()
      ->type_name("[CLUSTER/]NAME");
  remove->callback([&] { remove_node(arguments.path, arguments.node_name); });
}

void add_credential_commands(CLI::App& cluster, Arguments& arguments) {
  CLI::App* reload =
      add_cluster_command(cluster, arguments, "reload",
                          "Make the nodes on all hosts read their settings and credentials again");
  reload->add_option("--cluster", arguments.cluster_name, "Only this cluster")->type_name("NAME");
  reload->callback([&] { reload_nodes(arguments.path, arguments.cluster_name); });

  CLI::App* rotate = add_cluster_command(cluster, arguments, "rotate",
                                         "Replace credentials without downtime, in three steps");
  add_cluster_option(*rotate, arguments.cluster_name);
  CLI::App* step = rotate->add_option_group("step")->require_option(1);
  step->add_option("--prepare", arguments.credential_names,
                   "1. Generate and accept new credentials")
      ->delimiter(',')
      ->check(CLI::IsMember(
          std::vector<std::string>{kPeerSecretName, kPasswordName, kCertificatesName}));
  const CLI::Option* activate =
      step->add_flag("--activate")->description("2. Use the new credentials");
  step->add_flag("--finish")->description("3. Refuse the old credentials");
  rotate->callback([&arguments, activate] {
    if (!arguments.credential_names.empty()) {
      prepare_rotation(arguments.path, arguments.cluster_name, arguments.credential_names);
    } else if (activate->count() > 0) {
      activate_rotation(arguments.path, arguments.cluster_name);
    } else {
      finish_rotation(arguments.path, arguments.cluster_name);
    }
  });
}

void add_cluster_commands(CLI::App& app, Arguments& arguments) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Manage clusters")->require_subcommand(1);
  add_lifecycle_commands(cluster, arguments);
  add_status_command(cluster, arguments);
  add_slots_command(cluster, arguments);
  add_leadership_commands(cluster, arguments);
  add_membership_commands(cluster, arguments);
  add_credential_commands(cluster, arguments);
}

void add_create_command(CLI::App& backup, Arguments& arguments) {
  CLI::App* create = backup.add_subcommand("create", "Copy a consistent state of a node");
  CLI::App* source = create->add_option_group("source")->require_option(1);
  CLI::Option* dsn =
      source->add_option("--dsn", arguments.dsn, "A libpq connection string, for a superuser")
          ->type_name("DSN");
  source
      ->add_option("--node-directory", arguments.path,
                   "A stopped node, in a cluster without a primary")
      ->check(CLI::ExistingDirectory);
  create->add_option("--output-directory", arguments.backup_directory, "An empty or new directory")
      ->required()
      ->type_name("DIRECTORY");
  create
      ->add_option("--previous-backup", arguments.previous_directory,
                   "An earlier backup of the same node; only new files are copied")
      ->check(CLI::ExistingDirectory)
      ->needs(dsn);
  create->callback([&] {
    if (arguments.path.empty()) {
      create_backup(arguments.dsn, arguments.backup_directory, arguments.previous_directory);
    } else {
      create_offline_backup(arguments.path, arguments.backup_directory);
    }
  });
}

CLI::Option* add_archive_option(CLI::App& command, RestoreSource& source) {
  return command
      .add_option("--archive-directory", "The cluster's wal_archive_directory; may be repeated")
      ->take_all()
      ->check(CLI::ExistingDirectory)
      ->each([&](const std::string& path) { source.archive_directories.emplace_back(path); });
}

// Returns the option --archive-directory.
CLI::Option* add_source_options(CLI::App& command, RestoreSource& source) {
  command.add_option("--backup-directory", "The output of backup create")
      ->required()
      ->type_name("DIRECTORY")
      ->each([&](const std::string& path) { source.backup_directory = path; });
  return add_archive_option(command, source);
}

void add_source_and_target_options(CLI::App& command, RestoreSource& source) {
  CLI::Option* archive = add_source_options(command, source);
  CLI::Option* time =
      command.add_option("--target-time", "Omit later commits; a timestamptz, by default in UTC")
          ->type_name("TIME")
          ->needs(archive)
          ->each([&](const std::string& text) {
            source.target.time =
                types::parse_datetime(text, types::kTimestamptz, /*zone=*/{}, /*order=*/{});
          });
  command.add_option("--target-lsn", "Omit the commits that end after this LSN")
      ->type_name("LSN")
      ->needs(archive)
      ->excludes(time)
      ->each([&](const std::string& text) {
        if (source.target.lsn = parse_lsn(text); !source.target.lsn) {
          throw CLI::ValidationError(
              fmt::format("expected an LSN such as 16/B374D848, found \"{}\"", text));
        }
      });
}

void add_backup_commands(CLI::App& app, Arguments& arguments) {
  CLI::App& backup =
      *app.add_subcommand("backup", "Create and restore backups")->require_subcommand(1);
  RestoreSource& source = arguments.source;
  add_create_command(backup, arguments);

  CLI::App* verify =
      backup.add_subcommand("verify", "Check that a backup and an archive can be restored");
  add_source_and_target_options(*verify, source);
  verify->callback([&] { verify_backup(source); });

  CLI::App* restore =
      backup.add_subcommand("restore", "Verify a backup and create a new cluster from it");
  add_source_and_target_options(*restore, source);
  restore->add_option("--data-directory", arguments.path, "A directory without clusters")
      ->required()
      ->type_name("DIRECTORY");
  CLI::Option* hosts = add_hosts_option(*restore, arguments.cluster);
  add_creation_options(*restore, arguments.cluster);
  add_zones_option(*restore, arguments.cluster)->excludes(hosts);
  restore->remove_option(restore->get_option("--clusters"));
  restore->callback([&] { restore_backup(source, arguments.path, arguments.cluster); });

  CLI::App* seed = add_cluster_command(backup, arguments, "seed",
                                       "Fill an empty node from a backup, instead of from a peer");
  add_source_options(*seed, source);
  seed->add_option("--node", arguments.node_name, "A stopped node of this machine")
      ->required()
      ->type_name("[CLUSTER/]NAME");
  seed->callback([&] { seed_node(source, arguments.path, arguments.node_name); });

  CLI::App* prune = backup.add_subcommand("prune", "Remove old backups and their archived WAL");
  prune->add_option("--parent-directory", arguments.path, "Has a subdirectory for each backup")
      ->required()
      ->check(CLI::ExistingDirectory);
  prune->add_option("--keep", arguments.keep_count, "The number of backups of each cluster to keep")
      ->required()
      ->transform(make_decimal_range(1, 1'000'000));
  add_archive_option(*prune, source);
  prune->callback(
      [&] { prune_backups(arguments.path, arguments.keep_count, source.archive_directories); });
}

void add_gateway_command(CLI::App& app, GatewayArguments& arguments) {
  CLI::App* gateway =
      app.add_subcommand("gateway", "Relay client sessions to the primary, in the foreground");
  gateway->add_option("--listen-address", arguments.listen_address, "The address for clients")
      ->required()
      ->type_name("HOST:PORT");
  gateway
      ->add_option("--nodes", arguments.node_addresses, "Client addresses of one or more members")
      ->required()
      ->delimiter(',')
      ->type_name("HOST:PORT");
  gateway
      ->add_option("--ca-file", arguments.authority_path,
                   "The authority of the nodes' certificates")
      ->type_name("FILE");
  CLI::Option* key =
      gateway->add_option("--key-file", arguments.key_path, "The private key of --cert-file")
          ->type_name("FILE");
  key->needs(gateway
                 ->add_option("--cert-file", arguments.certificate_path,
                              "The certificate for clients on other machines")
                 ->type_name("FILE")
                 ->needs(key));
  gateway
      ->add_option("--http-address", arguments.http_address, "The address for /health and /metrics")
      ->type_name("HOST:PORT");
  gateway
      ->add_option("--socket-directory", arguments.socket_directory,
                   "Also listen on a Unix-domain socket in this directory")
      ->type_name("DIRECTORY");
  gateway->add_flag("--share-port", arguments.shares_port,
                    "Join the addresses of a running gateway, to replace it");
  gateway->callback([&] { run_gateway(arguments); });
}

void add_wal_commands(CLI::App& app, Arguments& arguments) {
  CLI::App* wal = app.add_subcommand("wal", "Inspect a node's WAL")->require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description,
                               void (*run)(const Path&)) {
    CLI::App* command = wal->add_subcommand(name, description);
    command->add_option("NODE_DIRECTORY", arguments.path, "The node's data directory")
        ->required()
        ->check(CLI::ExistingDirectory);
    command->callback([&arguments, run] { run(arguments.path); });
  };
  add_command("dump", "Print every record", dump_wal);
  add_command("verify", "Check the checksums, and that rich mode contains no lean transaction",
              verify_wal);
}

}  // namespace

std::shared_ptr<void> add_commands(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  add_serve_command(app, *arguments);
  add_cluster_commands(app, *arguments);
  add_backup_commands(app, *arguments);
  add_gateway_command(app, arguments->gateway);
  add_wal_commands(app, *arguments);
  return arguments;
}

}  // namespace walshift::cli
