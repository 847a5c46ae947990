"""Bulk writers wait for the replay of the primary and of its best standby."""

from concurrent.futures import ThreadPoolExecutor

from harness.system import wait_until
from tests.integration.slot_support import hold_injection_point
from tests.integration.test_bulk_admission import COUNT_WAITERS

# Each has more keys than may be unapplied, and its deadline is over 1 s.
ROW_COUNT = 25000
INSERT_ROWS = f"INSERT INTO items SELECT generate_series(1, {ROW_COUNT})"
SETTINGS = {"transaction_spill_threshold": "64MB"}


def test_large_commits_wait_for_the_primarys_replay(start_cluster):
    [node] = start_cluster(1, SETTINGS).nodes
    node.execute("CREATE TABLE items (id int)")
    with ThreadPoolExecutor(8) as pool, hold_injection_point(node, "slow_apply"):
        inserts = [pool.submit(node.execute, INSERT_ROWS) for _ in range(8)]
        wait_until(lambda: node.fetch_value(COUNT_WAITERS) >= 2, "two waiting bulk writers")
    assert not any(insert.exception() for insert in inserts)
    assert node.fetch_value("SELECT count(*) FROM items") == 8 * ROW_COUNT


def test_large_commits_wait_only_while_all_standbys_lag(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    primary = cluster.get_primary()
    first, second = (node for node in cluster.nodes if node is not primary)
    primary.execute("CREATE TABLE items (id int)")
    with primary.connect() as session, ThreadPoolExecutor() as pool:
        def delay_standbys():
            for _ in range(300):  # 30 s of slow replay.
                session.execute("INSERT INTO items VALUES (0)")

        def is_bulk_writer_delayed():
            insert, waiter_count = pool.submit(primary.execute, INSERT_ROWS), 0
            while not insert.done() and not waiter_count:
                waiter_count = session.execute(COUNT_WAITERS).fetchone()[0]
            insert.result()  # Also while the lag lasts.
            return waiter_count > 0

        with hold_injection_point(first, "slow_apply"):
            with hold_injection_point(second, "slow_apply"):
                delay_standbys()
                wait_until(is_bulk_writer_delayed, "the wait of a bulk writer")
            delay_standbys()
            wait_until(lambda: not is_bulk_writer_delayed(), "an undelayed bulk writer")
            assert primary.fetch_value("SELECT max(pg_current_wal_lsn() - replay_lsn) "
                                       "FROM pg_stat_replication") > ROW_COUNT
