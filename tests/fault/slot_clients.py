"""Clients that create, stream and drop slots on all nodes, and so switch the mode."""

import contextlib
import itertools
import math
import random
import select
import time
from concurrent import futures

import psycopg2.errors

from harness.checker import Violation
from harness.checker.parsers import COMMIT_MESSAGE, parse_change, parse_relation
from harness.server import parse_lsn
from tests.fault.history import ERROR, SUCCESS, Creation, Delivery, Drop, LevelCheck, Stream
from tests.fault.session import RETRY_INTERVAL, Session, ignore_database_errors
from tests.fault.table_clients import get_transfer_time, list_slots

SLOT_PREFIX = "history_"
MAX_CONSUMER_COUNT = 24
LEAN_MODE_TIMEOUT = 30
MAX_LEAN_SECONDS = 10
POLLS_PER_CONNECTION = 5

slot_names = map(str, itertools.count())


class Consumer:
    """The life of one slot, which is created on the node with index `node`."""

    publication_names = "history"

    def __init__(self, workload, node, name, is_local=False):
        self._workload = workload
        self._creation = Creation(node=node, slot=SLOT_PREFIX + name, is_local=is_local)
        self._processed_lsn = self._confirmed_lsn = 0
        self._is_slot_usable = True
        self._last_transfer_time = 0

    def create_slot(self, is_cancelled=False, barrier=None):
        """Returns the outcome. Waits at `barrier` just before it sends the request."""
        creation, is_replication = self._creation, not is_cancelled and random.random() < 0.5
        with (ignore_database_errors(),
              Session(self._workload, creation.node, is_replication) as session):
            session.is_on_primary()
            if creation.is_local:
                session.execute("SET logical_slot_scope = 'local'")
            if is_cancelled:
                creation.has_timeout = True
                session.execute(f"SET statement_timeout = {random.randint(1, 3)}")
            if barrier:
                barrier.wait()
            with session.record(creation):
                [row] = session.execute(
                    f"CREATE_REPLICATION_SLOT {creation.slot} LOGICAL pgoutput EXPORT_SNAPSHOT"
                    if is_replication else "SELECT * FROM "
                    f"pg_create_logical_replication_slot('{creation.slot}', 'pgoutput')")
                creation.start_lsn = parse_lsn(row[1])
                if is_replication:
                    self._read_exported_snapshot(row[2])
            if not creation.is_local:
                self._workload.report_progress("creation", creation.node, creation.start_time)
        return creation.outcome if creation.start_time else ERROR

    def run_briefly(self, is_cancelled, barrier=None):
        """Streams from changing nodes until it has received a transfer begun after a deadline."""
        if self.create_slot(is_cancelled, barrier) == ERROR:
            return
        if self._creation.has_lost_quorum() and random.random() < 0.5:
            return  # The node must undo the creation of an unused slot by itself.
        node, deadline = self._creation.node, time.monotonic() + random.uniform(0.05, 0.8)
        idle_timeouts = itertools.count(1)
        while (self._is_slot_usable and self._last_transfer_time < deadline
               and not self._workload.is_stopping("writers")):
            end_time = time.monotonic() + random.uniform(0.1, 1.5)
            # It grows, because a slow server starts over with a large transaction in each stream.
            idle_timeout = next(idle_timeouts)
            self._stream_changes(node, lambda stream: self._last_transfer_time >= deadline or (
                time.monotonic() > end_time + (0 if stream.deliveries else idle_timeout)))
            node = self._choose_node()
        self._drop_slot()

    def run_continuously(self):
        """Leaves its node only while that is down, and finally drains and drops the slot."""
        def is_drained(_=None):
            return (self._workload.is_stopping("writers")
                    or self._last_transfer_time > self._workload.get_stop_time("consumers"))

        other_nodes = list(set(range(len(self._workload.dsns))) - {self._creation.node})
        while self._is_slot_usable and not is_drained():
            self._stream_changes(self._creation.node, is_drained)
            end_time = time.monotonic() + 0.5
            self._stream_changes(random.choice(other_nodes), lambda _: time.monotonic() > end_time)
        self._drop_slot()

    def _choose_node(self):
        return (self._creation.node if self._creation.is_local
                else random.randrange(len(self._workload.dsns)))

    def _read_exported_snapshot(self, snapshot_name):
        with ignore_database_errors(), Session(self._workload, self._creation.node) as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            session.execute("SET TRANSACTION SNAPSHOT %s", snapshot_name)
            self._read_snapshot_tables(session)

    def _read_snapshot_tables(self, session):
        self._creation.accounts = session.execute("SELECT * FROM accounts")

    def _stream_changes(self, node, is_finished):
        requested_lsn = random.choice([0, self._processed_lsn])
        self._confirmed_lsn = max(self._confirmed_lsn, requested_lsn)
        stream = Stream(slot=self._creation.slot, requested_lsn=requested_lsn,
                        confirmed_lsn=self._confirmed_lsn, publication_names=self.publication_names)
        with ignore_database_errors(), Session(self._workload, node, True) as session:
            session.is_on_primary()
            with session.record(stream):
                session.cursor.start_replication(
                    stream.slot, start_lsn=requested_lsn, status_interval=1,
                    options={"proto_version": "1", "publication_names": self.publication_names})
                self._receive_messages(session.cursor, stream, is_finished)
        self._check_slot_error(stream)
        time.sleep(RETRY_INTERVAL)

    def _check_slot_error(self, stream):
        if stream.is_slot_invalidated() or (
                stream.sqlstate == "42704" and (stream.is_on_primary or self._creation.is_local)):
            self._is_slot_usable = False

    def _receive_messages(self, cursor, stream, is_finished):
        def generate_payloads():
            while not is_finished(stream):
                if message := cursor.read_message():
                    yield message.payload
                else:
                    select.select([cursor], [], [], 0.05)

        self._parse_messages(cursor, stream, generate_payloads())

    def _parse_messages(self, cursor, stream, payloads):
        tables, rows = {}, {}
        for payload in payloads:
            if stream.is_inside_transaction and self._consume_message(payload):
                continue
            kind = chr(payload[0])
            if kind not in ("RIUC" if stream.is_inside_transaction else "B"):
                raise Violation(f"unexpected message {payload!r} in {stream}")
            stream.is_inside_transaction = kind != "C"
            if kind == "B":
                rows = {"accounts": [], "transfers": []}
            elif kind == "R":
                oid, name, _ = parse_relation(payload, 0)
                tables[oid] = name
            elif kind == "C":
                end_lsn = COMMIT_MESSAGE.unpack(payload)[1]
                self._process_delivery(cursor, stream, Delivery(time.monotonic(), end_lsn, **rows))
            else:
                (table, _, values), _ = parse_change(payload, 0, tables)
                rows[table].append(tuple(map(int, values)))

    def _consume_message(self, payload):
        """Returns whether the message was about a table that a subclass has subscribed to."""
        return False

    def _process_delivery(self, cursor, stream, delivery):
        stream.deliveries.append(delivery)
        self._last_transfer_time = get_transfer_time(delivery.transfer_id or 0)
        self._workload.report_progress("delivery", stream.node, self._last_transfer_time)
        if stream.node == self._creation.node:
            self._workload.report_progress(stream.slot, stream.node, self._last_transfer_time)
        self._advance_position(cursor, delivery.end_lsn, 0.05)

    def _advance_position(self, cursor, lsn, confirmation_probability):
        self._processed_lsn = max(self._processed_lsn, lsn)
        if random.random() < confirmation_probability:
            self._confirmed_lsn = max(self._confirmed_lsn, lsn)
            cursor.send_feedback(flush_lsn=lsn, force=True)

    def _drop_slot(self):
        while not self._workload.is_stopping("writers"):
            drop = Drop(slot=self._creation.slot)
            with ignore_database_errors(), Session(self._workload, self._choose_node()) as session:
                session.is_on_primary()
                with session.record(drop):
                    session.execute("SELECT pg_drop_replication_slot(%s)", drop.slot)
                return
            if drop.sqlstate == "42704" and (drop.is_on_primary or self._creation.is_local):
                return
            time.sleep(RETRY_INTERVAL)


class PollingConsumer(Consumer):
    """Uses the SQL function. Successive calls alternate at random between two sessions."""

    def _stream_changes(self, node, is_finished):
        with ignore_database_errors(), contextlib.ExitStack() as stack:
            sessions = [stack.enter_context(Session(self._workload, server))
                        for server in (node, self._choose_node())]
            for session in random.choices(sessions, k=POLLS_PER_CONNECTION):
                self._poll_changes(session)
        time.sleep(RETRY_INTERVAL)

    def _poll_changes(self, session):
        stream = Stream(slot=self._creation.slot, is_poll=True, confirmed_lsn=self._confirmed_lsn)
        session.is_on_primary()
        try:
            with session.record(stream):
                # The pause lets faults occur between the decoding and the response.
                rows = session.execute(
                    "SELECT data FROM pg_logical_slot_get_binary_changes(%s, NULL, %s,"
                    " 'proto_version', '1', 'publication_names', 'history')"
                    " UNION ALL SELECT NULL FROM pg_sleep(%s)",
                    stream.slot, random.choice([None, None, 20]), random.choice([0, 0.3]))
                self._parse_messages(None, stream, (bytes(data) for data, in rows if data))
        finally:
            self._check_slot_error(stream)

    def _advance_position(self, cursor, lsn, confirmation_probability):
        self._confirmed_lsn = max(self._confirmed_lsn, lsn)


def run_continuous_consumer(workload, node, name):
    consumer = workload.consumer_types[node % len(workload.consumer_types)](workload, node, name)
    if consumer.create_slot() != SUCCESS:
        raise Violation(f"the creation of slot {name} failed on node {node} before any fault")
    consumer.run_continuously()


def drop_remaining_slots(session):
    """Drops what creations with an unknown outcome have left. Returns the valid slots it found.

    The recorded listing lets the checker tell them from slots that must not exist.
    """
    slots = list_slots(session)
    for slot, in session.execute("SELECT slot_name FROM pg_replication_slots"):
        if slot.startswith(SLOT_PREFIX):
            try:
                session.execute("SELECT pg_drop_replication_slot(%s)", slot)
            except psycopg2.errors.UndefinedObject:
                pass  # An earlier drop with an unknown outcome has taken effect.
    return slots


def check_level(session):
    """Records how many checkpoints the primary needs to become lean. No consumer may run."""
    if drop_remaining_slots(session):
        return
    with session.record(LevelCheck()) as check:
        while check.level != "replica" and time.monotonic() < check.start_time + LEAN_MODE_TIMEOUT:
            session.execute("CHECKPOINT")
            check.checkpoint_count += 1
            check.level = session.fetch_value("SHOW effective_wal_level")
            if check.level != "replica" and check.checkpoint_count >= 2:
                time.sleep(0.5)
                if list_slots(session):
                    check.level = None  # Another client has created a slot meanwhile.
                    return


def switch_modes(workload, end_time=math.inf):
    """Runs cycles of a consumer on each node followed by a period without slots."""
    def is_running():
        return time.monotonic() < end_time and not workload.is_stopping("consumers")

    nodes, pending = range(len(workload.dsns)), set()
    with futures.ThreadPoolExecutor(MAX_CONSUMER_COUNT) as executor:
        while pending or is_running():
            if is_running() and len(pending) < MAX_CONSUMER_COUNT / 2:
                variants = [(node, False, False) for node in nodes]
                variants.append((random.choice(workload.final_nodes), True, False))
                if random.random() < 0.5:
                    variants += [(random.choice(nodes), False, True) for _ in range(3)]
                # One process cannot parse large transactions for more than a cycle's consumers.
                types = [Consumer] if pending else workload.consumer_types
                for node, is_local, is_cancelled in random.sample(variants, len(variants)):
                    consumer = random.choice(types)(workload, node, next(slot_names), is_local)
                    pending.add(executor.submit(consumer.run_briefly, is_cancelled))
                consumer = PollingConsumer(workload, random.choice(workload.final_nodes),
                                           next(slot_names), is_local=random.random() < 0.25)
                pending.add(executor.submit(consumer.run_briefly, False))
            # A consumer that waits for a paused node must not end the switching.
            finished, pending = futures.wait(pending, timeout=2)
            for future in finished:
                future.result()
            for node in [] if pending else nodes:
                with ignore_database_errors(), Session(workload, node) as session:
                    if session.is_on_primary():
                        check_level(session)
            time.sleep(random.uniform(0, min(0.5 * workload.slowdown, MAX_LEAN_SECONDS)))
