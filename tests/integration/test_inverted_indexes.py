"""A GIN index is used, and finds the rows that a table scan finds, however it was built."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.integration.slot_support import capture_sql_state

SCALARS = ["a", "b", "", 1, 1.0, 2.5, True, None]
INDEXES = ["USING gin (body)", "USING gin (tags)", "USING gin ((body -> 'a') jsonb_path_ops)"]


def make_document(generator, depth=0):
    kind = generator.randrange(3 if depth < 3 else 1)
    children = [make_document(generator, depth + 1) for _ in range(kind and generator.randrange(4))]
    return [generator.choice(SCALARS), children, dict(zip("abc", children))][kind]


def make_row(generator):
    return [None if generator.random() < 0.1 else json.dumps(make_document(generator)),
            generator.sample([1, 2, 3, 4, None], generator.randrange(4))]


def change_rows(connection, generator, count):
    for _ in range(count):
        key = generator.randrange(300)
        if generator.random() < 0.2:
            connection.execute("DELETE FROM documents WHERE id = %s", [key])
        else:
            connection.execute(
                "INSERT INTO documents VALUES (%s, %s::jsonb, %s::int[]) ON CONFLICT (id)"
                " DO UPDATE SET body = excluded.body, tags = excluded.tags",
                [key, *make_row(generator)])


def check_queries(connection, generator):
    match_count = 0
    for _ in range(25):
        document = json.dumps(make_document(generator, 1))
        for condition, value in [("body @> %s::jsonb", document), ("%s::jsonb <@ body", document),
                                 ("body -> 'a' @> %s::jsonb", document),
                                 ("body ? %s", generator.choice("abz")),
                                 ("tags @> %s::int[]", make_row(generator)[1])]:
            query = "SELECT id FROM documents WHERE {} ORDER BY id + 0"
            plan = connection.execute("EXPLAIN " + query.format(condition), [value]).fetchall()
            assert "Index Cond" in str(plan)
            rows = connection.execute(query.format(condition), [value]).fetchall()
            assert rows == connection.execute(query.format(f"({condition})::int = 1"),
                                              [value]).fetchall(), (condition, value)
            match_count += len(rows)
    assert match_count > 0


@pytest.mark.parametrize("filler_count", [1000, 40000], ids=["small", "loaded"])
@pytest.mark.parametrize("mode", ["", "CONCURRENTLY"])
def test_index_finds_what_a_scan_finds(shared_node, connection, mode, filler_count):
    generator = random.Random(filler_count)
    connection.execute(f"""
        DROP TABLE IF EXISTS documents;
        CREATE TABLE documents (id int PRIMARY KEY, body jsonb, tags int[], note text);
        INSERT INTO documents SELECT -i, NULL, NULL, repeat(md5(i::text), 8)
            FROM generate_series(1, {filler_count}) i""")
    change_rows(connection, generator, 200)
    with shared_node.connect() as writer, ThreadPoolExecutor(1) as executor:
        changes = executor.submit(change_rows, writer, random.Random(1), 200)
        for definition in INDEXES:
            connection.execute(f"CREATE INDEX {mode} ON documents {definition}")
        changes.result()
    with connection.transaction():
        change_rows(connection, generator, 50)
        connection.execute("UPDATE documents SET id = id + 1000 WHERE body ? 'b'")
        check_queries(connection, generator)
    connection.execute("ALTER TABLE documents ADD noise float8 DEFAULT random()")  # A rewrite.
    check_queries(connection, generator)


def test_scan_reads_the_rarest_token(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE texts (body text)")
        assert capture_sql_state(connection, "CREATE INDEX ON texts USING gin (body)") == "42704"
    connection.execute("""
        CREATE TABLE events (body jsonb); CREATE INDEX ON events USING gin (body jsonb_path_ops);
        INSERT INTO events SELECT jsonb_build_object('a', 1, 'b', i, 'c', 1)
            FROM generate_series(1, 3000) i""")
    for number in range(1, 9):
        (plan,), = connection.execute(f"""
            EXPLAIN (ANALYZE, FORMAT JSON)
            SELECT FROM events WHERE body @> '{{"a": 1, "b": {number}, "c": 1}}'""").fetchall()
        assert plan[0]["Plan"]["Actual Rows"] == 1
        assert not plan[0]["Plan"].get("Rows Removed by Filter")


def test_trigram_index_finds_what_a_scan_finds(connection):
    generator = random.Random(0)

    def make_text(characters, length):
        return "".join(generator.choices(characters, k=length))

    letters = "aAkK\u212ai\u0130\u00e4\u00c4"
    connection.execute("CREATE EXTENSION pg_trgm; CREATE TABLE names (name varchar);"
                       "CREATE INDEX ON names USING gin (name gin_trgm_ops)")
    connection.execute("INSERT INTO names SELECT unnest(%s::text[])",
                       [[make_text(letters + "%", generator.randrange(12)) for _ in range(3000)]])
    match_count = 0
    for _ in range(100):
        pattern = "%" + make_text([*letters * 2, "%", "_", "\\%"], generator.randrange(6)) + "%"
        for condition in ("name LIKE %s", "name ILIKE %s"):
            query = "SELECT count(*) FROM names WHERE "
            assert "Index Cond" in str(
                connection.execute(f"EXPLAIN {query}{condition}", [pattern]).fetchall())
            row = connection.execute(query + condition, [pattern]).fetchone()
            assert row == connection.execute(f"{query}({condition})::int = 1", [pattern]).fetchone()
            match_count += row[0] > 0
    assert match_count > 100
    assert capture_sql_state(connection, "DROP EXTENSION pg_trgm") == "2BP01"


@pytest.mark.parametrize("mode", ["", "CONCURRENTLY"])
def test_index_of_several_keys_finds_what_a_scan_finds(node, mode):
    def insert_rows(first, last):
        node.execute(f"""
            INSERT INTO notes SELECT i, md5((i % 3)::text)::uuid, i % 7,
                CASE WHEN i % 2 = 0 THEN md5(i::text) END,
                CASE WHEN i % 3 = 0 THEN md5((-i)::text) END,
                CASE WHEN i % 5 > 0 THEN jsonb_build_object('n', i % 500) END,
                CASE WHEN i % 4 > 0 THEN ARRAY[i % 501] END
            FROM generate_series({first}, {last}) i""")

    node.execute("""
        CREATE EXTENSION btree_gin; CREATE EXTENSION pg_trgm;
        CREATE TABLE notes (id int PRIMARY KEY, tenant uuid, code char(4), title text, body text,
                            details jsonb, tags int[])""")
    insert_rows(1, 30000)
    node.execute(f"CREATE INDEX {mode} ON notes USING gin"
                 " (tenant, title gin_trgm_ops, lower(body) gin_trgm_ops)")
    node.execute(f"CREATE INDEX {mode} ON notes USING gin (code, details, tags)")
    insert_rows(30001, 31000)
    node.execute("""
        UPDATE notes SET title = body, body = title, tags = NULL WHERE id % 11 = 0;
        UPDATE notes SET id = -id, tenant = NULL, details = NULL WHERE id % 13 = 0;
        DELETE FROM notes WHERE id % 17 = 0""")
    for condition in ["title LIKE '%abc%'", "lower(body) ILIKE '%ABC%'", "title LIKE '%ab%'",
                      "title LIKE '%abc%' AND tenant = md5('1')::uuid", "details @> '{\"n\": 7}'",
                      "tags @> '{7}' AND code = '1'", "tags @> '{}'", "details ? 'n'"]:
        query = "SELECT id, tenant, code FROM notes WHERE {} ORDER BY id + 0"
        assert "Index Cond" in str(node.execute("EXPLAIN " + query.format(condition)))
        expected = node.execute(query.format(f"({condition})::int = 1"))
        assert expected and node.execute(query.format(condition)) == expected, condition
    for keys in "tenant", "title, body gin_trgm_ops", "details, title gin_trgm_ops":
        assert capture_sql_state(node, f"CREATE INDEX ON notes USING gin ({keys})") == "0A000"
