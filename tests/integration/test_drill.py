"""The load generator, and the drills' checks and verdicts."""

import re
import subprocess
import sys
from collections import Counter

import numpy as np
import pytest

from bench.drill.faults import FAULTS, Event
from bench.drill.load import ATTEMPT, COMMITTED, FAILED, UNKNOWN, PoolOptions, start_load
from bench.drill.recording import Recording, check_recording, read_recordings, write_recording
from bench.drill.summary import Observation, find_misses, observe_events
from harness.checker import Violation
from harness.checker.arrays import has_script
from harness.checker.deliveries import DELIVERY, join_connections
from harness.cluster import REPOSITORY
from harness.program import MISSED_TARGET_STATUS
from harness.system import run_command, wait_until
from harness.workload import ORDER, SCAN, load_schema

SESSION_COUNT = 8
PARCEL_COUNT = 2000


def run_drills(binary, output_directory, *arguments):
    """Returns the disconnects and unknown outcomes by fault. A slow machine may miss a target."""
    result = run_command(
        sys.executable, "-m", "bench.drill", "--binary", binary, "run", "--rate=300",
        f"--parcels={PARCEL_COUNT}", f"--sessions={SESSION_COUNT}", "--interval=1",
        "--response-timeout=60", "--output-directory", output_directory, *arguments,
        cwd=REPOSITORY, check=False)
    expected_status = MISSED_TARGET_STATUS if "TARGET MISSED" in result.stderr else 0
    assert result.returncode == expected_status, result.stderr
    assert "No violation" in result.stdout
    rows = re.findall(r"^(\w+) +[\d.]+ +[\d,]+ +\d+ +(\d+) +(\d+) ", result.stdout, re.MULTILINE)
    return {name: (int(disconnects), int(unknown)) for name, disconnects, unknown in rows}


def test_sessions_survive_every_fault_through_a_gateway(walshift_binary, tmp_path):
    assert run_drills(walshift_binary, tmp_path) == dict.fromkeys(FAULTS, (0, 0))
    assert (tmp_path / "drill.svg").stat().st_size > 0


def test_direct_sessions_reconnect_after_a_kill(walshift_binary, tmp_path):
    disconnect_count, _ = run_drills(walshift_binary, tmp_path, "--direct", "--faults=kill")["kill"]
    assert disconnect_count == SESSION_COUNT


def test_load_generator_reports_a_failed_login(walshift_binary, shared_node, tmp_path):
    result = run_command(walshift_binary.with_name("load_generator"), "--sessions=1", "--dsn",
                         f"{shared_node.dsn} password=wrong", "--history-file", tmp_path / "file",
                         stdin=subprocess.DEVNULL, check=False)
    assert result.returncode == 1
    assert "password authentication failed" in result.stderr


@pytest.fixture(scope="module")
def recorded_cluster(start_shared_cluster, tmp_path_factory):
    cluster = start_shared_cluster(1)
    [node] = cluster.nodes
    load_schema(node, PARCEL_COUNT)
    with start_load(cluster.binary, node, PoolOptions(PARCEL_COUNT, SESSION_COUNT, 1000),
                    tmp_path_factory.mktemp("load")) as load:
        wait_until(lambda: node.fetch_value("SELECT count(*) FROM orders") >= 100)
        return cluster, load.finish_attempts()


def test_recordings_of_several_machines_are_checked_together(recorded_cluster, tmp_path):
    cluster, attempts = recorded_cluster
    for index in range(2):
        (tmp_path / str(index)).mkdir()
        write_recording(Recording(attempts[index::2]), tmp_path / str(index))
    assert f"commits: {len(attempts):,};" in check_recording(read_recordings(tmp_path), cluster, 0)


@pytest.mark.parametrize("script, field, value, message", [
    (ORDER, "outcome", FAILED, "a stored order was not sent"),
    (ORDER, "value", 0, "an acknowledged order is lost"),
    (ORDER, "order_id", 1 << 40, "not stored under the order_id"),
    (SCAN, "outcome", FAILED, "a counter of parcels differs"),
])
def test_checker_finds_a_wrong_response(recorded_cluster, script, field, value, message,
                                        monkeypatch, tmp_path):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    cluster, attempts = recorded_cluster
    attempts = attempts.copy()
    attempts[field][has_script(attempts, script).argmax()] = value
    with pytest.raises(Violation, match=message):
        check_recording(Recording(attempts), cluster, 0)


def test_resumed_stream_may_repeat_only_what_it_delivered():
    def join_lsns(*connections):
        arrays = [np.zeros(len(lsns), DELIVERY) for lsns in connections]
        for array, lsns in zip(arrays, connections):
            array["end_lsn"] = lsns
        return join_connections(arrays)["end_lsn"].tolist()

    assert join_lsns([], [10, 20, 30], [20], [], [30, 40]) == [10, 20, 30, 40]
    for repeated in [10, 30, 40], [15, 20, 30], [40, 30]:
        with pytest.raises(Violation, match="differs from its first delivery"):
            join_lsns([10, 20, 30], repeated)


def test_latency_counts_from_the_scheduled_start_across_retries():
    attempts = np.zeros(3, ATTEMPT)
    attempts[["scheduled_time", "start_time", "end_time", "outcome", "is_disconnected"]] = [
        (1, 1, 1.125, COMMITTED, False), (1.5, 1.75, 2.25, UNKNOWN, True),
        (1.5, 2.25, 2.5, COMMITTED, False)]
    events = [Event("control", 0, 0), Event("kill", 2, 3)]
    observations = list(observe_events(attempts, events))
    assert observations == [Observation(events[0], 1, Counter(), 0, 0, [125] * 3),
                            Observation(events[1], 1, Counter(none=1), 1, 1, [1000] * 3)]
    assert list(find_misses(observations, has_gateway=True)) == [
        "drill 2 (kill): disconnects: 1, expected at most 0",
        "drill 2 (kill): unknown outcomes: 1, expected at most 0",
        "drill 2 (kill): maximum latency in ms: 1000, expected at most 500"]
    assert not list(find_misses(observations, has_gateway=False))
