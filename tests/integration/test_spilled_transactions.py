"""SQL semantics at the lowest spill threshold, where a few rows make a transaction large.

WALSHIFT_SPILL_SEED_COUNT sets the number of seeds of the random tests.
"""

import contextlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration import test_isolation as isolation
from tests.integration.slot_support import (SUCCESS, capture_sql_state, create_slot,
                                            hold_injection_point)
from tests.integration.sql_outcome import describe_difference, read_outcome

SETTINGS = {"transaction_spill_threshold": "1kB"}
SEED_COUNT = int(os.environ.get("WALSHIFT_SPILL_SEED_COUNT", "2"))
KEY_COUNT = 40
# The second message spills the first, and all earlier writes and row locks.
FORCE_SPILL = ("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1024))"
               " FROM generate_series(1, 2)")

SCHEMA = """
    DROP TABLE IF EXISTS orders, lines, notes;
    CREATE TABLE orders (id int PRIMARY KEY, code int UNIQUE, amount int);
    CREATE INDEX ON orders (amount) WHERE amount % 2 = 0;
    CREATE UNIQUE INDEX ON orders ((-id));
    CREATE TABLE lines (id int PRIMARY KEY,
        order_id int REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE INDEX ON lines (order_id);
    CREATE TABLE notes (code int REFERENCES orders (code) ON DELETE SET NULL ON UPDATE CASCADE)"""
SERIES = "FROM generate_series({low}, {high}) AS i"
RANGE = "BETWEEN {low} AND {high}"
WRITES = [
    f"INSERT INTO orders SELECT i, i, {{low}} {SERIES} ON CONFLICT DO NOTHING",
    f"INSERT INTO orders SELECT i, i, 0 {SERIES} ON CONFLICT (code) DO UPDATE SET amount = {{low}}",
    f"UPDATE orders SET amount = amount + 1 WHERE id {RANGE}",
    f"UPDATE orders SET amount = amount + 2 WHERE amount % 2 = 0 AND amount {RANGE}",
    f"UPDATE orders SET id = -id WHERE abs(id) {RANGE}",
    f"UPDATE orders SET code = -code WHERE abs(code) {RANGE}",
    f"DELETE FROM orders WHERE abs(id) {RANGE}",
    f"INSERT INTO lines SELECT id + {{low}}, id FROM orders WHERE code {RANGE}"
    " ON CONFLICT (id) DO UPDATE SET order_id = excluded.order_id",
    f"DELETE FROM lines WHERE order_id {RANGE}",
    f"INSERT INTO notes SELECT code FROM orders WHERE id {RANGE}",
    "DELETE FROM notes WHERE code IS NULL",
    f"SELECT * FROM orders WHERE code {RANGE} FOR SHARE",
]
SCHEMA_CHANGES = [
    "TRUNCATE lines",
    "ALTER TABLE orders ADD COLUMN IF NOT EXISTS extra int DEFAULT {low}",
    "ALTER TABLE orders DROP COLUMN IF EXISTS extra",
    "ALTER TABLE orders ALTER amount TYPE int USING amount % 7",
    "CREATE INDEX IF NOT EXISTS notes_code ON notes (code)",
    "DROP INDEX IF EXISTS notes_code",
]
TABLE_READS = ["SELECT * FROM orders", "SELECT * FROM lines", "SELECT * FROM notes"]
# (table, indexed expression, condition that lets the planner use the index)
INDEXES = [("orders", "code", "true"), ("orders", "-id", "true"),
           ("orders", "amount", "amount % 2 = 0"), ("lines", "order_id", "true"),
           ("notes", "code", "true")]
COUNT_VIOLATIONS = "SELECT " + ", ".join([
    *(f"(SELECT count(*) FROM {table} WHERE {key} > -1000 AND {condition})"
      f" - (SELECT count({key}) FILTER (WHERE {condition}) FROM {table})"
      for table, key, condition in INDEXES),
    "(SELECT count(*) FROM lines WHERE order_id NOT IN (SELECT id FROM orders))",
    "(SELECT count(code) FROM notes WHERE code NOT IN (SELECT code FROM orders))"])


def generate_statement(generator, templates):
    low = generator.randrange(1, KEY_COUNT)
    return generator.choice(templates).format(low=low, high=low + generator.choice([0, 3, 12]))


def generate_transaction(generator):
    yield "BEGIN; SAVEPOINT s"
    for _ in range(generator.choice([1, 4, 16])):
        yield generate_statement(generator, generator.choices(
            [WRITES, SCHEMA_CHANGES, [*TABLE_READS, COUNT_VIOLATIONS],
             ["SAVEPOINT s", "ROLLBACK TO s", "RELEASE s; SAVEPOINT s"]], [12, 1, 2, 4])[0])
        if generator.random() < 0.1:
            yield ("DECLARE c CURSOR FOR SELECT * FROM orders ORDER BY code DESC; FETCH 2 FROM c;"
                   f" {generate_statement(generator, WRITES)}; FETCH ALL FROM c")
            yield "CLOSE ALL"
    yield generator.choice(["COMMIT"] * 9 + ["ROLLBACK"])
    yield from [*TABLE_READS, COUNT_VIOLATIONS]


def read_tables(node):
    with node.connect() as connection:
        return [read_outcome(connection, query.encode())["rows"] for query in TABLE_READS]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_transactions_match_postgres(start_cluster, postgres, seed):
    cluster = start_cluster(1, SETTINGS)
    node = cluster.nodes[0]
    if seed % 2:
        create_slot(node, "rich_mode")
    generator = random.Random(seed)
    with node.connect() as connection, postgres.connect() as reference:
        def compare_transactions():
            for statement in (text.encode() for _ in range(15)
                              for text in generate_transaction(generator)):
                expected = read_outcome(reference, statement)
                actual = read_outcome(connection, statement)
                assert actual == expected, describe_difference(statement, expected, actual)
                if "sql_state" in expected:
                    assert expected["sql_state"] == b"23505", statement
                    for session in connection, reference:
                        session.execute("ROLLBACK TO s")

        connection.execute(SCHEMA)
        reference.execute(SCHEMA)
        for _ in range(2):
            compare_transactions()
            with hold_injection_point(node, "overlay_before_drain"):
                compare_transactions()
                node.execute("CHECKPOINT")
    cluster.kill()
    cluster.start()
    assert read_tables(node) == read_tables(postgres)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_concurrent_transactions_keep_indexes_and_foreign_keys(start_cluster, seed):
    cluster = start_cluster(2, SETTINGS)
    primary = cluster.get_primary()
    primary.execute(SCHEMA)
    if seed % 2:
        create_slot(primary, "rich_mode")

    def run_session(index):
        generator = random.Random(f"{seed}-{index}")
        level = "REPEATABLE READ" if index == 1 else "READ COMMITTED"
        with primary.connect() as connection:
            connection.execute("SET lock_timeout = '30ms'")  # Deadlocks are frequent.
            for _ in range(100):
                first, second, third = (generate_statement(generator, WRITES) for _ in range(3))
                statements = generator.choice([
                    first, f"BEGIN ISOLATION LEVEL {level}; {first}; SAVEPOINT s; {second};"
                           f" ROLLBACK TO s; {third}; COMMIT"])
                if index == 0:
                    statements = generate_statement(generator, [
                        statements, *SCHEMA_CHANGES, "DROP INDEX CONCURRENTLY IF EXISTS notes_code",
                        "CREATE INDEX CONCURRENTLY IF NOT EXISTS notes_code ON notes (code)"])
                assert capture_sql_state(connection, statements) in (
                    SUCCESS, "23503", "23505", "40001", "40P01", "55P03"), statements
                connection.execute("ROLLBACK")
                assert not any(standby.execute(COUNT_VIOLATIONS)[0])

    cluster.wait_for_replay()
    [standby] = cluster.get_standbys()
    with ThreadPoolExecutor(5) as pool:
        list(pool.map(run_session, range(5)))
    cluster.wait_for_replay()
    assert read_tables(standby) == read_tables(primary)


class SpillingConnection:
    """Spills after each statement that can have locked a row."""

    def __init__(self, connection):
        self.connection = connection
        self.info = connection.info

    def execute(self, statement, **options):
        cursor = self.connection.execute(statement, **options)
        if cursor.rowcount > 0:
            self.connection.execute(FORCE_SPILL)
        return cursor


@pytest.fixture(scope="module")
def runners(start_shared_cluster, postgres):
    with contextlib.ExitStack() as stack:
        runner = isolation.WalshiftRunner(start_shared_cluster(1, SETTINGS).nodes[0], stack)
        runner.sessions = {name: SpillingConnection(connection)
                           for name, connection in runner.sessions.items()}
        yield runner, isolation.PostgresRunner(postgres, stack)


@pytest.fixture
def level():
    return "READ COMMITTED"


# These tests run again, with this module's fixtures.
test_schedule_matches_postgres = isolation.test_schedule_matches_postgres
test_statement_pairs_match_postgres = isolation.test_statement_pairs_match_postgres
test_row_lock_modes_match_postgres = isolation.test_row_lock_modes_match_postgres
test_foreign_key_pairs_match_postgres = isolation.test_foreign_key_pairs_match_postgres
test_deadlock_aborts_one_session = isolation.test_deadlock_aborts_one_session


@pytest.mark.parametrize("mode", ["KEY SHARE", "NO KEY UPDATE"])
def test_holder_of_a_spilled_lock_precedes_its_waiters(runners, mode):
    lock = "SELECT * FROM t WHERE id = 1 FOR"
    # The first result of b has no rows, so its lock stays in memory and c queues behind it.
    isolation.compare_schedules(runners, "READ COMMITTED", [[
        f"a: {lock} KEY SHARE", f"b: SELECT WHERE false; {lock} KEY SHARE",
        f"c: {isolation.DELETE}", "a: SET LOCAL lock_timeout = '5s'", f"a: {lock} {mode} NOWAIT",
        "a: COMMIT", "b: COMMIT"]])
