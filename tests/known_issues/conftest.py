"""Fixtures that the tests of open bugs share."""

import contextlib
import sys
from pathlib import Path

import pytest

from tests.fault.testbed import ProcessFaults
from tests.known_issues.support import restore_primary

# relay_support imports the modules of its directory by their bare names.
sys.path.append(str(Path(__file__).parents[1] / "integration"))


@pytest.fixture
def stack(start_cluster):
    """Requests start_cluster only to unwind before the clusters stop."""
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def connect(stack):
    """connect(server, **options) returns a session that closes at the end of the test."""
    return lambda server, **options: stack.enter_context(
        contextlib.closing(server.connect(**options)))


@pytest.fixture
def preload_faults(walshift_binary, monkeypatch, tmp_path):
    """A context manager that yields the ProcessFaults of the processes started inside it."""
    @contextlib.contextmanager
    def set_environment():
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(walshift_binary.with_name("libfault_preload.so")))
            patch.setenv("WALSHIFT_FAULT_FILE", str(tmp_path / "faults"))
            yield ProcessFaults.create_file(tmp_path / "faults")

    return set_environment


@pytest.fixture
def restart_with_faults(preload_faults):
    """restart_with_faults(node) returns the node's ProcessFaults. A primary keeps its role."""
    def restart_node(node):
        was_primary = node.cluster.get_primary() is node
        with preload_faults() as faults:
            node.restart()
        if was_primary:
            restore_primary(node)
        return faults

    return restart_node
