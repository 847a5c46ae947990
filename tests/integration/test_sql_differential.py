"""Runs the same statements on Walshift and PostgreSQL, and compares the results.

SQL_DIFFERENTIAL_SEED_COUNT sets the number of random scripts.
"""

import os
import random
import re
from collections import Counter

import psycopg
import pytest

from tests.integration.literal_generator import generate_datetime_literal
from tests.integration.query_generator import SCHEMA, TABLE_NAMES, QueryGenerator
from tests.integration.sql_outcome import (
    FIRST_USER_OID, describe_difference, describe_statement, read_outcome)
from tests.integration.typed_generator import TypedGenerator

SEED_COUNT = int(os.environ.get("SQL_DIFFERENTIAL_SEED_COUNT", 3))
ROUND_COUNT = 15
LITERAL_COUNT = 1500
TYPED_STATEMENT_COUNT = 2000
MIN_ACCEPTED_FRACTION = 0.95
# feature_not_supported and undefined_function.
REFUSALS = [{"sql_state": b"0A000"}, {"sql_state": b"42883"}]


@pytest.fixture
def compare_results(connection, postgres):
    def compare(statement, is_ordered=True, equivalent=None):
        expected = read_outcome(reference, (equivalent or statement).encode(), is_ordered)
        assert read_outcome(connection, statement.encode(), is_ordered) == expected, statement

    with postgres.connect() as reference:
        reference.execute("SET jit = off")
        yield compare


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("has_statistics", [False, True], ids=["defaults", "statistics"])
@pytest.mark.parametrize("has_indexes", [False, True], ids=["keys", "indexes"])
def test_random_statements(compare_results, connection, seed, has_indexes, has_statistics):
    generator = QueryGenerator(seed)
    name = f"seed_{seed}_{has_indexes}_{has_statistics}"
    schema = SCHEMA if has_indexes else re.sub(r"CREATE (UNIQUE )?INDEX.*", "", SCHEMA)
    compare_results(f"CREATE SCHEMA {name}; SET search_path = {name}; {schema}")
    for round_index in range(ROUND_COUNT):
        # The queries read the rows of earlier rounds merged with this round's uncommitted writes.
        compare_results("BEGIN")
        for _ in range(40 if round_index == 0 else 8):
            compare_results("SAVEPOINT before_write")
            compare_results(generator.generate_modification(), is_ordered=False)
            # After an error this SAVEPOINT fails too, so the rollback goes to the previous one.
            compare_results("SAVEPOINT before_write")
            compare_results("ROLLBACK TO before_write")
        if has_statistics:
            connection.execute(f"ANALYZE {', '.join(TABLE_NAMES)}")
        for _ in range(30):
            compare_results(generator.generate_query())
        for _ in range(5):
            # Whether PostgreSQL divides by zero depends on its plan.
            query = generator.generate_guarded_query()
            compare_results(query, equivalent=re.sub(r"/ (\w)", r"/ nullif(\1, 0)", query))
        compare_results("COMMIT")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_date_and_time_spellings(connection, postgres, seed):
    """A literal has PostgreSQL's value or is rejected. Rare spellings vary between its versions."""
    generator, counts = random.Random(seed), Counter()
    with postgres.connect() as reference:
        for _ in range(LITERAL_COUNT):
            statement = f"SELECT {generate_datetime_literal(generator)}".encode()
            expected = read_outcome(reference, statement)
            actual = read_outcome(connection, statement)
            assert actual == expected or actual.get("sql_state", b"").startswith(b"22"), statement
            # PostgreSQL reads text such as "AD.10:30" as a POSIX zone, which Walshift refuses.
            if not re.search(rb"[A-Za-z][./]", statement.replace(b"Europe/", b"")):
                counts.update(postgres=int("rows" in expected), both=int("rows" in actual))
    assert counts["both"] >= MIN_ACCEPTED_FRACTION * counts["postgres"]


def read_binary_outcome(connection, statement):
    """Omits each array's flags: PostgreSQL can set "has NULLs" for an array without any."""
    outcome = read_outcome(connection, statement, is_ordered=True, is_binary=True)
    for row in outcome.get("rows", []):
        for index, (oid, _) in enumerate(outcome["column_types"]):
            if row[index] is not None and psycopg.postgres.types[oid].array_oid == oid:
                row[index] = row[index][:4] + row[index][8:]
    return outcome


def read_typed_outcomes(reference, connection, statement):
    """Returns the expected and the actual outcome. PostgreSQL undoes what Walshift rejects."""
    actual = read_outcome(connection, statement, is_ordered=True)
    with reference.transaction(force_rollback="sql_state" in actual):
        expected = read_outcome(reference, statement, is_ordered=True)
    if "rows" not in expected or not statement.startswith(b"SELECT"):
        return expected, actual
    if actual != expected:
        # Constant folding can give a result a typmod that the prepared statement does not have.
        expected["column_types"] = describe_statement(reference, statement)["column_types"]
    # The binary format exposes an enum array's type OID and the sign bit of a NaN.
    elif FIRST_USER_OID not in dict(actual["column_types"]) and "NaN" not in repr(actual["rows"]):
        return read_binary_outcome(reference, statement), read_binary_outcome(connection, statement)
    return expected, actual


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_statements_over_all_types(connection, postgres, seed):
    with postgres.connect() as reference:
        reference.execute(f"CREATE DATABASE typed_{seed} ")
    with postgres.connect(dbname=f"typed_{seed}", options="-c jit=off") as reference:
        generator = TypedGenerator(seed, reference.info.server_version // 10000)
        for statement in [f"CREATE SCHEMA typed_{seed}", f"SET search_path = typed_{seed}",
                          *generator.generate_schema()]:
            reference.execute(statement)
            connection.execute(statement)
        statements = generator.generate_statements()
        counts, differences, is_accepted = Counter(), [], None
        for index in range(TYPED_STATEMENT_COUNT):
            if index == TYPED_STATEMENT_COUNT // 2:
                connection.execute("ANALYZE")
            statement = statements.send(is_accepted).encode()
            expected, actual = read_typed_outcomes(reference, connection, statement)
            is_accepted = "sql_state" not in expected
            counts.update(postgres=int(is_accepted), both=int(is_accepted and actual == expected))
            if actual != expected and actual not in REFUSALS:
                differences.append(describe_difference(statement, expected, actual))
    print(f"PostgreSQL accepted {counts['postgres']} statements, Walshift {counts['both']} of them")
    assert not differences, "\n".join(differences)
    assert counts["both"] >= MIN_ACCEPTED_FRACTION * counts["postgres"]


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
