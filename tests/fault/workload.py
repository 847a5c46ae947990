"""Runs the recording clients against any cluster, given a connection string for each node."""

import gc
import math
import multiprocessing
import random
import time
from concurrent import futures

from harness.checker import Violation
from harness.server import parse_lsn
from harness.system import wait_until
from tests.fault import bulk_loads, member_lists, slot_clients, table_clients
from tests.fault.datasets import clients as dataset_clients
from tests.fault.datasets.consumer import DatasetConsumer
from tests.fault.history import HistoryWriter
from tests.fault.inventory import indexes, replicas, reservations, triggers
from tests.fault.session import RETRY_INTERVAL, Session, ignore_database_errors

WRITERS_PER_NODE = 6
READERS_PER_NODE = 4
STOP_TIMEOUT = 120


class Workload:
    """As a context manager, creates the tables, starts the clients and finally kills them.

    With `consumer_count` 0, short-lived consumers keep switching the mode. Otherwise that many
    consumers keep their slots from start to end. With None, the caller runs its own consumers.
    `slowdown` multiplies the pauses between requests. `is_extended` adds the clients of
    tests.fault.datasets and tests.fault.member_lists. `added_nodes` are the indexes of the nodes
    that are not members at the start, and `removed_nodes` of those that are not at the end.
    `gateway` adds writers and readers behind that Gateway, which is killed at random times.
    `has_inventory` adds the clients of tests.fault.inventory, and `has_bulk_loads` those of
    tests.fault.bulk_loads.
    """

    def __init__(self, dsns, output_directory, consumer_count=0, slowdown=1, is_extended=False,
                 added_nodes=(), removed_nodes=(), gateway=None, has_inventory=False,
                 has_bulk_loads=False):
        self.dsns = dsns
        self._gateway = gateway
        self.output_directory = output_directory
        self.history = HistoryWriter(output_directory)
        self.slowdown = slowdown
        self.final_nodes = [node for node in range(len(dsns)) if node not in removed_nodes]
        self.consumer_types = [slot_clients.Consumer] + [DatasetConsumer] * is_extended
        self._member_nodes = [node for node in range(len(dsns)) if node not in added_nodes]
        self._is_extended = is_extended
        self._has_inventory = has_inventory
        self._has_bulk_loads = has_bulk_loads
        self._switches_modes = consumer_count == 0
        self._consumer_names = [f"continuous{index}" for index in range(consumer_count or 0)]
        self._slots = [slot_clients.SLOT_PREFIX + name for name in self._consumer_names]
        self._progress = {kind: multiprocessing.RawArray("d", len(dsns))
                          for kind in ["commit", "creation", "delivery", "disk full",
                                       "relayed commit", *self._slots]}
        self._stop_times = {group: multiprocessing.RawValue("d", math.inf)
                            for group in ("consumers", "writers")}
        self._processes = {group: [] for group in self._stop_times}

    def __enter__(self):
        with self.connect_to_primary() as session:
            session.execute(table_clients.SCHEMA)
            if self._is_extended:
                session.execute(dataset_clients.SCHEMA)
            if self._has_inventory:
                for module in reservations, replicas, indexes, triggers:
                    session.execute(module.SCHEMA)
            if self._has_bulk_loads:
                session.execute(bulk_loads.SCHEMA)
        self._wait_for_replay()
        for node in range(len(self.dsns)):
            self._start_process("writers", Workload._run_table_clients, node)
            if self._is_extended:
                self._start_process("writers", Workload._run_clients, node,
                                    [*dataset_clients.CLIENTS, (member_lists.poll_members,)])
        if self._gateway:
            self._start_process("writers", Workload._run_gateway)
            self._start_process("writers", Workload._run_table_clients, None)
        if self._has_inventory:
            for node in [*range(len(self.dsns))] + [None] * bool(self._gateway):
                self._start_process("writers", Workload._run_clients, node,
                                    reservations.CLIENTS + indexes.CLIENTS * (node is not None))
            self._start_process("consumers", replicas.run_rounds)
        if self._has_bulk_loads:
            for node in [*range(len(self.dsns))] + [None] * bool(self._gateway):
                self._start_process("writers", Workload._run_clients, node, bulk_loads.CLIENTS)
        for index, name in enumerate(self._consumer_names):
            self._start_process("consumers", slot_clients.run_continuous_consumer,
                                index % len(self.dsns), name)
        if self._switches_modes:
            self._start_process("consumers", slot_clients.switch_modes)
        return self

    def __exit__(self, *exception):
        for process in sum(self._processes.values(), []):
            process.kill()
            process.join()

    def connect_to_primary(self):
        def try_nodes():
            for node in range(len(self.dsns)):
                with ignore_database_errors():
                    if (session := Session(self, node)).is_on_primary():
                        return session

        return wait_until(try_nodes, "a primary")

    def get_dsn(self, node):
        return self._gateway.dsn if node is None else self.dsns[node]

    def get_stop_time(self, group):
        return self._stop_times[group].value

    def is_stopping(self, group):
        return self.get_stop_time(group) < math.inf

    def report_progress(self, kind, node, request_time):
        if node is None:
            kind, node = f"relayed {kind}", 0
        if times := self._progress.get(kind):
            times[node] = max(times[node], request_time)

    def has_progressed(self, kind, start_time):
        """Whether a request that began after `start_time` had the result `kind` on any node."""
        return max(self._progress[kind]) > start_time

    def find_stalled_clients(self, start_time):
        """Names the clients without a successful request that began after `start_time`."""
        self._check_processes()
        kinds = ["commit", *self._slots] + ["relayed commit"] * bool(self._gateway)
        stalled = [kind for kind in kinds if not self.has_progressed(kind, start_time)]
        return stalled + [f"{kind} on node {node}"
                          for kind in ([] if self._slots else ["creation", "delivery"])
                          for node, request_time in enumerate(self._progress[kind])
                          if request_time <= start_time
                          and node in self._member_nodes and node in self.final_nodes]

    def finish(self):
        """Drains the consumers, stops the writers and records the final state of each node."""
        for group, processes in self._processes.items():
            self._stop_times[group].value = time.monotonic()
            wait_until(lambda: not any(process.is_alive() for process in processes),
                       f"the {group} to finish", STOP_TIMEOUT)
        self._check_processes()
        self._member_nodes = self.final_nodes
        self._wait_for_replay()
        self._run_on_each_node(slot_clients.drop_remaining_slots)
        with self.connect_to_primary() as session:
            slot_clients.check_level(session)
        self._wait_for_replay()
        self._run_on_each_node(table_clients.read_final_state)
        if self._is_extended:
            self._run_on_each_node(dataset_clients.read_final_datasets)
            self._run_on_each_node(member_lists.read_final_members)
        if self._has_inventory:
            self._run_on_each_node(reservations.read_final_stock)
        if self._has_bulk_loads:
            self._run_on_each_node(bulk_loads.read_final_cargo)

    def try_on_node(self, node, function):
        """Calls `function` with a new session. Returns False after a database error."""
        with ignore_database_errors(), Session(self, node) as session:
            function(session)
            return True
        return False

    def _run_on_each_node(self, function):
        for node in self._member_nodes:
            wait_until(lambda: self.try_on_node(node, function),
                       f"{function.__name__} on node {node}", STOP_TIMEOUT)

    def _wait_for_replay(self):
        with self.connect_to_primary() as primary:
            lsn = parse_lsn(primary.fetch_value("SELECT pg_current_wal_lsn()"))

        def wait_for_lsn(session):
            wait_until(lambda: session.is_on_primary() or lsn <= parse_lsn(session.fetch_value(
                "SELECT pg_last_wal_replay_lsn()")), f"replay on node {session.node}", STOP_TIMEOUT)

        self._run_on_each_node(wait_for_lsn)

    def _check_processes(self):
        for group, processes in self._processes.items():
            if any(process.exitcode for process in processes):
                raise Violation(f"a process of the {group} failed; see its traceback")

    def _start_process(self, group, function, *arguments):
        def run_process():
            # A full collection of a long stream's deliveries would look like a server's delay.
            gc.set_threshold(700, 10, 10**9)
            self.history = HistoryWriter(self.output_directory)
            function(self, *arguments)

        process = multiprocessing.get_context("fork").Process(target=run_process)
        process.start()
        self._processes[group].append(process)

    def _run_gateway(self):
        while not self.is_stopping("writers"):
            self._gateway.start()
            kill_time = time.monotonic() + random.uniform(5, 30)
            while time.monotonic() < kill_time and not self.is_stopping("writers"):
                time.sleep(RETRY_INTERVAL)
            if self._gateway.process.poll() is not None:
                raise Violation(f"the gateway has exited; see {self._gateway.log_path}")
            self._gateway.kill()

    def _run_table_clients(self, node):
        first_index = (len(self.dsns) if node is None else node) * WRITERS_PER_NODE
        clients = [(table_clients.write_transfer, first_index + index)
                   for index in range(WRITERS_PER_NODE)]
        clients += [(table_clients.read_snapshot,)] * READERS_PER_NODE
        self._run_clients(node, [*clients, (table_clients.write_padding,)])

    def _run_clients(self, node, clients):
        def repeat_request(function, *arguments):
            while not self.is_stopping("writers"):
                with ignore_database_errors(), Session(self, node) as session:
                    while not self.is_stopping("writers"):
                        function(self, session, *arguments)
                time.sleep(RETRY_INTERVAL * self.slowdown)

        with futures.ThreadPoolExecutor(len(clients)) as executor:
            list(executor.map(lambda client: repeat_request(*client), clients))
