"""Stored expressions keep their meaning after an upgrade, and in the text that clients read."""

import psycopg
import pytest

from tests.conftest import run_cluster
from tests.integration.slot_support import capture_sql_state
from tests.releases import get_release_binary


def test_index_on_a_constructed_vector_survives_the_upgrade(walshift_binary):
    expression = "(ARRAY[id, id + 1]::oidvector)[1]"
    with run_cluster(get_release_binary(), 1, None) as cluster:
        [node] = cluster.nodes
        node.execute(f"CREATE TABLE items (id int CHECK ({expression} = id::oid))")
        node.execute(f"CREATE UNIQUE INDEX ON items (({expression})); INSERT INTO items VALUES (1)")
        cluster.binary = walshift_binary
        node.restart()
        assert node.execute(f"SELECT id FROM items WHERE {expression} = '1'") == [(1,)]
        node.execute("INSERT INTO items VALUES (0)")
        assert capture_sql_state(node, "INSERT INTO items VALUES (1)") == "23505"


def test_keys_and_predicates_of_vectors_survive_the_upgrade(walshift_binary):
    with run_cluster(get_release_binary(), 1, None) as cluster:
        [node] = cluster.nodes
        insert = "INSERT INTO items VALUES (ARRAY[1, 2]::oidvector, 1)"
        node.execute("CREATE TABLE items (v oidvector PRIMARY KEY, id int)")
        for operator in "=", "<>":
            node.execute(f"CREATE UNIQUE INDEX ON items (id) WHERE v {operator} '1 2'")
        node.execute(insert)
        cluster.binary = walshift_binary
        node.restart()
        for condition in "v = ARRAY[1, 2]::oidvector", "v = '1 2'", "v = '1 2' AND id = 1":
            assert node.execute(f"DELETE FROM items WHERE {condition} RETURNING id") == [(1,)]
            node.execute(insert)


@pytest.mark.parametrize("type_name", ["oidvector", "int2vector"])
def test_existing_constraints_match_a_constructed_vector(walshift_binary, type_name):
    value = f"ARRAY[1, 2]::{type_name}"
    insert = f"INSERT INTO items VALUES (1, {value})"
    with run_cluster(get_release_binary(), 1, None) as cluster:
        [node] = cluster.nodes
        node.execute(f"CREATE TABLE items (id int, v {type_name} CHECK (v = {value}), key"
                     f" {type_name} UNIQUE); CREATE UNIQUE INDEX ON items (id) WHERE v = {value}")
        cluster.binary = walshift_binary
        node.restart()
        node.execute(f"ALTER TABLE items ADD note text CHECK (note <> ''); {insert}")
        node.execute("ALTER TABLE items RENAME v TO vector; CREATE INDEX ON items (note)")
        assert capture_sql_state(node, insert) == "23505"


@pytest.mark.parametrize("statement", [
    "CREATE TABLE vectors (v oidvector PRIMARY KEY)",
    "CREATE TABLE vectors (v oidvector UNIQUE)",
    "CREATE TABLE vectors (v oidvector CHECK (v = ARRAY[1, 2]::oidvector))",
    "ALTER TABLE items ADD PRIMARY KEY (id, v)",
    "ALTER TABLE items ADD CHECK (ARRAY[id]::oidvector <> '1') NOT VALID",
    "ALTER TABLE items ADD is_first boolean GENERATED ALWAYS AS (v = '1') STORED",
    "ALTER TABLE items ALTER key TYPE oidvector USING key::oidvector",
    "ALTER TABLE items ALTER checked TYPE oidvector USING checked::oidvector",
    "CREATE UNIQUE INDEX ON items (v)",
    "CREATE UNIQUE INDEX ON items (id) WHERE v = '1 2'",
    "CREATE INDEX ON items ((v = '1 2'))",
    "CREATE PUBLICATION feed FOR TABLE items WHERE (v = '1 2')"])
def test_new_keys_and_stored_expressions_refuse_oidvector(connection, statement):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE items (id int, v oidvector, key text UNIQUE,"
                           " checked text CHECK (checked IS NOT NULL))")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="type oidvector in a"):
            connection.execute(statement)


@pytest.mark.parametrize("constraint", ["UNIQUE", "CHECK (v = ARRAY[1, 2]::int2vector)"])
def test_constraints_compare_int2vector_like_postgresql(connection, postgres, constraint):
    with postgres.connect() as reference:
        sql_states = []
        for session in reference, connection:
            with session.transaction(force_rollback=True):
                session.execute(f"CREATE TABLE items (v int2vector {constraint});"
                                "INSERT INTO items VALUES (ARRAY[1, 2]::int2vector)")
                sql_states.append(capture_sql_state(session, "INSERT INTO items VALUES ('1 2')"))
    assert sql_states[1] == sql_states[0]


@pytest.mark.parametrize("type_name", ["oidvector", "int2vector"])
def test_queries_treat_the_bounds_of_vectors_like_postgresql(connection, postgres, type_name):
    value = f"ARRAY[1, 2]::{type_name}"
    with (postgres.connect() as reference, reference.transaction(force_rollback=True),
          connection.transaction(force_rollback=True)):
        for session in reference, connection:
            session.execute(f"CREATE TABLE t (id int, v {type_name}); CREATE INDEX ON t (v);"
                            f"INSERT INTO t VALUES (1, '1 2'), (2, {value}), (3, ''), (4, NULL)")
        for query in [
                f"SELECT id, v[1], v <> {value}, v < {value}, v IN ('1 2', ''),"
                f" nullif(v, {value})::text, v IS DISTINCT FROM {value}, v @> v FROM t",
                "SELECT id FROM t WHERE v = '1 2'", f"SELECT id FROM t WHERE v = {value}",
                "SELECT id FROM t WHERE v IN (SELECT v FROM t WHERE id = 1)",
                "SELECT count(*) FROM t a FULL JOIN t b USING (v)",
                "SELECT count(*) FROM t GROUP BY v", "SELECT count(DISTINCT v) FROM t",
                "SELECT count(*) FROM (SELECT v FROM t UNION SELECT v FROM t) u",
                "SELECT rank() OVER (ORDER BY v) FROM t"]:
            rows, expected = (session.execute(query + " ORDER BY 1").fetchall()
                              for session in (connection, reference))
            assert rows == expected, query


@pytest.mark.parametrize("row_filter, row_count", [
    ("'t'", 1), ("'no'", 0), ("NULL", 0), ("true", 1), ("false", 0)])
def test_subscriber_can_copy_with_a_literal_row_filter(connection, row_filter, row_count):
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE items AS SELECT 1 AS id;"
                           f"CREATE PUBLICATION feed FOR TABLE items WHERE ({row_filter})")
        [(text,)] = connection.execute(
            "SELECT pg_get_expr(prqual, prrelid) FROM pg_publication_rel")
        assert connection.execute(f"SELECT FROM items WHERE {text}").rowcount == row_count


DEFINITIONS = [
    "ALTER TABLE items ADD CHECK ({})", "CREATE INDEX ON items (({}))",
    "CREATE INDEX ON items (id) WHERE {}", "CREATE PUBLICATION feed FOR TABLE items WHERE ({})",
    "ALTER TABLE items ADD is_valid boolean GENERATED ALWAYS AS ({}) STORED"]
CREATE_ITEMS = "CREATE TABLE items (id int PRIMARY KEY, created_at timestamptz)"


@pytest.mark.parametrize("definition", DEFINITIONS)
def test_stored_expression_can_name_the_schema_of_its_table(connection, definition):
    with connection.transaction(force_rollback=True):
        connection.execute(f"{CREATE_ITEMS}; {definition.format('public.items.id > 0')}")
        connection.execute("ALTER TABLE items RENAME TO renamed")
        assert connection.execute("INSERT INTO renamed VALUES (1)").rowcount == 1


@pytest.mark.parametrize("definition", DEFINITIONS)
@pytest.mark.parametrize("call", [
    "created_at AT TIME ZONE {}", "date_trunc('day', created_at, {})"])
def test_stored_expression_refuses_an_abbreviation_without_a_fixed_offset(connection, definition,
                                                                          call):
    statement = definition.format(f"{call} IS NOT NULL")
    with connection.transaction(force_rollback=True):
        connection.execute(f"{CREATE_ITEMS}; {statement.format(repr('Europe/Moscow'))}")
        connection.execute("INSERT INTO items VALUES (1, now())")
    with connection.transaction(force_rollback=True):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match='abbreviation "MSK" in a'):
            connection.execute(f"{CREATE_ITEMS}; {statement.format(repr('MSK'))}")
