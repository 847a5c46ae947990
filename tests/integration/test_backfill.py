"""Backfill slots and walshift_resync_table, one rule at a time."""

import contextlib
import copy
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import psycopg2.errors
import pytest

from harness.server import format_lsn
from harness.system import wait_until
from tests.integration.slot_support import (
    SUCCESS, capture_sql_state, connect_with_scope, create_slot, hold_injection_point,
    open_cursor)
from tests.integration.strict_consumer import BACKFILL_XID, FORMATS, StrictConsumer

RESYNC = "SELECT walshift_resync_table('feed', %s)"
WIDE_VALUE = "(SELECT string_agg(md5({} || ':' || n), '') FROM generate_series(1, 100) n)"
all_formats = pytest.mark.parametrize("output_format", FORMATS)


@pytest.fixture
def node(shared_node):
    """A node with chunks of 8 rows, of which a poll returns 3."""
    shared_node.execute("""
        SELECT injection_points_attach('backfill_small_chunks', 'hold');
        CREATE TABLE items (id int PRIMARY KEY, amount int, body text);
        INSERT INTO items SELECT n, n FROM generate_series(1, 100) n;
        CREATE PUBLICATION published FOR TABLE items""")
    yield shared_node
    wait_until(lambda: not shared_node.execute("SELECT 1 FROM pg_replication_slots WHERE active"),
               "the release of the slots")
    shared_node.execute("""
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots;
        DROP PUBLICATION IF EXISTS published, second;
        DROP TABLE IF EXISTS items, parts, notes, keyless CASCADE""")


def get_progress(node, slot_name="feed"):
    [row] = node.execute("SELECT backfill_state, backfill_remaining_tables FROM walshift_slots "
                         "WHERE slot_name = %s", [slot_name])
    return row


def start_copy(node, output_format="pgoutput"):
    """Returns a consumer that has the first 24 items."""
    consumer = StrictConsumer("feed", output_format).create_slot(node)
    consumer.poll(node)
    assert len(consumer.list_events("I")) == 24
    return consumer


def list_truncated_tables(consumer):
    return sorted(event.table for event in consumer.list_events("T"))


@all_formats
def test_existing_rows_arrive_between_changes(node, output_format):
    node.execute(f"""
        UPDATE items SET body = {WIDE_VALUE.format("id")} WHERE id % 10 = 0;
        CREATE TABLE keyless (amount int);
        ALTER TABLE keyless REPLICA IDENTITY FULL;
        INSERT INTO keyless SELECT n / 2 FROM generate_series(1, 40) n;
        ALTER PUBLICATION published ADD TABLE keyless""")
    consumer = StrictConsumer("feed", output_format).create_slot(node)
    assert get_progress(node) == ("running", None)
    node.execute("DELETE FROM items WHERE id = 100")
    consumer.poll(node)
    assert get_progress(node) == ("running", 2)
    node.execute("""
        UPDATE items SET amount = -amount;
        UPDATE items SET id = 200 WHERE id = 10;
        UPDATE items SET id = -1 WHERE id = 90;
        UPDATE items SET id = -2 WHERE id = 2;
        UPDATE items SET id = 300 WHERE id = 80;
        DELETE FROM items WHERE id IN (24, 25);
        UPDATE keyless SET amount = 0 WHERE amount < 5""")
    while consumer.poll(node) and get_progress(node)[0] == "running":
        node.execute("UPDATE keyless SET amount = amount + 1")
    consumer.drain(node)
    consumer.check_tables(node, "items", "keyless")
    assert get_progress(node) == ("done", 0)
    assert not consumer.list_events("T")


def check_chunk_lsns(consumer):
    previous_lsn = 0
    for end_lsn, (begin, *rows, _) in consumer.transactions.items():
        lsns = [lsn for lsn, _ in rows]
        assert begin[1].row == BACKFILL_XID
        assert lsns == sorted(set(lsns)) and previous_lsn < lsns[0] and lsns[-1] + 2 < end_lsn
        previous_lsn = end_lsn


def test_rows_of_a_chunk_have_distinct_lsns(node):
    check_chunk_lsns(start_copy(node))


@pytest.mark.parametrize("method", ["get", "advance", "start_lsn"])
def test_chunk_ends_early_if_its_range_outgrows_its_lsns(node, method):
    """The position after that chunk is the same whether the chunk is sent or skipped."""
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node)
    node.execute("UPDATE items SET id = id * 10000")
    consumer.poll(node)
    with ThreadPoolExecutor() as executor:
        with hold_injection_point(node, "backfill_before_request") as wait_for_request:
            poll = executor.submit(consumer.poll, node, "get" if method == "get" else "peek")
            wait_for_request()
            node.execute("INSERT INTO items SELECT generate_series(250001, 251200)")
        poll.result()
    assert len(consumer.list_events("I")) == 24 + 8 + 1024
    if method == "advance":
        node.execute("SELECT pg_replication_slot_advance('feed', %s)",
                     [format_lsn(consumer.applied_lsn)])
    consumer.stream(node, lambda: len(consumer.list_events("I")) >= 1300, consumer.applied_lsn)
    check_chunk_lsns(consumer)
    consumer.check_tables(node, "items")


@pytest.mark.parametrize("statement", [
    "UPDATE items SET amount = 0, body = NULL; UPDATE items SET amount = 1",
    "DELETE FROM items WHERE id % 2 = 0; INSERT INTO items VALUES (2, 0), (0, 0)",
    "UPDATE items SET id = -id; UPDATE items SET id = 1 - id",
    "INSERT INTO items VALUES (0, 0); UPDATE items SET amount = 1 WHERE id = 0",
    "UPDATE items SET amount = 0; TRUNCATE items; INSERT INTO items VALUES (1, 5)",
    "ALTER TABLE items ALTER amount TYPE bigint USING amount * 100",
    "ALTER TABLE items DROP body, ADD added int; UPDATE items SET added = 1",
    "DROP TABLE items"])
def test_unconfirmed_chunks_are_repeated_exactly(node, statement):
    node.execute(f"UPDATE items SET body = {WIDE_VALUE.format('id')} WHERE id % 4 = 0")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node)
    consumer.poll(node, "peek")
    node.execute(statement)
    consumer.drain(node)
    assert consumer.repeated_chunk_count == 3
    if statement != "DROP TABLE items":
        consumer.check_tables(node, "items")


@pytest.mark.parametrize("is_truncated", [False, True])
def test_chunks_are_repeated_after_a_large_transaction_and_a_crash(start_cluster, is_truncated):
    """The earlier versions spill, and the dropped storage has an overlay."""
    node = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes[0]
    node.execute("CREATE TABLE items (id int PRIMARY KEY, amount int);"
                 "INSERT INTO items SELECT n, n FROM generate_series(1, 5000) n")
    consumer = StrictConsumer("feed").create_slot(node)
    with hold_injection_point(node, "overlay_before_drain"):
        node.execute("UPDATE items SET amount = amount + 1")
        consumer.poll(node, "peek")
        node.execute("UPDATE items SET amount = -id WHERE id > 500; UPDATE items SET id = -id "
                     "WHERE id % 3 = 0")
        node.execute("TRUNCATE items" if is_truncated else "UPDATE items SET amount = 0")
        consumer.poll(node, "peek")
    node.execute("CHECKPOINT")
    node.kill()
    node.start()
    consumer.drain(node)
    assert consumer.repeated_chunk_count == 2
    consumer.check_tables(node, "items")


def test_dropped_table_frees_its_space_once_its_chunks_are_confirmed(start_cluster):
    def measure_store():
        node.execute("CHECKPOINT")
        while True:
            with contextlib.suppress(FileNotFoundError):  # A compaction has replaced a file.
                return sum(path.stat().st_size for path in (node.directory / "store").glob("*.sst"))

    node = start_cluster(1).nodes[0]
    node.execute("CREATE TABLE items (id int PRIMARY KEY, body text); INSERT INTO items SELECT n,"
                 "(SELECT string_agg(md5(n || ':' || k), '') FROM generate_series(1, 50) k) "
                 "FROM generate_series(1, 20000) n")
    consumer = StrictConsumer("feed").create_slot(node)
    consumer.poll(node, "peek")
    node.execute("DROP TABLE items")
    assert measure_store() > 10_000_000
    consumer.drain(node)
    assert consumer.repeated_chunk_count == 3
    wait_until(lambda: measure_store() < 1_000_000, "the erasure of the rows")


@pytest.mark.parametrize("statement, query, is_restarted", [
    ("ALTER TABLE items ALTER amount TYPE bigint USING amount * 100", "TABLE items", True),
    ("ALTER PUBLICATION published SET TABLE items WHERE (id > 10)",
     "SELECT * FROM items WHERE id > 10", True),
    ("ALTER PUBLICATION published SET TABLE items (id)", "SELECT id, NULL amount FROM items", True),
    ("ALTER PUBLICATION published DROP TABLE items; DELETE FROM items WHERE id < 5;"
     "ALTER PUBLICATION published ADD TABLE items", "TABLE items", True),
    ("ALTER PUBLICATION published SET (publish = 'insert'); DELETE FROM items WHERE id < 5;"
     "ALTER PUBLICATION published SET (publish = 'update, delete')", "TABLE items", True),
    ("ALTER TABLE items ADD added int, DROP body", "TABLE items", False),
    ("CREATE INDEX ON items (amount); ALTER PUBLICATION published SET (publish = 'update')",
     "TABLE items", False)])
@pytest.mark.parametrize("is_complete", [False, True])
def test_schema_change_restarts_the_copy(node, statement, query, is_restarted, is_complete):
    consumer = start_copy(node)
    if is_complete:
        consumer.drain(node)
    node.execute(f"{statement}; UPDATE items SET amount = amount + 1")
    consumer.drain(node)
    consumer.check_tables(node, ("items", query))
    assert list_truncated_tables(consumer) == ["items"] * is_restarted


@all_formats
@pytest.mark.parametrize("is_complete", [False, True])
def test_default_of_an_added_column_is_sent_as_updates(node, output_format, is_complete):
    consumer = start_copy(node, output_format)
    if is_complete:
        consumer.drain(node)
    node.execute("ALTER TABLE items ADD constant int DEFAULT 7")
    consumer.poll(node)
    node.execute("""
        ALTER TABLE items ADD stable int DEFAULT extract(epoch FROM now()) % 1000;
        UPDATE items SET id = id + 1000 WHERE id IN (1, 23, 50);
        DELETE FROM items WHERE id IN (2, 22, 51)""")
    consumer.drain(node)
    consumer.check_tables(node, "items")
    assert not consumer.list_events("T") and get_progress(node) == ("done", 0)


@pytest.mark.parametrize("statement, query, is_restarted", [
    ("ALTER TABLE items REPLICA IDENTITY FULL, ADD added int DEFAULT 7", "TABLE items", True),
    ("ALTER TABLE items ADD added int DEFAULT 7; ALTER TABLE items REPLICA IDENTITY NOTHING",
     "TABLE items", True),
    ("ALTER PUBLICATION published SET TABLE items (id, amount, body);"
     "ALTER TABLE items ADD added int DEFAULT 7", "SELECT id, NULL added FROM items", False)])
def test_added_column_without_updates(node, statement, query, is_restarted):
    consumer = start_copy(node)
    node.execute(statement)
    consumer.drain(node)
    consumer.check_tables(node, ("items", query))
    assert list_truncated_tables(consumer) == ["items"] * is_restarted
    assert not consumer.list_events("U")


def test_action_that_another_row_filter_had_restarts_the_copy(node):
    node.execute("""ALTER PUBLICATION published SET TABLE items WHERE (id < 10);
                    CREATE PUBLICATION second FOR TABLE items WITH (publish = 'insert')""")
    consumer = StrictConsumer("feed", "pgoutput", {"publication_names": "published,second"})
    consumer.create_slot(node).drain(node)
    node.execute("DELETE FROM items WHERE id = 50")
    node.execute("ALTER PUBLICATION second SET (publish = 'insert, delete')")
    consumer.drain(node)
    consumer.check_tables(node, "items")


@all_formats
def test_truncate_ends_the_copy(node, output_format):
    consumer = start_copy(node, output_format)
    node.execute("TRUNCATE items; INSERT INTO items VALUES (1, 1), (99, 99)")
    consumer.poll(node)
    assert get_progress(node) == ("done", 0)
    consumer.check_tables(node, "items")
    assert list_truncated_tables(consumer) == ["items"]


def test_table_that_joins_is_copied_with_the_rows_of_an_open_writer(node):
    node.execute("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)")
    consumer = start_copy(node)
    with node.connect(autocommit=False) as writer:
        writer.execute("INSERT INTO notes VALUES (2)")
        node.execute("ALTER PUBLICATION published ADD TABLE notes")
        consumer.drain(node)
    consumer.drain(node)
    consumer.check_tables(node, "items", "notes")
    assert not consumer.list_events("T")


@all_formats
def test_tables_that_are_created_and_rewritten(node, output_format):
    node.execute("DROP PUBLICATION published; CREATE PUBLICATION published FOR ALL TABLES")
    consumer = start_copy(node, output_format)
    for statement in [
            "CREATE TABLE notes AS SELECT id, amount FROM items",
            "ALTER TABLE notes ADD PRIMARY KEY (id); DELETE FROM notes WHERE id < 50",
            "CREATE TABLE parts (id int PRIMARY KEY); INSERT INTO parts VALUES (1), (2);"
            "ALTER TABLE parts ADD amount serial; UPDATE parts SET amount = 7 WHERE id = 1",
            "CREATE SCHEMA other; CREATE TABLE other.extra (id int PRIMARY KEY);"
            "CREATE VIEW other.listed AS TABLE items",
            "DROP SCHEMA other CASCADE"]:
        node.execute(statement)
        consumer.poll(node)
    consumer.drain(node)
    consumer.check_tables(node, "items", "notes", "parts")
    assert list_truncated_tables(consumer) == ["notes", "parts"]


@all_formats
@pytest.mark.parametrize("has_backfill", [False, True])
def test_resync_truncates_and_copies_the_referencing_tables(node, output_format, has_backfill):
    node.execute("""
        CREATE TABLE parts (id int PRIMARY KEY, item_id int REFERENCES items);
        CREATE TABLE notes (id int PRIMARY KEY);
        INSERT INTO parts SELECT id, id FROM items;
        ALTER PUBLICATION published ADD TABLE parts, notes;
        ALTER PUBLICATION published SET (publish = 'update')""")
    consumer = StrictConsumer("feed", output_format).create_slot(node, has_backfill)
    consumer.drain(node)
    assert get_progress(node)[0] == ("done" if has_backfill else None)
    node.execute(RESYNC, ["items"])
    assert get_progress(node)[0] == "running"
    for _ in range(3):
        node.execute("UPDATE items SET amount = amount + 1")
        consumer.poll(node)
    consumer.drain(node)
    consumer.check_tables(node, "items", "parts")
    assert list_truncated_tables(consumer) == ["items", "parts"]
    assert get_progress(node) == ("done", 0)


def test_resync_of_an_unpublished_table_sends_nothing(node):
    node.execute("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node, has_backfill=False)
    node.execute(RESYNC, ["notes"])
    assert consumer.poll(node) == 0
    assert get_progress(node) == ("done", 0)


def test_peek_with_other_tables_keeps_the_chunks_of_a_resync_small(node):
    node.execute("CREATE PUBLICATION second")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node, has_backfill=False)
    node.execute(RESYNC, ["items"])
    observer = StrictConsumer("feed", "pgoutput", {"publication_names": "second"})
    assert observer.poll(node, "peek") == 0
    consumer.drain(node)
    consumer.check_tables(node, "items")
    assert max(len(events[1:-1]) for events in consumer.transactions.values()) == 8


@pytest.mark.parametrize("statement", [
    "SELECT walshift_resync_table('feed', 'items')",
    "ALTER TABLE items ALTER amount TYPE bigint USING -amount", "TRUNCATE items"])
@pytest.mark.parametrize("has_started", [False, True])
def test_outdated_chunk_request_is_ignored(node, statement, has_started):
    consumer = start_copy(node)
    if not has_started:
        node.execute(RESYNC, ["items"])
        consumer.poll(node)
    with ThreadPoolExecutor() as executor:
        with hold_injection_point(node, "backfill_before_request") as wait_for_request:
            poll = executor.submit(consumer.poll, node)
            wait_for_request()
            node.execute(statement)
        poll.result()
    consumer.drain(node)
    consumer.check_tables(node, "items")


@pytest.mark.parametrize("is_backfill_first", [False, True])
def test_copying_stream_shares_no_output(node, is_backfill_first):
    copying = start_copy(node, "test_decoding")
    complete = StrictConsumer("complete").create_slot(node)
    complete.drain(node)
    for _ in range(3):
        node.execute("UPDATE items SET amount = amount + 1 WHERE id IN (1, 99)")
    create_slot(node, "idle")
    with open_cursor(node) as cursor:
        cursor.start_replication("idle")  # Output is shared only while there are two streams.
        for consumer in [copying, complete] if is_backfill_first else [complete, copying]:
            consumer.stream(node, lambda: any(event.row["amount"] == "4"
                                              for event in consumer.list_events("U")))
    assert (len(copying.list_events("U")), len(complete.list_events("U"))) == (3, 6)


def test_copied_slot_has_the_chunks_of_its_source(node):
    consumer = start_copy(node)
    consumer.poll(node, "peek")
    node.execute("""SELECT pg_copy_logical_replication_slot('feed', 'first');
                    SELECT pg_copy_logical_replication_slot('first', 'second')""")
    other = copy.deepcopy(consumer)
    other.slot_name = "second"
    node.execute(RESYNC, ["items"])
    for reader in consumer, other:
        reader.drain(node)
        reader.check_tables(node, "items")
        assert reader.repeated_chunk_count == 3
    assert (list_truncated_tables(consumer), list_truncated_tables(other)) == (["items"], [])


def test_advance_keeps_the_position_of_the_copy(node):
    consumer = StrictConsumer("feed").create_slot(node)
    for round_index in range(100):
        if round_index == 2:
            node.execute("ALTER TABLE items ALTER amount TYPE bigint USING -amount")
        if not consumer.poll(node, "peek"):
            break
        node.execute("SELECT pg_replication_slot_advance('feed', %s)",
                     [format_lsn(consumer.applied_lsn)])
    consumer.check_tables(node, "items")
    assert consumer.repeated_chunk_count == 0
    assert get_progress(node) == ("done", 0)


def test_polls_with_limits_make_progress(node):
    consumer = StrictConsumer("feed").create_slot(node)
    for index in range(30):
        node.execute("UPDATE items SET amount = amount + 1 WHERE id = 1")
        consumer.poll(node, upto_lsn=node.fetch_value("SELECT pg_current_wal_lsn()::text"),
                      row_limit=1 if index % 2 else None)
    assert get_progress(node) == ("done", 0)


def test_one_poll_returns_many_small_tables(node):
    node.execute("DELETE FROM items WHERE id > 1; CREATE SCHEMA small;" + ";".join(
        f"CREATE TABLE small.t{index} AS TABLE items" for index in range(15)))
    consumer = StrictConsumer("feed", "wal2json_2").create_slot(node)
    consumer.poll(node)
    node.execute("DROP SCHEMA small CASCADE")
    assert len(consumer.list_events("I")) == 16


def test_copy_gets_a_share_behind_a_constant_backlog(node):
    def insert_note():
        note_ids.append(len(note_ids))
        node.execute("INSERT INTO notes VALUES (%s, repeat('x', 1000000))", [note_ids[-1]])

    def follow_consumer():
        """Keeps the consumer 40 notes behind, which exceeds the sockets' buffers, for 20 notes."""
        received_count = sum(event.table == "notes" for event in consumer.list_events("I"))
        while len(note_ids) < min(received_count + 40, 60):
            insert_note()
        return received_count == 60

    consumer, note_ids = start_copy(node, "wal2json_2"), []
    node.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    follow_consumer()
    consumer.stream(node, follow_consumer)
    # The poll and the start of the stream have each requested three chunks.
    assert sum(event.table == "items" for event in consumer.list_events("I")) > 48


def test_poll_that_is_rolled_back_repeats_its_chunks(node):
    consumer = start_copy(node, "test_decoding")
    with node.connect(autocommit=False) as connection:
        connection.execute("CREATE TABLE notes AS SELECT data "
                           "FROM pg_logical_slot_get_changes('feed', NULL, NULL)")
        connection.rollback()
    consumer.drain(node)
    consumer.check_tables(node, "items")


def test_first_stream_fixes_the_tables(node):
    node.execute("CREATE PUBLICATION second; CREATE TABLE notes (id int PRIMARY KEY)")
    consumer = StrictConsumer("feed", "pgoutput", {"publication_names": "published,second"})
    consumer.create_slot(node)
    for verb in "peek", "get":
        consumer.options["publication_names"] = 'second, "published"'
        assert consumer.poll(node, verb)
        consumer.options["publication_names"] = "published"
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="cannot change its tables"):
            consumer.poll(node)
    assert capture_sql_state(node, RESYNC, ["notes"]) == "55000"


def test_failing_row_filter_precedes_the_chunk(node):
    node.execute("ALTER PUBLICATION published SET TABLE items WHERE (10 / (id - 12) < 100)")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node)
    with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="row filter"):
        consumer.stream(node, lambda: False)
    assert not consumer.is_inside_transaction() and len(consumer.list_events("I")) == 8


def test_rows_need_the_select_privilege(node):
    node.execute("CREATE ROLE reader REPLICATION; CREATE TABLE notes (id int PRIMARY KEY)")
    consumer = StrictConsumer("feed", "wal2json_2", {"add-tables": "public.items"})
    consumer.create_slot(node)
    node.execute("SELECT walshift_set_slot_owner('feed', 'reader')")
    with node.connect() as connection:
        connection.execute("SET ROLE reader")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="items"):
            consumer.poll(connection)
        assert capture_sql_state(connection, RESYNC, ["items"]) == "42501"
        node.execute("GRANT SELECT ON items TO reader")
        consumer.drain(connection)
        consumer.check_tables(node, "items")
        assert capture_sql_state(connection, RESYNC, ["items"]) == SUCCESS
        node.execute("ALTER ROLE reader NOREPLICATION")
        assert capture_sql_state(connection, RESYNC, ["items"]) == "42501"


@pytest.mark.parametrize("statement", ["DROP TABLE items",
                                       "ALTER PUBLICATION published DROP TABLE items"])
def test_slot_continues_once_an_unreadable_table_is_gone(node, statement):
    node.execute("DROP ROLE IF EXISTS outsider; CREATE ROLE outsider REPLICATION")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node)
    node.execute("SELECT walshift_set_slot_owner('feed', 'outsider')")
    with node.connect() as connection:
        connection.execute("SET ROLE outsider")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="items"):
            consumer.poll(connection)
        node.execute(statement)
        assert consumer.poll(connection) == 0
    assert get_progress(node) == ("done", 0)


def test_chunks_of_a_dropped_table_use_the_current_roles(node):
    node.execute("CREATE ROLE promoted REPLICATION")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node)
    consumer.poll(node, "peek")
    node.execute("DROP TABLE items")
    node.execute("SELECT walshift_set_slot_owner('feed', 'promoted')")
    with node.connect() as connection:
        connection.execute("SET ROLE promoted")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="items"):
            consumer.poll(connection)
        node.execute("ALTER ROLE promoted SUPERUSER")
        consumer.drain(connection)
    assert consumer.repeated_chunk_count == 3


def test_unsupported_uses_are_refused(node):
    assert capture_sql_state(node, RESYNC, ["items"]) == "42704"
    StrictConsumer("feed").create_slot(node)
    create_slot(node, "private", "local")
    for statement, expected in [
            ("SELECT walshift_resync_table('private', 'items')", "0A000"),
            ("SELECT walshift_resync_table('feed', 'missing')", "42P01"),
            ("SELECT walshift_resync_table('feed', 'items_pkey')", "42809"),
            ("SELECT pg_copy_logical_replication_slot('feed', 'other', false, 'wal2json')",
             "0A000")]:
        assert capture_sql_state(node, statement) == expected, statement
    with connect_with_scope(node, "local") as connection:
        connection.execute("SET logical_slot_backfill = on")
        assert capture_sql_state(
            connection, "SELECT pg_create_logical_replication_slot('other', 'pgoutput')") == "0A000"
    with node.connect(replication="database", options="-c logical_slot_backfill=on") as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert capture_sql_state(
            connection, "CREATE_REPLICATION_SLOT other LOGICAL pgoutput USE_SNAPSHOT") == "22023"


def test_pg_recvlogical_gets_the_rows_by_a_connection_option(node, tmp_path):
    output_path = tmp_path / "output"
    output_path.touch()
    with subprocess.Popen(["pg_recvlogical", "--slot=feed", "--create-slot", "--start",
                           f"--dbname={node.dsn} options='-c logical_slot_backfill=on'",
                           "--status-interval=1", "--fsync-interval=1",
                           f"--file={output_path}"]) as process:
        try:
            wait_until(lambda: node.execute("SELECT 1 FROM walshift_slots "
                                            "WHERE backfill_state = 'done'"), "the backfill")
        finally:
            process.terminate()
    consumer = StrictConsumer("feed")
    for index, line in enumerate(output_path.read_bytes().splitlines()):
        consumer.receive_message(index, line)
    consumer.check_tables(node, "items")
