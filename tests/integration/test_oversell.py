"""Many sessions sell one item through rollbacks, restocking, disconnects and failovers.

OVERSELL_SESSIONS=800 OVERSELL_UNITS=10000 selects the full size.
"""

import contextlib
import itertools
import math
import os
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import psycopg

from harness.consumer import Consumer
from harness.gateway import start_gateway
from harness.system import wait_until

SESSION_COUNT = int(os.environ.get("OVERSELL_SESSIONS", 40))
UNIT_COUNT = int(os.environ.get("OVERSELL_UNITS", 2000))
INITIAL_QUANTITY = UNIT_COUNT * 4 // 10
RESTOCK_SIZE = 20
TIMEOUT = 300
CHANGE_STOCK = ("UPDATE stock SET quantity = quantity + %(change)s, updated_at = now() "
                "WHERE sku = 1 AND quantity + %(change)s >= 0")
STREAMED_COMMIT = re.compile(
    r"^BEGIN \d+\n.*INSERT: id\[integer\]:(\d+).*\n.*quantity\[integer\]:(-?\d+).*\nCOMMIT", re.M)


@dataclass
class Commit:
    change: int
    request_time: float
    response_time: float = math.inf  # Stays infinite if the outcome is unknown.


class Shop:
    def __init__(self):
        self.commits = {}  # By the id in the table movements.
        self.refusals = []  # The units, and the times of the request and the response.
        self.restock_permits = threading.Semaphore(0)
        self.is_closing = threading.Event()
        self._ids = itertools.count()

    def run_session(self, server, seed):
        generator = random.Random(seed)
        while not self.is_closing.wait(generator.uniform(0, SESSION_COUNT / 400)):
            try:
                with contextlib.closing(server.connect()) as session:
                    while not self.is_closing.is_set() and not session.closed:
                        self._run_transaction(session, generator)
            except psycopg.Error as error:
                if error.sqlstate not in (None, "08006", "08007", "40001", "57P01", "57P03"):
                    raise

    def _run_transaction(self, session, generator):
        is_restock = generator.random() < 0.1 and self.restock_permits.acquire(blocking=False)
        change = RESTOCK_SIZE if is_restock else -generator.randint(1, 3)
        movement_id, choice = next(self._ids), generator.random()
        session.execute("BEGIN")
        session.execute("INSERT INTO movements VALUES (%s, %s)", [movement_id, change])
        request_time = time.monotonic()
        if session.execute(CHANGE_STOCK, {"change": change}).rowcount == 0:
            self.refusals.append((-change, request_time, time.monotonic()))
            session.execute("ROLLBACK")
            self.is_closing.wait(generator.uniform(0, SESSION_COUNT / 400))
        elif choice < 0.03 and not is_restock:
            session.close()
        elif choice < 0.15:
            if is_restock:
                self.restock_permits.release()
            session.execute("ROLLBACK")
        else:
            commit = self.commits[movement_id] = Commit(change, time.monotonic())
            try:
                session.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                del self.commits[movement_id]
                raise
            commit.response_time = time.monotonic()


def read_quantities(consumer):
    """Returns the quantity after each movement, in commit order. A new connection may repeat."""
    quantities = {}
    for path in consumer.stream.paths:
        for movement_id, quantity in STREAMED_COMMIT.findall(path.read_text()):
            assert quantities.setdefault(int(movement_id), int(quantity)) == int(quantity)
    return quantities


def check_history(shop, movements, quantities):
    assert movements.keys() == quantities.keys() <= shop.commits.keys()
    assert all(key in movements or commit.response_time == math.inf
               for key, commit in shop.commits.items())
    commits = [shop.commits[key] for key in quantities]
    expected = list(itertools.accumulate((commit.change for commit in commits),
                                         initial=INITIAL_QUANTITY))[1:]
    assert list(quantities.values()) == expected
    assert min(expected) == 0
    # Each quantity can have been current from its commit's request until the next one's response.
    end_times = [commit.response_time for commit in commits[1:]] + [math.inf]
    shortages = [(quantity, commit.request_time, end_time) for quantity, commit, end_time
                 in zip(expected, commits, end_times) if quantity < 3]
    assert shop.refusals
    for units, request_time, response_time in shop.refusals:
        assert any(quantity < units and start_time <= response_time and request_time <= end_time
                   for quantity, start_time, end_time in shortages)


def test_nothing_is_oversold_or_refused_wrongly(cluster, tmp_path):
    endpoint, shop = cluster.make_primary_endpoint(), Shop()
    endpoint.execute(f"""
        CREATE TABLE stock (sku int PRIMARY KEY, quantity int CHECK (quantity >= 0),
                            updated_at timestamptz);
        CREATE TABLE movements (id int PRIMARY KEY, change int);
        ALTER TABLE stock ALTER quantity SET (reservable = true);
        INSERT INTO stock VALUES (1, {INITIAL_QUANTITY})""")
    consumer = Consumer(cluster.get_primary(), "audit", "test_decoding", tmp_path)

    def wait_for(condition, description):
        wait_until(lambda: [future.result() for future in futures if future.done()] or condition(),
                   description, TIMEOUT)

    def restock_and_sell():
        shop.restock_permits.release(UNIT_COUNT // 5 // RESTOCK_SIZE)
        expected_count = len(shop.commits) + UNIT_COUNT // 40
        wait_for(lambda: len(shop.commits) >= expected_count, "sales")

    def is_sold_out():
        has_permit = shop.restock_permits.acquire(blocking=False)
        supply = INITIAL_QUANTITY + RESTOCK_SIZE * endpoint.fetch_value(
            "SELECT count(*) FROM movements WHERE change > 0")
        if has_permit or supply < UNIT_COUNT:  # A failover aborts some restocks.
            shop.restock_permits.release()
            return False
        return shop.refusals and endpoint.fetch_value("SELECT quantity FROM stock") == 0

    with contextlib.ExitStack() as stack:
        stack.callback(consumer.stop)
        consumer.start()
        servers = [endpoint, stack.enter_context(start_gateway(cluster))]
        with ThreadPoolExecutor(SESSION_COUNT) as executor:
            futures = [executor.submit(shop.run_session, servers[seed % 2], seed)
                       for seed in range(SESSION_COUNT)]
            try:
                restock_and_sell()
                cluster.switch_primary(cluster.get_standbys()[0])
                primary = cluster.get_primary()
                consumer.stop()
                consumer.start(primary)
                restock_and_sell()
                primary.kill()
                consumer.stop()
                consumer.start(cluster.get_primary())
                restock_and_sell()
                wait_for(is_sold_out, "the last sale")
            finally:
                shop.is_closing.set()
        for future in futures:
            future.result()
        movements = dict(endpoint.execute("SELECT * FROM movements"))
        wait_until(lambda: len(read_quantities(consumer)) >= len(movements), "the stream", TIMEOUT)
    check_history(shop, movements, read_quantities(consumer))
    assert (endpoint.fetch_value("SELECT quantity FROM stock")
            == INITIAL_QUANTITY + sum(movements.values()))
    print(f"commits: {len(movements)}, refusals: {len(shop.refusals)}, "
          f"sold units: {-sum(change for change in movements.values() if change < 0)}")
