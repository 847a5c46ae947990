"""DROP and TRUNCATE remove a large table's files without reading them."""

import re
from pathlib import Path

import pytest

from harness.system import run_command, wait_until

TABLE_SIZE = 100 << 20


@pytest.mark.parametrize("statement", ["DROP TABLE items", "TRUNCATE items"])
def test_space_returns_without_a_read_of_the_table(start_cluster, statement):
    [node] = start_cluster(1, {"memory_budget": "32MB"}).nodes

    def get_store_size():
        return int(run_command("du", "--summarize", "--bytes", node.directory / "store",
                               check=False).stdout.split()[0])

    def get_read_size():
        return int(re.findall(r"rchar: (\d+)", Path(f"/proc/{node.pid}/io").read_text())[0])

    node.execute("""CREATE TABLE items (id int PRIMARY KEY, count int, data text);
                    CREATE TABLE kept AS SELECT generate_series(1, 1000) AS id""")
    data = " || ".join(["md5(random()::text)"] * 32)
    for start in range(0, TABLE_SIZE >> 10, 1024):
        node.execute(f"""INSERT INTO items SELECT i, 0, {data}
                         FROM generate_series({start}, {start + 1023}) AS i;
                         UPDATE items SET count = 1 WHERE id IN ({start // 2}, {start // 3})""")
    node.execute("CHECKPOINT")
    store_size, read_size = get_store_size(), get_read_size()
    node.execute(statement)
    wait_until(lambda: get_store_size() < store_size / 5, "the table's space")
    assert get_read_size() - read_size < store_size * 2 / 3
    node.kill()
    node.start()
    assert node.fetch_value("SELECT count(*) FROM kept") == 1000
