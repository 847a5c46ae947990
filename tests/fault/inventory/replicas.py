"""Strict consumers of backfill slots and shards, which keep restarting on random nodes.

A round creates the slots and consumes them beside writes and schema changes. It then stops those
writes, compares each consumer's rows with the primary's, and drops the slots.
"""

import collections
import contextlib
import itertools
import random
import select
import time
import zlib
from concurrent import futures

import psycopg2.errors

from harness.server import parse_lsn
from tests.fault.history import (ERROR, Creation, ReplicaComparison, ReplicaStream,
                                 ReplicatedWrite)
from tests.fault.session import RETRY_INTERVAL, Session, ignore_database_errors
from tests.integration import backfill_load
from tests.integration.strict_consumer import BACKFILL_XID, StrictConsumer

SLOT_PREFIX = "replica_"
SCHEMA = f"{backfill_load.SCHEMA}, stock"
WAL2JSON_OPTIONS = {"add-tables": "public.items,public.parts,public.keyless,public.stock"}
MIN_ROUND_SECONDS = 2  # Long enough for slot_clients.check_level to notice the slots.
MAX_ROUND_SECONDS = 20
WRITER_COUNT = 2
KEYED_TABLES = ["items", "parts", "stock"]
SPLIT_PROBABILITY = 0.04
MAX_SHARD_COUNT = 4
# The writers' conflicts, and the resync of a slot that is invalid or has not been read yet.
EXPECTED_WRITE_ERRORS = (psycopg2.errors.UniqueViolation, psycopg2.errors.DeadlockDetected,
                         psycopg2.errors.ObjectNotInPrerequisiteState)

slot_numbers = itertools.count()


@contextlib.contextmanager
def open_random_session(workload, is_replication=False):
    with Session(workload, random.randrange(len(workload.dsns)), is_replication) as session:
        session.is_on_primary()
        yield session


def retry_on_primary(workload, function):
    """Calls `function` with new sessions until it returns true without a database error."""
    while True:
        with ignore_database_errors(), open_random_session(workload) as session:
            if session.is_on_primary() and function(session):
                return
        time.sleep(RETRY_INTERVAL)


def record_creation(session, shard):
    session.execute("SET logical_slot_shard = %s", "/".join(map(str, shard or [])))
    return session.record(Creation(slot=f"{SLOT_PREFIX}{next(slot_numbers)}"))


def format_shard_condition(shard):
    return "walshift_compute_shard({1}, id) = {0}".format(*shard) if shard else "true"


class Replica(StrictConsumer):
    """`shard` is an index and a count, or None. Records the transactions that it receives."""

    def __init__(self, workload, output_format, shard):
        super().__init__(None, output_format,
                         {} if output_format == "pgoutput" else WAL2JSON_OPTIONS)
        self._workload, self._shard = workload, shard
        self._is_usable = True
        self._stream = None
        self._split_lsn = 0

    def create_recorded_slot(self):
        """A slot whose creation has an unknown outcome is left to the end of the round."""
        while not self.slot_name:
            with ignore_database_errors(), open_random_session(self._workload) as session:
                session.execute("SET logical_slot_backfill = on")
                with record_creation(session, self._shard) as creation:
                    session.execute("SELECT pg_create_logical_replication_slot(%s, %s)",
                                    creation.slot, self.plugin)
                self.slot_name = creation.slot
            time.sleep(RETRY_INTERVAL)

    def _split_slot(self, session):
        """Continues with a copy of the slot that has half of its rows."""
        index, count = self._shard or (0, 1)
        shard = index + random.choice([0, count]), 2 * count
        keys = {table: {str(key) for key, in session.execute(
            f"SELECT id FROM unnest(%s::int[]) id WHERE {format_shard_condition(shard)}",
            [int(key) for key, in self.list_rows(table, ["id"])])} for table in KEYED_TABLES}
        with record_creation(session, shard) as creation:
            try:
                session.execute("SELECT pg_copy_logical_replication_slot(%s, %s)",
                                self.slot_name, creation.slot)
            except psycopg2.errors.ObjectNotInPrerequisiteState:
                creation.outcome = ERROR
                return True  # The next stream records the invalidation.
        self.slot_name, self._shard, self._split_lsn = creation.slot, shard, self.applied_lsn
        for table in KEYED_TABLES:
            self.retain_rows(table, keys[table])
        return True

    def consume_until(self, is_finished):
        while self._is_usable and not is_finished():
            if random.random() < SPLIT_PROBABILITY and (self._shard or (0, 1))[1] < MAX_SHARD_COUNT:
                retry_on_primary(self._workload, self._split_slot)
            is_replication = random.random() < 0.7
            with (ignore_database_errors(),
                  open_random_session(self._workload, is_replication) as session):
                if is_replication:
                    self._stream_changes(session)
                else:
                    self.poll_changes(session, random.choice(["get", "peek"]),
                                      random.choice([None, 20]))
            time.sleep(RETRY_INTERVAL)

    def compare_rows(self, session):
        """Returns False if a write with an unknown outcome has committed meanwhile."""
        start_time, tables = time.monotonic(), self._read_tables(session)
        items = [item for item, in session.execute(
            f"SELECT id FROM stock WHERE {format_shard_condition(self._shard)}")]
        while self._is_usable and self.poll_changes(session, "get", None):
            pass
        if not self._is_usable:
            return True
        if tables != self._read_tables(session):
            return False
        expected = collections.Counter(
            (table, row) for table, (_, rows) in tables.items() for row in rows.elements())
        actual = collections.Counter(
            (table, row) for table, (names, _) in tables.items()
            for row in self.list_rows(table, names))
        self._workload.history.append(ReplicaComparison(
            slot=self.slot_name, start_time=start_time, end_time=time.monotonic(), items=items,
            extra_rows=list(actual - expected), missing_rows=list(expected - actual),
            stock_rows=[list(map(int, row)) for row in
                        self.list_rows("stock", ["id", "quantity", "movement_count"])]))
        return True

    def _read_tables(self, session):
        """Returns the column names and rows of each. SQL cannot tell a keyless row's shard."""
        tables = {}
        for table in set(backfill_load.TABLES) - ({"keyless"} if self._shard else set()):
            rows = session.execute(
                f"SELECT * FROM {table} WHERE {format_shard_condition(self._shard)}")
            tables[table] = [column.name for column in session.cursor.description], (
                collections.Counter(tuple(None if value is None else str(value) for value in row)
                                    for row in rows))
        return tables

    @contextlib.contextmanager
    def _record_stream(self, session, requested_lsn=0):
        self._stream = stream = ReplicaStream(slot=self.slot_name, requested_lsn=requested_lsn)
        try:
            with session.record(stream):
                try:
                    yield stream
                except AssertionError as error:
                    stream.mismatch = str(error)
        finally:
            if stream.mismatch or stream.is_slot_invalidated() or (
                    stream.sqlstate == "42704" and stream.is_on_primary):
                self._is_usable = False

    def _apply_transaction(self, end_lsn, events):
        self._stream.transactions.append(
            (end_lsn, events[0][1].row, zlib.crc32(repr(events).encode())))
        # Before a split, the consumer got more of each transaction.
        if end_lsn > self._split_lsn:
            super()._apply_transaction(end_lsn, events)

    def _apply_event(self, event):
        if not self._split_lsn or event.table in KEYED_TABLES:
            super()._apply_event(event)

    def poll_changes(self, session, verb, row_limit):
        """Returns whether the result has a chunk or a resync."""
        with self._record_stream(session) as stream:
            for lsn, data in session.execute(
                    f"SELECT lsn::text, data FROM pg_logical_slot_{verb}_binary_changes("
                    "%s, NULL, %s::int, VARIADIC %s::text[])", self.slot_name, row_limit,
                    [text for option in self.options.items() for text in option]):
                self.receive_message(parse_lsn(lsn), data)
        return any(xid == BACKFILL_XID for _, xid, _ in stream.transactions)

    def _stream_changes(self, session):
        """Can end inside a transaction. Its confirmations lag, and can lie inside one."""
        cursor, end_time = session.cursor, time.monotonic() + random.uniform(0.05, 1.5)
        with self._record_stream(session, random.choice([0, self.applied_lsn])) as stream:
            cursor.start_replication(self.slot_name, start_lsn=stream.requested_lsn,
                                     options=self.options)
            while time.monotonic() < end_time:
                if message := cursor.read_message():
                    self.receive_message(message.data_start, message.payload)
                    continue
                if stream.transactions and random.random() < 0.3:
                    lsn = random.choice(stream.transactions[-8:])[0] - random.choice([0, 5])
                    cursor.send_feedback(flush_lsn=lsn, force=True)
                select.select([cursor], [], [], 0.05)


def run_writer(workload, replicas, statements, is_finished):
    def write_statements(session):
        while not is_finished():
            time.sleep(random.uniform(0, 0.04) * workload.slowdown)
            with session.record(ReplicatedWrite()) as write:
                try:
                    session.execute(backfill_load.draw_statement(
                        random, [replica.slot_name for replica in replicas], statements))
                except EXPECTED_WRITE_ERRORS:
                    write.outcome = ERROR
        return True

    retry_on_primary(workload, write_statements)


def drop_slots(session):
    session.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots "
                    "WHERE starts_with(slot_name, %s)", SLOT_PREFIX)
    return True


def run_round(workload):
    def is_finished():
        return time.monotonic() - start_time > (
            MIN_ROUND_SECONDS if workload.is_stopping("consumers") else duration)

    # With all of them, frequent resyncs would replace wrong rows before the comparison.
    statements = {statement: weight for statement, weight in backfill_load.STATEMENTS.items()
                  if weight >= 20 or random.random() < 0.4}
    shard_count = random.randint(2, 3)
    # The slots of one format can share decoded output.
    replicas = [Replica(workload, random.choice(["pgoutput"] * 3 + ["wal2json_1", "wal2json_2"]),
                        shard)
                for shard in [None, None, *((index, shard_count) for index in range(shard_count))]]
    with futures.ThreadPoolExecutor(len(replicas) + WRITER_COUNT) as executor:
        list(executor.map(Replica.create_recorded_slot, replicas))
        start_time = time.monotonic()
        duration = random.uniform(MIN_ROUND_SECONDS, MAX_ROUND_SECONDS)
        for future in [*(executor.submit(run_writer, workload, replicas, statements, is_finished)
                         for _ in range(WRITER_COUNT)),
                       *(executor.submit(each.consume_until, is_finished) for each in replicas)]:
            future.result()
        list(executor.map(lambda replica: retry_on_primary(workload, replica.compare_rows),
                          replicas))
    retry_on_primary(workload, drop_slots)


def run_rounds(workload):
    """The pauses let the cluster return to lean mode."""
    while not workload.is_stopping("consumers"):
        run_round(workload)
        time.sleep(0 if workload.is_stopping("consumers") else random.uniform(0, 4))
