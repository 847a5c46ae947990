"""Compares a backfill with COPY, on standbys: python3 -m bench.backfill --binary FILE."""

import argparse
import itertools
import os
import select
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from harness.cluster import Cluster, start_walshift
from harness.consumer import drop_slot
from harness.server import Server
from harness.system import CommandError

END_MARKER = "last row"
MARKED_ROW_COUNT = 1000  # Enough that each shard has one.
READ_SIZE = 1 << 20
TIMEOUT_SECONDS = 120
STREAM_OPTIONS = {"pgoutput": "(proto_version '1', publication_names 'parcels')",
                  "test_decoding": "", "wal2json": "(\"format-version\" '2')"}


def read_to_marker(server: Server, command: str) -> int:
    """Returns the bytes of the response. It reads the socket, so that no parser limits the rate."""
    with closing(server.connect(replication="database",
                                options="-c wal_sender_timeout=0")) as connection:
        connection.pgconn.send_query(command.encode())
        size, data = 0, b""
        while END_MARKER.encode() not in data:
            if not (select.select([connection], [], [], TIMEOUT_SECONDS)[0]
                    and (block := os.read(connection.fileno(), READ_SIZE))):
                raise CommandError(f"{command} on {server.name} did not return the last row")
            size, data = size + len(block), data[-len(END_MARKER):] + block
        return size


def measure_commands(cluster: Cluster, name: str, commands: Sequence[str], row_count: int) -> None:
    """Runs `commands` at the same time, spread over the standbys."""
    standbys = itertools.cycle(cluster.get_standbys())
    cluster.wait_for_replay()
    start_lsn, start_cpu = cluster.get_wal_lsn(), cluster.measure_cpu_seconds()
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(commands)) as executor:
        size = sum(executor.map(read_to_marker, standbys, commands))
    duration, cpu_seconds = time.monotonic() - start_time, cluster.measure_cpu_seconds() - start_cpu
    print(f"{name:16} {size / 1e6:5.0f} MB {size / duration / 1e6:5.0f} MB/s "
          f"{cpu_seconds / row_count * 1e6:5.2f} us of CPU/row {cpu_seconds / size * 1e9:5.2f} "
          f"ns/byte {(cluster.get_wal_lsn() - start_lsn) / row_count:5.2f} bytes of WAL/row, "
          f"load average {os.getloadavg()[0]:.0f}", flush=True)


def measure_backfill(cluster: Cluster, plugin: str, shard_count: int, row_count: int) -> None:
    primary = cluster.get_primary()
    slot_names = [f"parcels_{index}" for index in range(shard_count)]
    with primary.connect(options="-c logical_slot_backfill=on") as connection:
        for index, slot_name in enumerate(slot_names):
            if shard_count > 1:
                connection.execute(f"SET logical_slot_shard = '{index}/{shard_count}'")
            connection.execute("SELECT pg_create_logical_replication_slot(%s, %s)",
                               [slot_name, plugin])
    measure_commands(cluster, f"{plugin}:{shard_count}",
                     [f"START_REPLICATION SLOT {slot_name} LOGICAL 0/0 {STREAM_OPTIONS[plugin]}"
                      for slot_name in slot_names], row_count)
    for slot_name in slot_names:
        drop_slot(primary, slot_name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--plugins", nargs="+", choices=STREAM_OPTIONS, default=STREAM_OPTIONS)
    parser.add_argument("--shards", nargs="+", type=int, default=[1], metavar="COUNT")
    arguments = parser.parse_args()
    with start_walshift(arguments.binary) as cluster:
        primary = cluster.get_primary()
        primary.execute("""
            CREATE TABLE parcels (id bigint PRIMARY KEY, customer_id int, weight numeric,
                                  created_at timestamptz, label text);
            CREATE PUBLICATION parcels FOR TABLE parcels""")
        primary.execute("INSERT INTO parcels SELECT n, n %% 9973, n %% 1000 / 10.0, now(), "
                        "CASE WHEN n > %s THEN %s ELSE repeat(md5(n::text), 5) END "
                        "FROM generate_series(1, %s::int) n",
                        [arguments.rows - MARKED_ROW_COUNT, END_MARKER, arguments.rows])
        for _ in range(arguments.repeats):
            measure_commands(cluster, "COPY", ["COPY parcels TO STDOUT"], arguments.rows)
            for plugin, shard_count in itertools.product(arguments.plugins, arguments.shards):
                measure_backfill(cluster, plugin, shard_count, arguments.rows)


if __name__ == "__main__":
    main()
