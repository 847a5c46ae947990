"""Transactions that spill and commit in chunks. A low threshold keeps their data small."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.system import run_command, wait_until
from tests.integration.slot_support import (SUCCESS, capture_sql_state, create_slot,
                                            hold_injection_point)

ROW_COUNT = 3000
SETTINGS = {"transaction_spill_threshold": "16kB", "max_transaction_size": "8MB"}
# Changes an existing table, except for the row with id 0, and loads a new one.
LARGE_TRANSACTION = """
    UPDATE items SET amount = amount + 1 WHERE id > 0;
    DELETE FROM items WHERE id % 3 = 1;
    INSERT INTO items SELECT -id, 5 FROM generate_series(1, 500) AS id;
    CREATE TABLE copied AS SELECT * FROM items"""
OLD_STATE = (ROW_COUNT, 0, 0, None)
NEW_STATE = (2500, 4500, 2000, 2501)


@pytest.fixture(params=["lean", "rich"])
def cluster(request, start_cluster):
    cluster = start_cluster(3, SETTINGS)
    create_items(cluster.get_primary())
    if request.param == "rich":
        create_slot(cluster.get_primary(), "orders")
    yield cluster
    cluster.verify_wal()


def create_items(node):
    node.execute("CREATE TABLE items (id int PRIMARY KEY, amount int);"
                 "CREATE INDEX ON items (amount)")
    node.execute(f"INSERT INTO items SELECT id, 0 FROM generate_series(0, {ROW_COUNT}) AS id")


def read_state(target):
    [totals] = target.execute("SELECT count(*), sum(amount) FROM items WHERE id <> 0")
    [(indexed_count, has_copy)] = target.execute(
        "SELECT count(*), to_regclass('copied') IS NOT NULL FROM items WHERE amount = 1")
    [(copy_count,)] = target.execute("SELECT count(*) FROM copied") if has_copy else [(None,)]
    return (*totals, indexed_count, copy_count)


def check_state(cluster, expected):
    cluster.wait_for_recovery()
    cluster.wait_for_replay()
    for node in cluster.get_running_nodes():
        assert read_state(node) == expected, node


@contextlib.contextmanager
def hold_commit(cluster, injection_point="chunked_commit_before_commit"):
    """Yields the connection and the future SQLSTATE of a commit that waits at the point."""
    primary = cluster.get_primary()
    with (contextlib.closing(primary.connect()) as connection, ThreadPoolExecutor(1) as executor,
          hold_injection_point(primary, injection_point) as wait_for_hits):
        future = executor.submit(capture_sql_state, connection, LARGE_TRANSACTION)
        wait_for_hits()
        primary.execute("UPDATE items SET amount = amount - 1 WHERE id = 0")
        check_state(cluster, OLD_STATE)
        yield connection, future


def crash_after_checkpoint(node):
    node.execute("CHECKPOINT")
    node.kill()


def test_standbys_restart_and_reseed_between_the_chunks_and_the_commit(cluster):
    with hold_commit(cluster) as (_, future):
        restarted, reseeded = cluster.get_standbys()
        crash_after_checkpoint(restarted)
        restarted.start()
        cluster.get_primary().execute("CHECKPOINT")
        reseeded.kill()
        shutil.rmtree(reseeded.directory)
        reseeded.start()
        check_state(cluster, OLD_STATE)
    assert future.result() == SUCCESS
    check_state(cluster, NEW_STATE)


def test_failover_before_the_commit_record_leaves_nothing(cluster):
    old_primary = cluster.get_primary()
    with hold_commit(cluster):
        crash_after_checkpoint(old_primary)
    check_state(cluster, OLD_STATE)
    old_primary.start()
    cluster.get_primary().execute(LARGE_TRANSACTION)
    check_state(cluster, NEW_STATE)


def test_crash_before_the_drain_leaves_everything(cluster):
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes:
            stack.enter_context(hold_injection_point(node, "overlay_before_drain"))
        primary = cluster.get_primary()
        with primary.connect() as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM items")
            primary.execute(LARGE_TRANSACTION)
            assert read_state(reader) == OLD_STATE
        primary.execute("UPDATE items SET amount = amount + 2 * id + 3 WHERE id IN (-1, -2)")
        check_state(cluster, NEW_STATE)
        crash_after_checkpoint(primary)
        cluster.kill()
    cluster.start()
    check_state(cluster, NEW_STATE)
    for node in cluster.nodes:
        assert node.fetch_value("SELECT amount FROM items WHERE id = -1") == 6


def test_cancellation_between_chunks_logs_an_abort(cluster):
    with hold_commit(cluster, "chunked_commit_after_chunk") as (connection, future):
        connection.cancel()
    assert future.result() == "57014"
    primary = cluster.get_primary()
    wait_until(lambda: " abort " in run_command(cluster.binary, "wal", "dump",
                                                primary.directory).stdout, "the abort record")
    check_state(cluster, OLD_STATE)
    primary.execute(LARGE_TRANSACTION)
    check_state(cluster, NEW_STATE)


def test_limit_and_schema_changes(start_cluster):
    node = start_cluster(1, SETTINGS).nodes[0]
    create_items(node)
    assert capture_sql_state(node, "CREATE TABLE wide AS SELECT repeat('x', 100000)"
                                   " FROM generate_series(1, 100)") == "54000"
    with hold_injection_point(node, "overlay_before_drain"):
        node.execute(LARGE_TRANSACTION)
        assert capture_sql_state(node, "CREATE UNIQUE INDEX ON items (amount)") == "23505"
        node.execute("UPDATE copied SET amount = 0; TRUNCATE copied;"
                     "INSERT INTO copied SELECT * FROM items; CREATE UNIQUE INDEX ON copied (id)")
        node.execute("ALTER TABLE items ALTER amount TYPE bigint")
    assert read_state(node) == NEW_STATE
    assert node.fetch_value("SELECT amount FROM copied WHERE id = 2") == 1
