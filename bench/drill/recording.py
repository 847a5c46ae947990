"""What the parts of a drill record, each in its own directory, and the check of all of it."""

import dataclasses
import json
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from bench.drill.faults import Event
from bench.drill.load import ATTEMPT, COMMITTED, WRONG_RESULT, convert_attempts, split_lines
from harness.checker.arrays import require_all, select_script
from harness.checker.history import Records
from harness.checker.streams import check_streams
from harness.checker.table_ranges import read_equal_tables
from harness.checker.tables import TableArrays, check_tables, fetch_relations, get_orders_of_lines
from harness.cluster import Cluster
from harness.consumer import Stream
from harness.workload import ORDER


@dataclass
class Recording:
    attempts: Records = field(default_factory=lambda: np.empty(0, ATTEMPT))
    streams: list[Stream] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)


def write_recording(recording: Recording, output_directory: Path) -> None:
    """The files of the streams are in `output_directory` already."""
    np.save(output_directory / "attempts.npy", recording.attempts)
    (output_directory / "recording.json").write_text(json.dumps(
        {"streams": list(map(dataclasses.asdict, recording.streams)), "events": recording.events},
        default=lambda path: path.name))


def read_recordings(parent_directory: Path, pattern: str = "recording.json") -> Recording:
    """Merges the recordings at any depth below `parent_directory`."""
    merged = Recording()
    for path in parent_directory.rglob(pattern):
        document = json.loads(path.read_text())
        merged.attempts = np.append(merged.attempts, np.load(path.with_name("attempts.npy")))
        for fields in document["streams"]:
            fields["paths"] = list(map(path.with_name, fields["paths"]))
            merged.streams.append(Stream(**fields))
        merged.events += map(Event._make, document["events"])
    merged.events.sort(key=lambda event: event.start_time)
    return merged


def check_responses(attempts: Records, tables: TableArrays) -> None:
    require_all(attempts["outcome"] != WRONG_RESULT, attempts, "a command tag was wrong")
    orders, line_indexes = split_lines(
        select_script(attempts.compress(attempts["outcome"] == COMMITTED), ORDER))
    keys = tables["order_lines"]["key"]
    indexes = (keys.searchsorted(orders["order_id"]) + line_indexes).clip(max=len(keys) - 1)
    require_all((keys[indexes] == orders["order_id"])
                & (get_orders_of_lines(tables)["customer_id"][indexes] == orders["value"])
                & (tables["order_lines"]["sku"][indexes] == orders["key"]),
                orders, "an order is not stored under the order_id that was returned")


def check_recording(recording: Recording, cluster: Cluster, clock_tolerance_seconds: float) -> str:
    """Compares every node's tables and the streams with the attempts. Raises Violation."""
    cluster.wait_for_replay(cluster.nodes, timeout=600)
    first_node = cluster.nodes[0]
    requests = convert_attempts(recording.attempts, clock_tolerance_seconds)
    tables = read_equal_tables(cluster.nodes)
    check_tables(tables, requests, first_node.fetch_value("SELECT max(parcel_id) FROM parcels"))
    check_responses(recording.attempts, tables)
    streamed_count = check_streams(recording.streams, requests, tables, fetch_relations(first_node))
    return (f"acknowledged commits: {np.sum(recording.attempts['outcome'] == COMMITTED):,}; "
            f"mode switches: {2 * len(recording.streams)}; "
            f"streamed transactions: {streamed_count:,}")
