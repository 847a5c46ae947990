"""logical_slot_shard: each row is in one shard, for the stream and for the backfill."""

import copy

import psycopg
import psycopg2.errors
import pytest

from tests.integration.slot_support import SUCCESS, capture_sql_state, open_cursor
from tests.integration.strict_consumer import FORMATS, StrictConsumer

CHANGES = """
    UPDATE items SET amount = -amount WHERE id % 3 = 0;
    UPDATE items SET id = id + 1000 WHERE id % 4 = 0;
    UPDATE items SET id = -id WHERE id BETWEEN 70 AND 90;
    DELETE FROM items WHERE id % 7 = 0"""


@pytest.fixture
def node(start_cluster, monkeypatch):
    monkeypatch.setenv("WALSHIFT_HELD_POINT", "backfill_small_chunks")
    node = start_cluster(1).nodes[0]
    node.execute("""CREATE TABLE items (id int PRIMARY KEY, amount int);
                    INSERT INTO items SELECT n, n FROM generate_series(1, 100) n;
                    CREATE PUBLICATION published FOR TABLE items""")
    return node


def check_shard(consumer, server, shard):
    index, count = shard.split("/")
    consumer.drain(server)
    consumer.check_tables(server, (
        "items", f"SELECT * FROM items WHERE walshift_compute_shard({count}, id) = {index}"))


def copy_slot(server, source_name, name, shard):
    with server.connect(options=f"-c logical_slot_shard={shard}") as connection:
        connection.execute("SELECT pg_copy_logical_replication_slot(%s, %s)", [source_name, name])


def test_hash_is_part_of_the_format(shared_node):
    """The expected values come from libxxhash and the manual's encodings."""
    assert shared_node.execute("""
        SELECT walshift_compute_shard(1024, 1), walshift_compute_shard(1024, 1::bigint),
               walshift_compute_shard(1000, -300), walshift_compute_shard(1024, 'a', 0),
               walshift_compute_shard(7, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid)
        """) == [(589, 589, 368, 619, 4)]


@pytest.mark.parametrize("output_format", FORMATS)
def test_each_shard_has_its_rows(node, output_format):
    consumers = {f"{index}/3": StrictConsumer(f"feed_{index}", output_format) for index in range(3)}
    for shard, consumer in consumers.items():
        consumer.create_slot(node, shard=shard).poll(node)
    node.execute(CHANGES)
    for shard, consumer in consumers.items():
        check_shard(consumer, node, shard)
    node.execute("UPDATE items SET id = id + 5000; UPDATE items SET amount = 0")
    for shard, consumer in consumers.items():
        check_shard(consumer, node, shard)
        assert all(consumer.list_events(kind) for kind in "IUD")
    assert node.execute("SELECT shard, backfill_state FROM walshift_slots ORDER BY 1") == [
        (shard, "done") for shard in consumers]


def test_copies_split_a_backlog_and_a_backfill(node):
    source = StrictConsumer("feed", "pgoutput").create_slot(node)
    source.poll(node)
    copy.deepcopy(source).poll(node, "peek")  # Leaves unconfirmed chunks.
    node.execute(CHANGES)
    copy_slot(node, "feed", "half", "1/2")
    node.execute("SELECT pg_copy_logical_replication_slot('half', 'second_half')")
    for source_name, shard in ("feed", "0/2"), ("half", "1/4"), ("second_half", "3/4"):
        index, count = shard.split("/")
        consumer = copy.deepcopy(source)
        consumer.slot_name = f"feed_{index}"
        consumer.retain_rows("items", {str(key) for (key,) in node.execute(
            "SELECT n FROM generate_series(1, 100) n "
            f"WHERE walshift_compute_shard({count}, n) = {index}")})
        copy_slot(node, source_name, consumer.slot_name, shard)
        check_shard(consumer, node, shard)
    for shard in "0/2", "1/3", "2/4", "0/1":
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="not part of shard 1/2"):
            copy_slot(node, "second_half", "other", shard)


@pytest.mark.parametrize("scope", ["cluster", "local"])
def test_messages_and_truncations_reach_every_shard(node, scope):
    node.execute("CREATE TABLE keyless (amount int); ALTER TABLE keyless REPLICA IDENTITY FULL")
    with node.connect(options=f"-c logical_slot_scope={scope}") as connection:
        for index in range(2):
            connection.execute(f"SET logical_slot_shard = ' {index} / 2'; SELECT "
                               f"pg_create_logical_replication_slot('s{index}', 'test_decoding')")
    for statement in ("INSERT INTO keyless SELECT generate_series(1, 50)", "TRUNCATE items",
                      "UPDATE keyless SET amount = -amount", "INSERT INTO items VALUES (1)",
                      "SELECT pg_logical_emit_message(true, 'prefix', 'text')"):
        node.execute(statement)
    outputs = ["\n".join(data for (data,) in node.execute(
        f"SELECT data FROM pg_logical_slot_get_changes('s{index}', NULL, NULL)"))
        for index in range(2)]
    for output in outputs:
        assert 0 < output.count("keyless: INSERT") == output.count("keyless: UPDATE") < 50
        assert output.count("TRUNCATE") == output.count("content:text") == 1
        assert output.count("BEGIN") == 4 + output.count("items: INSERT")
    assert [sum(output.count(f"{table}: INSERT") for output in outputs)
            for table in ("keyless", "items")] == [50, 1]


def test_key_update_between_shards_is_published_as_an_update(node):
    node.execute("ALTER PUBLICATION published SET (publish = 'update')")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node, shard="0/2")
    consumer.drain(node)
    node.execute("UPDATE items SET id = id + 1000")
    check_shard(consumer, node, "0/2")


def test_invalid_uses_are_refused(node):
    for shard in "1", "2/2", "0/0", "-1/2", "0/1025", "a/b", "0/2/4", "0/4294967297":
        assert capture_sql_state(node, f"SET logical_slot_shard = '{shard}'") == "22023"
    assert capture_sql_state(node, "SET logical_slot_shard = '1023/1024'") == SUCCESS
    assert capture_sql_state(node, "SELECT walshift_compute_shard(0, 1)") == "22023"
    with open_cursor(node, options="-c logical_slot_shard=0/2") as cursor:
        cursor.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ")
        with pytest.raises(psycopg2.errors.InvalidParameterValue, match="logical_slot_shard"):
            cursor.execute("CREATE_REPLICATION_SLOT feed LOGICAL pgoutput (SNAPSHOT 'use')")
