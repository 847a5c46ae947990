"""Publications that change while a transaction writes."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import psycopg2
import pytest

from harness.system import wait_until
from tests.integration.slot_support import (both_scopes, connect_with_scope, hold_injection_point,
                                            list_slots, open_cursor)
from tests.integration.sql_outcome import capture_outcome
from tests.integration.test_decoding import normalize_pgoutput, peek_changes
from tests.integration.test_pgoutput_streams import open_stream, read_transaction
from tests.integration.test_published_values import peek_rows

SCHEMA = """
    DROP PUBLICATION IF EXISTS p, q, renamed;
    DROP SCHEMA IF EXISTS shop CASCADE;
    CREATE SCHEMA shop;
    CREATE TABLE shop.t (id int PRIMARY KEY, a int NOT NULL, b int);
    CREATE TABLE shop.keyless (id int, a int NOT NULL, b int);
    INSERT INTO shop.keyless VALUES (100, 0, 0);
    CREATE PUBLICATION q"""
CREATE_SLOT = "SELECT FROM pg_create_logical_replication_slot('{}', 'pgoutput', true)"
OPTIONS = "proto_version=1 publication_names=p,q"

# Each has the initial definition of p, and two changes.
CHANGES = [
    ("", "ADD TABLE {}", "DROP TABLE {}"),
    ("FOR TABLE {}", "DROP TABLE {}", "ADD TABLE {}"),
    ("FOR TABLE {} WHERE (id % 2 = 0)", "SET TABLE {} WHERE (id % 2 = 1)", "SET TABLE {}"),
    ("FOR TABLE {}", "SET TABLE {} WHERE (id > 20)", "SET TABLE {} (a)"),
    ("FOR TABLE {} (id, a)", "SET TABLE {} (id, b)", "SET TABLE {}"),
    ("FOR TABLE {} WITH (publish = 'insert')", "SET (publish = 'update, delete')",
     "SET (publish = 'truncate')"),
    ("FOR ALL TABLES WITH (publish = '')", "SET (publish = 'insert, update')",
     "SET (publish = 'delete')"),
    ("", "ADD TABLES IN SCHEMA shop", "DROP TABLES IN SCHEMA shop"),
    ("", "RENAME TO renamed; CREATE PUBLICATION p FOR ALL TABLES",
     "SET (publish = ''); DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE {} (id)"),
]


def list_writes(table, first_id):
    """A write that is refused leaves the transaction usable."""
    writes = [f"INSERT INTO {table} SELECT {first_id} + i, 0, 0 FROM generate_series(0, 3) i",
              *(f"UPDATE {table} SET a = 1, b = 2 WHERE id = {first_id + i}" for i in (0, 1)),
              f"DELETE FROM {table} WHERE id = {first_id + 2}"]
    return [("writer", statement) for write in writes
            for statement in ["SAVEPOINT s", f"{write}; SAVEPOINT s", "ROLLBACK TO s"]]


def run_steps(server, setup, steps):
    """Returns the outcome of each step, followed by the decoded messages."""
    with server.connect() as admin, server.connect() as writer:
        sessions = {"admin": admin, "writer": writer}
        admin.execute(f"{SCHEMA}; {setup}")
        admin.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        outcomes = [(statement, capture_outcome(sessions[name], statement))
                    for name, statement in steps]
        try:
            return outcomes + normalize_pgoutput(peek_changes(admin, "s", OPTIONS))
        except psycopg.Error as error:
            return [*outcomes, error.sqlstate, error.diag.message_primary]
        finally:
            admin.execute("SELECT pg_drop_replication_slot('s')")


@pytest.fixture(scope="module", params=["8MB", "1kB"], ids=["record", "chunks"])
def publisher(request, start_shared_cluster):
    return start_shared_cluster(1, {"transaction_spill_threshold": request.param}).nodes[0]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"])
@pytest.mark.parametrize("table", ["shop.t", "shop.keyless"])
def test_change_applies_to_the_writes_after_it(publisher, postgres, begin, table):
    # Under REPEATABLE READ, the writer's own DDL or TRUNCATE would get 40001.
    for (definition, *changes), last_session in itertools.product(
            CHANGES, ["admin", "writer"] if begin == "BEGIN" else ["admin"]):
        first, second = (f"ALTER PUBLICATION p {change.format(table)}" for change in changes)
        steps = [("writer", begin), *list_writes(table, 10), ("admin", first),
                 ("writer", f"INSERT INTO {table} VALUES (0, 0, 0); ROLLBACK TO s"),
                 *list_writes(table, 20), (last_session, second), *list_writes(table, 30),
                 ("writer", f"TRUNCATE {table}" if begin == "BEGIN" else "SELECT"),
                 ("writer", "COMMIT AND CHAIN"), *list_writes(table, 40), ("writer", "COMMIT")]
        setup = f"CREATE PUBLICATION p {definition.format(table)}"
        assert run_steps(publisher, setup, steps) == run_steps(postgres, setup, steps), changes


def test_differing_column_lists_are_refused_as_in_postgres(publisher, postgres):
    definitions = ["FOR TABLE shop.t (id, a)", "FOR TABLE shop.t (id, b) WITH (publish = 'delete')",
                   "FOR TABLE shop.t (b, a, id)", "FOR TABLE shop.t", "FOR ALL TABLES",
                   "FOR TABLES IN SCHEMA shop", "FOR TABLE shop.keyless (a)"]
    steps = [("writer", "INSERT INTO shop.t VALUES (1, 2, 3)")]
    for first, second in itertools.product(definitions[:3], definitions):
        setup = f"DROP PUBLICATION q; CREATE PUBLICATION p {first}; CREATE PUBLICATION q {second}"
        assert run_steps(publisher, setup, steps) == run_steps(postgres, setup, steps), setup


def test_first_slot_gets_the_rows_of_a_table_published_during_its_activation(node):
    node.execute(f"{SCHEMA}; CREATE PUBLICATION p")
    with node.connect() as admin, node.connect() as writer, ThreadPoolExecutor() as executor:
        writer.execute("BEGIN; INSERT INTO shop.t VALUES (1, 1)")
        with hold_injection_point(node, "activation_before_record") as wait_for_hits:
            creation = executor.submit(admin.execute, CREATE_SLOT.format("first"))
            wait_for_hits()
            node.execute("ALTER PUBLICATION p ADD TABLE shop.t")
        creation.result()
        writer.execute("INSERT INTO shop.t VALUES (2, 1); COMMIT")
        assert bytes(message[0] for message in peek_changes(admin, "first", OPTIONS)) == b"BRIIC"


def test_change_between_encoding_and_append_is_noticed(node):
    node.execute(f"{SCHEMA}; CREATE PUBLICATION p")
    with node.connect() as admin, node.connect() as writer, ThreadPoolExecutor() as executor:
        admin.execute(CREATE_SLOT.format("old"))
        writer.execute("BEGIN; INSERT INTO shop.t VALUES (1, 1)")
        admin.execute("ALTER PUBLICATION p ADD TABLE shop.t")
        with hold_injection_point(node, "commit_after_rich_encoding") as wait_for_hits:
            commit = executor.submit(writer.execute, "COMMIT")
            wait_for_hits()
            admin.execute(CREATE_SLOT.format("new"))
        commit.result()
        assert bytes(message[0] for message in peek_changes(admin, "new", OPTIONS)) == b"BRIC"


@both_scopes
def test_new_slot_gets_the_rows_that_its_snapshot_lacks(publisher, scope):
    publisher.execute(SCHEMA)
    with connect_with_scope(publisher, scope) as admin:
        with publisher.connect(autocommit=False) as writer:
            writer.execute("INSERT INTO shop.t VALUES (1, 1); DELETE FROM shop.keyless")
            admin.execute("CREATE PUBLICATION p FOR ALL TABLES")
            admin.execute(CREATE_SLOT.format(scope))
        assert bytes(message[0] for message in peek_changes(admin, scope, OPTIONS)) == b"BRIRDC"


@both_scopes
@pytest.mark.parametrize("change, new_rows", [
    ("DROP TABLE shop.t", []),
    ("SET TABLE shop.t (id, b) WHERE (id = 2)", [("I", {"id": "2", "b": "20"})]),
    ("SET TABLE shop.keyless", [("I", {"id": "1", "a": "1", "b": None})])])
def test_slot_creation_does_not_change_an_older_slot(publisher, scope, change, new_rows):
    publisher.execute(f"{SCHEMA}; CREATE PUBLICATION p FOR TABLE shop.t (id, a) WHERE (id = 1)")
    with connect_with_scope(publisher, scope) as admin:
        admin.execute(CREATE_SLOT.format("older"))
        with publisher.connect(autocommit=False) as writer:
            writer.execute("INSERT INTO shop.t VALUES (1, 0, 10), (2, 0, 20), (3, 0, 30);"
                           "INSERT INTO shop.keyless VALUES (1, 1)")
            admin.execute(f"ALTER PUBLICATION p {change}")
            admin.execute(CREATE_SLOT.format("newer"))
            admin.execute("SELECT pg_copy_logical_replication_slot('older', 'duplicate')")
        rows = []
        for name in "older", "duplicate", "newer":
            rows.append(peek_rows(admin, name, "p,q"))
            admin.execute("SELECT pg_drop_replication_slot(%s)", [name])
    old_rows = [("I", {"id": "1", "a": "0"})]
    assert rows == [old_rows, old_rows, new_rows]


def export_snapshot(cursor):
    cursor.execute("CREATE_REPLICATION_SLOT copy LOGICAL pgoutput EXPORT_SNAPSHOT")
    return cursor.fetchone()[2]


def wait_for_delayed_snapshot(node):
    wait_until(lambda: "waits for transactions" in node.read_log(), "the wait for writers")


@both_scopes
@pytest.mark.parametrize("role", ["primary", "standby"])
def test_snapshot_has_the_row_that_an_older_slot_omits(start_cluster, role, scope):
    cluster = start_cluster(2)
    primary = cluster.get_primary()
    node = primary if role == "primary" else cluster.get_standbys()[0]
    primary.execute(f"{SCHEMA}; CREATE PUBLICATION p")
    with (ThreadPoolExecutor() as executor, node.connect() as consumer, open_cursor(node) as copier,
          primary.connect() as writer, primary.connect() as later_writer):
        consumer.execute(CREATE_SLOT.format("older"))
        writer.execute("BEGIN; INSERT INTO shop.t VALUES (1, 0)")
        primary.execute("ALTER PUBLICATION p ADD TABLE shop.t")
        later_writer.execute("BEGIN; INSERT INTO shop.t VALUES (2, 0)")
        copier.execute(f"SET logical_slot_scope = '{scope}'")
        snapshot = executor.submit(export_snapshot, copier)
        wait_for_delayed_snapshot(node)
        writer.execute("COMMIT")
        consumer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ;"
                         f"SET TRANSACTION SNAPSHOT '{snapshot.result(30)}'")
        assert consumer.execute("SELECT id FROM shop.t").fetchall() == [(1,)]
        later_writer.execute("COMMIT")
        consumer.execute("COMMIT")
        for name in "older", "copy":
            assert [row["id"] for _, row in peek_rows(consumer, name, "p")] == ["2"]


def test_snapshot_waits_for_no_writer_that_predates_all_pgoutput_slots(node):
    node.execute(SCHEMA)
    node.execute("SELECT pg_create_logical_replication_slot('audit', 'wal2json')")
    with node.connect() as consumer, open_cursor(node) as copier:
        with node.connect(autocommit=False) as writer:
            writer.execute("INSERT INTO shop.t VALUES (1, 0)")
            node.execute("CREATE PUBLICATION p FOR TABLE shop.t")
            consumer.execute(CREATE_SLOT.format("older"))
            export_snapshot(copier)
        assert [row["id"] for _, row in peek_rows(consumer, "older", "p")] == ["1"]


@pytest.mark.parametrize("event", ["rollback", "cancellation", "failover"])
def test_wait_of_a_snapshot_ends(start_cluster, event):
    cluster = start_cluster(3)
    primary, node = cluster.get_primary(), cluster.get_standbys()[0]
    primary.execute(SCHEMA)
    node.execute("SELECT pg_create_logical_replication_slot('older', 'pgoutput')")
    with ThreadPoolExecutor() as executor, open_cursor(node) as copier, primary.connect() as writer:
        writer.execute("BEGIN; INSERT INTO shop.t VALUES (1, 0)")
        primary.execute("ALTER PUBLICATION q ADD TABLE shop.t")
        snapshot = executor.submit(export_snapshot, copier)
        wait_for_delayed_snapshot(node)
        node.execute("SELECT pg_create_logical_replication_slot('other', 'pgoutput')")
        {"rollback": writer.rollback, "cancellation": copier.connection.cancel,
         "failover": primary.kill}[event]()
        error = snapshot.exception(30)
        writer.close()
    if event == "cancellation":
        assert isinstance(error, psycopg2.errors.QueryCanceled)
        assert list_slots(node) == {"older", "other"}
    else:
        assert error is None and list_slots(node) == {"older", "other", "copy"}


@pytest.mark.parametrize("setup, action, writer_statement, sql_state", [
    ("SELECT pg_advisory_lock(1)", "EXPORT_SNAPSHOT", "SELECT pg_advisory_xact_lock(1)", "40P01"),
    ("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK shop.keyless IN ACCESS SHARE MODE",
     "USE_SNAPSHOT", "TRUNCATE shop.keyless", "40P01"),
    ("SET lock_timeout = '100ms'", "EXPORT_SNAPSHOT", "SELECT", "55P03")])
def test_wait_of_a_snapshot_has_the_limits_of_a_lock_wait(node, setup, action, writer_statement,
                                                          sql_state):
    node.execute(SCHEMA)
    node.execute("SELECT pg_create_logical_replication_slot('older', 'pgoutput')")
    with node.connect() as writer, ThreadPoolExecutor() as executor, open_cursor(node) as copier:
        writer.execute("BEGIN; INSERT INTO shop.t VALUES (1, 0)")
        node.execute("ALTER PUBLICATION q ADD TABLE shop.t")
        copier.execute(setup)
        write = executor.submit(writer.execute, writer_statement)
        creation = executor.submit(copier.execute,
                                   f"CREATE_REPLICATION_SLOT copy LOGICAL pgoutput {action}")
        try:
            assert creation.exception(10).pgcode == sql_state
        finally:
            copier.connection.cancel()
    assert write.exception() is None and list_slots(node) == {"older"}


@both_scopes
def test_local_snapshot_beside_a_subscriber_needs_the_primary(start_cluster, scope):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    standby.execute("SELECT pg_create_logical_replication_slot('activator', 'wal2json')")
    with connect_with_scope(standby, scope) as consumer:
        consumer.execute("SELECT pg_create_logical_replication_slot('older', 'pgoutput')")
    with open_cursor(standby) as copier:
        copier.execute("SET logical_slot_scope = 'local'")
        primary.kill()
        with pytest.raises(psycopg2.errors.SerializationFailure, match="no primary has responded"):
            export_snapshot(copier)
        copier.execute("CREATE_REPLICATION_SLOT copy LOGICAL pgoutput NOEXPORT_SNAPSHOT")


def test_slot_of_a_standby_is_older_than_a_write_on_a_primary_that_lags(start_cluster):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    primary.execute(f"{SCHEMA}; CREATE PUBLICATION p FOR TABLE shop.t")
    with standby.connect() as consumer:
        consumer.execute(CREATE_SLOT.format("activator"))
        with primary.connect(autocommit=False) as writer:
            with hold_injection_point(primary, "replay_before_slot"):
                consumer.execute(CREATE_SLOT.format("older"))
                writer.execute("INSERT INTO shop.t VALUES (1, 0)")
            primary.execute("ALTER PUBLICATION p DROP TABLE shop.t")
        cluster.wait_for_replay()
        assert bytes(message[0] for message in peek_changes(consumer, "older", OPTIONS)) == b"BRIC"


@pytest.mark.parametrize("scopes", itertools.permutations(["cluster", "local"]), ids="-".join)
def test_stream_does_not_depend_on_a_stream_of_the_other_scope(node, scopes):
    node.execute(f"{SCHEMA}; CREATE PUBLICATION p FOR TABLE shop.t")
    for scope in scopes:
        with connect_with_scope(node, scope) as connection:
            connection.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [scope])
    with (open_stream(node, scopes[0]) as first, open_stream(node, scopes[1]) as second,
          node.connect() as admin, node.connect() as writer):
        streams = dict(zip(scopes, [first, second]))
        for row_id in range(0, 60, 3):
            admin.execute("ALTER PUBLICATION p DROP TABLE shop.t")
            writer.execute(f"BEGIN; INSERT INTO shop.t VALUES ({row_id}, 0)")
            admin.execute("ALTER PUBLICATION p ADD TABLE shop.t")
            admin.execute(f"INSERT INTO shop.t VALUES ({row_id + 1}, 0)")
            writer.execute(f"INSERT INTO shop.t VALUES ({row_id + 2}, 0); COMMIT")
            assert {scope: [len(read_transaction(stream)) - 2 for _ in range(2)]
                    for scope, stream in streams.items()} == {"cluster": [1, 1], "local": [1, 1]}


def test_subscriber_that_adds_a_table_during_a_write_converges(node, postgres):
    node.execute(f"{SCHEMA}; INSERT INTO shop.keyless VALUES (101, 0, 0)")
    postgres.execute(f"{SCHEMA}; TRUNCATE shop.keyless")
    postgres.execute(f"""CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={node.port}
                         user=postgres password={node.password}' PUBLICATION q""")
    with node.connect(autocommit=False) as writer:
        writer.execute("""INSERT INTO shop.keyless VALUES (1, 1, 1);
                          UPDATE shop.keyless SET a = 5 WHERE id = 100;
                          DELETE FROM shop.keyless WHERE id = 101""")
        node.execute("ALTER PUBLICATION q ADD TABLE shop.keyless")
        postgres.execute("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
        wait_for_delayed_snapshot(node)
    wait_until(lambda: postgres.fetch_value("SELECT srsubstate = 'r' FROM pg_subscription_rel"))
    wait_until(lambda: postgres.execute("TABLE shop.keyless ORDER BY 1")
               == [(1, 1, 1), (100, 5, 0)])
    postgres.execute("DROP SUBSCRIPTION s")
