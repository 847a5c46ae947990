"""An upgraded primary writes nothing that a standby of the previous release cannot use."""

import psycopg
import pytest

from harness.system import CommandError, run_command, wait_until
from tests.conftest import run_cluster
from tests.integration.archive_support import create_backup
from tests.integration.test_external_values import (CHANGES, CREATE_TABLE, create_slot,
                                                    format_insert, read_digests, replay_slot)
from tests.releases import get_release_binary

SCHEMA = ("CREATE TABLE items (id int PRIMARY KEY, quantity int, label bytea);"
          "CREATE PUBLICATION feed FOR TABLE items; CREATE ROLE clerk")
VERSION_4_STATEMENTS = {
    "reservable column": "ALTER TABLE items ALTER quantity SET (reservable)",
    "generated column": "CREATE TABLE sums (a int, b int GENERATED ALWAYS AS (a + 1) STORED)",
    "added generated column": "ALTER TABLE items ADD total int GENERATED ALWAYS AS (id) STORED",
    "function": "CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "composite type": "CREATE TYPE pair AS (a int, b int)",
    "partitioned table": "CREATE TABLE parts (a int) PARTITION BY LIST (a)",
    "extension": "CREATE EXTENSION pgcrypto",
    "default privileges": "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk",
    "role setting": "ALTER ROLE clerk SET statement_timeout = '1min'",
    "new publication": "CREATE PUBLICATION other WITH (publish_generated_columns = stored)",
    "altered publication": "ALTER PUBLICATION feed SET (publish_generated_columns = stored)",
    "cluster setting": "SELECT walshift_set_cluster_setting('max_slot_wal_keep_size', '50GB')",
    "snapshot": "SELECT pg_current_snapshot()",
    "subscription": "CREATE SUBSCRIPTION source CONNECTION '{dsn}' PUBLICATION feed "
                    "WITH (connect = false)",
    "function in a default": "ALTER TABLE items ALTER label SET DEFAULT sha224('')",
    "function in a check": "ALTER TABLE items ADD CHECK (id < pg_catalog.pg_size_bytes('1 GB'))",
    "function in an index": "CREATE INDEX ON items (sha384(label))",
    "function in a view": "CREATE VIEW tiles AS SELECT ntile(2) OVER (ORDER BY id) FROM items",
    "system relation in a view": "CREATE VIEW states AS SELECT state FROM pg_stat_activity",
    "function in a row filter":
        "ALTER PUBLICATION feed SET TABLE items WHERE (sha224(label) > 'a')",
    "type in a check": "ALTER TABLE items ADD CHECK ('(0,1)'::tid IS NOT NULL)",
    "notification": "NOTIFY items",
    "temporary table": "CREATE TEMP TABLE scratch (id int)",
    "unlogged table": "CREATE UNLOGGED TABLE cache (id int)",
    "exclusion constraint": "CREATE TABLE seats (id int, EXCLUDE (id WITH =))",
    "hash index": "CREATE INDEX ON items USING hash (id)",
    "inverted index": "CREATE INDEX ON items USING gin ((ARRAY[id]))",
    "row security": "ALTER TABLE items ENABLE ROW LEVEL SECURITY",
    "address column": "CREATE TABLE hosts (address inet)",
    "bit column": "CREATE TABLE masks (bits varbit)",
    "domain": "CREATE DOMAIN amount AS int CHECK (VALUE > 0)",
}
# New syntax and new code paths whose records have the previous format.
COMPATIBLE_STATEMENTS = [
    "WITH added AS (INSERT INTO items VALUES (1, 1), (2, 2) RETURNING id) SELECT * FROM added",
    "CREATE UNIQUE INDEX CONCURRENTLY quantities ON items (quantity)",
    "ALTER TABLE items ADD UNIQUE USING INDEX quantities",
    "ALTER TABLE items ALTER quantity RESET (reservable)",
    "ALTER PUBLICATION feed SET (publish_generated_columns = none)",
    "CREATE SCHEMA archive AUTHORIZATION clerk",
    "ALTER ROLE clerk LOGIN",
    "ANALYZE", "VACUUM ANALYZE wide", "CHECKPOINT"]


def upgrade_node(node, binary):
    node.cluster.binary = binary
    node.restart()
    node.cluster.wait_for_recovery()


def start_upgrade(cluster, binary):
    """Returns the upgraded primary."""
    cluster.get_primary().execute(SCHEMA)
    node = cluster.get_standbys()[0]
    upgrade_node(node, binary)
    cluster.switch_primary(node)
    assert node.fetch_value("SELECT walshift_cluster_version()") == 3
    return node


def finish_upgrade(cluster):
    cluster.restart_nodes()
    for node in cluster.nodes:
        wait_until(lambda: node.fetch_value("SELECT walshift_cluster_version()") == 4)
    return cluster.get_primary()


def format_statement(name, node):
    return VERSION_4_STATEMENTS[name].format(dsn=node.dsn)


@pytest.fixture(scope="module")
def shared_primary(walshift_binary):
    with run_cluster(get_release_binary(), 3, {}) as cluster:
        yield start_upgrade(cluster, walshift_binary)


@pytest.fixture
def old_cluster():
    with run_cluster(get_release_binary(), 3, {}) as cluster:
        yield cluster


@pytest.mark.parametrize("name", VERSION_4_STATEMENTS)
def test_new_feature_is_refused(shared_primary, name):
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState,
                       match="needs? cluster version 4") as refusal:
        shared_primary.execute(format_statement(name, shared_primary))
    assert refusal.value.diag.message_hint.startswith("Upgrade ")


def test_backfill_is_refused(shared_primary):
    with shared_primary.connect() as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('old', 'pgoutput', true);"
                           "SET logical_slot_backfill = on")
        for call in ("pg_create_logical_replication_slot('new', 'pgoutput')",
                     "walshift_resync_table('old', 'items')"):
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="version 4"):
                connection.execute(f"SELECT {call}")
        connection.execute("SELECT pg_drop_replication_slot('old')")


@pytest.mark.parametrize("setting", ["logical_slot_shard = '0/2'",
                                     "logical_slot_ddl_messages = on"])
def test_new_slot_setting_is_refused(shared_primary, setting):
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="version 4"):
        shared_primary.execute(f"SET {setting};"
                               "SELECT pg_create_logical_replication_slot('new', 'pgoutput')")


def test_slots_have_no_owner_and_sessions_no_origin(shared_primary):
    shared_primary.execute("CREATE ROLE consumer REPLICATION")
    shared_primary.execute("SELECT pg_create_logical_replication_slot('old', 'pgoutput')")
    for call in "walshift_set_slot_owner('old', 'consumer')", "pg_replication_origin_create('a')":
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="version 4"):
            shared_primary.execute(f"SELECT {call}")
    shared_primary.execute("SET ROLE consumer; SELECT pg_drop_replication_slot('old');"
                           "RESET ROLE; DROP ROLE consumer")


def test_no_new_function_can_be_stored(shared_primary):
    query = ("SELECT proname, proargtypes::oid[]::regtype[]::text[] FROM pg_proc "
             "WHERE proname !~ '^injection_points_'")
    old_names = {name for name, _ in shared_primary.cluster.get_standbys()[0].execute(query)}
    calls = [f"{name}({', '.join(f'NULL::{type_name}' for type_name in type_names)})"
             for name, type_names in shared_primary.execute(query) if name not in old_names]
    assert "sha224(NULL::bytea)" in calls
    for call in calls:
        with pytest.raises(psycopg.Error) as refusal:
            shared_primary.execute(f"CREATE VIEW calls AS SELECT 1 FROM {call}")
        # The other refusals are those of an extension's functions, and of side effects in a view.
        assert refusal.value.sqlstate in {"55000", "42883", "0A000"}, call


@pytest.mark.parametrize("arguments", [["reload"], ["rotate", "--prepare=password"]], ids=str)
def test_new_cluster_command_is_refused(shared_primary, arguments):
    result = shared_primary.cluster.run_command(*arguments, check=False)
    assert result.returncode == 1 and "runs a release that cannot reload" in result.stderr


def test_incremental_backup_of_an_old_node_is_refused(shared_primary, tmp_path):
    node = shared_primary.cluster.get_standbys()[0]
    previous_directory = create_backup(node, tmp_path / "full")
    with pytest.raises(CommandError, match="runs a release without incremental backups"):
        create_backup(node, tmp_path / "incremental", "--previous-backup", previous_directory)
    assert not (tmp_path / "incremental").exists()


def test_new_features_work_after_the_upgrade(old_cluster, walshift_binary):
    start_upgrade(old_cluster, walshift_binary)
    primary = finish_upgrade(old_cluster)
    for name in VERSION_4_STATEMENTS:
        primary.execute(format_statement(name, primary))
    primary.execute("INSERT INTO items VALUES (7, 1)")
    old_cluster.wait_for_replay()
    for node in old_cluster.nodes:
        assert node.execute("SELECT total, length(label) FROM items") == [(7, 28)]


def test_previous_release_replays_and_decodes_what_an_upgraded_primary_writes(
        old_cluster, walshift_binary, tmp_path):
    old_binary = old_cluster.binary
    primary = start_upgrade(old_cluster, walshift_binary)
    primary.restart({"wal_archive_directory": tmp_path})  # It would add commit times to the WAL.
    old_cluster.wait_for_recovery()
    old_cluster.switch_primary(primary)
    primary.execute(f"{CREATE_TABLE}; {format_insert()}")
    initial_rows = primary.execute("SELECT id, n, document, note, numbers::text FROM wide")
    create_slot(primary)
    for statement in CHANGES + COMPATIBLE_STATEMENTS:
        primary.execute(statement)
    digests = read_digests(primary)

    def check_nodes():
        old_cluster.wait_for_replay()
        for node in old_cluster.nodes:
            assert read_digests(node) == replay_slot(node, initial_rows) == digests
            assert node.execute("SELECT id FROM items WHERE quantity = 2") == [(2,)]

    check_nodes()
    run_command(old_binary, "wal", "verify", primary.directory)
    old_cluster.switch_primary(old_cluster.get_standbys()[0])
    check_nodes()
    finish_upgrade(old_cluster)
    check_nodes()


def test_view_of_the_previous_release_keeps_the_columns_of_a_system_relation(walshift_binary):
    """Later releases have inserted columns into these relations."""
    queries = {
        "activity": "SELECT usename, state FROM pg_stat_activity WHERE pid = pg_backend_pid()",
        "methods": "SELECT * FROM pg_am WHERE amname = 'btree'"}
    with run_cluster(get_release_binary(), 1, {}) as cluster:
        node = cluster.get_primary()
        for name, query in queries.items():
            node.execute(f"CREATE VIEW {name} AS {query}")
        expected = {name: node.execute(query) for name, query in queries.items()}
        assert all(expected.values())
        upgrade_node(node, walshift_binary)
        assert {name: node.execute(f"TABLE {name}") for name in queries} == expected
