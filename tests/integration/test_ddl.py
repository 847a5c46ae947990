"""DDL: outcomes and catalog contents compared with PostgreSQL, concurrency and recovery."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from tests.integration.sql_outcome import capture_outcome

CASES = {case.splitlines()[0].removeprefix("-- "): case.splitlines()[1:]
         for case in Path(__file__).with_name("ddl_cases.sql").read_text().split("\n\n")}
RESET_STATEMENTS = ["DROP SCHEMA public CASCADE", "CREATE SCHEMA public"]
CATALOG_QUERIES = [
    "SELECT relname, relkind FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1",
    "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1",
    """SELECT conname, contype, conkey FROM pg_constraint
       WHERE connamespace = 'public'::regnamespace AND contype NOT IN ('c', 'n') ORDER BY 1""",
    """SELECT table_name, column_name, ordinal_position, data_type, is_nullable, is_identity,
              character_maximum_length, numeric_precision, column_default IS NULL
       FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 3""",
]


@pytest.mark.parametrize("name", CASES)
def test_outcomes_equal_postgres(connection, postgres, name):
    statements = RESET_STATEMENTS + CASES[name] + CATALOG_QUERIES
    with postgres.connect() as reference:
        outcomes = [(text, capture_outcome(connection, text), capture_outcome(reference, text))
                    for text in statements]
    differences = [f"{text}: got {actual}, expected {expected}"
                   for text, actual, expected in outcomes if actual != expected]
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("statement", [
    "CREATE TEMPORARY SEQUENCE counter",
    "CREATE MATERIALIZED VIEW child AS SELECT 1",
    "CREATE RECURSIVE VIEW child (a) AS SELECT 1",
    "CREATE VIEW child WITH (security_invoker) AS SELECT 1",
    "CREATE VIEW child AS SELECT * FROM parent WITH CHECK OPTION",
    "CREATE VIEW child AS SELECT * FROM parent FOR UPDATE",
    "CREATE VIEW child AS SELECT parent::text FROM parent",
    "CREATE VIEW child AS SELECT nextval('counter')",
    "CREATE VIEW child AS TABLE parent; DELETE FROM child",
    "CREATE VIEW child AS TABLE parent; SELECT * FROM child FOR UPDATE",
    "CREATE TABLE child (a int UNIQUE DEFERRABLE)",
    "CREATE TABLE child (a int, UNIQUE (a) INITIALLY DEFERRED)",
    "CREATE TABLE child (a int, EXCLUDE USING gist (a WITH =))",
    "CREATE EXTENSION pgcrypto; SELECT gen_salt('bf')",
    "CREATE EXTENSION pgcrypto; CREATE VIEW child AS SELECT gen_random_bytes(1);"
    " DROP EXTENSION pgcrypto CASCADE",
    'CREATE TABLE child (a text COLLATE "en_US")',
    "CREATE TABLE child () INHERITS (parent)",
    "CREATE INDEX ON parent USING gist (a)",
    "ALTER TABLE parent FORCE ROW LEVEL SECURITY",
])
def test_unsupported_clause_is_refused(connection, statement):
    connection.execute("CREATE TABLE IF NOT EXISTS parent (a int PRIMARY KEY)")
    assert capture_outcome(connection, statement) == "0A000"


@pytest.mark.parametrize("construct, statement", [
    ("CREATE PROCEDURE", "{} p() LANGUAGE sql AS 'SELECT 1'"),
    ("CALL", "{} p()"),
    ("CREATE EXTENSION", "{} hstore"),
    ("ALTER DOMAIN", "{} d SET NOT NULL"),
    ("CREATE DATABASE", "{} d"),
    ("CREATE AGGREGATE", "{} a(int) (sfunc = f, stype = int)"),
    ("SERIALIZABLE", "BEGIN ISOLATION LEVEL {}; CREATE TABLE t ()"),
    ("PREPARE TRANSACTION", "BEGIN; {} 'x'"),
    ("COMMIT PREPARED", "{} 'x'"),
])
def test_refusal_names_the_construct(connection, construct, statement):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=construct):
        connection.execute(statement.format(construct))


def test_concurrent_ddl_loses_no_change(node):
    def run_statements(index):
        with node.connect() as session:
            session.execute("CREATE TABLE IF NOT EXISTS common (a int)")
            session.execute(f"ALTER TABLE common ADD c{index} int")
            session.execute("CREATE INDEX ON common (a)")
            session.execute(f"CREATE TABLE t{index} (a int)")
            session.execute(f"ALTER PUBLICATION p ADD TABLE t{index}")

    session_count = 16
    node.execute("CREATE PUBLICATION p")
    with ThreadPoolExecutor(session_count) as executor:
        list(executor.map(run_statements, range(session_count)))
    assert node.execute("""
        SELECT relnatts - 1, (SELECT count(*) FROM pg_index),
               (SELECT count(*) FROM pg_publication_tables)
        FROM pg_class WHERE relname = 'common'""") == [(session_count,) * 3]


def test_index_builds_and_rewrites_miss_no_concurrent_write(node):
    writer_count, insert_count = 4, 150

    def insert_rows():
        with node.connect() as session:
            for _ in range(insert_count):
                session.execute("INSERT INTO t (b) VALUES (1)", prepare=True)
                session.execute("UPDATE t SET b = b + 1 WHERE a = 0", prepare=True)

    node.execute("CREATE TABLE t (a serial PRIMARY KEY, b int); INSERT INTO t VALUES (0, 0)")
    with ThreadPoolExecutor(writer_count) as executor, node.connect() as session:
        writers = [executor.submit(insert_rows) for _ in range(writer_count)]
        for type_name in ["numeric", "int"] * 10:
            session.execute(f"ALTER TABLE t ALTER b TYPE {type_name}")
            session.execute("CREATE INDEX i ON t (b)")
            assert capture_outcome(
                session, "SELECT count(*) - (SELECT count(*) FROM t WHERE b >= 0) "
                "FROM t") == [(0,)]
            session.execute("DROP INDEX i")
        for writer in writers:
            writer.result()
    row_count = writer_count * insert_count
    assert node.execute("SELECT count(*), sum(b) FROM t") == [(row_count + 1, row_count * 2)]


def test_repeatable_read_validates_rows_newer_than_its_snapshot(node):
    node.execute("CREATE TABLE t (a int)")
    for concurrent_statement, expected_state in [("INSERT INTO t VALUES (NULL)", "23502"),
                                                 ("CREATE PUBLICATION p FOR TABLE t", "40001")]:
        with node.connect() as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
            node.execute(concurrent_statement)
            assert capture_outcome(session, "ALTER TABLE t ALTER a SET NOT NULL") == expected_state


def test_schema_survives_crash_before_and_after_checkpoint(node):
    node.execute("CREATE TABLE t (a serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
    node.execute("ALTER TABLE t ADD b int DEFAULT 5 CHECK (b > 0)")
    node.execute("CHECKPOINT")
    node.execute("ALTER TABLE t ADD c text DEFAULT 'x' UNIQUE")
    node.kill()
    node.start()
    with node.connect() as session:
        assert capture_outcome(session, "SELECT * FROM t") == [(1, 5, "x")]
        assert capture_outcome(session, "INSERT INTO t DEFAULT VALUES") == "23505"
        assert capture_outcome(session, "UPDATE t SET b = 0") == "23514"
