"""Publications, backfills and shards of partitioned tables."""

import pytest

from tests.integration.slot_support import capture_sql_state
from tests.integration.strict_consumer import StrictConsumer

TABLES = """
CREATE TABLE items (id int PRIMARY KEY, amount int, body text) PARTITION BY RANGE (id);
CREATE TABLE items_low PARTITION OF items FOR VALUES FROM (0) TO (40);
CREATE TABLE items_high (body text, amount int, id int NOT NULL);
ALTER TABLE items ATTACH PARTITION items_high FOR VALUES FROM (40) TO (100);
INSERT INTO items SELECT n, n, 'a' FROM generate_series(1, 80) n"""
WRITES = """
UPDATE items SET amount = amount + 1;
UPDATE items SET id = 90 WHERE id = 2;
UPDATE items SET id = 2 WHERE id = 50;
DELETE FROM items WHERE id IN (3, 60);
INSERT INTO items_high VALUES ('b', 7, 99)"""
VIA_ROOT = "WITH (publish_via_partition_root)"


@pytest.fixture
def node(shared_node):
    """A node with chunks of 8 rows, of which a poll returns 3."""
    shared_node.execute(
        f"SELECT injection_points_attach('backfill_small_chunks', 'hold'); {TABLES}")
    yield shared_node
    shared_node.execute("""
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots;
        DROP PUBLICATION IF EXISTS published, second;
        DROP TABLE IF EXISTS items, items_low, loaded""")


def list_tables(consumer, kind):
    return sorted({event.table for event in consumer.list_events(kind)})


def test_changes_equal_those_of_postgresql(node, postgres):
    postgres.execute(TABLES)
    definitions = [
        "FOR TABLE items", f"FOR TABLE items {VIA_ROOT}", f"FOR ALL TABLES {VIA_ROOT}",
        f"FOR TABLE items_high {VIA_ROOT}",
        f"FOR TABLE items (id, body) WHERE (id % 2 = 0), items_low WHERE (false) {VIA_ROOT}",
        "FOR TABLE items WITH (publish_via_partition_root, publish = 'insert')"]
    selections = [f"p{number}" for number in range(len(definitions))] + ["p3,p5", "p0,p1"]
    events = []
    for server in postgres, node:
        for number, definition in enumerate(definitions):
            server.execute(f"CREATE PUBLICATION p{number} {definition}")
        server.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        server.execute(f"{WRITES}; TRUNCATE items_high; TRUNCATE items")
        for names in selections:
            parse = StrictConsumer("feed", "pgoutput")._parse
            events.append([event for data, in server.execute(
                "SELECT data FROM pg_logical_slot_peek_binary_changes('feed', NULL, NULL, "
                "'proto_version', '1', 'publication_names', %s)", [names])
                for event in parse(bytes(data)) if event.kind not in "BC"])
        server.execute("SELECT pg_drop_replication_slot('feed')")
        server.execute(f"DROP PUBLICATION {', '.join(selections[:len(definitions)])}")
    postgres.execute("DROP TABLE items")
    for names, expected, actual in zip(selections, events, events[len(selections):]):
        assert actual and sorted(actual, key=repr) == sorted(expected, key=repr), names


@pytest.mark.parametrize("output_format", ["pgoutput", "test_decoding", "wal2json_2"])
def test_backfill_of_partitions_under_their_own_names(node, output_format):
    node.execute("CREATE PUBLICATION published FOR TABLE items")
    consumer = StrictConsumer("feed", output_format).create_slot(node)
    consumer.poll(node)
    node.execute(WRITES)
    consumer.drain(node)
    consumer.check_tables(node, "items_low", "items_high")
    assert not consumer.list_events("T")


@pytest.mark.parametrize("scope", ["TABLE items", "ALL TABLES"])
@pytest.mark.parametrize("statement, is_repeated", [
    (WRITES, False), ("ALTER TABLE items ADD added int DEFAULT 5", False),
    ("ALTER TABLE items RENAME body TO note; UPDATE items SET note = 'c'; "
     "ALTER TABLE items RENAME note TO body; UPDATE items SET body = 'd'", False),
    ("CREATE TABLE loaded (LIKE items); INSERT INTO loaded VALUES (100), (101); "
     "ALTER TABLE items ATTACH PARTITION loaded DEFAULT", False),
    ("TRUNCATE items_low; INSERT INTO items VALUES (1)", True),
    ("TRUNCATE items; INSERT INTO items VALUES (1), (50)", True),
    ("ALTER TABLE items ALTER amount TYPE bigint USING -amount", True),
    ("ALTER TABLE items DETACH PARTITION items_low; DELETE FROM items_low WHERE id = 1; "
     "ALTER TABLE items ATTACH PARTITION items_low DEFAULT", True),
    ("SELECT walshift_resync_table('feed', 'items')", True),
    ("SELECT walshift_resync_table('feed', 'items_low')", True)])
def test_backfill_through_the_root(node, scope, statement, is_repeated):
    node.execute(f"CREATE PUBLICATION published FOR {scope} {VIA_ROOT}")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node)
    consumer.poll(node)
    consumer.poll(node)
    node.execute(statement)
    consumer.drain(node)
    consumer.check_tables(node, "items")
    assert ("items" in list_tables(consumer, "T")) == is_repeated


def test_resync_of_a_partition_on_an_ordinary_slot_repeats_the_root(node):
    node.execute(f"CREATE PUBLICATION published FOR TABLE items {VIA_ROOT}")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node, has_backfill=False)
    node.execute("SELECT walshift_resync_table('feed', 'items_low')")
    consumer.drain(node)
    consumer.check_tables(node, "items")


def test_dropped_partition_repeats_nothing(node):
    node.execute(f"CREATE PUBLICATION published FOR TABLE items {VIA_ROOT}")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node)
    consumer.drain(node)
    node.execute("DROP TABLE items_low")
    assert consumer.poll(node) == 0


def test_shards_divide_the_rows_of_all_partitions(node):
    node.execute(f"CREATE PUBLICATION published FOR TABLE items {VIA_ROOT}")
    consumers = [StrictConsumer(f"shard_{index}", "pgoutput").create_slot(node, shard=f"{index}/2")
                 for index in range(2)]
    consumers[0].poll(node)
    node.execute(WRITES)
    shards = []
    for consumer in consumers:
        consumer.drain(node)
        shards.append(consumer.list_rows("items", ["id", "amount"]))
    assert all(shards)
    assert sorted(sum(shards, [])) == sorted(
        node.execute("SELECT id::text, amount::text FROM items"))


def test_wal2json_refuses_to_rename_a_partition(node):
    StrictConsumer("feed", "wal2json_2").create_slot(node, has_backfill=False)
    node.execute("DELETE FROM items")
    assert capture_sql_state(node, "SELECT pg_logical_slot_peek_changes('feed', NULL, NULL, "
                                   "'partition-root', '1')") == "0A000"
