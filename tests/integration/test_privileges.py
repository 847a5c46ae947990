"""Roles, ownership and grants, compared with PostgreSQL."""

import contextlib
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from bench.system import run_command

PASSWORD = "correct-horse-17"
ROLES = ("keeper", "reader", "guest")
SETUP = f"""
    CREATE USER keeper PASSWORD '{PASSWORD}';
    CREATE ROLE reader LOGIN REPLICATION PASSWORD '{PASSWORD}';
    CREATE USER guest PASSWORD '{PASSWORD}';
    CREATE SCHEMA shop AUTHORIZATION keeper;
    CREATE PUBLICATION changes;
    SET LOCAL ROLE keeper;
    GRANT USAGE ON SCHEMA shop TO PUBLIC;
    CREATE TABLE shop.orders (id serial PRIMARY KEY, note text NOT NULL);
    CREATE INDEX by_note ON shop.orders (note);
    CREATE TABLE shop.secrets (body text);
    INSERT INTO shop.orders (note) VALUES ('first');
    GRANT SELECT ON shop.orders TO reader"""
TEARDOWN = """
    DROP SCHEMA IF EXISTS shop, archive CASCADE;
    DROP PUBLICATION IF EXISTS changes, own;
    REVOKE ALL ON DATABASE postgres FROM keeper;
    GRANT CONNECT ON DATABASE postgres TO PUBLIC;
    DROP ROLE IF EXISTS keeper, reader, guest"""

PRIVILEGED_STATEMENTS = """
    SELECT count(*) FROM shop.orders
    INSERT INTO shop.orders VALUES (2, 'a')
    UPDATE shop.orders SET note = 'a'
    DELETE FROM shop.orders
    COPY shop.orders TO STDOUT
    COPY (TABLE shop.orders) TO STDOUT
    COPY shop.orders FROM STDIN
    PREPARE query AS TABLE shop.orders; EXECUTE query
    DECLARE orders CURSOR FOR TABLE shop.orders; FETCH orders
    LOCK shop.orders IN ACCESS SHARE MODE; SELECT 1
    TRUNCATE shop.orders
    CREATE TABLE created (id int)
    CREATE TABLE shop.created (id int)
    ALTER TABLE shop.orders ADD extra int
    ALTER TABLE shop.orders RENAME TO renamed
    ALTER TABLE shop.orders RENAME note TO renamed
    ALTER TABLE shop.orders OWNER TO guest
    DROP TABLE shop.orders
    CREATE INDEX ON shop.orders (note)
    ALTER INDEX shop.by_note RENAME TO renamed
    DROP INDEX shop.by_note
    CREATE SEQUENCE created
    ALTER SEQUENCE shop.orders_id_seq RESTART
    DROP SEQUENCE shop.orders_id_seq CASCADE
    CREATE SCHEMA created
    ALTER SCHEMA shop OWNER TO guest
    DROP SCHEMA shop CASCADE
    CREATE PUBLICATION created
    ALTER PUBLICATION changes SET (publish = 'insert')
    ALTER PUBLICATION changes RENAME TO renamed
    ALTER PUBLICATION changes OWNER TO guest
    DROP PUBLICATION changes
    CREATE ROLE created
    ALTER ROLE guest SUPERUSER
    ALTER ROLE guest REPLICATION PASSWORD 'other'
    ALTER ROLE keeper PASSWORD 'other'
    DROP ROLE reader
    GRANT keeper TO guest
    REVOKE keeper FROM reader
    GRANT SELECT ON shop.orders TO guest
    REVOKE SELECT ON shop.orders FROM reader
    GRANT ALL ON ALL SEQUENCES IN SCHEMA shop TO guest
    SET ROLE postgres
    SELECT set_config('role', 'keeper', false)
    SHOW data_directory
    SELECT current_setting('ssl_key_file'), current_setting('data_directory')
    CHECKPOINT
    SELECT nextval('shop.orders_id_seq')
    SELECT currval('shop.orders_id_seq')
    SELECT setval('shop.orders_id_seq', 1)
    SELECT pg_promote()
    SELECT pg_reload_conf()
    SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'keeper'
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'keeper'
    SELECT pg_create_logical_replication_slot('feed', 'pgoutput')
    SELECT pg_create_physical_replication_slot('feed')
    SELECT pg_copy_logical_replication_slot('feed', 'other')
    SELECT pg_copy_physical_replication_slot('feed', 'other')
    SELECT pg_replication_slot_advance('feed', '1/0')
    SELECT pg_drop_replication_slot('feed')
    SELECT pg_logical_slot_get_changes('feed', NULL, NULL)
    SELECT pg_logical_slot_get_binary_changes('feed', NULL, NULL)
    SELECT pg_logical_slot_peek_changes('feed', NULL, NULL, VARIADIC ARRAY['a', 'b'])
    SELECT * FROM pg_logical_slot_peek_binary_changes('feed', NULL, NULL)
""".strip().splitlines()

REPLICATION_COMMANDS = [
    "IDENTIFY_SYSTEM",
    "CREATE_REPLICATION_SLOT feed LOGICAL pgoutput",
    "ALTER_REPLICATION_SLOT feed (FAILOVER true)",
    "READ_REPLICATION_SLOT feed",
    "START_REPLICATION SLOT feed LOGICAL 0/0",
    "DROP_REPLICATION_SLOT feed",
]


def connect_as(server, role, password=PASSWORD, **options):
    return server.connect(user=role, password=password, **options)


@contextlib.contextmanager
def open_sessions(server):
    """Creates the roles and objects of SETUP, and yields a session for each role by name."""
    server.execute(SETUP)
    with contextlib.ExitStack() as stack:
        stack.callback(server.execute, TEARDOWN)
        yield {"postgres": stack.enter_context(server.connect()),
               **{role: stack.enter_context(connect_as(server, role)) for role in ROLES}}


@pytest.fixture
def sessions(shared_node):
    with open_sessions(shared_node) as result:
        yield result


@pytest.fixture
def reference_sessions(postgres):
    with open_sessions(postgres) as result:
        yield result


def capture_outcome(session, statement):
    try:
        cursor = session.execute(statement)
    except errors.IntegrityError as error:
        return error.sqlstate, "hidden" in (error.diag.message_detail or "")
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def test_privileged_statements_are_refused(sessions, reference_sessions):
    for session in (reference_sessions["guest"], sessions["guest"]):
        assert [statement for statement in PRIVILEGED_STATEMENTS
                if capture_outcome(session, statement) != "42501"] == []
    assert capture_outcome(sessions["guest"], "SELECT pg_sync_replication_slots()") == "42501"
    # A release build has no injection points.
    for call in ("attach('a', 'count')", "detach('a')", "hit_count('a')"):
        state = capture_outcome(sessions["guest"], f"SELECT injection_points_{call}")
        assert state in ("42501", "42883")


def test_privilege_cases_match_postgres(sessions, reference_sessions):
    differences = []
    for line in Path(__file__).with_name("privilege_cases.sql").read_text().splitlines():
        if not line.startswith("--"):
            role, statement = line.split(": ", 1)
            actual = capture_outcome(sessions[role], statement)
            expected = capture_outcome(reference_sessions[role], statement)
            if actual != expected:
                differences.append(f"{line}: expected {expected}, got {actual}")
    assert not differences, "\n".join(differences)


def test_replication_needs_attribute(shared_node, sessions):
    with pytest.raises(psycopg.OperationalError, match="permission denied to start WAL sender"):
        connect_as(shared_node, "guest", replication="database")
    with connect_as(shared_node, "reader", replication="database") as connection:
        connection.execute("CREATE_REPLICATION_SLOT feed LOGICAL test_decoding")
        sessions["keeper"].execute("INSERT INTO shop.orders (note) VALUES ('second')")
        changes = sessions["reader"].execute(
            "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL)").fetchall()
        assert "second" in changes[1][0]
        sessions["postgres"].execute("ALTER ROLE reader NOREPLICATION")
        for command in REPLICATION_COMMANDS:
            assert capture_outcome(connection, command) == "42501", command
    sessions["postgres"].execute("SELECT pg_drop_replication_slot('feed')")


def test_login_checks(shared_node, sessions):
    def check_refused(message, role, **options):
        with pytest.raises(psycopg.OperationalError, match=message):
            connect_as(shared_node, role, **options)

    check_refused("authentication failed", "missing")
    check_refused("authentication failed", "guest", password=shared_node.password)
    check_refused("permission denied to set role", "guest", options="-c role=postgres")
    with shared_node.connect(options="-c role=guest") as connection:
        assert capture_outcome(connection, "TABLE shop.orders") == "42501"
    verifier = sessions["guest"].pgconn.encrypt_password(b"changed", b"guest").decode()
    sessions["guest"].execute(f"ALTER ROLE guest PASSWORD '{verifier}'")
    connect_as(shared_node, "guest", "changed").close()
    check_refused("authentication failed", "guest")
    shared_node.execute("ALTER ROLE guest PASSWORD NULL; ALTER ROLE reader NOLOGIN;"
                        " REVOKE CONNECT ON DATABASE postgres FROM PUBLIC")
    check_refused("authentication failed", "guest", password="changed")
    check_refused("not permitted to log in", "reader")
    check_refused("permission denied for database", "keeper")


def test_revoke_applies_to_prepared_statement(sessions):
    sessions["reader"].execute("TABLE shop.orders", prepare=True)
    sessions["keeper"].execute("REVOKE SELECT ON shop.orders FROM reader")
    with pytest.raises(errors.InsufficientPrivilege):
        sessions["reader"].execute("TABLE shop.orders", prepare=True)


def test_uncommitted_grant_blocks_drop_role(sessions):
    with sessions["keeper"].transaction():
        sessions["keeper"].execute("GRANT SELECT ON shop.orders TO guest")
        with pytest.raises(errors.LockNotAvailable):
            sessions["postgres"].execute("SET lock_timeout = 50; DROP ROLE guest")


def test_secrets_stay_hidden(shared_node, sessions):
    for statement in (f"SELECT 1; ALTER ROLE guest PASSWORD '{PASSWORD}'",
                      f"ALTER ROLE guest PASSWORD '{PASSWORD}'; SELECT 1",
                      f"CREATE ROLE refused PASSWORD '{PASSWORD}'",
                      f"CREATE ROLL misspelled PASSWORD '{PASSWORD}'"):
        capture_outcome(sessions["guest"], statement)
        for view in ("pg_stat_activity", "pg_roles", "pg_settings"):
            text = str(shared_node.execute(f"TABLE {view}")) + shared_node.read_log()
            for secret in (PASSWORD, shared_node.password, "SCRAM-SHA-256$"):
                assert secret not in text
    query = "SELECT DISTINCT query FROM pg_stat_activity WHERE usename <> current_user"
    assert capture_outcome(sessions["guest"], query) == [("<insufficient privilege>",)]
    for statement in ("SHOW ALL", "TABLE pg_settings"):
        assert "data_directory" not in {row[0] for row in sessions["guest"].execute(statement)}


def test_psql_lists_roles_and_owners(shared_node, postgres, postgres_binary_directory, sessions,
                                     reference_sessions):
    actual, expected = (run_command(postgres_binary_directory / "psql", "-X", server.dsn,
                                    "-c", r"\du", "-c", r"\dt shop.*").stdout
                        for server in (shared_node, postgres))
    assert actual == expected


def test_roles_are_replicated_and_durable(cluster):
    primary = cluster.get_primary()
    primary.execute(SETUP)
    standby = next(node for node in cluster.nodes if node is not primary)
    cluster.wait_for_replay([standby])
    standby.execute("CHECKPOINT")
    standby.restart()
    with connect_as(standby, "reader") as connection:
        assert capture_outcome(connection, "TABLE shop.orders") == [(1, "first")]
        assert capture_outcome(connection, "TABLE shop.secrets") == "42501"


def test_unsupported_clauses_are_refused(sessions):
    for statement in ("ALTER ROLE guest CREATEROLE",
                      "ALTER ROLE guest BYPASSRLS",
                      "ALTER ROLE guest VALID UNTIL '2030-01-01'",
                      "ALTER ROLE guest CONNECTION LIMIT 0",
                      "ALTER ROLE guest RENAME TO visitor",
                      "ALTER ROLE guest SET search_path = shop",
                      "ALTER ROLE postgres PASSWORD 'other'",
                      f"ALTER ROLE guest PASSWORD 'md5{'0' * 32}'",
                      "GRANT SELECT (id) ON shop.orders TO guest",
                      "GRANT ALL (id) ON shop.orders TO guest",
                      "GRANT SELECT ON shop.orders TO guest WITH GRANT OPTION",
                      "GRANT EXECUTE ON FUNCTION pg_promote TO guest",
                      "GRANT reader TO guest WITH ADMIN OPTION",
                      "ALTER TABLE shop.orders ADD extra int, OWNER TO guest",
                      "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO guest",
                      "REASSIGN OWNED BY keeper TO guest",
                      "DROP OWNED BY keeper"):
        assert capture_outcome(sessions["postgres"], statement) == "0A000", statement
    sessions["postgres"].execute("ALTER ROLE guest NOCREATEDB NOCREATEROLE CONNECTION LIMIT -1")


@pytest.mark.parametrize("grant, revocation, statement", [
    ("GRANT INSERT ON shop.secrets TO guest", "REVOKE INSERT ON shop.secrets FROM guest",
     "INSERT INTO shop.secrets VALUES ('a')"),
    ("GRANT keeper TO guest", "REVOKE keeper FROM guest", "TABLE shop.secrets"),
    ("ALTER ROLE guest SUPERUSER", "ALTER ROLE guest NOSUPERUSER", "SET ROLE postgres"),
    ("ALTER ROLE guest SUPERUSER", "ALTER ROLE guest NOSUPERUSER", "SELECT pg_reload_conf()")])
def test_old_snapshot_does_not_restore_a_privilege(sessions, grant, revocation, statement):
    sessions["postgres"].execute(grant)
    with sessions["reader"].transaction(), sessions["guest"].transaction(force_rollback=True):
        snapshot, = sessions["reader"].execute("SELECT pg_export_snapshot()").fetchone()
        sessions["postgres"].execute(revocation)
        sessions["guest"].execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        sessions["guest"].execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        assert capture_outcome(sessions["guest"], statement) == "42501"


@pytest.mark.parametrize("default, expected", [
    ("nullif(nextval('shop.orders_id_seq') * 0, 0)", "DELETE 1"),
    ("nullif(pg_reload_conf()::int, 1)", "42501"),
    ("nullif(length(set_config('role', 'guest', false)), 5)", "42501")])
def test_referential_action_runs_as_child_owner(sessions, reference_sessions, default, expected):
    for by_role in (reference_sessions, sessions):
        by_role["keeper"].execute(f"""
            CREATE TABLE shop.lines (
                id int DEFAULT {default} REFERENCES shop.orders ON DELETE SET DEFAULT);
            INSERT INTO shop.lines VALUES (1);
            GRANT DELETE ON shop.orders TO guest""")
        role = "postgres" if expected == "42501" else "guest"
        assert capture_outcome(by_role[role], "DELETE FROM shop.orders") == expected
