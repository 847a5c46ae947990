"""The stream checker's verdict does not depend on the wall clock, and a failure keeps evidence."""

import json
import os
import re
import subprocess
import sys

import numpy as np
import pytest

from harness.checker import Violation
from harness.cluster import REPOSITORY
from harness.experiment import Experiment
from harness.system import wait_until
from harness.workload import ClientOptions
from tests.fault.testbed import ProcessFaults


def test_benchmark_passes_and_reports_a_step_of_the_wall_clock(walshift_binary, tmp_path):
    fault_path = tmp_path / "faults"
    fault_path.write_bytes(bytes(ProcessFaults()))
    # The nodes and clients inherit the library, so the step affects all of them and nothing else.
    environment = {**os.environ, "WALSHIFT_FAULT_FILE": fault_path, "TMPDIR": tmp_path,
                   "LD_PRELOAD": walshift_binary.with_name("libfault_preload.so")}
    with subprocess.Popen(
            [sys.executable, "-m", "bench", "--binary", walshift_binary, "--no-postgres",
             "--output-directory", tmp_path, "--targets=T1", "--parcels=2000", "--sessions=4",
             "--seconds=6", "--rate=500"], cwd=REPOSITORY, env=environment, text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as benchmark:
        wait_until(lambda: list(tmp_path.glob("walshift-clients-*/consumer1.0")), "a consumer")
        with fault_path.open("r+b") as file:
            file.write(bytes(ProcessFaults(clock_offset_seconds=1)))
        output = benchmark.communicate()[0]
    assert re.search("checked acknowledged commits: .*; wall clock steps: 1\n", output), output


def test_failed_check_keeps_the_requests_and_the_slot_intervals(start_cluster, tmp_path):
    cluster = start_cluster(1)
    with pytest.raises(Violation, match="no client sent these values while the slot existed"):
        with Experiment(cluster, 2000, ClientOptions(directory=tmp_path)) as experiment:
            consumer = experiment.attach_consumer(cluster.get_primary())
            entries = experiment.start_traffic(4, 1, 500).wait_for_exit()
            experiment.drain_consumers(consumer)
            consumer.stream.creation_interval = consumer.stream.end_interval
            experiment.check_results()
    [directory] = tmp_path.glob("walshift-clients-*")
    evidence = json.loads((directory / "evidence.json").read_text())
    assert "no client sent" in evidence["error"] and len(evidence["wall_offsets"]) == 1
    assert evidence["runs"][0]["seed"] == experiment.runs[0].seed
    assert evidence["streams"][0]["end_interval"] == list(consumer.stream.end_interval)
    assert len(np.load(directory / "requests.npy")) == len(entries)
