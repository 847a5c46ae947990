"""The demonstration, the acceptance run and the benchmark, at small sizes."""

import json
import os
import re
import signal
import subprocess
import sys

import pytest

from harness.cluster import REPOSITORY
from harness.program import MISSED_TARGET_STATUS
from harness.system import PORT_BLOCK_SIZE, is_process_running, reserve_ports, run_command


@pytest.fixture
def run_module(walshift_binary):
    return lambda module, *arguments, **options: run_command(
        sys.executable, "-m", module, "--binary", walshift_binary, "--parcels=2000", *arguments,
        cwd=REPOSITORY, **options)


def test_demo_shows_smaller_wal_in_lean_mode(run_module):
    output = run_module("bench.demo", "--seconds=3").stdout
    phases = re.findall(r"^[a-z ]+ (replica|logical) +[\d,]+ +(\d+) ", output, re.MULTILINE)
    assert [level for level, _ in phases] == ["replica", "logical", "logical", "replica"]
    sizes = [int(size) for _, size in phases]
    assert max(sizes[0], sizes[3]) < min(sizes[1], sizes[2])
    assert "The stream matched the tables" in output


def test_interrupted_demo_leaves_no_process_or_file(walshift_binary, tmp_path):
    with subprocess.Popen([sys.executable, "-m", "bench.demo", "--binary", walshift_binary,
                           "--parcels=2000"], cwd=REPOSITORY, stdout=subprocess.PIPE, text=True,
                          env={**os.environ, "TMPDIR": str(tmp_path)}) as demo:
        assert any("Running order traffic" in line for line in demo.stdout)
        [cluster_directory] = tmp_path.glob("*/cluster1")
        status = json.loads(run_command(walshift_binary, "cluster", "status", "--json",
                                        "--data-directory", cluster_directory.parent).stdout)
        pids = [node["pid"] for node in status["clusters"][0]["nodes"]]
        demo.send_signal(signal.SIGINT)
        demo.communicate()
    assert demo.returncode == 128 + signal.SIGINT
    assert [is_process_running(pid) for pid in pids] == [False] * 4
    assert not list(tmp_path.iterdir())


def test_acceptance_run_passes(run_module):
    result = run_module("bench.acceptance", "--sessions=32", "--seconds=8", "--switches=4",
                        "--rate=1000")
    assert "PASSED" in result.stdout


def test_benchmark_compares_with_postgres(run_module, postgres_binary_directory):
    result = run_module("bench", "--targets=T2", "--seconds=3", "--sessions=8",
                        "--pooled-sessions=8", "--postgres-binary-directory",
                        postgres_binary_directory, check=False)
    expected_status = MISSED_TARGET_STATUS if "MISSED" in result.stdout else 0
    assert result.returncode == expected_status, result.stderr
    summary = re.search(r"^T2 peak mix: commits/s(.*)", result.stdout, re.MULTILINE)[1]
    walshift_rate, postgres_rate, ratio = map(float, summary.replace(",", "").split())
    assert ratio == pytest.approx(walshift_rate / postgres_rate, rel=0.02)


@pytest.mark.parametrize("argument, message", [
    ("--seconds=0", "expected an integer >= 1"),
    ("--targets=T0", "invalid choice"),
    ("--postgres-binary-directory=/nonexistent", "/nonexistent/postgres"),
])
def test_benchmark_rejects_invalid_option(run_module, argument, message):
    result = run_module("bench", argument, check=False)
    assert result.returncode != 0
    assert message in result.stderr
    assert "Traceback" not in result.stderr


def test_port_blocks_are_outside_the_ephemeral_range(monkeypatch, tmp_path):
    range_path = tmp_path / "ip_local_port_range"
    monkeypatch.setattr("harness.system.EPHEMERAL_RANGE_PATH", range_path)
    range_path.write_text("14000\t62000\n")
    for _ in range(20):
        with reserve_ports() as port:
            assert port + PORT_BLOCK_SIZE - 2 < 14000 or port - 1 > 62000
    range_path.write_text("1024\t65535\n")
    with pytest.raises(OSError, match="1024-65535"), reserve_ports():
        pass
