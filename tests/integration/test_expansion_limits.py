"""A short input that expands is refused in bounded memory, and a slow one obeys its timeout."""

import os
from pathlib import Path

import pytest

from tests.integration.sql_outcome import capture_outcome
from tests.integration.test_limits import MIB, repeat_text, run_node

SOURCE = "(SELECT repeat('x', 3000000) AS x OFFSET 0) s"
COPIES = repeat_text("x", 100)
STORED_SOURCE = (f"CREATE TABLE wide (x text, {repeat_text('c{} text', 100)});"
                 f"INSERT INTO wide SELECT x FROM {SOURCE};")


def nest_windows(calls, depth):
    query = "SELECT 1"
    for _ in range(depth):
        query = f"SELECT {calls} WINDOW w AS (ORDER BY ({query}))"
    return query


def read_resident_size(node):
    return int(Path(f"/proc/{node.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE")


def open_cursors(call, count=60):
    return ";".join(f"DECLARE c{index} CURSOR FOR SELECT * FROM {call}; FETCH c{index}"
                    for index in range(count))


STATEMENTS = {
    "numeric array": "SELECT cardinality('{" + repeat_text("1e60000", 5000) + "}'::numeric[])",
    "numeric constants": f"SELECT 1 IN ({repeat_text('1e131000', 2000)})",
    "default": f"CREATE TABLE stock (id int, counts int[] DEFAULT ARRAY[{repeat_text('0', 1000)}]);"
               f"INSERT INTO stock (id) VALUES {repeat_text('({})', 2500)}",
    "group key": f"SELECT ARRAY[{repeat_text('g', 2000)}] FROM generate_series(1, 1) g"
                 f" GROUP BY {repeat_text('1', 1200)}",
    "padding": "CREATE TABLE padded (value character(3000000));"
               "INSERT INTO padded VALUES " + repeat_text("('a')", 100),
    "named window": nest_windows("count(*) OVER w + sum(1) OVER w", 17),
    "inserted row": f"CREATE TABLE wide ({repeat_text('c{} text', 100)});"
                    f"INSERT INTO wide SELECT {COPIES} FROM {SOURCE}",
    "updated row": f"CREATE TABLE wide (note text, {repeat_text('c{} text', 100)});"
                   "INSERT INTO wide VALUES (repeat('n', 9000));"
                   f"UPDATE wide SET {repeat_text('c{} = x', 100)} FROM {SOURCE}",
    "inserted external values": f"{STORED_SOURCE} INSERT INTO wide SELECT {COPIES} FROM wide",
    "updated external values": f"{STORED_SOURCE} UPDATE wide SET {repeat_text('c{} = x', 100)}",
    "returned external values": f"{STORED_SOURCE} DELETE FROM wide RETURNING {COPIES}",
    "returned row": f"CREATE TABLE narrow (x text); INSERT INTO narrow SELECT x FROM {SOURCE}"
                    f" RETURNING {COPIES}",
    "sorted row": f"SELECT {COPIES} FROM {SOURCE}, generate_series(1, 2)"
                  " ORDER BY length(x) OFFSET 2",
    "distinct key": f"SELECT DISTINCT {COPIES} FROM {SOURCE} OFFSET 1",
    "window key": f"SELECT rank() OVER (PARTITION BY {COPIES}) FROM {SOURCE}",
    "array": "SELECT cardinality(ARRAY[" + repeat_text("repeat('x', 60000)", 4000) + "])",
    "list": "SELECT '' > ANY (ARRAY[" + repeat_text("repeat('x', 60000)", 4000) + "])",
    "window aggregate": "SELECT cardinality(array_agg(lpad(g::text, 5000)) OVER ())"
                        " FROM generate_series(1, 50000) g LIMIT 1",
    "matches": open_cursors("regexp_matches(repeat('a,', 30000), 'a', 'g')"),
    "parts": open_cursors("regexp_split_to_table(repeat('a,', 200000), ',')"),
}


@pytest.mark.parametrize("name", STATEMENTS)
def test_expanding_statement_is_refused(start_cluster, name):
    with run_node(start_cluster) as (node, _), node.connect() as session:
        assert capture_outcome(session, STATEMENTS[name]) == "53200"


def test_expanding_parameters_are_refused(start_cluster):
    with run_node(start_cluster) as (node, _), node.connect() as session:
        query = "SELECT 0.5 IN (" + ",".join(f"${index + 1}" for index in range(2000)) + ")"
        result = session.pgconn.exec_params(query.encode(), [b"1e131000"] * 2000)
        assert b"memory budget" in result.error_message


def test_cursors_over_a_split_text_keep_no_rows(start_cluster):
    with run_node(start_cluster) as (node, _), node.connect() as session:
        session.execute(open_cursors("string_to_table(repeat('a,', 200000), ',')"))


def test_cursors_over_wide_rows_keep_no_scan_blocks(start_cluster):
    with run_node(start_cluster) as (node, _), node.connect() as session:
        session.execute("CREATE TABLE notes AS SELECT repeat('x', 4000000) AS body"
                        " FROM generate_series(1, 3); CHECKPOINT")
        session.execute(open_cursors("(SELECT length(body) FROM notes) n", count=18))


def test_cached_regular_expressions_share_a_limit(start_cluster):
    """Each pattern has an automaton with 65,536 states, which RE2 caches."""
    with run_node(start_cluster) as (node, _), node.connect() as session:
        session.execute("CREATE TABLE texts AS SELECT translate(string_agg(md5(n::text), ''),"
                        " '0123456789abcdef', 'aaaaaaaabbbbbbbb') AS body"
                        " FROM generate_series(1, 1000) n")
        initial_size = read_resident_size(node)
        assert node.fetch_value("SELECT count(*) FROM texts, generate_series(1, 32) n"
                                " WHERE body ~ ('a[ab]{16}x' || n)") == 0
        if "ASAN_OPTIONS" not in os.environ:
            assert read_resident_size(node) - initial_size < 32 * MIB


def test_compilation_of_a_pattern_obeys_statement_timeout(connection):
    connection.execute("SET statement_timeout = '50ms'")
    assert capture_outcome(connection, "SELECT 'a' ~ repeat('(a|b)c{255}', 90000)") == "57014"


def test_nested_named_windows_are_bound_once(connection):
    assert connection.execute(nest_windows("count(*) OVER w", 40)).fetchall() == [(1,)]


@pytest.mark.parametrize("call_count, timeout", [(9000, "50ms"), (30_000, "1s")],
                         ids=["event loop", "other thread"])
def test_binder_obeys_statement_timeout(connection, call_count, timeout):
    """The binder compares each aggregate with all earlier ones before it reaches WHERE."""
    connection.execute(f"SET statement_timeout = '{timeout}'")
    query = f"SELECT ARRAY[{repeat_text('sum(1+{})', call_count)}] WHERE missing"
    assert capture_outcome(connection, query) == "57014"


def test_planner_of_a_large_statement_obeys_statement_timeout(connection):
    """EXECUTE orders the joins, on another thread."""
    condition = " AND ".join(f"t{i % 60}.a + {i} <> t{i // 60 % 60}.a" for i in range(6000))
    with connection.transaction(force_rollback=True):
        connection.execute(f"""CREATE TABLE joined (a int);
            PREPARE slow_plan AS SELECT FROM {repeat_text('joined t{}', 60)} WHERE {condition}""")
        connection.execute("SET LOCAL statement_timeout = '20ms'")
        assert capture_outcome(connection, "EXECUTE slow_plan") == "57014"


def test_stored_scans_release_large_values(start_cluster):
    scan = "(SELECT length(x) FROM repeat('x', 3000000 + (random() * 0)::int) x WHERE i > -{})"
    query = f"SELECT least({repeat_text(scan, 80)}) FROM generate_series(1, 2) i"
    with run_node(start_cluster) as (node, _):
        assert node.execute(query) == [(3000000,)] * 2
