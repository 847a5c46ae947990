"""The soak's criterion for flat resource usage, on synthetic series and on a leaking process."""

import contextlib
import random
import subprocess
import sys

import pytest

from harness.checker import Violation
from tests.fault.soak_resources import IDLE, MIN_SAMPLE_COUNT, ResourceMonitor, is_flat

NOISE = random.Random(0).choices(range(5), k=60)


@pytest.mark.parametrize("compute_value, is_expected_flat", [
    pytest.param(lambda index: 100, True, id="constant"),
    pytest.param(lambda index: 10 * min(index, 20), True, id="warmup"),
    pytest.param(lambda index: 50 * (index % 5), True, id="sawtooth"),
    pytest.param(lambda index: 900 * (index in (45, 59)), True, id="spikes"),
    pytest.param(lambda index: 500 - 5 * index, True, id="decline"),
    pytest.param(lambda index: 0.6 * index, False, id="slow leak"),
    pytest.param(lambda index: 50 * (index % 5) + index, False, id="leak under a sawtooth"),
    pytest.param(lambda index: 900 if index < 20 else index, False, id="leak after a peak"),
    pytest.param(lambda index: 20 * (index > 45), False, id="late step")])
def test_flatness_criterion(compute_value, is_expected_flat):
    values = [compute_value(index) + noise for index, noise in enumerate(NOISE)]
    assert is_flat(values, tolerance=8) == is_expected_flat


class FakeNode:
    """A process that retains one more value of `expression` for each line of input."""

    name = "node1"

    def __init__(self, directory, expression):
        self.directory = directory
        (directory / "wal").mkdir()
        self.process = subprocess.Popen(
            [sys.executable, "-uc", "import mmap, sys, time, _thread\nvalues = []\n"
             f"for i, _ in enumerate(sys.stdin): values.append({expression}); print()"],
            cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def check_fake_node(node, sample_count):
    monitor = ResourceMonitor([node], [IDLE])
    with node.process:
        for _ in range(sample_count):
            node.process.stdin.write(b"\n")
            node.process.stdout.readline()
            monitor.sample_nodes(IDLE)
    monitor.check_growth([node])


@pytest.mark.parametrize("resource, expression", [
    (None, "None"),
    ("memory", "b'x' * 2**22"),
    ("mappings", "[mmap.mmap(-1, 1) for _ in range(30)]"),
    ("descriptors", "[open('/dev/null') for _ in range(2)]"),
    ("open table files", "[open('1.sst', 'w') for _ in range(3)]"),
    ("threads", "_thread.start_new_thread(time.sleep, (600,))"),
    ("WAL", "open(f'wal/{i}.wal', 'w').truncate(2**24)"),
    ("other files", "open(f'{i}.spill', 'w').truncate(2**25)")])
def test_monitor_finds_each_kind_of_leak(tmp_path, resource, expression):
    expectation = pytest.raises(Violation, match=f"{resource}.*: median by third")
    with expectation if resource else contextlib.nullcontext():
        check_fake_node(FakeNode(tmp_path, expression), MIN_SAMPLE_COUNT)


@pytest.mark.parametrize("sample_count", [0, MIN_SAMPLE_COUNT - 1])
def test_unchecked_series_fails_the_run(tmp_path, sample_count):
    with pytest.raises(Violation, match="threads: not checked"):
        check_fake_node(FakeNode(tmp_path, "None"), sample_count)
