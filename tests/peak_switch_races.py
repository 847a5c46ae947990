"""Runs the races of the mode switch at the peak day's rate, in three zones and with backfills.

The release build has no injection points, so random delays vary the interleavings, and the counts
of the outcomes show which occurred.
"""

import collections
import contextlib
import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from psycopg.pq import DiagnosticField

from bench.drill.load import PoolOptions, start_load
from bench.drill.recording import Recording, check_recording
from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import start_walshift
from harness.experiment import ParallelLoadExperiment, insert_marker
from harness.program import (MissedTarget, add_count_option, create_parser, print_progress,
                             run_program)
from harness.system import create_directory, wait_until
from harness.workload import compute_latency_ms, set_reservable
from tests.integration.slot_support import SUCCESS, ZONES, create_slot, drop_all_slots, list_slots
from tests.integration.strict_consumer import StrictConsumer

MAX_COMMIT_LATENCY_MS = 200
WARMUP_SECONDS = 3
MAX_DELAY_MS = 10
BACKFILLED_ROW_COUNT = 200
CHECK_THREAD_COUNT = 8
STANDBY_EVENTS = "off", "promotion", "off_then_on", "other_promotion"


class EventWriter:
    """Inserts two rows per transaction. Most slots publish only these, but read all of the WAL."""

    def __init__(self, cluster):
        self._server = cluster.make_primary_endpoint()
        self._server.execute(
            "TRUNCATE events; INSERT INTO events SELECT generate_series(1, "
            f"{BACKFILLED_ROW_COUNT})")
        self.last_id = BACKFILLED_ROW_COUNT  # Later ids have not been sent to the server.
        self._is_stopping = threading.Event()

    @contextlib.contextmanager
    def write_events(self):
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(self._insert_rows)
            try:
                yield self
                final_id = self.last_id + 10
                wait_until(lambda: self.last_id > final_id or future.done(), "five more commits")
            finally:
                self._is_stopping.set()
            future.result()

    def _insert_rows(self):
        with self._server.connect() as connection:
            while not self._is_stopping.wait(0.002):
                self.last_id += 2
                connection.execute("INSERT INTO events VALUES (%s), (%s)",
                                   [self.last_id - 1, self.last_id])


class Creation:
    """A session that creates one slot, without a thread of its own."""

    def __init__(self, stack, node, name, scope, has_backfill):
        self.node = node
        self.scope = scope
        self.has_backfill = has_backfill
        self.consumer = StrictConsumer(name, "pgoutput")
        self.connection = stack.enter_context(node.connect(
            options=f"-c logical_slot_scope={scope} -c logical_slot_backfill={has_backfill}"))

    def send_request(self):
        self.connection.pgconn.send_query(
            f"SELECT pg_create_logical_replication_slot('{self.consumer.slot_name}', 'pgoutput')"
            .encode())

    def read_result(self, writer):
        results = list(iter(self.connection.pgconn.get_result, None))
        self.sql_state = (results[-1].error_field(DiagnosticField.SQLSTATE) or b"00000").decode()
        self.first_expected_id = 1 if self.has_backfill else writer.last_id + 1

    def check_slot(self, last_id):
        """Returns the outcome of the creation, and drops its slot."""
        name = self.consumer.slot_name
        with self.node.connect() as connection:
            slot = connection.execute("SELECT invalidation_reason FROM pg_replication_slots"
                                      " WHERE slot_name = %s", [name]).fetchone()
            if (slot is not None) != (self.sql_state == SUCCESS):
                raise Violation(f"{name} got {self.sql_state}, but {self.node.name} lists {slot}")
            if slot is None:
                return self.sql_state
            if slot[0] is None:
                self.consumer.drain(connection)
                self._check_events(last_id)
            connection.execute("SELECT pg_drop_replication_slot(%s)", [name])
            return slot[0] or ("backfilled" if self.has_backfill else "decoded")

    def _check_events(self, last_id):
        ids = [int(event.row["id"]) for event in self.consumer.list_events("I")]
        first_id = min(self.first_expected_id, *ids[:1], last_id)
        if first_id % 2 == 0 or ids != list(range(first_id, last_id + 1)):
            raise Violation(f"{self.consumer.slot_name} delivered the ids {ids}, expected whole "
                            f"transactions from {self.first_expected_id} or earlier to {last_id}")


def check_creations(cluster, creations, writer, allowed_outcomes):
    cluster.wait_for_replay()
    with ThreadPoolExecutor(CHECK_THREAD_COUNT) as executor:
        outcomes = list(executor.map(lambda creation: creation.check_slot(writer.last_id),
                                     creations))
    for creation, outcome in zip(creations, outcomes):
        if outcome not in {"decoded", "backfilled", *allowed_outcomes.get(creation, ())}:
            raise Violation(f"the creation of {creation.consumer.slot_name} in {creation.scope} "
                            f"scope on {creation.node.name} had the outcome {outcome}")
    return outcomes


def open_creations(stack, nodes, count, scope):
    """Every other cluster slot has a backfill."""
    return [Creation(stack, random.choice(nodes), f"slot_{index}", scope,
                     has_backfill=scope == "cluster" and index % 2 == 0) for index in range(count)]


def race_cancellations(experiment, round_index):
    """200 creations in lean mode, of which a third are cancelled or time out."""
    cluster = experiment.cluster
    with contextlib.ExitStack() as stack:
        creations = (open_creations(stack, cluster.nodes, 200, "cluster") if round_index % 2 == 0
                     else open_creations(stack, [cluster.get_primary()], 200, "local"))
        aborted = creations[::3]
        for creation in aborted[::2]:
            creation.connection.execute(
                f"SET statement_timeout = {random.randint(1, MAX_DELAY_MS)}")
        with EventWriter(cluster).write_events() as writer, ThreadPoolExecutor(40) as executor:
            cancellations = []
            for creation in creations:
                creation.send_request()
                if creation in aborted[1::2]:
                    cancellations.append(executor.submit(creation.connection.cancel))
            for cancellation in cancellations:
                cancellation.result()
            for creation in creations:
                creation.read_result(writer)
    return check_creations(cluster, creations, writer, dict.fromkeys(aborted, ["57014"]))


def race_standby_creations(experiment, round_index):
    """50 creations on a standby, beside an off record or a promotion."""
    cluster = experiment.cluster
    scope = "local" if round_index % 2 == 0 else "cluster"
    event = STANDBY_EVENTS[round_index // 2 % len(STANDBY_EVENTS)]
    primary = cluster.get_primary()
    standby, other_standby = random.sample(cluster.get_standbys(), 2)
    create_slot(primary, "presence", "local")
    cluster.wait_for_replay()
    target = {"promotion": standby, "other_promotion": other_standby}.get(event, primary)
    with contextlib.ExitStack() as stack:
        creations = open_creations(stack, [standby], 50, scope)
        connection = stack.enter_context(target.connect())
        with EventWriter(cluster).write_events() as writer, ThreadPoolExecutor(1) as executor:
            # A promotion takes longer than a creation, so the requests are spread over it.
            event_index = random.randrange(len(creations)) if target is primary else 0
            for index, creation in enumerate(creations):
                if index == event_index:
                    future = executor.submit(
                        connection.execute, "SELECT pg_promote()" if target is not primary
                        else "SELECT pg_drop_replication_slot('presence') IS NOT NULL")
                creation.send_request()
                time.sleep(0 if target is primary else random.uniform(0, MAX_DELAY_MS / 2000))
            if future.result().fetchone() != (True,):
                raise Violation(f"pg_promote() returned false on {target.name}")
            if event == "off_then_on":
                create_slot(primary, "presence", "local")
            for creation in creations:
                creation.read_result(writer)
    # A local slot on a standby does not keep rich mode on, and cannot turn it on.
    allowed_outcomes = (["40001", "55000", "wal_level_insufficient"] if scope == "local"
                        else ["40001"] if target is not primary else [])
    if scope == "local" and event in ("off", "other_promotion"):
        cluster.wait_for_wal_level("replica")
    outcomes = check_creations(cluster, creations, writer,
                               dict.fromkeys(creations, allowed_outcomes))
    cluster.switch_primary(primary)  # Its sessions would otherwise stay relayed.
    return [f"{scope} {event}: {outcome}" for outcome in outcomes]


def race_writers(experiment, round_index):
    """One creation in lean mode, whose stream has all tables, and a backfill beside it."""
    cluster = experiment.cluster
    node = cluster.nodes[round_index % len(cluster.nodes)]
    with contextlib.ExitStack() as stack:
        creations = open_creations(stack, cluster.nodes, 1, "cluster")
        with EventWriter(cluster).write_events() as writer:
            creations[0].send_request()
            creations[0].read_result(writer)
    outcomes = check_creations(cluster, creations, writer, {})
    cluster.wait_for_wal_level("replica")
    with cluster.get_primary().connect(autocommit=False) as connection:
        marker = insert_marker(connection)  # In lean mode, but its commit follows the creation.
        consumer = experiment.create_consumer(node)
    consumer.stream.markers.append(marker)
    consumer.start()
    experiment.detach_consumers(consumer)
    return [*outcomes, "streamed"]


# The number of rounds that cover the variants of each race.
MIN_ROUND_COUNTS = {race_cancellations: 2, race_writers: 4,
                    race_standby_creations: 2 * len(STANDBY_EVENTS)}


def repeat_race(experiment, race, seconds):
    """Returns the start and end times."""
    cluster, outcomes, start_time = experiment.cluster, collections.Counter(), read_clock()
    for round_index in itertools.count():
        outcomes.update(race(experiment, round_index))
        cluster.wait_for_replay()
        for node in cluster.nodes:
            if slot_names := list_slots(node) - {"presence"}:
                raise Violation(f"{node.name} still has the slots {sorted(slot_names)}")
        drop_all_slots(cluster)
        if read_clock() >= start_time + seconds and round_index + 1 >= MIN_ROUND_COUNTS[race]:
            print_progress(f"{race.__name__}: {round_index + 1} rounds; "
                           f"{dict(sorted(outcomes.items()))}")
            return start_time, read_clock()


def report_latencies(attempts, intervals):
    """Returns the names of the races without a promotion that exceeded the bound."""
    misses = []
    for race, (start_time, end_time) in intervals.items():
        times = attempts["scheduled_time"]
        selected = attempts.compress((times >= start_time) & (times < end_time))
        max_latency_ms = compute_latency_ms(selected, 100)
        print_progress(f"{race.__name__}: {len(selected) / (end_time - start_time):,.0f} attempts/s"
                       f"; latency p99 {compute_latency_ms(selected, 99):.0f} ms, maximum "
                       f"{max_latency_ms:.0f} ms")
        if race is not race_standby_creations and max_latency_ms > MAX_COMMIT_LATENCY_MS:
            misses.append(race.__name__)
    return misses


def main():
    parser = create_parser("tests.peak_switch_races", __doc__, parcel_count=1_000_000)
    add_count_option(parser, "--rate", 60_000, "transactions/s of the reserved mix")
    add_count_option(parser, "--sessions", 800, "sessions of the mix")
    add_count_option(parser, "--seconds", 15, "the minimum duration of each race", 0)
    options = parser.parse_args()
    with (start_walshift(options.binary, zones=ZONES) as cluster,
          ParallelLoadExperiment(cluster, options.parcels) as experiment,
          create_directory("walshift-clients-") as output_directory):
        primary = cluster.get_primary()
        set_reservable(primary, True)
        primary.execute("CREATE TABLE events (id int PRIMARY KEY);"
                        "CREATE PUBLICATION published FOR TABLE events")
        with start_load(options.binary, cluster.make_primary_endpoint(),
                        PoolOptions(options.parcels, options.sessions, options.rate),
                        output_directory) as load:
            time.sleep(WARMUP_SECONDS)
            intervals = {race: repeat_race(experiment, race, options.seconds)
                         for race in MIN_ROUND_COUNTS}
            attempts = load.finish_attempts()
        rejection_count = json.loads(primary.fetch_text("/status"))["barrier_rejection_count"]
        print_progress(f"The barrier caught {rejection_count:,} commits")
        misses = report_latencies(attempts, intervals)
        cluster.verify_wal()
        recording = Recording(attempts, [consumer.stream for consumer in experiment.consumers])
        print_progress(f"No violation ({check_recording(recording, cluster, 0)})")
    if misses:
        raise MissedTarget(f"a commit took over {MAX_COMMIT_LATENCY_MS} ms in {', '.join(misses)}")


if __name__ == "__main__":
    run_program(main)
