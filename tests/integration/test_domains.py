"""No path puts an invalid value into a domain. sql_cases/domains*.sql compare with PostgreSQL."""

import psycopg
import pytest

from tests.integration.slot_support import capture_sql_state

SCHEMA = "CREATE DOMAIN weight AS int CHECK (VALUE > 0); CREATE TABLE loads (id int, net weight)"
CREATE_FUNCTION = "CREATE FUNCTION f() RETURNS {} LANGUAGE {} AS '{}'; SELECT f()"
EXPECTED_STATES = {
    "DO 'DECLARE n loads.net%TYPE := 0; BEGIN END'": "0A000",
    "CREATE FUNCTION f(n loads.net%TYPE) RETURNS int LANGUAGE sql AS 'SELECT n'": "0A000",
    "SELECT ROW(1, 0)::loads": "0A000",
    "SELECT '(1,0)'::loads": "0A000",
    "SELECT ARRAY[ROW(1, 0)]::loads[]": "0A000",
    "SELECT '{0}'::weight[]": "0A000",
    "CREATE TYPE pair AS (net weight)": "0A000",
    "SELECT * FROM json_to_record('{\"net\": 0}') AS t (net weight)": "0A000",
    "PREPARE p (weight) AS SELECT $1": "0A000",
    "SELECT weight(0)": "42883",
    CREATE_FUNCTION.format("loads", "sql", "SELECT 1, 0"): "23514",
    CREATE_FUNCTION.format("loads", "plpgsql", "BEGIN RETURN ROW(1, 0); END"): "23514",
    CREATE_FUNCTION.format("SETOF loads", "plpgsql", "BEGIN RETURN QUERY SELECT 1, 0; END"):
        "23514",
    "INSERT INTO loads SELECT n, 100000 - n FROM generate_series(1, 100000) n": "23514",
    "INSERT INTO loads VALUES (0, 1); ALTER TABLE loads ALTER net TYPE weight USING id": "23514",
}


@pytest.fixture(autouse=True)
def create_schema(connection):
    connection.execute(SCHEMA)
    yield
    connection.execute("DROP TABLE IF EXISTS loads, documents; DROP DOMAIN weight")


def test_invalid_value_is_rejected(connection):
    assert {statement: capture_sql_state(connection, statement)
            for statement in EXPECTED_STATES} == EXPECTED_STATES


def test_signature_does_not_ignore_a_length_or_precision(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("""CREATE DOMAIN price AS numeric(8, 2); CREATE DOMAIN label AS text;
                              CREATE TABLE offers (total price, code varchar(3))""")
        function = "CREATE OR REPLACE FUNCTION g({}) RETURNS {} LANGUAGE sql AS 'SELECT 1.239'"
        for statement in (function.format("price", "numeric"), function.format("", "price"),
                          function.format("price[]", "numeric"),
                          function.format("offers.total%TYPE", "numeric"),
                          "PREPARE p (price) AS SELECT $1"):
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="domain price"):
                with connection.transaction():
                    connection.execute(statement)
        # As in PostgreSQL, a signature ignores the modifiers of other types.
        connection.execute(function.format("label, offers.code%TYPE, char(1)", "numeric(8, 2)"))


def test_bind_parameter_and_large_copy_are_checked(connection):
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute("SELECT %s::weight", [0])
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("SELECT %s::loads", ["(1,0)"])
    with (pytest.raises(psycopg.errors.CheckViolation),
          connection.cursor().copy("COPY loads FROM STDIN") as copy):
        copy.write("1\t1\n" * 500000 + "1\t0\n")


def test_rows_from_json_are_checked_in_a_large_scan(connection):
    connection.execute("""CREATE TABLE documents AS
        SELECT jsonb_build_object('net', n) AS body FROM generate_series(1, 200000) n""")
    query = "SELECT count(jsonb_populate_record(NULL::loads, body)) FROM documents"
    assert connection.execute(query).fetchone() == (200000,)
    connection.execute("""INSERT INTO documents VALUES ('{"net": 0}')""")
    assert capture_sql_state(connection, query) == "23514"
