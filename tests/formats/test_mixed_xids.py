"""Xid snapshots, wide rows and commit times while members of release 0.3.0 remain."""

from harness.system import run_command, wait_until
from tests.conftest import run_cluster
from tests.integration.slot_support import capture_sql_state
from tests.releases import get_release_binary

READ_SNAPSHOT = "SELECT pg_current_snapshot()"
READ_TOTALS = "SELECT count(*), sum(length(body)) FROM documents"


def write_rows_and_xids(node):
    for statement in [
            "INSERT INTO documents VALUES (repeat('a', 5000)) RETURNING txid_current()",
            "BEGIN; SELECT txid_current(); ROLLBACK", "ANALYZE documents",
            "INSERT INTO documents SELECT repeat('b', 5000) FROM generate_series(1, 2000)"]:
        node.execute(statement)


def test_xid_snapshot_is_refused_until_every_member_is_upgraded(walshift_binary):
    old_binary = get_release_binary()
    with run_cluster(old_binary, 3, None) as cluster:
        old_primary, (first, second) = cluster.get_primary(), cluster.get_standbys()
        old_primary.execute("CREATE TABLE documents (body text)")
        cluster.binary = walshift_binary
        first.restart()
        # The upgraded node replays the start of a term whose primary logs no ends of xids.
        cluster.switch_primary(second)
        write_rows_and_xids(second)
        cluster.wait_for_replay()
        assert capture_sql_state(first, READ_SNAPSHOT) == "55000"

        second.restart()
        cluster.wait_for_recovery()
        if cluster.get_primary() is not first:
            cluster.switch_primary(first)
        write_rows_and_xids(first)
        cluster.wait_for_replay()
        assert capture_sql_state(first, READ_SNAPSHOT) == "55000"
        assert old_primary.execute(READ_TOTALS) == [(4002, 4002 * 5000)]
        run_command(old_binary, "wal", "dump", old_primary.directory)

        with first.connect(autocommit=False) as session:
            (xid,) = session.execute("SELECT txid_current()").fetchone()
            first.execute("SELECT txid_current()")
            old_primary.restart()
            wait_until(lambda: first.fetch_value("SELECT walshift_cluster_version()") >= 4)
            cluster.wait_for_replay()
            for node in first, second:
                assert node.fetch_value(READ_SNAPSHOT) == f"{xid}:{xid + 2}:{xid}"
        assert capture_sql_state(old_primary, READ_SNAPSHOT) == "55000"
        cluster.switch_primary(second)
        cluster.wait_for_replay()
        assert old_primary.fetch_value(READ_SNAPSHOT) == second.fetch_value(READ_SNAPSHOT)
