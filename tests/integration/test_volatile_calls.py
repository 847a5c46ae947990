"""A volatile function is called as often, and for the same rows, as in PostgreSQL."""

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
    f"SELECT count(DISTINCT n) FROM orders o, LATERAL (SELECT n FROM lines l, (SELECT {CALL} n) s"
    " WHERE l.order_id = o.id) x",
    "SELECT count(*) FROM orders o WHERE EXISTS"
    f" (SELECT FROM (SELECT {CALL} n FROM lines LIMIT 2) s WHERE n = o.id)",
    f"SELECT (SELECT max(n) FROM (SELECT {CALL} n FROM lines) s WHERE o.id > 0) FROM orders o",
    *(f"SELECT count(*) FROM orders o WHERE id {test} (SELECT n FROM (SELECT {CALL} n) s"
      " WHERE n <= o.id)" for test in ("NOT IN", "> ALL")),
    f"SELECT EXISTS (SELECT FROM (SELECT {CALL} n) s WHERE n < o.id) FROM orders o",
    f"SELECT unnest(ARRAY(SELECT {CALL} FROM orders)), unnest(ARRAY(SELECT {CALL} FROM orders))",
    f"SELECT (SELECT {CALL} FROM orders a LEFT JOIN orders b ON b.id = o.id + 1 WHERE a.id = 1)"
    " FROM orders o",
    f"SELECT count(n), count(*) FROM orders o LEFT JOIN abs({CALL} * o.step) n ON o.id > 2"
    " JOIN orders p ON p.id = o.id WHERE p.id > 0",
    f"SELECT count(n) FROM orders o CROSS JOIN abs({CALL} * o.step) n"
    " LEFT JOIN lines l ON l.id = o.id + 10 WHERE coalesce(l.id, n) <> 11",
    f"SELECT count(*) FROM orders o JOIN lines l ON l.order_id = o.id WHERE {CALL} + o.id > 0",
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
        "orders", "(TABLE orders) s", "(TABLE orders FOR UPDATE) s", "orders, lines"]),
    f"SELECT 1 FROM orders o, LATERAL (SELECT sum(n / step) FROM abs({CALL} + id) n) q",
    "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL"
    f" SELECT i + 1 FROM r, abs({CALL}) n WHERE i < 4) SELECT count(*) FROM r",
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


@pytest.fixture
def backlog(connection):
    """A session on a node whose slot "feed" has one change for each of three routes."""
    connection.execute("""
        DROP TABLE IF EXISTS routes, events; CREATE TABLE events (name text);
        CREATE TABLE routes (team text, name text, slot name, PRIMARY KEY (team, name));
        INSERT INTO routes SELECT 'search', 'e' || n, 'feed' FROM generate_series(1, 3) n""")
    for name in "feed", "other":
        connection.execute("SELECT pg_create_logical_replication_slot(%s, 'test_decoding')", [name])
    connection.execute("INSERT INTO events SELECT name FROM routes")
    yield connection
    connection.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")


FEED = "pg_logical_slot_get_changes('feed', NULL, NULL)"
CHANGES = "pg_logical_slot_get_changes(s.slot_name, NULL, NULL)"
MATCH = "strpos(c.data, r.name) > 0"


@pytest.mark.parametrize("query", [
    f"SELECT sum((SELECT count(*) FROM {FEED} c WHERE {MATCH})) FROM routes r",
    f"SELECT count(*) FROM routes r WHERE EXISTS (SELECT FROM {FEED} c WHERE {MATCH})",
    f"SELECT count(*) FROM routes r, LATERAL (SELECT data FROM {FEED} c WHERE {MATCH}) x",
    f"SELECT (SELECT sum((SELECT count(*) FROM {CHANGES} c WHERE {MATCH})) FROM routes r)"
    " FROM pg_replication_slots s WHERE slot_name = 'feed'",
    f"SELECT count(*) FROM pg_replication_slots s CROSS JOIN {CHANGES} c JOIN routes r ON {MATCH}"
    " WHERE r.team = 'search' AND s.slot_name = 'feed'",
    f"SELECT count(*) FROM routes r, pg_replication_slots s, {CHANGES} c"
    f" WHERE r.team = 'search' AND r.slot = s.slot_name AND {MATCH}",
    "SELECT count(*) FROM routes r JOIN pg_replication_slots s ON r.slot = s.slot_name,"
    f" LATERAL (SELECT data FROM {CHANGES}) c WHERE {MATCH}",
    f"SELECT count(*) FROM (SELECT ({FEED}).lsn, ({FEED}).data) c WHERE data LIKE 'table%'",
    f"SELECT count(*) FROM pg_replication_slots s LEFT JOIN {CHANGES} c ON true"
    f" JOIN routes r ON r.slot = s.slot_name WHERE {MATCH}",
    f"SELECT count(*) FROM pg_replication_slots s, {CHANGES} c, pg_replication_slots t,"
    " pg_logical_slot_get_changes(t.slot_name, NULL, NULL) d WHERE s.slot_name = 'feed'"
    " AND t.slot_name = 'other' AND c.data = d.data AND c.data LIKE 'table%'",
])
def test_every_consumed_change_is_returned(backlog, query):
    assert backlog.execute(query).fetchall() == [(3,)]


@pytest.mark.parametrize("clauses, expected_names", [
    (", {call} WHERE pg_wal_lsn_diff(pg_current_wal_lsn(), s.restart_lsn) > 1e12",
     ["feed", "other"]),
    ("LEFT JOIN {call} ON true WHERE s.slot_name = 'feed' OR random() > 1", ["other"]),
    ("JOIN routes r ON r.slot = s.slot_name, {call}", ["other"]),
    ("CROSS JOIN {call} LEFT JOIN routes r ON r.slot = s.slot_name WHERE r.team = 'search'",
     ["other"]),
    ("LEFT JOIN {call} ON true"
     " JOIN routes r ON r.team = 'search' AND r.name = 'e1' AND r.slot = s.slot_name", ["other"]),
    ("LEFT JOIN {call} ON true JOIN routes r ON r.slot = s.slot_name", ["other"]),
    ("CROSS JOIN {call} LEFT JOIN routes r ON r.slot = s.slot_name WHERE r.slot IS NULL", ["feed"]),
    ("LEFT JOIN {call} ON true LEFT JOIN routes r ON r.slot = s.slot_name WHERE r.name LIKE 'e%'",
     ["other"]),
    ("CROSS JOIN {call} RIGHT JOIN routes r ON r.slot = s.slot_name WHERE r.slot = 'feed'",
     ["other"]),
])
def test_lateral_call_drops_only_the_selected_slots(backlog, clauses, expected_names):
    backlog.execute("SELECT FROM pg_replication_slots s "
                    + clauses.format(call="pg_drop_replication_slot(s.slot_name)"))
    rows = backlog.execute("SELECT slot_name FROM pg_replication_slots ORDER BY 1")
    assert [name for name, in rows] == expected_names


@pytest.mark.parametrize("clauses", [
    "routes r JOIN {slots} ON r.slot = slot_name WHERE r.slot = 'feed' AND name = 'e1' AND {drop}",
    "{slots} JOIN (VALUES ('feed')) v(slot_name) USING (slot_name) WHERE {drop}",
    "(SELECT 'fe' prefix) p, {slots} WHERE slot_name LIKE prefix || '%' AND {drop}",
    "{slots} LEFT JOIN (SELECT 'feed' n) p ON n = slot_name WHERE n = 'feed' AND {drop}",
    "(SELECT 'feed' n) p LEFT JOIN {slots} ON n = slot_name AND {drop}",
    "{slots} JOIN routes r ON name = 'e1' AND {drop} WHERE slot_name LIKE 'fe%'",
    "{slots} WHERE {drop} AND slot_name LIKE 'fe%'",
    "{slots} WHERE {drop} AND slot_name = (SELECT min(slot::text) FROM routes)",
    "{slots} JOIN routes r ON r.slot = slot_name WHERE {drop}",
    "{slots} LEFT JOIN routes r ON r.slot = slot_name WHERE name LIKE 'e%' AND {drop}",
    "(SELECT slot_name FROM {slots}, {call}) d JOIN routes r ON r.slot = slot_name",
    "routes r, (SELECT * FROM (SELECT slot_name || '!' AS label FROM {slots}"
    " LEFT JOIN {call} ON true WHERE NOT active) c) d WHERE r.slot || '!' = label",
    "(SELECT slot_name FROM {slots}, {call}) d WHERE slot_name LIKE 'fe%'",
    "(SELECT slot_name FROM {slots}, {call}) d WHERE slot_name IN (SELECT slot FROM routes)",
])
def test_condition_drops_only_the_selected_slots(backlog, clauses):
    call = "pg_drop_replication_slot(s.slot_name)"
    backlog.execute("SELECT FROM " + clauses.format(
        slots="pg_replication_slots s", call=call, drop=f"{call}::text = ''"))
    assert backlog.execute("SELECT slot_name FROM pg_replication_slots").fetchall() == [("other",)]


@pytest.mark.parametrize("source, condition", [
    *((source, "slot_name LIKE 'fe%'") for source in [
        "changes", "labeled_changes", "sorted_changes", "nested_changes", "united_changes",
        "(TABLE changes UNION ALL SELECT 'none', '') u",
        "(SELECT slot_name, data FROM changes GROUP BY 1, 2) g"]),
    ("changes", "slot_name IN (SELECT slot FROM routes)"),
    ("changes", "EXISTS (SELECT FROM routes WHERE slot = slot_name)")])
def test_outer_condition_limits_the_consumed_slots(backlog, source, condition):
    rows = f"FROM pg_replication_slots s, {CHANGES} c"
    try:
        backlog.execute(f"""
            CREATE VIEW changes AS SELECT slot_name, data {rows};
            CREATE VIEW labeled_changes AS SELECT slot_name || '' AS slot_name, data {rows};
            CREATE VIEW sorted_changes AS SELECT slot_name, data {rows} ORDER BY lsn;
            CREATE VIEW nested_changes AS SELECT * FROM (SELECT * {rows}) x WHERE data <> '';
            CREATE VIEW united_changes AS SELECT 'feed' AS slot_name, data FROM {FEED}
              UNION ALL SELECT 'other', data FROM {FEED.replace("feed", "other")}""")
        query = f"SELECT count(*) FROM {source} WHERE data LIKE 'table%' AND {condition}"
        assert backlog.execute(query).fetchall() == [(3,)]
        assert backlog.execute("SELECT count(*) FROM pg_logical_slot_peek_changes('other', NULL,"
                               " NULL) WHERE data LIKE 'table%'").fetchall() == [(3,)]
    finally:
        backlog.execute("DROP VIEW changes, labeled_changes, sorted_changes, nested_changes,"
                        " united_changes")


FIRST_ROUTE = "SELECT slot FROM routes WHERE name = 'e1'"
# Each statement needs the three changes of "feed" from the view v, and none of "other".
JOINS = [
    *(f"SELECT FROM v JOIN ({FIRST_ROUTE} {clause}) r ON slot = slot_name"
      for clause in ("", "FOR UPDATE SKIP LOCKED", "ORDER BY random()")),
    *(f"SELECT FROM v WHERE {condition}" for condition in [
        "upper(slot_name) NOT IN (SELECT 'OTHER')", f"slot_name IN ({FIRST_ROUTE} FOR UPDATE)",
        f"slot_name = ({FIRST_ROUTE} AND team = (SELECT 'search'))",
        "slot_name = 'feed' OR pg_current_wal_lsn() IS NULL"]),
    f"WITH r AS MATERIALIZED ({FIRST_ROUTE}) SELECT FROM r, v WHERE slot_name LIKE slot || '%'",
    "SELECT FROM routes LEFT JOIN v ON slot = slot_name AND strpos(data, name) > 0"
    " WHERE data LIKE 't%'",
    "SELECT FROM routes FULL JOIN v ON slot = slot_name WHERE name = 'e1' AND data <> ''",
    "SELECT FROM (VALUES ('feed')) r (slot) FULL JOIN v ON slot = slot_name WHERE slot_name < 'g'",
    f"WITH x AS (SELECT FROM v JOIN ({FIRST_ROUTE} FOR UPDATE) r ON slot = slot_name) TABLE x",
    f"SELECT FROM (SELECT FROM v JOIN ({FIRST_ROUTE} FOR UPDATE) r ON slot = slot_name LIMIT 9) x",
    f"SELECT FROM v, LATERAL ({FIRST_ROUTE} AND slot = slot_name FOR UPDATE) r",
    "SELECT FROM v LEFT JOIN (VALUES ('other')) x(slot) ON slot = slot_name WHERE slot IS NULL",
    "SELECT FROM v JOIN pg_replication_slots t USING (slot_name) WHERE t.slot_name LIKE 'f%'",
    f"SELECT FROM ({FIRST_ROUTE}) r, LATERAL (SELECT FROM v WHERE slot_name = slot LIMIT 9) x",
    "UPDATE routes SET team = team FROM v WHERE slot = slot_name AND strpos(data, name) > 0",
]


@pytest.mark.parametrize("view", [
    "SELECT slot_name, data {rows}", "SELECT slot_name || '', data {rows}",
    "SELECT (SELECT slot_name), data {rows}", "SELECT slot_name, data {rows} ORDER BY lsn",
    f"SELECT slot_name, unnest((SELECT array_agg(data) FROM {CHANGES} WHERE {{is_event}}))"
    " FROM pg_replication_slots s",
    "SELECT slot_name, min(data) {rows} GROUP BY slot_name, data",
    "SELECT 'none', '' WHERE false UNION SELECT slot_name, data {rows}"])
def test_join_outside_a_view_limits_the_consumed_slots(backlog, view):
    is_event = "data LIKE 'table public.events%'"
    other_changes = f"SELECT FROM {FEED.replace('feed', 'other')} WHERE {is_event}"
    backlog.execute("CREATE VIEW v (slot_name, data) AS " + view.format(
        rows=f"FROM pg_replication_slots s, {CHANGES} WHERE {is_event}", is_event=is_event))
    try:
        for statement in JOINS:
            assert backlog.execute(statement).rowcount == 3, statement
            assert backlog.execute(other_changes).rowcount == 3, statement
            backlog.execute("INSERT INTO events SELECT name FROM routes")
    finally:
        backlog.execute("DROP VIEW v")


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


@pytest.mark.parametrize("join", [
    "JOIN LATERAL {}", "LEFT JOIN LATERAL {}",
    "JOIN LATERAL (SELECT data FROM {} y UNION ALL SELECT NULL)"])
def test_each_run_of_a_lateral_view_consumes_only_its_own_slot(backlog, join):
    backlog.execute("CREATE VIEW v AS SELECT slot_name || '' AS name, data"
                    f" FROM pg_replication_slots s, {CHANGES}")
    subquery = "(SELECT * FROM v WHERE upper(name) = upper(slot) AND data LIKE 'table%')"
    cursor = backlog.execute("SELECT count(data) FROM (VALUES ('feed'), ('other')) r (slot)"
                             f" {join.format(subquery)} x ON true")
    backlog.execute("DROP VIEW v")
    assert cursor.fetchall() == [(6,)]


@pytest.mark.parametrize("view", [
    f"SELECT slot_name, 1 FROM pg_replication_slots s, {CHANGES} WHERE data LIKE 'table%'",
    f"SELECT slot_name, (SELECT count(*) FROM {CHANGES} WHERE data LIKE 'table%')"
    " FROM pg_replication_slots s"])
@pytest.mark.parametrize("source", [
    f"v, ({FIRST_ROUTE} FOR UPDATE) r WHERE upper(slot_name) = upper(target)",
    *(f"v JOIN (SELECT target AS slot FROM routes {clauses}) r ON slot = slot_name"
      for clauses in ("LIMIT 1 FOR UPDATE SKIP LOCKED", "ORDER BY random() LIMIT 1")),
    "(WITH r AS MATERIALIZED (SELECT target AS slot) SELECT * FROM v JOIN r ON slot = slot_name) x",
    "(SELECT target AS slot) r, LATERAL (SELECT change_count FROM"
    " (SELECT * FROM v WHERE upper(slot_name) = upper(slot)) x UNION ALL SELECT 0) u"])
def test_each_run_of_a_correlated_subquery_consumes_only_its_own_slot(backlog, view, source):
    backlog.execute(f"CREATE VIEW v (slot_name, change_count) AS {view}")
    cursor = backlog.execute(f"SELECT (SELECT sum(change_count) FROM {source})"
                             " FROM (VALUES ('feed'), ('other')) t (target)")
    backlog.execute("DROP VIEW v")
    assert cursor.fetchall() == [(3,), (3,)]


@pytest.mark.parametrize("clauses", [
    "WHERE slot_name = 'feed' OR random() > 1",
    f", abs(1) n, LATERAL ({FIRST_ROUTE} LIMIT n FOR UPDATE) r WHERE slot = slot_name"])
def test_volatile_condition_outside_a_view_consumes_no_slot(backlog, clauses):
    backlog.execute(f"CREATE VIEW v AS SELECT slot_name FROM pg_replication_slots s, {CHANGES}")
    outcome = capture_outcome(backlog, f"SELECT FROM v {clauses}")
    backlog.execute("DROP VIEW v")
    assert outcome == "0A000"
    assert backlog.execute(f"SELECT FROM {FEED} WHERE data LIKE 'table%'").rowcount == 3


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


@pytest.mark.parametrize("view", [
    f"SELECT slot_name, data FROM pg_replication_slots s, {CHANGES}",
    f"SELECT slot_name, (SELECT count(*) FROM {CHANGES}) FROM pg_replication_slots s"])
def test_volatile_subquery_beside_a_view_runs_for_each_outer_row(backlog, view):
    backlog.execute(f"CREATE VIEW v AS {view}")
    cursor = backlog.execute(
        "SELECT count(DISTINCT (SELECT max(id) FROM v, (SELECT gen_random_uuid()::text id) q"
        " WHERE slot_name = target)) FROM (VALUES ('feed'), ('other')) t (target)")
    backlog.execute("DROP VIEW v")
    assert cursor.fetchall() == [(2,)]
