"""Large values outside their rows: their cost, their decoding and their reclamation."""

import base64
import hashlib
import json
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg2.errors
import pytest

from harness.cluster import Cluster
from harness.system import run_command, wait_until
from tests.integration.slot_support import (SUCCESS, both_scopes, capture_sql_state,
                                            connect_with_scope, get_slot_column,
                                            hold_injection_point, open_stream)
from tests.integration.test_backup import format_create_command

MIB = 2**20
CREATE_TABLE = ("CREATE TABLE wide (id int PRIMARY KEY, n int, document text, note text, "
                "numbers int[]); ALTER TABLE wide REPLICA IDENTITY FULL")
SELECT_ROWS = "SELECT id, n, document, note, numbers::text FROM wide ORDER BY id"
CHANGES = [
    "UPDATE wide SET n = n + 1",
    "UPDATE wide SET document = document || 'a' WHERE id < 4",
    "UPDATE wide SET document = note, note = document WHERE id = 4",
    "UPDATE wide SET note = document WHERE id = 5",
    "UPDATE wide SET document = 'short', note = NULL, numbers = NULL WHERE id = 5",
    "UPDATE wide SET id = id + 100 WHERE id IN (6, 7)",
    "INSERT INTO wide SELECT id + 200, n, document, note, numbers FROM wide WHERE id IN (8, 9)",
    "UPDATE wide SET note = other.note FROM wide other WHERE wide.id = 10 AND other.id = 9",
    "DELETE FROM wide WHERE id IN (8, 9)",
    "INSERT INTO wide VALUES (11, 7, repeat('b', 9000)) ON CONFLICT (id) "
    "DO UPDATE SET note = wide.document, document = excluded.document",
    "BEGIN; UPDATE wide SET document = repeat('c', 5000) WHERE id = 12; SAVEPOINT first; "
    "UPDATE wide SET document = document || 'd'; DELETE FROM wide WHERE id > 11; "
    "ROLLBACK TO first; UPDATE wide SET numbers = numbers || 1, note = document WHERE id = 12; "
    "UPDATE wide SET document = document || 'e', id = 13 WHERE id = 12; COMMIT",
    "BEGIN; INSERT INTO wide VALUES (300, 0, repeat('f', 5000)); UPDATE wide SET n = n + 1; "
    "DELETE FROM wide WHERE id = 300; COMMIT"]

both_commit_paths = pytest.mark.parametrize(
    "settings", [{}, {"transaction_spill_threshold": "1kB"}], ids=["one_record", "chunks"])


def format_insert(row_count=12, document_size=96_000):
    return (f"INSERT INTO wide SELECT i, 0, repeat(md5(i::text), {document_size // 32}), "
            "repeat(md5('n' || i), 100), ARRAY(SELECT generate_series(i, i + 500)) "
            f"FROM generate_series(1, {row_count}) i")


def generate_text(size):
    return base64.b64encode(random.randbytes(size * 3 // 4)).decode()


def insert_incompressible_rows(node, row_count):
    """Each row has 1 MiB."""
    with node.connect() as connection:
        for key in range(row_count):
            connection.execute("INSERT INTO wide VALUES (%s, 0, %s)", [key, generate_text(MIB)])


def create_slot(node, name="orders", plugin="wal2json", scope="cluster"):
    with connect_with_scope(node, scope) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot(%s, %s)", [name, plugin])


def compute_digests(rows):
    return [(row[0], hashlib.md5(repr(tuple(row)).encode()).hexdigest()) for row in rows]


def read_digests(target):
    return compute_digests(target.execute(SELECT_ROWS))


def replay_slot(node, initial_rows, name="orders"):
    """Applies the slot's changes to `initial_rows`, checks each old row, and returns digests."""
    rows = {row[0]: row for row in initial_rows}
    for (message,) in node.execute(
            "SELECT data FROM pg_logical_slot_peek_changes(%s, NULL, NULL, 'format-version', '2', "
            "'add-tables', 'public.wide')", [name]):
        change = json.loads(message)
        old_row, new_row = (tuple(column["value"] for column in change.get(part, []))
                            for part in ("identity", "columns"))
        if old_row:
            assert compute_digests([rows.pop(old_row[0])]) == compute_digests([old_row])
        if new_row:
            rows[new_row[0]] = new_row
    return compute_digests(sorted(rows.values()))


def get_retired_size(node):
    return float(re.search(r"^walshift_retired_value_bytes\S* (\S+)", node.fetch_text("/metrics"),
                           re.MULTILINE)[1])


def wait_for_reclamation(node):
    wait_until(lambda: get_retired_size(node) == 0, f"the reclamation on {node.name}")


def measure_store_size(node):
    node.execute("CHECKPOINT")
    return int(run_command("du", "-sb", node.directory / "store", check=False).stdout.split()[0])


def wait_for_empty_store(node):
    wait_until(lambda: measure_store_size(node) < 4 * MIB, f"free disk space on {node.name}")
    assert get_retired_size(node) == 0


def measure_wal_size(connection, statement, parameters=None):
    [(lsn,)] = connection.execute("SELECT pg_current_wal_lsn()")
    connection.execute(statement, parameters)
    [(size,)] = connection.execute("SELECT pg_wal_lsn_diff(pg_current_wal_lsn(), %s)", [lsn])
    return size


def test_wal_has_only_the_changed_values(node):
    with node.connect() as connection:
        connection.execute(f"{CREATE_TABLE}; {format_insert()};"
                           "CREATE INDEX ON wide (md5(document));"
                           "CREATE TABLE medium AS SELECT 0 AS n, repeat('a', 2000) AS a, "
                           "to_jsonb(repeat('b', 4000)) AS b, repeat('c', 8000)::bytea AS c")
        [(document,)] = connection.execute("SELECT document FROM wide WHERE id = 3")
        assert measure_wal_size(
            connection, "UPDATE wide SET document = document || 'a' WHERE id = 5;" * 5) < 97_000
        create_slot(node)
        for statement, parameters in [
                ("UPDATE wide SET n = n + 1 WHERE id = 1", None),
                ("UPDATE wide SET id = -id WHERE id = 2", None),
                ("UPDATE wide SET n = 5, document = %s, note = note WHERE id = 3", [document]),
                ("INSERT INTO wide VALUES (3) ON CONFLICT (id) DO UPDATE SET n = 6", None),
                ("DELETE FROM wide WHERE id = 4", None),
                ("UPDATE medium SET n = n + 1", None)]:
            assert measure_wal_size(connection, statement, parameters) <= 500, statement
        assert measure_wal_size(connection, "UPDATE medium SET a = repeat('d', 2000)") <= 2500


@both_commit_paths
@pytest.mark.parametrize("is_rich", [False, True], ids=["lean", "rich"])
def test_rows_and_changes_match_postgres(start_cluster, postgres, settings, is_rich):
    node = start_cluster(1, settings).nodes[0]
    for server in node, postgres:
        server.execute(f"DROP TABLE IF EXISTS wide; {CREATE_TABLE}; {format_insert()};"
                       "CREATE INDEX ON wide (length(document))")
    initial_rows = node.execute(SELECT_ROWS)
    if is_rich:
        create_slot(node)
    for statement in CHANGES:
        for server in node, postgres:
            server.execute(statement)
        assert read_digests(node) == read_digests(postgres), statement
    if is_rich:
        assert replay_slot(node, initial_rows) == read_digests(postgres)
        node.execute("SELECT pg_drop_replication_slot('orders')")
    wait_for_reclamation(node)
    node.kill()
    node.start()
    for query in [SELECT_ROWS,
                  "SELECT id, note FROM wide WHERE length(document) = 96001 ORDER BY 1",
                  "SELECT * FROM wide ORDER BY n, -id LIMIT 3 OFFSET 2",
                  "SELECT a.id, b.* FROM wide a JOIN wide b USING (note) ORDER BY 1, 2",
                  "SELECT min(id), document, max(numbers) FROM wide GROUP BY document ORDER BY 1",
                  "SELECT id, to_jsonb(wide), lag(note) OVER (ORDER BY id) FROM wide ORDER BY 1",
                  "SELECT * FROM wide ORDER BY id FOR UPDATE",
                  "DELETE FROM wide WHERE id = 1 RETURNING *"]:
        assert compute_digests(node.execute(query)) == compute_digests(postgres.execute(query))


def test_every_plugin_gets_whole_old_and_new_rows(node):
    node.execute(f"{CREATE_TABLE}; {format_insert()}; CREATE PUBLICATION everything FOR TABLE wide;"
                 "CREATE PUBLICATION filtered FOR TABLE wide WHERE (length(document) > 0)")
    [(_, _, document, note, numbers), *_] = node.execute(SELECT_ROWS)
    for plugin in "pgoutput", "test_decoding", "wal2json":
        create_slot(node, plugin, plugin)
    node.execute("UPDATE wide SET n = 1; DELETE FROM wide")
    for name, options in [("pgoutput", ["proto_version", "1", "publication_names", "everything"]),
                          ("pgoutput", ["proto_version", "1", "publication_names", "filtered"]),
                          ("test_decoding", []), ("wal2json", [])]:
        output = b"".join(data for (data,) in node.execute(
            "SELECT data FROM pg_logical_slot_peek_binary_changes(%s, NULL, NULL, "
            "VARIADIC %s::text[])", [name, options]))
        assert [output.count(value.encode()) for value in (document, note, numbers)] == [3, 3, 3]


@both_commit_paths
def test_lagging_slots_keep_values_across_ddl_restart_reseed_and_failover(start_cluster, settings):
    cluster = start_cluster(4, settings)
    primary, reseeded = cluster.get_primary(), cluster.get_cascading_standby()
    standby = next(standby for standby in cluster.get_standbys() if standby is not reseeded)
    primary.execute(f"{CREATE_TABLE}; {format_insert()}")
    initial_rows = primary.execute(SELECT_ROWS)
    # The WAL of the values themselves is removed.
    primary.execute("CREATE TABLE filler AS SELECT repeat('x', 17000000)")
    create_slot(primary)
    cluster.wait_for_replay()
    create_slot(standby, "search", scope="local")
    for statement in CHANGES:
        primary.execute(statement)
    expected = read_digests(primary)
    for statement in ["ALTER TABLE wide DROP note", "ALTER TABLE wide ALTER n TYPE text",
                      "TRUNCATE wide", "DROP TABLE wide"]:
        primary.execute(statement)
    cluster.wait_for_replay()
    for node in cluster.nodes * 2:
        node.execute("CHECKPOINT")
    cluster.kill([standby, reseeded])
    shutil.rmtree(reseeded.directory)
    cluster.start()
    assert "seed" in reseeded.read_log()
    primary.kill()
    cluster.get_primary()
    primary.start()
    for node in cluster.nodes:
        node.execute("CHECKPOINT")
        assert replay_slot(node, initial_rows) == expected
    primary.execute("SELECT pg_drop_replication_slot('orders')"
                    " FROM pg_create_logical_replication_slot('later', 'wal2json')")
    wait_for_reclamation(reseeded)
    standby.execute("CHECKPOINT")
    assert replay_slot(standby, initial_rows, "search") == expected
    standby.execute("SELECT count(*) FROM pg_logical_slot_get_changes('search', NULL, NULL)")
    for node in cluster.nodes:
        wait_for_reclamation(node)


def test_old_snapshots_and_cursors_read_reclaimed_values(node):
    node.execute(f"{CREATE_TABLE}; {format_insert()}")
    expected = read_digests(node)
    with node.connect() as reader:
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR {SELECT_ROWS}")
        node.execute("UPDATE wide SET document = document || 'a'; DELETE FROM wide WHERE id > 6")
        wait_for_reclamation(node)
        node.execute("CHECKPOINT")
        for query in SELECT_ROWS, "FETCH ALL c":
            assert compute_digests(reader.execute(query)) == expected


def test_writers_build_on_values_that_are_not_yet_applied(node):
    node.execute(f"{CREATE_TABLE}; {format_insert(1)}")
    [(_, _, document, _, _)] = initial_rows = node.execute(SELECT_ROWS)
    create_slot(node)

    def update_row(assignment):
        with node.connect() as connection:
            for _ in range(20):
                connection.execute(f"UPDATE wide SET {assignment} WHERE id = 1")

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(update_row, ["n = n + 1", "document = document || 'a'"] * 4))
    assert node.execute("SELECT n, document FROM wide") == [(80, document + "a" * 80)]
    assert replay_slot(node, initial_rows) == read_digests(node)


@pytest.mark.parametrize("statement", [
    "DELETE FROM wide", "DROP TABLE wide", "ALTER TABLE wide ALTER document TYPE int USING 0",
    "ALTER TABLE wide DROP document; UPDATE wide SET n = 1"])
def test_disk_space_is_freed_once_the_slot_has_confirmed(node, statement):
    node.execute(CREATE_TABLE)
    insert_incompressible_rows(node, 24)
    assert measure_store_size(node) > 16 * MIB
    assert node.fetch_value("SELECT pg_table_size('wide')") > 16 * MIB
    create_slot(node)
    node.execute(statement)
    node.restart()
    assert measure_store_size(node) > 16 * MIB and get_retired_size(node) >= 24 * MIB
    node.execute("SELECT pg_replication_slot_advance('orders', pg_current_wal_lsn())")
    wait_for_empty_store(node)


@pytest.mark.parametrize("is_crash", [False, True], ids=["cancellation", "crash"])
def test_values_of_aborted_chunks_are_freed(node, is_crash):
    node.execute(CREATE_TABLE)
    insert_incompressible_rows(node, 1)
    expected = read_digests(node)
    with node.connect() as writer, ThreadPoolExecutor(1) as executor:
        writer.execute("BEGIN; DELETE FROM wide")
        writer.execute("INSERT INTO wide VALUES (1, 0, %s), (2, 0, '')", [generate_text(24 * MIB)])
        with hold_injection_point(node, "chunked_commit_after_chunk") as wait_for_hits:
            outcome = executor.submit(capture_sql_state, writer, "COMMIT")
            wait_for_hits()
            wait_until(lambda: measure_store_size(node) > 16 * MIB, "the value of the first chunk")
            if is_crash:
                node.kill()
                node.start()
            else:
                writer.cancel()
        assert outcome.result() != SUCCESS
    wait_for_empty_store(node)
    assert read_digests(node) == expected


def test_full_disk_invalidates_only_the_slot_that_retains_values(node):
    node.execute(CREATE_TABLE)
    insert_incompressible_rows(node, 33)
    for name in "search", "orders":
        create_slot(node, name)
    node.execute("DROP TABLE wide")
    node.execute("SELECT pg_replication_slot_advance('search', pg_current_wal_lsn())")
    with hold_injection_point(node, "disk_full"):
        wait_for_reclamation(node)
    assert get_slot_column(node, "orders", "invalidation_reason") == "wal_removed"
    assert get_slot_column(node, "search", "invalidation_reason") is None
    wait_for_empty_store(node)


@both_scopes
def test_stream_finishes_its_transaction_after_an_invalidation(start_cluster, scope):
    node = start_cluster(1, {"max_slot_wal_keep_size": "1MB"}).nodes[0]
    node.execute(f"{CREATE_TABLE}; {format_insert()}; CREATE TABLE filler (body text)")
    create_slot(node, plugin="test_decoding", scope=scope)
    messages = []
    with open_stream(node) as cursor:
        with hold_injection_point(node, "stream_after_flush") as wait_for_hits:
            node.execute("DELETE FROM wide")
            wait_for_hits()
            node.execute("INSERT INTO filler VALUES (repeat('x', 2000000))")
            wait_until(lambda: get_slot_column(node, "orders", "invalidation_reason"),
                       "the invalidation")
            node.execute("CHECKPOINT")
            # The applier erases the released values between two commits.
            for _ in range(3):
                node.execute("INSERT INTO filler VALUES ('')")
        with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState):
            cursor.consume_stream(lambda message: messages.append(message.payload))
    assert [len(message) > 96_000 for message in messages] == [False] + [True] * 12 + [False]
    wait_for_reclamation(node)


def test_restored_backup_has_the_values_and_frees_those_of_its_slots(node, tmp_path, base_port):
    node.execute(f"{CREATE_TABLE}; {format_insert()}")
    create_slot(node)
    for statement in CHANGES:
        node.execute(statement)
    run_command(*format_create_command(node, tmp_path / "backup"))
    binary = node.cluster.binary
    run_command(binary, "backup", "restore", "--backup-directory", tmp_path / "backup",
                "--data-directory", tmp_path / "data", "--base-port", base_port, "--nodes", 1)
    with Cluster(binary, tmp_path / "data", base_port, 1) as restored_cluster:
        restored = restored_cluster.get_primary()
        for server in node, restored:
            server.execute("UPDATE wide SET note = note || 'a'")
        wait_for_reclamation(restored)
        assert read_digests(restored) == read_digests(node)


def test_outdated_file_of_local_slots_cannot_revive_a_slot_without_its_values(node):
    node.execute(f"{CREATE_TABLE}; {format_insert()}")
    create_slot(node, scope="local")
    outdated_contents = (node.directory / "local_slots").read_bytes()
    node.execute("DELETE FROM wide")
    node.execute("SELECT pg_replication_slot_advance('orders', pg_current_wal_lsn())")
    wait_for_reclamation(node)
    node.execute("CREATE TABLE filler (body text)")
    node.execute("CHECKPOINT")
    node.stop()
    (node.directory / "local_slots").write_bytes(outdated_contents)
    node.start()
    assert get_slot_column(node, "orders", "invalidation_reason") == "wal_removed"
