"""DROP and TRUNCATE remove a large table's files without reading them."""

import contextlib
import re
from pathlib import Path

import pytest

from harness.system import run_command, wait_until
from tests.integration.archive_support import read_metric

TABLE_SIZE = 100 << 20


@pytest.mark.parametrize("statement", ["DROP TABLE items", "TRUNCATE items"])
def test_space_returns_without_a_read_of_the_table(start_cluster, statement):
    [node] = start_cluster(1, {"memory_budget": "32MB"}).nodes

    def get_store_size():
        return int(run_command("du", "--summarize", "--bytes", node.directory / "store",
                               check=False).stdout.split()[0])

    def get_read_size():
        """Counts only compactions, because an analysis may be reading the table."""
        size = 0
        for thread in Path(f"/proc/{node.pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (thread / "comm").read_text().startswith("rocksdb"):
                    size += int(re.findall(r"rchar: (\d+)", (thread / "io").read_text())[0])
        return size

    node.execute("""CREATE TABLE items (id int PRIMARY KEY, count int, data text);
                    CREATE TABLE kept AS SELECT generate_series(1, 1000) AS id""")
    data = " || ".join(["md5(random()::text)"] * 32)
    for start in range(0, TABLE_SIZE >> 10, 1024):
        node.execute(f"""INSERT INTO items SELECT i, 0, {data}
                         FROM generate_series({start}, {start + 1023}) AS i;
                         UPDATE items SET count = 1 WHERE id IN ({start // 2}, {start // 3})""")
    node.execute("CHECKPOINT")
    wait_until(lambda: read_metric(node, "walshift_compaction_pending_bytes") == 0, "compactions")
    store_size, read_size = get_store_size(), get_read_size()
    node.execute(statement)
    wait_until(lambda: get_store_size() < store_size / 5, "the table's space")
    assert get_read_size() - read_size < store_size / 2
    node.kill()
    node.start()
    assert node.fetch_value("SELECT count(*) FROM kept") == 1000
