"""Runs stream_consumer: one at a time to switch the mode, or several that follow the standbys."""

import contextlib
import itertools
import os
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from bench.drill.faults import sleep_until
from bench.peak_day.schedule import Phase
from bench.targets import SWITCH_INTERVAL_SECONDS
from harness.clock import read_clock
from harness.cluster import Cluster
from harness.consumer import DRAIN_TIMEOUT, Consumer, Stream, drop_slot
from harness.server import Server
from harness.system import CommandError

LAG_SUFFIX = ".lag"


@contextlib.contextmanager
def start_consumer(cluster: Cluster, server: Server, slot_name: str,
                   *options: str) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen([cluster.binary.with_name("stream_consumer"), f"--slot={slot_name}",
                           *options], stdout=subprocess.PIPE, text=True,
                          env={**os.environ, "STREAM_CONSUMER_DSN": server.dsn}) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_consumer(process: "subprocess.Popen[str]") -> list[int]:
    """Returns the numbers that stream_consumer prints."""
    output, _ = process.communicate(timeout=DRAIN_TIMEOUT)
    if process.returncode != 0:
        raise CommandError(f"stream_consumer exited with status {process.returncode}")
    return list(map(int, output.split()))


def create_stream(server: Server, slot_name: str, output_directory: Path) -> Stream:
    stream = Consumer(server, slot_name, "pgoutput", output_directory).stream
    stream.paths.append(output_directory / slot_name)
    return stream


def end_stream(primary: Server, stream: Stream, marker: str) -> None:
    with primary.connect() as connection:
        request_time = read_clock()
        connection.execute("INSERT INTO stream_markers VALUES (%s)", [marker])
        stream.end_interval = request_time, read_clock()
    stream.markers.append(marker)


def switch_modes(cluster: Cluster, phase: Phase, output_directory: Path) -> Iterator[Stream]:
    """Attaches and detaches a consumer on each node in turn, at least once."""
    primary = cluster.make_primary_endpoint()
    for index, node in enumerate(itertools.cycle(cluster.nodes)):
        name = f"switch_{phase.start_time}_{index}"
        stream = create_stream(node, name, output_directory)
        with start_consumer(cluster, node, name, f"--marker={name}",
                            f"--output-file={stream.paths[0]}") as process:
            time.sleep(SWITCH_INTERVAL_SECONDS)
            end_stream(primary, stream, name)
            wait_for_consumer(process)
        drop_slot(primary, name)
        yield stream
        if read_clock() + 2 * SWITCH_INTERVAL_SECONDS > phase.end_time:
            return
        time.sleep(SWITCH_INTERVAL_SECONDS)


def follow_standbys(cluster: Cluster, phases: Sequence[Phase], slot_count: int, slot_indexes: range,
                    output_directory: Path) -> tuple[list[Stream], dict[str, list[int]]]:
    """Reads the slots of `slot_indexes` during `phases`, and returns the results by slot.

    All slots are copies of the first, so they must have its digest. The machine that reads the
    first creates them, and records that stream for the checker.
    """
    primary, standbys = cluster.make_primary_endpoint(), cluster.get_standbys() or cluster.nodes
    marker = f"follow_{phases[0].start_time}"
    names = [f"{marker}_{index}" for index in range(slot_count)]
    sleep_until(phases[0].start_time)
    streams = [create_stream(primary, names[0], output_directory)] if 0 in slot_indexes else []
    if streams:
        with primary.connect() as connection:
            for name in names[1:]:
                connection.execute("SELECT pg_copy_logical_replication_slot(%s, %s)",
                                   [names[0], name])
    with contextlib.ExitStack() as stack:
        processes = {names[index]: stack.enter_context(start_consumer(
            cluster, standbys[index % len(standbys)], names[index], f"--marker={marker}",
            f"--lag-file={output_directory / names[index]}{LAG_SUFFIX}",
            *([f"--output-file={streams[0].paths[0]}"] if index == 0 else [])))
            for index in slot_indexes}
        sleep_until(phases[-1].end_time)
        if streams:
            end_stream(primary, streams[0], marker)
        results = {name: wait_for_consumer(process) for name, process in processes.items()}
    for name in results:
        drop_slot(primary, name)
    return streams, results
