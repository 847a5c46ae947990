"""COPY and INSERT ... SELECT of so many rows that they continue as sorted blocks.

WALSHIFT_BULK_SEED_COUNT sets the number of seeds of the random tests.
"""

import contextlib
import errno
import os
import random
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.server import parse_lsn
from harness.system import run_command, wait_until
from tests.integration.node_support import flip_bit, suspend_statistics
from tests.integration.slot_support import (SUCCESS, capture_sql_state, create_slot,
                                            drop_all_slots, hold_injection_point)

SETTINGS = {"transaction_spill_threshold": "128kB", "memory_budget": "256MB"}
SEED_COUNT = int(os.environ.get("WALSHIFT_BULK_SEED_COUNT", "3"))
ROW_COUNT = 6000
CREATE_ITEMS = """
    DROP TABLE IF EXISTS items;
    CREATE TABLE items (id int PRIMARY KEY, code text UNIQUE, amount int CHECK (amount >= 0));
    CREATE INDEX items_amount ON items (amount)"""
# Its blocks are large enough for table files.
INSERT_WIDE_ROWS = """
    INSERT INTO items SELECT id, repeat(md5(id::text), 4), abs(id) % 7
    FROM generate_series({}, {}) AS id"""


@pytest.fixture(scope="module")
def module_cluster(start_shared_cluster):
    cluster = start_shared_cluster(1, SETTINGS)
    suspend_statistics(cluster.nodes[0])
    return cluster


@pytest.fixture
def node(module_cluster):
    module_cluster.nodes[0].execute(CREATE_ITEMS)
    return module_cluster.nodes[0]


def make_rows(ids):
    return [(row_id, None if row_id % 11 == 0 else f"c{row_id * 7919 % 1000003}", row_id % 7)
            for row_id in ids]


def shuffle_rows(rows):
    return random.Random(1).sample(rows, len(rows))


def copy_rows(connection, rows, target="items", options=""):
    with connection.cursor().copy(f"COPY {target} FROM STDIN {options}") as copy:
        if "binary" in options:
            copy.set_types(["int4", "text", "int4"])
        for row in rows:
            copy.write_row(row)


def check_items(connection, expected, checks_plans=False):
    """Reads the table in both directions, and through each index unless statistics advise not."""
    def fetch_rows(clauses):
        # The planner expects a small limit, and so avoids a sort.
        query = f"SELECT * FROM items {clauses} LIMIT (SELECT NULL::int)"
        if checks_plans:
            assert "Sort" not in str(connection.execute(f"EXPLAIN {query}").fetchall())
        return connection.execute(query).fetchall()

    expected = sorted(expected)
    assert fetch_rows("ORDER BY id") == expected
    assert fetch_rows("ORDER BY id DESC") == expected[::-1]
    assert sorted(fetch_rows("ORDER BY code")) == expected
    assert sorted(fetch_rows("ORDER BY amount")) == expected


def count_wal_entries(node, start_lsn):
    output = run_command(node.cluster.binary, "wal", "dump", node.directory).stdout
    return sum(int(count) for lsn, count in re.findall(r"^(\S+) .* entries=(\d+)", output, re.M)
               if parse_lsn(lsn) >= parse_lsn(start_lsn))


def is_waiting(node):
    return node.fetch_value("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")


@pytest.mark.parametrize("options", ["", "(FORMAT binary)"])
@pytest.mark.parametrize("is_ordered", [True, False])
@pytest.mark.parametrize("is_new_storage", [True, False])
def test_rows_are_readable_before_and_after_the_commit(node, options, is_ordered, is_new_storage):
    rows = make_rows(range(3 * ROW_COUNT))
    start_lsn = node.fetch_value("SELECT pg_current_wal_lsn()::text")
    with node.connect(autocommit=False) as connection:
        if is_new_storage:
            connection.execute("TRUNCATE items")
        copy_rows(connection, rows if is_ordered else shuffle_rows(rows), options=options)
        check_items(connection, rows, checks_plans=True)
        connection.commit()
        check_items(connection, rows, checks_plans=True)
    assert count_wal_entries(node, start_lsn) < len(rows) / 2


@pytest.mark.parametrize("line_number", [1500, ROW_COUNT - 1])
@pytest.mark.parametrize("is_ordered", [True, False])
@pytest.mark.parametrize("bad_row, state, suffix", [
    ((10**6, "new", "x"), "22P02", ", column amount"), ((10**6, "new"), "22P04", ""),
    ((10**6, "new", -1), "23514", ""), ((None, "new", 1), "23502", ""),
    ("earlier id", "23505", ""), ("earlier code", "23505", ""),
    ((-1, "new", 1), "23505", ""), ((10**6, "stored", 1), "23505", "")])
def test_error_names_its_line(node, line_number, is_ordered, bad_row, state, suffix):
    node.execute("INSERT INTO items VALUES (-1, 'stored', 0)")
    rows = make_rows(row_id for row_id in range(2 * ROW_COUNT) if row_id % 11)[:ROW_COUNT]
    rows = rows if is_ordered else shuffle_rows(rows)
    earlier_id, earlier_code, _ = rows[line_number - 300]
    rows[line_number - 1] = {"earlier id": (earlier_id, "new", 1),
                             "earlier code": (10**6, earlier_code, 1)}.get(bad_row, bad_row)
    with node.connect() as connection:
        with pytest.raises(psycopg.Error) as error:
            copy_rows(connection, rows)
        check_items(connection, [(-1, "stored", 0)])
    assert error.value.sqlstate == state
    assert error.value.diag.context == f"COPY items, line {line_number}{suffix}"
    if state == "23505":
        row_id, code, _ = rows[line_number - 1]
        assert error.value.diag.message_detail == (
            f"Key (id)=({row_id}) already exists." if code == "new"
            else f"Key (code)=({code}) already exists.")


def test_defaults_and_rows_without_a_key_follow_the_input_order(node):
    node.execute("CREATE TYPE mood AS ENUM ('low', 'high');"
                 "CREATE TABLE notes (number serial, body text, mood mood,"
                 " size int GENERATED ALWAYS AS (length(body)) STORED, kind text DEFAULT 'k');"
                 "CREATE INDEX ON notes (upper(left(body, 5))) WHERE size < 10")
    # The session inserts the wide rows.
    rows = [("x" * {1500: 5000, 1900: 90_000}.get(index % 2000, 1) + str(index),
             ["low", "high"][index % 2])
            for index in range(2 * ROW_COUNT)]
    with node.connect() as connection:
        copy_rows(connection, rows, "notes (body, mood)")
    assert node.execute("SELECT number, body, mood, size, kind FROM notes") == [
        (index + 1, *row, len(row[0]), "k") for index, row in enumerate(rows)]
    assert node.execute("SELECT number FROM notes WHERE upper(left(body, 5)) = 'X2100'"
                        " AND size < 10") == [(2101,)]
    node.execute("DROP TABLE notes; DROP TYPE mood")


def test_foreign_keys_and_triggers_apply_to_each_row(node):
    node.execute("""
        CREATE TABLE lines (id int PRIMARY KEY, item_id int REFERENCES items);
        CREATE FUNCTION negate_id() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN NEW.id := -NEW.id; RETURN NEW; END'""")
    lines = [(row_id, row_id * 31 % ROW_COUNT) for row_id in range(ROW_COUNT)]
    with node.connect() as connection, connection.transaction(force_rollback=True):
        copy_rows(connection, make_rows(range(ROW_COUNT)))
        with pytest.raises(psycopg.errors.ForeignKeyViolation), connection.transaction():
            copy_rows(connection, [*lines[:4000], (4000, -1), *lines[4001:]], "lines")
        copy_rows(connection, lines, "lines")
        connection.execute("CREATE TRIGGER negate BEFORE INSERT ON lines"
                           " FOR EACH ROW EXECUTE FUNCTION negate_id()")
        copy_rows(connection, lines[1:], "lines")
        assert connection.execute("SELECT count(*), sum(id) FROM lines").fetchall() == [
            (2 * ROW_COUNT - 1, 0)]
    node.execute("DROP TABLE lines; DROP FUNCTION negate_id")


def test_volatile_function_sees_the_earlier_rows(node):
    node.execute("CREATE FUNCTION get_next_amount() RETURNS int LANGUAGE sql"
                 " AS 'SELECT coalesce(max(id), 0) + 1 FROM items';"
                 "INSERT INTO items SELECT id, NULL, get_next_amount()"
                 " FROM generate_series(1, 2500) id; DROP FUNCTION get_next_amount")
    assert node.fetch_value("SELECT count(*) FROM items WHERE id = amount") == 2500


@pytest.mark.parametrize("ending, state", [("COMMIT", "23505"), ("ROLLBACK TO before", SUCCESS)])
@pytest.mark.parametrize("values", ["5000, 'new', 0", f"-1, '{make_rows([5000])[0][1]}', 0"])
def test_blocks_lock_exactly_their_keys(node, ending, state, values):
    with node.connect() as connection, ThreadPoolExecutor(1) as executor:
        connection.execute("BEGIN; SAVEPOINT before")
        copy_rows(connection, make_rows(range(0, 2 * ROW_COUNT, 2)))
        node.execute("INSERT INTO items VALUES (5001, 'c5', 0)")
        insert = executor.submit(capture_sql_state, node, f"INSERT INTO items VALUES ({values})")
        wait_until(lambda: is_waiting(node), "the lock wait")
        connection.execute(ending)
        assert insert.result() == state
        connection.execute("ROLLBACK")


@pytest.mark.parametrize("ending, state", [("COMMIT", "23505"), ("ROLLBACK", SUCCESS)])
@pytest.mark.parametrize("first_id, last_id", [(5000, 5000), (5000, 5500), (-5000, 9000)])
def test_blocks_wait_for_the_locks_of_others(node, ending, state, first_id, last_id):
    insert = "INSERT INTO items SELECT id FROM generate_series({}, {}) id"
    with node.connect() as connection, ThreadPoolExecutor(1) as executor:
        connection.execute(f"BEGIN; {insert.format(first_id, last_id)} WHERE id NOT BETWEEN 0"
                           " AND 4999")
        load = executor.submit(capture_sql_state, node, insert.format(0, ROW_COUNT))
        wait_until(lambda: is_waiting(node), "the lock wait")
        connection.execute(ending)
        assert load.result() == state


def test_rows_are_hidden_until_the_commit(start_cluster):
    [node] = start_cluster(1, SETTINGS).nodes  # Its first load is certain to ingest files.
    node.execute(f"{CREATE_ITEMS}; {INSERT_WIDE_ROWS.format(-10, -1)}")
    old_rows = node.execute("SELECT * FROM items")
    with node.connect() as early, node.connect() as late, ThreadPoolExecutor(1) as executor:
        early.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        with hold_injection_point(node, "chunked_commit_before_commit") as wait_for_hits:
            load = executor.submit(node.execute, INSERT_WIDE_ROWS.format(1, 2 * ROW_COUNT))
            wait_for_hits()
            late.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            check_items(late, old_rows)
            assert node.execute("SELECT * FROM items WHERE id = 5000") == []
        load.result()
        assert node.fetch_value("SELECT amount FROM items WHERE id = 5000") == 2
        assert node.fetch_value("SELECT count(*) FROM items") == 10 + 2 * ROW_COUNT
        for reader in early, late:
            check_items(reader, old_rows)
            assert reader.execute("SELECT * FROM items WHERE id = 5000").fetchall() == []
            assert capture_sql_state(
                reader, "INSERT INTO items VALUES (5000) ON CONFLICT DO NOTHING") == "40001"
            reader.execute("ROLLBACK")


def test_lookup_that_spans_the_start_of_a_commit_finds_no_row(node):
    row_ids = range(5000, 5010)  # The cache also rejects a value whose hash has just been written.
    with node.connect() as connection, ThreadPoolExecutor(len(row_ids) + 1) as executor:
        connection.execute(f"BEGIN; {INSERT_WIDE_ROWS.format(1, ROW_COUNT)}")
        # This commit discards the table's key filter, which would answer the lookups. Its keys lie
        # outside the ranges of the other's, whose replay therefore needs no lookup.
        node.execute("INSERT INTO items SELECT -id, NULL, 100 FROM generate_series(1, 3000) id")
        with hold_injection_point(node, "chunked_commit_before_commit") as wait_for_blocks:
            with hold_injection_point(node, "store_before_lookup") as wait_for_lookups:
                lookups = [executor.submit(node.execute, f"SELECT * FROM items WHERE id = {row_id}")
                           for row_id in row_ids]
                wait_for_lookups(len(row_ids))
                commit = executor.submit(connection.execute, "COMMIT")
                wait_for_blocks()
            assert [row for lookup in lookups for row in lookup.result()] == []
        commit.result()


def test_blocks_replace_rows_whose_deletion_is_not_drained(node):
    rows = make_rows(range(ROW_COUNT))
    with node.connect() as connection:
        copy_rows(connection, rows)
        with hold_injection_point(node, "overlay_before_drain"):
            connection.execute("DELETE FROM items")
            check_items(connection, [])
            copy_rows(connection, rows)
            check_items(connection, rows)
        check_items(connection, rows)


def test_scan_finds_rows_in_a_range_that_was_purged(node):
    for _ in range(2):
        node.execute(INSERT_WIDE_ROWS.format(1, ROW_COUNT))
        assert node.fetch_value("SELECT count(*) FROM items") == ROW_COUNT
        for first_id in range(0, ROW_COUNT, 50):
            node.execute("DELETE FROM items WHERE id BETWEEN %s AND %s", [first_id, first_id + 50])
        for _ in range(3):
            assert node.fetch_value("SELECT count(*) FROM items") == 0


@pytest.mark.parametrize("is_ordered", [True, False])
def test_consumer_gets_the_rows_in_input_order(module_cluster, node, is_ordered):
    rows = make_rows(range(ROW_COUNT))
    rows = rows if is_ordered else shuffle_rows(rows)
    create_slot(node, "bulk")
    try:
        with node.connect() as connection, connection.transaction():
            copy_rows(connection, rows)
            connection.execute("DELETE FROM items WHERE id = 5000")
        changes = node.execute("SELECT data FROM pg_logical_slot_get_changes('bulk', NULL, NULL)")
    finally:
        drop_all_slots(module_cluster)
        module_cluster.wait_for_wal_level("replica")
    assert re.findall(r"(\w+): id\[integer\]:(\d+)", str(changes)) == [
        *(("INSERT", str(row[0])) for row in rows), ("DELETE", "5000")]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_transactions_match_a_model(node, seed):
    generator = random.Random(seed)
    rows = {}
    with node.connect() as connection:
        for _ in range(3):
            connection.execute("BEGIN")
            saved_rows = []
            for step in range(8):
                first_id = generator.randrange(8000)
                ids = range(first_id, first_id + 5000, generator.choice([1, 2]))
                condition = f"id BETWEEN {ids.start} AND {ids.stop - 1} AND id % 3 = {step % 3}"
                selected_ids = [row_id for row_id in range(ids.start, ids.stop)
                                if row_id % 3 == step % 3 and row_id in rows]
                [action] = generator.choices(
                    ["copy", "shuffled", "update", "delete", "truncate", "save", "restore"],
                    [4, 2, 2, 2, 1, 2, 2])
                if action in ("copy", "shuffled"):
                    added = make_rows(row_id for row_id in ids if row_id not in rows)
                    copy_rows(connection, added if action == "copy" else shuffle_rows(added))
                    rows |= {row[0]: row for row in added}
                elif action == "update":
                    connection.execute(f"UPDATE items SET amount = amount + 1 WHERE {condition}")
                    rows |= {row_id: (*rows[row_id][:2], rows[row_id][2] + 1)
                             for row_id in selected_ids}
                elif action == "delete":
                    connection.execute(f"DELETE FROM items WHERE {condition}")
                    for row_id in selected_ids:
                        del rows[row_id]
                elif action == "truncate":
                    connection.execute("TRUNCATE items")
                    rows = {}
                elif action == "save":
                    connection.execute("SAVEPOINT step")
                    saved_rows.append(dict(rows))
                elif saved_rows:
                    connection.execute("ROLLBACK TO step; RELEASE step")
                    rows = saved_rows.pop()
            check_items(connection, rows.values())
            connection.execute("COMMIT")
            check_items(connection, rows.values())


def check_nodes(cluster, expected):
    cluster.wait_for_replay()
    for node in cluster.nodes:
        with node.connect() as connection:
            check_items(connection, expected)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_load_is_atomic_across_kills(start_cluster, seed):
    cluster = start_cluster(3, SETTINGS)
    primary = cluster.get_primary()
    standby = cluster.get_standbys()[0]
    primary.execute(f"{CREATE_ITEMS}; {INSERT_WIDE_ROWS.format(-10, -1)}")
    old_rows = primary.execute("SELECT * FROM items")
    insert = INSERT_WIDE_ROWS.format(1, 2 * ROW_COUNT)
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        # The store's applied LSN passes the blocks that wait here.
        wait_for_file = stack.enter_context(hold_injection_point(standby, "store_before_ingestion"))
        wait_for_commit = stack.enter_context(
            hold_injection_point(primary, "chunked_commit_before_commit"))
        load = executor.submit(capture_sql_state, primary, insert)
        wait_for_file()
        wait_for_commit()
        if seed % 3 == 0:
            standby.kill()
            standby.start()
            with standby.connect() as connection:
                check_items(connection, old_rows)
        else:
            cluster.kill([primary, standby] if seed % 3 == 1 else cluster.nodes)
        stack.close()
        assert (load.result() == SUCCESS) == (seed % 3 == 0)
    if seed % 3 > 0:
        with contextlib.ExitStack() as stack:
            cluster.start()
            check_nodes(cluster, old_rows)
            # On this node, the second load meets the keys of the first.
            stack.enter_context(hold_injection_point(standby, "overlay_before_drain"))
            cluster.get_primary().execute(insert)
    rows = cluster.get_primary().execute("SELECT * FROM items")
    assert len(rows) == 10 + 2 * ROW_COUNT
    cluster.kill()
    cluster.start()
    check_nodes(cluster, rows)


def test_cancelled_commit_leaves_no_rows(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    [node] = cluster.nodes
    node.execute(CREATE_ITEMS)
    with hold_injection_point(node, "overlay_before_drain"):
        with node.connect() as connection, ThreadPoolExecutor(1) as executor:
            with hold_injection_point(node, "store_before_ingestion") as wait_for_hits:
                load = executor.submit(capture_sql_state, connection,
                                       INSERT_WIDE_ROWS.format(1, 2 * ROW_COUNT))
                wait_for_hits()
                connection.cancel()
                assert load.result() == "57014"
        check_nodes(cluster, [])
        node.execute(INSERT_WIDE_ROWS.format(3001, 3000 + ROW_COUNT))
        node.execute("INSERT INTO items VALUES (2000, 'single', 0)")
        rows = node.execute("SELECT * FROM items")
        assert len(rows) == ROW_COUNT + 1
    node.restart()
    check_nodes(cluster, rows)


def test_load_continues_after_a_table_file_has_found_no_space(start_cluster, restart_with_faults):
    cluster = start_cluster(1, SETTINGS)
    [node] = cluster.nodes
    faults = restart_with_faults(node)
    node.execute(CREATE_ITEMS)
    with faults.fail_calls("write_errno", errno.ENOSPC, "store/ingest", max_failure_count=2):
        node.execute(INSERT_WIDE_ROWS.format(1, 2 * ROW_COUNT))
        assert faults.failure_count > 0
    rows = node.execute("SELECT * FROM items")
    assert len(rows) == 2 * ROW_COUNT
    node.kill()
    node.start()
    check_nodes(cluster, rows)


def test_load_whose_wal_is_dropped_by_force_leaves_no_rows(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    [node] = cluster.nodes
    node.execute(CREATE_ITEMS)
    with ThreadPoolExecutor(1) as executor:
        with hold_injection_point(node, "chunked_commit_after_chunk") as wait_for_hits:
            load = executor.submit(node.execute, INSERT_WIDE_ROWS.format(1, 3 * ROW_COUNT))
            wait_for_hits()
            node.execute("CREATE TABLE before_checkpoint ()")
            node.execute("CHECKPOINT")
            node.execute("CREATE TABLE after_checkpoint ()")
        load.result()  # Its table files are durable, but the state that lists their keys is not.
    node.kill()
    path = min(node.directory.glob("wal/*.wal"))
    flip_bit(path, path.read_bytes().index(b"after_checkpoint"))
    cluster.run_command("force-primary", "--to", node.name, "--accept-data-loss")
    node.pid = node.get_status()["pid"]
    check_nodes(cluster, [])
    node.restart()
    check_nodes(cluster, [])
