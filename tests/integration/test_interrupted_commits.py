"""An interrupt that arrives after the append of a commit record."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from slot_support import hold_injection_point

from harness.system import wait_until


def test_cancelled_commit_in_a_query_string_gets_its_tag(shared_node, connection):
    connection.execute("CREATE TABLE items (batch int, id int, PRIMARY KEY (batch, id))")
    # Each released lock counts toward the next check for interrupts, which comes every 32 steps.
    for row_count in range(1, 34):
        connection.execute(f"BEGIN; INSERT INTO items SELECT {row_count}, n "
                           f"FROM generate_series(1, {row_count}) n")
        with hold_injection_point(shared_node, "wal_before_sync") as wait_for_hits:
            connection.pgconn.send_query(b"COMMIT; SELECT")
            wait_for_hits()
            shared_node.execute("SELECT pg_cancel_backend(%s)", [connection.info.backend_pid])
        assert list(iter(connection.pgconn.get_result, None))[0].command_status == b"COMMIT"


def test_session_lock_outlasts_the_commit_of_a_terminated_holder(shared_node, connection):
    connection.execute("CREATE TABLE jobs (id int PRIMARY KEY)")
    with shared_node.connect() as holder, ThreadPoolExecutor() as pool:
        process_id = holder.info.backend_pid
        holder.execute("BEGIN; SELECT pg_advisory_lock(1); INSERT INTO jobs VALUES (1)")
        with hold_injection_point(shared_node, "wal_before_sync") as wait_for_hits:
            commit = pool.submit(holder.execute, "COMMIT")
            wait_for_hits()
            connection.execute("SELECT pg_terminate_backend(%s)", [process_id])
            with pytest.raises(psycopg.OperationalError):
                commit.result()
            wait_until(lambda: not shared_node.execute(
                "SELECT 1 FROM pg_stat_activity WHERE pid = %s", [process_id]))
            assert not shared_node.fetch_value("SELECT pg_try_advisory_xact_lock(1)")
    connection.execute("SET lock_timeout = '30s'; SELECT pg_advisory_lock(1)")
    assert connection.execute("TABLE jobs").fetchall() == [(1,)]
