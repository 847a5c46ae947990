"""Streams that share their decoding get the bytes that each would get alone."""

import contextlib
import random
import select

import psycopg2
import pytest
from psycopg2.extras import REPLICATION_LOGICAL

from harness.system import wait_until
from tests.integration.slot_support import open_cursor

SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, amount int, body text, changed_at timestamptz);
    CREATE TABLE notes (id int PRIMARY KEY, body text);
    ALTER TABLE notes REPLICA IDENTITY FULL;
    CREATE PUBLICATION everything FOR ALL TABLES;
    CREATE PUBLICATION items FOR TABLE items;
    CREATE PUBLICATION narrow FOR TABLE items (id, amount), notes WHERE (body < '8');
    CREATE PUBLICATION low FOR TABLE items WHERE (id < 30);
    CREATE PUBLICATION odd FOR TABLE items WHERE (id % 2 = 1);
    CREATE PUBLICATION inserts FOR TABLE items, notes WITH (publish = 'insert')"""
# By weight.
STATEMENTS = {
    "INSERT INTO items VALUES ({a}, {b}, md5('{b}'), now()) ON CONFLICT DO NOTHING": 100,
    "UPDATE items SET amount = {b} WHERE id BETWEEN {a} AND {a} + 5": 100,
    "UPDATE items SET id = {b} WHERE id = {a} AND {b} NOT IN (SELECT id FROM items)": 50,
    "DELETE FROM items WHERE id = {a}; UPDATE notes SET body = md5('{b}') WHERE id = {a}": 50,
    "INSERT INTO notes VALUES ({a}, md5('{b}')) ON CONFLICT DO NOTHING": 50,
    "UPDATE items SET body = repeat(md5('{b}'), {b} * {b} * 2) WHERE id = {a}": 10,
    "SELECT pg_logical_emit_message({a} < 30, 'prefix', '{b}')": 5,
    # It exceeds transaction_spill_threshold.
    "INSERT INTO notes SELECT n, md5(n::text) FROM generate_series(100, 1500) n;"
    "DELETE FROM notes WHERE id >= 100": 1,
    "ALTER TABLE items ADD IF NOT EXISTS added_{a} int DEFAULT {b}": 2,
    "ALTER PUBLICATION low SET TABLE items WHERE (id < {a})": 2,
    "TRUNCATE notes": 1}
END_MARKER = b"end of the test"


def make_pgoutput_case(publication_names, settings="", **options):
    return "pgoutput", {"proto_version": "1", "publication_names": publication_names,
                        "messages": "on", **options}, settings


# The plugin, its options, and the settings of the session.
CASES = [
    *map(make_pgoutput_case, ["everything", "items", "narrow", "low", "odd", "low,odd", "inserts"]),
    make_pgoutput_case("everything", binary="on"),
    make_pgoutput_case("everything", "-c TimeZone=Asia/Tokyo"),
    make_pgoutput_case("everything", "-c logical_slot_shard=0/2"),
    make_pgoutput_case("everything", "-c logical_slot_shard=1/2"),
    ("test_decoding", {}, ""), ("test_decoding", {"skip-empty-xacts": "on"}, ""),
    ("wal2json", {"add-tables": "public.notes"}, ""), ("wal2json", {"format-version": "2"}, "")]


def start_stream(stack, node, slot_name, plugin, options, settings=""):
    """Returns the cursor. The slot has a copy for peek_changes."""
    with node.connect(options=settings) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot(%s, %s)", [slot_name, plugin])
        connection.execute("SELECT pg_copy_logical_replication_slot(%s, %s)",
                           [slot_name, f"{slot_name}_copy"])
    cursor = stack.enter_context(open_cursor(node, options=settings))
    cursor.start_replication(slot_name, REPLICATION_LOGICAL, options=options)
    return cursor


def read_messages(cursor, messages):
    """Appends those up to the end marker."""
    while not (messages and END_MARKER in messages[-1][1]):
        if message := cursor.read_message():
            messages.append((message.data_start, message.payload))
        else:
            assert select.select([cursor], [], [], 60)[0]
    return messages


def peek_changes(node, slot_name, plugin, options, settings=""):
    """The SQL functions share nothing. A stream has no LSN in a Relation message."""
    with node.connect(options=settings) as connection:
        rows = connection.execute(
            "SELECT (lsn - '0/0')::bigint, data FROM pg_logical_slot_peek_binary_changes(%s, NULL, "
            "NULL, VARIADIC %s::text[])",
            [f"{slot_name}_copy", [text for option in options.items() for text in option]])
        return [(0 if plugin == "pgoutput" and data[:1] == b"R" else lsn, data)
                for lsn, data in rows]


def test_streams_equal_the_sql_functions(start_cluster):
    node = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes[0]
    node.execute(SCHEMA)
    generator, cursors = random.Random(1), []
    with contextlib.ExitStack() as stack, node.connect() as connection:
        # The later streams have yet to describe the tables whose output they could reuse.
        for _ in range(2):
            cursors += [start_stream(stack, node, f"slot_{index}", *case)
                        for index, case in enumerate(CASES, len(cursors))]
            for statement in generator.choices(list(STATEMENTS), list(STATEMENTS.values()), k=600):
                connection.execute(statement.format(a=generator.randrange(60),
                                                    b=generator.randrange(60)))
        connection.execute("SELECT pg_logical_emit_message(false, 'prefix', %s)", [END_MARKER])
        for index, cursor in enumerate(cursors):
            expected = peek_changes(node, f"slot_{index}", *CASES[index % len(CASES)])
            assert len(expected) > 100
            assert read_messages(cursor, []) == expected, CASES[index % len(CASES)]


def test_failing_row_filter_ends_only_its_streams_between_transactions(start_cluster):
    node = start_cluster(1).nodes[0]
    node.execute(f"{SCHEMA}; CREATE PUBLICATION failing FOR TABLE items WHERE (10 / id > 0)")
    with contextlib.ExitStack() as stack:
        *failing_cursors, other_cursor = [
            start_stream(stack, node, f"slot_{index}", *make_pgoutput_case(name))
            for index, name in enumerate(["failing", "failing", "items"])]
        for values in "(1)", "(2)", "(3), (0)":
            node.execute(f"INSERT INTO items VALUES {values}")
        node.execute("SELECT pg_logical_emit_message(false, 'prefix', %s)", [END_MARKER])
        for cursor in failing_cursors:
            messages = []
            with pytest.raises(psycopg2.Error, match="row filter .* failed with SQLSTATE 22012"):
                read_messages(cursor, messages)
            assert b"".join(data[:1] for _, data in messages) == b"BRICBIC"
        assert b"".join(data[:1] for _, data in read_messages(other_cursor, [])) == b"BRICBICBIICM"
    wait_until(lambda: node.execute("SELECT slot_name FROM pg_replication_slots WHERE "
                                    "invalidation_reason = 'row_filter_failed' ORDER BY 1")
               == [("slot_0",), ("slot_1",)], "the invalidations")
