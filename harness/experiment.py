"""Traffic and consumers on one cluster, recorded so that the outcome can be checked."""

import contextlib
import dataclasses
import itertools
import json
import secrets
import shutil
import signal
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np
import psycopg

from harness.checker import Violation
from harness.checker.history import Interval, Records, replay_runs
from harness.checker.streams import check_streams
from harness.checker.tables import (COLUMNS, Dump, check_dump, check_final_tables, dump_tables,
                                    fetch_relations)
from harness.clock import monitor_wall_offset, read_clock
from harness.consumer import Consumer, Stream
from harness.server import BaseCluster, Connection, Server
from harness.system import create_directory, wait_until
from harness.workload import (MIX_WEIGHTS, ClientOptions, Entries, PgbenchRun, extend_parcels,
                              load_schema)

LOAD_SESSION_COUNT = 8


def insert_marker(connection: Connection) -> str:
    marker = secrets.token_hex(16)
    connection.execute("INSERT INTO stream_markers VALUES (%s)", [marker])
    return marker


def wait_for_write(servers: Sequence[Server]) -> None:
    """Tries each of `servers` in turn, as a client does after a failover, until one commits."""
    def try_write(server: Server) -> bool:
        try:
            with server.connect() as connection:
                insert_marker(connection)
        except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
            return False
        return True

    wait_until(lambda: any(map(try_write, servers)), "a node to accept a write")


class Experiment:
    """As a context manager, loads the schema and finally ends the clients that still run.

    The clients' files are kept only after an error. Consumers may be attached and detached from
    several threads.
    """

    def __init__(self, cluster: BaseCluster, parcel_count: int,
                 clients: ClientOptions = ClientOptions()) -> None:
        self.cluster = cluster
        self.parcel_count = parcel_count
        self.runs: list[PgbenchRun] = []
        self.other_requests: list[Records] = []  # Of clients other than pgbench.
        self.consumers: list[Consumer] = []
        self._snapshots: list[Dump] = []
        self._clients = clients
        self._slot_numbers = itertools.count(1)
        self._stack = contextlib.ExitStack()

    def __enter__(self) -> "Experiment":
        self.load_tables()
        self.cluster.wait_for_replay(timeout=600)
        self._output_directory = self._stack.enter_context(
            create_directory("walshift-clients-", self._clients.directory))
        self._stack.callback(self._kill_clients)
        self._wall_offsets = self._stack.enter_context(monitor_wall_offset())
        self._stack.push(self._save_artifacts)
        return self

    def __exit__(self, *exception: Any) -> None:
        self._stack.__exit__(*exception)

    def load_tables(self) -> None:
        primary = self.cluster.get_primary()
        load_schema(primary, self.parcel_count)
        primary.execute("CREATE TABLE stream_markers (marker text PRIMARY KEY)")

    def drop_schema(self) -> None:
        """Drops the tables and the consumers' slots, so that another experiment can follow."""
        primary = self.cluster.get_primary()
        slots = primary.execute("SELECT slot_name FROM pg_replication_slots")
        for consumer in self.consumers:
            if (consumer.stream.slot_name,) in slots:
                consumer.drop_slot()
        primary.execute("DROP PUBLICATION all_tables")
        primary.execute(f"DROP TABLE {', '.join(COLUMNS)}, stream_markers")
        for node in self.cluster.nodes:
            self.cluster.wait_for_replay(timeout=600)
            node.execute("CHECKPOINT")

    def start_traffic(self, session_count: int, seconds: int, rate: int | None = None,
                      weights: Mapping[str, int] = MIX_WEIGHTS) -> PgbenchRun:
        self.runs.append(PgbenchRun(
            self.cluster.get_primary(), self._output_directory / f"pgbench{len(self.runs)}",
            self.parcel_count, session_count, seconds, rate, weights, self._clients.thread_count))
        self.runs[-1].wait_for_commits()
        return self.runs[-1]

    def measure_traffic(self, session_count: int, seconds: int,
                        rate: int | None) -> tuple[Entries, float]:
        """Runs the mix, and returns its transactions and the WAL bytes per transaction."""
        start_lsn = self.cluster.get_wal_lsn()
        entries = self.start_traffic(session_count, seconds, rate).wait_for_exit()
        return entries, (self.cluster.get_wal_lsn() - start_lsn) / len(entries)

    def create_consumer(self, server: Server, plugin: str = "pgoutput") -> Consumer:
        """Creates a slot without starting to stream."""
        consumer = Consumer(server, f"consumer{next(self._slot_numbers)}", plugin,
                            self._output_directory)
        self.consumers.append(consumer)
        return consumer

    def take_snapshot(self, server: Server) -> None:
        """Creates a slot, copies all tables as of its start, and drops it."""
        name = f"snapshot{next(self._slot_numbers)}"
        directory = self._output_directory / name
        consumer = Consumer(server, name, "pgoutput", self._output_directory,
                            partial(dump_tables, server, directory))
        self._snapshots.append(Dump(directory, consumer.stream.creation_interval))
        consumer.drop_slot()

    def attach_consumer(self, server: Server, plugin: str = "pgoutput") -> Consumer:
        consumer = self.create_consumer(server, plugin)
        consumer.start()
        return consumer

    def commit_marker(self) -> tuple[str, Interval]:
        with self.cluster.get_primary().connect() as connection:
            request_time = read_clock()
            return insert_marker(connection), (request_time, read_clock())

    def drain_consumers(self, *consumers: Consumer) -> None:
        """Stops `consumers` once they have received everything committed so far."""
        offsets = [consumer.get_output_size() for consumer in consumers]
        marker, commit_interval = self.commit_marker()
        for consumer, offset in zip(consumers, offsets):
            consumer.stop_at_marker(marker, commit_interval, offset)

    def detach_consumers(self, *consumers: Consumer) -> None:
        self.drain_consumers(*consumers)
        for consumer in consumers:
            consumer.drop_slot()

    def check_results(self) -> str:
        """Checks snapshots, tables and streams once traffic has ended and consumers are drained."""
        self.cluster.wait_for_replay(timeout=600)
        requests = replay_runs(self.runs, self.other_requests)
        for snapshot in self._snapshots:
            check_dump(snapshot, requests, self.parcel_count)
            shutil.rmtree(snapshot.directory)
        tables = check_final_tables(self.cluster.nodes, self._output_directory / "tables", requests,
                                    self.parcel_count)
        checked_count = check_streams(self._list_streams(), requests, tables,
                                      fetch_relations(self.cluster.nodes[0]))
        return (f"acknowledged commits: {np.isfinite(requests['end']).sum():,}; "
                f"nodes: {len(self.cluster.nodes)}; streams: {len(self.consumers)}; "
                f"streamed transactions: {checked_count:,}; "
                f"wall clock steps: {len(self._wall_offsets) - 1}")

    def _list_streams(self) -> list[Stream]:
        max_offset = max(abs(offset) for offset in list(self._wall_offsets.values()))
        return [dataclasses.replace(consumer.stream, max_wall_offset=max_offset)
                for consumer in self.consumers]

    def _save_artifacts(self, _type: object, error: BaseException | None, _stack: object) -> None:
        """Adds the checker's inputs that exist only in memory to the files that are kept."""
        if not isinstance(error, Violation):
            return
        (self._output_directory / "evidence.json").write_text(json.dumps({
            "error": str(error), "wall_offsets": dict(self._wall_offsets),
            "streams": [dataclasses.asdict(stream) for stream in self._list_streams()],
            "snapshots": self._snapshots,
            "runs": [{"seed": run.seed, "start_time": run.start_time,
                      "wall_offset": run.wall_offset} for run in self.runs],
        }, indent=1, default=str))
        np.save(self._output_directory / "requests.npy", replay_runs(self.runs))

    def _kill_clients(self) -> None:
        for run in self.runs:
            run.process.kill()
            run.process.wait()
        for consumer in self.consumers:
            consumer.stop(signal.SIGKILL)


class ParallelLoadExperiment(Experiment):
    """Loads in a fraction of the time of the schema's single statement."""

    def load_tables(self) -> None:
        Experiment(self.cluster, 1).load_tables()
        extend_parcels(self.cluster.get_primary(), self.parcel_count, LOAD_SESSION_COUNT)
