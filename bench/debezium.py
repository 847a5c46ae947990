"""Runs Debezium on backfill slots, and compares its events with the tables.

load: one connector copies a table of ten times memory_budget beside the mix, while the primary is
killed twice. The page cache is not limited. shards: one connector for each shard follows the mix.
"""

import argparse
import contextlib
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

from bench.memory import MIB, read_peak_memory
from harness.checker import Violation
from harness.cluster import Cluster, start_walshift
from harness.debezium import BACKFILL_PROPERTIES, DebeziumProcess, make_shard_properties
from harness.gateway import start_gateway
from harness.program import (MissedTarget, add_count_option, create_parser, print_progress,
                             run_program)
from harness.server import Server
from harness.system import create_directory, read_cpu_seconds
from harness.workload import (MIX_WEIGHTS, UNLIMITED_SECONDS, PgbenchRun, compute_percentile,
                              compute_throughput, exclude_warmup, extend_parcels, load_schema)

# Each table's primary key, which is a prefix of its columns.
KEY_COLUMNS = {"inventory": ["sku"], "orders": ["order_id"], "parcels": ["parcel_id"],
               "order_lines": ["order_id", "line_number"], "delivery_holds": ["parcel_id"]}
TIMESTAMP_COLUMNS = {"created_at", "updated_at"}
PROPERTIES = {"publication.name": "all_tables", "decimal.handling.mode": "double"}
TIMEOUT_SECONDS = 3600
MEMORY_RATIO = 10
PARCEL_SIZE = 230  # In bytes, before compression.
SHARD_PARCEL_COUNT = 100_000
MAX_BATCH_SIZE = 2048  # Debezium stores its offset after each batch.
MAX_LAG_SECONDS = 1
MIN_RATE_SHARE = 0.98


class Replica:
    """Applies one connector's events. It keeps a hash of each row."""

    def __init__(self, connector: DebeziumProcess) -> None:
        self.tables: dict[str, dict[tuple[int, ...], int]] = defaultdict(dict)
        self.counts: Counter[str] = Counter()
        for event in connector.read_new_events():
            if event["op"] != "m":
                self._apply_event(event)

    def _apply_event(self, event: Mapping[str, Any]) -> None:
        name, row = event["source"]["table"], event["after"] or event["before"]
        rows, key = self.tables[name], tuple(row[column] for column in KEY_COLUMNS[name])
        self.counts["events"] += 1
        self.counts["repeated"] += (key in rows) == (event["op"] == "c")
        if event["op"] == "d":
            rows.pop(key, None)
        else:
            rows[key] = hash(tuple(
                datetime.fromisoformat(value) if column in TIMESTAMP_COLUMNS else value
                for column, value in row.items()))


def check_replicas(server: Server, replicas: Sequence[Replica]) -> None:
    """Each replica must have exactly the rows of its shard."""
    with server.connect(autocommit=False) as connection:
        for name, key_columns in KEY_COLUMNS.items():
            columns = ("sku, description, unit_price::float8, reserved" if name == "inventory"
                       else "*")
            row_count = 0
            with connection.cursor("rows") as cursor:
                cursor.itersize = 10_000
                cursor.execute(f"SELECT walshift_compute_shard({len(replicas)}, "
                               f"{', '.join(key_columns)}), {columns} FROM {name}")
                for row_count, (index, *row) in enumerate(cursor, 1):
                    key = tuple(row[:len(key_columns)])
                    if replicas[index].tables[name].get(key) != hash(tuple(row)):
                        raise Violation(f"connector {index} lacks the row {row} of {name}")
            if (count := sum(len(replica.tables[name]) for replica in replicas)) != row_count:
                raise Violation(f"the connectors have {count} rows of {name}, not {row_count}")


@contextlib.contextmanager
def run_connector(directory: Path, server: Server,
                  properties: Mapping[str, object]) -> Iterator[DebeziumProcess]:
    connector = DebeziumProcess(directory)
    try:
        connector.start(server, {**PROPERTIES, **properties})
        yield connector
    finally:
        connector.kill()


def wait_for_marker(server: Server, connectors: Sequence[DebeziumProcess], marker: str) -> None:
    """Waits for the end of the backfills, and for all that is committed now."""
    def are_backfills_done() -> bool:
        # Debezium confirms an empty last chunk only with a later transaction.
        server.execute("SELECT pg_logical_emit_message(true, 'heartbeat', '')")
        return len(connectors) == len(server.execute(
            "SELECT 1 FROM walshift_slots WHERE backfill_state = 'done'"))

    connectors[0].wait_until(are_backfills_done, "the end of the backfills", TIMEOUT_SECONDS)
    server.execute("SELECT pg_logical_emit_message(true, %s, '')", [marker])
    for connector in connectors:
        with connector.output_path.open("rb") as output:
            def has_marker() -> bool:
                offset = max(0, connector.output_path.stat().st_size - 1024)
                return f'"prefix":"{marker}"'.encode() in os.pread(output.fileno(), 1024, offset)

            connector.wait_until(has_marker, f"the message {marker}", TIMEOUT_SECONDS)


def measure_connector_cpu_seconds(connectors: Sequence[DebeziumProcess]) -> float:
    return sum(read_cpu_seconds(connector.process.pid) for connector in connectors
               if connector.process)


def print_figures(text: str) -> None:
    print_progress(f"{text} (load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores)")


@contextlib.contextmanager
def run_traffic(server: Server, directory: Path, parcel_count: int) -> Iterator[None]:
    traffic = PgbenchRun(server, directory, parcel_count, 8, UNLIMITED_SECONDS, 500, MIX_WEIGHTS, 1)
    with traffic.process:
        try:
            traffic.wait_for_commits()
            yield
        finally:
            traffic.process.kill()


def measure_load(cluster: Cluster, directory: Path, options: argparse.Namespace) -> None:
    primary, parcel_count, table_size = cluster.get_primary(), 2, 0
    load_schema(primary, parcel_count)
    while table_size < MEMORY_RATIO * options.budget_mib * MIB:
        parcel_count += options.budget_mib * MIB // PARCEL_SIZE
        extend_parcels(primary, parcel_count, 4)
        table_size = primary.fetch_value("SELECT pg_table_size('parcels')")
    cluster.wait_for_replay(timeout=TIMEOUT_SECONDS)
    print_figures(f"{parcel_count:,} parcels in {table_size / MIB:,.0f} MiB of storage, with a "
                  f"memory_budget of {options.budget_mib} MiB")
    max_memory = 0
    with (start_gateway(cluster) as gateway,
          run_connector(directory / "connector", gateway, BACKFILL_PROPERTIES) as connector):
        start_time = time.monotonic()
        for remaining_size in table_size * 2 // 3, table_size // 3, 0:
            primary = cluster.get_primary()
            with run_traffic(primary, directory / f"traffic_{remaining_size}", parcel_count):
                connector.wait_until(lambda: primary.execute(
                    "SELECT 1 FROM walshift_slots WHERE backfill_remaining_bytes <= %s",
                    [remaining_size]), f"{remaining_size} remaining bytes", TIMEOUT_SECONDS)
                max_memory = max(max_memory, *map(read_peak_memory, cluster.get_pids()))
                if remaining_size:
                    if primary.fetch_value("SELECT backfill_state FROM walshift_slots") == "done":
                        raise MissedTarget("the backfill ended before the second failover")
                    primary.kill()
                    print_progress(f"killed {primary.name} after "
                                   f"{connector.output_path.stat().st_size / MIB:,.0f} MiB of "
                                   f"events; the primary is {cluster.get_primary().name}")
                    primary.start()
        wait_for_marker(cluster.get_primary(), [connector], "end")
        duration = time.monotonic() - start_time
        cpu_seconds = measure_connector_cpu_seconds([connector])
    replica = Replica(connector)
    event_count, repeated_count = replica.counts["events"], replica.counts["repeated"]
    print_figures(f"{event_count:,} events in {duration:.0f} s, {event_count / duration:,.0f}/s; "
                  f"{repeated_count:,} repeated; Debezium {cpu_seconds / event_count * 1e6:.0f} us "
                  f"of CPU each; a node's peak memory {max_memory / MIB:.0f} MiB")
    check_replicas(cluster.get_primary(), [replica])
    print_progress("the events equal the tables")
    if repeated_count > 2 * MAX_BATCH_SIZE:
        raise MissedTarget(f"two failovers repeated {repeated_count} events")


def measure_shards(cluster: Cluster, directory: Path, options: argparse.Namespace) -> None:
    primary, standbys = cluster.get_primary(), cluster.get_standbys()
    load_schema(primary, SHARD_PARCEL_COUNT)
    cluster.wait_for_replay()
    with contextlib.ExitStack() as stack:
        connectors = [stack.enter_context(run_connector(
            directory / f"connector_{index}", standbys[index % len(standbys)],
            make_shard_properties(index, options.shards))) for index in range(options.shards)]
        wait_for_marker(primary, connectors, "start")
        # The first run lets Java compile the connector.
        for name, seconds in ("warm-up", options.warmup), ("measurement", options.seconds):
            initial_cpu_seconds = measure_connector_cpu_seconds(connectors)
            traffic = PgbenchRun(primary, directory / name, SHARD_PARCEL_COUNT, options.sessions,
                                 seconds, options.rate, MIX_WEIGHTS)
            stack.callback(traffic.process.kill)
            lags = []
            while traffic.process.poll() is None:
                lags.append(float(primary.fetch_value(
                    "SELECT max(lag_seconds) FROM walshift_slots")))
                time.sleep(0.2)
            end_time = time.monotonic()
            wait_for_marker(primary, connectors, name)
            drain_seconds = time.monotonic() - end_time
            cpu_seconds = measure_connector_cpu_seconds(connectors) - initial_cpu_seconds
            entries = traffic.wait_for_exit()
            rate = compute_throughput(exclude_warmup(entries))
            print_figures(f"{name}: {rate:,.0f} transactions/s; lag p50 "
                          f"{compute_percentile(lags, 50):.1f} s, maximum {max(lags):.1f} s; "
                          f"drained {drain_seconds:.1f} s after the end; Debezium "
                          f"{cpu_seconds / len(entries) * 1e6:.0f} us of CPU per transaction")
    replicas = list(map(Replica, connectors))
    if repeated_count := sum(replica.counts["repeated"] for replica in replicas):
        raise Violation(f"{repeated_count} events did not apply, although no stream was restarted")
    check_replicas(primary, replicas)
    print_progress(f"the {sum(replica.counts['events'] for replica in replicas):,} events of "
                   f"{options.shards} shards equal the tables")
    if rate < MIN_RATE_SHARE * options.rate or drain_seconds > MAX_LAG_SECONDS:
        raise MissedTarget(f"expected {options.rate:,} transactions/s, drained within "
                           f"{MAX_LAG_SECONDS} s")


def main() -> None:
    parser = create_parser("bench.debezium", __doc__)
    parser.add_argument("scenario", choices=["load", "shards"])
    add_count_option(parser, "--budget-mib", 64, "load: each node's memory_budget", minimum=16)
    add_count_option(parser, "--shards", 8, "shards: connectors, spread over the standbys")
    add_count_option(parser, "--rate", 20_000, "shards: transactions per second")
    add_count_option(parser, "--sessions", 200, "shards: pgbench sessions")
    add_count_option(parser, "--warmup", 10, "shards: seconds before the measurement")
    add_count_option(parser, "--seconds", 30, "shards: duration of the measurement")
    options = parser.parse_args()
    measure, budget = ((measure_load, f"{options.budget_mib}MB") if options.scenario == "load"
                       else (measure_shards, "2GB"))
    with (create_directory("debezium-") as directory,
          start_walshift(options.binary, {"memory_budget": budget}) as cluster):
        measure(cluster, directory, options)


if __name__ == "__main__":
    run_program(main)
