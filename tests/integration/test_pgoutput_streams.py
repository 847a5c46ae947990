"""pgoutput streams in situations where change capture systems have lost rows or retained WAL."""

import contextlib
import select

import psycopg2
import psycopg2.extras
import pytest

from harness.server import format_lsn, parse_lsn
from harness.system import wait_until
from tests.integration.node_support import suspend_statistics
from tests.integration.test_decoding import peek_changes

OPTIONS = "proto_version=1 publication_names=p"


@pytest.fixture
def publisher(node):
    node.execute("CREATE TABLE t (id int PRIMARY KEY, version int, document text)")
    node.execute("CREATE PUBLICATION p FOR TABLE t")
    create_slot(node, "s")
    return node


def create_slot(node, slot_name):
    node.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [slot_name])


@contextlib.contextmanager
def open_stream(node, slot_name="s", start_lsn=0, settings="", **options):
    wait_until(lambda: not node.fetch_value(
        "SELECT active FROM pg_replication_slots WHERE slot_name = %s", [slot_name]))
    with contextlib.closing(psycopg2.connect(
            node.dsn, options=settings,
            connection_factory=psycopg2.extras.LogicalReplicationConnection)) as session:
        cursor = session.cursor()
        cursor.start_replication(
            slot_name, start_lsn=start_lsn, status_interval=1,
            options={"proto_version": "1", "publication_names": "p", **options})
        yield cursor


def read_message(stream):
    def poll_message():
        if (message := stream.read_message()) is None:
            select.select([stream], [], [], 0.1)
        return message

    return wait_until(poll_message, "a replication message")


def read_transaction(stream):
    messages = [read_message(stream)]
    while not messages[-1].payload.startswith(b"C"):
        messages.append(read_message(stream))
    return [(message.data_start, message.payload) for message in messages
            if not message.payload.startswith(b"R")]


def test_update_delivers_an_unchanged_large_value(publisher):
    document = "0123456789abcdef" * 65536
    publisher.execute("INSERT INTO t VALUES (1, 1, %s)", [document])
    publisher.execute("UPDATE t SET version = 2")
    with open_stream(publisher) as stream:
        read_transaction(stream)
        _, (_, update), _ = read_transaction(stream)
    assert update.startswith(b"U") and update.endswith(document.encode())


def test_publication_of_idle_tables_retains_no_wal(publisher):
    # restart_lsn advances by at least 64 KiB, so it would stop before an analysis's record.
    suspend_statistics(publisher)
    with open_stream(publisher) as stream:
        publisher.execute("CREATE TABLE unpublished (id int)")
        publisher.execute("INSERT INTO unpublished SELECT generate_series(1, 10000)")
        end_lsn = parse_lsn(publisher.fetch_value("SELECT pg_current_wal_lsn()"))

        def is_wal_released():
            assert stream.read_message() is None
            restart_lsn = publisher.fetch_value("SELECT restart_lsn FROM pg_replication_slots")
            return parse_lsn(restart_lsn) >= end_lsn

        wait_until(is_wal_released, f"restart_lsn {format_lsn(end_lsn)}")


def test_reconnect_after_any_message_resends_the_unfinished_transaction(publisher):
    for first_id in 1, 3, 5:
        publisher.execute("INSERT INTO t VALUES (%s), (%s)", [first_id, first_id + 1])
    with open_stream(publisher) as stream:
        transactions = [read_transaction(stream) for _ in range(3)]

    for index, (lsn, _) in enumerate(transactions[0] + transactions[1]):
        slot_name = f"copy{index}"
        publisher.execute("SELECT pg_copy_logical_replication_slot('s', %s)", [slot_name])
        with open_stream(publisher, slot_name) as stream:
            while read_message(stream).data_start != lsn:
                pass
            stream.send_feedback(flush_lsn=lsn, force=True)
        expected = [messages for messages in transactions if messages[-1][0] > lsn]
        with open_stream(publisher, slot_name, lsn) as stream:
            assert [read_transaction(stream) for _ in expected] == expected


@pytest.mark.parametrize("statement, expected", [
    ("ALTER TABLE t ALTER version SET NOT NULL", b"YR"),
    ("ALTER TABLE t ALTER document SET DEFAULT 'x'", b"YR"),
    ("ALTER TYPE stage RENAME TO phase", b"YR"),
    ("ALTER TABLE t DROP CONSTRAINT t_pkey", b"YR"),
    ("CREATE TABLE other ()", b"")])
def test_relation_is_described_again_after_a_change(publisher, statement, expected):
    publisher.execute("CREATE TYPE stage AS ENUM ('new'); ALTER TABLE t ADD stage stage;"
                      "ALTER TABLE t REPLICA IDENTITY FULL")
    for step in "INSERT INTO t VALUES (1, 1)", statement, "INSERT INTO t VALUES (2, 1)":
        publisher.execute(step)
    messages = peek_changes(publisher, "s", OPTIONS)
    assert bytes(message[0] for message in messages) == b"BYRICB" + expected + b"IC"


@pytest.mark.parametrize("member, statements, expected", [
    ("TABLE t", ["ALTER PUBLICATION p DROP {}", "ALTER PUBLICATION p ADD {}"], b"R"),
    ("TABLE t", ["DROP PUBLICATION p", "CREATE PUBLICATION p FOR {}"], b"R"),
    ("TABLE t", ["CREATE TABLE other ()", "ALTER PUBLICATION p SET {}, other"], b""),
    ("TABLES IN SCHEMA public", ["ALTER PUBLICATION p DROP {}", "ALTER PUBLICATION p ADD {}"],
     b"R"),
    ("TABLES IN SCHEMA public", ["CREATE TABLE other ()"], b"")])
def test_republished_table_is_described_again(publisher, member, statements, expected):
    for statement in ("DROP PUBLICATION p; CREATE PUBLICATION p FOR {}", "INSERT INTO t VALUES (1)",
                      *statements, "INSERT INTO t VALUES (2)"):
        publisher.execute(statement.format(member))
    messages = peek_changes(publisher, "s", OPTIONS)
    assert bytes(message[0] for message in messages) == b"BRICB" + expected + b"IC"


@pytest.mark.parametrize("statements", [
    ["ALTER PUBLICATION p SET TABLE t WHERE (id > 0)"],
    ["ALTER PUBLICATION p SET TABLE t WHERE (id < 0)", "ALTER PUBLICATION p SET TABLE t"],
    ["ALTER PUBLICATION p SET TABLE t (id)", "ALTER PUBLICATION p SET TABLE t"],
    ["ALTER PUBLICATION p SET (publish = 'insert')"],
    ["ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t"],
    ["ALTER PUBLICATION p RENAME TO q", "ALTER PUBLICATION q RENAME TO p"]])
def test_table_is_described_again_after_its_selection_changed(publisher, statements):
    for statement in "INSERT INTO t VALUES (1)", *statements, "INSERT INTO t VALUES (2), (3)":
        publisher.execute(statement)
    assert bytes(message[0] for message in peek_changes(publisher, "s", OPTIONS)) == b"BRICBRIIC"


def test_shared_output_keeps_restart_lsn_at_the_last_transaction(publisher):
    publisher.execute("CREATE TABLE unpublished (id int)")
    create_slot(publisher, "other")
    with open_stream(publisher) as first, open_stream(publisher, "other") as second:
        publisher.execute("INSERT INTO t VALUES (1)")
        [commit_lsn] = {read_transaction(stream)[-1][0] for stream in (first, second)}
        for row_id in range(20):
            publisher.execute("INSERT INTO unpublished VALUES (%s)", [row_id])
        end_lsn = publisher.fetch_value("SELECT pg_current_wal_lsn()")

        def confirm_end_lsn():
            for stream in first, second:
                stream.read_message()
                stream.send_feedback(flush_lsn=parse_lsn(end_lsn), force=True)
            return publisher.fetch_value("SELECT min(confirmed_flush_lsn) >= %s FROM"
                                         " pg_replication_slots", [end_lsn])

        wait_until(confirm_end_lsn, "the confirmations")
        restart_lsn = publisher.fetch_value("SELECT max(restart_lsn) FROM pg_replication_slots")
    assert parse_lsn(restart_lsn) <= commit_lsn


def test_termination_of_a_slow_consumer_ends_the_stream_between_transactions(publisher):
    # The transaction exceeds the socket buffers, so the termination finds the server inside it.
    publisher.execute("INSERT INTO t SELECT generate_series(1, 200), 1, repeat('x', 100000)")
    with open_stream(publisher) as stream:
        message_types = [read_message(stream).payload[:1]]
        publisher.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")
        wait_until(lambda: not publisher.fetch_value("SELECT active FROM pg_replication_slots"))

        def consume_message(message):
            message_types.append(message.payload[:1])
            stream.send_feedback(force=True)

        with pytest.raises(psycopg2.DatabaseError, match="administrator command"):
            stream.consume_stream(consume_message)
    assert b"".join(message_types) == b"BR" + b"I" * 200 + b"C"


def test_concurrent_streams_equal_separately_decoded_ones(node):
    """The streams of one event loop share decoded output, whenever each of them started."""
    node.restart({"worker_threads": 1})
    node.execute("""
        CREATE TABLE t (id int, time timestamptz DEFAULT now(), ratio float8 DEFAULT 1 / 3.0);
        CREATE TABLE rare (id int);
        CREATE PUBLICATION p FOR ALL TABLES;
        CREATE PUBLICATION even FOR TABLE t WHERE (mod(id, 2) = 0)""")
    formats = [("", {}), ("", {"binary": "true"}), ("", {"publication_names": "even"}),
               ("-c TimeZone=Asia/Tokyo", {}), ("-c extra_float_digits=-5", {})] * 3
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(node.connect())
        streams = []
        for index, (settings, options) in enumerate(formats):
            for slot_name in f"live{index}", f"reference{index}":
                create_slot(writer, slot_name)
            streams.append(stack.enter_context(
                open_stream(node, f"live{index}", settings=settings, **options)))
            for row_id, table in enumerate(["t", "t", "t", "t", "rare", "rare"]):
                writer.execute(f"INSERT INTO {table} (id) VALUES ({row_id})")
            if index % 6 == 0:
                writer.execute(f"INSERT INTO t VALUES (8); ALTER TABLE t ADD column{index} int")
                writer.execute("INSERT INTO t VALUES (8); INSERT INTO rare VALUES (8)")
                writer.execute("INSERT INTO t (id) SELECT generate_series(1, 2000)")
        for index, (settings, options) in enumerate(formats):
            arguments = {"proto_version": "1", "publication_names": "p", **options}
            with node.connect(options=settings) as session:
                expected = [data for (data,) in session.execute(
                    "SELECT data FROM pg_logical_slot_peek_binary_changes("
                    "%s, NULL, NULL, VARIADIC %s::text[])",
                    [f"reference{index}", [text for item in arguments.items() for text in item]])]
            assert [read_message(streams[index]).payload for _ in expected] == expected
