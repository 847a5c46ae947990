"""Queries whose intermediate results exceed the work memory, compared with PostgreSQL."""

import pytest

from tests.integration.sql_outcome import read_outcome

# A hash table of about 40,000 integers exceeds its share of this budget.
SETTINGS = {"memory_budget": "16MB"}
CREATE_TABLES = """
    CREATE TABLE parcels (id int PRIMARY KEY, code int, zone int, label text, weight numeric);
    INSERT INTO parcels SELECT i, nullif(i * 7919 % 70001, 5), i % 3, md5((i % 60000)::text),
        round(i % 977 / 7.0, 2) FROM generate_series(1, 100000) AS i;
    CREATE TABLE scans (id int PRIMARY KEY, code int, label text);
    INSERT INTO scans SELECT i, CASE WHEN i % 50 > 0 THEN i * 31 % 90001 + 9000 END,
        md5((i % 70000 + 30000)::text) FROM generate_series(1, 100000) AS i;
    ANALYZE"""
JOIN_KINDS = ["INNER", "LEFT", "RIGHT", "FULL"]
QUERIES = [
    *(f"SELECT p, s FROM parcels p {kind} JOIN scans s ON p.code = s.code AND p.label < s.label"
      for kind in JOIN_KINDS),
    # The rows of one key exceed the memory, and only the first or the last of them match.
    *(f"""SELECT v.*, p FROM (VALUES (0, 3), (0, 99999), (1, 2), (7, 1), (NULL, 1)) v (zone, id)
          {kind} JOIN parcels p ON p.zone = v.zone AND abs(p.id - v.id) < 1"""
      for kind in JOIN_KINDS),
    "SELECT v.*, p FROM (VALUES (-5), (1), (99999)) v (id) LEFT JOIN parcels p"
    " ON abs(p.id - v.id) < 2",
    "SELECT v.*, p FROM (VALUES (1)) v (id) FULL JOIN parcels p ON nullif(p.id, p.id) = v.id",
    """SELECT p.label, count(*), max(t.label) FROM parcels p JOIN scans s USING (code)
       LEFT JOIN scans t ON t.label = p.label GROUP BY 1""",
    """SELECT code, count(*), sum(weight), avg(id), min(label), count(*) FILTER (WHERE zone = 1),
       count(DISTINCT zone) FROM parcels GROUP BY 1""",
    """SELECT label, array_agg(code ORDER BY id DESC), string_agg(DISTINCT zone::text, ',')
       FROM parcels GROUP BY 1""",
    """SELECT i % 500, string_agg(md5(i::text), ','), json_agg(i), sum(i / 7::float8)
       FROM generate_series(1, 100000) AS i GROUP BY 1""",
    "SELECT count(DISTINCT label), sum(DISTINCT code), count(DISTINCT zone) FROM parcels",
    "SELECT zone, count(DISTINCT label), sum(id ORDER BY label) FROM parcels GROUP BY 1",
    "SELECT DISTINCT label, code IS NULL FROM parcels",
    "SELECT DISTINCT ON (label) label, id FROM parcels ORDER BY label, id DESC",
    "SELECT DISTINCT ON (label) label, upper(label) FROM parcels",
    """SELECT label, prefix >= lag(prefix) OVER () OR prefix = '00' FROM
       (SELECT DISTINCT left(label, 2) AS prefix, label FROM parcels ORDER BY 1) AS ordered""",
    *(f"SELECT label FROM parcels {operator} {quantifier} SELECT label FROM scans"
      for operator in ["UNION", "INTERSECT", "EXCEPT"] for quantifier in ["ALL", "DISTINCT"]),
    # The join hashes the side with fewer rows.
    *(f"""SELECT p FROM parcels p WHERE p.id > {outer_start} AND {negation} EXISTS
          (SELECT FROM scans s WHERE s.code = p.code AND s.id > {inner_start})"""
      for negation in ["", "NOT"] for outer_start, inner_start in [(0, 20000), (20000, 0)]),
    # Without a spilled hash table, each of these subqueries scans a table for each row.
    *(f"""SELECT id FROM parcels p WHERE {negation} EXISTS
          (SELECT FROM scans s WHERE s.code = p.code AND s.label > p.label)"""
      for negation in ["", "NOT"]),
    """SELECT id, (SELECT array_agg((s.id, s.code)::text) FROM scans s WHERE s.label = p.label)
       FROM parcels p WHERE id % 500 = 0""",
    "SELECT id, code IN (SELECT code FROM scans) FROM parcels",
    "SELECT id FROM parcels WHERE label NOT IN (SELECT label FROM scans)",
    "SELECT id FROM parcels WHERE (label, zone) NOT IN (SELECT label, id % 3 FROM scans)",
    "SELECT id FROM parcels WHERE label IN (SELECT label FROM scans)",
    """WITH heavy AS MATERIALIZED (SELECT * FROM parcels WHERE weight > 1)
       SELECT a, b.id FROM heavy a JOIN heavy b USING (code)""",
    """WITH RECURSIVE reached (id) AS (SELECT 1 UNION SELECT (2 * id + step) % 100003
       FROM reached, (VALUES (0), (1)) AS steps (step)) SELECT id FROM reached""",
    """SELECT id, lag(label, 50000) OVER (ORDER BY id), sum(weight) OVER (),
       sum(weight) OVER (ORDER BY id ROWS BETWEEN 30000 PRECEDING AND 20000 FOLLOWING)
       FROM parcels""",
]


@pytest.fixture(scope="module")
def shared_node(start_shared_cluster, postgres):
    node = start_shared_cluster(1, SETTINGS).nodes[0]
    for server in node, postgres:
        server.execute(CREATE_TABLES)
    return node


@pytest.mark.parametrize("query", QUERIES)
def test_spilled_query_returns_the_rows_of_postgres(connection, postgres, query):
    digest = f"""SELECT count(*), sum(translate(left(md5(result::text), 15), 'abcdef',
        '123456')::bigint) FROM ({query}) AS result""".encode()
    with postgres.connect() as reference:
        reference.execute("SET work_mem = '256MB'; SET jit = off")
        expected = read_outcome(reference, digest)
    assert expected["rows"][0][1]
    assert read_outcome(connection, digest) == expected


# The key fails for the row with this id, which the other operand of the condition excludes.
@pytest.mark.parametrize("failing_id", [3, 99999])
@pytest.mark.parametrize("failing_table", ["p", "s"])
@pytest.mark.parametrize("kind", ["INNER", "FULL"])
def test_spilled_join_defers_the_error_of_a_key(connection, kind, failing_table, failing_id):
    other_table = "p" if failing_table == "s" else "s"
    # Few rows come from `scans`, since a failed key makes the join compare all pairs of rows.
    query = f"""SELECT count(*), sum(p.id), sum(s.id), sum(p.id % 7 * s.id), max(p.label)
        FROM (SELECT * FROM scans WHERE id % 5000 IN (3, 4999)) s {kind} JOIN parcels p
        ON greatest({failing_table}.id, {other_table}.id % 2) <> {failing_id}
        AND {other_table}.id = {failing_table}.id + 0 / {{}}"""
    expected = connection.execute(query.format(1)).fetchall()
    divisor = f"({failing_table}.id - {failing_id})"
    assert connection.execute(query.format(divisor)).fetchall() == expected


@pytest.mark.parametrize("statement", [
    b"WITH changed AS (UPDATE scans SET code = code RETURNING *)"
    b" SELECT * FROM changed a JOIN changed b USING (id)",
    b"BEGIN; DECLARE held CURSOR WITH HOLD FOR TABLE scans; COMMIT; FETCH ALL FROM held"])
def test_stored_result_has_the_rows_of_postgres(connection, postgres, statement):
    with postgres.connect() as reference:
        expected = read_outcome(reference, statement)
    assert len(expected["rows"]) == 100000
    assert read_outcome(connection, statement) == expected
