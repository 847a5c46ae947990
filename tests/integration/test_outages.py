"""The benchmark of faults that an operator causes."""

import sys

import numpy as np

from bench.drill.load import ATTEMPT, COMMITTED, UNKNOWN
from bench.outages import Outage, measure_outage
from harness.clock import read_clock
from harness.cluster import REPOSITORY
from harness.system import run_command


def test_outage_is_the_longest_time_without_a_commit():
    attempts = np.zeros(5, ATTEMPT)
    attempts[["scheduled_time", "end_time", "outcome", "is_disconnected"]] = [
        (1, 1, COMMITTED, False), (2, 2, UNKNOWN, True), (2, 4, COMMITTED, False),
        (3, 5, COMMITTED, False), (6, 6, COMMITTED, False)]
    assert measure_outage(attempts, 0, 7) == Outage(3, 4, 1, 1)
    assert measure_outage(attempts, 0, 20).gap_seconds == 14


def test_each_cluster_is_recorded_and_checked(walshift_binary, tmp_path, base_port):
    directory_option = f"--data-directory={tmp_path / 'fleet'}"
    output_option = f"--output-directory={tmp_path / 'output'}"

    def run_benchmark(command, *arguments):
        return run_command(sys.executable, "-m", "bench.outages", "--binary", walshift_binary,
                           command, directory_option, *arguments, cwd=REPOSITORY).stdout

    try:
        run_command(walshift_binary, "cluster", "up", directory_option, "--clusters=2", "--nodes=1",
                    "--base-port", base_port)
        run_benchmark("prepare", "--parcels=2000")
        fault_time = int(read_clock())
        run_benchmark("clients", output_option, "--parcels=2000", "--sessions=2", "--rate=100",
                      f"--end-time={fault_time + 4}")
        output = run_benchmark("report", output_option, f"--fault-times={fault_time}",
                               "--max-gap-seconds=60")
        assert "cluster1: no violation" in output and "cluster2: no violation" in output
    finally:
        run_command(walshift_binary, "cluster", "down", directory_option)
