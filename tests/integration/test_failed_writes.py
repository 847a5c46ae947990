"""A write or sync that fails for lack of space loses no commit, and leaves no record behind."""

import contextlib
import errno
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.system import wait_until


@pytest.mark.parametrize("errno_name, path_substring", [
    ("sync_errno", ".sst"), ("sync_errno", "MANIFEST"), ("written_errno", ".sst"),
    ("written_errno", "MANIFEST"), ("written_errno", "/control"), ("written_errno", ".wal"),
    ("write_errno", "/synced")])
def test_checkpoint_is_durable_after_one_failure(node, restart_with_faults, errno_name,
                                                 path_substring):
    def try_statement(statement):
        with contextlib.suppress(psycopg.errors.DiskFull):
            node.execute(statement)
            return True

    def write_checkpoint():
        for statement in ("INSERT INTO items SELECT md5(random()::text) "
                          "FROM generate_series(1, 10000)", "CHECKPOINT"):
            wait_until(lambda: try_statement(statement), statement)

    faults = restart_with_faults(node)
    node.execute("CREATE TABLE items (label text)")
    write_checkpoint()
    with faults.fail_calls(errno_name, errno.ENOSPC, path_substring, max_failure_count=1):
        write_checkpoint()
        assert faults.failure_count == 1
    write_checkpoint()
    node.kill()
    node.start()
    assert node.fetch_value("SELECT count(*) FROM items") == 30000


def test_records_of_a_failed_write_do_not_return_in_the_next_term(start_cluster,
                                                                  restart_with_faults):
    cluster = start_cluster(3)
    *others, node = cluster.nodes
    faults = restart_with_faults(node)
    cluster.switch_primary(node)
    node.execute("CREATE TABLE items (label text PRIMARY KEY)")
    [segment_path] = node.directory.glob("wal/*.wal")
    old_history = (node.directory / "wal/terms").read_bytes()
    with contextlib.closing(node.connect()) as session:
        session.execute("BEGIN; INSERT INTO items VALUES ('never committed')")
        with faults.fail_calls("written_errno", errno.ENOSPC, ".wal"):
            cluster.kill(others)
            session.pgconn.send_query(b"COMMIT")
            wait_until(lambda: b"never committed" in segment_path.read_bytes(), "the failed write")
            node.pause()
            faults.write_errno = errno.ENOSPC
            with ThreadPoolExecutor() as executor:  # Neither is ready without the other.
                list(executor.map(cluster.start, others))
            cluster.get_primary().execute("INSERT INTO items VALUES (repeat('c', 200))")
            node.resume()
            wait_until(lambda: (node.directory / "wal/terms").read_bytes() != old_history,
                       "the new term's history")
            node.kill()
    node.start()
    cluster.wait_for_replay()
    for member in cluster.nodes:
        assert member.execute("SELECT label FROM items") == [("c" * 200,)]
    cluster.verify_wal()


@pytest.mark.parametrize("has_other_user", [False, True])
def test_large_transaction_commits_after_a_failed_sync_of_the_spill_index(
        start_cluster, restart_with_faults, has_other_user):
    node = start_cluster(1, {"memory_budget": "64MB"}).nodes[0]
    faults = restart_with_faults(node)
    node.execute("CREATE TABLE items (id text PRIMARY KEY)")
    load = "INSERT INTO items SELECT repeat(md5(random()::text), 8) FROM generate_series(1, {})"
    with contextlib.closing(node.connect()) as other:
        if has_other_user:
            other.execute("BEGIN;" + load.format(10_000))
        with (faults.fail_calls("sync_errno", errno.EIO, "/spill/"),
              pytest.raises(psycopg.errors.IoError)):
            with node.connect() as session:
                session.execute("BEGIN")
                while True:
                    session.execute(load.format(10_000))
        node.execute(load.format(10_000))
    assert node.fetch_value("SELECT count(*) FROM items") == 10_000
