"""Statements that share a plan because they differ only in literals behave as in PostgreSQL."""

import pytest
from psycopg.pq import DiagnosticField

from tests.integration.sql_outcome import make_outcome

SETUP = """
    DROP TABLE IF EXISTS items;
    CREATE TABLE items (id int PRIMARY KEY, name text, attributes jsonb, seen_at timestamptz);
    INSERT INTO items SELECT i, 'n' || i % 3, jsonb_build_object('k', i, 'l', -i),
                             '2020-01-01 00:00+00'::timestamptz + i * interval '1 hour'
    FROM generate_series(1, 9) AS i"""

STATEMENTS = [
    "SELECT name, id + 1 FROM items WHERE id > {} ORDER BY 1, 2 DESC LIMIT {}",
    "SELECT name, -id, id FROM items WHERE id > 0 ORDER BY {}, id",
    "SELECT id % {}, count(*) FROM items WHERE id > {} GROUP BY id % {} ORDER BY 1",
    "SELECT id % 2 FROM items WHERE id > {} GROUP BY id % {} HAVING count(*) > 1 ORDER BY 1",
    "SELECT generate_series(1, {}) FROM items WHERE id = {} ORDER BY generate_series(1, {}) DESC",
    "SELECT DISTINCT ON (id % 2) id FROM items WHERE id >= {} ORDER BY id % 2, id",
    "SELECT id AS where, id + 1 FROM items WHERE id > {} GROUP BY 1, id + 1 ORDER BY 2",
    "SELECT id FROM items WHERE id IN (SELECT id + {} FROM items ORDER BY 1 DESC LIMIT 5) "
    "ORDER BY id",
    "SELECT id FROM items WHERE id = {} UNION SELECT 7 FROM items WHERE id > {} ORDER BY 1 DESC",
    "WITH chosen AS (SELECT id, 'x{}' AS tag FROM items WHERE id = {}) SELECT * FROM chosen",
    "WITH RECURSIVE r(n, t) AS (SELECT 1, 'a' UNION ALL SELECT n + 1, 'b' FROM r WHERE n < {}) "
    "SELECT * FROM r ORDER BY n",
    "SELECT 1.23456::numeric(10, {}), CAST('abcdef' AS varchar({})), char({}) 'abcd', {}",
    r"SELECT 1e-{}, 1.5e+{}, .{}, {}., E'\t{}', $$a{}$$, -2147483648, {}",
    "SELECT attributes -> 'l', 64 >> {} FROM items WHERE attributes ->> 'k' = '{}'",
    "SELECT length('" + "x" * 5000 + "{}'), {}",
    "SELECT name FROM items WHERE id = '{}x'",
    "UPDATE items SET name = 'u{}' WHERE id = {} RETURNING name, 'r', 1.0",
]

QUERIES = [
    "BEGIN; UPDATE items SET name = 'a;{}' WHERE id = {}; COMMIT;",
    "INSERT INTO items VALUES (1{}); SELECT count(*) FROM items WHERE id > {}",
    "INSERT INTO items VALUES (1{}); INSERT INTO items VALUES ({})",
    "INSERT INTO items VALUES (1{}); COMMIT; SELECT {} / 0",
    "INSERT INTO items VALUES (1{}); COMMIT; SELECT {} FROM FROM",
    "INSERT INTO items VALUES (1{}); COMMIT; SELECT {}; /* open",
    "INSERT INTO items VALUES (1{}); COMMIT; SELECT 'open",
    "SELECT 'é{}';\n  SELECT absent FROM items WHERE id = {}",
]


@pytest.fixture
def compare(connection, postgres):
    """Returns a function that calls a method of libpq on both servers."""
    with postgres.connect() as reference:
        def call_method(session, name, arguments):
            result = getattr(session.pgconn, name)(*arguments)
            outcome = make_outcome(result, is_ordered=True)
            if outcome.get("sql_state") == b"42703":
                outcome["position"] = result.error_field(DiagnosticField.STATEMENT_POSITION)
            return outcome, session.info.transaction_status

        def compare_results(name, *arguments):
            assert (call_method(connection, name, arguments)
                    == call_method(reference, name, arguments)), arguments

        compare_results("exec_", SETUP.encode())
        yield compare_results


def list_variants(text):
    return [text.replace("{}", str(number)).encode() for number in (1, 2, 3)]


@pytest.mark.parametrize("statement", STATEMENTS, ids=lambda text: text[:60])
def test_statement_with_other_literals(compare, statement):
    for text in list_variants(statement):
        compare("exec_", text)
        compare("exec_params", text, [])


@pytest.mark.parametrize("query", QUERIES)
def test_query_with_several_statements(compare, query):
    for text in list_variants(query):
        compare("exec_", text)
        compare("exec_", b"SELECT id, name FROM items ORDER BY id")


LITERALS = ["NULL", "1", "-0", "-2147483648", "2147483648", "9223372036854775808", "2.50", "-0.0",
            "3.", "1e2", "-1.5E-3", "true", "'1'", "'it''s'", "'{1,2,3}'", "'2020-01-02'",
            "'abcd'::char", "'2020-01-02 03:00+01'::timestamptz", "- 1", "1 + 1", "E'\\t'",
            "'1'\n'2'", "ARRAY[1, 2]", "DEFAULT", "'1'::int"]


@pytest.mark.parametrize("column_type", [
    "smallint", "bigint", "numeric", "numeric(4, 1)", "real", "text", "varchar(3)", "char(3)",
    "bool", "date", "timestamp", "interval day", "jsonb", "int[]", "bytea"])
def test_insert_of_many_rows_assigns_each_literal(compare, column_type):
    compare("exec_", f"ALTER TABLE items ADD value {column_type}".encode())
    for literal in LITERALS:
        for items in [literal] * 4, ["NULL", literal, "7", "NULL"], ["NULL", literal] * 2:
            rows = ", ".join(f"({10 + index}, {item})" for index, item in enumerate(items))
            compare("exec_", b"BEGIN")
            compare("exec_", f"INSERT INTO items (id, value) VALUES {rows} RETURNING *".encode())
            compare("exec_", b"ROLLBACK")


@pytest.mark.parametrize("ending", [
    "", ";\n", "; DELETE FROM items WHERE id = 11", " /* open", ",", ", (14)", ", (14, 'e', '1')",
    ", (14, 'open)", ", (14, )", ", (11, 'e')", ", (11, 'e') ON CONFLICT DO NOTHING",
    ", (1, 'e') ON CONFLICT (id) DO UPDATE SET name = excluded.name || '!' RETURNING name, 1",
    ", (11, 'e') ON CONFLICT (id) DO UPDATE SET name = 'f'", " ORDER BY 1 DESC LIMIT 2",
    " RETURNING (SELECT count(*) FROM items)"])
def test_insert_of_many_rows_is_one_statement(compare, ending):
    compare("exec_", b"INSERT INTO items VALUES (10, 'a'), (11, 'b') /* , */, (12, ')'), (13, 'd')"
            + ending.encode())
    compare("exec_", b"SELECT id, name FROM items ORDER BY id")


def test_insert_of_many_rows_evaluates_expressions_and_checks_keys_at_the_end(compare):
    compare("exec_", b"ALTER TABLE items ADD next_id int REFERENCES items, ADD token uuid UNIQUE")
    for token, last_id in ("gen_random_uuid()", 14), ("(SELECT gen_random_uuid())", 24):
        for ids in range(last_id - 4, last_id), range(last_id - 4, last_id + 1):
            rows = ", ".join(f"({id}, {min(id + 1, last_id)}, {token})" for id in ids)
            compare("exec_", f"INSERT INTO items (id, next_id, token) VALUES {rows}".encode())


def test_invalid_encoding_in_a_later_statement_prevents_a_commit(compare):
    for key, literal in (b"10", b"a"), (b"11", b"\xff"):
        compare("exec_", b"INSERT INTO items VALUES (%s); COMMIT; SELECT '%s'" % (key, literal))
    compare("exec_", b"SELECT id FROM items ORDER BY id")


def test_unnamed_statement_has_no_parameters(compare):
    compare("prepare", b"", b"SELECT name FROM items WHERE id = 2")
    compare("describe_prepared", b"")
    for parameters in [], [b"3"], []:
        compare("exec_prepared", b"", parameters)


@pytest.mark.parametrize("statement, change", [
    ("SELECT name FROM items WHERE id = '02'", "ALTER id TYPE text"),
    ("SELECT * FROM items WHERE id = 2", "ADD extra int"),
    ("SELECT id FROM items WHERE seen_at = '2020-01-01 03:00'", "ADD extra int")])
def test_unnamed_statement_outlives_a_schema_change(compare, shared_node, postgres, statement,
                                                    change):
    compare("prepare", b"", statement.encode())
    for server in shared_node, postgres:
        server.execute(f"ALTER TABLE items {change}")
    for _ in range(2):
        compare("exec_prepared", b"", [])
