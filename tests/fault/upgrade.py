"""A rolling upgrade from an older binary, and a rollback before it, under the history workload."""

import shutil
import subprocess

import psycopg

from harness.checker import Violation
from harness.cluster import start_walshift
from harness.program import print_progress
from harness.system import run_command, wait_until
from tests.fault.maintenance import print_write_gaps, run_operations
from tests.fault.trial import check_history

FIRST_LSN = "0/1000000"
# The number of transactions in which a dataset runs each of its schema changes.
DATASET_CYCLE_LENGTHS = {"schema_changes": 11, "wide_values": 32}


def format_serve_command(binary, node):
    return [binary, "serve", "--config", node.directory.with_suffix(".toml")]


class Upgrade:
    def __init__(self, cluster, new_binary, is_extended):
        self._is_extended = is_extended
        self._cluster = cluster
        self._old_binary, self._new_binary = cluster.binary, new_binary
        cluster.binary = new_binary
        # node3 both opens and accepts control connections, and node4 cascades from it.
        self._node = cluster.nodes[2]
        [self._old_version] = self._get_cluster_versions()

    def list_operations(self):
        return [self.upgrade_one_standby, self.reseed_from_old_node, self.promote_upgraded_node,
                self.reseed_from_new_node, self.roll_back_standby, self.roll_back_primary,
                self.upgrade_all_nodes, self.try_old_binary, self.kill_all_nodes]

    def upgrade_one_standby(self):
        self._restart_node(self._node, self._new_binary)

    def reseed_from_old_node(self):
        self._reseed_node(self._node, self._new_binary)
        self._wait_for_dataset_cycles()

    def promote_upgraded_node(self):
        self._cluster.switch_primary(self._node)
        if self._try_reservation() != (self._old_version >= 4):
            raise Violation(f"wrong support for reservable columns in version {self._old_version}")
        self._wait_for_dataset_cycles()

    def reseed_from_new_node(self):
        """A seed comes from the standby with the lowest id."""
        self._restart_node(self._cluster.nodes[0], self._new_binary)
        self._reseed_node(self._cluster.nodes[1], self._old_binary)

    def roll_back_standby(self):
        self._restart_node(self._cluster.nodes[0], self._old_binary)

    def roll_back_primary(self):
        self._node.execute("CHECKPOINT")
        self._node.kill()
        self._restart_node(self._node, self._old_binary)

    def upgrade_all_nodes(self):
        if (versions := self._get_cluster_versions()) != {self._old_version}:
            raise Violation(f"the cluster versions are {versions} before the upgrade")
        self._cluster.restart_nodes()
        new_version = self._node.get_status()["supported_version"]
        wait_until(lambda: self._get_cluster_versions() == {new_version},
                   f"cluster version {new_version} on all nodes")
        if not self._try_reservation():
            raise Violation("reservable columns are refused after the upgrade")
        print_progress(f"The cluster version went from {self._old_version} to {new_version}.")
        self._wait_for_dataset_cycles()

    def try_old_binary(self):
        [version] = self._get_cluster_versions()
        self._node.stop()
        if version > self._old_version:
            self._check_old_binary_is_refused(version)
        self._node.start()

    def kill_all_nodes(self):
        self._cluster.kill()
        self._cluster.start()

    def _wait_for_dataset_cycles(self):
        """Keeps the present releases until every kind of DDL and wide write has committed."""
        def read_versions():
            return dict(self._node.execute("SELECT dataset, version FROM dataset_versions"))

        if self._is_extended:
            self._cluster.wait_for_replay([self._node])
            first_versions = read_versions()
            for name, length in DATASET_CYCLE_LENGTHS.items():
                wait_until(lambda: read_versions()[name] >= first_versions[name] + length,
                           f"{length} transactions of the dataset {name}", 180)

    def _try_reservation(self):
        try:
            self._cluster.get_primary().execute(
                "BEGIN; CREATE TABLE counters (total int);"
                "ALTER TABLE counters ALTER total SET (reservable); ROLLBACK")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return False
        return True

    def _check_old_binary_is_refused(self, version):
        directory = self._node.directory
        command = format_serve_command(self._old_binary, self._node)
        result = run_command(*command, check=False, timeout=60)
        if result.returncode != 1 or f"has format version {version}" not in result.stderr:
            raise Violation(f"the old binary did not refuse the directory: {result}")
        saved_directory = directory.rename(self._cluster.directory / "saved")
        log_path = self._cluster.directory / "old_binary.log"
        with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
            try:
                wait_until(lambda: f" version {version}, " in log_path.read_text(),
                           "the peers to refuse the old binary with an empty directory")
            finally:
                process.kill()
        shutil.rmtree(directory)
        saved_directory.rename(directory)

    def _get_cluster_versions(self):
        return {entry.get("cluster_version") for entry in self._cluster.get_status().values()}

    def _reseed_node(self, node, binary):
        def remove_first_segment():
            for member in self._cluster.nodes:
                member.execute("CHECKPOINT")
            return all(entry["oldest_lsn"] != FIRST_LSN
                       for entry in self._cluster.get_status().values())

        wait_until(remove_first_segment, "the removal of the first WAL segment", 180)
        node.kill()
        shutil.rmtree(node.directory)
        self._restart_node(node, binary)
        if "installed the seed" not in node.read_log():
            raise Violation(f"{node.name} recovered without a seed")

    def _restart_node(self, node, binary):
        """Runs `binary` directly: an older `cluster up` cannot read an upgraded node's status."""
        node.stop()
        with node.log_path.open("a") as log:
            node.pid = subprocess.Popen(format_serve_command(binary, node), stderr=log).pid
        self._cluster.wait_for_recovery()


def run_upgrade(options):
    """Upgrades two nodes of an older cluster, rolls them back, and then upgrades all nodes."""
    with start_walshift(options.old_binary, {"max_wal_size": "32MB"}) as cluster:
        upgrade = Upgrade(cluster, options.binary.resolve(), options.extended)
        history, order_commits = run_operations(
            cluster, [node.dsn for node in cluster.nodes], options,
            {operation.__name__: operation for operation in upgrade.list_operations()})
        check_history(history)
    print_write_gaps(history, order_commits)
