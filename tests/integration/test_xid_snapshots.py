"""pg_current_snapshot agrees with a query's rows and with the xids of the change stream."""

import pytest

from harness.system import wait_until
from tests.integration.slot_support import Writers, create_slot, drop_all_slots
from tests.integration.sql_outcome import read_outcome

IS_VISIBLE = "SELECT pg_visible_in_snapshot(%s::text::xid8, pg_current_snapshot())"


def read_snapshot(node):
    with node.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        rows = set(session.execute("SELECT writer, number FROM events"))
        return session.execute("SELECT pg_current_snapshot()").fetchone()[0], rows


def test_snapshot_divides_the_stream_on_every_node_and_across_a_failover(cluster):
    create_slot(cluster.get_primary(), "orders")
    snapshots = []
    with Writers(cluster) as writers:
        for should_fail_over in False, True:
            if should_fail_over:
                old_primary = cluster.get_primary()
                old_primary.kill()
                old_primary.start()
            for node in cluster.nodes * 5:
                writers.wait_for_commits()
                snapshots.append(read_snapshot(node))
    for snapshot, rows in snapshots:
        assert rows == set(cluster.get_primary().execute(
            r"""SELECT fields[1]::int, fields[2]::int
                FROM pg_logical_slot_peek_changes('orders', NULL, NULL),
                    regexp_matches(data, ':(\d+) .*:(\d+)$') fields
                WHERE pg_visible_in_snapshot(xid::text::xid8, %s)""", [snapshot]))


@pytest.mark.parametrize("is_rich", [False, True], ids=["lean", "rich"])
@pytest.mark.parametrize("ending", [
    "COMMIT", "ROLLBACK", "INSERT INTO items VALUES ('a'); COMMIT",
    "INSERT INTO items SELECT repeat('a', 1000) FROM generate_series(1, 10000); COMMIT", None])
def test_transaction_is_active_until_it_ends(shared_cluster, is_rich, ending):
    primary = shared_cluster.get_primary()
    primary.execute("CREATE TABLE IF NOT EXISTS items (body text)")
    drop_all_slots(shared_cluster)
    if is_rich:
        create_slot(primary, "orders")
    with primary.connect() as session:
        session.execute("BEGIN")
        (xid,) = session.execute("SELECT txid_current()").fetchone()
        assert primary.fetch_value("SELECT txid_current()") == xid + 1
        shared_cluster.wait_for_replay()
        for node in shared_cluster.nodes:
            assert node.fetch_value("SELECT pg_current_snapshot()") == f"{xid}:{xid + 2}:{xid}"
        if ending is None:
            session.close()
        else:
            session.execute(ending)
            assert ending == "ROLLBACK" or primary.fetch_value(IS_VISIBLE, [xid])
    for node in shared_cluster.nodes:
        wait_until(lambda: node.fetch_value(IS_VISIBLE, [xid]), f"the end of xid {xid}")


def test_active_transaction_outlasts_a_standby_restart_but_not_its_primary(shared_cluster):
    primary, standby = shared_cluster.get_primary(), shared_cluster.get_standbys()[0]
    session = primary.connect(autocommit=False)
    (xid,) = session.execute("SELECT txid_current()").fetchone()
    primary.execute("SELECT txid_current()")
    shared_cluster.wait_for_replay()
    standby.execute("CHECKPOINT")
    standby.restart()
    assert standby.execute("SELECT txid_snapshot_xip(txid_current_snapshot())") == [(xid,)]
    primary.kill()
    session.close()
    wait_until(lambda: standby.fetch_value(IS_VISIBLE, [xid]), "the next term")
    primary.start()


@pytest.mark.parametrize("text", ["10:20:10,14,14,15", "5:5:", "0:5:", "9:5:", "1:9:5,3", "1:9:9"])
@pytest.mark.parametrize("is_binary", [False, True])
def test_type_matches_postgresql(connection, postgres, text, is_binary):
    query = ("SELECT s, pg_snapshot_xmin(s), pg_snapshot_xmax(s), ARRAY(SELECT pg_snapshot_xip(s)),"
             " pg_visible_in_snapshot(n::text::xid8, s)"
             f" FROM CAST('{text}' AS pg_snapshot) s, generate_series(3, 21) n").encode()
    with postgres.connect() as reference:
        assert (read_outcome(connection, query, is_binary=is_binary)
                == read_outcome(reference, query, is_binary=is_binary))
