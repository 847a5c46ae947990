"""Fixtures that inject faults into single processes through tests/fault/preload.cc."""

import os

import pytest

from tests.fault.testbed import ProcessFaults


@pytest.fixture
def process_faults(tmp_path):
    return ProcessFaults.create_file(tmp_path / "faults")


@pytest.fixture
def fault_environment(process_faults, walshift_binary, tmp_path):
    """The environment of a process that is subject to process_faults."""
    return {**os.environ, "LD_PRELOAD": str(walshift_binary.with_name("libfault_preload.so")),
            "WALSHIFT_FAULT_FILE": str(tmp_path / "faults")}


@pytest.fixture
def restart_with_faults(monkeypatch, process_faults, fault_environment):
    """restart_with_faults(node) returns the ProcessFaults of the node's new process."""
    def restart_node(node):
        with monkeypatch.context() as patch:
            for name in "LD_PRELOAD", "WALSHIFT_FAULT_FILE":
                patch.setenv(name, fault_environment[name])
            node.restart()
        return process_faults

    return restart_node
