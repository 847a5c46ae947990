"""Converts the files of change streams to arrays of transactions."""

import dataclasses
import hashlib
import math
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np

from harness.checker import Violation
from harness.checker.arrays import Chunk
from harness.checker.history import Records
from harness.checker.parsers import Transaction, parse_pgoutput, parse_test_decoding
from harness.checker.rows import get_marker, interpret_changes, interpret_order
from harness.consumer import Stream
from harness.workload import SCRIPTS

# By plugin, the end of a transaction that another one follows.
TRANSACTION_ENDS = {"pgoutput": re.compile(rb"\nC\0.{24}\n(?=B.{20}\n)", re.DOTALL),
                    "test_decoding": re.compile(rb"\nCOMMIT \d+\n(?=BEGIN )")}
# A streamed transaction, or a line of a streamed order. "content" covers all changes, and "digest"
# a marker, a scan's row, or an order's row and the line's. "end_lsn" is 0 if the plugin sends none.
DELIVERY = np.dtype([("script", "u1"), ("key", "i4"), ("increment", "i4"), ("value", "i4"),
                     ("counter", "i8"), ("now", "f8"), ("order_id", "i8"), ("line_index", "u1"),
                     ("digest", "i8"), ("xid", "u4"), ("end_lsn", "i8"), ("content", "i8")])
MARKER_SCRIPT = 255
# Transactions that change only these are skipped.
UNCHECKED_TABLES = {"imports", "products", "checkouts", "checkout_items"}


def describe_changes(transaction: Transaction) -> list[tuple[float, ...]]:
    """Returns the fields of DELIVERY up to "digest", once for each line of an order."""
    changes = transaction.changes
    if marker := get_marker(changes):
        return [(MARKER_SCRIPT, 0, 0, 0, 0, math.nan, 0, 0, hash(marker))]
    table, operation, row = changes[0]
    try:
        if (table, operation) == ("orders", "I"):
            return [(SCRIPTS.index(script), *values, counter, now, int(row[0]), index,
                     hash(row) ^ hash(changes[1 + index][2]))
                    for index, ((script, *values), counter, now)
                    in enumerate(interpret_order(changes))]
        (script, *values), counter, time = interpret_changes(changes)
    except (Violation, ValueError, IndexError) as error:
        raise Violation(f"{transaction}: {error}") from error
    return [(SCRIPTS.index(script), *values, counter, math.nan if time is None else time, 0, 0,
             hash(row))]


def convert_transactions(transactions: Iterable[Transaction]) -> Records:
    return np.array([
        (*fields, transaction.xid, transaction.end_lsn or 0, hash(transaction.changes))
        for transaction in transactions
        if any(table not in UNCHECKED_TABLES for table, _, _ in transaction.changes)
        for fields in describe_changes(transaction)], DELIVERY)


def parse_transactions(plugin: str, data: bytes,
                       relations: Sequence[tuple[int, str]] = ()) -> Iterator[Transaction]:
    return parse_pgoutput(data, relations) if plugin == "pgoutput" else parse_test_decoding(data)


def parse_deliveries(plugin: str, relations: Sequence[tuple[int, str]], chunk: Chunk) -> Records:
    return convert_transactions(parse_transactions(plugin, chunk.read_bytes(), relations))


def read_transactions(stream: Stream) -> Iterator[Transaction]:
    """Yields the transactions that have changes. `stream` must have had one connection."""
    (path,) = stream.paths
    return (transaction for transaction in parse_transactions(stream.plugin, path.read_bytes())
            if transaction.changes)


def join_connections(connections: Sequence[Records]) -> Records:
    """A connection begins at the confirmed position, so it can repeat the last transactions."""
    joined, *later_connections = connections
    for deliveries in later_connections:
        field = "end_lsn" if deliveries["end_lsn"].any() else "xid"
        repeated_count = np.count_nonzero(
            np.isin(deliveries[field], joined[field]) if field == "xid"
            else deliveries[field] <= joined[field].max(initial=0))
        if repeated_count > 0:
            first_index = (joined[field] == deliveries[field][0]).argmax()
            if not joined[first_index:].tobytes().startswith(deliveries[:repeated_count].tobytes()):
                raise Violation("a repeated transaction differs from its first delivery")
        joined = np.append(joined, deliveries[repeated_count:])
    return joined


def compute_file_digest(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def merge_identical_streams(streams: Iterable[Stream]) -> Iterable[Stream]:
    """Replaces streams with equal bytes by one that has the strictest of their bounds."""
    merged: dict[tuple[bytes, ...], Stream] = {}
    for stream in streams:
        key = tuple(map(compute_file_digest, stream.paths))
        other = merged.get(key, stream)
        merged[key] = dataclasses.replace(
            other, markers=other.markers + stream.markers,
            creation_interval=(max(other.creation_interval[0], stream.creation_interval[0]),
                               min(other.creation_interval[1], stream.creation_interval[1])))
    return merged.values()
