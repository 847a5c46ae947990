"""Authentication, limits, cancellation, views and role changes, as drivers see them."""

import asyncio
import os
import select
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import asyncpg
import psycopg
import pytest
from psycopg import errors

from harness.system import wait_until

SLEEP_STATEMENT = "SELECT pg_sleep(600)"


def wait_until_active(node, connection):
    statement = "SELECT state, query FROM pg_stat_activity WHERE pid = %s"
    process_id = connection.info.backend_pid
    wait_until(lambda: node.execute(statement, [process_id]) == [("active", SLEEP_STATEMENT)],
               f"session {process_id} to be active")


@pytest.mark.parametrize("options, message", [
    ({"password": "wrong"}, "password authentication failed"),
    ({"dbname": "other"}, 'database "other" does not exist'),
    ({"replication": "true"}, "physical replication connections are not supported"),
    ({"options": "-c missing=1"}, "unrecognized configuration parameter"),
    ({"options": "-c max_connections=1"}, "cannot be changed"),
    ({"client_encoding": "LATIN1"}, "is not supported"),
])
def test_invalid_connection_is_refused(shared_node, options, message):
    with pytest.raises(psycopg.OperationalError, match=message):
        shared_node.connect(**options)


def test_unknown_user_is_refused(shared_node):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        shared_node.connect(user="other", password=shared_node.password)


def test_startup_options_are_session_defaults(shared_node):
    with shared_node.connect(options=r"-c search_path=a,\ b --lock-timeout=2s") as connection:
        connection.execute("RESET ALL")
        assert connection.execute("SHOW search_path").fetchone() == ("a, b",)
        assert connection.execute("SELECT setting, unit FROM pg_settings WHERE name = %s",
                                  ["lock_timeout"]).fetchone() == ("2000", "ms")


def test_max_connections(start_cluster):
    [node] = start_cluster(1, {"max_connections": 1}).nodes
    with node.connect(), pytest.raises(psycopg.OperationalError, match="too many clients"):
        node.connect()


@pytest.mark.parametrize("message", [b"Q\x7f\xff\xff\xff", b"?\0\0\0\4"])
def test_invalid_message_ends_only_its_session(shared_node, connection, message):
    os.write(connection.fileno(), message)
    with pytest.raises(psycopg.OperationalError):
        connection.execute("SELECT 1")
    assert shared_node.fetch_value("SELECT 1") == 1


@pytest.mark.parametrize("statement", [
    "BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE TABLE t ()",
    "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; SET TRANSACTION READ WRITE; CREATE TABLE t ()",
    "BEGIN; PREPARE TRANSACTION 'a'",
    "BEGIN; DECLARE c SCROLL CURSOR FOR SELECT 1",
    "BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH BACKWARD c",
    "COPY (SELECT 1) TO 'output.csv'",
    "SET standard_conforming_strings = off",
    "SET bytea_output = escape",
    "CREATE ROLE other CREATEDB",
    "SELECT width_bucket(1, 0, 10, 5)",
])
def test_unsupported_statement_is_refused(connection, statement):
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute(statement)


def test_cancel_request_ends_only_running_statement(shared_node, connection):
    connection.cancel()
    connection.execute("SELECT pg_sleep(0.01)")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(connection.execute, SLEEP_STATEMENT)
        wait_until_active(shared_node, connection)
        connection.cancel()
        assert isinstance(result.exception(), errors.QueryCanceled)
    connection.execute("SELECT pg_sleep(0.01)")


@pytest.mark.parametrize("function, message", [
    ("pg_cancel_backend", "user request"), ("pg_terminate_backend", "administrator command")])
def test_session_can_be_signaled(shared_node, connection, function, message):
    with ThreadPoolExecutor() as executor:
        result = executor.submit(connection.execute, SLEEP_STATEMENT)
        wait_until_active(shared_node, connection)
        assert shared_node.fetch_value(f"SELECT {function}({connection.info.backend_pid})")
        assert message in str(result.exception())


@pytest.mark.parametrize("statement", [
    SLEEP_STATEMENT, "SELECT count(*) FROM generate_series(1, 100000000000)"])
def test_statement_timeout(connection, statement):
    with pytest.raises(errors.QueryCanceled, match="statement timeout"):
        connection.execute(f"SET statement_timeout = 50; {statement}")


def test_lock_and_idle_timeouts(shared_node, connection):
    connection.execute("CREATE TABLE locked (id integer PRIMARY KEY)")
    with shared_node.connect() as holder:
        holder.execute("BEGIN; INSERT INTO locked VALUES (1)")
        with pytest.raises(errors.LockNotAvailable):
            connection.execute("SET lock_timeout = 20; INSERT INTO locked VALUES (1)")
        holder.execute("SET idle_in_transaction_session_timeout = 200")
        connection.execute("INSERT INTO locked VALUES (1)")
        with pytest.raises(psycopg.Error):
            holder.execute("COMMIT")
        assert holder.closed


def test_failed_block_releases_locks_before_rollback(shared_node, connection):
    connection.execute("CREATE TABLE released (id integer PRIMARY KEY)")
    with pytest.raises(errors.DivisionByZero):
        connection.execute("BEGIN; INSERT INTO released VALUES (1); SELECT 1 / 0")
    shared_node.execute("SET lock_timeout = '10s'; INSERT INTO released VALUES (1)")


def test_exported_snapshot_hides_later_commits(shared_node, connection):
    connection.execute("CREATE TABLE exported (id integer)")
    with shared_node.connect(autocommit=False) as exporter:
        [(name,)] = exporter.execute("SELECT pg_export_snapshot()")
        connection.execute("INSERT INTO exported VALUES (1)")
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        connection.execute(f"SET TRANSACTION SNAPSHOT '{name}'")
    assert connection.execute("SELECT * FROM exported").fetchall() == []


@pytest.mark.parametrize("copy_format", ["text", "csv", "binary"])
def test_copy_round_trip(connection, copy_format):
    with connection.transaction(force_rollback=True), connection.cursor() as cursor:
        cursor.execute('CREATE TABLE "Copied" (id bigint PRIMARY KEY, "order" text, price numeric)')
        cursor.execute('INSERT INTO "Copied" SELECT i, repeat(%s, i %% 20), nullif(i, 5) / 8.0 '
                       "FROM generate_series(1, 5000) AS i", ['\u00e9,"\\\t\r\n'])
        expected_rows = cursor.execute('TABLE "Copied" ORDER BY id').fetchall()
        with cursor.copy(f'COPY "Copied" TO STDOUT (FORMAT {copy_format})') as copy:
            data = b"".join(bytes(chunk) for chunk in copy)
        cursor.execute('DELETE FROM "Copied"')
        with cursor.copy(f'COPY "Copied" FROM STDIN (FORMAT {copy_format})') as copy:
            copy.write(data)
        assert cursor.execute('TABLE "Copied" ORDER BY id').fetchall() == expected_rows


def test_copy_error_names_line_and_column(connection):
    connection.execute("CREATE TABLE loaded (id integer)")
    with pytest.raises(errors.InvalidTextRepresentation) as raised:
        with connection.cursor().copy("COPY loaded FROM STDIN") as copy:
            copy.write("1\nx\n")
    assert raised.value.diag.context == "COPY loaded, line 2, column id"


@pytest.mark.parametrize("cause", ["user request", "statement timeout"])
def test_copy_is_canceled_while_it_waits_for_input(connection, cause):
    connection.execute("CREATE TABLE IF NOT EXISTS canceled (id integer)")
    if cause == "statement timeout":
        connection.execute("BEGIN; SET LOCAL statement_timeout = 1000")
    with pytest.raises(errors.QueryCanceled, match=cause):
        with connection.cursor().copy("COPY canceled FROM STDIN"):
            if cause == "user request":
                connection.cancel()
            readable, _, _ = select.select([connection], [], [], 20)
    assert readable, "the error must precede the end of the input"
    connection.execute("ROLLBACK; SELECT 1")


@pytest.mark.parametrize("text", ["01/02/2024", " 1.2.24 13:00"])
def test_copy_needs_date_style_for_ambiguous_date(connection, text):
    def copy_dates():
        with connection.cursor().copy("COPY dated FROM STDIN") as copy:
            copy.write(f"2024-01-03\n01/13/2024\n02/02/2024\n{text}\n")

    connection.execute("DROP TABLE IF EXISTS dated; CREATE TABLE dated (day date)")
    with pytest.raises(errors.InvalidDatetimeFormat, match="line 4, column day"):
        copy_dates()
    connection.execute("SET DateStyle = MDY")
    copy_dates()
    assert connection.execute("SELECT min(day)::text FROM dated").fetchone() == ("2024-01-02",)


def test_asyncpg_pool(shared_node):
    async def load_and_read_rows():
        async with asyncpg.create_pool(host="127.0.0.1", port=shared_node.port, user="postgres",
                                       password=shared_node.password, min_size=1) as pool:
            await pool.execute("CREATE TABLE pooled (id integer PRIMARY KEY, name text)")
            await pool.executemany("INSERT INTO pooled VALUES ($1, $2)", [(1, "a"), (2, None)])
            await pool.copy_records_to_table("pooled", records=[(3, "c")])
            async with pool.acquire() as connection, connection.transaction():
                cursor = connection.cursor("TABLE pooled ORDER BY id", prefetch=2)
                return [tuple(row) async for row in cursor]

    assert asyncio.run(load_and_read_rows()) == [(1, "a"), (2, None), (3, "c")]


@pytest.mark.parametrize("change, expected_row", [
    ("ADD quantity int DEFAULT 2", {"id": 1, "quantity": 2}), ("RENAME id TO code", {"code": 1})])
def test_asyncpg_prepares_again_after_a_column_change(node, change, expected_row):
    async def read_row_after_change():
        connection = await asyncpg.connect(host="127.0.0.1", port=node.port, user="postgres",
                                           password=node.password)
        await connection.execute("CREATE TABLE items AS SELECT 1 AS id")
        await connection.fetchrow("TABLE items")
        await connection.execute(f"ALTER TABLE items {change}")
        row = await connection.fetchrow("TABLE items")
        await connection.close()
        return dict(row)

    assert asyncio.run(read_row_after_change()) == expected_row


def test_promotion_moves_sessions_of_former_primary(cluster):
    primary, standbys = cluster.get_primary(), cluster.get_standbys()
    wait_until(lambda: primary.execute("SELECT application_name FROM pg_stat_replication")
               == [(standby.name,) for standby in standbys], "all standbys in pg_stat_replication")
    with pytest.raises(errors.ObjectNotInPrerequisiteState):
        primary.execute("SELECT pg_promote()")
    with pytest.raises(psycopg.OperationalError, match="read-only"):
        standbys[0].connect(target_session_attrs="read-write")

    with primary.connect() as demoted, standbys[0].connect() as promoted:
        with pytest.raises(errors.ReadOnlySqlTransaction):
            promoted.execute("CREATE TABLE items (id integer)")
        assert promoted.execute("SELECT pg_promote()").fetchone() == (True,)
        promoted.execute("CREATE TABLE items (id integer)")
        assert promoted.info.parameter_status("in_hot_standby") == "off"
        demoted.execute("INSERT INTO items VALUES (1)")
        assert promoted.execute("SELECT id FROM items").fetchall() == [(1,)]
    assert primary.fetch_value("SELECT pg_is_in_recovery()")


def test_promotion_without_wait_continues_after_its_session(cluster):
    standby = cluster.get_standbys()[0]
    other_nodes = [node for node in cluster.nodes if node is not standby]
    with standby.connect(options="-c statement_timeout=10s") as connection:
        for node in other_nodes:
            node.pause()
        assert connection.execute("SELECT pg_promote(false)").fetchone() == (True,)
    for node in other_nodes:
        node.resume()
    wait_until(lambda: not standby.fetch_value("SELECT pg_is_in_recovery()"), "the promotion")


def test_primary_without_quorum_answers_no_reads(cluster):
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE items (id integer)")
    with primary.connect(options="-c statement_timeout=500") as connection:
        for standby in cluster.get_standbys():
            standby.pause()
        with pytest.raises(psycopg.OperationalError):
            wait_until(lambda: connection.execute("TABLE items").fetchall(), "the lease to expire")


def test_replication_session_that_waited_for_the_lease_reports_recovery(cluster):
    point = "leadership_before_notification"
    with cluster.get_primary().connect(replication="database") as connection:
        connection.execute(f"SELECT injection_points_attach('{point}', 'hold')")
        for standby in cluster.get_standbys():
            standby.pause()
        query = f"SELECT injection_points_hit_count('{point}')"
        wait_until(lambda: connection.execute(query).fetchone()[0], "the demotion")
        assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (True,)


def test_commit_on_isolated_primary_ends_with_unknown_outcome(cluster):
    with cluster.get_primary().connect() as connection:
        connection.execute("BEGIN; CREATE TABLE items (id integer)")
        for standby in cluster.get_standbys():
            standby.pause()
        with pytest.raises(psycopg.OperationalError, match="outcome of the commit"):
            connection.execute("COMMIT")


def test_cursor_hides_commits_after_declare_under_write_load(shared_node, connection):
    def write_rows():
        with shared_node.connect() as session:
            while not is_finished.is_set():
                session.execute("INSERT INTO noise SELECT generate_series(1, 2000)")

    connection.execute("CREATE TABLE noise (id integer); CREATE TABLE declared (id integer)")
    is_finished = threading.Event()
    with ThreadPoolExecutor() as executor, shared_node.connect() as writer:
        load = executor.submit(write_rows)
        try:
            for row_count in range(100):
                connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT count(*) FROM declared")
                writer.execute("INSERT INTO declared VALUES (1)")
                assert connection.execute("FETCH c; COMMIT").fetchone() == (row_count,)
        finally:
            is_finished.set()
        load.result()


def test_idle_client_is_probed_within_seconds(shared_node, connection):
    def get_keepalive_ticks():
        for fields in map(str.split, Path("/proc/net/tcp").read_text().splitlines()):
            timer_kind, _, ticks = fields[5].partition(":")
            if fields[1].endswith(f":{shared_node.port:04X}") and timer_kind == "02":
                return int(ticks, 16)

    assert wait_until(get_keepalive_ticks, "a keepalive timer") <= 15 * os.sysconf("SC_CLK_TCK")
