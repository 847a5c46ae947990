"""Scans that are long enough to be read ahead in parallel."""

import pytest

ROW_COUNT = 15_000
INSERT_ITEMS = """INSERT INTO items SELECT {key}, i, repeat(md5(i::text), 30)
    FROM generate_series(1, {row_count}) AS i"""


@pytest.mark.parametrize("key_type, key", [("bigint", "i::bigint * i"), ("text", "md5(i::text)")])
def test_cursor_returns_its_snapshot_while_the_table_is_rewritten(start_cluster, key_type, key):
    node = start_cluster(1, {"memory_budget": "512MB"}).nodes[0]
    with node.connect() as reader, node.connect() as writer:
        writer.execute(f"CREATE TABLE items (id {key_type} PRIMARY KEY, number int, note text)")
        writer.execute(INSERT_ITEMS.format(key=key, row_count=ROW_COUNT))
        with reader.transaction(), reader.cursor("items") as cursor:
            rows = cursor.execute("SELECT id, number FROM items ORDER BY id").fetchmany(4000)
            writer.execute("DELETE FROM items WHERE number % 3 = 0")
            writer.execute("UPDATE items SET number = -number")
            rows += cursor.fetchall()
        assert rows == sorted(rows)
        assert sorted(number for _, number in rows) == list(range(1, ROW_COUNT + 1))
        expected_rows = [(row_id, -number) for row_id, number in rows if number % 3 != 0]
        for direction, step in ("ASC", 1), ("DESC", -1):
            query = f"SELECT id, number FROM items ORDER BY id {direction} LIMIT %s"
            for limit in 5000, ROW_COUNT:
                assert reader.execute(query, [limit]).fetchall() == expected_rows[::step][:limit]
