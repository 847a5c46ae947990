"""Replays a dataset's committed transactions on the model, and compares what clients saw."""

import bisect
import collections
import itertools

from tests.fault.datasets import DATASETS
from tests.fault.datasets.model import Model
from tests.fault.history import (ERROR, SUCCESS, Creation, DatasetChange, DatasetCommits,
                                 DatasetRead, RunningMaximum, Stream, Transfer, Violation)


def check_datasets(history):
    changes, final_commits = history.select(DatasetChange), history.select(DatasetCommits, SUCCESS)
    if not changes and not final_commits:
        return
    if len({repr(commits.rows) for commits in final_commits}) != 1:
        yield Violation("equal data", "the nodes do not end with one list of dataset commits")
        return
    for field in "sequence_value", "xid":
        for value, count in collections.Counter(
                getattr(change, field) for change in changes).items():
            if value is not None and count > 1:
                yield Violation("no repeated value", f"{count} transactions got {field} {value}")
    for name in DATASETS:
        checker = DatasetChecker(history, name, final_commits[0].rows)
        if violations := list(checker.check_commits()):
            yield from violations  # The model needs a valid sequence of commits.
            continue
        table_digests, change_digests = checker.replay_commits()
        yield from itertools.chain(
            checker.check_contents(table_digests), checker.check_read_versions(),
            checker.check_deliveries(change_digests), checker.check_slot_contents())


class DatasetChecker:
    """Each check yields violations. `commit_rows` defines what has committed."""

    def __init__(self, history, name, commit_rows):
        self.history, self.name, self.dataset = history, name, DATASETS[name]
        self.versions = {change_id: version for change_id, dataset, version in commit_rows
                         if dataset == name}
        self.changes = {change.id: change for change in history.select(DatasetChange)
                        if change.dataset == name}
        self.commits = [self.changes.get(change_id) for change_id in self.versions]
        self.reads = [read for read in history.select(DatasetRead, SUCCESS) if read.dataset == name]
        other_ids = {change.id for change in history.select(DatasetChange)} - self.changes.keys()
        self.streams = [
            (stream, [delivery for delivery in stream.dataset_deliveries
                      if delivery.change_id not in other_ids]
             ) for stream in history.select(Stream) if "datasets" in stream.publication_names]

    def replay_commits(self):
        """Returns the digests of the queries and those of the changes, indexed by version."""
        model, table_digests, change_digests = Model(), [], []
        for steps in itertools.chain([self.dataset.SETUP], (
                self.dataset.plan_change(commit.version, commit.id) for commit in self.commits)):
            change_digests.append(model.apply_steps(steps))
            table_digests.append([model.tables[table].format_digest()
                                  for table, _ in self.dataset.QUERIES])
        return table_digests, change_digests

    def check_commits(self):
        for change in self.changes.values():
            if change.outcome == SUCCESS and change.id not in self.versions:
                yield Violation("no lost commit", f"{change} is not in the final state")
        for (change_id, version), change in zip(self.versions.items(), self.commits):
            if (not change or not change.commit_time or change.outcome == ERROR
                    or change.version != version):
                yield Violation("no phantom commit", f"version {version} of {self.name} is "
                                f"{change_id}; the client recorded {change}")
        if list(self.versions.values()) != list(range(1, len(self.versions) + 1)):
            yield Violation("no lost update", f"the versions of {self.name} repeat or have a gap")

    def check_contents(self, table_digests):
        """Every access path shows the columns and rows of the version in the same snapshot."""
        for read in self.reads:
            if read.version >= len(table_digests) or (
                    read.version and self.commits[read.version - 1].commit_time > read.end_time):
                yield Violation("no dirty read", f"{read} shows an uncommitted version")
            elif read.digests != table_digests[read.version]:
                yield Violation(self.name, f"{read} differs from {table_digests[read.version]}")

    def check_read_versions(self):
        known_versions = RunningMaximum(
            [(operation.end_time, operation.version) for operation in self.reads + self.commits
             if operation.outcome == SUCCESS]
            + [(delivery.time, self.versions.get(delivery.change_id, 0))
               for _, deliveries in self.streams for delivery in deliveries])
        for read in self.reads:
            if read.is_final and read.version != len(self.commits):
                yield Violation("equal data", f"{read} is not version {len(self.commits)}")
            elif read.is_on_primary and read.version < known_versions.get_before(read.start_time):
                yield Violation("no stale read", f"{read} precedes a version that a client knew")

    def check_deliveries(self, change_digests):
        lsns = {}
        for stream, deliveries in self.streams:
            previous_version = None
            for delivery in deliveries:
                version = self.versions.get(delivery.change_id)
                if not version:
                    yield Violation("no phantom delivery", f"{delivery} is not in the final state")
                elif delivery.digest != change_digests[version]:
                    yield Violation("P1", f"{delivery} of {stream} differs from version {version} "
                                    f"of {self.name}: {change_digests[version]}")
                elif lsns.setdefault(version, delivery.end_lsn) != delivery.end_lsn:
                    yield Violation("P1", f"{delivery} also has LSN {lsns[version]}")
                elif delivery.end_lsn <= stream.requested_lsn or (
                        previous_version not in (None, version - 1)):
                    yield Violation("P1", f"{stream} has version {version} of {self.name} at LSN "
                                    f"{delivery.end_lsn}, after version {previous_version}")
                previous_version = version

    def check_slot_contents(self):
        """A slot has each version from its creation or snapshot to its last delivered transfer."""
        transfer_times = {transfer.id: transfer.commit_time
                          for transfer in self.history.select(Transfer)}
        commit_times = [commit.commit_time for commit in self.commits]
        acknowledged_versions = RunningMaximum(
            (commit.end_time, commit.version) for commit in self.commits
            if commit.outcome == SUCCESS)
        snapshot_versions = {read.slot: read.version for read in self.reads}
        slot_versions, last_times = collections.defaultdict(set), collections.defaultdict(float)
        for stream, deliveries in self.streams:
            slot_versions[stream.slot].update(
                filter(None, (self.versions.get(delivery.change_id) for delivery in deliveries)))
            for delivery in stream.deliveries[-1:]:
                last_times[stream.slot] = max(last_times[stream.slot],
                                              transfer_times.get(delivery.transfer_id) or 0)
        for creation in self.history.select(Creation, SUCCESS):
            if (versions := slot_versions.get(creation.slot)) is None:
                continue
            first_version = min([bisect.bisect(commit_times, creation.end_time) + 1, *versions])
            if creation.slot in snapshot_versions:
                first_version = snapshot_versions[creation.slot] + 1
            last_version = max([acknowledged_versions.get_before(last_times[creation.slot]),
                                *versions])
            if versions != set(range(first_version, last_version + 1)):
                yield Violation("P1", f"slot {creation.slot} has versions {sorted(versions)} of "
                                f"{self.name}; expected {first_version} to {last_version}")
