"""What clients sent and received, as one file of JSON lines for each client process.

Times are seconds on the monotonic clock of the one machine that runs all clients. A node is
identified by its index in the list of addresses.
"""

import json
import os
import threading
from dataclasses import dataclass, field
from typing import NamedTuple

ACCOUNT_COUNT = 16
SUCCESS, ERROR, UNKNOWN = "success", "error", "unknown"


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
    start_lsn: int = 0


@dataclass(kw_only=True)
class Stream(Operation):
    """One START_REPLICATION. Success means that the consumer ended it."""

    slot: str
    requested_lsn: int = 0
    # The highest position that the consumer had confirmed or requested at start_time.
    confirmed_lsn: int = 0
    is_inside_transaction: bool = False
    deliveries: list = field(default_factory=list, repr=False)

    def __post_init__(self):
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
class Fault(Operation):
    """Lasts until the cluster has recovered from it."""

    name: str
    nodes: list
    is_disk_replaced: bool = False
    is_disk_filled: bool = False


OPERATION_TYPES = {each.__name__: each for each in Operation.__subclasses__()}


class HistoryWriter:
    """Thread-safe. Each process needs its own."""

    def __init__(self, directory):
        self._file = (directory / f"history-{os.getpid()}.jsonl").open("a", buffering=1)
        self._lock = threading.Lock()

    def append(self, operation):
        line = json.dumps({"type": type(operation).__name__, **vars(operation)}) + "\n"
        with self._lock:
            self._file.write(line)


class History:
    def __init__(self, operations):
        self.operations = sorted(operations, key=lambda operation: operation.start_time)

    def select(self, operation_type, outcome=None):
        """Returns the matching operations in the order of their start."""
        return [each for each in self.operations
                if type(each) is operation_type and outcome in (None, each.outcome)]


def load_history(directory):
    operations = []
    for path in directory.glob("history-*.jsonl"):
        with path.open() as lines:
            operations += (OPERATION_TYPES[fields.pop("type")](**fields)
                           for fields in map(json.loads, lines))
    return History(operations)
