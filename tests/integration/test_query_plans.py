"""Selective statements read few rows, however large their tables are."""

import psycopg
import pytest

from tests.integration.sql_outcome import read_outcome

TICKET_COUNT = 20_000
# An account has 20 tickets, a label 5, and the last 30 tickets are open.
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, email varchar(80) UNIQUE, name text);
CREATE TABLE tickets (id bigint PRIMARY KEY, account_id int, state text, code varchar(20),
    opened_at timestamp, closed_at timestamptz, is_urgent bool, cost numeric);
CREATE TABLE notes (ticket_id bigint, number int, label int, PRIMARY KEY (ticket_id, number));
CREATE TABLE jobs (id int PRIMARY KEY, state text, priority int, payload text);
INSERT INTO accounts SELECT i, 'A' || i || '@example.com', 'n' || i FROM generate_series(1, 1000) i;
INSERT INTO tickets SELECT i, 1 + i * 7919 % 1000, CASE WHEN is_open THEN 'open' ELSE 'closed' END,
        'K' || lpad(i::text, 6, '0'), timestamp '2026-01-01' + i * interval '1 minute',
        CASE WHEN NOT is_open THEN timestamptz '2026-01-02Z' + i * interval '1 minute' END,
        i % 1000 = 0, i % 100
    FROM generate_series(1, {TICKET_COUNT}) i, LATERAL (SELECT i > {TICKET_COUNT} - 30) o (is_open);
INSERT INTO notes SELECT i, 1, i % 4000 FROM generate_series(1, {TICKET_COUNT}) i;
INSERT INTO jobs SELECT i, CASE WHEN i > 5000 THEN 'ready' ELSE 'done' END, i % 3
    FROM generate_series(1, 10000) i;
CREATE INDEX ON accounts (lower(email));
CREATE INDEX ON tickets (state); CREATE INDEX ON tickets (account_id, opened_at);
CREATE UNIQUE INDEX ON tickets (code); CREATE INDEX ON tickets (opened_at);
CREATE INDEX ON tickets (closed_at); CREATE INDEX ON tickets (is_urgent);
CREATE INDEX ON notes (label);
CREATE INDEX ON jobs (state); CREATE INDEX ON jobs (priority) WHERE state = 'ready';
CREATE VIEW totals AS SELECT account_id, count(*) AS n, sum(cost) FROM tickets GROUP BY account_id;
CREATE VIEW details AS SELECT t.id, t.code, t.cost * 2 AS gross, a.name
    FROM tickets t JOIN accounts a ON a.id = t.account_id WHERE t.cost >= 0;
ANALYZE
"""
WITH_ACCOUNTS = "tickets t JOIN accounts a ON a.id = t.account_id"
ROW_LIST = ", ".join(f"({number}, {number})" for number in range(100))

# Each statement has the most rows that it may read.
STATEMENTS = [
    ("SELECT * FROM tickets WHERE account_id = 7 AND state = 'closed'", 20),
    ("SELECT * FROM tickets WHERE account_id = 7 AND state = 'closed' ORDER BY id DESC LIMIT 5",
     20),
    ("SELECT * FROM tickets WHERE state = 'closed' ORDER BY opened_at DESC LIMIT 5", 35),
    ("SELECT * FROM tickets WHERE state = 'open' ORDER BY opened_at LIMIT 5", 30),
    ("SELECT * FROM tickets WHERE state = 'closed' AND id > 9000 ORDER BY id LIMIT 5", 5),
    ("SELECT * FROM tickets WHERE id = ANY ('{1,500,9000}') AND state = 'closed'", 3),
    ("SELECT * FROM tickets WHERE code IN ('K000007', 'K000008') AND state = 'closed'", 2),
    ("SELECT * FROM tickets WHERE (opened_at, id) < ('2026-01-08', 5) "
     "ORDER BY opened_at DESC, id DESC LIMIT 5", 5),
    ("SELECT * FROM tickets WHERE (state, id) > ('closed', 9000) ORDER BY state, id LIMIT 5", 5),
    ("SELECT * FROM tickets WHERE state > 'closed' OR state = 'closed' AND id > 9000 "
     "ORDER BY state, id LIMIT 5", 5),
    ("SELECT * FROM tickets WHERE id > 10 AND id > 9000 ORDER BY id LIMIT 5", 5),
    ("SELECT * FROM tickets ORDER BY opened_at DESC, cost, id LIMIT 5", 10),
    ("SELECT * FROM tickets WHERE id = 7 OR code = 'K000008' OR account_id = 9", 22),
    ("SELECT * FROM tickets WHERE closed_at IS NULL", 30),
    ("SELECT * FROM tickets WHERE closed_at IS NULL OR closed_at < '2026-01-02 00:10Z'", 39),
    ("SELECT * FROM tickets WHERE NOT (id > 10 OR code IS NULL)", 10),
    ("SELECT * FROM tickets ORDER BY opened_at DESC LIMIT 5 OFFSET 300", 305),
    ("SELECT * FROM tickets WHERE opened_at < '2026-01-01 05:00'", 300),
    (f"SELECT t.* FROM {WITH_ACCOUNTS} WHERE t.id = 1000 AND name = 'n1' OR t.id = 7 AND name = ''",
     4),
    ("SELECT * FROM tickets WHERE is_urgent", 20),
    ("SELECT * FROM tickets WHERE code::text LIKE 'K00007' || '%'", 10),
    ("SELECT * FROM tickets WHERE opened_at < timestamp '2026-01-01 00:10'::timestamptz", 10),
    ("SELECT * FROM accounts WHERE lower(email) IN ('a7@example.com', 'a8@example.com')", 2),
    ("SELECT * FROM notes WHERE (ticket_id, number) IN ((5, 1), (900, 1))", 2),
    (f"SELECT * FROM tickets WHERE (id, cost) IN ({ROW_LIST})", 100),
    ("SELECT min(opened_at), max(opened_at), max(closed_at) FROM tickets", 3),
    ("SELECT max(id) FROM tickets WHERE state = 'closed'", 1),
    (f"SELECT t.* FROM {WITH_ACCOUNTS} WHERE a.email = 'A7@example.com' AND state = 'closed'", 21),
    (f"SELECT t.* FROM {WITH_ACCOUNTS} WHERE a.name = 'n7'", 1020),
    (f"SELECT t.* FROM {WITH_ACCOUNTS} WHERE a.email = 'A7@example.com' "
     "ORDER BY opened_at DESC LIMIT 2", 3),
    (f"SELECT t.id, a.name FROM {WITH_ACCOUNTS} ORDER BY opened_at DESC LIMIT 5", 10),
    ("SELECT t.* FROM tickets t LEFT JOIN accounts a ON a.id = t.account_id "
     "WHERE a.email = 'A7@example.com'", 21),
    ("SELECT t.id FROM tickets t LEFT JOIN accounts a ON a.id = t.account_id WHERE t.id < 6", 5),
    ("SELECT t.id, a.name FROM tickets t LEFT JOIN accounts a ON a.id = t.account_id "
     "JOIN notes n ON n.ticket_id = t.id WHERE n.label = 7", 15),
    ("SELECT t.id, n.label FROM tickets t LEFT JOIN notes n ON n.ticket_id = t.id "
     "ORDER BY t.id, n.number LIMIT 5", 20),
    ("SELECT t.id, count(*) FROM tickets t JOIN notes n ON n.ticket_id = t.id "
     "GROUP BY t.id ORDER BY t.id DESC LIMIT 5", 12),
    ("SELECT DISTINCT t.* FROM tickets t JOIN notes n ON n.ticket_id = t.id "
     "ORDER BY t.id LIMIT 5", 10),
    ("SELECT t.* FROM tickets t JOIN unnest('{1,500}'::bigint[]) u (id) USING (id) "
     "WHERE state = 'closed'", 2),
    ("SELECT * FROM tickets t WHERE EXISTS "
     "(SELECT 1 FROM notes WHERE ticket_id = t.id AND label = 7 LIMIT 1)", 10),
    ("SELECT * FROM tickets t WHERE t.account_id = 7 AND EXISTS "
     "(SELECT FROM notes WHERE ticket_id = t.id)", 40),
    ("SELECT * FROM tickets WHERE account_id = 7 AND id IN (SELECT ticket_id FROM notes)", 40),
    ("SELECT * FROM tickets t WHERE "
     "(SELECT ticket_id FROM notes WHERE ticket_id = t.id AND label = 7 LIMIT 1) IS NOT NULL", 15),
    ("SELECT * FROM notes WHERE (ticket_id, number) IN "
     "(SELECT id, 1 FROM tickets WHERE account_id = 7)", 40),
    ("SELECT * FROM accounts a WHERE id < 300 AND NOT EXISTS "
     "(SELECT FROM tickets WHERE cost = a.id)", TICKET_COUNT + 300),
    ("SELECT count(*) FROM tickets t WHERE NOT EXISTS "
     "(SELECT FROM accounts WHERE name = t.code)", TICKET_COUNT + 1000),
    ("SELECT * FROM (SELECT * FROM tickets) t WHERE opened_at > "
     "timestamp '2026-01-15' - interval '3 hours'", 20),
    ("SELECT * FROM (SELECT * FROM tickets) t ORDER BY opened_at LIMIT 5", 5),
    ("WITH t AS (SELECT * FROM tickets) SELECT t.* FROM t JOIN notes ON ticket_id = id "
     "WHERE label = 7", 10),
    ("SELECT * FROM totals WHERE account_id = 7", 20),
    ("SELECT n FROM accounts JOIN totals ON account_id = id WHERE email = 'A7@example.com'", 21),
    ("SELECT * FROM details WHERE id = 7", 2),
    ("SELECT * FROM details WHERE code LIKE 'K00007%'", 20),
    ("SELECT * FROM details ORDER BY id DESC LIMIT 5", 10),
    ("SELECT u.id FROM notes JOIN (SELECT id FROM tickets UNION ALL SELECT ticket_id FROM notes) u "
     "ON u.id = ticket_id WHERE label = 7", 15),
    ("UPDATE tickets t SET cost = v.cost FROM (VALUES (1, 5), (500, 6)) v (id, cost) "
     "WHERE t.id = v.id AND state = 'closed' RETURNING t.*", 2),
    ("DELETE FROM notes USING tickets t WHERE ticket_id = t.id AND account_id = 7", 40),
    ("UPDATE jobs SET state = 'done' WHERE id = (SELECT id FROM jobs WHERE state = 'ready' "
     "ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id", 2),
    ("DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE state = 'ready' AND payload IS NULL "
     "ORDER BY id LIMIT 100 FOR UPDATE SKIP LOCKED) RETURNING id", 200),
    ("SELECT state, payload FROM jobs WHERE state = 'ready' LIMIT 1 FOR UPDATE", 1),
    ("SELECT id FROM tickets UNION ALL SELECT ticket_id FROM notes UNION ALL SELECT 19999 "
     "ORDER BY 1 DESC LIMIT 6", 7),
    ("SELECT account_id, id FROM tickets UNION ALL SELECT label, ticket_id FROM notes "
     "ORDER BY 1, 2 DESC LIMIT 10", 60),
    ("SELECT closed_at FROM tickets UNION ALL SELECT closed_at FROM tickets "
     "ORDER BY 1 DESC LIMIT 64", 65),
    ("SELECT max(id) FROM (SELECT id FROM accounts UNION ALL SELECT id FROM jobs) u", 2),
]


@pytest.fixture(scope="module")
def shared_node(start_shared_cluster, postgres):
    node = start_shared_cluster(1).nodes[0]
    for server in node, postgres:
        server.execute(SCHEMA)
    return node


def count_read_rows(node):
    is_scan = "Relation Name" in node and node["Node Type"] not in ("Update", "Delete", "CTE Scan")
    row_count = (node["Actual Rows"] + node.get("Rows Removed by Filter", 0)) * node["Actual Loops"]
    return round(row_count) * is_scan + sum(map(count_read_rows, node.get("Plans", [])))


def check_read_rows(connection, statement, max_row_count, parameters=None):
    """With `parameters`, all calls for one statement execute the same prepared statement."""
    with connection.transaction(force_rollback=True):
        [([result],)] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {statement}",
                                           parameters)
    assert 0 < count_read_rows(result["Plan"]) <= max_row_count, "\n".join(
        line for (line,) in connection.execute(f"EXPLAIN {statement}", parameters))


@pytest.mark.parametrize("statement, max_row_count", STATEMENTS, ids=lambda text: str(text)[:90])
def test_statement_reads_few_rows(connection, postgres, statement, max_row_count):
    check_read_rows(connection, statement, max_row_count)
    outcomes = []
    with postgres.connect() as reference:
        for session in connection, reference:
            with session.transaction(force_rollback=True):
                session.execute("SET TimeZone = 'UTC'")
                is_ordered = statement.startswith("SELECT") and "ORDER BY" in statement
                outcomes.append(read_outcome(session, statement.encode(), is_ordered))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("statement, node_type", [
    *((f"SELECT count(*), sum(id) FROM tickets t WHERE cost <> 5 AND {negation} EXISTS "
       "(SELECT FROM notes WHERE ticket_id = t.id AND label <> 7 AND ticket_id < 19000)", node_type)
      for negation, node_type in [("", "Merge Semi Join"), ("NOT", "Merge Anti Join")]),
    ("SELECT count(*) FROM notes n WHERE EXISTS (SELECT FROM notes WHERE label = n.ticket_id)",
     "Merge Semi Join"),
    ("SELECT count(*) FROM accounts a WHERE EXISTS (SELECT FROM tickets WHERE cost = a.id)",
     "Hash Right Semi Join"),
    ("SELECT ticket_id FROM notes GROUP BY 1 HAVING sum(label) = 7", "GroupAggregate"),
    ("SELECT count(DISTINCT closed_at) FROM tickets", "Index Only Scan"),
    (f"SELECT count(DISTINCT code) FROM {WITH_ACCOUNTS} WHERE a.id > 9", "Unique"),
    ("SELECT count(DISTINCT code) FROM tickets", "Seq Scan"),
    # The join's key exists only in a copy of the outer condition, and is also a result column.
    ("SELECT count(*), sum(label) FROM accounts a, (SELECT priority, label FROM jobs, notes) pairs "
     "WHERE 1 = 0 OR (priority = label AND a.id = 1)", "Hash Join"),
])
def test_method_for_whole_tables(shared_node, postgres, statement, node_type):
    assert node_type in str(shared_node.execute(f"EXPLAIN {statement}"))
    assert sorted(shared_node.execute(statement)) == sorted(postgres.execute(statement))


@pytest.mark.parametrize("statement, executions", [
    ("SELECT * FROM tickets WHERE state = %s ORDER BY opened_at LIMIT 5",
     [(["closed"], 5), (["open"], 30)]),
    ("SELECT * FROM tickets WHERE id BETWEEN %s::int AND %s::int AND account_id <= %s::int",
     [([1, 19000, 1], 20), ([11, 15, 900], 5)]),
    ("SELECT * FROM tickets WHERE (%s::text IS NULL OR code = %s) AND (%s::int IS NULL OR id = %s)",
     [(["K000007", "K000007", None, None], 1), ([None, None, "8", "8"], 1)]),
    ("SELECT * FROM tickets WHERE id = ANY (%s::text::int[]) AND account_id = 1",
     [(["{1000}"], 1), ([str(set(range(5000)))], 20)]),
    ("SELECT * FROM jobs WHERE state = %s ORDER BY priority, id LIMIT 1",
     [(["ready"], 1), (["done"], 10000)]),
])
def test_cached_plan_follows_its_parameters(connection, postgres, statement, executions):
    for parameters, max_row_count in executions * 2:
        check_read_rows(connection, statement, max_row_count, parameters)
        assert (sorted(connection.execute(statement, parameters, prepare=True))
                == sorted(postgres.execute(statement, parameters)))


@pytest.mark.parametrize("template", ["{}", "cost < 0 OR {}", "({}) IS TRUE"])
def test_row_with_null_is_not_compared_with_each_candidate(connection, template):
    """That would be 4 billion comparisons."""
    condition = template.format(
        "(account_id, nullif(cost, cost)) IN (SELECT -i, i FROM generate_series(1, 200000) i)")
    with connection.transaction():
        connection.execute("SET LOCAL statement_timeout = '30s'")
        assert connection.execute(f"SELECT id FROM tickets WHERE {condition}").fetchall() == []


@pytest.mark.parametrize("template", ["NOT {}", "({}) IS NULL", "({}) IS NOT FALSE"])
def test_row_with_null_can_be_unknown(shared_node, postgres, template):
    statement = "SELECT count(*) FROM tickets WHERE " + template.format(
        "(account_id, nullif(cost, 1)) IN (SELECT id, 2 FROM accounts WHERE id < 500)")
    assert shared_node.execute(statement) == postgres.execute(statement)


def test_plan_of_a_simple_query_follows_its_literals(connection):
    """nextval counts the rows that reach the filter."""
    connection.execute("CREATE SEQUENCE read_rows")
    for state, max_row_count in [("closed", 5), ("open", 30)] * 2:
        connection.execute("SELECT setval('read_rows', 1, false)")
        psycopg.ClientCursor(connection).execute(
            "SELECT * FROM tickets WHERE nextval('read_rows') > 0 AND state = %s "
            "ORDER BY opened_at LIMIT 5", [state])
        assert connection.execute("SELECT currval('read_rows')").fetchone()[0] <= max_row_count


@pytest.mark.parametrize("table", ["pg_class", "pg_replication_slots", "information_schema.tables"])
def test_explain_names_the_columns_of_a_system_table(connection, table):
    plan = connection.execute(f"EXPLAIN SELECT FROM {table} WHERE tableoid > 1").fetchall()
    assert "tableoid > " in str(plan)
