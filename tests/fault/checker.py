"""Checks a history against each guarantee of docs/guarantees.md. It needs no server."""

import bisect
import collections
import itertools
import math

from harness.server import format_lsn
from tests.fault.bulk_loads import check_bulk_loads
from tests.fault.datasets.checker import check_datasets
from tests.fault.history import (ACCOUNT_COUNT, ERROR, SUCCESS, BulkLoad, Creation, DatasetChange,
                                 Drop, Fault, FinalState, IndexBuild, LeadershipChange, LevelCheck,
                                 Listing, RacingInsert, Read, ReplicaStream, ReplicatedWrite,
                                 Stream, Transfer, Violation, ZoneConfinement)
from tests.fault.inventory.checker import check_inventory
from tests.fault.member_lists import check_member_lists

# Faults that part no node from another.
HARMLESS_KINDS = ("none", "duplication", "abandoned_slot")
# A read that takes this long shows a stall, which peers cannot tell from a pause.
STALL_SECONDS = 0.5
# How long after a change of the primary its former sessions may still be ended.
FAILOVER_SECONDS = 6
# How long a failed creation waits for the primary to remove its slot.
RELEASE_SECONDS = 1
# How long after its client gave up a creation may still reach the primary.
LATE_CREATION_SECONDS = 30


def find_violations(history):
    if not history.select(FinalState, SUCCESS):
        return [Violation("equal data", "the history has no final state")]
    checker = Checker(history)
    return list(itertools.chain(
        checker.check_final_states(), checker.check_commits(), checker.check_row_versions(),
        checker.check_snapshots(), checker.check_primary_reads(), checker.check_deliveries(),
        checker.check_streams(), checker.check_slot_contents(), checker.check_stream_errors(),
        checker.check_listings(), checker.check_levels(), checker.check_sqlstates(),
        checker.check_polls(), checker.check_undone_creations(), checker.check_zones(),
        check_datasets(history), check_inventory(history), check_bulk_loads(history),
        check_member_lists(history)))


def count_operations(history):
    counts = collections.Counter(
        " ".join(filter(None, [type(operation).__name__, vars(operation).get("dataset"),
                               operation.outcome]))
        for operation in history.operations if type(operation) not in (Fault, LeadershipChange))
    counts.update("DatasetDelivery" for stream in history.select(Stream)
                  for _ in stream.dataset_deliveries)
    counts["Delivery"] = sum(len(stream.deliveries) for stream in history.select(Stream))
    counts["Poll"] = sum(stream.is_poll for stream in history.select(Stream))
    return counts


class Checker:
    """Each check yields violations. The first node's final state defines what has committed."""

    def __init__(self, history):
        self.history = history
        self.final_states = history.select(FinalState, SUCCESS)
        self.faults = history.select(Fault)
        self.disruptions = list(self._generate_disruptions())
        self.streams = history.select(Stream)
        self.creations = {creation.slot: creation for creation in history.select(Creation)}
        self.transfers = {transfer.id: transfer for transfer in history.select(Transfer)}
        self.commits = {row[0]: self.transfers[row[0]] for row in self.final_states[0].transfers
                        if row[0] in self.transfers and self.transfers[row[0]].commit_time}
        self.deliveries = {}
        for stream in self.streams:
            for delivery in stream.deliveries:
                if delivery.time <= self.deliveries.get(delivery.end_lsn, delivery).time:
                    self.deliveries[delivery.end_lsn] = delivery
        self.observations = list(self._generate_observations())

    def check_final_states(self):
        first = self.final_states[0]
        for state in self.final_states:
            for name in "accounts", "transfers", "digests":
                if getattr(state, name) != getattr(first, name):
                    yield Violation("equal data", f"nodes {first.node} and {state.node} have "
                                    f"different {name}")
            if state.slots or state.level != "replica":
                yield Violation("P4", f"node {state.node} ends with slots {state.slots} and "
                                f"level {state.level}")

    def check_commits(self):
        for transfer in self.transfers.values():
            if transfer.outcome == SUCCESS and transfer.id not in self.commits:
                yield Violation("no lost commit", f"{transfer} is not in the final state")
        versions, balances = collections.Counter(), collections.Counter()
        for row in self.final_states[0].transfers:
            transfer = self.commits.get(row[0])
            if not transfer or transfer.outcome == ERROR or transfer.get_row() != list(row):
                yield Violation("no phantom commit", f"the final state has {row}; the client "
                                f"recorded {self.transfers.get(row[0])}")
            else:
                versions.update([transfer.source, transfer.target])
                balances.update(transfer.get_balance_changes())
        for account in self.final_states[0].accounts:
            if (account.version, account.balance) != (versions[account.id], balances[account.id]):
                yield Violation("no lost update", f"the final state has {account}; expected version"
                                f" {versions[account.id]} and balance {balances[account.id]}")

    def check_zones(self):
        for confinement, transfer in itertools.product(self.history.select(ZoneConfinement),
                                                       self.history.select(Transfer, SUCCESS)):
            if (confinement.start_time < transfer.commit_time
                    and transfer.end_time < confinement.end_time):
                yield Violation("I10", f"{transfer} was stored only in zone {confinement.zone}")

    def check_row_versions(self):
        contents, versions = {}, {}
        for time, account_id, version, balance, transfer_id in self.observations:
            transfer = self.commits.get(transfer_id)
            if (version, balance, transfer_id) != (0, 0, 0) and (
                    not transfer or transfer.commit_time > time):
                yield Violation("no dirty read", f"account {account_id} showed the uncommitted "
                                f"transfer {transfer_id} at {time}")
            content = balance, transfer_id
            if (contents.setdefault((account_id, version), content) != content
                    or versions.setdefault((account_id, transfer_id), version) != version):
                yield Violation("no lost update", f"version {version} of account {account_id}, "
                                f"seen as {content} at {time}, conflicts with another observation")

    def check_snapshots(self):
        exports = [creation for creation in self.creations.values() if creation.accounts]
        for read in self.history.select(Read, SUCCESS) + exports + self.final_states:
            if (sorted(account.id for account in read.accounts) != list(range(ACCOUNT_COUNT))
                    or sum(account.balance for account in read.accounts) != 0):
                yield Violation("consistent snapshots", f"{read} lacks a row or part of a transfer")

    def check_primary_reads(self):
        """A read must include all that any client knew to be committed when the read began."""
        versions = {(account_id, transfer_id): version
                    for _, account_id, version, _, transfer_id in self.observations}
        events = [(time, "observation", (account_id, version))
                  for time, account_id, version, _, _ in self.observations]
        for transfer in self.history.select(Transfer, SUCCESS):
            for account_id in transfer.source, transfer.target:
                events.append((transfer.start_time, "request", (account_id, transfer.id)))
                events.append((transfer.end_time, "response", (account_id, transfer.id)))
        events += [(read.start_time, "read", read) for read in self.history.select(Read, SUCCESS)
                   if read.is_on_primary]
        minimums = collections.Counter()
        for _, kind, subject in sorted(events, key=lambda event: event[0]):
            if kind == "request":
                # A version that nobody saw still exceeds those committed before its request.
                versions.setdefault(subject, minimums[subject[0]] + 1)
            elif kind != "read":
                version = versions[subject] if kind == "response" else subject[1]
                minimums[subject[0]] = max(minimums[subject[0]], version)
            elif any(account.version < minimums[account.id] for account in subject.accounts):
                yield Violation("no stale read", f"{subject} precedes versions {dict(minimums)}")

    def check_deliveries(self):
        lsns = {}
        for lsn, delivery in self.deliveries.items():
            transfer = self.commits.get(delivery.transfer_id)
            if delivery.transfers and not transfer:
                yield Violation("no phantom delivery", f"{delivery} is not in the final state")
            elif (not transfer or delivery.transfers != [transfer.get_row()]
                  or [(account.id, account.transfer_id) for account in delivery.accounts]
                  != [(transfer.source, transfer.id), (transfer.target, transfer.id)]):
                yield Violation("P1", f"{delivery} is not the whole of {transfer}")
            elif lsns.setdefault(transfer.id, lsn) != lsn:
                yield Violation("P1", f"{delivery} also has LSN {lsns[transfer.id]}")

    def check_streams(self):
        """A stream is a contiguous part of what all streams delivered, from the right position."""
        all_lsns = sorted(self.deliveries)
        for stream in self.streams:
            if not stream.deliveries:
                continue
            lsns = [delivery.end_lsn for delivery in stream.deliveries]
            start_lsn = max(self.creations[stream.slot].start_lsn, stream.requested_lsn)
            index = bisect.bisect_left(all_lsns, lsns[0])
            if lsns != all_lsns[index:index + len(lsns)]:
                yield Violation("P1", f"{stream} skips, repeats or reorders transactions")
            if lsns[0] <= start_lsn:
                yield Violation("P1", f"{stream} starts too early, at {lsns[0]}")
            if start_lsn and index and all_lsns[index - 1] > max(start_lsn, stream.confirmed_lsn):
                yield Violation("P1", f"{stream} skips the unconfirmed LSN {all_lsns[index - 1]}")
            for delivery in stream.deliveries:
                if delivery[1:] != self.deliveries[delivery.end_lsn][1:]:
                    yield Violation("P1", f"{delivery} differs between streams")

    def check_polls(self):
        """Without a fault, a call repeats nothing, and the previous call does not block it."""
        previous_polls, delivery_times = {}, {}
        for poll in filter(lambda stream: stream.is_poll, self.streams):
            previous = previous_polls.get(poll.slot)
            if (poll.sqlstate == "55006" and previous and previous.outcome == SUCCESS
                    and not self._find_faults(previous.start_time, poll.end_time)):
                yield Violation("no repeats", f"{poll} found its slot in use without a fault")
            previous_polls[poll.slot] = poll
            for delivery in poll.deliveries:
                earlier_time = delivery_times.get((poll.slot, delivery.end_lsn))
                if earlier_time is not None and not self._find_faults(earlier_time, poll.end_time):
                    yield Violation("no repeats", f"{poll} repeats {delivery} without a fault")
                delivery_times[poll.slot, delivery.end_lsn] = poll.start_time

    def check_slot_contents(self):
        """Finds gaps that all streams share, from row versions and from the writers' times."""
        slot_deliveries = collections.defaultdict(dict)
        for stream in self.streams:
            for delivery in stream.deliveries:
                slot_deliveries[stream.slot][delivery.end_lsn] = delivery
        commits = sorted(self.commits.values(), key=lambda transfer: transfer.commit_time)
        commit_times = [transfer.commit_time for transfer in commits]
        for slot, deliveries in slot_deliveries.items():
            creation = self.creations[slot]
            yield from self._check_version_sequence(creation, deliveries)
            ids = {delivery.transfer_id for delivery in deliveries.values()} & self.commits.keys()
            last_time = max((self.commits[transfer_id].commit_time for transfer_id in ids),
                            default=0)
            for transfer in commits[bisect.bisect(commit_times, creation.end_time):
                                    bisect.bisect(commit_times, last_time)]:
                if (creation.outcome == transfer.outcome == SUCCESS
                        and transfer.end_time < last_time and transfer.id not in ids):
                    yield Violation("P1", f"slot {slot} omits {transfer}")
            # Its start_lsn is the standby's replay position, which acknowledged commits can follow.
            if creation.is_local and not creation.is_on_primary:
                continue
            for transfer in map(self.commits.get, ids):
                if transfer.outcome == SUCCESS and transfer.end_time < creation.start_time:
                    yield Violation("P1", f"slot {slot} delivers the earlier {transfer}")

    def check_stream_errors(self):
        for stream in self.streams:
            creation = self.creations[stream.slot]
            faults = self._find_faults(creation.start_time, stream.end_time)
            if stream.sqlstate and stream.is_inside_transaction:
                yield Violation("P2", f"{stream} failed inside a transaction")
            # An off record invalidates the local slots of standbys.
            may_be_on_standby = creation.is_local and (
                not creation.is_on_primary or self._is_disrupted(stream, creation.start_time))
            if (stream.is_slot_invalidated() and not may_be_on_standby
                    and not any(fault.is_disk_filled for fault in faults)):
                yield Violation("P2", f"{stream} found its slot invalidated without a cause")
            # Another standby may not have replayed the creation yet.
            must_exist = stream.is_on_primary or stream.node == creation.node
            if (stream.sqlstate == "42704" and creation.outcome == SUCCESS and must_exist
                    and not self._is_local_slot_replaced(creation, stream.end_time)):
                yield Violation("no lost slot", f"{stream} did not find {creation}")

    def check_listings(self):
        drop_times = {drop.slot: drop.end_time for drop in self.history.select(Drop, SUCCESS)}
        for listing in self.history.select(Listing, SUCCESS):
            for creation in filter(None, map(self.creations.get, listing.slots)):
                if creation.outcome == ERROR:
                    yield Violation("P4", f"{listing} has the slot of the failed {creation}")
                if (listing.is_on_primary
                        and drop_times.get(creation.slot, math.inf) < listing.start_time
                        and not self._is_local_slot_replaced(creation, listing.end_time)):
                    yield Violation("P4", f"{listing} has the dropped slot {creation.slot}")

    def check_undone_creations(self):
        """A node that answered 08007 drops the unused slot before it creates the next one."""
        used_slots = {use.slot for use in self.streams + self.history.select(Drop)}
        for creation in self.creations.values():
            if not creation.has_lost_quorum() or creation.slot in used_slots:
                continue
            undo_time = min((later.end_time for later in self.history.select(Creation, SUCCESS)
                             if later.node == creation.node and not later.is_local
                             and later.start_time > creation.end_time), default=math.inf)
            if all(creation.node in fault.surviving_nodes
                   for fault in self._find_faults(creation.start_time, undo_time)):
                for listing in self.history.select(Listing, SUCCESS):
                    if (listing.start_time > undo_time and creation.slot in listing.slots
                            and (listing.is_on_primary or listing.node == creation.node)):
                        yield Violation("P4", f"{listing} has the slot of the undone {creation}")

    def check_levels(self):
        # The others were answered only after the primary had removed their slots.
        failures = [creation for creation in self.creations.values()
                    if creation.outcome != SUCCESS and (
                        creation.end_time - creation.start_time >= RELEASE_SECONDS
                        or self._is_disrupted(creation))]
        previous_time = 0
        for check in self.history.select(LevelCheck, SUCCESS):
            # The primary cannot know at once that a node which it cannot reach has given up a
            # creation. Lean mode must still return before the check's timeout.
            may_be_late = any(
                failure.start_time < check.end_time and failure.end_time > (
                    previous_time if failure.sqlstate == "57014"
                    else check.start_time - LATE_CREATION_SECONDS) for failure in failures)
            if check.level == "logical" or (
                    check.level and check.checkpoint_count > 2 and not may_be_late):
                yield Violation("P4", f"lean mode did not return in two checkpoints: {check}")
            previous_time = check.end_time

    def check_sqlstates(self):
        for operation in self.history.operations:
            if operation.sqlstate and not self._is_error_explained(operation):
                yield Violation("clear errors", f"no fault explains {operation}")

    def _is_error_explained(self, operation):
        kind, message = type(operation), operation.message or ""
        is_local_creation = kind is Creation and operation.is_local
        match operation.sqlstate:
            case "42P07" | "42704" | "55006" if kind is IndexBuild:
                return self._has_concurrent_build(operation)
            case "42704" | "55006":  # See also check_stream_errors and check_polls.
                return kind in (Stream, ReplicaStream, Drop)
            case "57014" if kind is BulkLoad:
                return "user request" in message  # From cancel_commits.
            case "57014":
                return kind is Creation and operation.has_timeout
            case "40001" if "concurrent update" in message:
                return kind is Transfer and operation.is_repeatable_read
            case "40001" if "concurrent schema change" in message:
                return kind in (DatasetChange, IndexBuild, RacingInsert, ReplicatedWrite)
            case "55000" if kind in (Stream, ReplicaStream) and operation.is_slot_invalidated():
                return True  # See check_stream_errors and check_replica_errors.
            case "40001" | "55000" if is_local_creation and not operation.is_on_primary:
                return True  # The primary is lean, or an off record follows.
            case "55000":
                return ((kind in (Stream, ReplicaStream) or is_local_creation)
                        and self._is_disrupted(operation))
            case "08006" | "08007" | "25006" | "40001" | "57P01" | "57P03":
                return self._is_disrupted(operation)
            case "53100":
                # A large transaction may not use the disk's reserve, so it fails earlier.
                return any(fault.name.startswith("full_disk")
                           or fault.is_disk_filled and "large transaction" in message
                           for fault in self._find_faults(operation.start_time, operation.end_time))
            case "XX001":
                return any(fault.name.startswith("flip") and self._may_run_on(operation, fault)
                           and not any(fault.nodes[0] in later.intact_nodes for later in self.faults
                                       if fault.end_time <= later.start_time < operation.start_time)
                           for fault in self._find_faults(0, operation.end_time))
            case "58030":
                return any(fault.name.startswith("failed_sync")
                           and self._may_run_on(operation, fault)
                           for fault in self._find_faults(operation.start_time, operation.end_time))
        return False

    def _may_run_on(self, operation, fault):
        """A relayed session runs on the fault's target only if that is or becomes the primary."""
        if operation.node in fault.nodes:
            return True
        primary_operations = (
            other for other in self.history.operations
            if other.is_on_primary and other.node in fault.nodes
            and other.end_time > fault.start_time
            and other.start_time < operation.end_time + FAILOVER_SECONDS)
        if operation.node is None:
            return fault.name.endswith(":primary") or any(primary_operations)
        # A former primary relays its sessions too.
        return operation.is_on_primary and self._is_disrupted(operation) and any(
            other.start_time > fault.start_time
            and other.end_time > operation.start_time - FAILOVER_SECONDS
            for other in primary_operations)

    def _has_concurrent_build(self, build):
        """A former primary's builder moves to the successor, which has a builder of its own.

        One that got 42P07 has created no index, but it has dropped the previous one.
        """
        return any(other.node != build.node
                   and (other.sqlstate != "42P07" or build.sqlstate == "42704")
                   and other.start_time < build.end_time and build.start_time < other.end_time
                   for other in self.history.select(IndexBuild))

    def _is_disrupted(self, operation, start_time=None):
        """Whether nodes may have lost contact between `start_time` and the operation's end."""
        if start_time is None:
            start_time = operation.start_time - operation.idle_seconds
        return any(start <= operation.end_time and start_time <= end
                   for start, end in self.disruptions)

    def _generate_disruptions(self):
        """Yields the intervals of injected faults, and of those that a loaded machine causes."""
        for fault in self.faults:
            if fault.name.split(":")[0] not in HARMLESS_KINDS:
                yield fault.start_time, fault.end_time
        for change in self.history.select(LeadershipChange):
            yield change.start_time - STALL_SECONDS, change.end_time + FAILOVER_SECONDS
        for read in self.history.select(Read):
            if read.end_time - read.start_time >= STALL_SECONDS:
                yield read.start_time, read.end_time + FAILOVER_SECONDS

    def _check_version_sequence(self, creation, deliveries):
        versions = {account.id: account.version for account in creation.accounts}
        for lsn in sorted(deliveries):
            for account in deliveries[lsn].accounts:
                if versions.get(account.id, account.version - 1) != account.version - 1:
                    yield Violation("P1", f"slot {creation.slot} has {account} at "
                                    f"{format_lsn(lsn)} after version {versions[account.id]}")
                versions[account.id] = account.version

    def _find_faults(self, start_time, end_time):
        return [fault for fault in self.faults
                if fault.start_time <= end_time and start_time <= fault.end_time]

    def _is_local_slot_replaced(self, creation, time):
        return creation.is_local and any(fault.is_disk_replaced and creation.node in fault.nodes
                                         for fault in self._find_faults(creation.start_time, time))

    def _generate_observations(self):
        """Yields (time, account, version, balance, transfer) for rows presented as committed."""
        results = [(operation.end_time, operation.accounts, type(operation) is not Transfer
                    or operation.outcome == SUCCESS) for operation in self.history.operations]
        results += [(delivery.time, delivery.accounts, True)
                    for delivery in self.deliveries.values()]
        for time, accounts, is_committed in results:
            for account in accounts:
                if is_committed:
                    yield time, account.id, account.version, account.balance, account.transfer_id
                # A row also reveals its predecessor, even to a writer that then rolls back.
                if transfer := self.transfers.get(account.transfer_id):
                    change = transfer.get_balance_changes().get(account.id, 0)
                    yield (time, account.id, account.version - 1, account.balance - change,
                           account.previous_transfer_id)
