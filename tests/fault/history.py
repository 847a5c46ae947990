"""What clients sent and received, as one file of JSON lines for each client process.

Times are seconds on the monotonic clock of the one machine that runs all clients. A node is
identified by its index in the list of addresses.
"""

import bisect
import itertools
import json
import os
import re
import threading
from dataclasses import dataclass, field
from datetime import datetime
from time import monotonic
from typing import NamedTuple

ACCOUNT_COUNT = 16
SUCCESS, ERROR, UNKNOWN = "success", "error", "unknown"


class Violation(NamedTuple):
    guarantee: str
    description: str


class Account(NamedTuple):
    """A row version. The ids are those of the last two transfers that changed it, or 0."""

    id: int
    version: int
    balance: int
    transfer_id: int
    previous_transfer_id: int


class Delivery(NamedTuple):
    """A streamed transaction: its updates of accounts and its inserts into transfers."""

    time: float
    end_lsn: int
    accounts: list
    transfers: list

    @property
    def transfer_id(self):
        return self.transfers[0][0] if self.transfers else None


class DatasetDelivery(NamedTuple):
    """A streamed transaction of a dataset, with the digest of its changes."""

    time: float
    end_lsn: int
    change_id: int
    digest: str


@dataclass(kw_only=True)
class Operation:
    node: int = 0
    start_time: float = 0
    end_time: float = 0
    outcome: str = SUCCESS
    sqlstate: str | None = None
    message: str | None = None
    # Whether the session had been told, before start_time, that its node is the primary.
    is_on_primary: bool = False
    # How long the session had been idle at start_time. An error can date from that time.
    idle_seconds: float = 0
    accounts: list = field(default_factory=list)

    def __post_init__(self):
        self.accounts = [Account(*row) for row in self.accounts]


@dataclass(kw_only=True)
class Transfer(Operation):
    """`accounts` has the versions that it wrote, if its statements returned them."""

    id: int
    source: int
    target: int
    amount: int
    is_repeatable_read: bool = False
    # When COMMIT was sent, or None if it was not.
    commit_time: float | None = None

    def get_balance_changes(self):
        return {self.source: -self.amount, self.target: self.amount}

    def get_row(self):
        return [self.id, self.source, self.target, self.amount]


@dataclass(kw_only=True)
class Read(Operation):
    """One snapshot of all accounts."""


@dataclass(kw_only=True)
class Creation(Operation):
    """`accounts` has the slot's exported snapshot, if the client read it."""

    slot: str
    is_local: bool = False
    has_timeout: bool = False
    start_lsn: int = 0

    def has_lost_quorum(self):
        """Whether the node answered 08007. The driver omits the SQLSTATE of a fatal error."""
        return self.outcome == UNKNOWN and "no quorum confirmed" in (self.message or "")


@dataclass(kw_only=True)
class Stream(Operation):
    """One START_REPLICATION, which succeeds if the consumer ends it, or one SQL function call."""

    slot: str
    # A call of pg_logical_slot_get_binary_changes, which confirms all that it returns.
    is_poll: bool = False
    requested_lsn: int = 0
    # The highest position that the consumer had confirmed or requested at start_time.
    confirmed_lsn: int = 0
    is_inside_transaction: bool = False
    publication_names: str = "history"
    deliveries: list = field(default_factory=list, repr=False)
    dataset_deliveries: list = field(default_factory=list, repr=False)

    def __post_init__(self):
        self.dataset_deliveries = [DatasetDelivery(*fields) for fields in self.dataset_deliveries]
        self.deliveries = [Delivery(time, lsn, [Account(*row) for row in accounts], transfers)
                           for time, lsn, accounts, transfers in self.deliveries]

    def is_slot_invalidated(self):
        return self.sqlstate == "55000" and "invalidated" in self.message


@dataclass(kw_only=True)
class Drop(Operation):
    slot: str


@dataclass(kw_only=True)
class Listing(Operation):
    """The names of the valid slots in pg_replication_slots."""

    slots: list = field(default_factory=list)


@dataclass(kw_only=True)
class LevelCheck(Operation):
    """With no slot left, the primary ran checkpoints until it was lean or a timeout expired."""

    checkpoint_count: int = 0
    level: str | None = None


@dataclass(kw_only=True)
class FinalState(Operation):
    """A node's data after all clients have stopped. `digests` covers each table."""

    transfers: list = field(default_factory=list, repr=False)
    digests: dict = field(default_factory=dict)
    slots: list = field(default_factory=list)
    level: str = "replica"


@dataclass(kw_only=True)
class DatasetChange(Operation):
    """A transaction that makes `version` of a dataset."""

    dataset: str
    id: int
    version: int | None = None
    sequence_value: int | None = None
    xid: int | None = None
    # When COMMIT was sent, or None if it was not.
    commit_time: float | None = None


@dataclass(kw_only=True)
class DatasetRead(Operation):
    """One snapshot, with a digest for each of the dataset's queries."""

    dataset: str
    version: int = 0
    digests: list = field(default_factory=list)
    # The slot that exported the snapshot.
    slot: str | None = None
    is_final: bool = False


@dataclass(kw_only=True)
class DatasetCommits(Operation):
    """A node's (id, dataset, version) rows after all clients have stopped, in version order."""

    rows: list = field(default_factory=list, repr=False)


@dataclass(kw_only=True)
class IndexBuild(Operation):
    """DROP INDEX CONCURRENTLY and CREATE INDEX CONCURRENTLY."""


@dataclass(kw_only=True)
class RacingInsert(Operation):
    """An insert of a child row whose parent may be missing or about to be deleted."""


@dataclass(kw_only=True)
class Movement(Operation):
    """A transaction that adds `amount` to the reservable quantity of an item."""

    id: int
    item: int
    amount: int
    # When COMMIT was sent, or None if it was not.
    commit_time: float | None = None


@dataclass(kw_only=True)
class StockRead(Operation):
    """One statement's (item, quantity, movement_count, movement ids, audit_count, audit ids)."""

    rows: list = field(default_factory=list)
    # The open transaction that contains the read, after its update.
    movement_id: int | None = None
    is_final: bool = False


@dataclass(kw_only=True)
class IndexRead(Operation):
    """The same aggregates of one snapshot, from the table and through the index of `column`."""

    column: str
    table_result: list = field(default_factory=list)
    index_result: list = field(default_factory=list)
    uses_index: bool = False


@dataclass(kw_only=True)
class ReplicatedWrite(Operation):
    """A statement of tests.integration.backfill_load."""


@dataclass(kw_only=True)
class ReplicaStream(Operation):
    """One stream or SQL function call of a backfill slot."""

    slot: str
    requested_lsn: int = 0
    # The (end LSN, xid, checksum of the messages and their LSNs) of each transaction.
    transactions: list = field(default_factory=list, repr=False)
    # The change that did not fit the consumer's rows, after which it gives up.
    mismatch: str | None = None

    is_slot_invalidated = Stream.is_slot_invalidated


@dataclass(kw_only=True)
class ReplicaComparison(Operation):
    """A consumer has finished its backfill, and has all that committed before start_time."""

    slot: str
    # The (table, row) pairs that only the consumer has, and that only the primary has.
    extra_rows: list = field(default_factory=list)
    missing_rows: list = field(default_factory=list)
    # The consumer's (item, quantity, movement_count) rows, and the items of its shard.
    stock_rows: list = field(default_factory=list, repr=False)
    items: list = field(default_factory=list, repr=False)


@dataclass(kw_only=True)
class BulkLoad(Operation):
    """A transaction that inserts `row_count` consecutive ids into a partition, and notifies."""

    id: int
    lane: int
    first_id: int
    row_count: int
    # When COMMIT was sent, or None if it was not.
    commit_time: float | None = None


@dataclass(kw_only=True)
class CargoRead(Operation):
    """One snapshot's (id, lane, first_id, row_count) of loads, and summaries of their rows."""

    loads: list = field(default_factory=list, repr=False)
    # For each access path, the (load id, partition, row count, sum of ids) rows.
    summaries: list = field(default_factory=list)
    is_final: bool = False


@dataclass(kw_only=True)
class Listening(Operation):
    """The notifications of one session, whose LISTEN succeeded before start_time."""

    load_ids: list = field(default_factory=list, repr=False)


@dataclass(kw_only=True)
class MemberList(Operation):
    """The (id, name, state) rows of walshift_members."""

    members: list = field(default_factory=list)
    next_id: int = 0
    is_final: bool = False


@dataclass(kw_only=True)
class Fault(Operation):
    """Lasts until the cluster has recovered from it."""

    name: str
    nodes: list
    is_disk_replaced: bool = False
    is_disk_filled: bool = False
    # The nodes that had no damaged file at start_time.
    intact_nodes: list = field(default_factory=list)
    # The nodes whose processes ran from the end of the previous fault to end_time.
    surviving_nodes: list = field(default_factory=list)


@dataclass(kw_only=True)
class LeadershipChange(Operation):
    """A node may have lost its primary. On a loaded machine, that needs no injected fault."""


@dataclass(kw_only=True)
class ZoneConfinement(Operation):
    """No node outside `zone` could sync its disk."""

    zone: str


OPERATION_TYPES = {subclass.__name__: subclass for subclass in Operation.__subclasses__()}


class HistoryWriter:
    """Thread-safe. Each process needs its own."""

    def __init__(self, directory):
        self._file = (directory / f"history-{os.getpid()}.jsonl").open("a", buffering=1)
        self._lock = threading.Lock()

    def append_leadership_changes(self, log):
        clock_offset = datetime.now().timestamp() - monotonic()
        for timestamp in re.findall(r"(?m)^(\S+Z) \w+: term \d+: primary is ", log):
            log_time = datetime.fromisoformat(timestamp).timestamp() - clock_offset
            self.append(LeadershipChange(start_time=log_time, end_time=log_time))

    def append(self, operation):
        line = json.dumps({"type": type(operation).__name__, **vars(operation)}) + "\n"
        with self._lock:
            self._file.write(line)


class History:
    def __init__(self, operations):
        self.operations = sorted(operations, key=lambda operation: operation.start_time)

    def select(self, operation_type, outcome=None):
        """Returns the matching operations in the order of their start."""
        return [operation for operation in self.operations
                if type(operation) is operation_type and outcome in (None, operation.outcome)]


class RunningMaximum:
    """The greatest value up to each time, of (time, value) pairs."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self._times = [time for time, _ in pairs]
        self._maximums = list(itertools.accumulate((value for _, value in pairs), max, initial=0))

    def get_before(self, time):
        return self._maximums[bisect.bisect_left(self._times, time)]


def load_history(directory):
    operations = []
    for path in directory.glob("history-*.jsonl"):
        with path.open() as lines:
            operations += (OPERATION_TYPES[fields.pop("type")](**fields)
                           for fields in map(json.loads, lines))
    return History(operations)
