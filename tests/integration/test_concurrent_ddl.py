"""Schema changes that run beside writers."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.system import wait_until
from tests.integration.slot_support import SUCCESS, capture_sql_state, hold_injection_point

ROW_COUNT = 5000
CREATE_INDEX = "CREATE UNIQUE INDEX CONCURRENTLY items_code ON items (code)"
IS_VALID = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'items_code'::regclass"


@pytest.fixture
def node(shared_node):
    shared_node.execute("DROP TABLE IF EXISTS items;"
                        "CREATE TABLE items (id int PRIMARY KEY, code int);"
                        f"INSERT INTO items SELECT id, id FROM generate_series(1, {ROW_COUNT}) id")
    return shared_node


def wait_for_lock_wait(node):
    wait_until(lambda: node.execute("SELECT 1 FROM pg_stat_activity"
                                    " WHERE wait_event_type = 'Lock'"), "a lock wait")


@pytest.mark.parametrize("kind", ["UNIQUE INDEX", "INDEX"])
def test_index_built_beside_writers_has_every_row(node, kind):
    is_stopping = threading.Event()

    def write_rows(seed):
        generator = random.Random(seed)
        with node.connect() as connection:
            for new_number in range(2 * ROW_COUNT + seed, 2**31, 4):
                if is_stopping.is_set():
                    return
                connection.execute(generator.choice([
                    "UPDATE items SET code = {1} WHERE id = {0}",
                    "UPDATE items SET code = NULL WHERE id = {0}",
                    "UPDATE items SET id = -{1} WHERE id = {0}",
                    "DELETE FROM items WHERE id = {0}",
                    "INSERT INTO items VALUES ({0}, {1}) ON CONFLICT DO NOTHING",
                ]).format(generator.randrange(ROW_COUNT), new_number))

    with ThreadPoolExecutor(4) as executor:
        writers = [executor.submit(write_rows, seed) for seed in range(4)]
        wait_until(lambda: node.execute("SELECT 1 FROM items WHERE id < 0"), "the writers")
        state = capture_sql_state(node, CREATE_INDEX.replace("UNIQUE INDEX", kind))
        is_stopping.set()
    assert [writer.result() for writer in writers] and state == SUCCESS
    assert node.fetch_value(IS_VALID)
    query = "SELECT * FROM items WHERE {} > 0 ORDER BY id + 0"
    assert node.execute(query.format("code")) == node.execute(query.format("code + 0"))


def test_duplicate_written_during_the_build_leaves_an_unused_index(node):
    with ThreadPoolExecutor(1) as executor:
        with hold_injection_point(node, "index_build_before_step") as wait_for_hits:
            build = executor.submit(capture_sql_state, node, CREATE_INDEX)
            wait_for_hits()
            node.execute("INSERT INTO items VALUES (-1, 1), (-2, 2)")
            node.execute("DELETE FROM items WHERE id = 1")
            assert capture_sql_state(node, "INSERT INTO items VALUES (-3, 1)") == "23505"
        assert build.result() == "23505"
    assert not node.fetch_value(IS_VALID)
    assert node.fetch_value("SELECT id FROM items WHERE code = 4000") == 4000
    node.execute("ALTER TABLE items ALTER code SET NOT NULL")
    assert capture_sql_state(
        node, "ALTER TABLE items REPLICA IDENTITY USING INDEX items_code") == "42809"
    node.execute("DROP INDEX CONCURRENTLY items_code")


@pytest.mark.parametrize("definition", ["((1 / code))", "(code) WHERE 1 / code = 0"])
def test_rows_that_fail_the_build_remain_writable(node, definition):
    node.execute("UPDATE items SET code = 0 WHERE id >= 4000")
    assert capture_sql_state(node, f"CREATE INDEX CONCURRENTLY ON items {definition}") == "22012"
    node.execute("UPDATE items SET code = code WHERE id = 4000;"
                 "UPDATE items SET code = 1 WHERE id = 4001;"
                 "UPDATE items SET code = 2, id = 9000 WHERE id = 4002;"
                 "DELETE FROM items WHERE id > 4000 AND code = 0")
    assert node.execute("SELECT * FROM items WHERE id >= 4000 ORDER BY id") == [
        (4000, 0), (4001, 1), (9000, 2)]


def test_build_succeeds_if_failing_rows_are_corrected_first(node):
    node.execute("UPDATE items SET code = 0 WHERE id IN (2, 3)")
    with ThreadPoolExecutor(1) as executor:
        with hold_injection_point(node, "index_build_before_step") as wait_for_hits:
            build = executor.submit(capture_sql_state, node,
                                    "CREATE INDEX CONCURRENTLY ON items ((1 / code))")
            wait_for_hits()
            # Either row could be behind the position of the build.
            assert capture_sql_state(node, "UPDATE items SET id = -2 WHERE id = 2") == "22012"
            assert capture_sql_state(node, "UPDATE items SET code = 0 WHERE id = 1") == "22012"
            node.execute("UPDATE items SET code = 1 WHERE id = 2; DELETE FROM items WHERE id = 3")
        assert build.result() == SUCCESS
    assert sorted(node.execute("SELECT id FROM items WHERE 1 / code = 1")) == [(1,), (2,)]


def test_concurrently_is_refused_in_a_block(node):
    assert capture_sql_state(node, f"BEGIN; {CREATE_INDEX}") == "25001"
    assert capture_sql_state(node, "SELECT 1; DROP INDEX CONCURRENTLY items_code") == "25001"


@pytest.mark.parametrize("statement", [
    CREATE_INDEX, "ALTER TABLE items ADD COLUMN priority int NOT NULL DEFAULT 1"])
def test_writers_pass_a_schema_change_that_waits_for_a_long_transaction(node, statement):
    with ThreadPoolExecutor(1) as executor:
        with node.connect(autocommit=False) as long_transaction:
            long_transaction.execute("DELETE FROM items WHERE id = 1")
            with node.connect(options="-c lock_timeout=100ms") as connection:
                assert capture_sql_state(connection, statement) == "55P03"
            change = executor.submit(capture_sql_state, node, statement)
            wait_for_lock_wait(node)
            node.execute("DELETE FROM items WHERE id = 2")
            assert not change.done()
        assert change.result() == SUCCESS


def test_deadlock_of_two_column_additions_is_detected(node):
    with node.connect() as first, node.connect() as second, ThreadPoolExecutor(2) as executor:
        for connection in first, second:
            connection.execute("BEGIN; SELECT 1 FROM items LIMIT 1")
        states = executor.map(lambda connection: capture_sql_state(connection,
                                                                   "ALTER TABLE items ADD x int"),
                              [first, second])
        assert sorted(states) == [SUCCESS, "40P01"]


def test_renamed_label_is_not_compared_with_the_rows_of_an_older_snapshot(node):
    node.execute("CREATE TYPE stage AS ENUM ('new'); CREATE TABLE orders AS SELECT 'new'::stage")
    with node.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM items LIMIT 1")
        node.execute("ALTER TYPE stage RENAME VALUE 'new' TO 'open'")
        assert capture_sql_state(reader, "SELECT FROM orders WHERE stage = 'open'") == "40001"
    node.execute("DROP TABLE orders; DROP TYPE stage")
