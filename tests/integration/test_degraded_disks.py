"""A primary whose disk is slow or hung commits on the standbys' disks, and then resigns."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.system import wait_until
from tests.fault.testbed import ProcessFaults
from tests.integration.node_support import suspend_statistics

HUNG_DELAY_MS = 10**9


@pytest.fixture
def start_with_faults(start_cluster, walshift_binary, monkeypatch, tmp_path):
    """Returns a function that returns a cluster, its primary and the primary's ProcessFaults."""
    def start_nodes(affects_standbys=False, settings=None):
        faults = ProcessFaults.create_file(tmp_path / "faults")
        cluster = start_cluster(settings=settings)
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(walshift_binary.with_name("libfault_preload.so")))
            patch.setenv("WALSHIFT_FAULT_FILE", str(tmp_path / "faults"))
            target = cluster if affects_standbys else cluster.get_standbys()[0]
            target.stop()
            target.start()
        cluster.wait_for_recovery()
        if not affects_standbys:
            cluster.switch_primary(target)
        primary = cluster.get_primary()
        primary.execute("CREATE TABLE items (id serial PRIMARY KEY, data text)")
        return cluster, primary, faults

    return start_nodes


def insert_until(connection, condition):
    """Returns the number of inserted rows."""
    row_count, deadline = 0, time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline
        connection.execute("INSERT INTO items DEFAULT VALUES")
        row_count += 1
    return row_count


@pytest.mark.parametrize("delay_ms, message", [(HUNG_DELAY_MS, "a write to the WAL has stalled"),
                                               (500, "are slower than on the standbys")])
def test_session_commits_before_and_after_the_transfer(start_with_faults, delay_ms, message):
    cluster, primary, faults = start_with_faults()
    standbys = cluster.get_standbys()

    def count_elections():
        return sum(node.read_log().count("elected primary") for node in standbys)

    election_count = count_elections()
    with primary.connect() as connection:
        faults.sync_delay_ms = delay_ms
        connection.execute("INSERT INTO items DEFAULT VALUES")
        assert count_elections() == election_count
        row_count = insert_until(connection, lambda: count_elections() > election_count)
        connection.execute("INSERT INTO items DEFAULT VALUES")
    assert message in primary.read_log()
    faults.sync_delay_ms = 0
    cluster.wait_for_replay()
    for node in cluster.nodes:
        assert node.fetch_value("SELECT count(*) FROM items") == row_count + 2
    assert count_elections() == election_count + 1


def test_node_with_hung_syncs_relays_to_each_later_primary(start_with_faults):
    cluster, primary, faults = start_with_faults()
    standbys = cluster.get_standbys()
    with primary.connect() as connection:
        faults.sync_delay_ms = HUNG_DELAY_MS
        row_count = insert_until(connection, lambda: cluster.get_primary() is not primary)
        end_time = time.monotonic() + 2  # After 1.2 s, the node blocks in the sync of its term.
        row_count += insert_until(connection, lambda: time.monotonic() > end_time)
        successor = next(node for node in standbys if node is not cluster.get_primary())
        assert successor.fetch_value("SELECT pg_promote()")
        connection.execute("INSERT INTO items DEFAULT VALUES")
    assert successor.fetch_value("SELECT count(*) FROM items") == row_count + 1


def test_equally_slow_disks_keep_the_primary(start_with_faults):
    cluster, primary, faults = start_with_faults(affects_standbys=True)
    faults.sync_delay_ms = 200
    end_time = time.monotonic() + 7  # A transfer takes 4.8 s of evidence.
    with primary.connect() as connection:
        insert_until(connection, lambda: time.monotonic() > end_time)
    assert "will become the primary" not in primary.read_log()
    assert cluster.get_primary() is primary


def test_no_file_passes_the_local_wal(start_with_faults):
    cluster, primary, faults = start_with_faults(settings={"memory_budget": "64MB"})
    absent_node = cluster.get_standbys()[-1]
    absent_node.stop()  # A transfer would now need the primary's vote, so there is none.
    primary.execute("SELECT pg_create_logical_replication_slot('shared_slot', 'test_decoding')")
    primary.execute("CHECKPOINT")
    table_paths = set(primary.directory.glob("store/*.sst"))
    faults.write_delay_ms = HUNG_DELAY_MS
    with primary.connect() as connection:
        for _ in range(60):  # Fills one memtable of 4 MiB.
            connection.execute("INSERT INTO items (data) SELECT repeat('x', 1000) "
                               "FROM generate_series(1, 100)")
    with ThreadPoolExecutor() as executor:
        requests = [executor.submit(primary.execute, statement) for statement in (
            "CHECKPOINT",
            "SET logical_slot_scope = 'local'; "
            "SELECT pg_create_logical_replication_slot('local_slot', 'test_decoding')")]
        finished_requests = wait(requests, timeout=2).done
        primary.kill()
    assert [request.result() for request in finished_requests] == []
    assert set(primary.directory.glob("store/*.sst")) == table_paths
    cluster.start()
    cluster.wait_for_recovery()
    cluster.wait_for_replay()
    assert primary.fetch_value("SELECT count(*) FROM items") == 6000
    assert primary.execute("SELECT slot_name FROM pg_replication_slots") == [("shared_slot",)]
    assert "corrupt" not in primary.read_log()


def test_hung_read_transfers_leadership(start_with_faults):
    cluster, primary, faults = start_with_faults()
    suspend_statistics(primary)
    primary.execute("INSERT INTO items (data) SELECT 'x' FROM generate_series(1, 1000)")
    primary.execute("CHECKPOINT")
    with ThreadPoolExecutor() as executor:
        faults.read_delay_ms = HUNG_DELAY_MS
        try:
            executor.submit(primary.execute, "SELECT max(data) FROM items")
            wait_until(lambda: cluster.get_primary() is not primary, "another primary")
            assert cluster.get_primary().fetch_value("SELECT count(*) FROM items") == 1000
        finally:
            faults.read_delay_ms = 0
    assert "a read of the row store has stalled" in primary.read_log()
