"""Scans of system relations by name or OID, and their cancellation."""

import os
import re
from pathlib import Path

import psycopg
import pytest

from tests.integration.test_system_catalog import SCHEMA

TENANT_COUNT = 300
KEY_COLUMNS = {
    "pg_class": "oid relname relnamespace",
    "pg_attribute": "attrelid",
    "pg_attrdef": "adrelid",
    "pg_index": "indexrelid indrelid",
    "pg_constraint": "conrelid connamespace",
    "pg_rewrite": "ev_class",
    "pg_sequence": "seqrelid",
    "pg_sequences": "schemaname sequencename",
    "pg_tables": "schemaname tablename",
    "pg_views": "schemaname viewname",
    "pg_indexes": "schemaname tablename indexname",
    "pg_stats": "schemaname tablename",
    "pg_stat_user_indexes": "relid indexrelid schemaname relname indexrelname",
    "pg_statio_user_tables": "relid schemaname relname",
    "information_schema.tables": "table_schema table_name",
    "information_schema.columns": "table_schema table_name",
    "information_schema.table_constraints": "table_schema table_name",
    "information_schema.key_column_usage": "table_schema table_name",
}


@pytest.fixture(scope="module")
def session(shared_node):
    with shared_node.connect() as connection:
        connection.execute(SCHEMA + "CREATE TABLE sales.orders (id serial PRIMARY KEY);"
                           "INSERT INTO orders (code) VALUES ('a')")
        connection.execute("ANALYZE orders")
        yield connection


@pytest.mark.parametrize("relation", KEY_COLUMNS)
def test_lookups_return_the_rows_of_a_full_scan(session, relation):
    def fetch_rows(query, *parameters):
        return sorted(session.execute(query, parameters).fetchall(), key=repr)

    for column in KEY_COLUMNS[relation].split():
        rows = fetch_rows(f"SELECT {column}, * FROM {relation}")
        values = sorted({row[0] for row in rows})
        assert values
        query = f"SELECT {column}, * FROM {relation} WHERE {column} "
        for value in values[:3] + values[-12:]:
            assert fetch_rows(query + "= %s", value) == [row for row in rows if row[0] == value]
        assert fetch_rows(query + "= ANY(%s)", [*values, None, values[0]]) == rows
        assert fetch_rows(query + "IN (NULL, %s, %s)", values[0], values[-1]) == [
            row for row in rows if row[0] in (values[0], values[-1])]
        assert fetch_rows(query + "= %s", None) == []
        assert fetch_rows(f"SELECT r.{column}, r.* FROM (SELECT DISTINCT {column} FROM {relation} "
                          f"LIMIT 10000) d JOIN {relation} r USING ({column})") == rows


@pytest.mark.parametrize("is_own_drop", [True, False])
def test_cursor_keeps_its_catalog_after_a_drop(node, is_own_drop):
    with node.connect() as connection:
        connection.execute("CREATE TABLE kept (kept_id int); CREATE TABLE gone (gone_id int)")
        connection.execute("""BEGIN; DECLARE columns CURSOR FOR
                              SELECT attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
                              WHERE relname IN ('kept', 'gone')""")
        assert connection.execute("FETCH 1 FROM columns").fetchall() == [("kept_id",)]
        (connection if is_own_drop else node).execute("DROP TABLE gone")
        assert connection.execute("SELECT to_regclass('gone')").fetchall() == [(None,)]
        assert connection.execute("FETCH ALL FROM columns").fetchall() == [("gone_id",)]


def test_lookups_with_many_keys_use_bounded_memory(node):
    def read_peak_memory_kib():
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1])

    query = """SELECT sum((SELECT count(*) FROM pg_attribute
                           WHERE attrelid = ANY(ARRAY['pg_class'::regclass::oid, key::oid])))
               FROM generate_series(1000001, 1000000 + %s) key"""
    with node.connect() as connection:
        [(column_count,)] = connection.execute(query, [1])
        connection.execute(query, [1000])
        initial_kib = read_peak_memory_kib()
        assert connection.execute(query, [8000]).fetchall() == [(8000 * column_count,)]
        if "ASAN_OPTIONS" not in os.environ:  # The sanitizer retains freed memory.
            assert read_peak_memory_kib() - initial_kib < 64 << 10


@pytest.fixture
def tenant_session(node):
    with node.connect() as connection:
        connection.execute(";".join(
            f"CREATE TABLE tenant_{index} (id serial PRIMARY KEY, total int)"
            for index in range(TENANT_COUNT)))
        yield connection


def test_introspection_computes_only_the_rows_of_its_table(tenant_session):
    for query, expected_count in [
            ("SELECT * FROM information_schema.columns WHERE table_name = 'tenant_7'", 2),
            ("SELECT * FROM pg_tables WHERE tablename::text IN ('tenant_7', 'tenant_8')", 2),
            ("SELECT * FROM pg_attribute WHERE attrelid = 'tenant_7'::regclass", 2),
            ("""SELECT attname, adbin FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                JOIN pg_attribute ON attrelid = c.oid
                LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
                WHERE relname = 'tenant_7' AND nspname = 'public'""", 2),
            ("""SELECT i.relname FROM pg_class t, pg_index, pg_class i
                WHERE t.relname = 'tenant_7' AND indrelid = t.oid AND i.oid = indexrelid""", 1),
            ("""SELECT column_name FROM information_schema.table_constraints
                JOIN information_schema.key_column_usage
                USING (table_schema, table_name, constraint_name)
                WHERE table_name = 'tenant_7'""", 1)]:
        assert len(tenant_session.execute(query).fetchall()) == expected_count
        plan = "\n".join(line for line, in tenant_session.execute(f"EXPLAIN ANALYZE {query}"))
        row_counts = re.findall(r"actual .*rows=(\d+)|Removed by .*: (\d+)", plan)
        assert max(int("".join(count)) for count in row_counts) < 20, plan


def test_full_scan_can_be_canceled(node):
    columns = ", ".join(f"column_{index} int DEFAULT 1 + {index}" for index in range(500))
    node.execute(";".join(f"CREATE TABLE wide_{index} ({columns})" for index in range(60)))
    with node.connect() as connection:
        connection.execute("SET statement_timeout = '10ms'")
        # The view's rows are complete before the first one is returned.
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT 1 FROM information_schema.columns LIMIT 1")
