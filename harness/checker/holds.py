"""What the times of holds and releases imply about the rows of delivery_holds."""

import numpy as np

from harness.checker.arrays import (Array, classify_requests, find_maximum_by_key, has_script,
                                    select_script, sum_by_key)
from harness.checker.history import HELD_PARCEL_COUNT, Interval, Records
from harness.workload import HOLD, RELEASE


def compute_hold_bounds(requests: Records, interval: Interval) -> tuple[Array, Array]:
    """Bounds hold_count by key, as of an unknown instant in `interval`. A missing row has 0."""
    holds, releases = select_script(requests, HOLD), select_script(requests, RELEASE)
    # The last release of a row committed after its `reset_starts` and before its `reset_ends`.
    reset_starts, reset_ends = (
        find_maximum_by_key(releases["key"][mask], releases[field][mask],
                            HELD_PARCEL_COUNT)[holds["key"]]
        for mask, field in zip(classify_requests(releases, interval), ("start", "end")))
    is_certain, is_possible = classify_requests(holds, interval)
    is_certain &= holds["start"] > reset_ends
    is_possible &= holds["end"] >= reset_starts
    return (sum_by_key(holds["key"], is_certain, HELD_PARCEL_COUNT),
            sum_by_key(holds["key"], is_possible, HELD_PARCEL_COUNT))


def find_certain_effects(requests: Records) -> Array:
    """Returns False for each release that may have found no row to delete."""
    is_certain = ~has_script(requests, RELEASE)
    indexes = np.flatnonzero(~is_certain | has_script(requests, HOLD))
    indexes = indexes[np.lexsort((requests["start"][indexes], requests["key"][indexes]))]
    records, is_hold = requests.take(indexes), is_certain[indexes]
    # Times become ranks on one axis, on which each key has a range of its own.
    times, ranks = np.unique(np.append(records["start"], records["end"]), return_inverse=True)
    key_starts = records["key"].astype(np.int64) * (len(times) + 1)
    starts, ends = key_starts + 1 + ranks.reshape(2, len(records))
    release_starts, release_ends = starts[~is_hold], ends[~is_hold]
    reset_ends = np.maximum(np.maximum.accumulate(np.append(0, release_ends))[:-1],
                            key_starts[~is_hold])
    first_hold_ends = np.minimum.accumulate(np.append(ends[is_hold], np.inf)[::-1])[::-1]
    is_certain[indexes[~is_hold]] = (
        (first_hold_ends[starts[is_hold].searchsorted(reset_ends, "right")] < release_starts)
        & (release_ends < np.append(release_starts, np.inf)[1:]))
    return is_certain
