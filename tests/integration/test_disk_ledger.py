"""What yields when a node's disk space runs short."""

import contextlib
import errno
import json
import os
import re
import shutil
import subprocess
import threading
from datetime import datetime

import psycopg
import pytest
from relay_support import LinkProxy

from harness.system import wait_until
from tests.integration.archive_support import read_metric
from tests.integration.slot_support import (DROP_SLOT, SUCCESS, capture_sql_state, create_slot,
                                            get_slot_column, hold_injection_point)
from tests.integration.test_degraded_operations import write_wal
from tests.integration.test_exhausted_resources import list_problems, start_with_small_standby
from tests.integration.test_exhausted_resources import write_wal as update_notes
from tests.known_issues.support import (EMIT_FILLER, MIB, check_result, fill_disk, poll_condition,
                                        poll_response, restart_on_small_disk, write_filler)


@pytest.fixture
def stack(start_cluster):
    """Requests start_cluster only to unwind before the clusters stop."""
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def connect(stack):
    return lambda server: stack.enter_context(contextlib.closing(server.connect()))


def find_log_time(node, text):
    """Returns the node's time of the first line with `text`, which no client's delay affects."""
    line = next(line for line in node.read_log().splitlines() if text in line)
    return datetime.fromisoformat(line.split()[0])


def test_current_standby_waits_for_a_slow_checkpoint(start_cluster):
    primary, standby = start_with_small_standby(start_cluster)
    with hold_injection_point(standby, "checkpoint_before_save"):
        update_notes(primary, 120)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: list_problems(standby), "a full disk", 2)
        is_full = "disk_full" in list_problems(standby)
    check_result(is_full, False, known_failure=True)


def test_refused_transactions_invalidate_no_slot(start_cluster):
    cluster = start_cluster(3)
    primary = cluster.get_primary()
    directory = restart_on_small_disk(cluster.get_standbys()[-1], 400)  # The reserve is 40 MiB.
    space = os.statvfs(directory)
    with (directory / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, space.f_bavail * space.f_frsize - 58 * MIB)
    primary.execute("CREATE TABLE notes (body text)")
    create_slot(primary, "orders")
    for _ in range(2):
        sql_state = capture_sql_state(
            primary, "INSERT INTO notes SELECT repeat('x', 100000) FROM generate_series(1, 200)")
        if sql_state != "53100":
            pytest.skip("the standby's free space had not reached the primary")
    # The slot then retains the 32 MiB from which a lack of space invalidates it.
    primary.execute("INSERT INTO notes VALUES (repeat('x', 3000000))")
    reason = poll_condition(lambda: get_slot_column(primary, "orders", "invalidation_reason"), 3)
    check_result(reason, None, known_failure="wal_removed")


def test_large_transaction_can_use_the_space_above_the_reserve(start_cluster):
    [node] = start_cluster(1, {"transaction_spill_threshold": "1MB"}).nodes
    directory = restart_on_small_disk(node, 400)  # The reserve is 40 MiB.
    fill_disk(directory, 58)
    wait_until(lambda: capture_sql_state(node, "CREATE TABLE notes (body text)") == SUCCESS)
    sql_state = capture_sql_state(
        node, "INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 2000)")
    check_result(sql_state, SUCCESS, known_failure="53100")


def test_local_slot_is_dropped_on_a_full_disk(node):
    directory = restart_on_small_disk(node, 64)
    create_slot(node, "orders", "local")
    fill_disk(directory)  # Trigger.
    try:
        node.execute(DROP_SLOT, ["orders"])
    except psycopg.Error as error:  # The driver omits the SQLSTATE of a fatal error.
        assert "is unknown" not in str(error)
        raise


def test_exceeded_quota_invalidates_an_abandoned_slot(node, restart_with_faults, connect):
    def is_slot_lost():
        row = observer.execute("SELECT wal_status FROM pg_replication_slots").fetchone()
        return row == ("lost",)

    faults = restart_with_faults(node)
    create_slot(node, "orders", "local")
    write_filler(node, 40)
    writer, observer = connect(node), connect(node)
    with faults.fail_calls("write_errno", errno.EDQUOT, ".wal"):
        writer.pgconn.send_query(EMIT_FILLER.encode())
        wait_until(lambda: faults.failure_count, "a failed write")
        wait_until(is_slot_lost, "the invalidation", 20)
    poll_response(writer, 60)
    assert is_slot_lost()
    delay = find_log_time(node, "was invalidated") - find_log_time(node, "retrying until there is")
    assert delay.total_seconds() < 1


def test_stopped_backup_releases_its_wal_on_a_full_disk(node, stack, tmp_path):
    def try_write():
        capture_sql_state(node, "CHECKPOINT")
        return capture_sql_state(node, "INSERT INTO notes VALUES ('')") != "53100"

    directory = restart_on_small_disk(node, 256)  # Writes need 6.4 MiB of free space.
    create_slot(node, "orders")  # The backup includes the slot's WAL.
    write_wal(node, 60)
    is_resumed = threading.Event()
    stack.callback(is_resumed.set)
    proxy = stack.enter_context(contextlib.closing(LinkProxy(node)))
    proxy.receive_buffer_size = 256 << 10  # Otherwise the backup could release a whole segment.
    proxy.before_output = lambda: len(proxy.node_output) < 2 * MIB or is_resumed.wait()  # Trigger.
    backup = stack.enter_context(subprocess.Popen(
        [node.cluster.binary, "backup", "create", "--output-directory", tmp_path / "backup",
         "--dsn", f"{node.dsn} port={proxy.address.partition(':')[2]}"],
        env={**os.environ, "PGPASSWORD": node.password}))
    stack.callback(backup.kill)
    wait_until(lambda: len(proxy.node_output) >= 2 * MIB, "the backup's WAL")
    node.execute(DROP_SLOT, ["orders"])
    write_wal(node, 15)  # The backup fills the socket buffers meanwhile.
    fill_disk(directory, 4)
    poll_condition(lambda: not try_write(), 2)
    wait_until(try_write, "the release of the backup's WAL", 20)  # Before the backup's timeout.
    [delay_ms] = re.findall(r"short for (\d+) ms; 1 backups or seeds lose", node.read_log())
    assert 1500 <= int(delay_ms) < 3000


def test_bulk_write_waits_for_a_checkpoint_and_short_ones_do_not(node, connect):
    def is_writer_waiting():
        if poll_response(writer, 0.2):
            while writer.pgconn.get_result():
                pass
            writer.pgconn.send_query(b"UPDATE notes SET body = repeat(md5(random()::text), 100000)")
        return read_metric(node, "walshift_disk_wait_seconds_total") > 0

    directory = restart_on_small_disk(node, 200)
    node.execute("CREATE TABLE orders (id int); CREATE TABLE notes AS SELECT '' AS body")
    writer = connect(node)
    with hold_injection_point(node, "checkpoint_before_save"):
        writer.pgconn.send_query(b"SELECT 1")
        wait_until(is_writer_waiting, "the wait for disk space", 60)
        node.execute("INSERT INTO orders VALUES (1)")
        status = json.loads(node.fetch_text("/status"))
        assert not status["problems"]
        assert status["disk"]["capacity_bytes"] == 200 * MIB
        assert status["disk"]["wal_bytes"] > 100 * MIB
    assert poll_response(writer, 60)
    assert writer.pgconn.get_result().command_status == b"UPDATE 1"
    wait_until(lambda: os.statvfs(directory).f_bavail * 4096 > 100 * MIB, "the removal of WAL")


def is_slot_invalidated(node, name):
    return get_slot_column(node, name, "invalidation_reason") is not None


@pytest.mark.parametrize("role", ["primary", "standby", "standby_with_backlog"])
def test_refused_write_on_a_disk_with_space_invalidates_no_slot(start_cluster, restart_with_faults,
                                                                role):
    cluster = start_cluster(3)
    node = cluster.get_standbys()[0]
    faults = restart_with_faults(node)
    if role == "primary":
        cluster.switch_primary(node)
    primary = cluster.get_primary()
    create_slot(primary, "orders")
    write_filler(primary, 60)
    cluster.wait_for_replay()
    with faults.fail_calls("write_errno", errno.ENOSPC, ".wal"):
        with contextlib.suppress(psycopg.Error):  # A primary transfers its leadership.
            write_filler(primary, 20 if role == "standby_with_backlog" else 1)
        failure_count = faults.failure_count
        wait_until(lambda: faults.failure_count >= failure_count + 4, "retries of the write")
        assert "slot_wal_discarded" not in os.listdir(node.directory)
    cluster.wait_for_recovery()
    node.execute("CHECKPOINT")  # Applies the invalidations that the node has requested.
    assert not is_slot_invalidated(node, "orders")


@pytest.mark.parametrize("retained_mb", [1, 60])  # A shortage invalidates a slot from 32 MiB on.
def test_reseed_in_the_reserve_invalidates_no_slot_and_refuses_nothing(start_cluster, retained_mb):
    cluster = start_cluster(3)
    primary, (source, standby) = cluster.get_primary(), cluster.get_standbys()
    directory = restart_on_small_disk(standby, 400)  # The reserve is 40 MiB.
    primary.execute("CREATE TABLE notes (body text)")
    create_slot(primary, "orders")
    write_filler(primary, retained_mb)
    cluster.wait_for_replay()
    with hold_injection_point(source, "seed_before_wal") as wait_for_hits:
        max(directory.glob("store/MANIFEST-*")).unlink()
        wait_for_hits()
        with (directory / "filler").open("wb") as file:  # Stands for the rest of a larger seed.
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - 20 * MIB)
        assert not poll_condition(lambda: is_slot_invalidated(primary, "orders"), 1)
        primary.execute("INSERT INTO notes SELECT repeat('x', 100000) FROM generate_series(1, 200)")
        (directory / "filler").unlink()
    wait_until(lambda: "installed the seed" in standby.read_log(), "the reseed")
    cluster.wait_for_recovery()
    cluster.wait_for_replay()
    standby.execute("CHECKPOINT")
    assert standby.fetch_value("SELECT count(*) FROM notes") == 200
    assert not is_slot_invalidated(standby, "orders")
