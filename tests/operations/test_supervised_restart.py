"""cluster restart leaves the start of a node to systemd, for which a thread stands in."""

import configparser
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import REPOSITORY
from harness.system import wait_until


def supervise_node(binary, node):
    """Returns the exit statuses of the node's processes."""
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(REPOSITORY / "packaging/walshift@.service")
    statuses = []
    while not statuses or statuses[-1] == int(unit["Service"]["RestartForceExitStatus"]):
        statuses.append(subprocess.call(["sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "sh", binary,
                                         "serve", "--config", f"{node.directory}.toml"]))
    return statuses


def test_supervisor_starts_the_restarted_nodes(start_cluster, walshift_binary, monkeypatch):
    # A process that only inherits the variable has no supervisor.
    monkeypatch.setenv("SYSTEMD_EXEC_PID", "1")
    cluster = start_cluster(3)
    cluster.get_primary().execute("CREATE TABLE orders AS SELECT 7 AS id")
    with ThreadPoolExecutor() as executor:
        try:
            supervisors = []
            for node in cluster.nodes[:2]:
                node.stop()
                supervisors.append(executor.submit(supervise_node, walshift_binary, node))
                wait_until(lambda: node.get_status()["role"] in ("primary", "standby"), "the start")
            cluster.restart_nodes()
            assert cluster.get_primary().execute("TABLE orders") == [(7,)]
        finally:
            cluster.stop()
    assert [supervisor.result() for supervisor in supervisors] == [[75, 0], [75, 0]]
