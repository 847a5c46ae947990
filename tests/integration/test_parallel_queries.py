"""Aggregations and sorts whose scans are long enough for workers, compared with PostgreSQL."""

import re

import psycopg
import pytest

from harness.system import wait_until
from tests.integration.sql_outcome import read_outcome

ROW_COUNT = 30_000
# Dense, composite with gaps, random, with a long common prefix, and absent.
PRIMARY_KEYS = {"dense": "id", "composite": "bucket, id", "hashed": "note",
                "prefixed": "path", "keyless": None}
CREATE_TABLE = """CREATE TABLE {name} (id int, bucket bigint, note text, path text, kind int,
        price numeric, weight float8, duration interval {constraint});
    INSERT INTO {name} SELECT i - 9000, 1::bigint << i % 5 * 12, md5(i::text),
        repeat('/', 30) || i, nullif(i % 41, 7), round(i % 977 / 7.0, i % 3), i % 64 / 4.0,
        i % 100 * interval '1 minute' FROM generate_series(1, {row_count}) AS i"""
CREATE_OTHERS = """CREATE INDEX ON dense (price);
    CREATE TABLE kinds (id int PRIMARY KEY, parity int, name text);
    INSERT INTO kinds SELECT i, i % 2, md5(i::text) FROM generate_series(1, 30) AS i"""
QUERIES = [
    *(f"SELECT count(*), sum(id), bit_xor(id), max(note) FROM {name}" for name in PRIMARY_KEYS),
    """SELECT kind, count(kind), sum(price), avg(price), avg(id), sum(weight), avg(weight),
        avg(duration), min(note), bool_and(id > -8990), variance(price),
        round(stddev(weight)::numeric, 6), count(*) FILTER (WHERE note < '8'),
        max(id) FILTER (WHERE id > 20990), count(DISTINCT price), sum(DISTINCT bucket)
        FROM dense GROUP BY 1 ORDER BY 1""",
    "SELECT left(note, 4), count(*), sum(id) FROM dense GROUP BY 1 ORDER BY 1",
    "SELECT count(*), sum(price), min(note) FROM dense WHERE note = 'absent'",
    """SELECT count(*) FROM dense WHERE kind = ANY ('{1,2,3}') AND note ~ '^[0-7]'
        AND now() + duration > now()""",
    "SELECT count(*), sum(id) FROM dense WHERE id > -7000 AND id <= 20000",
    "SELECT count(*), max(note) FROM dense WHERE price BETWEEN 10 AND 130",
    "SELECT id, note FROM composite ORDER BY price DESC, note LIMIT 20 OFFSET 300",
    "SELECT id FROM dense ORDER BY -id LIMIT 3",
    "SELECT path, repeat(note, 10) FROM hashed WHERE kind > 3 ORDER BY id",
    "SELECT name, sum(price) FROM dense JOIN kinds ON kinds.id = kind GROUP BY 1 ORDER BY 1",
    "SELECT count(*), count(name) FROM dense LEFT JOIN kinds ON parity = kind AND name < note",
    """SELECT count(*), max(b.note) FROM hashed AS a LEFT JOIN dense AS b ON b.id = a.id * 2
        WHERE a.kind = 5""",
    """SELECT sum(total) FROM dense
        JOIN (SELECT kind, sum(id) AS total FROM hashed GROUP BY 1) AS totals USING (kind)""",
    """SELECT id, (SELECT sum(price) FROM keyless WHERE kind > kinds.id) FROM kinds
        WHERE id < 3 ORDER BY 1""",
]


def count_scan_loops(connection, query):
    plan = "\n".join(line for (line,) in connection.execute(f"EXPLAIN ANALYZE {query}"))
    return int(re.findall(rf"Scan .*on (?:{'|'.join(PRIMARY_KEYS)}) .*loops=(\d+)", plan)[0])


@pytest.fixture(scope="module")
def shared_node(start_shared_cluster, postgres):
    # The tables exceed the range cache, the groups a worker's memory, and the long sort spills.
    node = start_shared_cluster(1, {"memory_budget": "64MB"}).nodes[0]
    for server in node, postgres:
        with server.connect() as connection:
            for name, key in PRIMARY_KEYS.items():
                connection.execute(CREATE_TABLE.format(
                    name=name, constraint=f", PRIMARY KEY ({key})" if key else "",
                    row_count=ROW_COUNT))
            connection.execute(CREATE_OTHERS)
    with node.connect() as connection:
        wait_until(lambda: count_scan_loops(connection, QUERIES[0]) > 2, "a split scan")
    return node


@pytest.mark.parametrize("query", QUERIES)
def test_workers_return_the_result_of_postgres(connection, postgres, query):
    with postgres.connect() as reference:
        expected = read_outcome(reference, query.encode(), is_ordered=True)
    assert expected["rows"]
    assert read_outcome(connection, query.encode(), is_ordered=True) == expected
    assert count_scan_loops(connection, query) > 1


def test_error_of_a_worker_fails_the_statement(connection):
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("SELECT sum(1 / (id - 15000)) FROM dense")
    assert count_scan_loops(connection, QUERIES[0]) > 1


def test_statement_timeout_stops_the_workers(connection):
    connection.execute("SET statement_timeout = '500ms'")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute("""SELECT count(*) FROM dense AS a
            LEFT JOIN hashed AS b ON b.id * 0 + 1 = a.id / 5000
            LEFT JOIN hashed AS c ON c.id * 0 + 1 = a.id / 5000""")
    connection.execute("RESET statement_timeout")
    assert connection.execute("SELECT count(*) FROM dense").fetchone() == (ROW_COUNT,)


def test_workers_read_the_snapshot_and_the_own_writes(shared_node, connection):
    query = "SELECT count(*), sum(kind) FROM prefixed"
    with connection.transaction(force_rollback=True), shared_node.connect() as writer:
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        row_count, total = connection.execute(query).fetchone()
        writer.execute("UPDATE prefixed SET kind = kind + 1 WHERE id % 100 = 0")
        wait_until(lambda: count_scan_loops(connection, query) > 2, "a split scan")
        assert connection.execute(query).fetchone() == (row_count, total)
        connection.execute("INSERT INTO prefixed (path, kind) VALUES ('last', 5)")
        assert connection.execute(query).fetchone() == (row_count + 1, total + 5)
