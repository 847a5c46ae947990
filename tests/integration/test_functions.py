"""User-defined functions beside the rest of the server. sql_cases/ compares their results."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from slot_support import (
    PEEK_CHANGES, SUCCESS, capture_sql_state, collect_notices, create_slot, parse_item_ids)

from harness.gateway import start_gateway
from harness.system import wait_until

SETUP = """
    CREATE TABLE items (id int PRIMARY KEY);
    CREATE FUNCTION add_items(VARIADIC ids int[]) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE item_id int;
    BEGIN
      FOREACH item_id IN ARRAY ids LOOP
        BEGIN
          INSERT INTO items VALUES (item_id + 100), (item_id);
          DELETE FROM items WHERE id > 100;
        EXCEPTION WHEN unique_violation THEN NULL;
        END;
      END LOOP;
      RETURN count_items();
    END $$;
    CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql STABLE
        AS 'SELECT count(*) FROM items'"""
GET_CHANGES = "pg_logical_slot_get_changes(''feed'', NULL, NULL)"


@pytest.fixture
def session(connection):
    with connection.transaction(force_rollback=True):
        yield connection


def test_raise_sends_its_fields_at_its_level(session):
    notices = []
    session.add_notice_handler(lambda notice: notices.append(
        (notice.severity, notice.sqlstate, notice.message_primary, notice.message_hint)))
    block = """DO $$ BEGIN RAISE DEBUG 'd'; RAISE LOG 'l'; RAISE INFO 'i'; RAISE NOTICE 'n %', 1;
               RAISE WARNING 'w' USING HINT = 'h'; END $$"""
    session.execute(f"{block}; SET client_min_messages = error; {block}")
    assert notices == [("INFO", "00000", "i", None), ("NOTICE", "00000", "n 1", None),
                       ("WARNING", "01000", "w", "h"), ("INFO", "00000", "i", None)]


def test_error_names_each_function_and_line(session):
    session.execute("CREATE FUNCTION fail(int) RETURNS int LANGUAGE plpgsql AS "
                    "'BEGIN\n\nRETURN missing; END'")
    with pytest.raises(psycopg.errors.UndefinedColumn) as failure:
        session.execute("DO 'BEGIN\nPERFORM fail(1); END'")
    assert failure.value.diag.statement_position is None
    assert failure.value.diag.context.splitlines() == [
        "PL/pgSQL function fail(integer) line 3 at RETURN",
        "PL/pgSQL function inline_code_block line 2 at PERFORM"]


@pytest.mark.parametrize("body", [
    "LOOP END LOOP",
    "LOOP BEGIN PERFORM pg_sleep(1); EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP",
    "LOOP RAISE NOTICE ''a''; END LOOP",
    "PERFORM pg_create_logical_replication_slot(''own'', ''pgoutput'', true); LOOP END LOOP"])
def test_endless_loop_obeys_the_statement_timeout(shared_node, body):
    with shared_node.connect(options="-c statement_timeout=200") as connection:
        assert capture_sql_state(connection, f"DO 'BEGIN {body}; END'") == "57014"


@pytest.mark.parametrize("body", [
    "RETURN recurse(n + 1)",
    "PERFORM pg_sleep(0.0001); RETURN " + "abs(" * 300 + "recurse(n + 1)" + ")" * 300,
    "EXECUTE ''SELECT '' || repeat(''abs('', 300) || n || repeat('')'', 300); "
    "RETURN recurse(n + 1)",
    "BEGIN RETURN recurse(n + 1); EXCEPTION WHEN OTHERS THEN RAISE; END",
    "DECLARE r record := ROW(1); BEGIN LOOP r := ROW(r); END LOOP; END",
], ids=["plain", "waiting", "parsing", "handlers", "records"])
def test_endless_nesting_is_refused(session, body):
    session.execute(
        f"CREATE FUNCTION recurse(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN {body}; END'")
    assert capture_sql_state(session, "SELECT recurse(0)") == "54001"


@pytest.mark.parametrize("statement", [
    "CREATE FUNCTION f() RETURNS int RETURN 1",
    "CREATE FUNCTION f() RETURNS int LANGUAGE c AS 'library'",
    "CREATE FUNCTION f() RETURNS refcursor LANGUAGE plpgsql AS 'BEGIN END'",
    "CREATE TYPE pair AS (a int); CREATE TABLE pairs (value pair)",
    "CREATE TABLE t (a int); CREATE VIEW v AS SELECT (NULL::t).a",
    "DO 'BEGIN COMMIT; END'",
    "DO 'BEGIN COPY pg_class TO STDOUT; END'",
    "DO 'DECLARE a int[]; BEGIN a[1:2] := ARRAY[1, 2]; END'",
    "DO 'DECLARE c CURSOR FOR SELECT 1; BEGIN MOVE LAST FROM c; END'",
    "SET plpgsql.variable_conflict = use_column",
    "CREATE TABLE t AS SELECT 1 a; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS "
    "'DELETE FROM t RETURNING 1'; ALTER TABLE t ADD b int DEFAULT f()",
    "CREATE FUNCTION f(bigint) RETURNS int LANGUAGE sql AS 'SELECT 1'; "
    "CREATE TABLE t (a int DEFAULT f(1)); "
    "CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 2'"])
def test_unsupported_construct_is_refused(session, statement):
    assert capture_sql_state(session, statement) == "0A000"


@pytest.mark.parametrize("volatility", ["IMMUTABLE", "STABLE", "VOLATILE"])
@pytest.mark.parametrize("rest", ["", ", generate_series(1, id)"])
def test_function_sees_no_row_that_a_view_hides(session, volatility, rest):
    session.execute(f"""
        CREATE TABLE secrets AS SELECT generate_series(1, 3) id;
        CREATE VIEW shown AS SELECT id FROM secrets{rest} WHERE id::text::int = 1;
        CREATE FUNCTION lower(int) RETURNS bool LANGUAGE plpgsql {volatility} COST 0.001
            AS 'BEGIN RAISE NOTICE ''%'', $1; RETURN true; END'""")
    notices = collect_notices(session)
    assert session.execute("SELECT id FROM shown WHERE lower(id)").fetchall() == [(1,)]
    assert set(notices) == {"1"}


def test_prepared_statement_follows_a_replacement_and_a_revocation(shared_node, connection):
    create = "CREATE OR REPLACE FUNCTION get_number() RETURNS int LANGUAGE sql AS 'SELECT {}'"
    shared_node.execute(create.format(1) + "; CREATE ROLE caller")
    connection.execute("SET ROLE caller; PREPARE query AS SELECT get_number()")
    assert connection.execute("EXECUTE query").fetchone() == (1,)
    shared_node.execute(create.format(2))
    assert connection.execute("EXECUTE query").fetchone() == (2,)
    shared_node.execute("REVOKE EXECUTE ON FUNCTION get_number FROM PUBLIC")
    assert capture_sql_state(connection, "EXECUTE query") == "42501"


def test_drop_waits_for_a_definition_that_calls_the_function(shared_node, connection):
    connection.execute("CREATE FUNCTION get_default() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    with ThreadPoolExecutor() as executor:
        with connection.transaction():
            connection.execute("CREATE TABLE defaults (a int DEFAULT get_default())")
            drop = executor.submit(capture_sql_state, shared_node, "DROP FUNCTION get_default")
            wait_until(lambda: shared_node.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
        assert drop.result() == "2BP01"


def test_array_variables_count_against_the_memory_budget(start_cluster):
    node = start_cluster(1, {"memory_budget": "256MB"}).nodes[0]
    node.execute("""CREATE FUNCTION descend(depth int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE numbers int[] := ARRAY(SELECT generate_series(1, 200000));
        BEGIN RETURN CASE depth WHEN 0 THEN 0 ELSE descend(depth - 1) END; END $$""")
    assert capture_sql_state(node, "SELECT descend(200)") == "53200"
    assert node.fetch_value("SELECT descend(2)") == 0


def test_function_cannot_consume_a_slot_but_can_process_its_rows(node):
    node.execute(SETUP)
    create_slot(node, "feed")
    node.execute("SELECT add_items(1, 1, 2)")
    for statement in [
            f"DO 'BEGIN PERFORM {GET_CHANGES}; END'",
            f"DO 'BEGIN CREATE TABLE copied AS SELECT * FROM {GET_CHANGES}; END'",
            f"CREATE FUNCTION f() RETURNS text LANGUAGE sql AS 'SELECT data FROM {GET_CHANGES}'; "
            "SELECT f()",
            "CREATE FUNCTION f(name) RETURNS void LANGUAGE sql AS "
            "'SELECT pg_drop_replication_slot($1)'; SELECT f('feed')"]:
        assert capture_sql_state(node, statement) == "0A000", statement
    changes = [row for row in node.execute(PEEK_CHANGES, ["feed"]) if "INSERT" in row[0]]
    assert parse_item_ids(changes) == [101, 1, 102, 2]
    # Each call rolls a block back, which must not undo the consumption.
    assert len(node.execute(
        "SELECT add_items(1) FROM pg_logical_slot_get_changes('feed', NULL, NULL)")) == 8
    assert node.execute(PEEK_CHANGES, ["feed"]) == []
    node.execute("DO 'BEGIN PERFORM pg_drop_replication_slot(''feed''); END'")


def test_functions_on_standbys_and_after_a_switchover_and_a_restart(start_cluster):
    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    with start_gateway(cluster) as gateway, gateway.connect() as session:
        session.execute(SETUP)
        assert session.execute("SELECT add_items(1, 2)").fetchone() == (2,)
        cluster.wait_for_replay()
        assert standby.fetch_value("SELECT count_items()") == 2
        assert capture_sql_state(standby, "SELECT add_items(3)") == "25006"
        assert capture_sql_state(standby, "DO 'BEGIN CREATE TABLE t (); END'") == "25006"
        cluster.switch_primary(standby)
        assert session.execute("SELECT add_items(2, 3)").fetchone() == (3,)
    standby.execute("CHECKPOINT")
    cluster.restart_nodes()
    assert cluster.get_primary().fetch_value("SELECT add_items(4)") == 4


def test_handler_does_not_retry_on_a_former_primary(start_cluster):
    cluster = start_cluster(3)
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE items (id int)")
    retry = """DO 'BEGIN LOOP BEGIN
                   INSERT INTO items VALUES (1); PERFORM pg_advisory_xact_lock(1), pg_sleep(0.01);
               EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END'"""
    with ThreadPoolExecutor() as executor, primary.connect() as session:
        outcome = executor.submit(capture_sql_state, session, retry)
        wait_until(lambda: primary.execute("SELECT 1 FROM pg_locks WHERE locktype = 'advisory'"))
        cluster.switch_primary(cluster.get_standbys()[0])
        assert outcome.result(timeout=60) == "40001"
    assert cluster.get_primary().fetch_value("SELECT count(*) FROM items") == 0


def test_refused_setting_statement_is_named(connection):
    for name, options in ("RESET ALL", ""), ("SET TRANSACTION", "READ ONLY"):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=f"{name} inside a function"):
            connection.execute(f"DO $$BEGIN {name} {options}; END$$")


@pytest.mark.parametrize("path, expected", [
    ("public", "A"), ("pg_catalog, public", "A"), ("public, pg_catalog", "user"),
    ("missing, pg_catalog, public", "A"), ("public, public, pg_catalog", "user")])
def test_search_path_orders_user_defined_and_built_in_functions(session, path, expected):
    session.execute(f"""
        CREATE FUNCTION upper(text) RETURNS text LANGUAGE sql AS $$SELECT 'user'$$;
        CREATE FUNCTION lower(int) RETURNS text LANGUAGE sql AS $$SELECT 'user'$$;
        SET search_path = {path};
        CREATE VIEW public.labels AS SELECT upper('a')""")
    assert session.execute("SELECT upper('a'), lower('B')").fetchone() == (expected, "b")
    session.execute("RESET search_path")
    assert session.execute("TABLE labels").fetchone() == (expected,)


def test_search_path_orders_user_defined_and_extension_functions(session):
    session.execute("""
        CREATE EXTENSION pgcrypto; CREATE SCHEMA app;
        CREATE FUNCTION app.digest(text, text) RETURNS bytea LANGUAGE sql
            AS $$SELECT 'user'::bytea$$;
        SET search_path = app, public""")
    assert session.execute("SELECT digest('a'::text, 'md5')").fetchone() == (b"user",)


def test_call_that_cannot_follow_the_search_path_is_refused(session):
    session.execute("""
        CREATE TABLE labels (label text CHECK (upper(label) = 'A'));
        CREATE FUNCTION upper(text) RETURNS text LANGUAGE sql AS $$SELECT 'user'$$;
        CREATE FUNCTION max(int) RETURNS int LANGUAGE sql AS 'SELECT 2';
        SET search_path = public, pg_catalog;
        ALTER TABLE labels RENAME label TO name; ALTER TABLE labels RENAME name TO label;
        INSERT INTO labels VALUES ('a')""")
    assert capture_sql_state(session, "SELECT max(1)") == "0A000"


def test_default_calls_the_overload_that_matches_best(session):
    session.execute("""
        CREATE FUNCTION sqrt(int) RETURNS int LANGUAGE sql AS 'SELECT 0';
        CREATE FUNCTION upper(text) RETURNS text LANGUAGE sql AS $$SELECT 'user'$$;
        SET search_path = public, pg_catalog;
        CREATE TABLE roots (root int DEFAULT sqrt(4), label text DEFAULT upper('a'))""")
    assert session.execute("INSERT INTO roots DEFAULT VALUES RETURNING *").fetchone() == (0, "user")


@pytest.mark.parametrize("statement, query", [
    ("ALTER TABLE labels ALTER label SET DEFAULT upper('a')",
     "INSERT INTO labels DEFAULT VALUES RETURNING label"),
    ("ALTER TABLE labels ALTER label TYPE text USING '' || upper(label)", "TABLE labels"),
    ("PREPARE echo_label(text) AS SELECT $1", "EXECUTE echo_label(upper('a'))")])
def test_call_in_a_utility_statement_follows_the_search_path(session, statement, query):
    session.execute(f"""
        CREATE TABLE labels (label text); INSERT INTO labels VALUES ('a');
        CREATE FUNCTION upper(text) RETURNS text LANGUAGE sql AS $$SELECT 'user'$$;
        SET search_path = public, pg_catalog; {statement}""")
    assert session.execute(query).fetchall() == [("user",)]


CALLS_OUTSIDE_QUERIES = [
    "ALTER TABLE items ADD code int DEFAULT vault.get_code()",
    "ALTER TABLE items ADD code int GENERATED ALWAYS AS (vault.get_code()) STORED",
    "ALTER TABLE items ADD CHECK (vault.get_code() > id)",
    "ALTER TABLE items ALTER id TYPE bigint USING vault.get_code()",
    "PREPARE echo(int) AS SELECT $1; EXECUTE echo(vault.get_code())",
    "CREATE TABLE child (id int DEFAULT vault.get_code() REFERENCES items ON DELETE SET DEFAULT); "
    "INSERT INTO items VALUES (42); INSERT INTO child VALUES (1); DELETE FROM items WHERE id = 1",
    "CREATE FUNCTION echo(code int = vault.get_code()) RETURNS int LANGUAGE sql AS 'SELECT code'; "
    "SELECT echo()"]


@pytest.mark.parametrize("revocation, expected_state", [
    ("", SUCCESS), ("REVOKE EXECUTE ON FUNCTION vault.get_code FROM PUBLIC", "42501"),
    ("REVOKE USAGE ON SCHEMA vault FROM guest", "42501")], ids=["granted", "execute", "usage"])
@pytest.mark.parametrize("statement", CALLS_OUTSIDE_QUERIES)
def test_call_outside_a_query_needs_privileges(session, statement, revocation, expected_state):
    session.execute(f"""
        CREATE ROLE guest; CREATE SCHEMA vault; GRANT ALL ON SCHEMA vault, public TO guest;
        CREATE FUNCTION vault.get_code() RETURNS int LANGUAGE sql IMMUTABLE SECURITY DEFINER
            AS 'SELECT 42';
        {revocation};
        SET ROLE guest; CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)""")
    assert capture_sql_state(session, statement) == expected_state
