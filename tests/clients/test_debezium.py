"""The real Debezium connector captures tables, through its restarts and those of the nodes."""

import json

import pytest

from harness.debezium import BACKFILL_PROPERTIES, make_shard_properties
from harness.gateway import start_gateway
from tests.clients.debezium.engine import Engine

LOG_TAIL_LENGTH = 20_000
MAX_BATCH_SIZE = 2048  # Debezium stores its offset after each batch.
TYPED_TABLE = r"""
    CREATE TYPE state AS ENUM ('new', 'paid');
    CREATE TABLE typed (
      id integer PRIMARY KEY, small smallint NOT NULL DEFAULT 7, big bigint, flag boolean,
      ratio real, weight double precision, price numeric(12, 2) DEFAULT 1.5, amount numeric,
      code char(3), name varchar(20) DEFAULT 'none', note text, data bytea, token uuid, day date,
      cutoff time, seen timestamp(3), placed timestamptz, transit interval, options json,
      profile jsonb, tags text[], counts integer[], state state DEFAULT 'new');
    CREATE TABLE keyless (value text);
    ALTER TABLE keyless REPLICA IDENTITY FULL;
    CREATE TABLE markers (id integer PRIMARY KEY)
"""
INSERT_TYPED_ROWS = r"""
    INSERT INTO typed VALUES ({0}, -1, 9007199254740993, true, 1.5, 'NaN', -12.34, 1e-20, 'ab',
      'Köln', E'a\t"b"\n', '\x00ff', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '2024-02-29', '17:30',
      '2024-01-02 03:04:05.678', '2024-01-02 03:04:05.678901+02', '1 month -1 day 2 hours',
      '{{"a":  1}}', '{{"b": [true]}}', '{{"x,y",NULL}}', '{{1,2}}', 'paid');
    INSERT INTO typed (id) VALUES ({0} + 1);
    INSERT INTO keyless VALUES ('{0}')
"""
# Debezium reads the current catalog when it decodes a change, so each list waits for the last.
CHANGE_LISTS = [
    [INSERT_TYPED_ROWS.format(3), "UPDATE typed SET big = 1 WHERE id = 1",
     "UPDATE typed SET id = 9 WHERE id = 3", "DELETE FROM typed WHERE id = 2",
     "UPDATE keyless SET value = 'x' WHERE value = '1'", "DELETE FROM keyless WHERE value = '3'"],
    ["ALTER TABLE typed ADD added integer DEFAULT 5, DROP note",
     "INSERT INTO typed (id) VALUES (5)", "SELECT pg_logical_emit_message(true, 'outbox', 'text')",
     "TRUNCATE keyless"]]


@pytest.fixture
def create_engine(tmp_path):
    engines = []

    def add_engine():
        engines.append(Engine(tmp_path / str(len(engines))))
        return engines[-1]

    yield add_engine
    for engine in engines:
        engine.kill()
        print(engine.log_path.read_text()[-LOG_TAIL_LENGTH:])


@pytest.fixture
def gateway(cluster):
    with start_gateway(cluster) as started_gateway:
        yield started_gateway


def wait_for_current_event(cluster, engine):
    """Returns when the engine has delivered all that is committed now."""
    [(event_id,)] = cluster.get_primary().execute(
        "INSERT INTO events DEFAULT VALUES RETURNING event_id")
    engine.wait_until(lambda: any(event["after"]["event_id"] == event_id for event in
                                  engine.list_events("events", "rc")), f"event {event_id}")


def assert_tables_match(cluster, engine):
    wait_for_current_event(cluster, engine)
    tables = engine.build_tables()
    for name in ("orders", "events"):
        assert tables[name] == cluster.get_primary().execute(f"SELECT * FROM {name} ORDER BY 1")


def add_unchanging_orders(node, row_count):
    """The load never changes these, so only a copy can deliver them."""
    node.execute("INSERT INTO orders SELECT 1000 + i, 'Mill Lane' FROM generate_series(1, %s) AS i",
                 [row_count])


def capture_changes(server, engine):
    engine.wait_for_event_count(3)
    for index, statements in enumerate(CHANGE_LISTS):
        for statement in [*statements, f"INSERT INTO markers VALUES ({index})"]:
            server.execute(statement)
        engine.wait_until(lambda: engine.events[-1]["payload"].get("after") == {"id": index},
                          f"marker {index}")
    return [{"schema": event["schema"], "table": event["payload"]["source"]["table"],
             **{name: event["payload"].get(name) for name in ("op", "before", "after", "message")}}
            for event in engine.events]


def test_events_equal_those_from_postgres(node, postgres, create_engine):
    engines = {server: create_engine() for server in (node, postgres)}
    for server, engine in engines.items():
        server.execute(f"{TYPED_TABLE}; {INSERT_TYPED_ROWS.format(1)}")
        engine.start(server, {"converter.schemas.enable": "true", "skipped.operations": "none"})
    events, expected_events = [capture_changes(*item) for item in engines.items()]
    assert "".join(event["op"] for event in events) == "rrr" "cccudcdudc" "cmtc"
    assert events == expected_events


def test_stream_survives_restarts_and_failovers(cluster, gateway, order_load, create_engine):
    engine, first_primary = create_engine(), cluster.get_primary()
    add_unchanging_orders(gateway, 100)
    engine.start(gateway)
    engine.wait_until(lambda: engine.list_events("events", "c"), "the stream")
    snapshot_events = engine.list_events("orders", "r")
    wait_for_current_event(cluster, engine)  # An earlier batch has stored the snapshot's end.
    engine.stop()
    engine.run_until_crash(gateway, 100)

    first_index = len(engine.list_events("events"))
    engine.start(gateway)
    wait_for_current_event(cluster, engine)
    cluster.switch_primary(cluster.get_standbys()[0])
    order_load.wait_for_commits(50)
    wait_for_current_event(cluster, engine)
    event_ids = [event["after"]["event_id"] for event in engine.list_events("events")]
    assert len(event_ids[first_index:]) == len(set(event_ids[first_index:]))

    # The stream has stayed on the former primary.
    cluster.switch_primary(first_primary)
    first_primary.kill()
    order_load.wait_for_commits(50)
    order_load.stop()
    assert_tables_match(cluster, engine)
    assert engine.list_events("orders", "r") == snapshot_events


def test_standby_serves_both_kinds_of_snapshot(cluster, order_load, create_engine):
    engine, primary, standby = create_engine(), cluster.get_primary(), cluster.get_standbys()[0]
    add_unchanging_orders(primary, 100)
    primary.execute("CREATE TABLE signals (id text PRIMARY KEY, type text, data text);"
                    "CREATE PUBLICATION dbz_publication FOR ALL TABLES")
    cluster.wait_for_replay()
    # Debezium's other signal channels race with its stream for one JDBC connection.
    engine.start(standby, {
        "snapshot.include.collection.list": "public.events", "read.only": "true",
        "signal.data.collection": "public.signals", "incremental.snapshot.chunk.size": 10})
    engine.wait_until(lambda: engine.list_events("events", "c"), "the stream")
    assert engine.list_events("events", "r") and not engine.list_events("orders", "r")
    primary.execute("INSERT INTO signals VALUES ('1', 'execute-snapshot', %s)",
                    [json.dumps({"type": "incremental", "data-collections": ["public.orders"]})])
    engine.wait_until(lambda: engine.list_events("orders", "r"), "the first chunk")
    primary.kill()
    engine.wait_until(lambda: any(event["after"]["order_id"] == 1100 for event in
                                  engine.list_events("orders", "r")), "the last chunk")
    order_load.wait_for_commits(50)
    order_load.stop()
    assert_tables_match(cluster, engine)


def test_backfill_resumes_inside_a_chunk(cluster, gateway, order_load, create_engine):
    engine, row_count = create_engine(), 20_000
    add_unchanging_orders(gateway, row_count)
    engine.run_until_crash(gateway, row_count // 2, BACKFILL_PROPERTIES)
    cluster.get_primary().kill()
    order_load.wait_for_commits(50)
    assert 0 < len(engine.list_events("orders", "c")) < row_count

    engine.start(gateway, BACKFILL_PROPERTIES)
    engine.wait_until(lambda: gateway.fetch_value(
        "SELECT backfill_state = 'done' FROM walshift_slots"), "the end of the backfill")
    order_load.stop()
    assert_tables_match(cluster, engine)
    copied_events = [event for event in engine.list_events("orders", "c")
                     if event["after"]["order_id"] > 1000]
    assert len(copied_events) <= row_count + MAX_BATCH_SIZE


def test_shards_divide_a_backfill_and_its_changes(cluster, gateway, order_load, create_engine):
    engines = [create_engine(), create_engine()]
    add_unchanging_orders(gateway, 100)
    gateway.execute("CREATE PUBLICATION dbz_publication FOR ALL TABLES")
    for index, engine in enumerate(engines):
        engine.start(gateway, make_shard_properties(index, len(engines)))
    for engine in engines:
        engine.wait_until(lambda: engine.list_events("events"), "the stream")
    cluster.get_primary().kill()
    order_load.wait_for_commits(50)
    order_load.stop()
    gateway.execute("UPDATE orders SET order_id = -order_id WHERE order_id > 1050")
    gateway.execute("SELECT pg_logical_emit_message(true, 'marker', '')")

    for index, engine in enumerate(engines):
        engine.wait_until(lambda: engine.events[-1]["op"] == "m", "the marker")
        tables = engine.build_tables()
        for name, key in ("orders", "order_id"), ("events", "event_id"):
            assert tables[name] == gateway.execute(
                f"SELECT * FROM {name} WHERE walshift_compute_shard(2, {key}) = {index} ORDER BY 1")
        assert any(row[0] < 0 for row in tables["orders"])
