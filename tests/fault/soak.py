"""One cluster under random faults for hours, in rounds that each have their own tables and history.

A round's history is checked in full and then deleted, so the checker's memory, disk space and time
depend only on the length of a round. Every round leaves the cluster with the same data, so whatever
a node then uses more than before has leaked.
"""

import itertools
import os
import random
import shutil
import time

from harness.checker import Violation
from harness.program import print_progress
from harness.system import create_directory, wait_until
from tests.fault.faults import DISK_FILLING_KINDS, FAULT_NAMES
from tests.fault.soak_resources import IDLE, UNDER_LOAD, ResourceMonitor
from tests.fault.testbed import MIB, start_nodes, wait_for_roles
from tests.fault.trial import run_workload

# The default budget would let the caches grow for the whole run, which looks like a leak.
SETTINGS = {"max_wal_size": "32MB", "memory_budget": "256MB"}
# By round. With 0, short-lived consumers switch the mode.
CONSUMER_COUNTS = [0, 0, 4]
ARCHIVE_ROWS_PER_ROUND = 100
# A thread of a node's I/O pool ends after 10 s without a job.
IDLE_SECONDS = 11


class Soak:
    def __init__(self, options, nodes, directory):
        self.round_count = self.fault_count = 0
        self._options = options
        self._nodes = nodes
        self._directory = directory / "round"
        self._random = random.Random(options.seed)
        # By node. It may detect the corruption in any later round.
        self._bit_flips = {}

    def run_round(self, inject_faults):
        """Calls inject_faults(trial) under load, checks the history and drops the tables."""
        consumer_count = CONSUMER_COUNTS[self.round_count % len(CONSUMER_COUNTS)]
        # A full disk may invalidate a slot, which ends a permanent consumer.
        self._fault_names = [name for name in FAULT_NAMES
                             if not (consumer_count and name.split(":")[0] in DISK_FILLING_KINDS)]
        self.round_count += 1
        print_progress(f"Round {self.round_count}, with {consumer_count} permanent consumers")
        self._directory.mkdir()
        with run_workload(self._options, self._nodes, self._directory, self._random.random(),
                          consumer_count) as trial:
            for fault in self._bit_flips.values():
                trial.workload.history.append(fault)
            inject_faults(trial)
        self._drop_tables()
        self._extend_archive()
        shutil.rmtree(self._directory)

    def run_random_fault(self, trial):
        # Without it, each fault would begin in the same phase of the mode cycle.
        time.sleep(self._random.uniform(0, 1.2))
        seconds = self._options.max_seconds * self._random.random()**2
        while not (fault := trial.run_fault(self._random.choice(self._fault_names), seconds)):
            pass
        self.fault_count += 1
        if fault.name.startswith("flip"):
            self._bit_flips[fault.nodes[0]] = fault

    def restart_all_nodes(self, trial):
        for name in "stop:all", "kill:all":
            trial.run_fault(name, 0)
            self.fault_count += 1

    def _drop_tables(self):
        with wait_for_roles(self._nodes)[0].connect() as connection:
            connection.execute("DROP SCHEMA IF EXISTS datasets CASCADE")
            for statement, in connection.execute(
                    "SELECT 'DROP PUBLICATION ' || pubname FROM pg_publication UNION ALL SELECT "
                    "'DROP TABLE ' || tablename || ' CASCADE' FROM pg_tables "
                    "WHERE schemaname = 'public' AND tablename <> 'archive' UNION ALL SELECT "
                    "'DROP FUNCTION ' || proname FROM pg_proc "
                    "WHERE pronamespace = 'public'::regnamespace").fetchall():
                connection.execute(statement)

    def _extend_archive(self):
        """Adds rows to the one table that outlives the rounds, and checks it on each node."""
        row_count = self.round_count * ARCHIVE_ROWS_PER_ROUND
        wait_for_roles(self._nodes)[0].execute(
            "CREATE TABLE IF NOT EXISTS archive (id int PRIMARY KEY); INSERT INTO archive SELECT "
            f"generate_series({row_count - ARCHIVE_ROWS_PER_ROUND + 1}, {row_count})")
        for node in self._nodes:
            wait_until(lambda: node.fetch_value("SELECT to_regclass('archive') IS NOT NULL")
                       and node.fetch_value("SELECT max(id) FROM archive") == row_count,
                       f"row {row_count} of archive on {node.name}")
            ids = node.fetch_value("SELECT array_agg(id ORDER BY id) FROM archive")
            if ids != list(range(1, row_count + 1)):
                raise Violation(f"archive on {node.name} does not have ids 1 to {row_count}: {ids}")


def run_soak(options):
    """Keeps one cluster under random faults, and checks its history and resource usage."""
    def inject_random_faults(trial):
        trial.long_lived_nodes = long_lived_nodes
        for _ in repeat_for(options.round_seconds):
            soak.run_random_fault(trial)
            monitor.sample_nodes(UNDER_LOAD)

    # The freed pages that jemalloc retains by default vary by more than the memory's tolerance.
    os.environ.setdefault("MALLOC_CONF", "dirty_decay_ms:0")
    with (create_directory("walshift-soak-") as directory,
          start_nodes(options.binary.resolve(), directory, SETTINGS, 1024 * MIB) as nodes):
        # A restart would hide a leak. These begin as the primary and the cascading standby.
        long_lived_nodes = [nodes[0], nodes[-1]]
        soak, monitor = Soak(options, nodes, directory), ResourceMonitor(nodes)
        for _ in repeat_for(options.seconds):
            soak.run_round(inject_random_faults)
            time.sleep(IDLE_SECONDS)
            for line in monitor.sample_nodes(IDLE):
                print_progress(line)
        soak.run_round(soak.restart_all_nodes)
        monitor.check_growth(long_lived_nodes)
    print_progress(f"Passed {soak.fault_count} faults in {soak.round_count} rounds.")


def repeat_for(seconds):
    """Yields at least once."""
    end_time = time.monotonic() + seconds
    return itertools.takewhile(lambda index: not index or time.monotonic() < end_time,
                               itertools.count())
