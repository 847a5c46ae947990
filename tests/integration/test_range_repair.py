"""Damaged table files on all nodes cost neither rows, nor a reseed, nor the cluster."""

import contextlib
import hashlib
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.system import run_command, wait_until
from tests.integration.archive_support import (change_setting, create_backup, read_metric,
                                               restore_cluster)
from tests.integration.node_support import (flip_bit, remove_parity, suspend_statistics,
                                            write_stable_table_file)
from tests.integration.slot_support import create_slot, hold_injection_point
from tests.known_issues.support import fill_disk, launch_node, restart_on_small_disk

TABLES = ["first", "second", "third"]
# The rows of the first one share a file with the system keys.
ALL_TABLES = ["padding", *TABLES]
ROW_COUNT = 12000
SETTINGS = {"background_scan_rate": 0, "memory_budget": "256MB",
            "transaction_spill_threshold": "1MB"}
LABEL = "md5(i::text) || md5((-i)::text) || md5((i + 1e6)::text) || md5((i + 2e6)::text)"


def make_label(index):
    return "".join(hashlib.md5(str(number).encode()).hexdigest()
                   for number in (index, -index, index + 10**6, index + 2 * 10**6))


def list_table_files(node):
    """Returns each file by the tables whose rows it has."""
    paths = {}
    for path in node.directory.glob("store/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            contents = path.read_bytes()
            paths[tuple(name for name in ALL_TABLES if f"#{name}#".encode() in contents)] = path
    return paths


def find_table_file(node, table):
    return list_table_files(node)[table,]


def create_tables(cluster):
    """Gives each table a file of its own on each node, and returns their model."""
    primary = cluster.get_primary()
    suspend_statistics(primary)
    primary.execute("CREATE TABLE heartbeats (id int)")
    for table in ALL_TABLES:
        primary.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int, label text); "
                        f"ALTER TABLE {table} ALTER COLUMN amount SET (reservable = true)")
    for start in range(1, 9):  # Eight overlapping files cause a compaction.
        for table in ALL_TABLES:
            for half in (0, 8):  # Each is too small to be chunked.
                primary.execute(f"INSERT INTO {table} SELECT i, 0, '#{table}#' || {LABEL} "
                                f"FROM generate_series({start + half}, {ROW_COUNT}, 16) AS i")
        cluster.wait_for_replay()
        for node in cluster.nodes:
            node.execute("CHECKPOINT")
    for node in cluster.nodes:
        wait_until(lambda: tuple(ALL_TABLES) not in list_table_files(node), "a compaction")
    return {table: dict.fromkeys(range(1, ROW_COUNT + 1), 0) for table in TABLES}


def check_rows(cluster, model):
    cluster.wait_for_recovery()
    cluster.wait_for_replay()
    for table, amounts in model.items():
        expected = [(index, amounts[index], f"#{table}#{make_label(index)}")
                    for index in sorted(amounts)]
        for node in cluster.nodes:
            assert node.execute(f"SELECT * FROM {table} ORDER BY id") == expected, node.name
    assert not any("reseeding" in node.read_log() for node in cluster.nodes)


def zero_extent(path, start_fraction=0.25):
    with path.open("r+b") as file:
        file.seek(int(path.stat().st_size * start_fraction))
        file.write(bytes(400_000))


def truncate_file(path):
    with path.open("r+b") as file:
        file.truncate(path.stat().st_size // 2)


DAMAGE_FUNCTIONS = [zero_extent, truncate_file, lambda path: path.unlink()]


def wait_for_repair(node):
    wait_until(lambda: "bytes of rows for" in node.read_log(), f"the repair of {node.name}")


def start_scan(node):
    """A node refuses statements once it has found its damage, but also during an election."""
    def try_start_scan():
        with contextlib.suppress(psycopg.Error):
            change_setting(node, "background_scan_rate", "1GB")
            return True
        return "key ranges from its peers" in node.read_log()

    wait_until(try_start_scan, f"the scan of {node.name}")


def test_bad_blocks_on_all_nodes_disturb_no_session(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    model = create_tables(cluster)
    primary = cluster.get_primary()
    sessions = [node.connect() for node in cluster.nodes]
    generator = random.Random(1)
    for node in cluster.nodes:
        for table in TABLES:
            path = find_table_file(node, table)
            for _ in range(3):
                flip_bit(path, generator.randrange(path.stat().st_size * 9 // 10))
    change_setting(cluster.nodes[1], "background_scan_rate", "1GB")
    wait_until(lambda: read_metric(cluster.nodes[1], "walshift_scan_passes_total"), "a pass")
    assert read_metric(cluster.nodes[1], "walshift_repaired_sectors_total") == 9
    check_rows(cluster, model)
    assert cluster.get_primary() is primary
    for session in sessions:
        with session:
            session.execute("SELECT 1")


def test_scan_replaces_missing_parity(node):
    suspend_statistics(node)
    node.execute("CREATE TABLE items AS SELECT generate_series(1, 1000)")
    node.execute("CHECKPOINT")
    remove_parity(node)
    change_setting(node, "background_scan_rate", "1GB")
    wait_until(lambda: all(path.with_suffix(".sst.parity").exists()
                           for path in node.directory.glob("store/*.sst")), "the parity files")


def change_rows(cluster, model, stop_event):
    """Runs small and chunked transactions. A heartbeat row resolves each unknown outcome."""
    generator = random.Random(2)
    endpoint = cluster.make_primary_endpoint()
    number = 0

    def try_execute(statement):
        try:
            return [endpoint.execute(statement)]
        except psycopg.Error:
            return None

    while not stop_event.is_set():
        number += 1
        table = generator.choice(TABLES)
        first = generator.randrange(ROW_COUNT)
        last = first + generator.choice([3, 3, 6000])
        deleted_index = generator.randrange(ROW_COUNT)
        result = try_execute(
            f"INSERT INTO heartbeats VALUES ({number}); "
            f"UPDATE {table} SET amount = amount + 1 WHERE id BETWEEN {first} AND {last}; "
            f"DELETE FROM {table} WHERE id = {deleted_index}")
        if result or wait_until(lambda: try_execute(
                "BEGIN; LOCK heartbeats; END") and try_execute(
                f"SELECT FROM heartbeats WHERE id = {number}"), "a primary")[0]:
            for index in model[table].keys() & range(first, last + 1):
                model[table][index] += 1
            model[table].pop(deleted_index, None)


@pytest.mark.parametrize("shift", range(2))
def test_each_node_loses_other_rows_under_load(start_cluster, shift):
    cluster = start_cluster(3, SETTINGS)
    model = create_tables(cluster)
    stop_event = threading.Event()
    for index, (node, table) in enumerate(zip(cluster.nodes, TABLES)):
        DAMAGE_FUNCTIONS[(index + shift) % 3](find_table_file(node, table))
    with ThreadPoolExecutor() as executor:
        load = executor.submit(change_rows, cluster, model, stop_event)
        try:
            for node in cluster.nodes:
                start_scan(node)
            for node in cluster.nodes:
                wait_for_repair(node)
        finally:
            stop_event.set()
        load.result()
    check_rows(cluster, model)


def test_range_is_assembled_from_two_damaged_peers(start_cluster):
    def try_find_damage(node):
        with contextlib.suppress(psycopg.Error):  # An election can be the cause, too.
            node.execute("SELECT max(label) FROM second")
        return "key ranges from its peers" in node.read_log()

    cluster = start_cluster(3, SETTINGS)
    model = create_tables(cluster)
    cluster.stop()  # Empties the caches.
    paths = [find_table_file(node, "second") for node in cluster.nodes]
    zero_extent(paths[0], 0.1)
    zero_extent(paths[1], 0.65)
    paths[2].unlink()
    cluster.start()
    wait_for_repair(cluster.nodes[2])
    for node in cluster.nodes[:2]:
        wait_until(lambda: try_find_damage(node), f"a failed read on {node.name}")
        wait_for_repair(node)
    check_rows(cluster, model)


def test_incremental_backup_does_not_take_a_repaired_file_for_its_original(start_cluster, tmp_path):
    cluster = start_cluster(3, SETTINGS)
    create_tables(cluster)
    repaired_node, seeded_node = cluster.get_standbys()
    seeded_node.stop()
    shutil.rmtree(seeded_node.directory)
    run_command(cluster.binary, "backup", "seed", "--backup-directory",
                create_backup(repaired_node, tmp_path / "seed"), "--node", seeded_node.name,
                "--data-directory", cluster.directory)
    seeded_node.start()
    cluster.wait_for_recovery()
    path = find_table_file(repaired_node, "second")
    zero_extent(path)
    change_setting(repaired_node, "background_scan_rate", "1GB")
    wait_for_repair(repaired_node)
    cluster.wait_for_recovery()
    previous = create_backup(repaired_node, tmp_path / "previous")
    backup = create_backup(seeded_node, tmp_path / "next", "--previous-backup", previous)
    for directory in previous, backup:
        with restore_cluster(cluster.binary, directory) as restored:
            assert restored.nodes[0].fetch_value("SELECT count(label) FROM second") == ROW_COUNT


def test_cluster_starts_although_each_node_lacks_another_file(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    model = create_tables(cluster)
    cluster.stop()
    for node, table in zip(cluster.nodes, TABLES):
        find_table_file(node, table).unlink()
    cluster.start()
    for node in cluster.nodes:
        wait_for_repair(node)
    check_rows(cluster, model)


def test_external_values_are_repaired(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    primary, node = cluster.get_primary(), cluster.get_standbys()[0]
    suspend_statistics(primary)
    body = "(SELECT string_agg(md5((id * 1000 + i)::text), '') FROM generate_series(1, 300) AS i)"
    primary.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    primary.execute(f"INSERT INTO notes SELECT id, {body} FROM generate_series(1, 300) AS id")
    cluster.wait_for_replay()
    path = write_stable_table_file(node)
    with node.connect() as connection:  # Only the reload starts the scan, so nothing may fail.
        connection.execute("ALTER SYSTEM SET background_scan_rate = '1GB'")
        zero_extent(path)
        connection.execute("SELECT pg_reload_conf()")
    wait_for_repair(node)
    check_rows(cluster, {})
    assert node.fetch_value(f"SELECT count(*) FROM notes WHERE body = {body}") == 300


def test_non_voter_supplies_no_values_once_it_has_given_up_a_slot(start_cluster):
    def has_given_up_slot():
        non_voter.execute("CHECKPOINT")
        return non_voter.get_status()["oldest_lsn"] != slot_lsn

    cluster = start_cluster(3, SETTINGS)
    primary, [non_voter, node] = cluster.get_primary(), cluster.get_standbys()
    cluster.run_command("alter-node", "--node", non_voter.name, "--non-voting")
    non_voter.restart({"max_slot_wal_keep_size": "1MB"})
    suspend_statistics(primary)
    body = "(SELECT string_agg(md5((id * 1000 + i)::text), '') FROM generate_series(1, 300) AS i)"
    primary.execute("CREATE TABLE notes (id int PRIMARY KEY, body text); "
                    "ALTER TABLE notes REPLICA IDENTITY FULL")
    primary.execute(f"INSERT INTO notes SELECT id, {body} FROM generate_series(1, 300) AS id")
    create_slot(primary, "notes")
    slot_lsn = non_voter.get_status()["oldest_lsn"]
    primary.execute("DELETE FROM notes")
    cluster.wait_for_replay()
    path = write_stable_table_file(node)
    for _ in range(20):
        primary.execute("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1 << 20))")
    wait_until(has_given_up_slot, "the non-voter to remove the slot's WAL")
    zero_extent(path)
    start_scan(node)
    wait_for_repair(node)
    check_rows(cluster, {})
    query = ("SELECT md5(data) FROM pg_logical_slot_peek_changes('notes', NULL, NULL) "
             "WHERE starts_with(data, 'table')")
    changes = node.execute(query)
    assert len(changes) == 300 and changes == primary.execute(query)


def test_repair_that_does_not_fit_becomes_a_reseed(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    create_tables(cluster)
    node = cluster.get_standbys()[0]
    name = find_table_file(node, "second").name
    directory = restart_on_small_disk(node, 200)
    fill_disk(directory, 1)
    path = directory / "store" / name
    with path.open("r+b") as file:
        file.write(bytes(path.stat().st_size))
    start_scan(node)
    wait_until(lambda: "will replace it with a copy" in node.read_log(), "the reseed's start")
    assert "not enough disk space for a seed or repair" in node.read_log()


@pytest.mark.parametrize("point", ["repair_before_reopening", "repair_during_install",
                                   "repair_after_install"])
def test_repair_survives_a_kill(start_cluster, point):
    cluster = start_cluster(3, SETTINGS)
    model = create_tables(cluster)
    primary, [node, other_standby] = cluster.get_primary(), cluster.get_standbys()
    node.execute("SELECT injection_points_attach(%s, 'crash')", [point])
    other_standby.stop()
    with hold_injection_point(primary, "repair_before_sending"):
        find_table_file(node, "second").unlink()
        wait_until(lambda: "will copy 1 key ranges" in node.read_log(), "the start of the repair")
        primary.execute("UPDATE second SET amount = amount + 1")
    node.wait_for_exit()
    launch_node(node)
    other_standby.start()
    wait_for_repair(node)
    check_rows(cluster, {**model, "second": dict.fromkeys(model["second"], 1)})
