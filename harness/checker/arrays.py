"""Array operations that the checks share."""

from collections.abc import Iterator
from mmap import ACCESS_READ, mmap
from pathlib import Path
from re import Pattern
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from harness.checker import Violation
from harness.checker.history import Interval, Records
from harness.workload import SCRIPTS

CHUNK_SIZE = 4 << 20

Array = NDArray[Any]


class Chunk(NamedTuple):
    """A part of a file that one process parses."""

    path: Path
    offset: int
    size: int

    def read_bytes(self) -> bytes:
        with self.path.open("rb") as file:
            file.seek(self.offset)
            return file.read(self.size)


def split_file(path: Path, terminator: Pattern[bytes]) -> Iterator[Chunk]:
    """Yields at least one chunk. All but the last end with `terminator`."""
    offset, size = 0, path.stat().st_size
    if size > CHUNK_SIZE:
        with path.open("rb") as file, mmap(file.fileno(), 0, access=ACCESS_READ) as data:
            while match := terminator.search(data, offset + CHUNK_SIZE):
                yield Chunk(path, offset, match.end() - offset)
                offset = match.end()
    yield Chunk(path, offset, size - offset)


def require_all(is_valid: Array, records: Array, message: str) -> None:
    """Raises Violation with the first of `records` whose element of `is_valid` is false."""
    if not is_valid.all():
        raise Violation(f"{message}: {records.dtype.names or 'row'} = {records[is_valid.argmin()]}")


def has_script(records: Records, script: str) -> Array:
    return np.asarray(records["script"] == SCRIPTS.index(script))


def select_script(records: Records, script: str) -> Records:
    return records.compress(has_script(records, script))


def sum_by_key(keys: Array, increments: Array, key_count: int) -> Array:
    """Returns an array that keys from 1 to `key_count` index."""
    return np.bincount(keys, increments, key_count + 1)


def find_maximum_by_key(keys: Array, values: Array, key_count: int) -> Array:
    maximums = np.full(key_count + 1, -np.inf)
    np.maximum.at(maximums, keys, values)
    return maximums


def pack_signatures(script: Array | int, key: Array, increment: Array, value: Array) -> Array:
    """Returns one integer for each signature."""
    try:
        return np.ravel_multi_index((script, key, increment, value), (4, 1 << 31, 8, 1 << 20))
    except ValueError:
        raise Violation("a key, quantity, depot_id or customer_id is out of range") from None


def get_signatures(records: Records) -> Array:
    return pack_signatures(records["script"], records["key"], records["increment"],
                           records["value"])


def make_increasing(indexes: Array) -> Array:
    """Raises each element as little as possible so that it exceeds its predecessor."""
    steps = np.arange(len(indexes))
    return np.asarray(np.maximum.accumulate(indexes - steps) + steps)


def find_members(subset: Array, superset: Array) -> Array:
    """Returns whether each element of `subset` has an element of its own in sorted `superset`."""
    order = subset.argsort()
    ordered = subset[order]
    ranks = np.arange(len(ordered)) - ordered.searchsorted(ordered)
    is_member = np.empty(len(subset), bool)
    is_member[order] = (superset.searchsorted(ordered) + ranks
                        < superset.searchsorted(ordered, "right"))
    return is_member


def classify_requests(requests: Records, interval: Interval) -> tuple[Array, Array]:
    """Returns which requests must be, and which can be, visible at an instant in `interval`."""
    return requests["end"] < interval[0], requests["start"] <= interval[1]


def pack_pairs(first: Array, second: Array) -> Array:
    """Returns complex numbers, which sort by `first` and then by `second`."""
    return np.column_stack((first, second)).astype(np.float64).view(np.complex128).ravel()
