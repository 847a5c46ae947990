"""An old snapshot that locks rows retains the keys of large commits, but not their spill files."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.system import wait_until
from tests.integration.slot_support import hold_injection_point


def count_spill_files(node):
    file_count = 0
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            target = os.readlink(path)
            file_count += "/spill/" in target and target.endswith("(deleted)")
    return file_count


@pytest.mark.parametrize("table", ["items", "jobs"])
def test_locking_cursor_retains_no_spill_file(start_cluster, table):
    [node] = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes
    node.execute("""CREATE TABLE items (id int PRIMARY KEY, body text);
                    CREATE TABLE jobs (id int PRIMARY KEY, body text);
                    INSERT INTO items SELECT generate_series(1, 5), 'old'""")
    changes = ["DELETE FROM items WHERE id = 2; INSERT INTO items VALUES (2, 'new')",
               "UPDATE items SET id = 13 WHERE id = 3; UPDATE items SET id = 3 WHERE id = 4",
               "UPDATE items SET id = 23 WHERE id = 13; INSERT INTO items VALUES (4, 'new')"]
    with node.connect(autocommit=False) as reader:
        reader.execute("DECLARE c CURSOR FOR TABLE items FOR UPDATE; FETCH 1 c")
        for change in changes:
            node.execute(f"INSERT INTO {table} SELECT generate_series(100, 3000), 'filler'")
            node.execute(f"DELETE FROM {table} WHERE id >= 100; {change}")
        wait_until(lambda: count_spill_files(node) == 0, "the release of the spill files")
        assert reader.execute("FETCH ALL c").fetchall() == [(23, "old"), (3, "old"), (5, "old")]


def test_commit_waits_only_for_a_backlog_of_compactions(start_cluster):
    max_backlog = 9  # One running compaction and a full queue.
    [node] = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes
    node.execute("CREATE TABLE items (id int PRIMARY KEY);"
                 "INSERT INTO items SELECT generate_series(0, 499)")
    move = "UPDATE items SET id = id + 1000"
    with node.connect() as reader, ThreadPoolExecutor() as pool:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        with hold_injection_point(node, "spill_before_compaction"):
            for _ in range(max_backlog):
                node.execute(move)
            assert count_spill_files(node) == max_backlog
            last_commit = pool.submit(node.execute, move)
            wait_until(lambda: node.fetch_value("SELECT min(id) / 1000 FROM items") > max_backlog)
            assert not last_commit.done()
        last_commit.result()
        wait_until(lambda: count_spill_files(node) == 0, "the release of the spill files")
