"""Index builds that sort and load their entries, and REINDEX.

WALSHIFT_INDEX_SEED_COUNT sets the number of seeds of the random test.
"""

import contextlib
import errno
import itertools
import os
import random
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.system import wait_until
from tests.integration.node_support import flip_bit
from tests.integration.slot_support import (SUCCESS, WriterThreads, capture_sql_state,
                                            hold_injection_point)

# These make the table large enough for a load of two files, with a sort of several passes.
SETTINGS = {"transaction_spill_threshold": "16kB", "memory_budget": "64MB"}
ROW_COUNT = 40_000
SEED_COUNT = int(os.environ.get("WALSHIFT_INDEX_SEED_COUNT", "4"))
CREATE_INDEX = "CREATE UNIQUE INDEX CONCURRENTLY items_code ON items (code)"
PROGRESS = "SELECT command, phase, tuples_done, tuples_total FROM pg_stat_progress_create_index"


def create_items(node, row_count=ROW_COUNT):
    node.execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, code text);"
                 "INSERT INTO items SELECT id, CASE WHEN id % 50 > 0 THEN md5(id::text) END"
                 f" FROM generate_series(1, {row_count}) id")


@pytest.fixture(scope="module")
def module_node(start_shared_cluster):
    return start_shared_cluster(1, SETTINGS).nodes[0]


@pytest.fixture
def node(module_node):
    create_items(module_node, 8000)
    return module_node


def list_indexes(node):
    return node.execute("SELECT indexrelid::regclass::text, indisvalid, indisready FROM pg_index"
                        " WHERE indrelid = 'items'::regclass AND NOT indisprimary ORDER BY 1")


def check_index(target, key="code", condition="true"):
    """Compares the entries of items_code with the rows, on a node or in a transaction."""
    def fetch_rows(query):
        result = target.execute(query)
        return result if isinstance(result, list) else result.fetchall()

    # The planner expects a small limit.
    query = f"SELECT {key}, id FROM items WHERE {condition} ORDER BY {key} LIMIT (SELECT NULL::int)"
    assert "items_code" in str(fetch_rows(f"EXPLAIN {query}"))
    entries = fetch_rows(query)
    rows = fetch_rows(f"SELECT {key}, id FROM items WHERE ({condition}) IS TRUE ORDER BY id")
    assert sorted(entries, key=lambda entry: entry[1]) == rows


def get_storage_size(node):
    size = 0
    for path in node.directory.glob("store/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


class CodeWriters(WriterThreads):
    """Changes rows across failovers. Codes move between rows, but no two rows ever share one."""

    def __init__(self, cluster, seed):
        super().__init__()
        self._primary = cluster.make_primary_endpoint()
        self._seed = seed
        self._commit_count = 0

    def wait_for_commits(self, count):
        target_count = self._commit_count + count
        wait_until(lambda: self._commit_count >= target_count
                   or any(future.done() for future in self._futures), f"{count} commits")

    def _run_writer(self, writer):
        generator = random.Random(f"{self._seed} {writer}")
        numbers = itertools.count(ROW_COUNT + 1000 + writer, self.WRITER_COUNT)
        while not self._is_stopping.is_set():
            try:
                with self._primary.connect() as connection:
                    while not self._is_stopping.is_set():
                        with connection.transaction(force_rollback=generator.random() < 0.1):
                            self._change_rows(connection, generator, writer, next(numbers))
                        self._commit_count += 1
            except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
                self._is_stopping.wait(0.05)

    def _change_rows(self, connection, generator, writer, number):
        # Few rows, so that their keys are removed and added again.
        first, second = (writer + self.WRITER_COUNT * generator.randrange(150) for _ in range(2))
        code = connection.execute("SELECT max(code) FROM items WHERE id = %s",
                                  [first]).fetchone()[0]
        for statement in generator.choices([
            ["UPDATE items SET code = NULL WHERE id = %(first)s",
             "UPDATE items SET code = %(code)s WHERE id = %(second)s"],
            ["DELETE FROM items WHERE id = %(first)s",
             "INSERT INTO items VALUES (%(second)s, %(code)s) ON CONFLICT DO NOTHING"],
            ["UPDATE items SET code = md5(%(number)s::text) WHERE id = %(first)s",
             "UPDATE items SET code = %(code)s WHERE id = %(first)s"],
            ["INSERT INTO items VALUES (%(first)s, md5(%(number)s::text))"
             " ON CONFLICT (id) DO UPDATE SET code = excluded.code"],
            ["UPDATE items SET id = -%(number)s WHERE id = %(first)s"],
            # This one commits in chunks.
            ["UPDATE items SET code = md5(code) WHERE id BETWEEN 500 + %(first)s * 40"
             f" AND 800 + %(first)s * 40 AND id %% {self.WRITER_COUNT} = {writer}"],
        ], [6, 3, 3, 6, 1, 1])[0]:
            connection.execute(statement, {"first": first, "second": second, "code": code,
                                           "number": number})


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_index_matches_the_table_on_every_node_after_kills(start_cluster, seed):
    generator = random.Random(seed)
    point = ["load_after_block", "store_before_ingestion", "index_build_before_merge",
             "index_build_before_step"][seed % 4]
    cluster = start_cluster(3, SETTINGS)
    primary = cluster.get_primary()
    create_items(primary)
    statement = CREATE_INDEX if seed % 3 else CREATE_INDEX.replace("UNIQUE", "")
    if generator.random() < 0.3:
        primary.execute(statement.replace("CONCURRENTLY", ""))
        statement = "REINDEX INDEX CONCURRENTLY items_code"
    with CodeWriters(cluster, seed) as writers, ThreadPoolExecutor(1) as executor:
        with hold_injection_point(primary, point) as wait_for_hits:
            with hold_injection_point(primary, "index_build_before_sort") as wait_for_scan:
                build = executor.submit(capture_sql_state, primary, statement)
                if point != "index_build_before_step":
                    wait_for_scan()
                    writers.wait_for_commits(100)
            wait_for_hits()
            writers.wait_for_commits(100)
            if point != "store_before_ingestion" and generator.random() < 0.5:
                generator.choice(cluster.nodes).execute("CHECKPOINT")
            cluster.kill([primary] + generator.sample(cluster.get_standbys(), seed % 3))
        assert build.result() != SUCCESS
        cluster.start()
        wait_until(lambda: list_indexes(cluster.get_primary()) == [("items_code", True, True)],
                   "the resumed build")
        writers.wait_for_commits(30)
    cluster.wait_for_replay()
    for node in cluster.nodes:
        check_index(node)


def test_build_continues_after_its_loaded_keys(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    [node] = cluster.nodes
    create_items(node)
    with ThreadPoolExecutor(1) as executor:
        with hold_injection_point(node, "load_after_block") as wait_for_hits:
            executor.submit(capture_sql_state, node, CREATE_INDEX)
            wait_for_hits()
            assert list_indexes(node) == [("items_code", False, False)]
            assert node.execute(PROGRESS) == [("CREATE INDEX CONCURRENTLY",
                                               "building index: loading tuples in tree", 0,
                                               ROW_COUNT)]
            # Flushes memtables, so that the applied LSN passes the block, which is in no file yet.
            node.execute("CREATE TABLE filler AS"
                         " SELECT repeat(md5(i::text), 50) FROM generate_series(1, 16000) i")
            node.kill()
    node.start()
    wait_until(lambda: list_indexes(node) == [("items_code", True, True)], "the resumed build")
    check_index(node)
    assert re.search(r'resuming the build of index "items_code" after [1-9]', node.read_log())


def test_build_follows_a_flush_that_failed_for_lack_of_space(start_cluster, restart_with_faults):
    [node] = start_cluster(1, SETTINGS).nodes
    faults = restart_with_faults(node)
    create_items(node)
    with faults.fail_calls("sync_errno", errno.ENOSPC, "store/0", max_failure_count=1):
        wait_until(lambda: capture_sql_state(node, "CHECKPOINT") == SUCCESS
                   and faults.failure_count, "a checkpoint after the failed sync")
    node.execute(CREATE_INDEX)
    node.execute("CHECKPOINT")
    node.kill()
    node.start()
    check_index(node)


@pytest.mark.parametrize("definition, key, condition", [
    ("(code DESC)", "code", "true"), ("(upper(code))", "upper(code)", "true"),
    ("(code) WHERE id % 3 = 0", "code", "id % 3 = 0"), ("(code) WHERE id < 0", "code", "id < 0")])
@pytest.mark.parametrize("mode", ["", "CONCURRENTLY"])
def test_kinds_of_index(node, mode, definition, key, condition):
    node.execute(f"CREATE UNIQUE INDEX {mode} items_code ON items {definition}")
    node.execute("INSERT INTO items VALUES (-3, 'x')")
    check_index(node, key, condition)


def test_build_has_no_size_limit(node):
    with node.connect() as connection:
        connection.execute("ALTER SYSTEM SET max_transaction_size = '1MB'")
        try:
            connection.execute("SELECT pg_reload_conf()")
            wait_until(lambda: node.fetch_value("SHOW max_transaction_size") == "1MB", "the reload")
            connection.execute("CREATE INDEX items_code ON items (code, repeat(code, 8))")
        finally:
            connection.execute("ALTER SYSTEM RESET max_transaction_size")
            connection.execute("SELECT pg_reload_conf()")
    wait_until(lambda: node.fetch_value("SHOW max_transaction_size") != "1MB", "the reload")
    check_index(node)


@pytest.mark.parametrize("own_write", ["SELECT 1", "UPDATE items SET code = 'a' WHERE id = 9"])
def test_transaction_uses_the_index_that_it_has_loaded(node, own_write):
    with node.connect() as connection:
        connection.execute(f"BEGIN; {own_write}; SAVEPOINT s;"
                           "CREATE INDEX items_code ON items (id, code); ROLLBACK TO s;"
                           "ALTER TABLE items ADD CONSTRAINT items_code UNIQUE (code); SAVEPOINT s")
        assert capture_sql_state(connection, "INSERT INTO items VALUES (0, md5('7'))") == "23505"
        connection.execute("ROLLBACK TO s; DELETE FROM items WHERE id = 7;"
                           "INSERT INTO items VALUES (0, md5('7'));"
                           "UPDATE items SET code = code || 'x' WHERE id > 7000")
        check_index(connection)
        connection.execute("COMMIT")
    check_index(node)


@pytest.mark.parametrize("ending", ["ROLLBACK", "crash", "full_disk"])
def test_load_of_an_aborted_transaction_is_erased(start_cluster, ending):
    [node] = start_cluster(1, SETTINGS).nodes
    create_items(node, 2000)
    parts = [f"sha512(decode(md5(id::text || '.{part}'), 'hex'))" for part in range(160)]
    # One chain of operators would exceed the stack limit of a build with sanitizers.
    random_text = " || ".join(f"({' || '.join(parts[index::10])})" for index in range(10))
    with contextlib.closing(node.connect()) as connection:
        connection.execute(f"BEGIN; CREATE INDEX ON items (({random_text}))")
        assert get_storage_size(node) > 18 << 20
        if ending == "crash":
            node.kill()
            node.start()
        elif ending == "full_disk":
            with hold_injection_point(node, "disk_full"):
                wait_until(lambda: capture_sql_state(node, "NOTIFY probe") == "53100",
                           "the refusal of writes")
                assert capture_sql_state(connection, "COMMIT") == "53100"
        else:
            connection.execute(ending)
    wait_until(lambda: get_storage_size(node) < 4 << 20, "the removal of the files")


@pytest.mark.parametrize("mode", ["", "CONCURRENTLY"])
def test_duplicate_is_reported(node, mode):
    node.execute("UPDATE items SET code = md5('1') WHERE id = 7001")
    with pytest.raises(psycopg.errors.UniqueViolation) as error:
        node.execute(CREATE_INDEX.replace("CONCURRENTLY", mode))
    assert error.value.diag.message_detail == (
        "Key (code)=(c4ca4238a0b923820dcc509a6f75849b) is duplicated.")
    expected = [("items_code", False, True)] if mode else []
    wait_until(lambda: list_indexes(node) == expected, "the build to be abandoned")


@contextlib.contextmanager
def pause_build(node, point, expected_state=SUCCESS):
    with ThreadPoolExecutor(1) as executor:
        with hold_injection_point(node, point) as wait_for_hits:
            build = executor.submit(capture_sql_state, node, CREATE_INDEX)
            wait_for_hits()
            yield
        assert build.result() == expected_state


@pytest.mark.parametrize("point", ["index_build_before_sort", "load_after_block"])
def test_duplicate_written_during_the_load_fails_the_build(node, point):
    with pause_build(node, point, "23505"):
        node.execute("INSERT INTO items VALUES (0, md5('1'))")
    node.execute("DELETE FROM items WHERE id = 0; REINDEX INDEX items_code")
    check_index(node)


def test_writers_ignore_outdated_entries_during_the_merge(node):
    with ThreadPoolExecutor(1) as executor, \
            hold_injection_point(node, "index_build_before_merge") as wait_for_merge:
        with hold_injection_point(node, "load_after_block") as wait_for_load:
            build = executor.submit(node.execute, CREATE_INDEX)
            wait_for_load()
            node.execute("DELETE FROM items WHERE id IN (1, 2); UPDATE items SET code = 'a'"
                         " WHERE id = 3")
        wait_for_merge()
        node.execute("INSERT INTO items VALUES (-1, md5('1'));"
                     "INSERT INTO items VALUES (-2, md5('2')), (-4, md5('4'))"
                     " ON CONFLICT DO NOTHING; UPDATE items SET code = md5('3') WHERE id = 3")
        assert capture_sql_state(node, "INSERT INTO items VALUES (-5, md5('5'))") == "23505"
    build.result()
    assert node.execute("SELECT id FROM items WHERE id < 0") == [(-2,), (-1,)]
    check_index(node)


@pytest.mark.parametrize("key", ["code", "upper(code)"])
def test_long_change_log_is_merged_around_a_locked_row(node, key):
    with ThreadPoolExecutor(1) as executor, node.connect() as connection:
        with hold_injection_point(node, "index_build_before_merge") as wait_for_merge:
            with hold_injection_point(node, "load_after_block") as wait_for_load:
                build = executor.submit(node.execute, CREATE_INDEX.replace("(code)", f"(({key}))"))
                wait_for_load()
                node.execute("UPDATE items SET code = NULL WHERE id <= 4000;"
                             "UPDATE items SET code = md5((4001 - id)::text) WHERE id <= 3000")
            wait_for_merge()
            connection.execute("BEGIN; SELECT FROM items WHERE id = 2001 FOR UPDATE")
        wait_until(lambda: node.fetch_value("SELECT count(*) FROM pg_locks WHERE NOT granted"),
                   "the wait for the row")
        # Of the 10,920 entries, the workers have left those of the locked row.
        assert node.execute(PROGRESS)[0][2] > 10_000
        connection.execute("UPDATE items SET code = 'last' WHERE id = 2001; COMMIT")
        build.result()
    check_index(node, key)


def test_duplicate_in_a_long_change_log_fails_the_build(node):
    with pause_build(node, "load_after_block", "23505"):
        node.execute("UPDATE items SET code = CASE id WHEN 7 THEN md5('7001') ELSE md5(code) END"
                     " WHERE id <= 4000")


@pytest.mark.parametrize("statement", [
    "TRUNCATE items; INSERT INTO items SELECT i, i FROM generate_series(1, 3000) i",
    "ALTER TABLE items ALTER code TYPE text USING upper(code)", "REINDEX TABLE items"])
def test_new_storage_ends_the_load(node, statement):
    # The other statements would stop at the same point of their own loads.
    with pause_build(node, "load_after_block" if "TRUNCATE" in statement
                     else "index_build_before_step"):
        node.execute(statement)
    assert list_indexes(node) == [("items_code", True, True)]
    check_index(node)


def test_rebuild_keeps_a_copy_that_has_become_a_constraint(node):
    node.execute(CREATE_INDEX)
    with ThreadPoolExecutor(1) as executor, \
            hold_injection_point(node, "index_build_before_step") as wait_for_hits:
        build = executor.submit(capture_sql_state, node, "REINDEX INDEX CONCURRENTLY items_code")
        wait_for_hits()
        node.execute("REINDEX TABLE items; DROP INDEX items_code;"
                     "ALTER TABLE items ADD UNIQUE USING INDEX items_code_ccnew")
    assert capture_sql_state(node, "INSERT INTO items VALUES (0, md5('1'))") == "23505"
    assert build.result() == "55000"


def test_dropped_index_ends_the_load(node):
    with pause_build(node, "load_after_block", "42704"):
        node.execute("DROP INDEX items_code")
    assert node.execute(PROGRESS) == []


def test_canceled_build_is_abandoned(node):
    with pause_build(node, "index_build_before_sort", "57014"):
        node.execute("SELECT pg_cancel_backend(pid) FROM pg_stat_progress_create_index")
    wait_until(lambda: list_indexes(node) == [("items_code", False, True)], "the abandonment")
    node.execute("REINDEX INDEX CONCURRENTLY items_code")
    assert list_indexes(node) == [("items_code", True, True)]
    check_index(node)


@pytest.mark.parametrize("target", ["INDEX {} items_code", "TABLE {} items", "SCHEMA {} public",
                                    "DATABASE {} postgres"])
@pytest.mark.parametrize("mode", ["", "CONCURRENTLY"])
def test_reindex_keeps_the_index_and_its_dependents(node, target, mode):
    node.execute("ALTER TABLE items ADD CONSTRAINT items_code UNIQUE (code);"
                 "CREATE INDEX items_id ON items (id DESC);"
                 "CREATE TABLE labels (code text REFERENCES items (code))")
    try:
        index_oid = node.fetch_value("SELECT 'items_code'::regclass::oid")
        with ThreadPoolExecutor(1) as executor, \
                hold_injection_point(node, "index_build_before_sort") as wait_for_hits:
            build = executor.submit(node.execute, "REINDEX " + target.format(mode))
            wait_for_hits()
            assert node.execute(PROGRESS)[0][0] == f"REINDEX {mode}".strip()
            check_index(node)
        build.result()
        assert list_indexes(node) == [("items_code", True, True), ("items_id", True, True)]
        assert node.fetch_value("SELECT 'items_code'::regclass::oid") == index_oid
        check_index(node)
        node.execute("INSERT INTO labels VALUES (md5('1'))")
        assert capture_sql_state(node, "INSERT INTO labels VALUES ('none')") == "23503"
        assert capture_sql_state(node, "INSERT INTO items VALUES (0, md5('1'))") == "23505"
    finally:
        node.execute("DROP TABLE labels")


@pytest.mark.parametrize("statement, state", [
    ("REINDEX INDEX items_pkey", SUCCESS), ("REINDEX INDEX items", "42809"),
    ("REINDEX TABLE missing", "42P01"), ("REINDEX (fast) TABLE items", "42601"),
    ("REINDEX (TABLESPACE t) TABLE items", "0A000"), ("REINDEX SYSTEM postgres", "0A000"),
    ("REINDEX DATABASE other", "0A000"), ("REINDEX SCHEMA missing", "3F000"),
    ("BEGIN; REINDEX SCHEMA public", "25001"),
    ("BEGIN; REINDEX TABLE CONCURRENTLY items", "25001")])
def test_reindex_errors(module_node, statement, state):
    module_node.execute("CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY)")
    assert capture_sql_state(module_node, statement) == state


def get_storage_id(node, table):
    return node.fetch_value("SELECT relfilenode FROM pg_class WHERE relname = %s", [table])


def write_checkpoint_and_marker(node):
    node.execute("CREATE TABLE before_checkpoint ()")
    node.execute("CHECKPOINT")
    node.execute("COMMENT ON TABLE before_checkpoint IS 'first_lost_record'")


def drop_wal_from_marker(node):
    node.kill()
    [path] = (path for path in node.directory.glob("wal/*.wal")
              if b"first_lost_record" in path.read_bytes())
    flip_bit(path, path.read_bytes().index(b"first_lost_record"))
    node.cluster.run_command("force-primary", "--to", node.name, "--accept-data-loss")
    node.pid = node.get_status()["pid"]


def test_new_table_has_no_rows_of_a_rewrite_whose_wal_was_dropped(start_cluster):
    [node] = start_cluster(1, SETTINGS).nodes
    create_items(node)
    write_checkpoint_and_marker(node)
    # The reservation of the rewrite's storage id must be lost too.
    for number in range(100):
        node.execute(f"CREATE SCHEMA lost_{number}")
    node.execute("ALTER TABLE items ALTER code TYPE text USING upper(code)")
    lost_id = get_storage_id(node, "items")
    drop_wal_from_marker(node)
    node.execute("CREATE TABLE later (id int PRIMARY KEY, code text)")
    while get_storage_id(node, "later") < lost_id:
        node.execute("TRUNCATE later")
    assert get_storage_id(node, "later") == lost_id
    assert node.fetch_value("SELECT count(*) FROM later") == 0
    node.execute("INSERT INTO later SELECT * FROM items")
    node.restart()
    assert node.execute("TABLE later ORDER BY id") == node.execute("TABLE items ORDER BY id")


def test_resumed_build_has_no_entries_of_rows_whose_wal_was_dropped(start_cluster):
    [node] = start_cluster(1, SETTINGS).nodes
    create_items(node)
    with ThreadPoolExecutor(1) as executor:
        with hold_injection_point(node, "index_build_before_step") as wait_for_hits:
            build = executor.submit(node.execute, CREATE_INDEX)
            wait_for_hits()
            assert list_indexes(node) == [("items_code", False, False)]
            write_checkpoint_and_marker(node)
            node.execute("INSERT INTO items VALUES (0, 'lost')")
        build.result()
    drop_wal_from_marker(node)
    wait_until(lambda: list_indexes(node) == [("items_code", True, True)], "the resumed build")
    assert node.execute("SELECT id FROM items WHERE code = 'lost'") == []
    check_index(node)
