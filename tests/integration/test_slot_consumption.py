"""A statement consumes only changes that it evaluates, and acts only on the slots that it selects.

Where a plan could break that, the statement gets 0A000.
"""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import pytest

from harness.system import wait_until
from tests.conftest import run_cluster
from tests.integration.sql_outcome import capture_outcome
from tests.releases import get_release_binary

FEED = "pg_logical_slot_get_changes('feed', NULL, NULL)"
CHANGES = "pg_logical_slot_get_changes(s.slot_name, NULL, NULL)"
DROP = "pg_drop_replication_slot(s.slot_name)"
SLOTS = "pg_replication_slots s"
EVENT = "data LIKE 'table public.events%'"
MATCH = "strpos(c.data, r.name) > 0"
NAME = "substring(data FROM '''(e.)''')"
BRANCHES = (f"SELECT 'feed' AS label, data FROM {FEED} UNION ALL"
            " SELECT 'other', data FROM pg_logical_slot_get_changes('other', NULL, NULL)")
COUNT_EVENTS = f"""
    SELECT slot_name, count(data) FILTER (WHERE {EVENT}) FROM {SLOTS}
    LEFT JOIN pg_logical_slot_peek_changes(slot_name, NULL, NULL) ON true GROUP BY 1"""
UNCONSUMED = {"feed": 3, "other": 3}
CONSUMED = {"feed": 0, "other": 3}


def create_backlog(session):
    """The slots "feed" and "other" each get five rows: three events, BEGIN and COMMIT."""
    session.execute("""
        DROP TABLE IF EXISTS routes, events, copies; CREATE TABLE events (name text);
        CREATE TABLE routes (team text, name text PRIMARY KEY, slot name);
        CREATE TABLE copies (data text);
        INSERT INTO routes SELECT 'search', 'e' || n, 'feed' FROM generate_series(1, 3) n""")
    for name in UNCONSUMED:
        session.execute("SELECT pg_create_logical_replication_slot(%s, 'test_decoding')", [name])
    session.execute("INSERT INTO events SELECT name FROM routes")


@pytest.fixture
def backlog(connection):
    create_backlog(connection)
    yield connection
    connection.execute(f"SELECT {DROP} FROM {SLOTS}")


def count_events(session):
    return dict(session.execute(COUNT_EVENTS).fetchall())


# Each returns or writes one row for each event of "feed".
CONSTANT_CALLS = [
    f"SELECT FROM (SELECT label, data FROM (VALUES ('feed'), ('other')) v (label), {FEED}"
    f" WHERE label = 'feed') c WHERE {EVENT}",
    f"SELECT FROM (SELECT team FROM routes r JOIN {FEED} c ON {MATCH}) x WHERE team = 'search'",
    f"SELECT FROM {FEED} WHERE {EVENT}",
    f"SELECT FROM {FEED} WITH ORDINALITY WHERE {EVENT} ORDER BY ordinality DESC",
    "SELECT FROM pg_logical_slot_get_binary_changes('fe' || 'ed', pg_current_wal_lsn(),"
    " (SELECT 100), VARIADIC ARRAY['include-xids', 'off']) WHERE length(data) > 6",
    f"SELECT FROM (SELECT ({FEED}).lsn, ({FEED}).data) c WHERE {EVENT}",
    f"SELECT FROM (SELECT data FROM {FEED} UNION SELECT '') c WHERE {EVENT}",
    f"SELECT label FROM (SELECT 'feed' AS label, data FROM {FEED}) c WHERE {EVENT} ORDER BY label",
    f"SELECT FROM (SELECT 'feed ' || data AS line FROM {FEED}) c WHERE line LIKE '%events%'",
    f"SELECT FROM {FEED} WHERE ({EVENT} OR random() > 1) AND (SELECT true)",
    f"SELECT FROM routes r, {FEED} c WHERE {MATCH} AND length(r.name) > random()",
    *(statement for clause in ("LIMIT ALL", "OFFSET 0", "LIMIT NULL OFFSET NULL") for statement in (
        f"SELECT FROM {FEED} WHERE {EVENT} ORDER BY lsn {clause}",
        f"SELECT FROM (SELECT data FROM {FEED} {clause}) c, routes r WHERE {MATCH} {clause}")),
    f"SELECT FROM unnest(ARRAY(SELECT data FROM {FEED})) data WHERE {EVENT}",
    f"SELECT generate_series(1, (SELECT count(*) FROM {FEED} WHERE {EVENT} LIMIT 1))",
    *(f"SELECT FROM {items} WHERE {condition}" for condition in (MATCH, f"name = {NAME}")
      for items in (f"routes r, {FEED} c", f"{FEED} c, routes r", f"routes q JOIN routes r"
                    f" USING (name), {FEED} c")),
    f"SELECT FROM routes r JOIN {FEED} c ON {MATCH} ORDER BY r.name",
    *(f"SELECT FROM routes r {kind} JOIN {FEED} c ON name = {NAME} WHERE name || data <> ''"
      for kind in ("LEFT", "RIGHT", "FULL")),
    f"SELECT FROM routes q LEFT JOIN (routes r JOIN {FEED} c ON {MATCH}) USING (name)"
    " WHERE data || '' <> ''",
    f"SELECT FROM routes WHERE name IN (SELECT {NAME} FROM {FEED})",
    f"SELECT FROM routes r, {FEED} c WHERE {MATCH} FOR UPDATE OF r",
    *(f"WITH c AS {option} (SELECT * FROM {FEED}) {query}" for option in ("", "NOT MATERIALIZED")
      for query in (
          f"SELECT FROM c JOIN c d USING (data) WHERE {EVENT}",
          f"SELECT FROM routes r WHERE (SELECT count(*) FROM c WHERE {MATCH}) = 1",
          f"SELECT FROM routes r WHERE NOT EXISTS (SELECT FROM c WHERE {MATCH} AND lsn IS NULL)",
          f"SELECT FROM routes r WHERE EXISTS (SELECT FROM c WHERE {MATCH} HAVING count(*) = 1)",
          f"SELECT FROM routes r, LATERAL (SELECT FROM c WHERE {MATCH}) x")),
    f"WITH RECURSIVE c AS (SELECT * FROM {FEED}), n (i) AS (SELECT 0 UNION ALL"
    " SELECT i + 1 FROM n, c WHERE strpos(data, 'e' || i + 1) > 0) SELECT FROM n WHERE i > 0",
    "WITH c AS (SELECT data FROM (SELECT pg_current_wal_lsn() AS end_lsn) b,"
    f" pg_logical_slot_get_changes('feed', end_lsn, NULL)) SELECT FROM c WHERE {EVENT}",
    f"INSERT INTO copies SELECT data FROM {FEED} WHERE {EVENT}",
    f"UPDATE routes r SET team = '' FROM {FEED} c WHERE {MATCH}",
    f"DELETE FROM routes USING {FEED} WHERE name = {NAME}",
    f"DELETE FROM routes WHERE name IN (SELECT {NAME} FROM {FEED})",
    f"WITH w AS (INSERT INTO copies SELECT data FROM {FEED} RETURNING data)"
    f" SELECT FROM w WHERE {EVENT} LIMIT 3",
    f"WITH c AS (SELECT * FROM {FEED}), w AS (INSERT INTO copies SELECT data FROM c)"
    " SELECT FROM c ORDER BY lsn DESC LIMIT 3",
]
LATERAL_CALLS = [
    *(f"SELECT FROM {SLOTS} {join} WHERE {EVENT} AND {condition}"
      for join in (f", {CHANGES} c", f"LEFT JOIN {CHANGES} c ON true") for condition in (
          "slot_name = 'feed'", "slot_name LIKE 'f%'", "(slot_name = 'feed' OR random() > 1)",
          "slot_name IN (SELECT slot FROM routes)",
          "EXISTS (SELECT FROM routes WHERE slot = slot_name FOR UPDATE)")),
    f"SELECT FROM {SLOTS} LEFT JOIN {CHANGES} c ON slot_name LIKE 'f%' WHERE {EVENT} OR false",
    f"SELECT FROM {SLOTS}, upper(slot_name) u, pg_logical_slot_get_changes(lower(u), NULL, NULL)"
    f" WHERE u LIKE 'F%' AND {EVENT}",
    f"SELECT FROM {SLOTS}, LATERAL (SELECT upper(slot_name) u) p, {CHANGES}"
    f" WHERE u LIKE 'F%' AND {EVENT}",
    f"SELECT FROM {SLOTS} CROSS JOIN {CHANGES} c JOIN routes r ON {MATCH} WHERE slot_name = 'feed'",
    f"SELECT FROM {SLOTS} CROSS JOIN {CHANGES} c LEFT JOIN LATERAL upper(data) ON true"
    f" WHERE slot_name LIKE 'f%' AND {EVENT}",
    f"SELECT FROM (VALUES ('feed'), ('other')) s (slot_name), {CHANGES} c"
    f" WHERE length(slot_name) = 4 AND {EVENT}",
    f"SELECT FROM {SLOTS}, {CHANGES} c WHERE slot_name LIKE 'f%' AND {EVENT}"
    " GROUP BY slot_name, data ORDER BY slot_name",
    f"INSERT INTO copies SELECT data FROM {SLOTS}, {CHANGES} WHERE slot_name < 'g' AND {EVENT}",
]


@pytest.mark.parametrize("statement", CONSTANT_CALLS + LATERAL_CALLS)
def test_every_consumed_change_is_evaluated(backlog, statement):
    assert backlog.execute(statement).rowcount == 3
    assert count_events(backlog) == CONSUMED


def test_select_list_consumes_the_selected_slots(backlog):
    query = f"SELECT slot_name, {CHANGES} FROM {SLOTS} WHERE slot_name LIKE 'f%'"
    assert backlog.execute(query).rowcount == 5
    assert count_events(backlog) == CONSUMED


@pytest.mark.parametrize("team, expected_events", [("none", UNCONSUMED), ("search", CONSUMED)])
@pytest.mark.parametrize("statement", [
    *(f"SELECT FROM {items} WHERE team = %s" for items in (
        f"routes, {FEED}", f"{FEED}, routes", f"routes LEFT JOIN {FEED} ON true",
        f"routes LEFT JOIN {FEED} ON name = {NAME}", f"{FEED}, routes JOIN events USING (name)",
        f"{FEED} c LEFT JOIN copies USING (data), routes",
        f"{FEED} c, lower(data), routes", f"{FEED} c JOIN events e ON e.name = {NAME}, routes")),
    f"SELECT FROM {FEED}, routes r WHERE team = %s FOR UPDATE OF r SKIP LOCKED",
    f"WITH c AS (SELECT * FROM {FEED}) SELECT FROM c, routes WHERE team = %s",
    f"SELECT FROM (SELECT FROM {FEED} OFFSET 0) c WHERE %s = 'search'",
    f"SELECT FROM {FEED} WHERE EXISTS (SELECT FROM routes WHERE team = %s)",
    f"UPDATE routes SET team = data FROM {FEED} WHERE team = %s"])
def test_call_beside_an_empty_item_consumes_nothing(backlog, statement, team, expected_events):
    backlog.execute(statement, [team])
    assert count_events(backlog) == expected_events


REFUSED_CALLS = [
    # The slot is not evident from the text.
    *(f"SELECT FROM pg_logical_slot_get_changes({name}, NULL, NULL)" for name in (
        "(SELECT min(slot::text) FROM routes)", "CASE WHEN random() < 2 THEN 'feed' END")),
    f"SELECT FROM (SELECT * FROM {SLOTS}, {CHANGES}) c WHERE slot_name LIKE 'f%'",
    f"SELECT FROM (SELECT slot_name, {CHANGES} FROM {SLOTS}) c JOIN routes ON slot = slot_name",
    f"WITH c AS (SELECT * FROM {SLOTS}, {CHANGES}) SELECT FROM c WHERE slot_name = 'feed'",
    f"SELECT data FROM {SLOTS}, {CHANGES} UNION ALL SELECT ''",
    f"UPDATE routes SET team = '' FROM {SLOTS}, {CHANGES} WHERE slot = slot_name",
    f"WITH w AS (DELETE FROM routes USING {SLOTS}, {CHANGES} WHERE slot = slot_name) SELECT",
    # The filter on the slots would follow the call.
    f"SELECT FROM {SLOTS}, {CHANGES}, routes WHERE slot = slot_name",
    f"SELECT FROM {SLOTS}, {CHANGES} WHERE slot_name = 'feed' OR data IS NULL",
    f"SELECT FROM routes r, {SLOTS}, {CHANGES} c WHERE slot = slot_name AND {MATCH}",
    f"SELECT FROM routes, {SLOTS}, {CHANGES} WHERE team = 'none'",
    f"SELECT FROM {SLOTS}, {CHANGES}, routes WHERE team = 'none'",
    f"SELECT FROM routes, {SLOTS}, {CHANGES} WHERE slot = slot_name OR random() > 1",
    f"SELECT FROM {SLOTS}, {CHANGES}, LATERAL (SELECT WHERE slot_name = 'feed') x",
    f"SELECT FROM {SLOTS} LEFT JOIN {CHANGES} ON slot_name = 'feed' OR random() > 1",
    f"SELECT FROM {SLOTS} CROSS JOIN {CHANGES} LEFT JOIN routes ON slot = slot_name",
    *(f"SELECT FROM {SLOTS} CROSS JOIN {CHANGES} {kind} JOIN routes ON slot = slot_name"
      for kind in ("RIGHT", "FULL")),
    f"SELECT FROM routes LEFT JOIN ({SLOTS} CROSS JOIN {CHANGES}) ON slot = slot_name",
    f"SELECT FROM {SLOTS} LEFT JOIN (routes CROSS JOIN {CHANGES}) ON slot = slot_name",
    f"SELECT FROM {SLOTS}, {CHANGES} GROUP BY slot_name HAVING slot_name LIKE 'f%'",
    f"SELECT FROM {SLOTS}, {CHANGES} c, pg_replication_slots t,"
    " pg_logical_slot_get_changes(t.slot_name, NULL, NULL) d WHERE c.data = d.data",
    *(f"SELECT label FROM ({BRANCHES}) c {clauses}" for clauses in (
        "WHERE label LIKE 'f%'", "WHERE label = 'feed'", "WHERE label = 'feed' OR data = ''",
        "JOIN routes ON slot = label", "RIGHT JOIN routes ON slot = label",
        "WHERE label IN (SELECT slot FROM routes)", "GROUP BY label HAVING label = 'feed'",
        ", LATERAL (SELECT WHERE label = 'feed') x", ", upper(label) name WHERE name = 'FEED'",
        ", regexp_matches(label, '^f')")),
    *(f"SELECT FROM (SELECT label FROM {items} UNION ALL SELECT 'other') c WHERE label LIKE 'o%'"
      for items in (f"(VALUES ('feed')) v (label), {FEED}", f"{FEED}, lower('FEED') label",
                    f"{FEED} LEFT JOIN (SELECT 'feed' AS label) v ON true",
                    f"(VALUES ('feed')) v (label) RIGHT JOIN {FEED} ON true",
                    f"{FEED} FULL JOIN (VALUES ('feed')) v (label) ON true",
                    f"(SELECT DISTINCT slot::text AS label FROM routes) r, {FEED}",
                    f"{FEED}, LATERAL (SELECT 'feed' AS label, upper(data)) v")),
    f"SELECT FROM (SELECT upper(label) AS name FROM ({BRANCHES}) c) d WHERE name = 'FEED'",
    f"SELECT FROM (SELECT 'feed' AS label FROM {FEED}) c WHERE label = 'other'",
    f"DELETE FROM routes USING ({BRANCHES}) c WHERE slot = label",
    *(f"SELECT FROM {items} WHERE {guard}"
      for guard in ("(SELECT pg_is_in_recovery())", "NOT pg_try_advisory_xact_lock(1)")
      for items in (FEED, f"(SELECT * FROM {FEED}) c", f"{SLOTS}, {CHANGES}")),
    f"SELECT FROM routes, {FEED} WHERE length(name) < random()",
    # The call could run repeatedly.
    f"SELECT FROM routes JOIN {SLOTS} ON slot = slot_name, {CHANGES}",
    f"SELECT FROM {SLOTS} LEFT JOIN routes ON slot = slot_name, {CHANGES}",
    f"SELECT (SELECT count(*) FROM {CHANGES}) FROM {SLOTS}",
    f"SELECT (SELECT count(*) FROM {FEED} c WHERE {MATCH}) FROM routes r",
    f"SELECT FROM routes r WHERE EXISTS (SELECT FROM {FEED} c WHERE {MATCH})",
    f"SELECT FROM routes r, LATERAL (SELECT FROM {FEED} c WHERE {MATCH}) x",
    f"SELECT FROM {SLOTS}, LATERAL (SELECT data FROM {CHANGES}) c",
    f"SELECT FROM (SELECT name, {FEED} FROM routes) c WHERE name LIKE '%2'",
    f"UPDATE routes r SET team = (SELECT min(data) FROM {FEED} c WHERE {MATCH})",
    f"DELETE FROM routes r RETURNING (SELECT min(data) FROM {FEED} c WHERE {MATCH})",
    "INSERT INTO routes AS r VALUES ('', 'e1') ON CONFLICT (name) DO UPDATE"
    f" SET team = (SELECT min(data) FROM {FEED} c WHERE {MATCH})",
    f"WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n, {FEED} WHERE i < 3) TABLE n",
    # The plan could read rows and then discard them.
    f"SELECT FROM {FEED} ORDER BY lsn LIMIT 1",
    f"SELECT FROM {FEED} OFFSET 1",
    f"SELECT DISTINCT data FROM {FEED} FETCH FIRST ROW ONLY",
    f"SELECT FROM {FEED} GROUP BY data LIMIT 1",
    f"SELECT count(*) OVER () FROM {FEED} LIMIT 1",
    f"SELECT FROM routes JOIN {FEED} ON name = {NAME} LIMIT 1",
    f"SELECT FROM routes WHERE name IN (SELECT {NAME} FROM {FEED}) LIMIT 1",
    f"SELECT FROM {FEED} c WHERE NOT EXISTS (SELECT FROM copies WHERE data = c.data) LIMIT 1",
    f"SELECT FROM {FEED} WHERE {NAME} IN (SELECT name FROM routes) LIMIT 1",
    f"SELECT FROM {SLOTS}, {CHANGES} LIMIT 1",
    f"SELECT {CHANGES} FROM {SLOTS} LIMIT 1",
    f"WITH c AS (SELECT * FROM {FEED}), d AS (TABLE c) TABLE d ORDER BY lsn LIMIT 1",
    f"SELECT EXISTS (SELECT FROM routes JOIN {FEED} ON name = {NAME})",
    f"INSERT INTO copies VALUES ((SELECT data FROM {FEED} ORDER BY lsn LIMIT 1))",
    f"EXPLAIN ANALYZE SELECT FROM {FEED}",
    # Other statements that have a query.
    f"CREATE VIEW v AS SELECT * FROM {FEED}",
    f"CREATE VIEW v AS WITH c AS (SELECT * FROM {FEED}) SELECT (SELECT count(*) FROM c)",
    f"CREATE TABLE t AS SELECT * FROM {FEED} OFFSET 1",
    f"PREPARE p AS SELECT FROM {FEED} OFFSET 1",
    f"DECLARE c CURSOR WITH HOLD FOR SELECT FROM {FEED} OFFSET 1",
    f"COPY (SELECT FROM {FEED} OFFSET 1) TO STDOUT",
]


def test_calls_that_depend_on_the_plan_are_refused(backlog):
    binary_calls = [statement.replace("get_changes", "get_binary_changes")
                    for statement in REFUSED_CALLS if "data" not in statement]
    for statement in REFUSED_CALLS + binary_calls:
        assert capture_outcome(backlog, statement) == "0A000", statement
        assert count_events(backlog) == UNCONSUMED, statement


def test_peek_is_allowed_in_the_refused_queries(backlog):
    for statement in REFUSED_CALLS:
        if statement.startswith(("SELECT", "WITH c", "WITH RECURSIVE", "EXPLAIN")):
            backlog.execute(statement.replace("_get_", "_peek_"))
    assert count_events(backlog) == UNCONSUMED


@pytest.mark.parametrize("statement, expected_events", [
    *((f"SELECT {source} LIMIT {limit}", UNCONSUMED if limit < 5 else CONSUMED)
      for source in (f"FROM {FEED}", FEED) for limit in (0, 1, 4, 5, 6)),
    (f"SELECT FROM {FEED} WHERE {EVENT} LIMIT 3", UNCONSUMED),
    (f"SELECT count(*) FROM (SELECT FROM {FEED} LIMIT 4) c", UNCONSUMED),
    (f"INSERT INTO copies SELECT data FROM {FEED} LIMIT 4", UNCONSUMED),
    (f"BEGIN; DECLARE c CURSOR FOR SELECT FROM {FEED} LIMIT 4; FETCH ALL c; COMMIT", UNCONSUMED),
    (f"DECLARE c CURSOR WITH HOLD FOR SELECT FROM {FEED}; FETCH 4 c; CLOSE c", UNCONSUMED),
    (f"WITH c AS (SELECT * FROM {FEED}) SELECT", UNCONSUMED),
    (f"EXPLAIN SELECT FROM {FEED}", UNCONSUMED),
    (f"PREPARE p AS SELECT FROM {FEED}; DEALLOCATE p", UNCONSUMED),
    (f"CREATE TABLE t AS SELECT * FROM {FEED} WITH NO DATA; DROP TABLE t", UNCONSUMED),
])
def test_call_consumes_only_if_its_last_row_is_read(backlog, statement, expected_events):
    backlog.execute(statement)
    assert count_events(backlog) == expected_events


@pytest.mark.parametrize("fetch, expected_events", [("4", UNCONSUMED), ("ALL", CONSUMED)])
def test_cursor_with_hold_consumes_only_fetched_rows(backlog, fetch, expected_events):
    for statement in (f"DECLARE c CURSOR WITH HOLD FOR SELECT FROM {FEED}", f"FETCH {fetch} c",
                      "CLOSE c"):
        backlog.execute(statement)
    assert count_events(backlog) == expected_events


@pytest.mark.parametrize("row_limit", [2, 3])
@pytest.mark.parametrize("statement, is_stored", [
    (f"UPDATE routes r SET team = '' FROM {FEED} c WHERE {MATCH} RETURNING data", False),
    (f"DELETE FROM routes r USING {FEED} c WHERE {MATCH} RETURNING lsn", False),
    (f"WITH c AS (SELECT * FROM {FEED}) INSERT INTO copies SELECT name FROM routes"
     " RETURNING (SELECT min(data) FROM c WHERE strpos(data, copies.data) > 0)", False),
    (f"INSERT INTO copies SELECT data FROM {FEED} WHERE {EVENT} RETURNING data", True)])
def test_write_consumes_only_stored_or_fetched_rows(shared_node, backlog, statement, is_stored,
                                                    row_limit):
    async def fetch_rows():
        connection = await asyncpg.connect(host="127.0.0.1", port=shared_node.port, user="postgres",
                                           password=shared_node.password)
        async with connection.transaction():
            assert len(await (await connection.cursor(statement)).fetch(row_limit)) == row_limit
        await connection.close()

    asyncio.run(fetch_rows())
    assert count_events(backlog) == (CONSUMED if is_stored or row_limit == 3 else UNCONSUMED)


def test_later_statement_returns_the_rows_after_a_limit(backlog):
    cursor = backlog.execute(f"SELECT FROM {FEED} LIMIT 2; SELECT FROM {FEED}")
    assert cursor.nextset() and cursor.rowcount == 5


@pytest.mark.parametrize("is_prepared", [False, True])
def test_each_execution_consumes_the_slot_that_it_names(backlog, is_prepared):
    query = ("SELECT FROM routes r, pg_logical_slot_get_changes({}, NULL, NULL) c WHERE " + MATCH)
    for name, expected_count in ("feed", 3), ("feed", 0), ("other", 3), ("other", 0):
        cursor = (backlog.execute(query.format("%s"), [name], prepare=True) if is_prepared
                  else backlog.execute(query.format(f"'{name}'")))
        assert cursor.rowcount == expected_count


@pytest.mark.parametrize("statement", [
    f"UPDATE routes r SET team = team || '!' FROM {FEED} c WHERE {MATCH}",
    f"UPDATE routes SET team = team || '!' WHERE name IN (SELECT {NAME} FROM {FEED})",
    f"SELECT FROM routes r, {FEED} c WHERE {MATCH} FOR UPDATE OF r",
    f"WITH c AS (SELECT * FROM {FEED}) DELETE FROM routes r USING c WHERE {MATCH}",
    *(f"DELETE FROM routes r USING ({rows} UNION ALL SELECT '') c (data) WHERE {MATCH}"
      for rows in (f"SELECT data FROM {FEED}", f"SELECT ({FEED}).data")),
    f"SELECT FROM {SLOTS}, {CHANGES} c, routes r WHERE slot_name = 'feed' AND {MATCH}"
    " FOR UPDATE OF r"])
def test_lock_recheck_keeps_the_consumed_rows(shared_node, backlog, statement):
    with ThreadPoolExecutor() as executor, shared_node.connect(autocommit=False) as writer:
        writer.execute("UPDATE routes SET team = 'billing'")
        result = executor.submit(backlog.execute, statement)
        wait_until(lambda: result.done() or shared_node.execute(
            "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")
        writer.commit()
        assert result.result().rowcount == 3
    assert count_events(backlog) == CONSUMED


@pytest.mark.parametrize("clauses, expected_names", [
    (f"{SLOTS}, {DROP} WHERE pg_wal_lsn_diff(pg_current_wal_lsn(), restart_lsn) > 1e12",
     ["feed", "other"]),
    *((clauses, ["other"]) for clauses in [
        f"{SLOTS} LEFT JOIN {DROP} ON true WHERE slot_name = 'feed' OR random() > 1",
        f"{SLOTS}, LATERAL (SELECT {DROP}) d WHERE slot_name LIKE 'f%'",
        f"{SLOTS}, {DROP} WHERE slot_name IN (SELECT slot FROM routes)",
        f"(SELECT slot_name, {DROP} FROM {SLOTS}) d WHERE slot_name LIKE 'f%'"]),
    *((clauses.format(drop=f"{DROP}::text = ''"), ["other"]) for clauses in [
        f"routes JOIN {SLOTS} ON slot = slot_name WHERE slot = 'feed' AND name = 'e1' AND {{drop}}",
        f"{SLOTS} JOIN (VALUES ('feed')) v(slot_name) USING (slot_name) WHERE {{drop}}",
        f"(SELECT 'fe' prefix) p, {SLOTS} WHERE slot_name LIKE prefix || '%' AND {{drop}}",
        f"{SLOTS} LEFT JOIN (SELECT 'feed' n) p ON n = slot_name WHERE n = 'feed' AND {{drop}}",
        f"(SELECT 'feed' n) p LEFT JOIN {SLOTS} ON n = slot_name AND {{drop}}",
        f"{SLOTS} JOIN routes ON name = 'e1' AND {{drop}} WHERE slot_name LIKE 'fe%'",
        f"{SLOTS} WHERE {{drop}} AND slot_name LIKE 'fe%'",
        f"{SLOTS} WHERE {{drop}} AND slot_name = (SELECT min(slot::text) FROM routes)",
        f"{SLOTS} WHERE {{drop}} AND slot_name IN (SELECT slot FROM routes)",
        f"{SLOTS} WHERE {{drop}} AND EXISTS (SELECT FROM routes WHERE slot = slot_name)",
        f"{SLOTS} JOIN routes ON slot = slot_name WHERE name = 'e1' AND {{drop}}",
        f"{SLOTS} LEFT JOIN routes ON slot = slot_name WHERE name LIKE '%1' AND {{drop}}"]),
])
def test_statement_drops_only_the_selected_slots(backlog, clauses, expected_names):
    backlog.execute(f"SELECT FROM {clauses}")
    assert sorted(count_events(backlog)) == expected_names


@pytest.mark.parametrize("call", [
    DROP, "pg_replication_slot_advance(s.slot_name, pg_current_wal_lsn()) a (advanced_name)",
    "pg_terminate_backend(s.active_pid)", "pg_cancel_backend(s.active_pid)",
    f"LATERAL (SELECT {DROP}) d"])
def test_destructive_call_before_its_filter_is_refused(backlog, call):
    rows = f"{SLOTS} CROSS JOIN {call}"
    for statement in [
            f"SELECT FROM {rows} JOIN routes ON slot = slot_name",
            f"SELECT FROM {SLOTS} JOIN routes ON slot = slot_name, {call}",
            f"SELECT FROM {rows} LEFT JOIN routes ON slot = slot_name WHERE slot IS NULL",
            f"SELECT FROM {rows} RIGHT JOIN routes ON slot = slot_name",
            f"SELECT FROM {SLOTS} LEFT JOIN {call} ON true JOIN routes ON slot = slot_name",
            f"SELECT FROM {SLOTS} LEFT JOIN (routes CROSS JOIN {call}) ON slot = slot_name",
            f"SELECT FROM (SELECT slot_name FROM {rows}) x JOIN routes ON slot = slot_name",
            f"SELECT FROM (SELECT slot_name FROM {rows}) x WHERE slot_name LIKE 'fe%'",
            f"CREATE VIEW v AS SELECT slot_name FROM {rows}"]:
        assert capture_outcome(backlog, statement) == "0A000", statement
    assert count_events(backlog) == UNCONSUMED


@pytest.fixture
def old_cluster():
    with run_cluster(get_release_binary(), 1, None) as cluster:
        yield cluster


def test_view_of_an_earlier_release_loads_and_is_refused(old_cluster, walshift_binary):
    node = old_cluster.nodes[0]
    create_backlog(node)
    node.execute(f"""
        CREATE VIEW constant_changes AS SELECT * FROM {FEED};
        CREATE VIEW lateral_changes AS SELECT slot_name, data FROM {SLOTS}, {CHANGES};
        CREATE VIEW counted_changes AS SELECT (SELECT count(*) FROM {FEED});
        CREATE VIEW nested_changes AS TABLE lateral_changes ORDER BY data""")
    node.stop()
    old_cluster.binary = walshift_binary
    node.start()
    with old_cluster.get_primary().connect() as session:
        for view in "constant_changes", "lateral_changes", "counted_changes", "nested_changes":
            assert capture_outcome(session, f"TABLE {view}") == "0A000"
            assert "SELECT" in session.execute("SELECT pg_get_viewdef(%s::regclass)",
                                               [view]).fetchone()[0]
        assert count_events(session) == UNCONSUMED
        session.execute("CREATE OR REPLACE VIEW constant_changes AS SELECT * FROM "
                        + FEED.replace("_get_", "_peek_"))
        assert session.execute(f"SELECT FROM constant_changes WHERE {EVENT}").rowcount == 3
        session.execute("DROP VIEW lateral_changes CASCADE")
