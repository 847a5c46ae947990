"""Runs schedules of concurrent sessions on Walshift and PostgreSQL, and compares each step."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import psycopg
import pytest

STEP_TIMEOUT_SECONDS = 60

SETUP = """
    DROP TABLE IF EXISTS t;
    CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, amount int CHECK (amount >= 0));
    CREATE SEQUENCE s OWNED BY t.id;
    CREATE INDEX ON t (amount);
    INSERT INTO t VALUES (1, 1, 10), (2, 2, 20)"""

READ = "SELECT * FROM t ORDER BY id"
INCREMENT = "UPDATE t SET amount = amount + 1 WHERE id = 1"
DELETE = "DELETE FROM t WHERE id = 1"
INSERT = "INSERT INTO t VALUES (3, 3, 30)"
UPDATE_CODE = "UPDATE t SET code = 3 WHERE id = 1"
UPDATE_ID = "UPDATE t SET id = 3 WHERE id = 1"
SET_READ_COMMITTED = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED"
LOCK_ROW = "SELECT * FROM t WHERE id = 1 FOR UPDATE"
PADDING_SETUP = f"{SETUP}; DROP TABLE IF EXISTS padding; CREATE TABLE padding (body text)"
PADDING = "INSERT INTO padding SELECT repeat('x', 1000) FROM generate_series(1, 100)"
INSERTS_OF_ID_1 = [
    "INSERT INTO t VALUES (1, 4, 0)",
    "INSERT INTO t VALUES (1, 4, 0) ON CONFLICT (id) DO UPDATE SET amount = t.amount + 1",
]
INSERTS_OF_CODE_1 = [
    "INSERT INTO t VALUES (4, 1, 0)",
    "INSERT INTO t VALUES (4, 1, 0) ON CONFLICT (code) DO UPDATE SET amount = t.amount + 1",
]

# Under REPEATABLE READ, Walshift refuses to insert a key that the snapshot still has. PostgreSQL
# accepts it, and then shows the transaction two rows with that key.
KEY_REUSE_PAIRS = [*product([DELETE, UPDATE_ID], INSERTS_OF_ID_1),
                   *product([DELETE, UPDATE_CODE], INSERTS_OF_CODE_1)]

# Session a runs a first statement and stays open while session b runs a second one.
FIRST_STATEMENTS = [
    INCREMENT,
    DELETE,
    INSERT,
    "UPDATE t SET amount = amount WHERE id = 1",
    "UPDATE t SET amount = 0 WHERE id = 1",
    UPDATE_CODE,
    UPDATE_ID,
    "SELECT * FROM t WHERE id = 1 FOR UPDATE",
]
SECOND_STATEMENTS = [
    READ,
    INSERT,
    INCREMENT + " RETURNING *",
    DELETE + " RETURNING *",
    "UPDATE t SET amount = amount - 10 WHERE id = 1",
    "UPDATE t SET amount = amount - 10 WHERE id = 1 AND amount >= 10",
    "UPDATE t SET amount = amount + 1 WHERE id = 3",
    "UPDATE t SET amount = amount + 1 WHERE code = 1",
    "UPDATE t SET amount = amount * 2",
    "DELETE FROM t WHERE amount = 10",
    "INSERT INTO t VALUES (4, 3, 0)",
    INSERT + " ON CONFLICT DO NOTHING",
    INSERT + " ON CONFLICT (id) DO UPDATE SET amount = t.amount + 1",
    *INSERTS_OF_ID_1,
    *INSERTS_OF_CODE_1,
    "SELECT * FROM t WHERE amount = 10 FOR UPDATE",
    "SELECT * FROM t WHERE id = 1 FOR UPDATE NOWAIT",
    READ + " FOR UPDATE SKIP LOCKED",
]

# Each step is "session: statement".
SCHEDULES = {
    "dirty_write": [f"a: {INCREMENT}", "b: UPDATE t SET amount = 0",
                    "a: UPDATE t SET amount = 21 WHERE id = 2", "a: COMMIT"],
    "aborted_read": [f"a: {INCREMENT}", f"b: {READ}", "a: ROLLBACK", f"b: {READ}"],
    "intermediate_read": [f"a: {INCREMENT}", f"b: {READ}", f"a: {INCREMENT}", "a: COMMIT",
                          f"b: {READ}"],
    "circular_information_flow": [f"a: {INCREMENT}", f"b: {INSERT}", f"a: {READ}", f"b: {READ}"],
    "observed_transaction_vanishes": ["a: UPDATE t SET amount = 15", f"b: {INCREMENT}", "a: COMMIT",
                                      f"c: {READ}", "b: COMMIT", f"c: {READ}"],
    "predicate_write_skew": [f"a: {READ}", f"b: {READ}", f"a: {INSERT}",
                             "b: INSERT INTO t VALUES (4, 4, 40)"],
    "read_skew": [f"a: {READ}", "b: UPDATE t SET amount = 15", "b: COMMIT", f"a: {READ}"],
    "phantom": ["a: SELECT count(*) FROM t WHERE amount > 5", f"b: {INSERT}", "b: COMMIT",
                "a: SELECT count(*) FROM t WHERE amount > 5", "a: DELETE FROM t WHERE id = 3"],
    "lost_update": [f"a: {READ}", f"b: {INCREMENT}", "b: COMMIT", f"a: {INCREMENT}"],
    "write_skew": [f"a: {READ}", f"b: {READ}", f"a: {INCREMENT}", "b: DELETE FROM t WHERE id = 2"],
    "queue_order": [f"a: {INCREMENT}", "b: UPDATE t SET amount = amount * 2 WHERE id = 1",
                    "a: COMMIT", f"c: {INCREMENT}", "b: COMMIT", f"c: {READ}"],
    "savepoint_releases_lock": ["a: SAVEPOINT s", f"a: {DELETE}", f"b: {INCREMENT}",
                                "a: ROLLBACK TO s", "b: COMMIT", f"a: {READ}"],
    "error_releases_lock": [f"a: {DELETE}", f"b: {INCREMENT}", "a: SELECT 1 / 0"],
    "drop_beside_writers": [f"a: {INCREMENT}", "b: ALTER TABLE t DROP COLUMN amount",
                            f"c: {INCREMENT}", "a: COMMIT", "b: COMMIT"],
    "truncate_beside_writers": [f"a: {INSERT}", "b: TRUNCATE t", f"c: {INSERT}", "a: COMMIT",
                                "b: COMMIT"],
    "added_column": ["a: ALTER TABLE t ADD COLUMN extra int DEFAULT 7",
                     f"b: {INCREMENT} RETURNING *", "a: COMMIT"],
    "check_sees_concurrent_commit": ["b: SELECT 1", f"a: {INSERT}",
                                     "b: ALTER TABLE t ADD CHECK (amount < 25)", "a: COMMIT"],
    "concurrent_index_builds": ["a: CREATE INDEX first ON t (code)",
                                "b: CREATE INDEX second ON t (code)", "a: COMMIT", "b: COMMIT",
                                "c: DROP INDEX first, second"],
    "index_sees_concurrent_commit": ["a: INSERT INTO t VALUES (3, 3, 10)",
                                     "b: CREATE UNIQUE INDEX ON t (amount)", "a: COMMIT"],
    "sequence_restart": [f"b: {READ}", "a: ALTER SEQUENCE s RESTART 50", "b: SELECT nextval('s')",
                         "a: COMMIT"],
    "lock_table": ["a: LOCK t IN SHARE MODE", f"b: {READ}", "c: LOCK t NOWAIT", f"b: {INSERT}",
                   "a: COMMIT"],
}


@pytest.fixture(params=["READ COMMITTED", "REPEATABLE READ"])
def level(request):
    return request.param


def execute_step(connection, statement):
    try:
        cursor = connection.execute(statement, prepare=False)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.statusmessage, cursor.fetchall() if cursor.description else None


class ScheduleRunner:
    def __init__(self, server, stack):
        self.pool = stack.enter_context(ThreadPoolExecutor())
        self.monitor = stack.enter_context(server.connect())
        self.sessions = {name: stack.enter_context(server.connect()) for name in "abc"}

    def wait_until_idle_or_blocked(self, futures):
        deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
        while running := {self.sessions[name].info.backend_pid
                          for name, future in futures.items() if not future.done()}:
            blocked = self.monitor.execute(self.blocked_query)
            if running <= {pid for (pid,) in blocked}:
                return
            assert time.monotonic() < deadline, f"sessions {running} neither end nor block"

    def run_schedule(self, level, steps, setup=SETUP, final_read=READ):
        """Returns the result of each step, and the final rows."""
        self.monitor.execute(setup)
        names = sorted({step[0] for step in steps})
        for name in names:
            self.sessions[name].execute(f"BEGIN ISOLATION LEVEL {level}")
        last_futures = {}
        history = []
        for step in steps + [f"{name}: COMMIT" for name in names]:
            name, statement = step.split(": ", 1)
            if name in last_futures:
                last_futures[name].result(STEP_TIMEOUT_SECONDS)
            last_futures[name] = self.pool.submit(execute_step, self.sessions[name], statement)
            history.append((step, last_futures[name]))
            self.wait_until_idle_or_blocked(last_futures)
        results = [(step, future.result(STEP_TIMEOUT_SECONDS)) for step, future in history]
        return results, execute_step(self.monitor, final_read)


class WalshiftRunner(ScheduleRunner):
    blocked_query = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


class PostgresRunner(ScheduleRunner):
    # PostgreSQL's wait event stays set between the grant and the wakeup of the process.
    blocked_query = "SELECT pid FROM pg_locks WHERE NOT granted"


@pytest.fixture(scope="module")
def runners(shared_node, postgres):
    with contextlib.ExitStack() as stack:
        yield WalshiftRunner(shared_node, stack), PostgresRunner(postgres, stack)


def compare_schedules(runners, level, schedules, **options):
    differences = []
    for steps in schedules:
        actual, expected = (runner.run_schedule(level, steps, **options) for runner in runners)
        if actual != expected:
            differences.append(f"actual:   {actual}\nexpected: {expected}")
    if differences:
        pytest.fail("\n".join(differences), pytrace=False)


@pytest.mark.parametrize("first", FIRST_STATEMENTS)
def test_statement_pairs_match_postgres(runners, level, first):
    endings = ["COMMIT", "ROLLBACK"] if first in (INSERT, DELETE) else ["COMMIT"]
    compare_schedules(runners, level, [
        [f"a: {first}", f"b: {second}", f"a: {ending}", f"b: {READ}"]
        for second in SECOND_STATEMENTS for ending in endings
        if level == "READ COMMITTED" or (first, second) not in KEY_REUSE_PAIRS])


@pytest.mark.parametrize("first, second", KEY_REUSE_PAIRS)
def test_repeatable_read_refuses_key_reuse(runners, first, second):
    results, _ = runners[0].run_schedule("REPEATABLE READ", [f"a: {first}", f"b: {second}"])
    assert results[1] == (f"b: {second}", "40001")


@pytest.mark.parametrize("name", SCHEDULES)
def test_schedule_matches_postgres(runners, level, name):
    compare_schedules(runners, level, [SCHEDULES[name]])


@pytest.mark.parametrize("statement", ["UPDATE t SET amount = 0 WHERE id = {}",
                                       "INSERT INTO t VALUES (10 + {}, NULL, 0) "
                                       "ON CONFLICT DO NOTHING"])
def test_deadlock_aborts_one_session(runners, level, statement):
    steps = [f"{name}: {statement.format(key)}" for name, key in zip("abab", [1, 2, 2, 1])]
    results, _ = runners[0].run_schedule(level, steps)
    outcomes = [result for _, result in results]
    assert outcomes.count("40P01") == 1
    assert sorted(outcomes[-2:]) == [("COMMIT", None), ("ROLLBACK", None)]


FOREIGN_KEY_SETUP = """
    DROP TABLE IF EXISTS parent, child;
    CREATE TABLE parent (id int {key}, amount int);
    CREATE TABLE child (id int PRIMARY KEY,
        parent_id int REFERENCES parent (id) ON DELETE {action} ON UPDATE {action});
    INSERT INTO parent VALUES (1, 0), (2, 0);
    INSERT INTO child VALUES (20, 2)"""
READ_FAMILIES = "SELECT * FROM parent UNION ALL SELECT * FROM child ORDER BY 1"
INSERT_CHILD = "INSERT INTO child VALUES (10, 1)"
FOREIGN_KEY_PAIRS = [
    *product([INSERT_CHILD, "UPDATE child SET parent_id = 1"],
             ["DELETE FROM parent WHERE id = 1", "UPDATE parent SET id = 3 WHERE id = 1",
              "UPDATE parent SET amount = 1", "INSERT INTO child VALUES (11, 1)",
              "SELECT * FROM parent ORDER BY id FOR UPDATE",
              "SELECT * FROM parent ORDER BY id FOR NO KEY UPDATE"]),
    *product(["DELETE FROM child", "UPDATE child SET id = 21", "UPDATE child SET parent_id = 2"],
             ["DELETE FROM parent WHERE id = 2"]),
    ("INSERT INTO parent VALUES (3, 0)", "INSERT INTO child VALUES (30, 3)"),
]


@pytest.mark.parametrize("key, action", [("PRIMARY KEY", "NO ACTION"), ("UNIQUE", "CASCADE"),
                                         ("PRIMARY KEY", "SET NULL")])
def test_foreign_key_pairs_match_postgres(runners, level, key, action):
    schedules = []
    for pair in FOREIGN_KEY_PAIRS:
        for first, second in (pair, reversed(pair)):
            schedules += [[f"a: {first}", f"b: {second}", "a: COMMIT"],
                          [f"a: {first}", f"b: {second}", "a: ROLLBACK"],
                          [f"b: {READ_FAMILIES}", f"a: {first}", "a: COMMIT", f"b: {second}"]]
    compare_schedules(runners, level, schedules, final_read=READ_FAMILIES,
                      setup=FOREIGN_KEY_SETUP.format(key=key, action=action))


def test_child_insert_blocks_no_sibling_and_no_parent_update(runners, level):
    steps = [f"a: {INSERT_CHILD}", "b: UPDATE parent SET amount = 1",
             "c: INSERT INTO child VALUES (11, 1)", "c: COMMIT", "b: COMMIT", "b: SELECT 1"]
    compare_schedules(runners, level, [steps], final_read=READ_FAMILIES,
                      setup=FOREIGN_KEY_SETUP.format(key="PRIMARY KEY", action="NO ACTION"))


def test_waiting_delete_of_a_parent_does_not_block_the_child_writer(runners, level):
    steps = [f"a: {INSERT_CHILD}", "b: DELETE FROM parent WHERE id = 1",
             "a: UPDATE parent SET amount = 1 WHERE id = 1", "a: COMMIT"]
    compare_schedules(runners, level, [steps], final_read=READ_FAMILIES,
                      setup=FOREIGN_KEY_SETUP.format(key="PRIMARY KEY", action="CASCADE"))


@pytest.mark.parametrize("waiter", ["SELECT * FROM parent WHERE id = 1 FOR UPDATE",
                                    "DELETE FROM parent WHERE id = 1"])
def test_row_lock_passes_a_waiter_if_no_holder_conflicts(runners, level, waiter):
    compare_schedules(runners, level, [
        [f"a: {INSERT_CHILD}", f"b: {waiter}", "c: SET LOCAL lock_timeout = '1s'",
         f"c: {statement}", "c: COMMIT", "a: COMMIT"]
        for statement in ["INSERT INTO child VALUES (11, 1)",
                          "SELECT * FROM parent WHERE id = 1 FOR SHARE",
                          "SELECT * FROM parent WHERE id = 1 FOR KEY SHARE SKIP LOCKED",
                          "SELECT * FROM parent WHERE id = 1 FOR NO KEY UPDATE NOWAIT"]
    ], final_read=READ_FAMILIES,
        setup=FOREIGN_KEY_SETUP.format(key="PRIMARY KEY", action="NO ACTION"))


SUBQUERY_SETUP = SETUP + """;
    DROP TABLE IF EXISTS tiers;
    CREATE TABLE tiers (low int PRIMARY KEY, high int, label text);
    INSERT INTO tiers VALUES (10, 11, 'a'), (12, 13, 'a'), (20, 21, 'b')"""
SERIALIZATION_FAILURE = "40001"


def compare_rechecks(runners, statements, failing_amounts=(11, 12)):
    """Each statement must get 40001 for `failing_amounts`, and otherwise match PostgreSQL."""
    for amount, statement in product((10, 11, 12), statements):
        steps = [f"a: UPDATE t SET amount = {amount} WHERE id = 1", f"b: {statement}", "a: COMMIT"]
        if amount in failing_amounts:
            results, _ = runners[0].run_schedule("READ COMMITTED", steps, setup=SUBQUERY_SETUP)
            assert results[1][1] == SERIALIZATION_FAILURE, steps
        else:
            compare_schedules(runners, "READ COMMITTED", [steps], setup=SUBQUERY_SETUP)


LIMITING_CLAUSES = ["LIMIT (SELECT 1)", "LIMIT id", "LIMIT 2", "ORDER BY low", "GROUP BY low"]
# The keys are the new amounts for which a recheck gets 40001.
SUBQUERY_CONDITIONS = {
    (): [
        "EXISTS (SELECT FROM tiers a WHERE a.low = 10 * id AND EXISTS ("
        "SELECT FROM tiers b WHERE b.high = a.high))",
        "code = 0 OR EXISTS (SELECT FROM tiers WHERE low = amount)",
        "id IN (SELECT low / 10 FROM tiers)",
        "EXISTS (SELECT FROM tiers WHERE low = amount UNION ALL"
        " SELECT FROM tiers WHERE high = amount)",
        "EXISTS (SELECT FROM tiers a JOIN tiers b ON a.low = b.low AND b.low = amount)",
        "code = 0 OR NOT EXISTS (SELECT FROM tiers WHERE high = amount)",
        "amount NOT IN (SELECT high FROM tiers)"],
    (11,): [
        "NOT EXISTS (SELECT FROM tiers WHERE high = amount)",
        "amount < 12 AND NOT EXISTS (SELECT FROM tiers WHERE high = amount)",
        "NOT EXISTS (SELECT FROM unnest(ARRAY[10 + id]) value WHERE value = amount)",
        "NOT EXISTS (SELECT WHERE amount = 11)",
        *(f"NOT EXISTS (SELECT FROM {source} s (high) WHERE high = amount)" for source in [
            "(VALUES (11))", "(VALUES (11), (13))", "(SELECT 11)", "(SELECT 11 OFFSET 0)",
            "abs(11)"]),
        *(f"NOT EXISTS (SELECT FROM tiers WHERE high = amount {clause})"
          for clause in LIMITING_CLAUSES)],
    (12,): [
        "EXISTS (SELECT FROM tiers WHERE low = amount)",
        "EXISTS (SELECT FROM tiers WHERE high = amount + 1)",
        "EXISTS (SELECT 1 FROM tiers WHERE amount BETWEEN low AND high LIMIT 1)",
        "id = 1 AND EXISTS (SELECT FROM tiers WHERE low = amount)",
        "EXISTS (SELECT FROM tiers a JOIN tiers b USING (high) WHERE b.low = amount)",
        "amount IN (SELECT low FROM tiers)",
        "(id * 0, amount + 1) IN (SELECT 0, high FROM tiers)",
        "(amount, 0) IN (VALUES (10, 0), (12, 0))",
        "EXISTS (SELECT FROM unnest(ARRAY[10, 11 + id]) value WHERE value = amount)",
        *(f"EXISTS (SELECT FROM tiers WHERE low = amount {clause})"
          for clause in LIMITING_CLAUSES)],
    (11, 12): [
        "EXISTS (SELECT count(*) FROM tiers WHERE low = amount HAVING count(*) > 0)",
        "amount / 2 IN (SELECT max(low) / 2 FROM tiers GROUP BY high)",
        "amount <= ANY (SELECT high FROM tiers)",
        *(f"NOT EXISTS (SELECT FROM {source} s (high) WHERE high = amount)" for source in [
            "(SELECT high FROM tiers UNION ALL SELECT 12)", "(SELECT 11 UNION SELECT 12)"]),
        *("EXISTS (SELECT FROM tiers a WHERE low = 10 * id AND NOT EXISTS"
          f" (SELECT FROM tiers WHERE high = amount + 0 * {column}))"
          for column in ["id", "a.low"]),
        "amount IN (SELECT low FROM tiers WHERE high > id UNION ALL SELECT 11)",
        "10 IN (SELECT DISTINCT low FROM tiers WHERE high > amount)",
        "20 IN (SELECT low + amount FROM tiers)",
        "amount IN (SELECT low FROM tiers UNION ALL SELECT 11)"]}


@pytest.mark.parametrize("condition, failing_amounts", [
    (condition, amounts) for amounts, conditions in SUBQUERY_CONDITIONS.items()
    for condition in conditions])
def test_recheck_of_a_subquery_matches_postgres_or_fails(runners, condition, failing_amounts):
    compare_rechecks(runners, [f"UPDATE t SET code = -code WHERE {condition}",
                               f"SELECT * FROM t WHERE {condition} ORDER BY code FOR UPDATE"],
                     failing_amounts)


def compare_join_rechecks(runners, join, failing_amounts):
    compare_rechecks(runners, [f"SELECT * FROM t {join} ORDER BY {key} FOR UPDATE OF t"
                               for key in ("id", "-id")], failing_amounts)


@pytest.mark.parametrize("join, failing_amounts", [
    ("LEFT JOIN (tiers CROSS JOIN (SELECT 11 AS value) s) ON value = amount", ()),
    ("LEFT JOIN (SELECT 10 UNION SELECT 11) s (value) ON value = amount", ()),
    ("JOIN tiers s ON s.low = 10 AND EXISTS (SELECT FROM tiers WHERE low = amount)", (12,))])
def test_recheck_of_a_join_matches_postgres_or_fails(runners, join, failing_amounts):
    compare_join_rechecks(runners, join, failing_amounts)


@pytest.mark.parametrize("join", [
    ", LATERAL (SELECT 12 - amount AS value) s WHERE value > 0",
    ", LATERAL (SELECT 12 - amount AS value WHERE amount < 12) s",
    ", LATERAL (VALUES (amount)) s (value)",
    ", LATERAL (SELECT amount AS a) r, LATERAL (SELECT a = 10 AS is_original) s",
    ", LATERAL (SELECT * FROM tiers WHERE low = amount) s",
    ", LATERAL (SELECT label, amount, high FROM tiers WHERE low <= amount AND amount <= high) s",
    ", LATERAL (SELECT max(low) FROM tiers WHERE low <= amount) s",
    ", LATERAL (SELECT amount OFFSET 0) s",
    "LEFT JOIN LATERAL (SELECT 1, amount FROM tiers WHERE low = amount) s ON true",
    "LEFT JOIN LATERAL (SELECT 1 FROM tiers WHERE coalesce(high, 12) = amount) s ON true",
    "LEFT JOIN LATERAL (SELECT amount AS value) s ON value = 11",
    "LEFT JOIN (SELECT 11 AS value) s ON value = amount",
    "LEFT JOIN (VALUES (11)) s (value) ON value = amount",
    ", LATERAL (SELECT amount UNION ALL SELECT 0) s (value) WHERE value = 10",
    ", LATERAL (SELECT amount, 1 UNION ALL SELECT amount - 1, 2) s (value) WHERE value = 10",
    ", LATERAL (SELECT high FROM tiers WHERE low = amount UNION ALL SELECT 0 WHERE amount = 11) s",
    ", LATERAL (SELECT a + b FROM generate_series(1, 2) a, generate_series(a, 3) b"
    " UNION ALL SELECT 1 WHERE amount = 0) s (value) WHERE value = 4",
    ", LATERAL (SELECT amount UNION SELECT 0) s (value) WHERE value = 10",
    "LEFT JOIN LATERAL (SELECT amount UNION ALL SELECT 0) s (value) ON value = 10",
    "LEFT JOIN LATERAL (SELECT amount UNION ALL SELECT 0) s (value) ON value = 11",
    *(f"LEFT JOIN {union} s (value) ON value = amount" for union in [
        "(SELECT 10 UNION ALL SELECT 11)",
        "(SELECT low FROM tiers UNION ALL SELECT 12)",
        "(SELECT n + 1 FROM (SELECT 9 UNION ALL SELECT 10 UNION ALL SELECT 11) u (n) WHERE n < 11)",
        "(SELECT 10, random() < 2 UNION ALL SELECT 11, false)",
        "LATERAL (SELECT amount, random() < 2 UNION ALL SELECT 0, false)"]),
    "LEFT JOIN (SELECT 1 UNION ALL SELECT 2) s (value) ON amount = 11",
])
def test_recheck_of_a_lateral_subquery_matches_postgres_or_fails(runners, join):
    compare_join_rechecks(runners, join, (11, 12))


@pytest.mark.parametrize("source", [
    "(SELECT 10 UNION ALL SELECT 11)", "amounts", "(SELECT n + 0 FROM amounts WHERE n > 0)",
    "(SELECT 10, random() UNION ALL SELECT 11, 0)"])
@pytest.mark.parametrize("statement", [
    "SELECT id FROM t, {} s (n) WHERE n = amount FOR UPDATE OF t",
    "DELETE FROM t USING {} s (n) WHERE n = amount RETURNING id"])
def test_recheck_that_needs_another_row_of_a_union_fails(runners, source, statement):
    results, _ = runners[0].run_schedule("READ COMMITTED", [
        "b: CREATE VIEW amounts (n) AS SELECT 10 UNION ALL SELECT 11", f"a: {INCREMENT}",
        f"b: {statement.format(source)}", "a: COMMIT", "b: ROLLBACK"])
    assert results[2][1] == SERIALIZATION_FAILURE


@pytest.mark.parametrize("condition", [
    "id = 1", "amount = 10", "amount / 2 = 5", "id = (SELECT 1)"])
def test_outer_condition_limits_the_locks_of_a_subquery(runners, condition):
    query = f"SELECT * FROM (SELECT * FROM t ORDER BY code FOR UPDATE) s WHERE {condition}"
    compare_schedules(runners, "READ COMMITTED", [
        [f"a: {query}", "b: SELECT * FROM t ORDER BY id FOR UPDATE SKIP LOCKED"],
        [f"a: {INCREMENT}", f"b: {query}", "a: COMMIT"]])


@pytest.mark.parametrize("joins", [
    "t CROSS JOIN {} LEFT JOIN tiers ON low = amount", "{}, tiers RIGHT JOIN t ON low = amount",
    "t LEFT JOIN tiers ON low = amount, {}"])
def test_recheck_of_a_union_after_an_outer_join_fails(runners, joins):
    union = "(SELECT low FROM tiers UNION ALL SELECT high FROM tiers) s (n)"
    query = f"SELECT n FROM {joins.format(union)} WHERE id = 1 AND n = coalesce(low, 11)"
    results, _ = runners[0].run_schedule("READ COMMITTED", [
        f"a: {INCREMENT}", f"b: {query} FOR UPDATE OF t", "a: COMMIT"], setup=SUBQUERY_SETUP)
    assert results[1][1] == SERIALIZATION_FAILURE


@pytest.mark.parametrize("operands", [
    "UNION ALL SELECT 11::int8", "UNION ALL SELECT 11 UNION ALL SELECT 0::int2 UNION ALL SELECT 1",
    "UNION ALL (SELECT 11 UNION ALL SELECT 0::int2)", "UNION SELECT 0 UNION ALL SELECT 11"])
def test_recheck_of_a_union_of_differing_types_matches_postgres_or_fails(runners, operands):
    union = f"(SELECT low FROM tiers {operands})"
    compare_rechecks(runners, [
        f"SELECT * FROM t {clause} ORDER BY id FOR UPDATE OF t"
        for clause in (f"LEFT JOIN {union} s ON low = amount", f"WHERE amount IN {union}")])


@pytest.mark.parametrize("condition, expected", [
    ("amount <> value", SERIALIZATION_FAILURE), ("amount > 0", ("UPDATE 0", None))])
def test_rechecks_do_not_each_scan_a_union(runners, condition, expected):
    """A scan for each row would read 900 million rows, and exceed the step's timeout."""
    update = ("UPDATE t SET amount = value FROM (SELECT generate_series(1, 30000), 0 UNION ALL"
              f" SELECT 0, 0) s (key, value) WHERE key = id AND {condition}")
    results, _ = runners[0].run_schedule(
        "READ COMMITTED", [f"a: {update}", f"b: {update}", "a: COMMIT"], final_read="SELECT",
        setup=SETUP + "; INSERT INTO t SELECT n, n, n FROM generate_series(3, 30000) n")
    assert results[1][1] == expected


def test_recheck_keeps_each_row_of_a_union_that_still_matches(runners):
    """PostgreSQL returns the first row twice."""
    query = "SELECT n FROM t, (SELECT 1 UNION ALL SELECT 2) s (n) WHERE id = 1 ORDER BY n"
    results, _ = runners[0].run_schedule("READ COMMITTED", [
        f"a: {INCREMENT}", f"b: {query} FOR UPDATE OF t", "a: COMMIT", f"b: {query}"])
    assert results[1][1] == results[3][1]


@pytest.mark.parametrize("subquery", [
    "VALUES (10), (11)", "SELECT n FROM generate_series(10, 11) n WHERE n > id ORDER BY n",
    "SELECT DISTINCT amount WHERE id = 1"])
def test_recheck_on_which_postgres_versions_differ_fails(runners, subquery):
    """Versions before 18 run a VALUES list as a join, and no correlated subquery."""
    steps = [f"a: {INCREMENT}", f"b: DELETE FROM t WHERE amount IN ({subquery})", "a: COMMIT"]
    results, _ = runners[0].run_schedule("READ COMMITTED", steps)
    assert results[1][1] == SERIALIZATION_FAILURE


FILLER = "CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 10000)"


@pytest.mark.parametrize("filler", ["SELECT", FILLER + "; DROP TABLE filler"],
                         ids=["in memory", "spilled"])
@pytest.mark.parametrize("change", [
    f"{DELETE}; INSERT INTO t VALUES (1, 1, 10)",
    f"{DELETE}; UPDATE t SET id = 1 WHERE id = 2",
    f"{UPDATE_ID}; INSERT INTO t VALUES (1, 4, 10)",
    f"{UPDATE_ID}; UPDATE t SET id = 1 WHERE id = 3",
    f"{UPDATE_ID}; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3",
    f"{UPDATE_ID}; DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (1, 1, 10), (3, 3, 10)",
])
def test_new_row_with_the_key_of_an_old_one_is_another_row(runners, change, filler):
    compare_schedules(runners, "READ COMMITTED", [
        [f"a: {change}; {filler}", f"b: {statement}", "a: COMMIT"]
        for statement in [INCREMENT, DELETE, "UPDATE t SET amount = amount + 1",
                          READ + " FOR UPDATE", READ + " FOR KEY SHARE",
                          "SELECT * FROM t WHERE id = 1 FOR SHARE"]])


@pytest.mark.parametrize("condition", ["id = 1", "amount = 10"])
def test_locking_cursor_does_not_return_or_await_a_later_row(runners, condition):
    declare = f"DECLARE rows CURSOR FOR SELECT * FROM t WHERE {condition} FOR UPDATE"
    changes = [f"a: {DELETE}; COMMIT; BEGIN", "a: INSERT INTO t VALUES (1, 1, 10); COMMIT; BEGIN"]
    compare_schedules(runners, "READ COMMITTED", [
        [*changes[:count], f"b: {declare}", *changes[count:], *lock,
         "b: SET LOCAL lock_timeout = '1s'", "b: FETCH ALL rows"]
        for count in (0, 1) for lock in ([], [f"a: {INCREMENT}"])])


def test_locking_lookup_sees_no_insert_after_the_snapshot(runners):
    lookup = "(SELECT * FROM t WHERE id = {} FOR UPDATE)"
    compare_schedules(runners, "READ COMMITTED", [[
        f"a: {INCREMENT}; {INSERT}",
        f"b: WITH x AS {lookup.format(1)}, y AS {lookup.format(3)} TABLE x UNION ALL TABLE y",
        "a: COMMIT"]])


def test_key_share_follows_rows_while_their_locks_are_released(runners):
    setup = SETUP + "; INSERT INTO t SELECT n, n, n FROM generate_series(3, 2000) n"
    steps = ["a: UPDATE t SET id = -id",
             f"b: SELECT count(*) FROM ({READ} FOR KEY SHARE) locked", "a: COMMIT"]
    for _ in range(10):
        results, _ = runners[0].run_schedule("READ COMMITTED", steps, setup=setup)
        assert results[1][1] == ("SELECT 1", [(2000,)])


def test_change_of_the_scale_of_a_key_cascades_to_a_concurrent_child(runners):
    setup = FOREIGN_KEY_SETUP.format(key="PRIMARY KEY", action="CASCADE").replace("int", "numeric")
    compare_schedules(
        runners, "READ COMMITTED",
        [[f"a: {INSERT_CHILD}", "b: UPDATE parent SET id = 1.00 WHERE id = 1", "a: COMMIT"]],
        setup=setup, final_read="SELECT parent_id::text FROM child ORDER BY id")


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL"])
def test_referential_action_and_index_build_exclude_each_other(runners, action):
    pair = ["UPDATE parent SET id = 3 WHERE id = 2", "CREATE INDEX ON child (parent_id)"]
    compare_schedules(runners, "READ COMMITTED",
                      [[f"a: {first}", f"b: {second}"] for first, second in (pair, pair[::-1])],
                      final_read="SELECT * FROM child WHERE parent_id = 2",
                      setup=FOREIGN_KEY_SETUP.format(key="PRIMARY KEY", action=action))


def test_update_of_an_unreferenced_key_locks_no_child_table(runners):
    setup = """DROP TABLE IF EXISTS badges, notes, members;
        CREATE TABLE members (id int PRIMARY KEY, email text UNIQUE, badge int UNIQUE);
        CREATE TABLE notes (member_id int REFERENCES members ON DELETE CASCADE);
        CREATE TABLE badges (badge int REFERENCES members (badge) ON UPDATE CASCADE);
        INSERT INTO members VALUES (1, 'a', 1), (2, 'b', 2);
        INSERT INTO badges VALUES (1), (2)"""
    compare_schedules(runners, "READ COMMITTED", [
        ["a: LOCK notes", "b: SET LOCAL lock_timeout = '100ms'",
         f"b: UPDATE members SET {assignment}", "b: COMMIT"]
        for assignment in ["email = id", "email = id, badge = id * id", "id = -id"]],
        setup=setup, final_read="TABLE badges ORDER BY 1")


def test_row_lock_modes_match_postgres(runners, level):
    locks = [f"SELECT * FROM t WHERE id = 1 FOR {mode}"
             for mode in ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]]
    writes = [INCREMENT, DELETE, UPDATE_CODE, UPDATE_ID]
    requests = [f"{lock} {policy}" for lock in locks for policy in ["", "NOWAIT", "SKIP LOCKED"]]
    pairs = [*product(locks + writes, requests), *product(locks, writes),
             (f"{INCREMENT}; {locks[3]}", locks[0]), (f"{locks[1]}; {INCREMENT}", INCREMENT)]
    compare_schedules(runners, level,
                      [[f"a: {first}", f"b: {second}", "a: COMMIT"] for first, second in pairs])


def test_key_share_that_has_waited_rechecks_the_row(runners, level):
    compare_schedules(runners, level, [
        [f"a: {change}", "b: SELECT * FROM t WHERE amount = 10 FOR KEY SHARE", "a: COMMIT"]
        for change in [f"{READ} FOR UPDATE; {INCREMENT}",
                       f"{UPDATE_CODE}; UPDATE t SET code = 1, amount = 0 WHERE id = 1"]])


@pytest.fixture(scope="module", params=[False, True], ids=["in_memory", "spilled"])
def writer_runners(request, runners, start_shared_cluster):
    """Like `runners`. In the second variant, PADDING makes a transaction spill."""
    if not request.param:
        yield runners
        return
    [node] = start_shared_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes
    with contextlib.ExitStack() as stack:
        yield WalshiftRunner(node, stack), runners[1]


def test_key_share_notices_a_committed_exclusive_lock(writer_runners, level):
    lock = f"{READ} FOR UPDATE"
    changes = [INCREMENT, f"{lock}; {INCREMENT}", f"{INCREMENT}; {lock}",
               f"{lock}; {PADDING}; {INCREMENT}",
               f"SAVEPOINT s; {lock}; {PADDING}; ROLLBACK TO s; {INCREMENT}",
               f"{DELETE}; INSERT INTO t VALUES (1, 1, 11)",
               f"{UPDATE_CODE}; UPDATE t SET code = 1, amount = 0 WHERE id = 1"]
    # The commit of session c discards what no reader retains.
    endings = [["a: COMMIT", f"c: {INSERT}", "c: COMMIT", "b: FETCH ALL r"],
               ["b: FETCH ALL r", "a: COMMIT"]]
    compare_schedules(writer_runners, level, [
        [f"b: DECLARE r CURSOR FOR {READ} FOR KEY SHARE", f"a: {change}; {PADDING}", *ending]
        for change, ending in product(changes, endings)], setup=PADDING_SETUP)


@pytest.mark.parametrize("removal", [DELETE, UPDATE_ID])
def test_waiter_of_a_removed_row_does_not_wait_for_a_new_one(writer_runners, removal):
    # Session c has locked row 0 when it waits for row 1.
    setup = f"{PADDING_SETUP}; DELETE FROM t; INSERT INTO t VALUES (0, 0, 0), (1, 1, 10)"
    compare_schedules(writer_runners, "READ COMMITTED", [
        [f"a: {removal}; {PADDING}", f"b: {INSERTS_OF_ID_1[0]}", f"c: {statement}", "a: COMMIT",
         "b: UPDATE t SET amount = 7 WHERE id = 0", "c: COMMIT"]
        for statement in ["UPDATE t SET amount = 5", "DELETE FROM t", f"{READ} FOR SHARE"]],
        setup=setup)


def test_cascade_to_a_deleted_row_does_not_wait_for_a_new_one(runners):
    setup = f"""{SETUP}; ALTER TABLE t ADD parent_id int REFERENCES t ON DELETE CASCADE;
        UPDATE t SET parent_id = 2 WHERE id = 1"""
    compare_schedules(runners, "READ COMMITTED", [
        [f"a: {DELETE}", f"b: {INSERTS_OF_ID_1[0]}", "c: DELETE FROM t WHERE id = 2", "a: COMMIT",
         "b: UPDATE t SET amount = 7 WHERE id = 2", "c: COMMIT"]], setup=setup)


def test_key_share_notices_a_row_that_left_its_key(writer_runners):
    changes = [(DELETE, "INSERT INTO t VALUES (1, 1, 10)"),
               (UPDATE_ID, "UPDATE t SET id = 1 WHERE id = 3")]
    compare_schedules(writer_runners, "REPEATABLE READ", [
        [f"b: {READ}", f"a: {removal}; {PADDING}", "a: COMMIT", f"c: {insertion}", "c: COMMIT",
         f"b: SELECT * FROM t {condition} FOR KEY SHARE"]
        for (removal, insertion), condition in product(changes, ["", "WHERE id = 1"])],
        setup=PADDING_SETUP)


@pytest.mark.parametrize("change, next_write", [
    (INCREMENT, LOCK_ROW), (f"{LOCK_ROW}; {INCREMENT}", DELETE),
    (DELETE, INSERTS_OF_ID_1[0]), (UPDATE_ID, INSERTS_OF_ID_1[0])])
def test_repeatable_read_does_not_wait_for_a_changed_row(writer_runners, change, next_write):
    # Session c has locked row 0, so a wait for session b would end in a deadlock.
    setup = f"{PADDING_SETUP}; INSERT INTO t VALUES (0, 0, 0)"
    start = ["c: UPDATE t SET amount = 5 WHERE id = 0",
             f"a: {change}; {PADDING}",
             f"b: {SET_READ_COMMITTED}; {next_write}"]
    statements = [INCREMENT, "DELETE FROM t", f"{READ} FOR SHARE"]
    if next_write == DELETE:
        statements.append(f"{READ} FOR KEY SHARE")
    orders = [[f"c: {statement}", "a: COMMIT"] for statement in statements]
    statements += [f"{READ} FOR UPDATE {policy}" for policy in ["NOWAIT", "SKIP LOCKED"]]
    orders += [["a: COMMIT", f"c: {statement}"] for statement in statements]
    for order in orders:
        results, _ = writer_runners[0].run_schedule(
            "REPEATABLE READ", [*start, *order, "b: UPDATE t SET amount = 7 WHERE id = 0",
                                "c: ROLLBACK"], setup=setup)
        errors = [(step[0], result) for step, result in results if result in ("40001", "40P01")]
        assert errors == [("c", "40001")], results


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", "NO ACTION"])
def test_child_that_changes_during_the_wait_fails_repeatable_read(writer_runners, action):
    setup = f"""{PADDING_SETUP}; ALTER TABLE t ADD parent_id int REFERENCES t ON DELETE {action};
        UPDATE t SET parent_id = 2 WHERE id = 1"""
    removal = "c: DELETE FROM t WHERE id = 2"
    endings = [[removal, "a: COMMIT"], ["a: COMMIT", removal]]
    schedules = [[f"c: {READ}", f"a: {change}; {PADDING}", *ending] for change, ending in [
        *product([DELETE, "UPDATE t SET code = 3, parent_id = NULL WHERE id = 1"], endings),
        (DELETE, [f"b: {SET_READ_COMMITTED}; {INSERTS_OF_ID_1[0]}", removal, "a: COMMIT"])]]
    compare_schedules(writer_runners, "REPEATABLE READ", schedules, setup=setup)


def test_own_row_is_deleted_while_others_probe_its_key(shared_node, level):
    shared_node.execute(f"{SETUP}; ALTER TABLE t ADD parent_id int REFERENCES t INITIALLY DEFERRED")
    # Each row's foreign key check holds the lock of the missing parent for a moment.
    probe = "BEGIN; INSERT INTO t (id, parent_id) SELECT generate_series(10, 20000), 3; ROLLBACK"
    with ThreadPoolExecutor() as pool, shared_node.connect() as writer:
        probes = pool.submit(shared_node.execute, probe)
        while not probes.done():
            writer.execute(f"BEGIN ISOLATION LEVEL {level}; {INSERT}")
            assert writer.execute("DELETE FROM t WHERE id = 3").rowcount == 1
            writer.execute("ROLLBACK")
        probes.result()


def test_drop_type_and_its_first_use_exclude_each_other(runners, shared_node):
    drop, create = "DROP TYPE raced", "CREATE TABLE racer (a text DEFAULT 'a'::raced)"
    for first, second, expected in (drop, create, "42704"), (create, drop, "2BP01"):
        shared_node.execute("CREATE TYPE raced AS ENUM ('a')")
        results, _ = runners[0].run_schedule("READ COMMITTED", [f"a: {first}", f"b: {second}"])
        assert results[1] == (f"b: {second}", expected)


def test_advisory_locks_match_postgres(runners):
    locks = [f"advisory_{scope}lock{mode}(7)"
             for scope in ["", "xact_"] for mode in ["", "_shared"]]
    unlock = "SELECT pg_advisory_unlock_all()"
    schedules = [
        [f"a: SELECT pg_{first}", f"b: SELECT pg_try_{second}", "b: SELECT pg_advisory_lock(0, 7)",
         f"b: SELECT pg_{second}", "a: ROLLBACK", f"a: {unlock}", f"b: {unlock}"]
        for first, second in product(locks, locks)]
    schedules.append([f"a: SELECT pg_{locks[2]}, pg_{locks[0]}, pg_{locks[0]}", "a: COMMIT", *3 * [
        f"b: SELECT pg_try_{locks[2]}", "a: SELECT pg_advisory_unlock(7)"]])
    compare_schedules(runners, "READ COMMITTED", schedules)


def test_deadlock_between_advisory_lock_and_row_lock_is_detected(runners):
    steps = ["a: SELECT pg_advisory_lock(7)", f"b: {INCREMENT}", f"a: {INCREMENT}",
             "b: SELECT pg_advisory_xact_lock(7)", "a: ROLLBACK",
             "a: SELECT pg_advisory_unlock_all()"]
    results, _ = runners[0].run_schedule("READ COMMITTED", steps)
    assert [result for _, result in results].count("40P01") == 1


def test_session_advisory_lock_ends_with_discard_all_and_with_its_session(shared_node, connection):
    with shared_node.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(8)")
        holder.execute("DISCARD ALL")
        assert connection.execute("SELECT pg_try_advisory_xact_lock(8)").fetchone() == (True,)
        holder.execute("SELECT pg_advisory_lock(8)")
    connection.execute("SELECT pg_advisory_xact_lock(8)")


@pytest.mark.parametrize("write", ["UPDATE t SET amount = amount + 1", "DELETE FROM t"])
def test_write_in_with_follows_a_key_update_from_before_its_wait(runners, write):
    # The later commits would discard the key update, unless the statement retains it.
    compare_schedules(runners, "READ COMMITTED", [
        [f"a: {INCREMENT}", f"b: WITH w AS ({write} RETURNING *) SELECT * FROM w ORDER BY id",
         "c: UPDATE t SET id = 5 WHERE id = 2", "c: COMMIT", f"c: {INSERT}", "c: COMMIT",
         "a: COMMIT", "b: COMMIT", f"a: {READ}"]])
