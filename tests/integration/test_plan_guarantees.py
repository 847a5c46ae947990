"""No choice of the planner repeats a side effect, or evaluates an expression before its guard."""

import pytest

from tests.integration.slot_support import hold_injection_point

EVENT_COUNT = 5000
# An event refers to a queue or, if its kind is 'name', has a reference that is no number.
SCHEMA = f"""
    CREATE SEQUENCE calls;
    CREATE TABLE queues (id int PRIMARY KEY, kind text, divisor int);
    CREATE TABLE events (id int PRIMARY KEY, queue_id int, kind text, reference text);
    CREATE INDEX ON events (queue_id);
    INSERT INTO queues SELECT n, 'number', n % 2 FROM generate_series(1, 10) n;
    INSERT INTO events SELECT n, n % 5 + 1, 'number', n FROM generate_series(1, {EVENT_COUNT}) n;
    INSERT INTO events VALUES (0, NULL, 'name', 'x');
    CREATE VIEW numbers AS SELECT * FROM events, abs(reference::int) WHERE id >= 0;
    CREATE VIEW measured_numbers AS SELECT length(kind) AS kind_length FROM numbers"""
CALL = "LATERAL abs(nextval('calls') + 0 * q.id) c"
LOCKED_EVENT = "(SELECT id FROM events WHERE queue_id = 1 ORDER BY id LIMIT 1 FOR UPDATE)"


@pytest.fixture(scope="module", params=["defaults", "statistics"])
def schema_session(request, shared_node):
    with (shared_node.connect() as session,
          hold_injection_point(shared_node, "statistics_before_analysis") as wait_for_hits):
        wait_for_hits()
        session.execute(
            f"CREATE SCHEMA {request.param}; SET search_path = {request.param}; {SCHEMA}")
        if request.param == "statistics":
            session.execute("ANALYZE")
        yield session


@pytest.fixture
def session(schema_session):
    with schema_session.transaction(force_rollback=True):
        yield schema_session


@pytest.mark.parametrize("statement, call_count", [
    (f"SELECT FROM queues q, {CALL} WHERE q.id <= 3", 3),
    (f"SELECT FROM queues q, {CALL} WHERE q.id + random() < 4", 3),
    (f"SELECT FROM queues q LEFT JOIN {CALL} ON q.id <= 3", 3),
    (f"SELECT FROM queues q, {CALL}, events e WHERE e.queue_id = q.id AND q.id <= 3", 3),
    (f"SELECT FROM queues q, {CALL}, events e WHERE e.id = 7 AND q.id <= 3", 3),
    (f"SELECT FROM events e, queues q, {CALL} WHERE e.id = c", 10),
    (f"SELECT FROM events e, queues q, {CALL} WHERE e.id = q.id AND e.queue_id = 1", 2),
    (f"SELECT FROM queues q LEFT JOIN events e ON e.queue_id = q.id, {CALL} WHERE e.id IS NULL", 5),
    (f"SELECT FROM queues q CROSS JOIN {CALL} LEFT JOIN events e ON e.queue_id = q.id"
     " WHERE q.id + random() < 4", 3),
    (f"SELECT FROM (SELECT) s LEFT JOIN queues q ON true, {CALL}", 10),
    (f"SELECT FROM queues q, {CALL} WHERE EXISTS (SELECT FROM events WHERE queue_id = q.id)", 5),
    (f"SELECT FROM queues q, {CALL} ORDER BY q.divisor LIMIT 100", 10),
    (f"SELECT min(q.id), max(q.id) FROM queues q, {CALL}", 10),
    (f"UPDATE events e SET kind = '' FROM queues q, {CALL} WHERE e.id = c + q.id", 10),
    ("SELECT FROM queues q, nextval('calls') c WHERE c > q.id ORDER BY q.id LIMIT 100", 1),
    ("SELECT FROM queues q, (SELECT id, nextval('calls') FROM queues) c WHERE c.id = q.id", 10),
    ("SELECT (SELECT count(*) FROM nextval('calls') c WHERE c > q.id) FROM queues q", 1),
])
def test_volatile_item_runs_once_for_each_argument_row(session, statement, call_count):
    session.execute("SELECT setval('calls', 1)")
    session.execute(statement)
    assert session.execute("SELECT currval('calls') - 1").fetchone() == (call_count,)


@pytest.mark.parametrize("clause", [
    f"FROM {LOCKED_EVENT} s WHERE s.id = e.id",
    f"FROM {LOCKED_EVENT} s WHERE s.id BETWEEN e.id AND e.id",
    f"WHERE id IN {LOCKED_EVENT}",
    f"WHERE EXISTS (SELECT FROM {LOCKED_EVENT} s WHERE s.id BETWEEN e.id AND e.id)",
])
def test_locking_subquery_is_not_repeated(session, clause):
    """A second run would skip the row that the statement has changed, and lock the next one."""
    statement = f"UPDATE events e SET queue_id = 9 {clause} RETURNING e.id"
    assert session.execute(statement).fetchall() == [(5,)]


@pytest.mark.parametrize("source, row_count", [
    ("queues q JOIN events e ON e.kind = q.kind AND e.reference::int = q.divisor", 5),
    ("queues q LEFT JOIN events e ON e.kind = q.kind AND e.reference::int = q.id", 10),
    ("events e JOIN queues q ON e.kind = q.kind AND e.reference::int = q.divisor", 5),
    ("events e LEFT JOIN queues q ON e.kind = 'number' AND e.reference::int = q.id",
     EVENT_COUNT + 1),
    ("events e LEFT JOIN queues q ON e.reference ~ '^[0-9]+$' AND e.reference::int = q.id",
     EVENT_COUNT + 1),
    ("queues q LEFT JOIN events e ON q.divisor <> 0 AND e.id = 1 / q.divisor", 10),
    ("queues q LEFT JOIN events e ON q.divisor <> 0 AND e.id = 1 / q.divisor WHERE q.id = 2", 1),
    ("(SELECT * FROM events, abs(reference::int)) s WHERE length(kind) = 6", EVENT_COUNT),
    ("numbers WHERE length(kind) = 6", EVENT_COUNT),
    ("measured_numbers WHERE kind_length = 6", EVENT_COUNT),
    ("(TABLE numbers UNION ALL TABLE numbers) s WHERE length(kind) = 6", 2 * EVENT_COUNT),
    ("queues q JOIN events e ON (q.divisor <> 0 AND e.id = 1 / q.divisor) OR e.id = -q.id", 5),
    ("queues q WHERE EXISTS (SELECT FROM events e WHERE e.kind = q.kind"
     " AND e.reference::int = q.id)", 10),
    ("queues q WHERE NOT EXISTS (SELECT FROM events e WHERE e.kind = q.kind"
     " AND e.reference::int = q.id)", 0),
    ("events e WHERE e.reference::int IN (SELECT id FROM queues) AND e.kind = 'number'", 10),
    ("events e WHERE id = 1 OR (0 <> 0 AND id > 4 / 0)", 1),
    ("events e WHERE id = 1 OR (0 <> 0 AND (id = 4 / 0 OR queue_id = 9))", 1),
    ("events e WHERE id = 1 OR (0 <> 0 AND id IN (SELECT 4 / divisor FROM queues))", 1),
])
def test_guard_precedes_an_expression_that_can_fail(session, source, row_count):
    assert session.execute(f"SELECT count(*) FROM {source}").fetchone() == (row_count,)
