"""A statement's names, privileges and rows include each commit that a standby has shown."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from relay_support import RawSession
from slot_support import hold_injection_point
from test_wire_protocol import SYNC, encode_message, encode_parse

from harness.system import wait_until


@pytest.fixture(scope="module")
def replicas(start_shared_cluster):
    cluster = start_shared_cluster(3, {"transaction_spill_threshold": "64kB"})
    cluster.get_primary().execute("""
        CREATE TABLE revisions (number int); INSERT INTO revisions VALUES (0);
        CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE children (id int PRIMARY KEY REFERENCES parents);
        CREATE ROLE analyst; CREATE TYPE color AS ENUM ()""")
    cluster.wait_for_replay()
    return cluster.get_primary(), cluster.get_standbys()[0]


@contextlib.contextmanager
def apply_on_standby_first(replicas, statement):
    """Yields a session of the primary once a standby shows the commit of `statement`."""
    primary, standby = replicas
    number = primary.fetch_value("SELECT number + 1 FROM revisions")
    with primary.connect() as reader, primary.connect() as writer, ThreadPoolExecutor() as pool:
        writer.execute(f"BEGIN; {statement}; UPDATE revisions SET number = {number}")
        with standby.connect() as observer, hold_injection_point(primary, "slow_apply"):
            commit = pool.submit(writer.execute, "COMMIT")
            wait_until(lambda: observer.execute("TABLE revisions").fetchone() == (number,))
            yield reader
            commit.result()


@pytest.mark.parametrize("statement, query, expected_tag", [
    ("CREATE TABLE a ()", "SELECT FROM a", "SELECT 0"),
    ("CREATE TABLE b ()", "SELECT FROM pg_tables WHERE tablename = 'b'", "SELECT 1"),
    ("CREATE TABLE c ()", "DROP TABLE c", "DROP TABLE"),
    ("CREATE ROLE d", "SET ROLE d", "SET"),
    ("CREATE TYPE e AS ENUM ('a')", "PREPARE query (e) AS SELECT $1", "PREPARE"),
    ("INSERT INTO parents SELECT generate_series(1, 1000)", "INSERT INTO children VALUES (1)",
     "INSERT 0 1"),
])
def test_primary_has_what_a_standby_has_shown(replicas, statement, query, expected_tag):
    with apply_on_standby_first(replicas, statement) as reader:
        assert reader.execute(query).statusmessage == expected_tag


@pytest.mark.parametrize("statement", ["CHECKPOINT", "ALTER SYSTEM RESET max_connections",
                                       "SHOW data_directory"])
def test_revoked_superuser_cannot_administer(replicas, statement):
    replicas[0].execute("DROP ROLE IF EXISTS operator; CREATE ROLE operator SUPERUSER")
    with replicas[0].connect() as session:
        session.execute("SET ROLE operator")
        with (apply_on_standby_first(replicas, "ALTER ROLE operator NOSUPERUSER"),
              pytest.raises(psycopg.errors.InsufficientPrivilege)):
            session.execute(statement)


def test_role_that_a_standby_has_shown_can_log_in(replicas):
    with apply_on_standby_first(replicas, "CREATE ROLE visitor LOGIN PASSWORD 'secret'"):
        replicas[0].connect(user="visitor", password="secret").close()


def test_write_sees_its_target_and_the_system_relations_at_one_time(replicas):
    replicas[0].execute("CREATE TABLE parts (name text)")
    # The DELETE waits for one commit, and the next one is applied along with it.
    with ThreadPoolExecutor() as pool:
        for number in range(5):
            with apply_on_standby_first(replicas, "SELECT") as reader:
                reader.pgconn.send_query(
                    b"DELETE FROM parts WHERE name NOT IN (SELECT tablename FROM pg_tables)")
                creation = pool.submit(replicas[0].execute, f"""
                    CREATE TABLE part{number} (); INSERT INTO parts VALUES ('part{number}')""")
                assert list(iter(reader.pgconn.get_result, None))[0].command_status == b"DELETE 0"
                creation.result()


@pytest.mark.parametrize("statement, type_name, value", [
    ("ALTER TYPE color ADD VALUE 'red'", "color", "red"),
    ("CREATE SEQUENCE numbers", "regclass", "numbers"),
    ("CREATE SCHEMA shop", "regnamespace[]", "{shop}")])
def test_parameter_is_resolved_in_the_current_catalog(replicas, statement, type_name, value):
    with replicas[0].connect() as session:
        session.execute("BEGIN")
        session.pgconn.prepare(b"query", f"SELECT $1::{type_name}".encode())
        with apply_on_standby_first(replicas, statement):
            result = session.pgconn.exec_prepared(b"query", [value.encode()])
        assert not result.error_message and result.get_value(0, 0) == value.encode()


def test_transaction_from_before_the_promotion_sees_what_a_standby_has_shown(start_cluster):
    cluster = start_cluster(3)
    cluster.get_primary().execute("CREATE TABLE revisions AS SELECT 0 AS number")
    cluster.wait_for_replay()
    successor, standby = cluster.get_standbys()
    with successor.connect() as session:
        session.execute("BEGIN; TABLE revisions")
        cluster.switch_primary(successor)
        with apply_on_standby_first((successor, standby), "SELECT"):
            assert session.execute("TABLE revisions").fetchall() == [(1,)]


def test_current_lsn_includes_what_a_standby_has_replayed(replicas):
    with apply_on_standby_first(replicas, "SELECT") as reader:
        lsn = replicas[1].fetch_value("SELECT pg_last_wal_replay_lsn()")
        assert reader.execute(f"SELECT pg_current_wal_lsn() >= '{lsn}'").fetchone() == (True,)


@pytest.mark.parametrize("query", ["TABLE revisions",
                                   "UPDATE revisions SET number = number RETURNING number"])
def test_rows_do_not_precede_the_revoke_of_their_transaction(replicas, query):
    replicas[0].execute("GRANT ALL ON revisions TO analyst")
    with apply_on_standby_first(replicas, "REVOKE ALL ON revisions FROM analyst") as reader:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            reader.execute(f"SET ROLE analyst; {query}")


@pytest.mark.parametrize("query", [
    "WITH a AS (DELETE FROM secrets RETURNING body) TABLE a",
    "WITH a AS (DELETE FROM secrets RETURNING body) INSERT INTO secrets TABLE a RETURNING body"])
def test_write_in_with_returns_no_row_from_after_a_revoke(replicas, query):
    primary = replicas[0]
    primary.execute("DROP TABLE IF EXISTS secrets; CREATE TABLE secrets (body text);"
                    "GRANT ALL ON secrets TO analyst")
    with primary.connect() as reader, primary.connect() as revoker:
        reader.execute("SET ROLE analyst")
        revoker.execute("BEGIN; REVOKE ALL ON secrets FROM analyst;"
                        "INSERT INTO secrets VALUES ('hidden')")
        with hold_injection_point(primary, "read_before_snapshot_advance"):
            with apply_on_standby_first(replicas, "SELECT"):
                reader.pgconn.send_query(query.encode())
            revoker.execute("COMMIT")
        assert list(iter(reader.pgconn.get_result, None))[0].ntuples == 0


def test_primary_without_a_lease_describes_no_old_columns(start_cluster):
    cluster = start_cluster(3)
    former_primary, standbys = cluster.get_primary(), cluster.get_standbys()
    former_primary.execute("CREATE TABLE orders (id int, old_name int)")
    with contextlib.ExitStack() as stack:
        sessions = [RawSession(stack, former_primary) for _ in range(16)]
        former_primary.pause()
        primary = wait_until(lambda: next(
            (node for node in standbys if not node.fetch_value("SELECT pg_is_in_recovery()")),
            None))
        primary.execute("ALTER TABLE orders RENAME old_name TO new_name")
        for session in sessions:  # The literal makes it a template.
            session.send_request(encode_parse("SELECT * FROM orders WHERE id = 1")
                                 + encode_message("D", "S") + SYNC)
        former_primary.resume()
        for session in sessions:
            assert "old_name" not in str(session.read_response())


def test_primary_without_a_lease_reports_no_missing_table(start_cluster):
    cluster = start_cluster(3)
    former_primary = cluster.get_primary()
    standbys = cluster.get_standbys()
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(former_primary.connect())).pgconn
                   for _ in range(16)]
        former_primary.pause()
        primary = wait_until(lambda: next(
            (node for node in standbys if not node.fetch_value("SELECT pg_is_in_recovery()")),
            None))
        primary.execute("CREATE TABLE orders ()")
        for reader in readers:
            reader.send_query(b"TABLE orders")
        for node in standbys:
            node.pause()
        former_primary.resume()
        for node in standbys:
            node.resume()
        for reader in readers:
            assert reader.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) != b"42P01"


@pytest.mark.parametrize("statement", [
    "{}", "{} WHERE id = %s", "COPY ({}) TO STDOUT (HEADER)",
    "DECLARE rows CURSOR FOR {}; FETCH rows; CLOSE rows"])
def test_replayed_ddl_fails_no_simple_query(replicas, statement):
    primary, standby = replicas
    primary.execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int)")
    primary.cluster.wait_for_replay()

    def alter_table():
        with primary.connect() as session:
            for _ in range(100):
                session.execute("ALTER TABLE items ADD note text")
                session.execute("ALTER TABLE items DROP note")

    text = statement.format("SELECT *" + ", id" * 300 + " FROM items")
    with ThreadPoolExecutor() as pool, standby.connect() as reader:
        changes = pool.submit(alter_table)
        while not changes.done():
            if text.startswith("COPY"):
                with reader.cursor() as cursor, cursor.copy(text) as copy:
                    [header] = copy.rows()
                    assert len(header) == 301 + header.count("note")
            else:
                assert reader.execute(text, [1] if "%s" in text else None,
                                      prepare=False).rowcount <= 0
        changes.result()
