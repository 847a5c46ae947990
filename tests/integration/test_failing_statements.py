"""A statement with an unusual or a concurrently dropped operand does not end the node."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.system import wait_until


def test_execute_of_an_empty_statement(connection):
    connection.pgconn.prepare(b"ping", b"-- ping")
    assert connection.execute("EXECUTE ping").statusmessage == "EXECUTE"


@pytest.mark.parametrize("should_move", [False, True])
def test_statements_that_execute_each_other(start_cluster, should_move):
    cluster = start_cluster(3)
    with cluster.get_primary().connect() as session:
        session.pgconn.prepare(b"a", b"SELECT 1")
        session.pgconn.prepare(b"b", b"EXECUTE a")
        assert session.execute("EXECUTE b").fetchall() == [(1,)]
        session.execute("DEALLOCATE a")
        session.pgconn.prepare(b"a", b"EXECUTE b")
        if should_move:
            cluster.switch_primary(cluster.get_standbys()[0])
        with pytest.raises(psycopg.errors.StatementTooComplex):
            session.execute("EXECUTE b")


def test_long_chain_of_statements_after_a_move(start_cluster):
    cluster = start_cluster(3)
    with cluster.get_primary().connect() as session:
        session.pgconn.prepare(b"s0", b"SELECT 1")
        for number in range(20_000):
            session.pgconn.prepare(b"s%d" % (number + 1), b"EXECUTE s%d" % number)
        cluster.switch_primary(cluster.get_standbys()[0])
        with pytest.raises(psycopg.errors.StatementTooComplex):
            session.execute("EXECUTE s20000")
        assert session.execute("EXECUTE s30").fetchall() == [(1,)]


@pytest.mark.parametrize("name", ["a.b c", "a.", ".a", "a..b", "1a.b", "a.$b", "a.b-c"])
def test_invalid_name_of_a_custom_setting(connection, name):
    for statement in (f'SET "{name}" = 1', f"SELECT set_config('{name}', '1', false)"):
        with pytest.raises(psycopg.errors.InvalidName):
            connection.execute(statement)
    connection.execute('SET "_a1$.é.c" = 1')


def test_view_source_is_replaced_during_a_lock_wait(shared_node, connection):
    connection.execute("CREATE TABLE orders (id int); CREATE TABLE rates (id int)")
    connection.execute("""BEGIN; ALTER TABLE orders ADD note text;
                          DROP TABLE rates; CREATE TABLE rates (id int)""")
    with ThreadPoolExecutor() as pool:
        creation = pool.submit(shared_node.execute,
                               "CREATE VIEW totals AS SELECT id FROM orders JOIN rates USING (id)")
        try:
            wait_until(lambda: shared_node.execute(
                "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
        finally:
            connection.execute("COMMIT")
        creation.result()
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        connection.execute("DROP TABLE rates")
