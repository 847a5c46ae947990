"""External values in index keys, in unconfirmed commits and on a former primary."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness.system import wait_until
from tests.integration.slot_support import SUCCESS, capture_sql_state, hold_injection_point
from tests.integration.test_external_values import wait_for_reclamation

SETUP = """DROP TABLE IF EXISTS documents CASCADE;
    CREATE TABLE documents (id int PRIMARY KEY, rank int, body text);
    INSERT INTO documents VALUES (1, 10, repeat('a', 5000)), (2, 20, repeat('b', 6000))"""


@pytest.mark.parametrize("command", ["CREATE INDEX", "CREATE INDEX CONCURRENTLY"])
def test_key_size_limit_counts_the_value_and_not_its_reference(connection, command):
    connection.execute(SETUP)
    enlarge_body = "UPDATE documents SET body = repeat('c', 70000) WHERE id = 1"
    connection.execute(enlarge_body)
    assert capture_sql_state(connection, f"{command} ON documents (body)") == "54000"
    connection.execute(SETUP)
    connection.execute(f"{command} ON documents (body)")
    assert capture_sql_state(connection, enlarge_body) == "54000"
    assert capture_sql_state(
        connection, "ALTER TABLE documents ALTER body TYPE text USING repeat(body, 14)") == "54000"


@pytest.mark.parametrize("key", ["body", "md5(body)"])
def test_unique_index_compares_the_values_and_not_their_references(connection, key):
    connection.execute(SETUP)
    connection.execute(f"CREATE UNIQUE INDEX CONCURRENTLY ON documents ({key})")
    for statement, expected in [
            ("INSERT INTO documents SELECT 3, 0, body FROM documents WHERE id = 1", "23505"),
            ("UPDATE documents SET body = repeat('b', 6000) WHERE id = 1", "23505"),
            ("UPDATE documents SET id = 11, body = body || '' WHERE id = 1", SUCCESS),
            ("INSERT INTO documents VALUES (3, 0, repeat('a', 5000))", "23505"),
            ("DELETE FROM documents WHERE id = 11", SUCCESS),
            ("INSERT INTO documents VALUES (3, 0, repeat('a', 5000))", SUCCESS)]:
        assert capture_sql_state(connection, statement) == expected, statement


@pytest.mark.parametrize("unconfirmed_assignment, rank_expression, expected_rank", [
    ("rank = 11", "length(body) / (rank - 10)", 5000),
    ("body = repeat('c', 5001)", "1 / (length(body) - 5000)", 1)])
def test_update_that_fails_on_the_confirmed_value_waits_for_the_commit(
        shared_node, connection, unconfirmed_assignment, rank_expression, expected_rank):
    connection.execute(SETUP)
    connection.execute("BEGIN")
    with ThreadPoolExecutor() as pool:
        with hold_injection_point(shared_node, "wal_before_sync") as wait_for_hits:
            commit = pool.submit(shared_node.execute,
                                 f"UPDATE documents SET {unconfirmed_assignment} WHERE id = 1")
            wait_for_hits()
            update = pool.submit(connection.execute,
                                 f"UPDATE documents SET rank = {rank_expression} WHERE id = 1")
            with pytest.raises(TimeoutError):
                update.result(timeout=0.2)
        commit.result()
        update.result()
    connection.execute("COMMIT")
    assert shared_node.fetch_value("SELECT rank FROM documents WHERE id = 1") == expected_rank


def test_lock_waiter_of_a_former_primary_reports_no_missing_value(start_cluster):
    cluster = start_cluster(3)
    primary, successor = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute(SETUP)
    with (ThreadPoolExecutor() as pool, closing(primary.connect()) as waiter,
          closing(primary.connect()) as holder):
        holder.execute("BEGIN; UPDATE documents SET body = repeat('c', 7000)")
        waiter.execute("BEGIN")
        result = pool.submit(capture_sql_state, waiter, "SELECT body FROM documents FOR UPDATE")
        wait_until(lambda: primary.execute(
            "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")
        cluster.switch_primary(successor)
        successor.execute("UPDATE documents SET body = repeat('d', 8000)")
        cluster.wait_for_replay()
        wait_for_reclamation(primary)
        holder.close()
        assert result.result() == "40001"
