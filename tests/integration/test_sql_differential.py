"""Runs the same statements on Walshift and PostgreSQL, and compares the results.

SQL_DIFFERENTIAL_SEED_COUNT sets the number of random scripts.
"""

import os

import psycopg
import pytest

from tests.integration.query_generator import SCHEMA, QueryGenerator

SEED_COUNT = int(os.environ.get("SQL_DIFFERENTIAL_SEED_COUNT", 4))
ROUND_COUNT = 15


def execute_statement(connection, statement, is_ordered):
    """Returns the SQLSTATE of an error, or the command tag, result types and rows."""
    try:
        cursor = connection.execute(statement, prepare=False)
    except psycopg.DatabaseError as error:
        assert not connection.broken, statement
        return error.sqlstate
    if cursor.description is None:
        return cursor.statusmessage
    rows = cursor.fetchall()
    return (cursor.statusmessage, [column.type_code for column in cursor.description],
            rows if is_ordered else sorted(rows, key=repr))


@pytest.fixture
def compare_results(connection, postgres):
    def compare(statement, is_ordered=True):
        expected = execute_statement(reference, statement, is_ordered)
        assert execute_statement(connection, statement, is_ordered) == expected, statement

    with postgres.connect() as reference:
        reference.execute("SET jit = off")
        yield compare


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_statements(compare_results, seed):
    generator = QueryGenerator(seed)
    compare_results(f"CREATE SCHEMA seed_{seed}; SET search_path = seed_{seed}; {SCHEMA}")
    for round_index in range(ROUND_COUNT):
        # The queries read the rows of earlier rounds merged with this round's uncommitted writes.
        compare_results("BEGIN")
        for _ in range(40 if round_index == 0 else 8):
            compare_results("SAVEPOINT before_write")
            compare_results(generator.generate_modification(), is_ordered=False)
            # After an error this SAVEPOINT fails too, so the rollback goes to the previous one.
            compare_results("SAVEPOINT before_write")
            compare_results("ROLLBACK TO before_write")
        for _ in range(30):
            compare_results(generator.generate_query())
        compare_results("COMMIT")


@pytest.mark.parametrize("expression", [
    "2147483647 + 1", "-2147483648", "- 2147483648 - 1", "-9223372036854775808", "007", "1.50 * 2",
    "1e2", "1.e2", "-0.0", "2 ^ -1", "1::numeric(5, 2)", "'abc'::varchar(2)", "'a'::char(3)",
    "char 'abc'", "interval '1 day'", "'1' + 1", "'x' + 1", "'a' || 1", "'a' IS NULL", "'a'\n'b'",
    "'ab'like'a_'", "E'a\\tb'", "'a\\'", "concat('a', 1)", "coalesce('1', 2.5)",
    "'{1,2}'::int[]", "(ARRAY[1, 2, 3])[2:3]", "CASE WHEN 1 = 1 THEN '1' ELSE 2 END",
    "1 UNION SELECT '1'", "x || 'b' FROM (SELECT 'a' x) s", "1 LIMIT '1'", "1 LIMIT 0.4",
    "i + 1 FROM generate_series(1, 1) i GROUP BY i + 1", "1 FETCH FIRST 1 ROW ONLY", "1; -- 2",
])
def test_literals_keep_their_meaning_in_cached_plans(compare_results, expression):
    compare_results(f"SELECT {expression}")
