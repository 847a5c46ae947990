"""LISTEN and NOTIFY, on one node and across changes of primary."""

import contextlib
import select
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.gateway import start_gateway
from harness.system import wait_until
from tests.integration.slot_support import capture_sql_state, hold_injection_point
from tests.integration.sql_outcome import capture_outcome

STATEMENTS = """
    LISTEN a; LISTEN "B"; LISTEN a
    SELECT * FROM pg_listening_channels() ORDER BY 1
    NOTIFY a; NOTIFY a, 'x'; NOTIFY "B", 'x'; NOTIFY a, 'x'; NOTIFY b; SELECT pg_notify('a', NULL)
    BEGIN READ ONLY; NOTIFY a, 'read only'
    SELECT 1
    COMMIT
    BEGIN; NOTIFY a, 'rolled back'; UNLISTEN a; ROLLBACK
    BEGIN; SAVEPOINT s; NOTIFY a, 'again'; NOTIFY a, 'lost'; UNLISTEN a; ROLLBACK TO s
    NOTIFY a, 'again'; COMMIT
    NOTIFY a, 'failed'; SELECT 1 / 0
    NOTIFY c, 'early'; LISTEN c
    NOTIFY c, 'late'; UNLISTEN c
    DO 'BEGIN LISTEN d; NOTIFY d; BEGIN NOTIFY a; RAISE ''e''; EXCEPTION WHEN OTHERS THEN END; END'
    SELECT pg_notify('a', repeat('x', 7999))
    SELECT pg_notify('a', repeat('x', 8000))
    SELECT pg_notify(repeat('a', 64), '')
    SELECT pg_notify(NULL, '')
    NOTIFY a, 'kept'; UNLISTEN *; LISTEN a; LISTEN e; UNLISTEN e; NOTIFY e; NOTIFY d
    UNLISTEN a; LISTEN a; NOTIFY a, 'kept again'
    UNLISTEN *; NOTIFY a
    LISTEN a
    DISCARD ALL
    NOTIFY a; SELECT * FROM pg_listening_channels()""".strip().splitlines()


class Listener:
    def __init__(self, connection):
        self.connection = connection
        self.payloads = []
        connection.execute("LISTEN orders")
        connection.add_notify_handler(lambda notify: self.payloads.append(notify.payload))

    def wait_for_payloads(self, count):
        """Sends nothing to the server."""
        pgconn = self.connection.pgconn

        def has_payloads():
            while select.select([pgconn.socket], [], [], 0)[0]:
                pgconn.consume_input()
            while notify := pgconn.notifies():
                self.payloads.append(notify.extra.decode())
            return len(self.payloads) >= count

        wait_until(has_payloads)
        return self.payloads


def test_statements_match_postgresql(shared_node, postgres):
    def run_statements(server):
        events = []
        with server.connect() as session:
            session.add_notify_handler(lambda notify: events.append(
                (notify.channel, notify.payload, notify.pid == session.info.backend_pid)))
            for statement in STATEMENTS:
                events.append((statement, capture_outcome(session, statement)))
        return events

    assert run_statements(shared_node) == run_statements(postgres)


@pytest.mark.parametrize("has_slot", [False, True], ids=["lean", "rich"])
def test_every_node_delivers_in_commit_order(shared_cluster, has_slot):
    primary = shared_cluster.get_primary()
    with contextlib.ExitStack() as stack:
        session = stack.enter_context(primary.connect())
        if has_slot:
            session.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding', true)")
        session.execute("DROP TABLE IF EXISTS counter, bulk; CREATE TABLE bulk (body text);"
                        "CREATE TABLE counter AS SELECT 0 AS value")
        listeners = [Listener(stack.enter_context(node.connect())) for node in shared_cluster.nodes]

        def run_writer(_):
            with primary.connect() as writer:
                for _ in range(25):
                    writer.execute("UPDATE counter SET value = value + 1"
                                   " RETURNING pg_notify('orders', value::text)")

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(run_writer, range(4)))
        session.execute("""
            NOTIFY orders, '101';
            INSERT INTO bulk SELECT repeat(md5(i::text), 30) FROM generate_series(1, 12000) i;
            NOTIFY orders, '102'""")  # A large transaction.
        for listener in listeners:
            assert listener.wait_for_payloads(102) == [str(number) for number in range(1, 103)]
        assert capture_sql_state(shared_cluster.get_standbys()[0], "NOTIFY orders") == "25006"
        if has_slot:
            assert session.execute("""
                SELECT count(*) FROM pg_logical_slot_get_changes('s', NULL, NULL)
                WHERE data LIKE 'table public.counter: UPDATE%'""").fetchone() == (100,)


@pytest.mark.parametrize("is_direct", [False, True], ids=["gateway", "direct"])
def test_listener_moves_and_misses_nothing(shared_cluster, is_direct):
    first_primary = shared_cluster.get_primary()
    with (start_gateway(shared_cluster) as gateway, gateway.connect() as writer,
          (first_primary if is_direct else gateway).connect() as connection):
        listener = Listener(connection)
        expected = []

        def send_notification():
            expected.append(str(len(expected)))
            writer.execute("SELECT pg_notify('orders', %s)", [expected[-1]])

        for node in [*shared_cluster.get_standbys()[:2], first_primary]:
            # The open block keeps a notification in the queue of the node that the session leaves.
            connection.execute("BEGIN")
            send_notification()
            shared_cluster.switch_primary(node)
            send_notification()
            connection.execute("ROLLBACK")
            assert listener.wait_for_payloads(len(expected)) == expected
            assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)
            send_notification()
            assert listener.wait_for_payloads(len(expected)) == expected


def test_listener_that_moves_to_a_lagging_primary_repeats_nothing(cluster):
    with cluster.get_primary().connect() as connection, ThreadPoolExecutor(1) as executor:
        listener = Listener(connection)
        primary = cluster.get_standbys()[0]
        cluster.switch_primary(primary)
        with hold_injection_point(primary, "replay_before_publication"):
            future = executor.submit(primary.execute, "NOTIFY orders, 'first'")
            # The idle session is still on the former primary, and moves with its next request.
            assert listener.wait_for_payloads(1) == ["first"]
            connection.execute("SHOW application_name")
        future.result()
        primary.execute("NOTIFY orders, 'second'")
        assert listener.wait_for_payloads(2) == ["first", "second"]


def test_idle_listener_survives_a_killed_primary(cluster):
    with start_gateway(cluster) as gateway, gateway.connect() as connection:
        listener = Listener(connection)
        gateway.execute("NOTIFY orders, 'before'")
        listener.wait_for_payloads(1)
        connection.execute("SELECT")  # The gateway then has the resume point.
        cluster.get_primary().kill()
        gateway.execute("NOTIFY orders, 'after'")
        assert listener.wait_for_payloads(2) == ["before", "after"]


def test_listener_that_cannot_catch_up_after_a_move_is_ended(shared_cluster):
    with start_gateway(shared_cluster) as gateway, gateway.connect() as connection:
        Listener(connection)
        connection.execute("BEGIN")
        gateway.execute("SELECT pg_notify('orders', lpad(i::text, 7000))"
                        " FROM generate_series(1, 1000) i")
        shared_cluster.switch_primary(shared_cluster.get_standbys()[0])
        with pytest.raises(psycopg.OperationalError, match="missed a notification"):
            connection.execute("ROLLBACK")


def test_backlog_and_transaction_are_bounded(shared_node):
    send = "SELECT count(pg_notify('orders', lpad(i::text, 7000))) FROM generate_series(1, {}) i"
    assert capture_sql_state(shared_node, send.format(5000)) == "54000"
    with shared_node.connect() as connection:
        Listener(connection)
        connection.execute("BEGIN")
        shared_node.execute(send.format(4000))
        assert 0.4 < shared_node.fetch_value("SELECT pg_notification_queue_usage()") < 0.5
        shared_node.execute(send.format(4000))
        shared_node.execute(send.format(4000))
        assert shared_node.fetch_value("SELECT pg_notification_queue_usage()") == 0
        with pytest.raises(psycopg.OperationalError, match="missed a notification"):
            connection.execute("ROLLBACK")
