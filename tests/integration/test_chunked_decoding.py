"""Slots and consumers beside transactions that enter the WAL as chunks."""

import contextlib
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

from harness.server import format_lsn, parse_lsn
from harness.system import wait_until
from tests.integration.slot_support import (CREATE_SLOT, SUCCESS, USE_FULL_COUNTS, both_scopes,
                                            capture_sql_state, connect_with_scope, create_slot,
                                            get_slot_column, hold_injection_point, open_cursor,
                                            open_stream)

SETTINGS = {"transaction_spill_threshold": "1kB"}
WRITER_COUNT = 800 if USE_FULL_COUNTS else 20
ROW_COUNT = 30  # Of a transaction with several chunks.
LARGE_ROW_COUNT = 400  # With LARGE_ROW_SIZE, exceeds two WAL segments and the socket buffers.
LARGE_ROW_SIZE = 100_000
CREATE_TABLE = "CREATE TABLE items (batch int, id int, body text, PRIMARY KEY (batch, id))"
PGOUTPUT_OPTIONS = ["proto_version", "1", "publication_names", "p"]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    cluster.get_primary().execute(CREATE_TABLE)
    yield cluster
    cluster.verify_wal()


@pytest.fixture
def node(start_cluster):
    node = start_cluster(1, {**SETTINGS, "memory_budget": "64MB"}).nodes[0]
    node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION p FOR TABLE items")
    return node


def format_insert(batch, row_count=ROW_COUNT, row_size=100):
    return (f"INSERT INTO items SELECT {batch}, id, repeat('x', {row_size})"
            f" FROM generate_series(1, {row_count}) AS id")


def read_changes(node, name="orders", options=(), function="peek"):
    return node.execute(f"SELECT lsn, data FROM pg_logical_slot_{function}_binary_changes"
                        "(%s, NULL, NULL, VARIADIC %s::text[])", [name, list(options)])


def list_batches(changes):
    """Returns the batch of each transaction, and checks that it has all of its rows."""
    *transactions, rest = b"\n".join(data for _, data in changes).split(b"COMMIT")
    assert b"BEGIN" not in rest
    batches = []
    for transaction in transactions:
        rows = [(int(batch), int(row_id)) for batch, row_id in
                re.findall(rb"batch\[integer\]:(\d+) id\[integer\]:(\d+)", transaction)]
        batches.append(rows[0][0])
        assert rows in ([(batches[-1], 0)],
                        [(batches[-1], index + 1) for index in range(ROW_COUNT)])
    return batches


@contextlib.contextmanager
def hold_commits(node, statements, point="chunked_commit_before_commit"):
    """Yields the futures of the SQLSTATEs, once each statement has chunks in the WAL."""
    with (ThreadPoolExecutor(len(statements)) as executor,
          hold_injection_point(node, point) as wait_for_hits):
        futures = [executor.submit(capture_sql_state, node, statement) for statement in statements]
        wait_for_hits(len(statements))
        yield futures


def fill_segment(node):
    node.execute("SELECT pg_logical_emit_message(false, 'filler', repeat('x', 17000000))")


def remove_unneeded_wal(nodes):
    for node in nodes * 2:
        node.execute("CHECKPOINT")


@both_scopes
def test_lean_chunks_delay_only_the_creation_and_are_in_its_snapshot(cluster, scope):
    primary = cluster.get_primary()
    lean_count = WRITER_COUNT // 2
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(WRITER_COUNT) as executor:
        cursor = stack.enter_context(open_cursor(primary, options=f"-c logical_slot_scope={scope}"))
        sessions = {batch: stack.enter_context(primary.connect(autocommit=False))
                    for batch in range(lean_count, WRITER_COUNT)}
        for batch, session in sessions.items():
            session.execute(format_insert(batch))
        with hold_commits(primary, [format_insert(batch) for batch in range(lean_count)],
                          "chunked_commit_after_chunk") as futures:
            with hold_injection_point(primary, "creation_after_request") as wait_for_hits:
                creation = executor.submit(
                    cursor.execute, "CREATE_REPLICATION_SLOT orders LOGICAL test_decoding")
                wait_for_hits()
            for row_id in range(3):
                primary.execute(f"INSERT INTO items VALUES (-1, {row_id})")
            assert not creation.done() and primary.get_wal_level() == "replica"
        assert {future.result() for future in futures} == {SUCCESS}
        creation.result()
        list(executor.map(lambda session: session.commit(), sessions.values()))
        reader = stack.enter_context(primary.connect())
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute(f"SET TRANSACTION SNAPSHOT '{cursor.fetchone()[2]}'")
        assert (reader.execute("SELECT count(*), max(batch) FROM items WHERE batch >= 0").fetchone()
                == (lean_count * ROW_COUNT, lean_count - 1))
    assert sorted(list_batches(read_changes(primary))) == list(sessions)


def test_creation_that_waits_for_lean_chunks_can_be_cancelled(node):
    with hold_commits(node, [format_insert(1)]), connect_with_scope(node, "cluster") as session:
        session.execute("SET statement_timeout = 100")
        assert capture_sql_state(session, CREATE_SLOT, ["orders"]) == "57014"
    create_slot(node, "orders")
    assert read_changes(node) == []


@both_scopes
def test_slot_keeps_the_chunks_before_its_position(cluster, scope):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    create_slot(primary, "first")
    with hold_commits(primary, [format_insert(1)]):
        primary.execute("SELECT pg_drop_replication_slot('first')")
        cluster.wait_for_wal_level("replica")
        primary.execute("INSERT INTO items VALUES (2, 0)")
        create_slot(primary, "second")
        fill_segment(primary)
        cluster.wait_for_replay()
        create_slot(standby, "orders", scope)
        primary.execute("INSERT INTO items VALUES (3, 0)")
        primary.execute("SELECT pg_replication_slot_advance('second', pg_current_wal_lsn())")
        cluster.wait_for_replay()
        remove_unneeded_wal(cluster.nodes)
        standby.kill()
        standby.start()
        assert list_batches(read_changes(standby, function="get")) == [3]
    cluster.wait_for_replay()
    remove_unneeded_wal(cluster.nodes)
    cluster.kill()
    cluster.start()
    changes = read_changes(standby)
    assert list_batches(changes) == [1]
    lsns = [parse_lsn(lsn) for lsn, _ in changes]
    assert lsns == sorted(set(lsns))
    for node in cluster.nodes:
        assert read_changes(node, "second") == changes


def test_node_that_is_reseeded_inside_a_transaction_has_its_chunks(cluster):
    primary, standby = cluster.get_primary(), cluster.get_cascading_standby()
    create_slot(primary, "first")
    fill_segment(primary)
    with hold_commits(primary, [format_insert(1)]):
        fill_segment(primary)
        primary.execute("SELECT pg_drop_replication_slot('first')")
        primary.execute("INSERT INTO items VALUES (2, 0)")
        cluster.wait_for_replay()
        remove_unneeded_wal(cluster.nodes)
        standby.kill()
        shutil.rmtree(standby.directory)
        standby.start()
        create_slot(standby, "orders")
    cluster.wait_for_replay()
    assert list_batches(read_changes(standby)) == [1]
    assert "installed the seed" in standby.read_log()


def test_failover_aborts_the_open_transaction_and_releases_its_chunks(cluster):
    primary = cluster.get_primary()
    create_slot(primary, "orders")
    primary.execute(format_insert(1))
    with hold_commits(primary, [format_insert(2)]):
        primary.execute("INSERT INTO items VALUES (3, 0)")
        primary.kill()
    primary = cluster.get_primary()
    primary.execute(format_insert(4))
    assert list_batches(read_changes(primary, function="get")) == [1, 3, 4]
    assert get_slot_column(primary, "orders", "restart_lsn = confirmed_flush_lsn")


def test_stream_that_confirms_past_open_chunks_resumes_with_them(node):
    create_slot(node, "orders")
    with hold_commits(node, [format_insert(1)]), open_stream(node) as stream:
        node.execute("INSERT INTO items VALUES (2, 0)")
        *_, commit = (wait_until(stream.read_message, "a message") for _ in range(3))
        stream.send_feedback(flush_lsn=commit.data_start, force=True)
        wait_until(lambda: get_slot_column(
            node, "orders", f"confirmed_flush_lsn >= '{format_lsn(commit.data_start)}'"))
    wait_until(lambda: not get_slot_column(node, "orders", "active"))
    assert list_batches(read_changes(node)) == [1]


@pytest.mark.parametrize("statement", ["INSERT INTO items VALUES (2, 0)", format_insert(2)])
def test_upto_lsn_inside_a_transaction_does_not_consume_it(node, statement):
    create_slot(node, "orders")
    node.execute("INSERT INTO items VALUES (1, 0)")
    node.execute(statement)
    *_, (last_change_lsn, _), (commit_lsn, _) = read_changes(node)
    query = "SELECT lsn, data FROM pg_logical_slot_get_binary_changes('orders', %s, NULL)"
    assert list_batches(node.execute(query, [last_change_lsn])) == [1]
    assert list_batches(node.execute(query, [format_lsn(parse_lsn(commit_lsn) - 1)])) == []
    assert list_batches(node.execute(query, [commit_lsn])) == [2]


def test_confirmation_that_directly_follows_a_large_last_message_is_kept(node):
    node.execute("SELECT pg_create_logical_replication_slot('orders', 'wal2json')")
    node.execute(format_insert(1, 2, LARGE_ROW_SIZE))
    with open_cursor(node) as stream:
        with hold_injection_point(node, "stream_after_flush"):
            stream.start_replication("orders", status_interval=3600)
            commit_lsn = wait_until(stream.read_message, "the transaction").data_start
            stream.send_feedback(flush_lsn=commit_lsn, force=True)
        wait_until(lambda: get_slot_column(
            node, "orders", f"confirmed_flush_lsn >= '{format_lsn(commit_lsn)}'"))


def test_every_plugin_returns_a_transaction_that_exceeds_work_memory(node):
    for plugin in "pgoutput", "test_decoding", "wal2json":
        node.execute("SELECT pg_create_logical_replication_slot(%s, %s)", [plugin, plugin])
    node.execute(format_insert(1, LARGE_ROW_COUNT, LARGE_ROW_SIZE))
    query = ("SELECT count(*) FROM pg_logical_slot_peek_binary_changes"
             "(%s, NULL, 1, VARIADIC %s::text[])")
    assert capture_sql_state(node, query, ["wal2json", []]) == "54000"
    for plugin, options in [("test_decoding", []), ("wal2json", ["format-version", "2"]),
                            ("wal2json", ["write-in-chunks", "on"])]:
        assert node.fetch_value(query, [plugin, options]) == LARGE_ROW_COUNT + 2
    assert node.fetch_value(query, ["pgoutput", PGOUTPUT_OPTIONS]) == LARGE_ROW_COUNT + 3


@pytest.mark.parametrize("row_filter, row_id, cause", [
    ("10 / id > 0", 0, "22012"), ("repeat('x', id) <> ''", 60000000, "53200")])
def test_row_filter_error_in_the_last_chunk_sends_no_message(node, row_filter, row_id, cause):
    node.execute("SELECT pg_create_logical_replication_slot('orders', 'pgoutput')")
    node.execute(f"{format_insert(1, 5000)}; ALTER PUBLICATION p SET TABLE items"
                 f" WHERE ({row_filter}); INSERT INTO items VALUES (1, {row_id})")
    with (open_cursor(node) as stream,
          pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match=f"SQLSTATE {cause}")):
        stream.start_replication("orders", options={"proto_version": "1", "publication_names": "p"})
        wait_until(stream.read_message, "the error")


def test_slow_consumer_keeps_its_wal_after_an_invalidation(node):
    node.restart({"max_slot_wal_keep_size": "48MB"})
    create_slot(node, "orders")
    node.execute(format_insert(1, LARGE_ROW_COUNT, LARGE_ROW_SIZE))
    with open_stream(node) as stream:
        keywords = [wait_until(stream.read_message, "a message").payload.split()[0]]
        fill_segment(node)
        wait_until(lambda: get_slot_column(node, "orders", "invalidation_reason"))
        # A quarter of the transaction takes longer than the 30 s that a stalled consumer gets.
        for _ in range(32):
            keywords += [wait_until(stream.read_message, "a message").payload.split()[0]
                         for _ in range(LARGE_ROW_COUNT // 128)]
            time.sleep(1)
        remove_unneeded_wal([node])
        with pytest.raises(psycopg2.Error, match="can no longer access"):
            stream.consume_stream(lambda message: keywords.append(message.payload.split()[0]))
    assert keywords == ["BEGIN", *["table"] * LARGE_ROW_COUNT, "COMMIT"]


def test_consumer_finishes_its_transaction_after_an_invalidation(node):
    node.restart({"max_slot_wal_keep_size": "48MB"})
    create_slot(node, "orders")
    node.execute(format_insert(1, LARGE_ROW_COUNT, LARGE_ROW_SIZE))
    with open_stream(node) as stream:
        keywords = [wait_until(stream.read_message, "a message").payload.split()[0]]
        fill_segment(node)
        wait_until(lambda: get_slot_column(node, "orders", "invalidation_reason"))
        remove_unneeded_wal([node])
        with pytest.raises(psycopg2.Error, match="can no longer access"):
            stream.consume_stream(lambda message: keywords.append(message.payload.split()[0]))
    assert keywords == ["BEGIN", *["table"] * LARGE_ROW_COUNT, "COMMIT"]


def test_keepalive_inside_a_transaction_confirms_nothing_of_it(node):
    create_slot(node, "orders")
    node.execute(format_insert(1, LARGE_ROW_COUNT, LARGE_ROW_SIZE))
    with contextlib.closing(node.connect(replication="database")) as connection:
        connection.pgconn.exec_(b"START_REPLICATION SLOT orders LOGICAL 0/0")

        def read_message():
            return bytes(connection.pgconn.get_copy_data(0)[1])

        while not read_message().startswith(b"w"):
            pass
        # A status update that confirms the highest LSN and requests a reply.
        connection.pgconn.put_copy_data(b"r" + b"\xff" * 24 + bytes(8) + b"\x01")
        connection.pgconn.flush()
        while not (message := read_message()).startswith(b"k"):
            assert b"COMMIT" not in message
    wait_until(lambda: not get_slot_column(node, "orders", "active"))
    commit_lsn = node.fetch_value("SELECT lsn FROM pg_logical_slot_peek_changes"
                                  "('orders', NULL, NULL) WHERE left(data, 6) = 'COMMIT'")
    assert int.from_bytes(message[1:9], "big") < parse_lsn(commit_lsn)


def test_keepalive_inside_a_transaction_confirms_no_earlier_transaction(node):
    """psycopg2 confirms a keepalive if the application has confirmed the last message's LSN."""
    def read_until(keyword):
        while not (message := wait_until(stream.read_message)).payload.startswith(keyword):
            pass
        return message.data_start

    create_slot(node, "orders")
    with hold_commits(node, [format_insert(1, LARGE_ROW_COUNT, LARGE_ROW_SIZE)]):
        for batch in 2, 3:
            node.execute(f"INSERT INTO items VALUES ({batch}, 1)")
    with open_stream(node) as stream:
        confirmed_lsn = read_until("COMMIT")
        read_until("COMMIT")
        read_until("table")
        stream.send_feedback(flush_lsn=confirmed_lsn, reply=True)
        read_until("COMMIT")
        stream.send_feedback(write_lsn=1, force=True)
        wait_until(lambda: node.execute("SELECT FROM pg_stat_replication WHERE write_lsn = '0/1'"))
    wait_until(lambda: not get_slot_column(node, "orders", "active"))
    assert parse_lsn(get_slot_column(node, "orders", "confirmed_flush_lsn")) == confirmed_lsn
