"""Slots that lag, or are many, stay within a node's memory, disk space and time."""

import contextlib
import json
import select
import shutil

import pytest

from bench.memory import read_peak_memory
from harness.system import read_cpu_seconds, wait_until
from tests.integration.slot_support import (DROP_SLOT, PEEK_CHANGES, capture_sql_state, create_slot,
                                            get_slot_column, hold_injection_point, open_cursor)
from tests.known_issues.support import fill_disk, restart_on_small_disk

SETTINGS = {"memory_budget": "64MB"}
MEMORY_LIMIT = 96 << 20  # 1.5 times the budget, on top of what the idle node has.
CREATE_JSON_SLOT = "SELECT pg_create_logical_replication_slot('orders', 'wal2json')"


@pytest.fixture
def node(start_cluster):
    return start_cluster(1, SETTINGS).nodes[0]


def test_schema_history_of_a_lagging_slot_is_not_kept_in_memory(node):
    idle_peak = read_peak_memory(node.pid)
    labels = ", ".join(f"'{index:060}'" for index in range(5000))
    node.execute(f"CREATE TYPE stage AS ENUM ({labels}); CREATE TABLE deals (c0 int)")
    create_slot(node, "orders")
    with node.connect() as session:
        for index in range(300):
            session.execute(f"ALTER TYPE stage ADD VALUE 'v{index}';"
                            f"ALTER TABLE deals RENAME c{index} TO c{index + 1}")
            session.execute("INSERT INTO deals VALUES (1)")
            if index == 150:
                create_slot(node, "later")
    expected = [f"table public.deals: INSERT: c{index + 1}[integer]:1" for index in range(300)]

    def peek_rows(name):
        return [line for (line,) in node.execute(PEEK_CHANGES, [name]) if line.startswith("table")]

    node.execute("CHECKPOINT")
    node.restart()
    assert peek_rows("later") == expected[151:]
    assert peek_rows("orders") == expected
    assert read_peak_memory(node.pid) - idle_peak < MEMORY_LIMIT
    node.execute("SELECT pg_drop_replication_slot('orders')")
    node.execute("CHECKPOINT")
    node.execute("CREATE TABLE other ()")
    assert peek_rows("later") == expected[151:]


@pytest.mark.parametrize("options", [{}, {"write-in-chunks": "on"}, {"format-version": "2"}],
                         ids=["transaction", "chunks", "rows"])
def test_stream_escapes_a_long_value_within_the_budget(node, options):
    body = "\x01é\"" * 1_000_000 + "\x02" * 5_000_000
    node.execute("CREATE TABLE notes (id int, body text); ALTER TABLE notes REPLICA IDENTITY FULL")
    node.execute("INSERT INTO notes VALUES (1, repeat(%s, 1000000) || repeat(chr(2), 5000000))",
                 [body[:3]])
    node.execute(CREATE_JSON_SLOT)
    node.execute("UPDATE notes SET id = 2")
    node.execute("CHECKPOINT")
    node.restart()
    idle_peak = read_peak_memory(node.pid)
    with open_cursor(node) as stream:
        stream.start_replication("orders", options=options)
        output = b""
        while len(output) < len(body):
            select.select([stream], [], [], 1)
            output += message.payload if (message := stream.read_message()) else b""
    assert output.count(json.dumps(body, ensure_ascii=False).encode()) == 2
    assert read_peak_memory(node.pid) - idle_peak < MEMORY_LIMIT


def test_mass_invalidation_takes_linear_time(node):
    """Commits wait behind the invalidation records. Load changes CPU time less than latency."""
    start_seconds = read_cpu_seconds(node.pid)
    node.execute("SELECT pg_create_logical_replication_slot('slot' || i, 'test_decoding')"
                 " FROM generate_series(1, 2000) i")
    creation_seconds = read_cpu_seconds(node.pid) - start_seconds
    node.execute("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 2000000))")
    start_seconds = read_cpu_seconds(node.pid)
    node.execute("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
    node.execute("SELECT pg_reload_conf()")
    wait_until(lambda: node.get_wal_level() == "replica", "the invalidations")
    assert read_cpu_seconds(node.pid) - start_seconds < creation_seconds


def test_invalidated_local_slot_frees_a_full_disk(node):
    directory = restart_on_small_disk(node, 128)
    create_slot(node, "orders", "local")
    with node.connect() as session:
        for _ in range(70):
            session.execute("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000))")
    node.execute("CHECKPOINT")
    fill_disk(directory)
    wait_until(lambda: shutil.disk_usage(directory).free > 32 << 20, "the removal of WAL", 20)
    assert get_slot_column(node, "orders", "invalidation_reason") == "wal_removed"
    node.execute(DROP_SLOT, ["orders"])


def test_large_transaction_does_not_fill_a_standby_that_retains_a_slot(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[-1]
    restart_on_small_disk(standby, 150)
    primary.execute("CREATE TABLE notes (body text)")
    create_slot(primary, "orders")
    insert = "INSERT INTO notes SELECT repeat('x', 100000) FROM generate_series(1, %s)"
    assert capture_sql_state(primary, insert, [1500]) == "53100"
    primary.execute(insert, [1])
    cluster.wait_for_replay()
    assert len(standby.execute(PEEK_CHANGES, ["orders"])) == 3


def test_local_slot_of_the_primary_needs_no_space_on_a_standby(start_cluster):
    cluster = start_cluster(3)
    primary, standby = cluster.get_primary(), cluster.get_standbys()[-1]
    with hold_injection_point(standby, "disk_full"):
        wait_until(lambda: standby.get_status()["problems"], "the report of the full disk")
        create_slot(primary, "orders", "local")
        primary.execute("CREATE TABLE notes AS"
                        " SELECT repeat('x', 100000) FROM generate_series(1, 400)")
    assert primary.fetch_value("SELECT count(*) FROM notes") == 400


def test_lagging_consumers_share_the_tables_of_their_catalogs(node):
    create_slot(node, "oldest")
    columns = ", ".join(f"c{index} text" for index in range(1000))
    for index in range(50):
        node.execute(f"CREATE TABLE t{index} ({columns})")
    names = [f"s{index}" for index in range(20)]
    with node.connect() as session:
        for name in names:
            create_slot(node, name)
            session.execute("SELECT pg_logical_emit_message(false, 'filler', repeat('x', 500000))"
                            " FROM generate_series(1, 20)")
            session.execute(f"CREATE SCHEMA {name}")
    node.execute("CHECKPOINT")
    node.restart()
    idle_peak = read_peak_memory(node.pid)
    with contextlib.ExitStack() as stack:
        for name in reversed(names):
            stream = stack.enter_context(open_cursor(node))
            stream.start_replication(name)
            wait_until(stream.read_message, "the first message")
        assert read_peak_memory(node.pid) - idle_peak < 48 << 20
