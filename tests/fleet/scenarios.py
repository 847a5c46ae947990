"""What a command does with one cluster. Each function returns figures by name for report.py."""

import contextlib
import json
import math
import random
import time
from concurrent import futures

from harness.checker import Violation
from harness.program import print_progress
from harness.server import Server
from harness.system import wait_until
from harness.workload import compute_percentile, load_schema
from tests.fault.availability import compute_throughput, compute_write_gap
from tests.fault.checker import count_operations
from tests.fault.history import SUCCESS, Creation, Fault, LeadershipChange, Transfer, load_history
from tests.fault.order_load import PARCEL_COUNT, OrderLoad, format_multi_host_dsn
from tests.fault.session import Session
from tests.fault.slot_clients import switch_modes
from tests.fault.trial import check_history
from tests.fault.workload import Workload
from tests.fleet import races
from tests.fleet.report import RESULT_FILE_NAME

# Seconds after which a cluster with a majority of its nodes counts as stopped.
MAX_WRITE_GAP = 20


def load_tables(cluster, directory, options):
    """Creates the tables of the order mix."""
    load_schema(Server(cluster.name, format_multi_host_dsn(cluster.dsns)), PARCEL_COUNT)
    return {}


def measure_idle_nodes(cluster, directory, options):
    """Measures the memory and processor time of nodes without clients."""
    start_seconds = cluster.fetch_cpu_seconds()
    time.sleep(options.seconds)
    return {"CPU per node, % of a core": [100 * (end - start) / options.seconds for start, end
                                          in zip(start_seconds, cluster.fetch_cpu_seconds())],
            "resident MiB per node": [node.fetch_metric("process_resident_memory_bytes") / 2**20
                                      for node in cluster.nodes]}


@contextlib.contextmanager
def start_order_load(cluster, directory, options, rate):
    sessions_per_process = math.gcd(options.sessions, 32)
    with OrderLoad(cluster.dsns, directory, options.sessions, rate, sessions_per_process) as load:
        load.wait_for_commits()
        options.wait_for_other_clusters()
        time.sleep(options.warmup)
        yield load


def measure_peak(cluster, directory, options):
    """Runs the order mix without a rate limit."""
    with start_order_load(cluster, directory, options, rate=0) as order_load:
        start_cpu_seconds, start_time = sum(cluster.fetch_cpu_seconds()), time.monotonic()
        time.sleep(options.seconds)
        cpu_seconds = sum(cluster.fetch_cpu_seconds()) - start_cpu_seconds
        seconds = time.monotonic() - start_time
    rate = compute_throughput([end for end, _ in order_load.read_commits()], start_time, seconds)
    return {"commits/s": rate, "server cores": cpu_seconds / seconds,
            "commits/s per server core": rate * seconds / cpu_seconds}


class Drill:
    """The phases of one cluster's test. Each is recorded as a Fault, for its interval."""

    def __init__(self, cluster, workload):
        self._cluster = cluster
        self._workload = workload
        self.phases = []
        self.unplanned_elections = {}
        self.quorum_phases = []

    @contextlib.contextmanager
    def record_phase(self, name, promotion_count=0):
        """Yields the phase. If its primary is among the failed `nodes`, elections are expected."""
        with self._workload.connect_to_primary() as primary:
            term = self._cluster.get_term()
        print_progress(f"Phase: {name}")
        phase = Fault(name=name, nodes=[], start_time=time.monotonic())
        yield phase
        phase.end_time = time.monotonic()
        self.phases.append(phase)
        if not name.endswith("switches"):
            self._workload.history.append(
                LeadershipChange(start_time=phase.start_time, end_time=phase.end_time))
        if phase.nodes:
            role = "primary included" if primary.node in phase.nodes else "standbys only"
            phase.name = f"{len(phase.nodes)} down, {role}"
        if 2 * len(phase.nodes) >= len(self._cluster.nodes):
            return
        self.quorum_phases.append(phase)
        if primary.node not in phase.nodes:
            self.unplanned_elections[phase.name] = self._cluster.get_term() - term - promotion_count

    def run_phases(self, options):
        with self.record_phase("no switches"):
            time.sleep(options.seconds)
        with self.record_phase("switches"):
            end_time = time.monotonic() + options.seconds
            time.sleep(random.uniform(0, options.seconds / 5))  # Keeps the clusters out of phase.
            switch_modes(self._workload, end_time)
        with (Session(self._workload, races.choose_standby(self._workload)) as standby,
              self.record_phase("switchover", promotion_count=1)):
            races.promote_node(standby)
            time.sleep(min(5, options.seconds))
        if options.fault_seconds:
            with self.record_phase("0 down") as phase:
                phase.nodes = self._observe_faults(options.fault_seconds)
        options.wait_for_other_clusters()
        for index in range(options.rounds):
            with options.race_semaphore, self.record_phase(f"races {index + 1}", promotion_count=1):
                races.race_cancellations(self._workload, options.creations)
                races.race_off_record(self._workload, options.creations // 4)
                races.race_promotion(self._workload, options.creations // 4)

    def _find_down_nodes(self, roles=("down",)):
        return {index for index, status in enumerate(self._cluster.get_statuses())
                if status["role"] in roles}

    def _observe_faults(self, seconds):
        """Switches modes while the operator fails machines. Returns the nodes that were down."""
        down_nodes = set()
        with futures.ThreadPoolExecutor(1) as executor:
            switches = executor.submit(switch_modes, self._workload, time.monotonic() + seconds)
            while not futures.wait([switches], timeout=2).done:
                down_nodes |= self._find_down_nodes()
        switches.result()
        wait_until(lambda: not self._find_down_nodes(("down", "recovering")), "all nodes", 300)
        return sorted(down_nodes)


def compute_phase_figures(phase, order_commits, commit_times):
    figures = {f"{phase.name}: write gap, ms": 1000 * compute_write_gap(commit_times, phase)}
    if phase.name.endswith("switches"):
        latencies = [1000 * (end - start) for end, start in order_commits
                     if phase.start_time < end < phase.end_time]
        figures[f"{phase.name}: orders/s"] = len(latencies) / (phase.end_time - phase.start_time)
        for label, percent in ("p99", 99), ("max", 100):
            figures[f"{phase.name}: {label} latency, ms"] = compute_percentile(latencies, percent)
    return figures


def choose_rate(cluster, options):
    if not options.peak_directory:
        return options.rate
    figures = json.loads((options.peak_directory / cluster.name / RESULT_FILE_NAME).read_text())
    return figures["commits/s"] * options.load_percent / 100


def run_drill(cluster, directory, options):
    """Under load, switches modes, switches over and races slot creations. Checks the history."""
    rate = choose_rate(cluster, options)
    with Workload(cluster.dsns, directory, None, options.slowdown) as workload:
        drill = Drill(cluster, workload)
        with start_order_load(cluster, directory, options, rate) as order_load:
            drill.run_phases(options)
        # The checks would take processor time from the clients of the slower clusters.
        options.wait_for_other_clusters()
        workload.finish()
    history = load_history(directory)
    order_commits = order_load.read_commits(includes_queueing=False)
    commit_times = sorted([end for end, _ in order_commits]
                          + [transfer.end_time for transfer in history.select(Transfer, SUCCESS)])
    figures = count_operations(history)
    figures["offered orders/s"] = rate
    figures.update(f"Creation error {creation.sqlstate}" for creation in history.select(Creation)
                   if creation.sqlstate)
    for phase in drill.phases:
        figures.update(compute_phase_figures(phase, order_commits, commit_times))
    try:
        check_history(history)
        if any(drill.unplanned_elections.values()):
            raise Violation(f"unplanned elections by phase: {drill.unplanned_elections}")
        for phase in drill.quorum_phases:
            if (gap := compute_write_gap(commit_times, phase)) > MAX_WRITE_GAP:
                raise Violation(f"no commit for {gap:.1f} s in phase {phase.name!r}")
    except Violation as violation:
        return {**figures, "failure": str(violation)}
    with workload.connect_to_primary() as primary:  # The test can then run again.
        primary.execute("DROP PUBLICATION history; DROP TABLE accounts, transfers, padding")
    return figures
