"""Deeply nested values and statements get a result or an error, and a crash gets a backtrace."""

import os
import signal

import pytest

from tests.integration.sql_outcome import capture_outcome, read_outcome

USES_OF_VALUE = [
    "value = value FROM nested", "value::text FROM nested", "value FROM nested",
    "to_jsonb(value) FROM nested", "count(*) FROM nested GROUP BY value",
    "level FROM nested ORDER BY value", "count(*) FROM nested"]


def format_nested_query(step, level_count, use):
    return f"""
        WITH RECURSIVE levels (level, value) AS (
            SELECT 1, ROW(1) UNION ALL SELECT level + 1, {step} FROM levels
            WHERE level < {level_count}),
        nested AS (SELECT * FROM levels WHERE level = {level_count})
        SELECT {use}"""


@pytest.mark.parametrize("step", ["ROW(ROW(ROW(ROW(value))))", "ROW(ARRAY[value])"])
def test_values_nested_at_run_time_are_refused(connection, step):
    for use in USES_OF_VALUE:
        assert capture_outcome(connection, format_nested_query(step, 1500, use)) == "54001", use


def test_values_at_the_nesting_limit_work(connection):
    for use, expected in [("value = value FROM nested", True),
                          ("count(*) FROM nested GROUP BY value", 1),
                          ("level FROM nested ORDER BY value", 200)]:
        query = format_nested_query("ROW(value)", 200, use)
        assert capture_outcome(connection, query) == [(expected,)]


def test_exponential_values_and_expressions_are_refused(start_cluster):
    node = start_cluster(1, {"memory_budget": "64MB"}).nodes[0]
    with node.connect(options="-c statement_timeout=30s") as connection:
        columns = ", ".join(f"c{index} int" for index in range(1600))
        connection.execute(f"CREATE TABLE wide ({columns})")
        for query in [
                "SELECT cardinality(array_fill(repeat('x', 1000000), ARRAY[1000]))",
                "SELECT ARRAY[" + ", ".join(["wide"] * 1000) + "] FROM wide",
                format_nested_query("ROW(value, value)", 100, "value = value FROM nested"),
                format_nested_query("ROW(value)", 100, "value::text FROM nested"),
                "SELECT ARRAY[" + ", ".join(["ROW(wide.*)"] * 1000) + "] FROM wide"]:
            assert capture_outcome(connection, query) == "53200", query[:200]


@pytest.mark.parametrize("prefix, innermost, suffix", [
    ("(SELECT ", "1", ")"), ("ROW(", "1", ")"), ("NOT ", "true", ""), ("", "1", "::int"),
    ("CASE WHEN true THEN ", "1", " END"), ("* FROM (SELECT ", "1", ") AS t"),
    ("EXISTS (SELECT WHERE ", "true", ")"), ("", "('[]'::jsonb)", "[0]" * 20),
    ("(", "'[]'::jsonb", ")" + "[0]" * 100),
    ("1 FROM (SELECT ", "1", ") AS t GROUP BY 1 ORDER BY 1"),
    ("(true BETWEEN SYMMETRIC false AND ", "true", ")"), ("(true IS DISTINCT FROM ", "true", ")"),
    ("(true IN (SELECT ", "true", "))"), ("(WITH t AS (SELECT ", "1", ") TABLE t)"),
    ("((" + "1, " * 99 + "true) < (" + "1, " * 99, "true", "))"),
    ("((" + "1 + 1, " * 99, "true", ") IN ((" + "1, " * 99 + "true), (" + "2, " * 99 + "true)))"),
], ids=lambda text: text[:20])
def test_nested_statements_run_or_are_refused(connection, prefix, innermost, suffix):
    for depth in 10, 30, 60, 100, 150, 240, 320, 490, 990, 2000:
        for command in "SELECT ", "EXPLAIN SELECT ":
            statement = command + prefix * depth + innermost + suffix * depth
            outcome = read_outcome(connection, statement.encode(), is_binary=True)
            assert outcome.get("sql_state") in (None, b"54001"), depth


def test_nested_regular_expressions_run_or_are_refused(connection):
    for depth in 400, 990, 100_000:
        for pattern in "(" * depth + "a" + ")*" * depth, "(?:a|b" * depth + ")" * depth:
            assert capture_outcome(connection, f"SELECT 'a' ~ '{pattern}'") in ([(True,)], "2201B")


def test_chain_of_views_is_bounded_and_can_be_dropped(connection):
    view_count = 400
    with connection.transaction(force_rollback=True):
        for index in range(view_count):
            connection.execute(f"CREATE VIEW chain{index} AS SELECT 1 AS id")
        # Each replacement reads one level only, so that the chain outgrows any check at creation.
        for index in range(view_count - 1):
            connection.execute(f"CREATE OR REPLACE VIEW chain{index} AS TABLE chain{index + 1}")
        with connection.transaction(force_rollback=True):
            assert capture_outcome(connection, "TABLE chain0") == "54001"
        outcome = capture_outcome(connection, f"DROP VIEW chain{view_count - 1} CASCADE")
        assert outcome == "DROP VIEW"


def test_fatal_signal_logs_a_backtrace(node):
    os.kill(node.pid, signal.SIGSEGV)
    node.wait_for_exit()
    assert "fatal signal SIGSEGV" in node.read_log()
    assert "walshift::server::run_server" in node.read_log()
