"""Switches the mode through faults, by attaching and detaching a consumer on each node in turn."""

import contextlib
import itertools
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import psycopg

from bench.targets import SWITCH_INTERVAL_SECONDS
from harness.clock import read_clock
from harness.cluster import Cluster
from harness.consumer import Consumer, Stream
from harness.experiment import insert_marker
from harness.system import CommandError

T = TypeVar("T")

RETRY_TIMEOUT_SECONDS = 120
RETRY_DELAY_SECONDS = 0.05


def retry_action(action: Callable[[], T]) -> T:
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            return action()
        except (psycopg.Error, CommandError):
            if time.monotonic() > deadline:
                raise
            time.sleep(RETRY_DELAY_SECONDS)


class ModeSwitcher:
    def __init__(self, cluster: Cluster, output_directory: Path) -> None:
        self._primary = cluster.make_primary_endpoint()
        self._nodes = itertools.cycle(cluster.nodes)
        self._output_directory = output_directory

    def run_consumer(self, slot_name: str) -> Stream:
        consumer = retry_action(lambda: self._create_consumer(slot_name))
        try:
            consumer.start()
            time.sleep(SWITCH_INTERVAL_SECONDS)
            retry_action(lambda: self._drain_consumer(consumer))
        finally:
            consumer.stop(signal.SIGKILL)
        retry_action(lambda: self._drop_slot(slot_name))
        return consumer.stream

    def _create_consumer(self, slot_name: str) -> Consumer:
        try:
            return Consumer(next(self._nodes), slot_name, "pgoutput", self._output_directory)
        except psycopg.errors.DuplicateObject:
            # An earlier creation succeeded, but its response was lost.
            self._drop_slot(slot_name)
            raise

    def _drain_consumer(self, consumer: Consumer) -> None:
        """If the consumer has lost its connection, resumes it on the next node and fails."""
        offset = consumer.get_output_size()
        with self._primary.connect() as connection:
            request_time = read_clock()
            marker = insert_marker(connection)
        try:
            consumer.stop_at_marker(marker, (request_time, read_clock()), offset)
        except CommandError:
            consumer.stop()
            consumer.start(next(self._nodes))
            raise

    def _drop_slot(self, slot_name: str) -> None:
        with contextlib.suppress(psycopg.errors.UndefinedObject):
            self._primary.execute("SELECT pg_drop_replication_slot(%s)", [slot_name])


@contextlib.contextmanager
def switch_modes(cluster: Cluster, output_directory: Path) -> Iterator[list[Stream]]:
    """Yields a list that has all streams once the block has ended."""
    switcher = ModeSwitcher(cluster, output_directory)
    streams: list[Stream] = []
    is_stopping = threading.Event()

    def run_consumers() -> None:
        while not streams or not is_stopping.wait(SWITCH_INTERVAL_SECONDS):
            streams.append(switcher.run_consumer(f"drill{len(streams)}"))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_consumers)
        try:
            yield streams
        finally:
            is_stopping.set()
        future.result()
