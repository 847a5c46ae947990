"""Temporary files are verified when they are read back."""

import contextlib
from pathlib import Path

import psycopg
import pytest
from node_support import flip_bit

ROWS = "SELECT n, repeat('x', 1000) || n AS body FROM generate_series(1, {}) n"


def damage_spill_files(node):
    """Changes the last value in each temporary file of `node`. The files have no name."""
    paths = []
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if path.readlink().match("spill/* (deleted)"):
                paths.append(path)
    assert paths
    for path in paths:
        flip_bit(path, path.read_bytes().rindex(b"x" * 100))


def test_damaged_writes_are_not_committed(start_cluster):
    node = start_cluster(1, {"transaction_spill_threshold": "64kB"}).nodes[0]
    node.execute("CREATE TABLE items (id int PRIMARY KEY, body text)")
    with node.connect() as session:
        session.execute(f"BEGIN; INSERT INTO items {ROWS.format(1000)}")
        damage_spill_files(node)
        with pytest.raises(psycopg.errors.DataCorrupted):
            session.execute("COMMIT")
    assert node.fetch_value("SELECT count(*) FROM items") == 0


def test_damaged_sort_run_is_not_returned(start_cluster):
    node = start_cluster(1, {"memory_budget": "256MB"}).nodes[0]
    with node.connect() as session:
        session.execute(f"BEGIN; DECLARE sorted CURSOR FOR {ROWS.format(50000)} ORDER BY -n")
        session.execute("FETCH sorted")
        damage_spill_files(node)
        with pytest.raises(psycopg.errors.DataCorrupted):
            session.execute("MOVE ALL sorted")
