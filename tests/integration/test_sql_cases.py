"""Runs each line of the files in sql_cases/ on Walshift and PostgreSQL, and compares outcomes."""

from pathlib import Path

import pytest
from psycopg.types.json import Json, Jsonb

from tests.integration.sql_outcome import describe_difference, read_outcome

CASE_FILES = sorted(Path(__file__).with_name("sql_cases").glob("*.sql"))


@pytest.mark.parametrize("path", CASE_FILES, ids=lambda path: path.stem)
def test_statements_match_postgresql(connection, postgres, path):
    lines = path.read_bytes().splitlines()
    differences = []
    with postgres.connect() as reference:
        for statement in (line for line in lines if line and not line.startswith(b"--")):
            expected = read_outcome(reference, statement)
            actual = read_outcome(connection, statement)
            if actual != expected:
                differences.append(describe_difference(statement, expected, actual))
    assert not differences, "\n".join(differences)


def test_call_whose_result_could_differ_from_postgresql_is_refused(connection):
    for expression in [
        "substring('abc' FROM '2' FOR '1')", r"'a' ~ '\ma'", r"'aa' ~ '(a)\1'", r"'a' ~ '\x061'",
        "'a' ~ '(?m)a'", "'a' ~ '(?=a)'", "regexp_replace('ab', 'a.*?', '')",
        "regexp_match('abc', '(a|ab)(c|bc)')", "regexp_like('a', 'a', 'n')",
        "to_char(now(), 'DDth')", "to_char(now(), 'TZ')", "to_char(1, 'RN')",
        "to_date('2024/01/02', 'YYYY-MM-DD')", "exp(1000.0)", "2.0 ^ 1000",
        "log('NaN'::numeric)",
        "exp(-1e-8)", "to_char(0, 'FM9,.9')", "(1, 2) = (SELECT 1, 2)",
        "* FROM unnest(ARRAY[ROW(1, 2)])", "int4range(1, 2)", "lo_creat(-1)",
    ]:
        outcome = read_outcome(connection, f"SELECT {expression}".encode())
        assert outcome == {"sql_state": b"0A000"}, expression


@pytest.mark.parametrize("literal", [
    "interval 'PT5'", "interval 'PT013000'", "timestamptz '2020-06-01 10:00 GMT+0200'"])
def test_time_spelling_that_could_be_misread_is_refused(connection, literal):
    assert read_outcome(connection, f"SELECT {literal}".encode()) == {"sql_state": b"22007"}


@pytest.mark.parametrize("definition", [
    "ALTER TABLE retyped ADD CHECK ({})", "CREATE INDEX ON retyped (({}))",
    "CREATE UNIQUE INDEX ON retyped (value) WHERE {}"])
@pytest.mark.parametrize("old_type, new_type, literal", [
    ("date", "timestamp", "2020-01-01 10:00"), ("timestamp", "date", "2020-01-01 10:00"),
    ("real", "float8", "0.1"), ("text", "int", "10")])
def test_stored_constant_keeps_its_value_in_a_type_change(
        connection, postgres, definition, old_type, new_type, literal):
    change = (f"CREATE TABLE retyped (value {old_type});"
              + definition.format(f"value >= '{literal}'")
              + f"; ALTER TABLE retyped ALTER value TYPE {new_type} USING value::{new_type}")
    with postgres.connect() as reference:
        for value in literal, literal.replace("10:00", "05:00"):
            script = f"{change}; INSERT INTO retyped VALUES ('{value}'), ('{value}')".encode()
            with (connection.transaction(force_rollback=True),
                  reference.transaction(force_rollback=True)):
                assert read_outcome(connection, script) == read_outcome(reference, script)


@pytest.mark.parametrize("expression", [
    "timestamp '294000-01-01' - timestamp '0001-01-01'",
    "timestamptz '0001-01-01' - timestamptz '294000-01-01'",
    "date_bin('1 hour', timestamp '294000-01-01', '0001-01-01')",
    "date_bin('200000000 days', timestamp '2026-01-01', '2020-01-01')",
    "interval '2147483647 months 2147483647 days 9223372036854775806 us' + '1 us'"])
def test_interval_overflow_is_reported_as_in_postgresql_18(connection, expression):
    assert read_outcome(connection, f"SELECT {expression}".encode()) == {"sql_state": b"22008"}


@pytest.mark.parametrize("command", ["COMMIT", "ROLLBACK"])
def test_chained_transaction_does_not_inherit_the_mode_of_a_savepoint(connection, command):
    connection.execute(f"BEGIN; SAVEPOINT report; SET TRANSACTION READ ONLY; {command} AND CHAIN")
    assert connection.execute("SHOW transaction_read_only").fetchone() == ("off",)


def test_new_cluster_has_the_rules_of_pg_c_utf8_from_its_first_statement(node):
    query = "SELECT upper('köln'), upper('köln' COLLATE pg_c_utf8), initcap('ǆ ٣a'), '٣' ~ '\\w'"
    for statement in query, f"CREATE TABLE first AS SELECT 1; {query}", query:
        with node.connect() as session:
            rows = read_outcome(session, statement.encode())["rows"]
        assert [value.decode() for value in rows[0]] == ["KÖLN", "KÖLN", "Ǆ ٣A", "f"]


def test_unicode_version_is_that_of_stored_indexes(connection):
    """A library with other counts than Unicode 15.0 needs a migration of the indexes."""
    assert connection.execute(
        "SELECT count(*) FILTER (WHERE lower(chr(n)) <> chr(n)),"
        " count(*) FILTER (WHERE chr(n) ~ '[[:alpha:]]') FROM generate_series(1, 262143) n"
        " WHERE n NOT BETWEEN 55296 AND 57343").fetchone() == (1433, 137765)


@pytest.mark.parametrize("step, length", [
    ("SELECT n + 1 AS n FROM {}", 200),
    ("SELECT n + one AS n FROM {}, generate_series(1, 1) one", 100)])
def test_long_chain_of_with_queries(connection, step, length):
    chain = "".join(f", c{i + 1} AS ({step.format(f'c{i}')})" for i in range(length))
    query = f"WITH c0 AS (SELECT 0 AS n){chain} SELECT n FROM c{length} WHERE n > 0"
    assert connection.execute(query).fetchall() == [(length,)]


def test_setting_that_postgresql_reads_as_octal_is_refused(connection):
    assert read_outcome(connection, b"SET lock_timeout = '010'") == {"sql_state": b"22023"}


def test_integer_power_has_the_scale_of_postgresql_18(connection):
    rows = read_outcome(connection, b"SELECT 10.0 ^ 3, 2.0 ^ -24, 1.05 ^ 360")["rows"]
    assert rows == [[b"1000.0000000000000", b"0.00000005960464477539063", b"42476396.408680020"]]


@pytest.mark.parametrize("adapter", [Json, Jsonb])
def test_json_in_binary_format(connection, adapter):
    document = {"key": [1, "é", None]}
    cursor = connection.execute("SELECT %b", [adapter(document)], binary=True)
    assert cursor.fetchall() == [(document,)]


def test_union_with_one_operand_per_column_of_the_widest_table(connection):
    union = " UNION ALL ".join(f"SELECT {number} AS n" for number in range(1600))
    assert connection.execute(union).fetchall() == [(number,) for number in range(1600)]


@pytest.mark.parametrize("prefix, suffix", [
    ("", " + 1"), ("abs(", ")"), ("(SELECT ", ")"), ("* FROM (SELECT ", ") s ORDER BY 1"),
    ("", " UNION SELECT 1 EXCEPT SELECT 2"), ("CASE WHEN 1 IN (SELECT ", ") THEN 1 END"),
    ("(SELECT max(", "))"),
])
def test_deep_nesting_is_evaluated_or_refused(connection, prefix, suffix):
    for depth in (round(20 * 1.3**step) for step in range(20)):
        outcome = read_outcome(connection, f"SELECT {prefix * depth}1{suffix * depth}".encode())
        assert "rows" in outcome or (depth > 20 and outcome == {"sql_state": b"54001"}), depth
