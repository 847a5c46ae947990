"""WAIT FOR LSN, and the advisory locks that connectors take on a standby."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

from harness.system import wait_until

FUTURE_LSN = "FFFF/0"


def connect_for_replication(node):
    return psycopg.connect(node.dsn, replication="database", autocommit=True,
                           cursor_factory=psycopg.ClientCursor)


def wait_for_statement(node, prefix):
    wait_until(lambda: node.execute("SELECT FROM pg_stat_activity WHERE state = 'active' "
                                    "AND query LIKE %s", [f"{prefix}%"]), prefix)


def test_wait_makes_a_commit_visible_on_a_standby(shared_cluster):
    primary, standby = shared_cluster.get_primary(), shared_cluster.get_cascading_standby()
    with primary.connect() as writer, standby.connect() as reader:
        writer.execute("CREATE TABLE numbers (id integer PRIMARY KEY)")
        for number in range(1, 101):
            writer.execute("INSERT INTO numbers VALUES (%s)", [number])
            [lsn] = writer.execute("SELECT pg_current_wal_insert_lsn()").fetchone()
            cursor = reader.execute(f"WAIT FOR LSN '{lsn}'", prepare=number % 2 == 0)
            assert (cursor.description[0].name, cursor.statusmessage) == ("status", "WAIT")
            assert cursor.fetchall() == [("success",)]
            assert reader.execute("SELECT max(id) FROM numbers").fetchone() == (number,)


@pytest.mark.parametrize("mode, function", [
    ("standby_replay", "pg_last_wal_replay_lsn"), ("standby_write", "pg_last_wal_receive_lsn"),
    ("STANDBY_FLUSH", "pg_last_wal_receive_lsn"), ("primary_flush", "pg_current_wal_flush_lsn")])
def test_wait_ends_when_the_wal_arrives(shared_cluster, mode, function):
    primary = shared_cluster.get_primary()
    node = primary if mode == "primary_flush" else shared_cluster.get_standbys()[0]
    lsn = primary.fetch_value("SELECT pg_current_wal_lsn() + 50000")
    with ThreadPoolExecutor() as executor, node.connect() as connection:
        connection.execute("SET statement_timeout = '60s'")
        wait = executor.submit(connection.execute, f"WAIT FOR LSN '{lsn}' WITH (MODE '{mode}');"
                                                   f"SELECT {function}() >= '{lsn}'")
        wait_for_statement(node, "WAIT")
        primary.execute(f"CREATE TABLE {mode} AS SELECT generate_series(1, 10000)")
        cursor = wait.result()
        assert cursor.fetchall() == [("success",)]
        assert cursor.nextset() and cursor.fetchall() == [(True,)]


@pytest.mark.parametrize("statement, expected", [
    ("/* é */ wait -- comment\n For\tlsn $$0/1$$ ;", "success"),
    ("WAIT FOR LSN '0/1' WITH (TIMEOUT 0, NO_THROW off, MODE standby_flush)", "success"),
    ("SELECT 'x; WAIT FOR LSN ''0/1'''", "x; WAIT FOR LSN '0/1'"),
    (f"WAIT FOR LSN '{FUTURE_LSN}' WITH (TIMEOUT '0.01s', NO_THROW)", "timeout"),
    (f"WAIT FOR LSN '{FUTURE_LSN}' WITH (TIMEOUT 10)", "57014"),
    (f"SET statement_timeout = 50; WAIT FOR LSN '{FUTURE_LSN}' WITH (NO_THROW)", "57014"),
    ("WAIT FOR LSN '0/1' WITH (MODE 'primary_flush', NO_THROW)", "55000"),
    ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; WAIT FOR LSN '0/1'", "55000"),
    ("BEGIN ISOLATION LEVEL REPEATABLE READ; WAIT FOR LSN '0/1'", "success"),
    ("BEGIN; SELECT 1; WAIT FOR LSN '0/1'; WAIT FOR LSN '0/2'", "success"),
    ("WAIT FOR LSN 'x'", "22P02"), ("WAIT FOR LSN ''", "22P02"),
    ("WAIT FOR LSN '0/1' WITH (MODE 'x')", "22023"),
    ("WAIT FOR LSN '0/1' WITH (TIMEOUT -1)", "22023"),
    ("WAIT FOR LSN '0/1' WITH (TIMEOUT '1 week')", "22023"),
    ("WAIT FOR LSN '0/1' WITH (TIMEOUT)", "42601"),
    ("WAIT FOR LSN '0/1' WITH (TIMEOUT 1, TIMEOUT 2)", "42601"),
    ("WAIT FOR LSN '0/1' WITH (FORMAT csv)", "42601"), ("WAIT FOR LSN '0/1' WITH CSV", "42601"),
    ("WAIT FOR LSN '0/1' WITH (NO_THROW) WHERE true", "42601"),
    ("WAIT FOR LSN STDOUT", "42601"), ("WAIT FOR '0/1'", "42601"), ("WAIT", "42601")])
def test_result_of_wait_on_a_standby(shared_cluster, statement, expected):
    with shared_cluster.get_standbys()[0].connect() as connection:
        try:
            cursor = connection.execute(statement)
            while cursor.nextset():
                pass
            assert cursor.fetchall() == [(expected,)]
        except psycopg.Error as error:
            assert error.sqlstate == expected, error


def test_promotion_ends_a_wait(cluster):
    standby = cluster.get_standbys()[0]
    with ThreadPoolExecutor() as executor:
        wait = executor.submit(standby.fetch_value, f"WAIT FOR LSN '{FUTURE_LSN}' WITH (NO_THROW)")
        wait_for_statement(standby, "WAIT")
        cluster.switch_primary(standby)
        assert wait.result() == "not in recovery"
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="recovery is not in progress"):
        standby.execute(f"WAIT FOR LSN '{FUTURE_LSN}'")
    assert standby.fetch_value("WAIT FOR LSN '0/1'") == "success"


def test_replication_connections_of_a_standby_exclude_each_other(shared_cluster):
    standby = shared_cluster.get_standbys()[0]
    with ThreadPoolExecutor() as executor, connect_for_replication(standby) as waiter:
        with connect_for_replication(standby) as holder:
            holder.execute("SELECT pg_advisory_lock(hashtext('slot'))")
            assert waiter.execute("SELECT pg_try_advisory_lock(hashtext('slot'))").fetchone() == (
                False,)
            wait = executor.submit(waiter.execute, "SELECT pg_advisory_lock(hashtext('slot'))")
            wait_until(lambda: standby.execute(
                "SELECT pg_blocking_pids(pid) FROM pg_locks WHERE locktype = 'advisory' "
                "AND NOT granted") == [([holder.info.backend_pid],)], "the waiter")
        wait.result()
        assert waiter.execute("SELECT pg_advisory_unlock(hashtext('slot'))").fetchone() == (True,)
        assert standby.execute("SELECT pid FROM pg_locks") == []
        with pytest.raises(errors.FeatureNotSupported):
            waiter.execute("SELECT pg_advisory_xact_lock(1)")
    with pytest.raises(errors.FeatureNotSupported):
        standby.execute("SELECT pg_advisory_lock(1)")


def test_promotion_ends_the_holders_of_a_standby(cluster):
    standby = cluster.get_standbys()[0]
    with connect_for_replication(standby) as holder, connect_for_replication(standby) as waiter, \
            connect_for_replication(standby) as former_holder, ThreadPoolExecutor() as executor:
        former_holder.execute("SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1)")
        holder.execute("SELECT pg_advisory_lock(1)")
        wait = executor.submit(waiter.execute, "SELECT pg_advisory_lock(1)")
        wait_until(lambda: standby.execute("SELECT FROM pg_locks WHERE NOT granted"), "the waiter")
        cluster.switch_primary(standby)
        assert isinstance(wait.exception(), psycopg.OperationalError)
        with pytest.raises(psycopg.OperationalError):
            holder.execute("SELECT 1")
        former_holder.execute("SELECT pg_advisory_lock(1)")
        assert not standby.fetch_value("SELECT pg_try_advisory_lock(1)")
