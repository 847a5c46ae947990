"""A node whose log has diverged within a term."""

import contextlib
import shutil

import psycopg
import pytest

from harness.system import run_command, wait_until
from tests.conftest import run_cluster
from tests.integration.test_history_loss import replace_directory
from tests.known_issues.support import (FIRST_LSN, check_result, launch_node, mark_open_bug,
                                        poll_condition)


@mark_open_bug("divergence-within-term-undetected", is_race=True)
def test_standby_with_a_diverged_log_serves_no_rows(walshift_binary, stack, tmp_path):
    """All machines return to a snapshot, and later one of them gets its original disk back.

    That node serves its rows only until it has compared the logs.
    """
    def copy_directories(name):
        cluster.kill()
        for node in cluster.nodes:
            shutil.copytree(node.directory, tmp_path / name / node.name)

    def launch_copy(node, name):
        replace_directory(node, tmp_path / name / node.name)
        node.remove_witness()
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

    cluster = stack.enter_context(run_cluster(walshift_binary, 3, None))
    cluster.get_primary().execute("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    cluster.wait_for_replay()
    copy_directories("snapshot")
    run_from_snapshot("old")
    copy_directories("original")
    run_from_snapshot("new")
    standby = cluster.get_standbys()[-1]
    standby.kill()
    launch_copy(standby, "original")  # Trigger.
    wait_until(lambda: "history_conflict" in str(status := standby.get_status())
               or status["role"] == "standby", "the end of recovery")
    with contextlib.suppress(psycopg.OperationalError):
        check_result(standby.fetch_value("SELECT note FROM orders WHERE id = 1"), "new", "old")
