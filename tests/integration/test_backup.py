"""`walshift backup create` and `walshift backup restore`."""

import contextlib
import itertools
import shutil
import subprocess
import threading
from concurrent import futures

import psycopg
import pytest

from harness.cluster import Cluster
from harness.system import run_command, wait_until
from tests.integration.node_support import (disable_repair, flip_bit, suspend_statistics,
                                            write_stable_table_file)
from tests.integration.slot_support import hold_injection_point

WRITER_COUNT = 4
ROWS_PER_COMMIT = 5


def format_create_command(node, output_directory, dsn_suffix=""):
    return [node.cluster.binary, "backup", "create", "--dsn", node.dsn + dsn_suffix,
            "--output-directory", output_directory]


@pytest.fixture
def restore_backup(walshift_binary, tmp_path, base_port):
    """restore_backup(backup_directory, node_count) returns the command's result and the cluster."""
    def run_restore(backup_directory, node_count=1):
        result = run_command(
            walshift_binary, "backup", "restore", "--backup-directory", backup_directory,
            "--data-directory", tmp_path / "data", "--base-port", base_port, "--nodes", node_count,
            check=False)
        return result, Cluster(walshift_binary, tmp_path / "data", base_port, node_count)

    return run_restore


def test_backup_under_load_restores_to_a_transaction_boundary(cluster, tmp_path, restore_backup):
    primary, acknowledged_counts, is_stopping = cluster.nodes[0], {}, threading.Event()
    primary.execute("CREATE TABLE items (id serial PRIMARY KEY, writer int, number int, data text)")
    primary.execute("SELECT pg_create_logical_replication_slot('search', 'test_decoding')")
    cluster.remove_node(cluster.nodes[1])

    def write_items(writer):
        with primary.connect() as connection:
            for number in itertools.takewhile(lambda _: not is_stopping.is_set(),
                                              itertools.count(1)):
                connection.execute(
                    "INSERT INTO items (writer, number, data) SELECT %s, %s, repeat('x', 200) "
                    "FROM generate_series(1, %s)", [writer, number, ROWS_PER_COMMIT])
                acknowledged_counts[writer] = number

    with futures.ThreadPoolExecutor(WRITER_COUNT) as executor, primary.connect() as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('brief', 'pgoutput', true)")
        writers = executor.map(write_items, range(WRITER_COUNT))
        try:
            wait_until(lambda: len(acknowledged_counts) == WRITER_COUNT, "commits")
            cluster.nodes[-1].execute("CHECKPOINT")
            expected_counts = dict(acknowledged_counts)
            run_command(*format_create_command(cluster.nodes[-1], tmp_path / "backup"))
        finally:
            is_stopping.set()
        list(writers)

    result, restored = restore_backup(tmp_path / "backup", 4)
    assert result.returncode == 0 and "100%" in result.stderr, result.stderr
    with restored:
        assert (restored.nodes[0].get_status()["system_identifier"]
                != primary.get_status()["system_identifier"])
        restored.wait_for_wal_level("replica")
        restored.nodes[0].kill()
        with restored.get_primary().connect() as connection:
            for writer, expected_count in expected_counts.items():
                commit_count, row_count = connection.execute(
                    "SELECT max(number), count(*) FROM items WHERE writer = %s",
                    [writer]).fetchone()
                assert commit_count >= expected_count
                assert row_count == commit_count * ROWS_PER_COMMIT
            assert connection.execute(
                "SELECT slot_name, invalidation_reason FROM pg_replication_slots").fetchall() == [
                    ("search", "restored_from_backup")]
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
                connection.execute("SELECT pg_logical_slot_get_changes('search', NULL, NULL)")
            connection.execute("INSERT INTO items DEFAULT VALUES")
        wait_until(lambda: "restored from a backup" in restored.get_primary().read_log(),
                   "the log line of the invalidation")
        assert not restored.find_aborts()
    restored.verify_wal()


def test_lagging_standby_includes_acknowledged_commits(cluster, tmp_path, restore_backup):
    primary, standby = cluster.nodes[:2]
    standby.execute("SELECT injection_points_attach('wal_before_sync', 'hold')")
    primary.execute("CREATE TABLE items (id int PRIMARY KEY)")
    primary.execute("INSERT INTO items VALUES (1)")
    with subprocess.Popen(format_create_command(standby, tmp_path / "backup")) as process:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(0.5)
        finally:
            standby.execute("SELECT injection_points_detach('wal_before_sync')")
    assert process.returncode == 0
    with restore_backup(tmp_path / "backup")[1] as restored:
        assert restored.nodes[0].fetch_value("SELECT count(*) FROM items") == 1


def test_unfinished_chunked_commit_is_not_restored(start_cluster, tmp_path, restore_backup):
    node = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes[0]
    node.execute("CREATE TABLE items (id serial PRIMARY KEY, data text)")
    statement = "INSERT INTO items (data) SELECT repeat('x', 200) FROM generate_series(1, 5000)"
    node.execute(statement)
    point = "'chunked_commit_before_commit'"
    node.execute(f"SELECT injection_points_attach({point}, 'hold')")
    with futures.ThreadPoolExecutor(1) as executor:
        executor.submit(node.execute, statement)
        try:
            wait_until(lambda: node.fetch_value(f"SELECT injection_points_hit_count({point})"),
                       "the chunks")
            node.execute("CHECKPOINT")
            run_command(*format_create_command(node, tmp_path / "backup"))
        finally:
            node.execute(f"SELECT injection_points_detach({point})")
    with restore_backup(tmp_path / "backup", 2)[1] as restored:
        restored.nodes[0].execute(statement)
        assert restored.nodes[0].fetch_value("SELECT count(*) FROM items") == 10000


@pytest.fixture(scope="module")
def intact_backup(shared_node, tmp_path_factory):
    shared_node.execute("CREATE TABLE items (id int PRIMARY KEY)")
    shared_node.execute("INSERT INTO items SELECT generate_series(1, 1000)")
    directory = tmp_path_factory.mktemp("backup")
    run_command(*format_create_command(shared_node, directory))
    return directory


@pytest.mark.parametrize("damage_file", [
    flip_bit, lambda path: path.unlink(), lambda path: path.write_bytes(path.read_bytes()[:-1])],
    ids=["flipped", "missing", "truncated"])
def test_damage_to_any_file_is_refused(intact_backup, tmp_path, restore_backup, damage_file):
    paths = [path for path in intact_backup.rglob("*") if path.is_file() and path.stat().st_size]
    assert {".sst", ".wal"} <= {path.suffix for path in paths}
    for path in paths:
        shutil.copytree(intact_backup, tmp_path / "backup", dirs_exist_ok=True)
        damage_file(tmp_path / "backup" / path.relative_to(intact_backup))
        result, restored = restore_backup(tmp_path / "backup")
        assert result.returncode == 1 and path.name in result.stderr
        assert list(restored.directory.rglob("*")) == [restored.directory / "restore.tmp"]


def test_existing_data_is_never_overwritten(shared_node, intact_backup, restore_backup):
    result = run_command(*format_create_command(shared_node, intact_backup), check=False)
    assert "not an empty directory" in result.stderr
    assert restore_backup(intact_backup)[0].returncode == 0
    assert "already has clusters" in restore_backup(intact_backup)[0].stderr


def test_backup_needs_a_superuser(shared_node, tmp_path):
    shared_node.execute("CREATE ROLE archiver LOGIN PASSWORD 'secret'")
    command = format_create_command(shared_node, tmp_path, " user=archiver password=secret")
    assert "permission denied" in run_command(*command, check=False).stderr
    shared_node.execute("ALTER ROLE archiver REPLICATION")
    assert "permission denied to take a backup" in run_command(*command, check=False).stderr
    shared_node.execute("ALTER ROLE archiver SUPERUSER")
    run_command(*command)
    assert tmp_path.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("pattern", ["*.sst", "MANIFEST-*"])
def test_corrupt_source_yields_no_backup(cluster, tmp_path, pattern):
    standby = cluster.nodes[1]
    # An analysis could cause a compaction of the damaged file.
    suspend_statistics(cluster.nodes[0])
    cluster.nodes[0].execute("CREATE TABLE items (id int PRIMARY KEY)")
    cluster.nodes[0].execute("INSERT INTO items SELECT generate_series(1, 10000)")
    cluster.wait_for_replay()
    write_stable_table_file(standby)
    disable_repair(standby)
    with contextlib.ExitStack() as stack:
        # The repair could close the backup's connection before that has received the cause.
        for peer in cluster.nodes:
            if peer is not standby:
                stack.enter_context(hold_injection_point(peer, "seed_before_sending"))
        flip_bit(max(standby.directory.rglob(pattern), key=lambda path: path.stat().st_size))
        (tmp_path / "volume").mkdir()
        (tmp_path / "link").symlink_to(tmp_path / "volume")
        result = run_command(*format_create_command(standby, tmp_path / "link"), check=False)
        assert result.returncode == 1 and "checksum mismatch" in result.stderr
        assert not list((tmp_path / "link").iterdir())
    wait_until(lambda: "installed the seed" in standby.read_log(), "the repair")
