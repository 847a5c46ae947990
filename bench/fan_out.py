"""Measures what many consumers cost one node: python3 -m bench.fan_out --binary FILE CASE...

A case is KIND:COUNT. The consumers discard their streams, and confirm them once a second.
"""

import argparse
import contextlib
import multiprocessing
import select
import socket
import struct
import time
from collections.abc import Iterator, Sequence
from multiprocessing.synchronize import Event
from pathlib import Path

from harness.cluster import Cluster
from harness.server import Server, format_lsn
from harness.system import CommandError, create_directory, reserve_ports, wait_until
from harness.workload import MIX_WEIGHTS, PgbenchRun, compute_latency_ms, load_schema

PARCEL_COUNT = 100_000
READER_COUNT = 2
READ_SIZE = 1 << 22
# The server limits the confirmed LSN to what it has sent.
FEEDBACK = b"d" + struct.pack("!IcQQQQ?", 38, b"r", 1 << 62, 1 << 62, 1 << 62, 0, False)
# What the publication of each consumer has. None is all_tables.
PUBLICATIONS = {
    "same": None, "shards": None, "distinct": "ALL TABLES", "small": "TABLE delivery_holds",
    "filtered": "TABLE orders WHERE (order_id % {count} = {index}), "
                "parcels WHERE (parcel_id % {count} = {index})"}


def create_slots(node: Server, kind: str, count: int) -> list[str]:
    """Returns the command that starts each stream."""
    commands = []
    with node.connect() as connection:
        for index in range(count):
            publication = "all_tables"
            if contents := PUBLICATIONS[kind]:
                publication = f"consumer_{index}"
                connection.execute(f"CREATE PUBLICATION {publication} FOR "
                                   + contents.format(count=count, index=index))
            commands.append(f"START_REPLICATION SLOT consumer_{index} LOGICAL 0/0 "
                            f"(proto_version '1', publication_names '{publication}')")
        for index in range(count):
            if kind == "shards":
                connection.execute(f"SET logical_slot_shard = '{index}/{count}'")
            connection.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')",
                               [f"consumer_{index}"])
    return commands


def discard_streams(node: Server, commands: Sequence[str], start: Event, stop: Event,
                    sizes: "multiprocessing.Queue[int]") -> None:
    connections = [node.connect(replication="database") for _ in commands]
    sockets = [socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM)
               for connection in connections]
    sockets_by_descriptor = {stream.fileno(): stream for stream in sockets}
    poller, buffer, size = select.epoll(), bytearray(READ_SIZE), 0
    start.wait()
    for connection, stream, command in zip(connections, sockets, commands):
        connection.pgconn.send_query(command.encode())
        poller.register(stream, select.EPOLLIN)
    feedback_time = time.monotonic() + 1
    while not stop.is_set():
        for descriptor, _ in poller.poll(0.05):
            size += sockets_by_descriptor[descriptor].recv_into(buffer, 0, socket.MSG_TRUNC)
        if time.monotonic() >= feedback_time:
            feedback_time += 1
            for stream in sockets:
                stream.sendall(FEEDBACK)
    sizes.put(size)


@contextlib.contextmanager
def connect_consumers(node: Server, commands: Sequence[str],
                      sizes: "multiprocessing.Queue[int]") -> Iterator[Event]:
    """Yields the event that starts the streams."""
    start, stop = multiprocessing.Event(), multiprocessing.Event()
    readers = [multiprocessing.Process(
        target=discard_streams, args=(node, commands[index::READER_COUNT], start, stop, sizes))
        for index in range(READER_COUNT)]
    for reader in readers:
        reader.start()
    try:
        wait_until(lambda: count_streams(node, 0) == len(commands), "the consumers' logins")
        yield start
    finally:
        start.set()
        stop.set()
        for reader in readers:
            reader.join()
    if any(reader.exitcode for reader in readers):
        raise CommandError("a consumer failed")


def count_streams(node: Server, min_sent_lsn: int) -> int:
    count: int = node.fetch_value("SELECT count(*) FROM pg_stat_replication WHERE "
                                  "coalesce(sent_lsn, '0/0') >= %s::pg_lsn",
                                  [format_lsn(min_sent_lsn)])
    return count


def measure_case(cluster: Cluster, case: str, output_directory: Path,
                 options: argparse.Namespace) -> None:
    node = cluster.get_primary()
    kind, count = case.split(":")
    commands = create_slots(node, kind, int(count))
    sizes: "multiprocessing.Queue[int]" = multiprocessing.Queue()
    with connect_consumers(node, commands, sizes) as start:
        if not options.backlog:
            start.set()
            wait_until(lambda: count_streams(node, 1) == len(commands), "the streams' start")
        start_cpu = cluster.measure_cpu_seconds()
        run = PgbenchRun(node, output_directory, PARCEL_COUNT, options.sessions, options.seconds,
                         options.rate, MIX_WEIGHTS, thread_count=2)
        run.wait_for_process()
        end_lsn, end_time = cluster.get_wal_lsn(), time.monotonic()
        if options.backlog:
            start_cpu = cluster.measure_cpu_seconds()
            start.set()
        wait_until(lambda: count_streams(node, end_lsn) == len(commands), "the streams' end")
        drain_seconds = time.monotonic() - end_time
        cpu_seconds = cluster.measure_cpu_seconds() - start_cpu
    entries = run.wait_for_exit()
    received_size = sum(sizes.get() for _ in range(READER_COUNT))
    print(f"{case:14} {len(entries) / options.seconds:7,.0f}/s "
          f"{cpu_seconds / len(entries) * 1e6:7.2f} us of CPU each, "
          f"p99 {compute_latency_ms(entries, 99):6.1f} ms, "
          f"maximum {compute_latency_ms(entries, 100):6.1f} ms, "
          f"{received_size / 1e6:8,.0f} MB sent, the last {drain_seconds:.2f} s later",
          flush=True)
    wait_until(lambda: not node.execute("SELECT 1 FROM pg_replication_slots WHERE active"),
               "the release of the slots")
    node.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    if PUBLICATIONS[kind]:
        node.execute("DROP PUBLICATION "
                     + ", ".join(f"consumer_{index}" for index in range(int(count))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help=f"KIND is one of {', '.join(PUBLICATIONS)}")
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--sessions", type=int, default=200)
    parser.add_argument("--backlog", action="store_true",
                        help="start the streams after the load, and count only their CPU time")
    options = parser.parse_args()
    with (create_directory("fan-out-") as directory, reserve_ports() as port,
          Cluster(options.binary.resolve(), directory / "cluster", port, node_count=1,
                  settings={"memory_budget": "2GB"}) as cluster):
        load_schema(cluster.get_primary(), PARCEL_COUNT)
        for index, case in enumerate(options.cases):
            measure_case(cluster, case, directory / f"load_{index}", options)


if __name__ == "__main__":
    main()
