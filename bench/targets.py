"""The measurements. Each runs on a newly loaded cluster and leaves its consumers drained."""

import enum
import itertools
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from typing import NamedTuple

from bench.counting_consumer import CountingConsumer
from bench.load import Load
from bench.timeline import find_scheduled_within, write_timeline
from harness.checker import Violation
from harness.checker.deliveries import read_transactions
from harness.checker.history import Interval
from harness.clock import read_clock
from harness.cluster import Cluster
from harness.consumer import Consumer
from harness.experiment import Experiment, wait_for_write
from harness.report import Figures
from harness.server import BaseCluster
from harness.system import wait_until
from harness.workload import (MIX_WEIGHTS, ONE_ROW_WEIGHTS, SCAN_WEIGHTS, UNIFORM_SKU_WEIGHTS,
                              UNLIMITED_SECONDS, PgbenchRun, compute_latency_ms, compute_percentile,
                              compute_throughput, exclude_warmup, set_reservable)

SWITCH_INTERVAL_SECONDS = 1
SWITCH_WINDOW_EXTENSION_SECONDS = 0.1
CREATION_INTERVAL_SECONDS = 0.05
PEAK_CONSUMER_COUNT = 3
MAX_WAL_SIZE_SECONDS = 5


def can_switch_modes(cluster: BaseCluster) -> bool:
    return bool(cluster.get_primary().execute(
        "SELECT 1 FROM pg_settings WHERE name = 'effective_wal_level'"))


def switch_modes(experiment: Experiment, traffic: PgbenchRun) -> list[Interval]:
    """Attaches and detaches a consumer on each node in turn. Returns each switch's interval."""
    cluster = experiment.cluster
    intervals: list[Interval] = []
    nodes = itertools.cycle(cluster.nodes)
    switch_times = itertools.count(read_clock() + SWITCH_INTERVAL_SECONDS, SWITCH_INTERVAL_SECONDS)
    with cluster.get_primary().connect() as connection:
        while not intervals or traffic.process.poll() is None:
            time.sleep(max(0, next(switch_times) - read_clock()))
            consumer = experiment.attach_consumer(next(nodes))
            time.sleep(max(0, next(switch_times) - read_clock()))
            experiment.drain_consumers(consumer)
            request_time = read_clock()
            consumer.drop_slot()
            wait_until(
                lambda: connection.execute("SHOW effective_wal_level").fetchone() == ("replica",),
                "lean mode")
            intervals += [consumer.stream.creation_interval, (request_time, read_clock())]
    return intervals


def summarize_latency(traffic: PgbenchRun, load: Load, windows: list[Interval],
                      window_label: str) -> Figures:
    """Also writes the timeline, with `windows` marked."""
    entries = load.wait_for_entries(traffic)
    is_in_window = find_scheduled_within(entries, windows)
    write_timeline(load.timeline_path, entries, {window_label: is_in_window})
    figures = {"p99.9, ms": compute_latency_ms(entries, 99.9),
               "maximum, ms": compute_latency_ms(entries, 100),
               "p50, ms": compute_latency_ms(entries, 50),
               "commits/s": compute_throughput(entries)}
    figures["share of rate"] = figures["commits/s"] / load.target_rate
    if windows:
        for label, mask in (window_label, is_in_window), ("otherwise", ~is_in_window):
            figures[f"p99.9 {label}, ms"] = compute_latency_ms(entries.compress(mask), 99.9)
    return figures


def measure_latency(experiment: Experiment, load: Load) -> Figures:
    can_switch = can_switch_modes(experiment.cluster)
    traffic = experiment.start_traffic(load.session_count, load.seconds, load.target_rate)
    switches = switch_modes(experiment, traffic) if can_switch else []
    windows = [(start, end + SWITCH_WINDOW_EXTENSION_SECONDS) for start, end in switches]
    return summarize_latency(traffic, load, windows, "in switches")


def measure_catch_up(experiment: Experiment, traffic: PgbenchRun,
                     consumers: list[Consumer]) -> float:
    """Returns the seconds that the standbys and `consumers` need after `traffic` has ended."""
    traffic.wait_for_process()
    end_time = time.monotonic()
    experiment.drain_consumers(*consumers)
    experiment.cluster.wait_for_replay(timeout=600)
    return time.monotonic() - end_time


def measure_peak(weights: Mapping[str, int], experiment: Experiment, load: Load) -> Figures:
    primary = experiment.cluster.get_primary()
    consumers = [experiment.attach_consumer(primary) for _ in range(PEAK_CONSUMER_COUNT)]
    traffic = experiment.start_traffic(load.session_count, load.seconds, weights=weights)
    catch_up_seconds = measure_catch_up(experiment, traffic, consumers)
    return {"commits/s": compute_throughput(load.wait_for_entries(traffic)),
            "catch-up, s": catch_up_seconds}


def measure_slot_creation(weights: Mapping[str, int], experiment: Experiment,
                          load: Load) -> Figures:
    """No other slot exists, so on Walshift each creation includes a mode switch."""
    cluster = experiment.cluster
    # On a standby, PostgreSQL waits for the primary's periodic record of running transactions.
    nodes = itertools.cycle(cluster.nodes[:None if can_switch_modes(cluster) else 1])
    traffic = experiment.start_traffic(load.session_count, load.seconds, weights=weights)
    time.sleep(min(load.warmup_seconds, load.seconds / 2))
    durations_ms: list[float] = []
    while not durations_ms or traffic.process.poll() is None:
        consumer = experiment.attach_consumer(next(nodes))
        request_time, response_time = consumer.stream.creation_interval
        durations_ms.append((response_time - request_time) * 1000)
        experiment.detach_consumers(consumer)
        time.sleep(CREATION_INTERVAL_SECONDS)
    return {"p99, ms": compute_percentile(durations_ms, 99),
            "p50, ms": compute_percentile(durations_ms, 50),
            "commit p99, ms": compute_latency_ms(load.wait_for_entries(traffic), 99)}


def measure_backlog_drain(experiment: Experiment, load: Load) -> Figures:
    consumer = experiment.create_consumer(experiment.cluster.get_primary())
    counter = CountingConsumer(consumer.server)
    entries = experiment.start_traffic(load.session_count, load.seconds).wait_for_exit()
    experiment.cluster.wait_for_replay(timeout=600)
    start_time = time.monotonic()
    consumer.start()
    experiment.drain_consumers(consumer)
    drain_rate = len(entries) / (time.monotonic() - start_time)
    figures = {"transactions/s": drain_rate}
    if not counter.is_encrypted():
        figures["counted only, 1/s"] = counter.measure_drain_rate()
    counter.drop_slot()
    return figures


def measure_fan_out(is_counting: bool, experiment: Experiment, load: Load) -> Figures:
    """pg_recvlogical makes a system call per message, so the target rate needs counting clients."""
    cluster = experiment.cluster
    primary = cluster.get_primary()
    consumers = [experiment.attach_consumer(primary)
                 for _ in range(1 if is_counting else load.consumer_count)]
    counters = [CountingConsumer(primary, f"counting{index}")
                for index in range(load.consumer_count if is_counting else 1)]
    with ProcessPoolExecutor(len(counters)) as executor:
        delays_ms = executor.submit(counters[0].measure_delivery_ms)
        counts = [executor.submit(counter.count_transactions) for counter in counters[1:]]
        try:
            wait_until(lambda: bool(primary.fetch_value(
                "SELECT bool_and(active) FROM pg_replication_slots")), "all streams to start")
            initial_cpu_seconds = cluster.measure_cpu_seconds()
            traffic = experiment.start_traffic(
                load.session_count, load.seconds,
                load.target_rate if is_counting else load.equal_rate)
            traffic.wait_for_process()
        finally:
            experiment.drain_consumers(*consumers)
    cpu_seconds = cluster.measure_cpu_seconds() - initial_cpu_seconds
    row_counts = [len(transaction.changes)
                  for transaction in read_transactions(consumers[0].stream)]
    # A counting client can stop inside the marker's transaction.
    if any(len(row_counts) - count.result() not in (0, 1) for count in counts):
        raise Violation(f"a counting client did not receive {len(row_counts)} transactions")
    entries = load.wait_for_entries(traffic)
    return {"server CPU/row, us": cpu_seconds * 1e6 / (sum(row_counts) * (load.consumer_count + 1)),
            "delivery p99, ms": compute_percentile(delays_ms.result()[-len(entries):], 99),
            "commit p99, ms": compute_latency_ms(entries, 99),
            "commits/s": compute_throughput(entries)}


def measure_wal_bytes(is_rich: bool, experiment: Experiment, load: Load) -> Figures:
    consumers = [experiment.attach_consumer(experiment.cluster.get_primary())] if is_rich else []
    _, wal_bytes = experiment.measure_traffic(
        load.session_count, min(load.seconds, MAX_WAL_SIZE_SECONDS), load.equal_rate)
    experiment.drain_consumers(*consumers)
    return {"bytes/transaction": wal_bytes}


def measure_mode_cost(is_rich: bool, experiment: Experiment, load: Load) -> Figures:
    """Nothing reads the slot, so that the figures exclude decoding and delivery."""
    cluster = experiment.cluster
    if is_rich:
        CountingConsumer(cluster.get_primary())
    start_lsn = cluster.get_wal_lsn()
    traffic = experiment.start_traffic(load.session_count, load.seconds)
    start_time, initial_cpu_seconds = read_clock(), cluster.measure_cpu_seconds()
    traffic.wait_for_process()
    cluster.wait_for_replay(timeout=600)
    cpu_seconds = cluster.measure_cpu_seconds() - initial_cpu_seconds
    entries = traffic.wait_for_exit()
    return {"commits/s": compute_throughput(exclude_warmup(entries, load.warmup_seconds)),
            "CPU/transaction, us": cpu_seconds * 1e6 / (entries["end_time"] > start_time).sum(),
            "bytes/transaction": (cluster.get_wal_lsn() - start_lsn) / len(entries)}


def measure_write_gaps(experiment: Experiment, load: Load) -> Figures:
    cluster = experiment.cluster
    assert isinstance(cluster, Cluster)
    figures = {}
    for fault in "switchover", "SIGKILL", "SIGSTOP":
        primary, standbys = cluster.get_primary(), cluster.get_standbys()
        traffic = experiment.start_traffic(load.session_count, UNLIMITED_SECONDS)
        time.sleep(load.seconds / 3)
        fault_time = read_clock()
        if fault == "switchover":
            cluster.switch_primary(standbys[0])
        elif fault == "SIGKILL":
            primary.kill()
        else:
            primary.pause()
        wait_for_write(standbys)
        write_time = read_clock()
        gap_seconds = write_time - fault_time
        if fault == "switchover":
            time.sleep(load.seconds / 3)  # The log must have the transactions that were held.
        primary.kill()
        entries = traffic.wait_for_exit(allow_disconnect=True, allow_errors=fault == "switchover")
        if fault == "switchover":  # Commits continue while the successor warms its caches.
            entries = entries[entries["end_time"] > fault_time]
            gap_seconds = float((entries["end_time"] - entries["scheduled_time"]).max(initial=0))
            resumed_indexes = entries["client_index"][entries["end_time"] > write_time]
            if len(set(resumed_indexes)) < load.session_count:
                gap_seconds = max(gap_seconds, write_time - fault_time)
        figures[f"{fault}, ms"] = gap_seconds * 1000
        cluster.start()
    return figures


def measure_rate(experiment: Experiment, load: Load, weights: Mapping[str, int] = MIX_WEIGHTS,
                 session_count: int | None = None) -> float:
    return compute_throughput(load.wait_for_entries(experiment.start_traffic(
        session_count or load.session_count, load.seconds, weights=weights)))


def measure_idle_session_kib(cluster: BaseCluster, session_count: int) -> float:
    # The nodes must not release the schema load's memory during the measurement.
    cluster.stop()
    cluster.start()
    primary = cluster.get_primary()
    initial_kib = cluster.measure_memory_kib()
    with ExitStack() as stack:
        for _ in range(session_count):
            # psycopg's execute() waits with select(), which fails above 1,024 descriptors.
            stack.enter_context(closing(primary.connect())).pgconn.exec_(b"SELECT 1")
        added_kib = cluster.measure_memory_kib() - initial_kib
    return added_kib / session_count


def measure_many_sessions(is_reserved: bool, experiment: Experiment, load: Load) -> Figures:
    cluster, max_count = experiment.cluster, load.max_session_count
    figures = {}
    if is_reserved and not set_reservable(cluster.get_primary(), True):
        return {}
    if not is_reserved and cluster.get_pids():
        figures["KiB/idle session"] = measure_idle_session_kib(cluster, max_count)
    base_rate = measure_rate(experiment, load)
    rate = measure_rate(experiment, load, session_count=max_count)
    return figures | {f"commits/s at {load.session_count}": base_rate,
                      f"commits/s at {max_count}": rate, "share of throughput": rate / base_rate}


def measure_reserved_latency(experiment: Experiment, load: Load) -> Figures:
    is_supported = set_reservable(experiment.cluster.get_primary(), True)
    return measure_latency(experiment, load) if is_supported else {}


def measure_hot_row_peaks(experiment: Experiment, load: Load) -> Figures:
    """A row's figures are those of orders that all have the same item."""
    figures = {"mix, commits/s": measure_rate(experiment, load),
               "locked row, commits/s": measure_rate(experiment, load, ONE_ROW_WEIGHTS),
               "uniform mix, commits/s": measure_rate(experiment, load, UNIFORM_SKU_WEIGHTS)}
    if set_reservable(experiment.cluster.get_primary(), True):
        figures |= {"reserved mix, commits/s": measure_rate(experiment, load),
                    "reserved row, commits/s": measure_rate(experiment, load, ONE_ROW_WEIGHTS)}
    return figures


class Sessions(enum.Flag):
    """The session counts with which PostgreSQL is measured."""

    NONE = 0
    POOLED = enum.auto()
    ALL = enum.auto()
    BOTH = POOLED | ALL


class Target(NamedTuple):
    name: str
    title: str
    measure: Callable[[Experiment, Load], Figures]
    postgres_sessions: Sessions = Sessions.NONE
    postgres_wal_level: str = "logical"
    is_higher_better: bool = False
    ceiling_weights: Mapping[str, int] = {}  # The scripts to run on the ceiling server too.
    needs_processes: bool = False  # It signals the nodes or reads their resource usage.


TARGETS = [
    Target("T1", "fixed rate", measure_latency, Sessions.POOLED, ceiling_weights=MIX_WEIGHTS),
    Target("T2", "peak mix", partial(measure_peak, MIX_WEIGHTS), Sessions.BOTH,
           is_higher_better=True, ceiling_weights=MIX_WEIGHTS),
    Target("T3", "peak scan", partial(measure_peak, SCAN_WEIGHTS), Sessions.BOTH,
           is_higher_better=True, ceiling_weights=SCAN_WEIGHTS),
    Target("T4", "slot creation, mix", partial(measure_slot_creation, MIX_WEIGHTS), Sessions.ALL),
    Target("T4", "slot creation, scan", partial(measure_slot_creation, SCAN_WEIGHTS), Sessions.ALL),
    Target("T5", "backlog drain", measure_backlog_drain, Sessions.POOLED),
    Target("T6", "fan-out", partial(measure_fan_out, False), Sessions.POOLED, needs_processes=True),
    Target("T6", "fan-out, counting", partial(measure_fan_out, True), Sessions.POOLED,
           needs_processes=True),
    Target("T7", "lean WAL", partial(measure_wal_bytes, False), Sessions.POOLED, "replica"),
    Target("T7", "rich WAL", partial(measure_wal_bytes, True), Sessions.POOLED),
    Target("T8", "write gap", measure_write_gaps, needs_processes=True),
    Target("T9", "sessions", partial(measure_many_sessions, False)),
    Target("T9", "sessions, reserved", partial(measure_many_sessions, True)),
    Target("T15", "reserved mix", measure_reserved_latency),
    Target("T15", "peak", measure_hot_row_peaks, Sessions.BOTH, "replica", is_higher_better=True),
    Target("COST", "lean", partial(measure_mode_cost, False), needs_processes=True),
    Target("COST", "rich", partial(measure_mode_cost, True), needs_processes=True),
]
