"""Partial, expression and descending indexes return what a table scan returns."""

import random
import re

import pytest

KEYS = ["a", "b", "(a + b)", "abs(a - 2)", "coalesce(b, 0)"]
ORDERS = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]


def generate_condition(generator, depth=1):
    if depth > 0 and generator.random() < 0.4:
        operator = generator.choice([" AND ", " AND ", " OR "])
        return f"({operator.join(generate_condition(generator, depth - 1) for _ in range(2))})"
    key, (first, second) = generator.choice(KEYS[:3]), generator.sample(range(5), 2)
    return generator.choice([
        f"{key} IS NULL", f"{key} IS NOT NULL", f"{key} IN ({first}, {second})", f"{key} < b",
        f"{key} NOT IN ({first}, {second})", f"{first} > {key}", f"{key} IN (a, b)",
        *(f"{key} {operator} {first}" for operator in ["=", "<>", "<", "<=", ">", ">="])])


def test_queries_match_a_table_without_indexes(connection):
    generator = random.Random(1)
    for table in ["indexed", "plain"]:
        connection.execute(f"""
            CREATE TABLE {table} (id int PRIMARY KEY, a int, b bigint);
            INSERT INTO {table}
            SELECT n, nullif(n % 6, 5), nullif(n / 6 % 6, 5) FROM generate_series(1, 72) n""")
    for _ in range(60):
        keys = generator.sample(KEYS, generator.randint(1, 2))
        predicate = generator.choice(["", f"WHERE {generate_condition(generator)}"])
        definition = ", ".join(f"{key} {generator.choice(ORDERS)}" for key in keys)
        connection.execute(f"CREATE INDEX tested ON indexed ({definition}) {predicate}")
        write = f"SET a = b, b = a, id = -id WHERE {generate_condition(generator)}"
        connection.execute(f"UPDATE indexed {write}; UPDATE plain {write}")
        for _ in range(30):
            order = ", ".join(f"{key} {generator.choice(ORDERS)}" for key in keys)
            query = (f"SELECT {', '.join(keys)} FROM {{}} WHERE {generate_condition(generator, 2)} "
                     f"ORDER BY {order} LIMIT 100")
            actual, expected = (connection.execute(query.format(table)).fetchall()
                                for table in ["indexed", "plain"])
            assert actual == expected, (definition, predicate, query)
        connection.execute("DROP INDEX tested")


@pytest.mark.parametrize("definition, clauses", [
    ("(lower(name))", "AND lower(name) = 'b'"),
    ("((name || '!'))", "AND name || '!' = 'B!'"),
    ("(id) WHERE name IN ('B', 'C')", "AND name = 'B'"),
    ("(id) WHERE amount > 0", "AND amount >= 1"),
    ("(name) WHERE name IS NOT NULL", "AND name = 'B'"),
    ("(name DESC, id)", "ORDER BY name DESC, id LIMIT 1"),
])
def test_planner_uses_the_index(connection, definition, clauses):
    query = f"SELECT id FROM items WHERE true {clauses}"
    connection.execute(f"""
        DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, name text, amount int);
        INSERT INTO items VALUES (1, 'A', 0), (2, 'B', 1);
        CREATE INDEX items_tested ON items {definition}""")
    plan = str(connection.execute(f"EXPLAIN ANALYZE {query}").fetchall())
    assert re.search(r"Scan using items_tested [^']*rows=1.00 loops=1", plan), plan
    assert connection.execute(query).fetchall() == [(2,)]


def test_functions_that_read_the_time_zone_are_not_immutable(shared_node, postgres):
    """An index on such a function would lose its entries. A third argument is a time zone."""
    query = """SELECT proname, proargtypes::text FROM pg_proc WHERE provolatile {} 'i'
        AND 'timestamptz'::regtype = ANY (proargtypes) AND pronargs < 3"""
    immutable_functions = set(shared_node.execute(query.format("=")))
    assert not immutable_functions & set(postgres.execute(query.format("<>")))


def test_index_on_enum_survives_restart(cluster):
    cluster.get_primary().execute("""
        CREATE TYPE status AS ENUM ('open', 'closed');
        CREATE TABLE tickets (name text, state status);
        CREATE UNIQUE INDEX ON tickets (lower(name) DESC) WHERE state = 'open'::status;
        COMMENT ON TABLE tickets IS 'Requests';
        INSERT INTO tickets VALUES ('A', 'open')""")
    cluster.kill()
    cluster.start()
    assert cluster.get_primary().execute("""
        INSERT INTO tickets VALUES ('a', 'open'), ('a', 'closed') ON CONFLICT DO NOTHING
        RETURNING state, obj_description('tickets'::regclass)""") == [("closed", "Requests")]
