"""Temporary tables belong to one session. sql_cases/temporary_tables.sql has their SQL."""

import psycopg
import pytest

from harness.gateway import start_gateway
from tests.integration.slot_support import capture_sql_state

CREATE_TABLE = "CREATE TEMP TABLE scratch (id serial PRIMARY KEY, body text)"


def test_sessions_have_separate_tables_outside_the_wal(node):
    with node.connect() as first, node.connect() as second:
        first.execute(f"BEGIN; {CREATE_TABLE}; COMMIT; BEGIN; INSERT INTO scratch DEFAULT VALUES")
        assert capture_sql_state(second, "TABLE scratch") == "42P01"
        second.execute(CREATE_TABLE)
        (start_lsn,) = second.execute("SELECT pg_current_wal_lsn()").fetchone()
        # The size exceeds the spill threshold.
        second.execute("INSERT INTO scratch (body)"
                       " SELECT repeat('x', 3000) FROM generate_series(1, 10000)")
        with second.cursor().copy("COPY scratch (body) FROM STDIN") as copy:
            copy.write("row\n" * 40000)
        assert node.execute("SELECT pg_current_wal_lsn() - %s < 1000", [start_lsn]) == [(True,)]
        for session, row_count in (first, 1), (second, 50000):
            assert session.execute("SELECT count(*), max(id) FROM scratch").fetchone() == (
                row_count, row_count)


def test_memory_is_limited_and_returned(start_cluster):
    node = start_cluster(1, {"memory_budget": "128MB"}).nodes[0]
    insert = "INSERT INTO scratch (body) SELECT repeat('x', 4000) FROM generate_series(1, {})"
    with node.connect() as session:
        session.execute(CREATE_TABLE)
        assert capture_sql_state(session, insert.format(100000)) == "53200"
        for removal in ["DELETE FROM scratch", "TRUNCATE scratch",
                        f"DROP TABLE scratch; {CREATE_TABLE}"] * 2:
            session.execute(insert.format(6000))
            session.execute(removal)


@pytest.mark.parametrize("statement", [
    "CREATE VIEW other AS TABLE scratch",
    "CREATE TEMP TABLE other (id int REFERENCES scratch)",
    "CREATE TEMP TABLE other (id int) PARTITION BY HASH (id)",
    "CREATE TABLE other (LIKE scratch) PARTITION BY HASH (id);"
    "ALTER TABLE other ATTACH PARTITION scratch FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
    "CREATE TABLE other (LIKE scratch INCLUDING ALL)",
    "CREATE TABLE other (id int DEFAULT nextval('scratch_id_seq'))",
    "CREATE FUNCTION other(n bigint DEFAULT nextval('scratch_id_seq')) RETURNS bigint"
    " LANGUAGE sql AS 'SELECT n'",
    "CREATE TYPE pg_temp.other AS ENUM ()",
    "CREATE PUBLICATION other FOR TABLES IN SCHEMA pg_temp",
])
def test_unsupported_definition_is_refused(connection, statement):
    connection.execute(CREATE_TABLE)
    assert capture_sql_state(connection, statement) == "0A000"


def test_parameter_default_ignores_a_temporary_sequence_of_its_name(node):
    node.execute("CREATE SEQUENCE scratch_id_seq START 100")
    node.execute("CREATE FUNCTION get_number(n bigint DEFAULT nextval('scratch_id_seq'))"
                 " RETURNS bigint LANGUAGE sql AS 'SELECT n'")
    with node.connect() as session:
        session.execute(CREATE_TABLE)
        assert session.execute("SELECT get_number()").fetchone() == (100,)


def test_other_session_cannot_rename_a_label_while_it_is_used(node):
    node.execute("CREATE TYPE color AS ENUM ('red')")
    rename = "ALTER TYPE color RENAME VALUE 'pink' TO 'red'"
    with node.connect() as session, node.connect() as other:
        session.execute(CREATE_TABLE)
        session.execute("CREATE TEMP TABLE colors AS SELECT 'red'::color AS value")
        session.execute("ALTER TYPE color RENAME VALUE 'red' TO 'pink'")
        other.execute("ALTER TYPE color ADD VALUE 'blue'")
        assert capture_sql_state(other, rename) == "0A000"
        assert session.execute("TABLE colors").fetchall() == [("pink",)]
        session.execute("DROP TABLE colors")
        other.execute(rename)


@pytest.mark.parametrize("kind, definition", [("TYPE", "ENUM ('1', '2')"), ("DOMAIN", "bigint")])
@pytest.mark.parametrize("constraint", ["PRIMARY KEY", "UNIQUE", "CHECK (rank IS NOT NULL)"])
def test_drop_of_a_used_type_needs_cascade_and_drops_only_the_column(node, kind, definition,
                                                                     constraint):
    with node.connect() as session, node.connect() as other:
        other.execute(f"CREATE {kind} rank AS {definition}")
        session.execute(f"""
            CREATE TEMP TABLE items (
                rank rank NOT NULL DEFAULT '1' {constraint}, name text,
                is_first bool GENERATED ALWAYS AS (rank = '1') STORED);
            CREATE INDEX ON items (name);
            CREATE INDEX ON items (name) WHERE rank = '2';
            INSERT INTO items VALUES ('1', 'a'), ('2', 'b')""")
        assert capture_sql_state(other, f"DROP {kind} rank") == "2BP01"
        other.execute(f"DROP {kind} rank CASCADE")
        session.execute("BEGIN; INSERT INTO items VALUES ('lost'); ROLLBACK")
        session.execute("INSERT INTO items VALUES ('c'), ('d')")
        session.execute("UPDATE items SET name = 'e' WHERE name = 'a'")
        for query in "TABLE items", "SELECT * FROM items WHERE name > 'a' ORDER BY name":
            assert sorted(session.execute(query)) == [("b",), ("c",), ("d",), ("e",)]
        session.execute("ALTER TABLE items ADD PRIMARY KEY (name); DROP TABLE items")


def test_index_is_shown_after_another_session_drops_its_extension(node):
    node.execute("CREATE EXTENSION pg_trgm")
    with node.connect() as session:
        session.execute(f"{CREATE_TABLE}; CREATE INDEX words ON scratch"
                        " USING gin (body gin_trgm_ops)")
        node.execute("DROP EXTENSION pg_trgm")
        (definition,) = session.execute("SELECT pg_get_indexdef('words'::regclass)").fetchone()
        assert definition.endswith("USING gin (body gin_trgm_ops)")


def test_session_moves_only_without_temporary_tables(shared_cluster):
    with (start_gateway(shared_cluster) as gateway, gateway.connect() as pinned,
          gateway.connect() as movable):
        pinned.execute(CREATE_TABLE)
        movable.execute(CREATE_TABLE)
        movable.execute("DROP TABLE scratch")
        movable.execute(f"{CREATE_TABLE} ON COMMIT DROP")
        shared_cluster.switch_primary(shared_cluster.get_standbys()[0])
        movable.execute(CREATE_TABLE)
        with pytest.raises(psycopg.OperationalError, match="no longer the primary"):
            pinned.execute("TABLE scratch")
