"""EXPLAIN on arbitrary plans, and numeric arithmetic around the limits of machine integers."""

import contextlib
import random

import psycopg

from tests.integration.query_generator import SCHEMA, QueryGenerator
from tests.integration.sql_outcome import read_outcome


def test_explain_counts_the_rows_of_random_queries(connection):
    generator = QueryGenerator(0)
    connection.execute(f"CREATE SCHEMA explained; SET search_path = explained; {SCHEMA}")
    for _ in range(40):
        with contextlib.suppress(psycopg.Error):
            connection.execute(generator.generate_insert())
    for _ in range(300):
        query = generator.generate_query()
        if (rows := read_outcome(connection, query.encode()).get("rows")) is not None:
            [([result],)] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {query}")
            assert result["Plan"]["Actual Rows"] == len(rows), query


def test_numeric_arithmetic_matches_postgresql(connection, postgres):
    generator = random.Random(0)

    def generate_number():
        digits = generator.choice(["0123456789", "9", "05"])
        parts = ("".join(generator.choices(digits, k=generator.choice([0, 1, 2, 8, 9, 17, 18])))
                 for _ in range(2))
        return generator.choice(["", "-"]) + (".".join(parts).rstrip(".") or "0")

    pairs = ", ".join(f"('{generate_number()}'::numeric, '{generate_number()}'::numeric, {index})"
                      for index in range(2000))
    query = f"""SELECT a + b, a - b, a * b, a / nullif(b, 0), a < b, a = b, round(a, i % 20),
        trunc(a, i % 4), floor(a), ceil(a), sum(a) OVER (PARTITION BY i / 3)
        FROM (VALUES {pairs}) v (a, b, i) ORDER BY i""".encode()
    with postgres.connect() as reference:
        for is_binary in False, True:
            assert (read_outcome(connection, query, is_ordered=True, is_binary=is_binary)["rows"]
                    == read_outcome(reference, query, is_ordered=True, is_binary=is_binary)["rows"])


def test_recursive_join_does_not_run_without_working_rows(connection):
    query = ("WITH RECURSIVE tree (id) AS (SELECT 1 WHERE false UNION ALL SELECT id + 1"
             " FROM unnest(ARRAY['none']) parent JOIN tree ON parent::int = id) TABLE tree")
    assert connection.execute(query).fetchall() == []
