"""logical_slot_ddl_messages."""

import json

import psycopg
import pytest

from tests.integration.strict_consumer import FORMATS

PREFIX = b"walshift.ddl"


@pytest.fixture
def node(start_cluster):
    node = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes[0]
    node.execute("""
        CREATE TYPE stage AS ENUM ('open');
        CREATE TABLE items (id int PRIMARY KEY, amount int, stage stage, secret text);
        CREATE TABLE hidden (id int);
        INSERT INTO items VALUES (1, 1);
        CREATE PUBLICATION published FOR TABLE items (id, amount, stage)""")
    return node


def create_slot(node, output_format):
    node.execute("SET logical_slot_ddl_messages = on; SELECT pg_create_logical_replication_slot("
                 f"'feed', '{FORMATS[output_format][0]}')")


def get_changes(node, output_format, slot_name="feed"):
    options = [text for option in FORMATS[output_format][1].items() for text in option]
    return node.execute("SELECT (lsn - '0/0')::bigint, data FROM pg_logical_slot_get_binary_changes"
                        "(%s, NULL, NULL, VARIADIC %s::text[])", [slot_name, options])


def list_tables(node, output_format, statement):
    """Returns the elements of `tables` in the messages of `statement`."""
    node.execute(statement)
    tables = []
    for _, data in get_changes(node, output_format):
        if PREFIX not in data:
            continue
        if output_format.startswith("wal2json"):
            message = json.loads(data)
            contents = [change["content"] for change in message.get("change", [message])
                        if "content" in change]
        else:
            contents = [data[data.index(b'{"tables"'):]]
        tables += [table for content in contents for table in json.loads(content)["tables"]]
    return tables


@pytest.mark.parametrize("output_format", FORMATS)
def test_message_describes_the_table_before_and_after(node, output_format):
    create_slot(node, output_format)
    [table] = list_tables(node, output_format, """
        ALTER TABLE items RENAME amount TO "a ""b"" c"; ALTER TABLE items RENAME TO goods""")
    assert (table["action"], table["before"]["name"], table["after"]["name"]) == (
        "alter", "items", "goods")
    assert table["after"]["columns"][:3] == [
        {"number": 1, "name": "id", "type": "integer", "not_null": True, "default": None},
        {"number": 2, "name": 'a "b" c', "type": "integer", "not_null": False, "default": None},
        {"number": 3, "name": "stage", "type": "public.stage", "not_null": False, "default": None,
         "labels": ["open"]}]
    assert len(table["after"]["columns"]) == (3 if output_format == "pgoutput" else 4)
    assert table["after"]["primary_key"] == [1]


def test_actions(node):
    create_slot(node, "pgoutput")
    for statement, expected in [
            ("ALTER TABLE items ALTER secret TYPE int USING 0", ["rewrite"]),
            ("ALTER TYPE stage ADD VALUE 'closed'", ["alter"]),
            ("TRUNCATE items; CREATE INDEX ON items (amount); ALTER TABLE hidden ADD a int", []),
            ("ALTER TABLE items RENAME secret TO unpublished", []),
            ("ALTER PUBLICATION published SET TABLE items WHERE (amount > 0)", ["alter"]),
            ("ALTER PUBLICATION published SET TABLE hidden", ["unpublish", "publish"]),
            ("CREATE TABLE notes (); ALTER PUBLICATION published ADD TABLE notes", ["create"]),
            ("BEGIN; DROP TABLE notes; ROLLBACK", []), ("DROP TABLE notes", ["drop"])]:
        assert [table["action"] for table in list_tables(node, "pgoutput", statement)] == expected
    [table] = list_tables(node, "pgoutput", "ALTER TABLE hidden ADD b date DEFAULT current_date")
    assert table["after"]["columns"][-1]["missing_value"] == node.fetch_value(
        "SELECT current_date::text")


@pytest.mark.parametrize("row_count", [1, 3000])
def test_message_lies_between_the_changes_with_its_own_lsn(node, row_count):
    create_slot(node, "pgoutput")
    node.execute("SET logical_slot_shard = '0/1';"
                 "SELECT pg_copy_logical_replication_slot('feed', 'copied');"
                 "SELECT pg_create_logical_replication_slot('plain', 'pgoutput')")
    node.execute(f"""
        INSERT INTO items SELECT generate_series(2, {row_count + 1});
        ALTER TABLE items RENAME amount TO total;
        INSERT INTO items VALUES (0);
        ALTER TABLE items RENAME total TO amount""")
    changes = get_changes(node, "pgoutput")
    assert b"".join(data[:1] for _, data in changes) == b"BYR" + b"I" * row_count + b"MYRIMC"
    lsns = [lsn for lsn, data in changes if data[:1] in b"IMC"]
    assert lsns == sorted(set(lsns))
    assert get_changes(node, "pgoutput", "copied") == changes
    assert get_changes(node, "pgoutput", "plain") == [
        change for change in changes if change[1][:1] != b"M"]


def test_prefix_is_reserved(shared_node):
    for is_transactional in True, False:
        with pytest.raises(psycopg.errors.ReservedName):
            shared_node.execute("SELECT pg_logical_emit_message(%s, %s, '{}')",
                                [is_transactional, PREFIX.decode()])
