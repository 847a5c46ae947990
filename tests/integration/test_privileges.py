"""Roles, ownership and grants, compared with PostgreSQL."""

import contextlib
import re
import socket
import struct
import tomllib
from pathlib import Path

import psycopg
import pytest
from psycopg import errors

from harness.cluster import REPOSITORY
from harness.system import run_command, wait_until
from tests.integration.sql_outcome import capture_outcome

PASSWORD = "correct-horse-17"
ROLES = ("keeper", "reader", "guest")
SETUP = f"""
    CREATE USER keeper PASSWORD '{PASSWORD}';
    CREATE ROLE reader LOGIN REPLICATION PASSWORD '{PASSWORD}';
    CREATE USER guest PASSWORD '{PASSWORD}';
    CREATE SCHEMA shop AUTHORIZATION keeper;
    CREATE PUBLICATION changes;
    DROP SUBSCRIPTION IF EXISTS feed;
    CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION p WITH (connect = false, slot_name = NONE);
    SET LOCAL ROLE keeper;
    GRANT USAGE ON SCHEMA shop TO PUBLIC;
    CREATE TABLE shop.orders (id serial PRIMARY KEY, note text NOT NULL);
    CREATE INDEX by_note ON shop.orders (note);
    CREATE TABLE shop.secrets (body text);
    CREATE TYPE shop.state AS ENUM ('new');
    CREATE VIEW shop.summary AS SELECT 1 AS total;
    CREATE FUNCTION shop.stamp() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN END';
    INSERT INTO shop.orders (note) VALUES ('first');
    GRANT SELECT ON shop.orders TO reader"""
TEARDOWN = """
    DROP SCHEMA IF EXISTS shop, archive CASCADE;
    DROP PUBLICATION IF EXISTS changes, own;
    REVOKE ALL ON DATABASE postgres FROM keeper;
    GRANT CONNECT ON DATABASE postgres TO PUBLIC;
    DROP ROLE IF EXISTS keeper, reader, guest"""

# Each line of the file is "parse node type: statement".
PRIVILEGED_CASES = [line.split(": ", 1) for line in
                    Path(__file__).with_name("privileged_statements.sql").read_text().splitlines()]
PRIVILEGED_STATEMENTS = [statement for _, statement in PRIVILEGED_CASES]
# PostgreSQL 15 has none of these, and a release build no injection points.
WALSHIFT_CALLS = {
    "injection_points_attach": "'a', 'count'", "injection_points_detach": "'a'",
    "injection_points_hit_count": "'a'", "pg_sync_replication_slots": "",
    "pg_stat_statements_reset": "", "walshift_set_slot_owner": "'missing', 'missing'",
    "pg_replication_origin_create": "'any'", "pg_replication_origin_drop": "'missing'",
    "pg_replication_origin_oid": "'missing'", "pg_replication_origin_session_is_setup": "",
    "pg_replication_origin_session_reset": "", "pg_replication_origin_session_setup": "'missing'",
    "walshift_add_node": "9, '', ''", "walshift_remove_node": "'missing'",
    "walshift_alter_node": "'missing', 'a'", "walshift_resync_table": "'missing', 1",
    "walshift_set_cluster_setting": "'missing', ''", "walshift_reset_cluster_setting": "'missing'"}

# What every role may use, as in PostgreSQL.
PUBLIC_NODE_TYPES = {"ClosePortalStmt", "ConstraintsSetStmt", "DeallocateStmt", "DiscardStmt",
                     "DoStmt", "FetchStmt", "PrepareStmt", "TransactionStmt", "UnlistenStmt",
                     "ListenStmt", "NotifyStmt", "VacuumStmt"}
PUBLIC_VOLATILE_FUNCTIONS = re.compile(r"""
    clock_timestamp | gen_random_uuid | random | pg_sleep | pg_(try_)?advisory_\w+
    | pg_(current|last)_wal_\w*lsn | pg_(database|indexes|relation|table|total_relation)_size
    | pg_export_snapshot | pg_is_in_recovery | pg_logical_emit_message | walshift_next_node_id
    | walshift_cluster_version | pg_blocking_pids | pg_control_(checkpoint|system)
    | pg_get_sequence_data | pg_sequence_last_value | pg_last_xact_replay_timestamp
    | pg_notify | pg_notification_queue_usage
    | gen_random_bytes | pg_available_extensions | uuid_generate_\w+
    | pg_log_standby_snapshot | pg_stat_get_(activity|progress_info) | pg_stat_statements
    """, re.VERBOSE)

UNSUPPORTED_REPLICATION_COMMANDS = ["BASE_BACKUP", "TIMELINE_HISTORY", "UPLOAD_MANIFEST"]
REPLICATION_COMMANDS = [
    "IDENTIFY_SYSTEM",
    "CREATE_REPLICATION_SLOT feed LOGICAL pgoutput",
    "ALTER_REPLICATION_SLOT feed (FAILOVER true)",
    "READ_REPLICATION_SLOT feed",
    "START_REPLICATION SLOT feed LOGICAL 0/0",
    "DROP_REPLICATION_SLOT feed",
    "WALSHIFT_BACKUP",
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


def capture_redacted_outcome(session, statement):
    """For a constraint violation, also returns whether its detail shows a hidden value."""
    return capture_outcome(session, statement, lambda error: (
        error.sqlstate, isinstance(error, errors.IntegrityError)
        and "hidden" in (error.diag.message_detail or "")))


def list_functions(session, condition="true"):
    return {name for (name,) in session.execute(f"SELECT proname FROM pg_proc WHERE {condition}")}


def test_privileged_statements_are_refused(sessions, reference_sessions):
    for session in (reference_sessions["guest"], sessions["guest"]):
        assert [statement for statement in PRIVILEGED_STATEMENTS
                if capture_outcome(session, statement) != "42501"] == []
    for name in WALSHIFT_CALLS.keys() & list_functions(sessions["guest"]):
        statement = f"SELECT {name}({WALSHIFT_CALLS[name]})"
        assert capture_outcome(sessions["guest"], statement) == "42501", statement


def test_every_statement_and_command_is_classified():
    dispatchers = "".join(path.read_text() for path in (REPOSITORY / "src").rglob("*.cc")
                          if path.name != "statement_name.cc")  # It names unsupported statements.
    assert set(re.findall(r'"([A-Z]\w+Stmt)"', dispatchers)) == (
        {node_type for node_type, _ in PRIVILEGED_CASES} | PUBLIC_NODE_TYPES)
    keywords = re.search(r'{\s*("identify_system".*?)}', dispatchers, re.DOTALL)[1]
    assert set(re.findall(r"\w+", keywords.upper())) == {
        command.split()[0] for command in REPLICATION_COMMANDS + UNSUPPORTED_REPLICATION_COMMANDS}


def test_every_function_is_classified(sessions, reference_sessions):
    """Checks the functions that can have a side effect, and those that PostgreSQL restricts."""
    restricted_names = list_functions(reference_sessions["guest"],
                                      "NOT has_function_privilege(oid, 'EXECUTE')")
    names = (list_functions(sessions["guest"], "provolatile = 'v'")
             | list_functions(sessions["guest"]) & restricted_names)
    # privilege_cases.sql has lastval, which needs earlier statements.
    tested_names = {*re.findall(r"(\w+)\(", " ".join(PRIVILEGED_STATEMENTS)), *WALSHIFT_CALLS,
                    "lastval"}
    assert [name for name in names - tested_names
            if not PUBLIC_VOLATILE_FUNCTIONS.fullmatch(name)] == []


def test_peer_without_the_secret_is_refused(shared_node):
    configuration = tomllib.loads(shared_node.directory.with_suffix(".toml").read_text())
    host, port = configuration["members"][0]["peer_address"].split(":")
    # Node 2 asks node 1 for a seed, with a proof of zeros.
    hello = struct.pack("<8sIQIIQB32xI", b"WALSHIFT", 1, int(configuration["system_identifier"]),
                        2, 1, 1, 2, shared_node.get_status()["supported_version"])
    with socket.create_connection((host, port), timeout=60) as peer, peer.makefile("rb") as reader:
        peer.sendall(struct.pack("<I", len(hello)) + hello + struct.pack("<I32x", 32))
        assert len(reader.read()) == 4 + len(hello)  # Only the node's own hello.
    wait_until(lambda: "the peer secrets differ" in shared_node.read_log())


def test_privilege_cases_match_postgres(sessions, reference_sessions):
    differences = []
    for line in Path(__file__).with_name("privilege_cases.sql").read_text().splitlines():
        if not line.startswith("--"):
            role, statement = line.split(": ", 1)
            actual = capture_redacted_outcome(sessions[role], statement)
            expected = capture_redacted_outcome(reference_sessions[role], statement)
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
                      "ALTER ROLE ALL SET search_path = shop",
                      "ALTER ROLE postgres PASSWORD 'other'",
                      f"ALTER ROLE guest PASSWORD 'md5{'0' * 32}'",
                      "GRANT SELECT (id) ON shop.orders TO guest",
                      "GRANT ALL (id) ON shop.orders TO guest",
                      "GRANT SELECT ON shop.orders TO guest WITH GRANT OPTION",
                      "GRANT EXECUTE ON FUNCTION pg_promote TO guest",
                      "GRANT reader TO guest WITH ADMIN OPTION",
                      "ALTER TABLE shop.orders ADD extra int, OWNER TO guest",
                      "ALTER DEFAULT PRIVILEGES GRANT USAGE ON TYPES TO guest",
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
