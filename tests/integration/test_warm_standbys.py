"""Standbys keep the primary's working set in their caches."""

import contextlib
import json
import os
import re
from pathlib import Path

import pytest

from harness.system import wait_until
from tests.integration.archive_support import read_metric

ROW_COUNT = 60_000
HOT_IDS = range(50, ROW_COUNT, 400)
COLD_IDS = range(250, ROW_COUNT, 400)
PAGE_SIZE = 4096


def count_read_pages(node):
    text = Path(f"/proc/{node.pid}/io").read_text()
    return int(re.search(r"^read_bytes: (\d+)", text, re.MULTILINE)[1]) // PAGE_SIZE


def evict_table_files(node):
    for path in node.directory.rglob("*.sst"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def access_rows(node, row_ids):
    """Per id, updates one row, and reads one by its primary key and one through an index."""
    with node.connect() as connection:
        for row_id in row_ids:
            connection.execute("UPDATE items SET count = count + 1 WHERE id = %s", [row_id])
            for column, value in ("id", row_id + 50), ("code", row_id + 100):
                query = f"SELECT id, length(note) FROM items WHERE {column} = %s"
                assert connection.execute(query, [value]).fetchall() == [(value, 128)]


def measure_page_reads(node, row_ids):
    evict_table_files(node)
    initial_count = count_read_pages(node)
    access_rows(node, row_ids)
    return count_read_pages(node) - initial_count


def check_warmth(node):
    hot_read_count = measure_page_reads(node, HOT_IDS)
    cold_read_count = measure_page_reads(node, COLD_IDS)
    if cold_read_count == 0:
        pytest.skip("the temporary directory is not on a block device")
    assert hot_read_count < cold_read_count / 10


@pytest.fixture
def loaded_cluster(start_cluster, monkeypatch):
    # An analysis by any primary would cache cold rows, or add to the measured page reads.
    monkeypatch.setenv("WALSHIFT_HELD_POINT", "statistics_before_analysis")
    cluster = start_cluster(3)
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE items (id int PRIMARY KEY, code int, count int, note text)")
    primary.execute("CREATE INDEX ON items (code)")
    note = " || ".join(f"md5((i + {part}000000)::text)" for part in range(1, 5))
    for first_id in range(0, ROW_COUNT, 2000):
        primary.execute(f"INSERT INTO items SELECT i, i, 0, {note} "
                        f"FROM generate_series({first_id}, {first_id + 1999}) AS i")
    cluster.wait_for_replay()
    for node in cluster.nodes:
        node.execute("CHECKPOINT")
    access_rows(primary, HOT_IDS)
    return cluster


def test_every_standby_is_warm_after_a_switchover(loaded_cluster):
    for node in loaded_cluster.get_standbys():
        loaded_cluster.switch_primary(node)
        assert measure_page_reads(node, HOT_IDS) < len(HOT_IDS) / 3
    check_warmth(node)
    assert node.fetch_value("SELECT count FROM items WHERE id = %s", [HOT_IDS[0]]) == 4


def test_switchover_waits_for_a_restarted_standby(loaded_cluster):
    node = loaded_cluster.get_standbys()[0]
    node.stop()
    evict_table_files(node)
    node.start()
    loaded_cluster.switch_primary(node)
    check_warmth(node)


def test_standby_is_warm_after_a_failover(loaded_cluster):
    primary = loaded_cluster.get_primary()
    for node in loaded_cluster.get_standbys():
        node.restart()
        loaded_cluster.wait_for_recovery()
        wait_until(lambda: not json.loads(node.fetch_text("/status"))["is_warming"]
                   and read_metric(node, "walshift_warming_entries_total") >= 4 * len(HOT_IDS))
    primary.kill()
    check_warmth(loaded_cluster.get_primary())
