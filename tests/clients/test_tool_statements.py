"""The SQL constructs and catalog objects of tools that have no Debian or npm package.

Each line of tool_statements/ uses those that one of the tool's statements needs, according to its
source. It must succeed. A line with "-- => ROWS" must return those rows, with "|" between columns
and ";" between rows; any other must return what PostgreSQL does.
"""

import pytest

from tests.clients.programs import DIRECTORY
from tests.integration.slot_support import capture_sql_state
from tests.integration.sql_outcome import read_outcome

SCHEMA = """
    CREATE TABLE items (id bigint PRIMARY KEY, day date, span interval, code text UNIQUE);
    INSERT INTO items SELECT n, date '2024-01-01' + n, n * interval '25 hours'
        FROM generate_series(1, 100) n;
    ALTER TABLE items ADD weight integer NOT NULL DEFAULT 7;
    CREATE PUBLICATION changes FOR TABLE items"""


@pytest.fixture(scope="module", autouse=True)
def create_schema(shared_node, postgres):
    for server in shared_node, postgres:
        server.execute(SCHEMA)
        server.execute("SELECT pg_create_logical_replication_slot('tool', 'pgoutput')")


def format_rows(rows):
    return ";".join("|".join((value or b"").decode() for value in row) for row in rows)


@pytest.mark.parametrize("path", sorted((DIRECTORY / "tool_statements").iterdir()),
                         ids=lambda path: path.stem)
def test_statements_return_the_expected_rows(connection, postgres, path):
    differences = []
    with postgres.connect() as reference:
        for line in path.read_text().splitlines():
            statement, has_rows, expected = line.partition(" -- =>")
            if not has_rows:
                expected = format_rows(read_outcome(reference, statement.encode())["rows"])
            outcome = read_outcome(connection, statement.encode())
            if "rows" not in outcome or format_rows(outcome["rows"]) != expected.lstrip():
                differences.append(f"{statement}\n  expected {expected}\n  actual "
                                   f"{outcome.get('rows', connection.pgconn.error_message)}")
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("block_count", [1, 2, 1000])
@pytest.mark.parametrize("condition", [
    "ctid >= '({start},0)'::tid AND items.ctid < '({end},0)'",
    "\"ctid\" BETWEEN '({start},0)' AND '({last},65535)'"])
def test_ctid_ranges_return_each_row_once(connection, block_count, condition):
    bounds = sorted({index * block_count // 4 for index in range(5)})
    ids = [item_id for start, end in zip(bounds, bounds[1:]) for (item_id,) in connection.execute(
        "SELECT id FROM items WHERE " + condition.format(start=start, end=end, last=end - 1))]
    assert sorted(ids) == list(range(1, 101))


def test_ctid_bounds_can_be_binary_parameters(connection):
    result = connection.pgconn.exec_params(
        b"SELECT FROM ONLY items WHERE ctid BETWEEN $1 AND $2",
        [bytes(6), bytes(4) + b"\xff\xff"], param_formats=[1, 1])
    assert result.ntuples == 100


@pytest.mark.parametrize("statement", [
    "SELECT ctid FROM items", "DELETE FROM items WHERE ctid = '(0,0)'",
    "SELECT FROM items WHERE ctid < '(0,5)'",
    "DELETE FROM items a USING items b WHERE a.ctid < b.ctid",
    "SELECT FROM items a WHERE EXISTS (SELECT FROM items b WHERE b.ctid < a.ctid)",
    "CREATE VIEW first_block AS SELECT id FROM items WHERE ctid < '(1,0)'"])
def test_ctid_does_not_identify_a_row(connection, statement):
    assert capture_sql_state(connection, statement) == "0A000"


@pytest.mark.parametrize("write", [
    "DELETE FROM items WHERE id = 1", "UPDATE items SET weight = 1 WHERE id = 1",
    "INSERT INTO items VALUES (0)", "SELECT FROM items FOR UPDATE", "TRUNCATE items",
    "CREATE TABLE other ()", "SELECT pg_logical_emit_message(true, 'a', 'b')"])
def test_serializable_transaction_reads_until_its_first_write(connection, write):
    connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE, READ WRITE, DEFERRABLE")
    assert connection.execute("SELECT count(*) FROM items").fetchone() == (100,)
    assert capture_sql_state(connection, write) == "0A000"
