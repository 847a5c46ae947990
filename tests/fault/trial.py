"""One cluster under the history workload and the order load, from its start to the check."""

import collections
import contextlib
import random
import time

from harness.checker import Violation
from harness.gateway import Gateway, get_client_address
from harness.program import print_progress
from harness.system import create_directory, run_command, wait_until
from harness.workload import load_schema
from tests.fault.checker import count_operations, find_violations
from tests.fault.faults import (DISK_FILLING_KINDS, DISK_REPLACING_KINDS, FAULTS, RESTARTING_KINDS,
                                ROLES)
from tests.fault.history import Fault, load_history
from tests.fault.order_load import PARCEL_COUNT, OrderLoad
from tests.fault.testbed import start_nodes, wait_for_roles
from tests.fault.workload import Workload

EXAMPLES_PER_GUARANTEE = 3
GATEWAY_PORT = 6432  # In the private network namespace.


def check_history(history):
    """Prints the operation counts. Raises Violation."""
    print_progress("; ".join(f"{name}: {count}"
                             for name, count in sorted(count_operations(history).items())))
    if violations := find_violations(history):
        counts, examples = collections.Counter(), []
        for guarantee, description in violations:
            counts[guarantee] += 1
            if counts[guarantee] <= EXAMPLES_PER_GUARANTEE:
                examples.append(f"{guarantee}: {description}")
        raise Violation("\n".join([f"violations: {dict(counts)}", *examples]))
    print_progress("The history satisfies all guarantees.")


class Trial:
    def __init__(self, nodes, workload, seed, recovery_timeout):
        self.nodes = nodes
        self.workload = workload
        self.recovery_timeout = recovery_timeout
        self.random = random.Random(seed)
        # No fault ends their processes.
        self.long_lived_nodes = []
        self.recovery_callbacks = []  # They run once the clients have resumed after a fault.
        self._seeds = random.Random(seed)
        self._processes = [node.process for node in nodes]

    def run_fault(self, name, seconds):
        """Holds the fault KIND:TARGET for `seconds`, heals it and waits for all clients.

        Returns None at once if the fault would restart one of `long_lived_nodes`.
        """
        # The number of values that a fault draws depends on timing, and must not affect the next.
        self.random.seed(self._seeds.random())
        kind, target = name.split(":")
        roles = dict(zip(ROLES, wait_for_roles(self.nodes)))
        targets = ([roles[target]] if target in roles
                   else self.random.sample(self.nodes, 2) if target == "two"
                   else [node for node in self.nodes if target in ("all", f"zone_{node.zone}")])
        if kind in RESTARTING_KINDS and set(targets) & set(self.long_lived_nodes):
            return None
        for node in self.nodes:
            node.update_damage()
        fault = Fault(name=name, nodes=[node.index for node in targets],
                      start_time=time.monotonic(), is_disk_replaced=kind in DISK_REPLACING_KINDS,
                      is_disk_filled=kind in DISK_FILLING_KINDS,
                      intact_nodes=[node.index for node in self.nodes if not node.may_be_corrupt])
        print_progress(f"{name} on {targets} for {seconds:.1f} s at "
                       f"{time.strftime('%T', time.gmtime())} (monotonic {fault.start_time:.2f})")
        with FAULTS[kind][0](self, targets):
            time.sleep(seconds)
        if fault.is_disk_replaced:
            wait_for_roles(self.nodes)
        recovery_seconds = self.wait_for_clients(self.recovery_timeout)
        print_progress(f"{name} healed; all clients resumed in {recovery_seconds:.2f} s")
        fault.end_time = time.monotonic()
        fault.surviving_nodes = [node.index for node in self.nodes
                                 if node.process in self._processes]
        self._processes = [node.process for node in self.nodes]
        self.workload.history.append(fault)
        while self.recovery_callbacks:
            self.recovery_callbacks.pop()()
        return fault

    def wait_until(self, condition, description, timeout=60):
        def check_condition():
            for node in self.nodes:
                node.check_process()
            return condition()

        return wait_until(check_condition, description, timeout)

    def wait_for_clients(self, timeout):
        """Waits for a commit, and a creation and a delivery on each node. Returns the seconds."""
        start_time = time.monotonic()
        try:
            self.wait_until(lambda: not self.workload.find_stalled_clients(start_time), "clients",
                            timeout)
        except TimeoutError:
            raise Violation(f"no {self.workload.find_stalled_clients(start_time)} in {timeout} s: "
                            f"{[node.get_status() for node in self.nodes]}") from None
        return time.monotonic() - start_time


@contextlib.contextmanager
def run_workload(options, nodes, directory, seed, consumer_count=0, check_results=None):
    """Yields a Trial, and then checks its history, the nodes' WAL and what they retain.

    `nodes` must have no tables. Finally calls check_results(history, order_commits).
    """
    dsns = [node.dsn for node in nodes]
    if options.sessions:
        load_schema(wait_for_roles(nodes)[0], PARCEL_COUNT)
    gateway = Gateway(options.binary, nodes[0], GATEWAY_PORT, list(map(get_client_address, nodes)))
    with Workload(dsns, directory, consumer_count, is_extended=options.extended,
                  gateway=gateway, has_inventory=options.inventory,
                  has_bulk_loads=options.bulk_loads) as workload:
        with OrderLoad(dsns, directory, options.sessions, options.rate) as order_load:
            trial = Trial(nodes, workload, seed, options.recovery_timeout)
            trial.wait_for_clients(120)
            yield trial
        workload.finish()
    for node in nodes:
        trial.wait_until(node.has_removed_old_wal, f"{node.name} to remove its old WAL")
        node.update_damage()
        if not node.may_be_corrupt:
            run_command(options.binary, "wal", "verify", node.directory)
        workload.history.append_leadership_changes(node.read_log())
    history = load_history(directory)
    check_history(history)
    order_commits = order_load.read_commits()
    print_progress(f"Order commits: {len(order_commits)}")
    if check_results:
        check_results(history, order_commits)


@contextlib.contextmanager
def run_trial(options, seed, consumer_count=0, check_results=None, **node_options):
    """Like run_workload, on a new cluster. The files are kept if a check fails."""
    with (create_directory("walshift-faults-") as directory,
          start_nodes(options.binary.resolve(), directory, **node_options) as nodes,
          run_workload(options, nodes, directory, seed, consumer_count, check_results) as trial):
        yield trial
