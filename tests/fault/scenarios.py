"""The commands of `python3 -m tests.fault`. Each raises Violation if it fails."""

import contextlib
import itertools
import math
import random
import select
import time

from harness.checker import Violation
from harness.program import print_progress
from harness.server import Server
from harness.workload import load_schema
from tests.fault.availability import (CASCADING_NODE, MAX_WRITE_GAPS, check_standby_delays,
                                      check_surviving_streams, check_write_gaps)
from tests.fault.faults import FAULT_NAMES, ROLES, ZONE_FAULT_NAMES
from tests.fault.history import Fault, load_history
from tests.fault.order_load import PARCEL_COUNT, OrderLoad, format_multi_host_dsn
from tests.fault.testbed import MIB
from tests.fault.trial import check_history, run_trial
from tests.fault.workload import Workload


def run_random_faults(options):
    """Injects random faults while the mode switches, with a new seed for each cluster."""
    count, trial_size = len(options.fault) or options.count, options.faults_per_cluster
    for seed, offset in enumerate(range(0, count, trial_size), options.seed):
        print_progress(f"Seed {seed}")
        generator = random.Random(seed)
        names = (options.fault[offset:offset + trial_size]
                 or generator.sample(FAULT_NAMES + ZONE_FAULT_NAMES * options.zones,
                                     trial_size)[:count - offset])
        with run_trial(options, seed, settings={"max_wal_size": "32MB"},
                       disk_size=1024 * MIB, has_zones=options.zones) as trial:
            for name in names:
                # Without it, each fault would begin in the same phase of the mode cycle.
                time.sleep(generator.uniform(0, 1.2))
                trial.run_fault(name, options.max_seconds * generator.random()**2)
    print_progress(f"Passed {count} faults.")


def run_drills(options):
    """Alternates switchovers and kills of the primary while 20 consumers stream."""
    with run_trial(options, options.seed, consumer_count=20,
                   check_results=check_surviving_streams) as trial:
        for index in range(options.count):
            name = "kill:primary" if index % 2 else f"switchover:{trial.random.choice(ROLES[1:])}"
            trial.run_fault(name, trial.random.uniform(0, 2.5) if index % 2 else 0.2)
    print_progress(f"Passed {options.count} drills.")


def measure_standby_faults(options):
    """Measures how one dead, slow or paused standby delays commits and other nodes' consumers."""
    with run_trial(options, options.seed, consumer_count=4,
                   check_results=check_standby_delays) as trial:
        upstream, cascading = trial.nodes[CASCADING_NODE - 1:]
        time.sleep(options.warmup)
        for _, kind, role in itertools.product(
                range(options.count), ["none", "kill", "silence", "pause", "slow_disk", "delay"],
                ROLES[1:]):
            time.sleep(3)  # The previous target's consumer may still be changing nodes.
            trial.wait_until(lambda: cascading.get_status()["upstream"] == upstream.name,
                             "the cascading standby to return to its upstream")
            trial.run_fault(f"{kind}:{role}", 4)


@contextlib.contextmanager
def open_stuck_consumers(trial, name):
    """Opens two streams on each node: one is never read, and the other never confirms."""
    with contextlib.ExitStack() as stack:
        connections = []
        for index, node in enumerate(trial.nodes * 2):
            connection = stack.enter_context(
                contextlib.closing(node.connect(replication="database")))
            connection.execute(f"CREATE_REPLICATION_SLOT {name}_{index} LOGICAL test_decoding")
            connection.pgconn.exec_(f"START_REPLICATION SLOT {name}_{index} LOGICAL 0/0".encode())
            connections.append(connection.pgconn)
        # More than the socket buffers hold, so the senders of the unread streams are blocked.
        for connection in connections[:len(trial.nodes)]:
            received_size = 0
            while received_size < 16 * MIB:
                received_size += (size := connection.get_copy_data(1)[0])
                if size < 0 or not (size or select.select([connection.socket], [], [], 60)[0]):
                    raise Violation("a stream without confirmations has stopped")
                if not size:
                    connection.consume_input()
        yield


def run_stuck_consumers(options):
    """Commits, switches over and shuts down while consumers never read or never confirm."""
    with run_trial(options, options.seed, consumer_count=4,
                   settings={"wal_sender_timeout": 0}) as trial:
        for index, name in enumerate(["switchover:standby", "stop:all"]):
            with open_stuck_consumers(trial, f"history_stuck{index}"):
                trial.wait_for_clients(options.recovery_timeout)
                fault = trial.run_fault(name, 0)
                print_progress(f"{name} took {fault.end_time - fault.start_time:.2f} s in all")


def measure_write_gaps(options):
    """Measures the write gap of a switchover, a killed primary and a silent primary."""
    with run_trial(options, options.seed, consumer_count=3,
                   check_results=check_write_gaps) as trial:
        for _, name in itertools.product(range(options.count), MAX_WRITE_GAPS):
            time.sleep(options.warmup)
            trial.run_fault(name, 8)


def record_history(options):
    """Runs the workload on a new cluster at the given addresses, and checks its history."""
    directory = options.output_directory
    directory.mkdir(parents=True)
    if options.sessions:
        load_schema(Server("primary", format_multi_host_dsn(options.dsn)), PARCEL_COUNT)
    with Workload(options.dsn, directory, options.consumers, is_extended=options.extended,
                  added_nodes=options.added_node, removed_nodes=options.removed_node,
                  has_inventory=options.inventory,
                  has_bulk_loads=options.bulk_loads) as workload:
        workload.history.append(Fault(name="replacement", nodes=options.replaced_node,
                                      end_time=math.inf, is_disk_replaced=True))
        with OrderLoad(options.dsn, directory, options.sessions, options.rate) as order_load:
            print_progress("The clients are running.")
            for _ in range(0, options.seconds, 5):
                start_time = time.monotonic()
                time.sleep(5)
                if stalled := workload.find_stalled_clients(start_time):
                    print_progress(f"No {stalled} in the 5 s before "
                                   f"{time.strftime('%T', time.gmtime())}")
        workload.finish()
    print_progress(f"Order commits: {len(order_load.read_commits())}")
    check_recorded_history(options)


def check_recorded_history(options):
    """Checks the history of an earlier run."""
    check_history(load_history(options.output_directory))
