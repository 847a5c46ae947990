"""Aggregates over moving window frames, compared with PostgreSQL."""

import pytest

from tests.integration.sql_outcome import read_outcome

CALLS = ["count(*)", "sum(number)", "avg(number)", "sum(price)", "max(price)", "min(number::text)",
         "stddev(price)", "sum(number / 7::float8)", "min(number::float8)", "bit_xor(number)",
         "bool_or(number = 3)", "avg(number * interval '1 hour')",
         "count(number) FILTER (WHERE id % 3 = 0)"]
# Equal prices differ in their scale, which shows the order of the aggregation.
SOURCE = """SELECT id, nullif(id * 7919 % 101, 7) AS number, round(id * 31 % 5, id % 23) AS price
    FROM generate_series(1, {}) AS id"""


@pytest.mark.parametrize("row_count, window", [
    (300, "ORDER BY id ROWS 3 PRECEDING"),
    (300, "PARTITION BY id % 2 ORDER BY id ROWS 12 PRECEDING"),
    (300, "ORDER BY id ROWS BETWEEN 40 PRECEDING AND 9 PRECEDING"),
    (300, "ORDER BY id ROWS BETWEEN 5 FOLLOWING AND 30 FOLLOWING"),
    (300, "ORDER BY id ROWS BETWEEN 30 FOLLOWING AND 5 FOLLOWING"),
    (300, "ORDER BY id RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"),
    (2200, "ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"),
])
def test_moving_frame_has_the_results_of_postgres(connection, postgres, row_count, window):
    query = f"""SELECT id, {", ".join(f"{call} OVER frame" for call in CALLS)}
        FROM ({SOURCE.format(row_count)}) AS source WINDOW frame AS ({window})""".encode()
    with postgres.connect() as reference:
        expected = read_outcome(reference, query)
    assert len(expected["rows"]) == row_count
    assert read_outcome(connection, query) == expected
