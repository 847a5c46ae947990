"""A rolling upgrade from an older binary, and a rollback before it, under the history workload."""

import functools
import shutil
import subprocess

from bench.checker import Violation
from bench.cluster import start_walshift
from bench.program import print_progress
from bench.system import run_command, wait_until
from tests.fault.maintenance import print_write_gaps, run_operations
from tests.fault.trial import check_history

# It accepts control connections from higher ids and opens them to lower ones, and node4 cascades
# from it.
FIRST_UPGRADED_NODE = 2


class Upgrade:
    def __init__(self, cluster, new_binary):
        self._cluster = cluster
        self._old_binary, self._new_binary = cluster.binary, new_binary
        self._node = cluster.nodes[FIRST_UPGRADED_NODE]
        [self._old_version] = self._get_cluster_versions()

    def upgrade_one_standby(self):
        self._restart_node(self._new_binary)

    def promote_upgraded_node(self):
        self._cluster.switch_primary(self._node)

    def roll_back_primary(self):
        self._node.execute("CHECKPOINT")
        self._node.kill()
        self._restart_node(self._old_binary)

    def upgrade_all_nodes(self):
        if (versions := self._get_cluster_versions()) != {self._old_version}:
            raise Violation(f"the cluster versions are {versions} before the upgrade")
        self._cluster.binary = self._new_binary
        self._cluster.restart_nodes()
        new_version = self._node.get_status()["supported_version"]
        wait_until(lambda: self._get_cluster_versions() == {new_version},
                   f"cluster version {new_version} on all nodes")
        print_progress(f"The cluster version went from {self._old_version} to {new_version}.")

    def try_old_binary(self):
        [version] = self._get_cluster_versions()
        self._node.stop()
        if version > self._old_version:
            self._check_old_binary_is_refused(version)
        self._node.start()

    def kill_all_nodes(self):
        self._cluster.kill()
        self._cluster.start()

    def _check_old_binary_is_refused(self, version):
        directory = self._node.directory
        command = [self._old_binary, "serve", "--config", directory.with_suffix(".toml")]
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
        # A binary of version 1 does not report it.
        return {entry.get("cluster_version", 1) for entry in self._cluster.get_status().values()}

    def _restart_node(self, binary):
        self._cluster.binary = binary
        self._node.restart()


def run_upgrade(options):
    """Upgrades one node of an older cluster, rolls it back, and then upgrades all nodes."""
    with start_walshift(options.old_binary, {"max_wal_size": "32MB"}) as cluster:
        upgrade = Upgrade(cluster, options.binary.resolve())
        history, order_commits = run_operations(
            cluster, [node.dsn for node in cluster.nodes], options,
            {operation.__name__: functools.partial(operation, upgrade) for operation in (
                Upgrade.upgrade_one_standby, Upgrade.promote_upgraded_node,
                Upgrade.roll_back_primary, Upgrade.upgrade_all_nodes, Upgrade.try_old_binary,
                Upgrade.kill_all_nodes)})
        check_history(history)
    print_write_gaps(history, order_commits)
