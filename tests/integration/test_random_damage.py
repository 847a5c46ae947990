"""Random bad blocks on all nodes, and kills during repairs, ingestion and an upgrade, lose no row.

WALSHIFT_DAMAGE_SEED_COUNT sets the number of seeds. An odd one begins with the previous release,
whose files have no parity until the background scan has written it.
"""

import contextlib
import itertools
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.system import is_process_running, send_signal, wait_until
from tests.conftest import run_cluster
from tests.integration.archive_support import change_setting, read_metric
from tests.integration.node_support import flip_bit
from tests.integration.slot_support import capture_sql_state
from tests.integration.test_range_repair import (DAMAGE_FUNCTIONS, LABEL, ROW_COUNT, TABLES,
                                                 change_rows, create_tables, find_table_file,
                                                 make_label)
from tests.known_issues.support import launch_node
from tests.releases import get_release_binary

SEED_COUNT = int(os.environ.get("WALSHIFT_DAMAGE_SEED_COUNT", "2"))
SETTINGS = {"memory_budget": "256MB", "transaction_spill_threshold": "1MB"}
CRASH_POINTS = ["repair_after_sector", "repair_before_sending", "repair_before_reopening",
                "repair_during_install", "repair_after_install", "store_before_ingestion"]
SCAN_RATES = itertools.count(1000)
INDEX_QUERY = "SELECT id FROM second WHERE label > '' ORDER BY label LIMIT (SELECT NULL::int)"


def create_old_tables(cluster):
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE heartbeats (id int)")
    for table in TABLES:
        primary.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int, label text); "
                        f"INSERT INTO {table} SELECT i, 0, '#{table}#' || {LABEL} "
                        f"FROM generate_series(1, {ROW_COUNT}) AS i")
    cluster.wait_for_replay()
    return {table: dict.fromkeys(range(1, ROW_COUNT + 1), 0) for table in TABLES}


def list_table_files(node):
    return sorted(node.directory.glob("store/*.sst"))


def damage_files_with_parity(cluster, generator):
    """Each file gets what its parity can restore, and each node loses more of another table."""
    paths = [find_table_file(node, table)
             for node, table in zip(cluster.nodes, generator.sample(TABLES, 3))]
    for node in cluster.nodes:
        for path in list_table_files(node):
            if path.with_suffix(".sst.parity").exists():
                for _ in range(3):
                    flip_bit(path, generator.randrange(path.stat().st_size))
    for path in paths:
        generator.choice(DAMAGE_FUNCTIONS)(path)


def damage_different_rows(cluster, generator):
    """Each node loses blocks of another part of the ids, so that the others have those rows."""
    for index, node in enumerate(generator.sample(cluster.nodes, 3)):
        start = index * ROW_COUNT // 3
        damage_count = 0
        for path in list_table_files(node):
            contents = path.read_bytes()
            for row_id in generator.sample(range(start + 500, start + ROW_COUNT // 3 - 500), 8):
                if (offset := contents.find(make_label(row_id)[8:20].encode())) >= 0:
                    flip_bit(path, offset)
                    damage_count += 1
        assert damage_count > 0


def kill_node(node):
    """Unlike node.kill, tolerates that any node has just reached its crash point."""
    if node.pid is not None:
        send_signal(node.pid, signal.SIGKILL)
        node.wait_for_exit()


def relaunch_crashed_nodes(cluster):
    for node in cluster.nodes:
        if node.pid is None or not is_process_running(node.pid):
            node.wait_for_exit()
            launch_node(node)


def try_execute(cluster, node, statement):
    relaunch_crashed_nodes(cluster)
    with contextlib.suppress(psycopg.Error):
        return [node.execute(statement)]
    return None


def try_start_scan(cluster, node):
    """Each change of the rate starts a pass."""
    rate = next(SCAN_RATES)
    return (try_execute(cluster, node, f"ALTER SYSTEM SET background_scan_rate = '{rate}MB'")
            and try_execute(cluster, node, "SELECT pg_reload_conf()"))


def has_intact_files(cluster, node):
    try_start_scan(cluster, node)
    with contextlib.suppress(OSError, TypeError):  # The node is closed.
        return (read_metric(node, "walshift_scan_passes_total") > 0
                and node.get_status()["role"] in ("primary", "standby")
                and not node.get_status().get("problems"))
    return False


def run_faults(cluster, generator):
    primary = cluster.make_primary_endpoint()
    for node in cluster.nodes:
        point = generator.choice(CRASH_POINTS)
        try_execute(cluster, node, f"SELECT injection_points_attach('{point}', 'crash')")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(capture_sql_state, primary, "CREATE INDEX labels ON second (label)")
        for node in generator.sample(cluster.nodes, 3):
            wait_until(lambda: try_start_scan(cluster, node), f"the scan of {node.name}")
            if generator.random() < 0.5:
                kill_node(generator.choice(cluster.nodes))
        wait_until(lambda: try_execute(
            cluster, primary, "CREATE INDEX IF NOT EXISTS labels ON second (label)"), "the index")
    for node in cluster.nodes:
        wait_until(lambda: has_intact_files(cluster, node), f"a clean scan of {node.name}")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_row_is_lost_or_wrong(walshift_binary, seed):
    generator = random.Random(seed)
    is_upgrade = seed % 2 == 1
    with run_cluster(get_release_binary() if is_upgrade else walshift_binary, 3,
                     SETTINGS) as cluster:
        model = (create_old_tables if is_upgrade else create_tables)(cluster)
        if is_upgrade:
            cluster.binary = walshift_binary
            cluster.restart_nodes()
            for node in cluster.nodes:
                wait_until(lambda: node.fetch_value("SELECT walshift_cluster_version()") == 4)
        for node in cluster.nodes:
            change_setting(node, "background_scan_rate", 0)
        cluster.stop()
        (damage_different_rows if is_upgrade else damage_files_with_parity)(cluster, generator)
        stop_event = threading.Event()
        relaunch_crashed_nodes(cluster)
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(change_rows, cluster, model, stop_event)
            try:
                run_faults(cluster, generator)
            finally:
                stop_event.set()
            wait_until(lambda: relaunch_crashed_nodes(cluster) or load.done(), "the load's end")
            load.result()
        for node in cluster.nodes:
            kill_node(node)  # Also detaches the crash points.
        cluster.start()
        cluster.wait_for_recovery()
        cluster.wait_for_replay()
        for node in cluster.nodes:
            for table, amounts in model.items():
                assert node.execute(f"SELECT * FROM {table} ORDER BY id") == [
                    (index, amounts[index], f"#{table}#{make_label(index)}")
                    for index in sorted(amounts)], node.name
            assert "labels" in str(node.execute(f"EXPLAIN {INDEX_QUERY}"))
            assert sorted(node.execute(INDEX_QUERY)) == [(key,) for key in sorted(model["second"])]
        assert any("bytes of rows for" in node.read_log() for node in cluster.nodes)
        assert not cluster.find_aborts()
