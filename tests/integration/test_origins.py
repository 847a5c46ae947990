"""Replication origins keep a session's changes out of the streams that ask for that."""

import json
import re

import psycopg
import pytest

from tests.integration.slot_support import capture_sql_state

SETUP = "SELECT pg_replication_origin_session_setup('purge')"
RESET = "SELECT pg_replication_origin_session_reset()"
SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY);
    CREATE PUBLICATION published FOR TABLE items;
    SELECT pg_replication_origin_create('other'), pg_replication_origin_create('purge')"""


@pytest.fixture
def node(start_cluster):
    node = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes[0]
    node.execute(SCHEMA)
    for plugin in "pgoutput", "test_decoding", "wal2json":
        node.execute("SELECT pg_create_logical_replication_slot(%s, %s)", [plugin, plugin])
    return node


def peek_changes(node, slot_name, *options):
    return [data for (data,) in node.execute(
        "SELECT data FROM pg_logical_slot_peek_binary_changes(%s, NULL, NULL, VARIADIC %s::text[])",
        [slot_name, list(options)])]


def peek_pgoutput(node, origin):
    return peek_changes(node, "pgoutput", "proto_version", "1", "publication_names", "published",
                        "origin", origin)


def test_each_plugin_can_omit_an_origin(node):
    with node.connect() as connection:
        for statement in ("INSERT INTO items VALUES (1), (2)", SETUP,
                          "DELETE FROM items WHERE id = 1", "TRUNCATE items", RESET,
                          "INSERT INTO items VALUES (3)"):
            connection.execute(statement)
    assert b"".join(data[:1] for data in peek_pgoutput(node, "none")) == b"BRIICBIC"
    messages = peek_pgoutput(node, "any")
    assert b"".join(data[:1] for data in messages) == b"BRIICBODCBOTCBIC"
    assert messages[6] == b"O" + bytes(8) + b"purge\0"
    assert re.findall(rb": (\w+):", b"".join(
        peek_changes(node, "test_decoding", "only-local", "on"))) == [b"INSERT"] * 3
    for omitted_ids, expected in ("1", [(0, 2), (2, 1), (2, 0), (0, 1)]), (
            "1,2", [(0, 2), (2, 0), (2, 0), (0, 1)]):
        assert [(message["origin"], len(message["change"])) for message in map(
            json.loads, peek_changes(node, "wal2json", "include-origin", "on", "filter-origins",
                                     omitted_ids))] == expected


@pytest.mark.parametrize("row_count", [1, 3000])
def test_origin_applies_to_the_writes_while_it_is_set_up(node, row_count):
    node.execute(f"""
        BEGIN; INSERT INTO items VALUES (-1); SAVEPOINT a;
        {SETUP}; INSERT INTO items VALUES (0); ROLLBACK TO a;
        INSERT INTO items SELECT generate_series(1, {row_count}); SAVEPOINT b;
        {RESET}; INSERT INTO items VALUES (-2); ROLLBACK TO b;
        INSERT INTO items VALUES (-3); COMMIT""")
    assert re.findall(rb"\]:(-?\d+)", b"".join(
        peek_changes(node, "test_decoding", "only-local", "on"))) == [b"-1", b"-3"]
    assert sum(data[:1] == b"I" for data in peek_pgoutput(node, "any")) == row_count + 2


def test_functions(node):
    assert node.execute("TABLE pg_replication_origin") == [(1, "other"), (2, "purge")]
    with node.connect() as connection:
        for call, expected in [
                ("create('purge')", "23505"), ("create('NONE')", "42939"),
                ("create('pg_a')", "42939"), ("create(repeat('a', 513))", "54000"),
                ("drop('pur')", "42704"), ("session_setup('pur')", "42704"),
                ("session_reset()", "55000"), ("session_setup('purge')", "00000"),
                ("session_setup('other')", "55000"), ("drop('other')", "00000"),
                ("progress('purge', true)", "0A000")]:
            assert capture_sql_state(connection, f"SELECT pg_replication_origin_{call}") == expected
        assert connection.execute(
            "SELECT pg_replication_origin_session_is_setup(), pg_replication_origin_oid('other'), "
            "pg_replication_origin_create('new'), pg_replication_origin_oid('purge')"
        ).fetchall() == [(True, None, 1, 2)]


def test_reservation_keeps_its_origin(node):
    node.execute("ALTER TABLE items ADD amount int DEFAULT 0; INSERT INTO items VALUES (1);"
                 "ALTER TABLE items ALTER amount SET (reservable = true)")
    update = "UPDATE items SET amount = amount + 1 WHERE id = 1"
    assert capture_sql_state(node, f"BEGIN; {update}; {SETUP}") == "0A000"
    node.execute(f"{SETUP}; BEGIN; {update}; COMMIT")
    assert [sum(data[:1] == b"U" for data in peek_pgoutput(node, origin))
            for origin in ("none", "any")] == [0, 1]


def test_session_with_an_origin_does_not_continue_without_it(start_cluster):
    cluster = start_cluster(3)
    cluster.get_primary().execute(SCHEMA)
    with cluster.get_primary().connect() as connection, cluster.get_primary().connect() as other:
        connection.execute(SETUP)
        other.execute(f"{SETUP}; {RESET}")
        cluster.switch_primary(cluster.get_standbys()[0])
        with pytest.raises(psycopg.OperationalError):
            connection.execute("INSERT INTO items VALUES (1)")
        other.execute("INSERT INTO items VALUES (2)")
    assert cluster.get_primary().execute("TABLE items") == [(2,)]
    cluster.get_primary().execute(SETUP)
