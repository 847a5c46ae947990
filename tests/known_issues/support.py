"""Helpers for the tests of open bugs. Each test asserts the correct behavior."""

import os
import shutil
import subprocess
import threading
from pathlib import Path

import pytest

from harness.cluster import ABORT_PATTERN
from harness.server import parse_lsn
from harness.system import is_process_running, wait_until

MIB = 1 << 20
FIRST_LSN = 16 * MIB
HUNG_DELAY_MS = 10**9
# Writes more than one WAL segment.
CREATE_FILLER = "CREATE TABLE filler AS SELECT repeat('x', 1000000) FROM generate_series(1, 20)"
# A user namespace gives other users the privileges for the remaining namespaces.
EMIT_FILLER = "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000))"
UNSHARE = ["unshare", *(["--map-root-user"] if os.geteuid() else [])]


def mark_open_bug(name, is_race=False):
    """Expects an AssertionError from journal/bug-NAME.md. With `is_race`, the test may pass."""
    return pytest.mark.xfail(reason=f"journal/bug-{name}.md", raises=AssertionError,
                             strict=not is_race)


def list_open_bugs(cases):
    """Returns pytest parameters for `cases`, whose keys are "NAME" or "NAME/VARIANT"."""
    return [pytest.param(*case, id=key, marks=mark_open_bug(key.partition("/")[0]))
            for key, case in cases.items()]


def check_result(actual, expected, known_failure):
    """Asserts `expected`. A result other than that and `known_failure` is no expected failure."""
    if actual not in (expected, known_failure):
        pytest.fail(f"got {actual!r}, which is neither {expected!r} nor {known_failure!r}")
    assert actual == expected, f"got {actual!r}, expected {expected!r}"


def poll_condition(condition, timeout):
    """Like wait_until, but returns None after `timeout`, for use in an assertion."""
    try:
        return wait_until(condition, timeout=timeout)
    except TimeoutError:
        return None


def poll_response(connection, timeout):
    """Returns whether the response to a sent query has begun to arrive within `timeout`."""
    def has_response():
        connection.pgconn.consume_input()
        return not connection.pgconn.is_busy()

    return poll_condition(has_response, timeout)


def write_filler(node, size_mb):
    with node.connect() as session:
        for _ in range(size_mb):
            session.execute(EMIT_FILLER)


def restore_primary(node):
    node.cluster.wait_for_recovery()
    if node.cluster.get_primary() is not node:
        node.cluster.switch_primary(node)


def try_remove_first_segment(node):
    """Takes a checkpoint, and returns whether the cluster's first WAL segment is gone."""
    node.execute("CHECKPOINT")
    return parse_lsn(node.get_status()["oldest_lsn"]) > FIRST_LSN


def launch_node(node, *wrapper):
    """Starts `node` through the command `wrapper`, without waiting for it."""
    with node.log_path.open("a") as log:
        process = subprocess.Popen([*map(str, wrapper), node.cluster.binary, "serve", "--config",
                                    node.directory.with_suffix(".toml")], stderr=log)
    threading.Thread(target=process.wait, daemon=True).start()
    node.pid = process.pid


def launch_on_small_disk(node, size_mib):
    script = (f'cd "$0" && mount -t tmpfs -o size={size_mib}m,mode=700 tmpfs "$0"'
              ' && cp -a . "$0" && exec "$@"')
    launch_node(node, *UNSHARE, "--mount", "sh", "-c", script, node.directory)
    return Path(f"/proc/{node.pid}/root{node.directory}")


def restart_on_small_disk(node, size_mib):
    """Moves `node` to a tmpfs that ends with its process. Returns its directory there."""
    was_primary = node.cluster.get_primary() is node
    node.stop()
    directory = launch_on_small_disk(node, size_mib)
    node.cluster.wait_for_recovery()
    if was_primary:
        restore_primary(node)
    return directory


def fill_disk(directory, remaining_mib=0):
    """Allocates all but `remaining_mib` of the tmpfs from restart_on_small_disk.

    WAL that the node removes in reaction stays free, as it would after a faster allocation.
    """
    with (directory / "filler").open("ab") as file:
        max_size = os.fstat(file.fileno()).st_size + shutil.disk_usage(directory).free + MIB
        while free_size := min(shutil.disk_usage(directory).free,
                               max_size - (size := os.fstat(file.fileno()).st_size)):
            try:
                os.posix_fallocate(file.fileno(), size, free_size)
            except OSError:  # The node has taken some of it.
                continue
        file.truncate(os.fstat(file.fileno()).st_size - remaining_mib * MIB)


def capture_abort(node, timeout):
    """Returns whether `node` exits within `timeout`. That exit then fails no fixture."""
    if not poll_condition(lambda: not is_process_running(node.pid), timeout):
        return False
    node.wait_for_exit()
    node.log_path.write_text(ABORT_PATTERN.sub("", node.read_log()))
    return True
