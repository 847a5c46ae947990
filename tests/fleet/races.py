"""Slot creations that race with cancellations, off records and promotions.

These need no injection points: random delays choose the interleaving, and the history is checked.
"""

import contextlib
import random
import threading
import time
from concurrent import futures

from harness.checker import Violation
from tests.fault.session import Session
from tests.fault.slot_clients import Consumer, check_level, slot_names
from tests.fault.table_clients import list_slots

BARRIER_TIMEOUT = 120


class StaggeredBarrier(threading.Barrier):
    """Releases each thread after a random delay, so that requests surround the racing event."""

    def __init__(self, thread_count, max_delay):
        super().__init__(thread_count, timeout=BARRIER_TIMEOUT)
        self._max_delay = max_delay

    def wait(self, max_fraction=1):
        super().wait()
        time.sleep(random.uniform(0, self._max_delay * max_fraction))


def choose_standby(workload):
    with workload.connect_to_primary() as primary:
        return random.choice([node for node in range(len(workload.dsns)) if node != primary.node])


def promote_node(session):
    if not session.fetch_value("SELECT pg_promote()"):
        raise Violation(f"pg_promote() returned false on node {session.node}")


@contextlib.contextmanager
def run_creations(workload, variants, max_delay):
    """Requests a slot for each (node, is_local, is_cancelled) within `max_delay` of the yield.

    Each slot is then streamed and dropped, and lean mode must return.
    """
    barrier = StaggeredBarrier(len(variants) + 1, max_delay)
    with futures.ThreadPoolExecutor(len(variants)) as executor:
        results = []
        for node, is_local, is_cancelled in variants:
            consumer = Consumer(workload, node, next(slot_names), is_local)
            results.append(executor.submit(consumer.run_briefly, is_cancelled, barrier))
            time.sleep(0.02)  # Spreads the key derivations of the logins.
        barrier.wait(max_fraction=0.3)
        yield
    for result in results:
        result.result()
    for node in range(len(workload.dsns)):
        workload.try_on_node(node, list_slots)
    with workload.connect_to_primary() as primary:
        check_level(primary)


def race_cancellations(workload, session_count):
    """All sessions create slots at once in lean mode, and a third of them time out."""
    nodes = random.choices(range(len(workload.dsns)), k=session_count)
    with run_creations(workload, [(node, False, index % 3 == 0)
                                  for index, node in enumerate(nodes)], max_delay=0):
        pass


def race_off_record(workload, session_count):
    """The last slot of the primary is dropped while a standby creates local slots."""
    with workload.connect_to_primary() as primary:
        primary.execute("SELECT pg_create_logical_replication_slot('last', 'pgoutput')")
        variants = [(choose_standby(workload), True, False)] * session_count
        with run_creations(workload, variants, random.uniform(0, 0.03)):
            primary.execute("SELECT pg_drop_replication_slot('last')")


def race_promotion(workload, session_count):
    """A standby is promoted while it creates slots of both scopes."""
    with Session(workload, choose_standby(workload)) as standby:
        standby.execute("SELECT pg_create_logical_replication_slot('last', 'pgoutput')")
        variants = [(standby.node, random.random() < 0.5, False) for _ in range(session_count)]
        with run_creations(workload, variants, random.uniform(0, 0.03)):
            promote_node(standby)
            standby.execute("SELECT pg_drop_replication_slot('last')")
