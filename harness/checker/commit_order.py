"""Checks that change streams agree with each other."""

import numpy as np

from harness.checker import Violation
from harness.checker.arrays import Array, require_all
from harness.checker.history import Records
from harness.consumer import Stream
from harness.server import format_lsn

# A field is 0 if the stream does not show it.
COMMIT = np.dtype([("xid", "u4"), ("end_lsn", "i8"), ("content", "i8"), ("predecessor", "u4")])


def look_up_field(commits: Records, field: str, xids: Array) -> Array:
    """Returns 0 for an xid whose `field` is unknown. `commits` is sorted by xid."""
    known = commits.compress(commits[field] != 0)
    indexes = known["xid"].searchsorted(xids)
    found = np.append(known, np.zeros(1, COMMIT)).take(indexes)
    return np.where(found["xid"] == xids, found[field], 0)


class CommitOrder:
    def __init__(self) -> None:
        self._streams: list[Stream] = []
        self._commits: list[Records] = []

    def add_stream(self, stream: Stream, deliveries: Records) -> None:
        if len(deliveries) == 0:
            return
        commits = np.zeros(len(deliveries), COMMIT)
        for field in "xid", "end_lsn", "content":
            commits[field] = deliveries[field]
        commits["predecessor"][1:] = deliveries["xid"][:-1]
        if commits["end_lsn"].any():
            require_all(np.diff(commits["end_lsn"], prepend=0) > 0, deliveries,
                        "the LSN does not exceed its predecessor")
        self._streams.append(stream)
        self._commits.append(commits)

    def check_agreement(self) -> None:
        """Also checks that each stream begins exactly at its slot's LSN, where LSNs are known."""
        if not self._commits:
            return
        commits = np.concatenate(self._commits)
        commits = commits.take(commits["xid"].argsort(kind="stable"))
        for field in "end_lsn", "content", "predecessor":
            known = commits.compress(commits[field] != 0)
            require_all((np.diff(known["xid"]) != 0) | (np.diff(known[field]) == 0), known,
                        f"a transaction's {field} differs in another stream")
        first_xids = np.array([stream_commits["xid"][0] for stream_commits in self._commits])
        previous_xids = look_up_field(commits, "predecessor", first_xids)
        for stream, xid, first_lsn, previous_lsn in zip(
                self._streams, first_xids, look_up_field(commits, "end_lsn", first_xids),
                look_up_field(commits, "end_lsn", previous_xids)):
            if previous_lsn > stream.start_lsn or 0 < first_lsn <= stream.start_lsn:
                raise Violation(f"slot {stream.slot_name}: transaction {xid} is not the first "
                                f"after the slot's start {format_lsn(stream.start_lsn)}")
