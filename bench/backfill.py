"""Compares a backfill with COPY, on a standby: python3 -m bench.backfill --binary FILE."""

import argparse
import os
import select
import time
from contextlib import closing
from pathlib import Path

from harness.cluster import Cluster, start_walshift
from harness.consumer import drop_slot
from harness.server import Server
from harness.system import CommandError

END_MARKER = "last row"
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


def measure_command(cluster: Cluster, name: str, command: str, row_count: int) -> None:
    standby = cluster.get_standbys()[0]
    cluster.wait_for_replay()
    start_lsn, start_cpu = cluster.get_wal_lsn(), cluster.measure_cpu_seconds()
    start_time = time.monotonic()
    size = read_to_marker(standby, command)
    duration = time.monotonic() - start_time
    print(f"{name:14} {size / duration / 1e6:5.0f} MB/s {row_count / duration:10,.0f} rows/s "
          f"{(cluster.measure_cpu_seconds() - start_cpu) / row_count * 1e6:5.2f} us of CPU/row "
          f"{(cluster.get_wal_lsn() - start_lsn) / row_count:5.2f} bytes of WAL/row", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with start_walshift(arguments.binary) as cluster:
        primary = cluster.get_primary()
        primary.execute("""
            CREATE TABLE parcels (id bigint PRIMARY KEY, customer_id int, weight numeric,
                                  created_at timestamptz, label text);
            CREATE PUBLICATION parcels FOR TABLE parcels""")
        primary.execute("INSERT INTO parcels SELECT n, n %% 9973, n %% 1000 / 10.0, now(), "
                        "CASE WHEN n = %s THEN %s ELSE repeat(md5(n::text), 5) END "
                        "FROM generate_series(1, %s::int) n",
                        [arguments.rows, END_MARKER, arguments.rows])
        for _ in range(arguments.repeats):
            measure_command(cluster, "COPY", "COPY parcels TO STDOUT", arguments.rows)
            for plugin, options in STREAM_OPTIONS.items():
                with primary.connect(options="-c logical_slot_backfill=on") as connection:
                    connection.execute("SELECT pg_create_logical_replication_slot('parcels', %s)",
                                       [plugin])
                measure_command(cluster, plugin,
                                f"START_REPLICATION SLOT parcels LOGICAL 0/0 {options}",
                                arguments.rows)
                drop_slot(primary, "parcels")


if __name__ == "__main__":
    main()
