"""A node whose log has diverged within a term."""

import shutil

import psycopg
import pytest

from harness.system import run_command, wait_until
from tests.integration.test_history_loss import replace_directory
from tests.known_issues.support import FIRST_LSN, launch_node, poll_condition


def test_standby_with_a_diverged_log_serves_no_rows(walshift_binary, start_cluster, tmp_path):
    """All machines return to a snapshot, and later one of them gets its original disk back."""
    def copy_directories(name):
        cluster.kill()
        for node in cluster.nodes:
            shutil.copytree(node.directory, tmp_path / name / node.name)

    def launch_copy(node, name):
        replace_directory(node, tmp_path / name / node.name)
        node.remove_boot_state()
        launch_node(node)

    def try_start_term_2():
        cluster.kill()
        for node in cluster.nodes:
            launch_copy(node, "snapshot")
        cluster.wait_for_recovery()
        return cluster.get_primary().get_status()["term"] == 2

    def run_from_snapshot(note):
        if not poll_condition(try_start_term_2, 10):
            pytest.skip("further elections have passed term 2")
        # The nodes' join records vary in size, so a padding row gives both logs the same length.
        dump_command = [walshift_binary, "wal", "dump", cluster.get_primary().directory]
        poll_condition(lambda: run_command(*dump_command, check=False).stdout.partition(
            "term=2")[2].count(" join ") >= len(cluster.nodes), 3)
        padding = "x" * (FIRST_LSN + 8000 - cluster.get_wal_lsn())
        for row in (1, note), (2, padding), (3, "end"):
            cluster.get_primary().execute("INSERT INTO orders VALUES (%s, %s)", row)
        cluster.wait_for_replay()

    cluster = start_cluster(3)
    cluster.get_primary().execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    cluster.wait_for_replay()
    copy_directories("snapshot")
    run_from_snapshot("old")
    copy_directories("original")
    run_from_snapshot("new")
    standby = cluster.get_standbys()[-1]
    standby.kill()
    launch_copy(standby, "original")

    def has_conflict():
        status = standby.get_status()
        assert status["role"] != "standby"
        return "history_conflict" in str(status)

    wait_until(has_conflict, "the conflict")
    with pytest.raises(psycopg.OperationalError, match="starting up"):
        standby.execute("TABLE orders")
    assert "upstream is" not in standby.read_log().rpartition("recovery starts at")[2]
