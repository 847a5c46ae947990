"""A cluster of release 0.1.0 starts after a stopped upgrade, and its sessions move.

three_nodes.tar.xz has the directory of `cluster up --nodes 3 --base-port 5440` of release 0.1.0,
without its logs. Its membership has fixed addresses, so the nodes need a network namespace.
"""

import contextlib
import shutil
import sys
from pathlib import Path

from harness.cluster import REPOSITORY, Cluster, Node
from harness.system import run_command, wait_until
from tests.known_issues.support import UNSHARE, launch_node


def move_idle_session(binary, directory):
    shutil.unpack_archive(Path(__file__).with_name("three_nodes.tar.xz"), directory)
    cluster = Cluster(binary, directory, 5440, 3)
    cluster.nodes = [Node(cluster, status) for status in cluster.get_status().values()]
    with contextlib.ExitStack() as stack:
        stack.push(cluster)
        # The absent member could still start release 0.3.0, but no older one.
        for node in cluster.nodes[:2]:
            launch_node(node)
        wait_until(lambda: cluster.run_command("force-election", "--accept-data-loss",
                                               check=False).returncode == 0, "the forced election")
        primary = cluster.get_primary()
        connection = stack.enter_context(contextlib.closing(primary.connect()))
        assert connection.execute("SELECT walshift_cluster_version()").fetchone() == (3,)
        cluster.nodes[2].start()
        wait_until(lambda: primary.fetch_value("SELECT walshift_cluster_version() > 3"))
        cluster.wait_for_recovery()
        cluster.switch_primary(cluster.get_standbys()[0])
        assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)


def test_session_that_is_idle_since_an_upgrade_moves(walshift_binary, tmp_path):
    run_command("env", f"PYTHONPATH={REPOSITORY}", *UNSHARE, "--net", "sh", "-c",
                'ip link set lo up && exec "$@"', "sh", sys.executable, __file__, walshift_binary,
                tmp_path)


if __name__ == "__main__":
    move_idle_session(*map(Path, sys.argv[1:]))
