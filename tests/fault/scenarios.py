"""The commands of `python3 -m tests.fault`. Each raises Violation if it fails."""

import bisect
import contextlib
import itertools
import math
import random
import select
import statistics
import time

from bench.checker import Violation
from bench.program import print_progress
from bench.server import Server
from bench.workload import load_schema
from tests.fault.faults import FAULT_NAMES, ROLES
from tests.fault.history import SUCCESS, Fault, Stream, Transfer, load_history
from tests.fault.order_load import PARCEL_COUNT, OrderLoad, format_multi_host_dsn
from tests.fault.testbed import MIB, wait_for_roles
from tests.fault.trial import check_history, run_trial
from tests.fault.workload import Workload

FAULTS_PER_TRIAL = 25
MAX_DELAY = 0.2
MAX_UPSTREAM_CHANGE_DELAY = 2
MAX_WRITE_GAPS = {"switchover:standby": 0.2, "kill:primary": 0.5, "silence:primary": 2}
THROUGHPUT_WINDOW = 0.5


def run_random_faults(options):
    """Injects random faults while the mode switches, with a new cluster and seed for every 25."""
    count = len(options.fault) or options.count
    for seed, offset in enumerate(range(0, count, FAULTS_PER_TRIAL), options.seed):
        print_progress(f"Seed {seed}")
        generator = random.Random(seed)
        names = (options.fault[offset:offset + FAULTS_PER_TRIAL]
                 or generator.sample(FAULT_NAMES, FAULTS_PER_TRIAL)[:count - offset])
        with run_trial(options, seed, settings={"max_wal_size": "32MB"},
                       disk_size=1024 * MIB) as trial:
            for name in names:
                # Without it, each fault would begin in the same phase of the mode cycle.
                time.sleep(generator.uniform(0, 1.2))
                trial.run_fault(name, options.max_seconds * generator.random()**2)
    print_progress(f"Passed {count} faults.")


def run_drills(options):
    """Alternates switchovers and kills of the primary while 20 consumers stream."""
    with run_trial(options, options.seed, consumer_count=20) as trial:
        for index in range(options.count):
            name = "kill:primary" if index % 2 else f"switchover:{trial.random.choice(ROLES[1:])}"
            trial.run_fault(name, trial.random.uniform(0, 2.5) if index % 2 else 0.2)
    kills = [fault for fault in trial.history.select(Fault) if fault.name == "kill:primary"]
    for stream in trial.history.select(Stream):
        if stream.deliveries and stream.outcome != SUCCESS and not any(
                stream.node in kill.nodes and kill.start_time < stream.end_time < kill.end_time
                for kill in kills):
            raise Violation(f"a consumer on a surviving node lost its connection: {stream}")
    print_progress(f"Passed {options.count} drills.")


def report_misses(misses):
    if misses:
        raise Violation(f"time limits were exceeded for {misses}")


def measure_standby_faults(options):
    """Measures how one dead, slow or paused standby delays commits and other nodes' consumers."""
    results = []
    with run_trial(options, options.seed, consumer_count=4) as trial:
        time.sleep(options.warmup)
        for _, kind, role in itertools.product(
                range(options.count), ["kill", "silence", "pause", "slow_disk", "delay"],
                ROLES[1:]):
            cascading = wait_for_roles(trial.nodes)[-1].index if role == "upstream" else None
            results.append((trial.run_fault(f"{kind}:{role}", 4), cascading))
            trial.wait_until(lambda: trial.nodes[3].get_status()["upstream"] == trial.nodes[2].name,
                             "the cascading standby to return to its upstream")
    transfers = {each.id: each for each in trial.history.select(Transfer)}
    commits = trial.order_load.read_commits() + [
        (each.end_time, each.start_time) for each in transfers.values()]
    deliveries = {node.index: [] for node in trial.nodes}
    for stream in trial.history.select(Stream):
        deliveries[stream.node] += [(each.time, transfers[each.transfer_id].commit_time)
                                    for each in stream.deliveries
                                    if stream.slot.endswith(str(stream.node))]
    misses = []
    for fault, cascading in results:
        def compute_max_delay(intervals):
            return max((end_time - start_time for end_time, start_time in intervals
                        if end_time > fault.start_time and start_time < fault.end_time),
                       default=math.inf)

        commit_delay = compute_max_delay(commits)
        consumer_delay = max(compute_max_delay(deliveries[node]) for node in deliveries
                             if node not in (*fault.nodes, cascading))
        cascading_delay = 0 if cascading is None else compute_max_delay(deliveries[cascading])
        print_progress(f"{fault.name}: max commit latency {commit_delay * 1000:.0f} ms; max "
                       f"delivery delay {consumer_delay * 1000:.0f} ms, "
                       f"downstream of the fault {cascading_delay * 1000:.0f} ms")
        if (max(commit_delay, consumer_delay) > MAX_DELAY
                or cascading_delay > MAX_UPSTREAM_CHANGE_DELAY):
            misses.append(fault.name)
    report_misses(misses)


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


def compute_write_gap(commit_times, fault):
    """Returns the longest time without an acknowledged commit during `fault`."""
    times = commit_times[max(0, bisect.bisect(commit_times, fault.start_time) - 1):
                         bisect.bisect(commit_times, fault.end_time)] + [fault.end_time]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def compute_throughput(commit_times, start_time, seconds):
    return (bisect.bisect(commit_times, start_time + seconds)
            - bisect.bisect(commit_times, start_time)) / seconds


def compute_recovery_time(commit_times, fault):
    """Returns the time to the end of the first window with 90% of the earlier throughput."""
    threshold = 0.9 * compute_throughput(commit_times, fault.start_time - 3, 3)
    return next((step / 100 + THROUGHPUT_WINDOW for step in range(6000) if compute_throughput(
        commit_times, fault.start_time + step / 100, THROUGHPUT_WINDOW) >= threshold), math.inf)


def measure_write_gaps(options):
    """Measures the write gap of a switchover, a killed primary and a silent primary."""
    with run_trial(options, options.seed, consumer_count=3) as trial:
        for _, name in itertools.product(range(options.count), MAX_WRITE_GAPS):
            time.sleep(options.warmup)
            trial.run_fault(name, 8)
    order_times = [end_time for end_time, _ in trial.order_load.read_commits()]
    all_times = sorted(order_times + [each.end_time
                                      for each in trial.history.select(Transfer, SUCCESS)])
    measures = {
        "write gap, ms": lambda fault: 1000 * compute_write_gap(all_times, fault),
        "write gap of the reconnecting sessions, ms":
            lambda fault: 1000 * compute_write_gap(order_times, fault),
        "time to 90% of the throughput, ms":
            lambda fault: 1000 * compute_recovery_time(order_times, fault),
        "earlier throughput, commits/s":
            lambda fault: compute_throughput(order_times, fault.start_time - 3, 3)}
    misses = []
    for name, limit in MAX_WRITE_GAPS.items():
        faults = [fault for fault in trial.history.select(Fault) if fault.name == name]
        for description, compute_value in measures.items():
            values = sorted(round(compute_value(fault), 0) for fault in faults)
            print_progress(f"{name}: {description}: median {statistics.median(values):.0f} of "
                           f"{values}")
        if any(compute_write_gap(all_times, fault) > limit for fault in faults):
            misses.append(name)
    report_misses(misses)


def record_history(options):
    """Runs the workload on a new cluster at the given addresses, and checks its history."""
    directory = options.output_directory
    directory.mkdir(parents=True)
    if options.sessions:
        load_schema(Server("primary", format_multi_host_dsn(options.dsn)), PARCEL_COUNT)
    with Workload(options.dsn, directory, options.consumers) as workload:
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
