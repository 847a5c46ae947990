"""One long function call or cast can be interrupted, and lets other sessions run."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.system import wait_until
from tests.integration.sql_outcome import capture_outcome

# Each takes minutes unless it is interrupted.
ENDLESS_CALLS = [
    "repeat('a', 2000000) LIKE '%' || repeat('a', 1000000) || 'b'",
    "('[' || repeat('[0],', 100000) || '[1]]')::jsonb @> "
    "('[' || repeat('[1],', 100000) || '[1]]')::jsonb",
    "repeat('ab', 2000000) ~ (repeat('[ab]{200}', 200) || 'c')",
]

# The arguments take a small fraction of the call's time.
LONG_CALLS = [
    "('[' || repeat('1,', 5000000) || '1]')::jsonb", "('[' || repeat('1,', 9000000) || '1]')::json",
    "('{' || repeat('1,', 5000000) || '1}')::int[]",
    "array_fill(0.1::float8, ARRAY[2000000])::text",
    "array_fill(now(), ARRAY[1000000])::text[]", "to_json(array_fill(now(), ARRAY[1000000]))",
    "string_to_array(repeat('a,', 9000000), ',')", "translate(repeat('a', 20000000), 'a', 'b')",
    "replace(repeat('a', 20000000), 'a', 'b')", "reverse(repeat('a', 30000000))",
    "btrim(repeat('a', 30000000), 'a')", "encode(repeat('é', 5000000)::bytea, 'escape')",
    "format(repeat('%1$s', 5000000), 1)", "repeat('7', 131000)::numeric / 3 / 3 / 3 / 3",
    "var_pop(repeat('7', 131000)::numeric)",
]


@pytest.fixture(scope="module")
def shared_node(start_shared_cluster):
    return start_shared_cluster(1, {"memory_budget": "2GB"}).nodes[0]


@pytest.mark.parametrize("call", LONG_CALLS)
def test_statement_timeout_ends_a_call(connection, call):
    connection.execute("SET statement_timeout = '30ms'")
    assert capture_outcome(connection, f"SELECT ({call}) IS NULL") == "57014"


@pytest.mark.parametrize("call", ENDLESS_CALLS)
def test_other_sessions_run_until_a_call_is_cancelled(start_cluster, call):
    node = start_cluster(1, {"worker_threads": 1}).nodes[0]
    with node.connect() as connection, ThreadPoolExecutor() as executor:
        outcome = executor.submit(capture_outcome, connection, f"SELECT {call}")
        wait_until(lambda: node.execute(
            "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND state = 'active' "
            "AND query_start < clock_timestamp() - interval '1s'",
            [connection.info.backend_pid]), "the call to run")
        connection.cancel()
        assert outcome.result() == "57014"


@pytest.mark.parametrize("call, expected", [
    ("position(repeat('a', 4000000) || 'b' IN repeat('a', 8000000) || 'b')", 4000001),
    ("position((repeat('a', 4000000) || 'b')::bytea IN repeat('a', 8000000)::bytea)", 0),
    ("length(replace(repeat('a', 8000000), repeat('a', 4000000) || 'b', ''))", 8000000),
    ("split_part(repeat('a', 8000000) || 'bc', repeat('a', 4000000) || 'b', -1)", "c"),
    ("cardinality(string_to_array(repeat('a', 8000000), repeat('a', 4000000) || 'b'))", 1),
    ("btrim(repeat('é', 1000000) || 'x', repeat('è', 1000000) || 'é')", "x"),
    ("(SELECT jsonb_agg(i) @> jsonb_agg(i + 0.0) FROM generate_series(1, 200000) AS i)", True),
    ("(SELECT jsonb_object_agg(i, i) ?& array_agg(i::text) FROM generate_series(1, 200000) AS i)",
     True),
    ("(SELECT jsonb_object_agg(i, i) - array_agg(i::text) FROM generate_series(1, 200000) AS i)",
     {}),
])
def test_searches_are_not_quadratic(connection, call, expected):
    """A quadratic algorithm needs minutes for each, and a linear one less than a second."""
    connection.execute("SET statement_timeout = '60s'")
    assert capture_outcome(connection, f"SELECT {call}") == [(expected,)]


@pytest.mark.parametrize("digits", ["1" + "0" * 9000 + "7", "9" * 4001, "1002003" * 18000],
                         ids=["zeros", "nines", "mixed"])
def test_long_numbers_keep_their_digits(connection, digits):
    assert capture_outcome(connection, f"SELECT ({digits} * -10)::text") == [(f"-{digits}0",)]
