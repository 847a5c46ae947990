"""Volatile functions run as docs/query-execution.md promises. See also test_slot_consumption."""

import itertools

import pytest

from tests.integration.sql_outcome import capture_outcome

SETUP = """
    CREATE TABLE orders (id int PRIMARY KEY, step int); CREATE TABLE lines (id int, order_id int);
    CREATE INDEX ON lines (order_id); CREATE SEQUENCE calls;
    INSERT INTO orders SELECT n, 0 FROM generate_series(1, 4) n;
    INSERT INTO lines SELECT n, n % 4 + 1 FROM generate_series(1, 12) n"""
CALL = "nextval('calls')"

# FROM items with the column n. {argument} is zero, and reads an outer row or none.
SOURCES = [
    f"generate_series({CALL} + {{argument}}, 1000, 1000) s(n)",
    f"unnest(ARRAY[{CALL}, {{argument}}]) WITH ORDINALITY s(n)",
    f"abs({CALL} + {{argument}}) s(n)",
    f"LATERAL (SELECT {CALL} + {{argument}} AS n) s",
    f"LATERAL (SELECT n FROM abs({CALL} + {{argument}}) f(n)) s",
    f"LATERAL (SELECT n FROM abs({CALL} + {{argument}}) f(n) OFFSET 0) s",
]
# Queries in which PostgreSQL's count of calls does not depend on its plan.
QUERIES = [
    "SELECT count(n) FROM orders o, {source}",
    "SELECT count(n) FROM orders o LEFT JOIN {source} ON true",
    "SELECT count(n) FROM orders o, {source} WHERE o.id + random() < 3",
    "SELECT count(n) FROM orders o JOIN {source} ON o.id + random() < 3",
    "SELECT count(n) FROM orders o LEFT JOIN {source} ON true WHERE o.id + random() < 3",
    "SELECT (SELECT count(n) FROM {source} WHERE n + o.id > 0) FROM orders o",
    "SELECT count(*) FROM orders o WHERE (SELECT true FROM {source} WHERE n + o.id > 0 LIMIT 1)",
    "SELECT c FROM orders o, LATERAL (SELECT count(*) c FROM {source} WHERE n + o.id > 0) x",
    "SELECT (SELECT sum((SELECT count(*) FROM {source} WHERE n + l.id > 0)) FROM lines l)"
    " FROM orders o",
    "UPDATE orders o SET step = (SELECT count(n) * 0 FROM {source} WHERE n + o.id > 0)",
]
OTHER_QUERIES = [
    *(f"SELECT count(DISTINCT n) FROM orders o {join} LATERAL ({subquery}) s(id, n) ON true"
      for join in ("JOIN", "LEFT JOIN") for subquery in (
          f"SELECT o.id, {CALL}", f"SELECT 1 / o.step, {CALL}", f"SELECT o.id, {CALL} OFFSET 0",
          f"VALUES (o.id, {CALL})", f"SELECT * FROM (SELECT o.id, {CALL}) x",
          f"SELECT o.id, {CALL} UNION ALL SELECT 1, {CALL}",
          f"SELECT sum(l.id + o.id), {CALL} FROM lines l OFFSET 0")),
    f"SELECT count(*) FROM orders o JOIN lines l ON l.id = o.step + 1 WHERE {CALL} + o.id > 0",
    f"SELECT count(*) FROM orders o LEFT JOIN lines l ON l.id = o.id WHERE {CALL} + o.id > 0",
    f"SELECT count(*) FROM orders o, lines l WHERE {CALL} > 0",
    f"SELECT count(*) FROM orders o, lines l WHERE {CALL} + o.id + l.id > 0",
    f"SELECT count(*) FROM lines WHERE {CALL} > 0 AND id = 3",
    f"SELECT generate_series({CALL}, 3), generate_series({CALL}, 3)",
    f"SELECT generate_series({CALL}, 3) + 1, generate_series({CALL}, 3)",
    f"SELECT generate_series({CALL}, 3) ORDER BY generate_series({CALL}, 3)",
    f"SELECT (json_each(json_build_object({CALL}, 1))).key,"
    f" (json_each(json_build_object({CALL}, 1))).value::text",
    f"SELECT sum((SELECT {CALL})) < sum((SELECT {CALL})) FROM orders",
    f"SELECT row_number() OVER w, rank() OVER w FROM orders WINDOW w AS (ORDER BY {CALL})",
    f"SELECT count(DISTINCT n) FROM orders o LEFT JOIN (lines l CROSS JOIN (SELECT {CALL} n) s)"
    " ON l.order_id = o.id",
    f"SELECT (SELECT max(n) FROM (SELECT {CALL} n FROM lines) s WHERE o.id > 0) FROM orders o",
    *(f"SELECT count(*) FROM orders o WHERE id {test} (SELECT n FROM (SELECT {CALL} n) s"
      " WHERE n <= o.id)" for test in ("NOT IN", "> ALL")),
    f"SELECT EXISTS (SELECT FROM (SELECT {CALL} n) s WHERE n < o.id) FROM orders o",
    f"SELECT unnest(ARRAY(SELECT {CALL} FROM orders)), unnest(ARRAY(SELECT {CALL} FROM orders))",
    f"SELECT (SELECT {CALL} FROM orders a LEFT JOIN orders b ON b.id = o.id + 1 WHERE a.id = 1)"
    " FROM orders o",
    f"SELECT count(n) FROM orders o CROSS JOIN abs({CALL} * o.step) n"
    " LEFT JOIN lines l ON l.id = o.id + 10 WHERE coalesce(l.id, n) <> 11",
    f"SELECT o.id, x.* FROM orders o LEFT JOIN (SELECT p.id, 1 AS one, n + 1 FROM orders p,"
    f" abs({CALL} * p.step) n WHERE p.id > 2) x ON x.id = o.id ORDER BY 1",
    f"SELECT {CALL} BETWEEN 2 AND 4, {CALL} NOT BETWEEN SYMMETRIC {CALL} AND 9 FROM orders",
    f"SELECT (SELECT {CALL}) BETWEEN 1 AND 1",
    *(f"SELECT {call} {window} + 1 BETWEEN 1 AND 20 FROM orders" for window in ("", "OVER ()")
      for call in (f"sum({CALL})", f"count(*) FILTER (WHERE {CALL} > 2)")),
    f"SELECT id, rank() OVER (ORDER BY {CALL}), rank() OVER (ORDER BY {CALL} DESC),"
    f" count(*) OVER (ORDER BY {CALL}), {CALL} FROM orders ORDER BY id",
    f"SELECT rank() OVER w, count(*) OVER w FROM orders WINDOW w AS (PARTITION BY {CALL} % 2"
    f" ORDER BY {CALL} % 2)",
    f"SELECT {CALL}, rank() OVER (ORDER BY {CALL} DESC), count(*) OVER (ORDER BY {CALL} DESC)"
    " FROM orders",
    f"SELECT {CALL} % 2, {CALL} % 2 < 2, count(*) OVER (PARTITION BY {CALL} % 2) FROM orders",
    f"SELECT 1 FROM (SELECT count(*) FROM (SELECT {CALL} FROM orders) s) q",
    *(f"SELECT 1 FROM (SELECT count(*) FROM {source} WHERE {CALL} > 0) q" for source in [
        "(TABLE orders FOR UPDATE) s", "orders, lines"]),
    f"SELECT 1 FROM orders o, LATERAL (SELECT sum(n / step) FROM abs({CALL} + id) n) q",
    "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL"
    f" SELECT i + 1 FROM r, abs({CALL}) n WHERE i < 4) SELECT count(*) FROM r",
]
# Only the result of these is defined. The plan decides how many calls it needs.
PLAN_DEPENDENT_QUERIES = [
    f"SELECT count(n), count(*) FROM orders o LEFT JOIN abs({CALL} * o.step) n ON o.id > 2"
    " JOIN orders p ON p.id = o.id WHERE p.id > 0",
    f"SELECT count(*) FROM orders o JOIN lines l ON l.order_id = o.id WHERE {CALL} + o.id > 0",
    *(f"SELECT 1 FROM (SELECT count(*) FROM {source} WHERE {CALL} > 0) q"
      for source in ("orders", "(TABLE orders) s")),
    f"SELECT count(n) FROM orders o, LATERAL (SELECT n FROM lines l, (SELECT {CALL} n) s"
    " WHERE l.order_id = o.id) x",
    "SELECT count(*) FROM orders o WHERE EXISTS"
    f" (SELECT FROM (SELECT {CALL} * 0 + id n FROM orders ORDER BY 1 LIMIT 2) s WHERE n = o.id)",
]


def count_calls(session, query):
    session.execute("SELECT setval('calls', 1, false)")
    outcome = capture_outcome(session, query)
    return outcome, session.execute(f"SELECT {CALL} - 1").fetchone()[0]


def test_call_counts_match_postgresql(connection, postgres):
    queries = [query.format(source=source.format(argument=argument))
               for query, source, argument in itertools.product(QUERIES, SOURCES, ("0", "o.step"))]
    with postgres.connect() as reference:
        # These plan nodes would skip calls according to the estimated cost.
        reference.execute("SET enable_memoize = off")
        for session in connection, reference:
            session.execute(SETUP)
        outcomes = [(query, count_calls(reference, query), count_calls(connection, query))
                    for query in queries + OTHER_QUERIES]
        outcomes += [(query, capture_outcome(reference, query), capture_outcome(connection, query))
                     for query in PLAN_DEPENDENT_QUERIES]
    differences = [f"{query}\n  expected {expected}, actual {actual}"
                   for query, expected, actual in outcomes if actual != expected]
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("condition", [
    "EXISTS (SELECT FROM {} n WHERE n.id = j.id)", "id IN (SELECT id FROM {} n WHERE n.id <= j.id)",
    "(SELECT count(*) FROM {} n WHERE n.id = j.id) > 0"])
def test_uncorrelated_locking_subquery_runs_once(connection, condition):
    subquery = "(SELECT id FROM jobs WHERE is_new ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE jobs (id int PRIMARY KEY, is_new bool);"
                           "INSERT INTO jobs SELECT generate_series(1, 5), true")
        update = f"UPDATE jobs j SET is_new = false WHERE {condition.format(subquery)} RETURNING id"
        assert connection.execute(update).fetchall() == [(1,)]


@pytest.mark.parametrize("output, clauses", [
    ("2 / n", "JOIN generate_series(1, 2) m USING (m)"), ("n", "WHERE 2 / m > 0"),
    ("n", "JOIN generate_series(1, 2) i ON i = 2 / m"), ("n", ", abs(2 / m)")])
def test_outer_query_does_not_fail_on_a_row_that_a_lateral_call_removes(connection, output,
                                                                        clauses):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE SEQUENCE numbers")
        assert connection.execute(
            f"SELECT FROM (SELECT {output} AS m FROM generate_series(0, 2) n,"
            f" LATERAL (SELECT nextval('numbers') WHERE n > 0) c) q {clauses}").rowcount == 2


def test_outer_condition_does_not_fail_on_a_hidden_row(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE VIEW divisors AS SELECT n FROM generate_series(0, 2) n,"
                           " floor(n + random()) r WHERE r > 0")
        assert connection.execute("SELECT n FROM divisors WHERE 2 / n = 1").fetchall() == [(2,)]
        query = "SELECT n FROM divisors WHERE n IN (SELECT 2 / i FROM generate_series(-1, 1) i)"
        assert capture_outcome(connection, query) == "22012"


def test_join_does_not_fail_on_a_row_that_a_sampling_subquery_removes(connection):
    rows = connection.execute(
        "SELECT id FROM (SELECT 4 / n AS id FROM generate_series(0, 2) n, LATERAL"
        " (SELECT FROM generate_series(1, n) ORDER BY random() LIMIT 1) sample) q"
        " JOIN generate_series(1, 2) id USING (id)")
    assert rows.fetchall() == [(2,)]


def test_stored_result_of_a_function_spills(connection):
    rows = connection.execute(
        "SELECT (SELECT count(*) FROM generate_series(1, 100000 + (random() * 0)::int) n"
        " WHERE n > m) FROM generate_series(0, 2) m")
    assert rows.fetchall() == [(100000,), (99999,), (99998,)]


def test_volatile_subquery_in_a_correlated_subquery_runs_for_each_outer_row(connection):
    rows = connection.execute(
        "SELECT count(DISTINCT (SELECT max(id) FROM generate_series(1, 2) n,"
        " (SELECT gen_random_uuid()::text id) q WHERE n = target))"
        " FROM generate_series(1, 2) target")
    assert rows.fetchall() == [(2,)]
