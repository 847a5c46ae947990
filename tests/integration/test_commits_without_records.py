"""A former primary confirms nothing that depends on its term, even if it would log nothing."""

import contextlib

import psycopg
import pytest

from harness.system import wait_until

SQLSTATE = psycopg.pq.DiagnosticField.SQLSTATE


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster(3)
    cluster.get_primary().execute(
        "CREATE TABLE outbox (id int PRIMARY KEY); INSERT INTO outbox VALUES (1)")
    return cluster


@pytest.mark.parametrize("statement", [
    "SELECT pg_logical_emit_message(true, 'outbox', 'event')",
    "INSERT INTO outbox VALUES (2); DELETE FROM outbox WHERE id = 2",
    "SELECT FROM outbox FOR UPDATE",
    "SELECT pg_advisory_xact_lock(1)",
    "LOCK outbox IN SHARE MODE"])
def test_commit_after_a_switchover(cluster, statement):
    with contextlib.closing(cluster.get_primary().connect()) as session:
        session.execute(f"BEGIN; {statement}")
        cluster.switch_primary(cluster.get_standbys()[0])
        assert session.pgconn.exec_(b"COMMIT").error_field(SQLSTATE) == b"40001"


def test_message_of_a_statement_that_outlasts_a_switchover(cluster):
    primary = cluster.get_primary()
    with (contextlib.closing(primary.connect()) as holder,
          contextlib.closing(primary.connect()) as session):
        holder.execute("BEGIN; SELECT FROM outbox FOR UPDATE")
        session.execute("BEGIN")
        session.pgconn.send_query(b"SELECT pg_logical_emit_message(false, 'outbox', id::text) "
                                  b"FROM (SELECT id FROM outbox FOR UPDATE) locked")
        wait_until(lambda: primary.execute(
            "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
        cluster.switch_primary(cluster.get_standbys()[0])
        holder.close()
        result = session.pgconn.get_result()
        assert result.error_field(SQLSTATE) == b"40001"
