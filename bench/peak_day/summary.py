"""The tables of where the time goes, in Markdown, and the comparison with the targets."""

import math
from collections.abc import Iterator, Mapping
from pathlib import Path

import numpy as np

from bench.drill.load import COMMITTED
from bench.peak_day.clients import CEILING_FILE_NAME
from bench.peak_day.measurements import Measurements
from bench.peak_day.schedule import Phase
from bench.timeline import write_timeline
from harness.checker.arrays import Array, has_script
from harness.checker.history import Records
from harness.report import Figures, format_number
from harness.workload import CHECKOUT, ORDER, SCAN, compute_latency_ms, compute_percentile

PLOT_SCRIPT = Path(__file__).with_name("timeline.gnuplot")
MAX_LATENCY_MS = 200
MAX_LAG_MS = 100
MAX_RATIO_TO_LIMIT = 2
# Rows that stay below this, in their table's unit, are omitted.
MIN_CORES, MIN_MICROSECONDS = 0.02, 0.5
PERCENTILES = {"p50": 50, "p99": 99, "p99.9": 99.9, "maximum": 100}
COMMIT_PHASES = "append", "local_sync", "quorum", "apply", "wakeup"
# By label, the series of a machine that are summed, and their unit.
MACHINE_FIGURES = {
    "user cores": (["user", "nice"], 1), "system cores": (["system"], 1),
    "interrupt cores": (["irq", "softirq"], 1), "idle cores": (["idle"], 1),
    "I/O wait cores": (["iowait"], 1), "stolen cores": (["steal"], 1),
    "sent MB/s": (["sent_bytes"], 1e6), "received MB/s": (["received_bytes"], 1e6),
    "disk MB/s": (["disk_bytes"], 1e6), "disk reads/s": (["disk_reads"], 1),
    "disk writes/s": (["disk_writes"], 1)}

Table = Mapping[str, Figures]  # By column.


def format_table(title: str, table: Table, minimum: float = -math.inf) -> str:
    labels = dict.fromkeys(label for figures in table.values()
                           for label, value in figures.items() if value >= minimum)
    rows = [[title, *table], ["---"] * (1 + len(table))] + [
        [label, *(format_number(round(figures[label], 3)) if label in figures else ""
                  for figures in table.values())] for label in labels]
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows)


def select_interval(records: Records, field: str, phase: Phase) -> Records:
    return records.compress((records[field] >= phase.start_time)
                            & (records[field] < phase.end_time))


def summarize_latency(commits: Records) -> Figures:
    figures = {f"{name}, ms": compute_latency_ms(commits, percent)
               for name, percent in PERCENTILES.items()}
    for noun, script in ("order", ORDER), ("checkout", CHECKOUT), ("scan", SCAN):
        if (selected := commits.compress(has_script(commits, script))).size:
            figures |= {f"{noun} p{percent}, ms": compute_latency_ms(selected, percent)
                        for percent in (50, 99)}
    return figures


def split_latency(commits: Records) -> Figures:
    """The wait for a session includes failed attempts, and any delay of the load generator."""
    latencies = commits["end_time"] - commits["scheduled_time"]
    figures = {}
    for name, is_member in [("fastest 90%", latencies <= compute_percentile(latencies, 90)),
                            ("slowest 1%", latencies >= compute_percentile(latencies, 99))]:
        members = commits.compress(is_member)
        last_start_times = members["end_time"] - members["last_statement_seconds"]
        for part, seconds in [
                ("waiting for a session", members["start_time"] - members["scheduled_time"]),
                ("earlier statements", last_start_times - members["start_time"]),
                ("committing statement", members["last_statement_seconds"])]:
            figures[f"{name}: {part}"] = 1000 * float(seconds.sum()) / max(1, len(members))
    return figures


def split_commits(counts: Mapping[str, float], seconds: Mapping[str, float]) -> Figures:
    """Takes the growth of the cumulative histogram and of the phases' counters."""
    bounds = sorted(counts, key=float)
    totals = np.array([[0] * (1 + len(COMMIT_PHASES))] + [
        [counts[bound], *(next(value for key, value in seconds.items() if key.startswith(phase)
                               and float(key.split("/")[1]) == float(bound))
                          for phase in COMMIT_PHASES)] for bound in bounds])
    figures = {}
    for name, low, high in ("fastest 90%", 0, 0.9), ("slowest 1%", 0.99, 1):
        # Within a bucket, all commits count as equal.
        ranks = np.array([low, high]) * totals[-1, 0]
        for phase, column in zip(COMMIT_PHASES, totals.T[1:]):
            figures[f"{name}: {phase}"] = 1000 * float(
                np.ptp(np.interp(ranks, totals[:, 0], column)) / max(1, np.ptp(ranks)))
    return figures


def summarize_machine(rates: Mapping[str, float]) -> Figures:
    return {label: sum(rates.get(name, 0) for name in names) / unit
            for label, (names, unit) in MACHINE_FIGURES.items()}


def compute_rates(increments: Mapping[str, Array], seconds: slice) -> dict[str, float]:
    return {key: float(values[seconds].mean()) for key, values in increments.items()}


class Summary:
    def __init__(self, measurements: Measurements) -> None:
        self._measurements = measurements
        self._phases = measurements.phases
        self._attempts_by_machine = measurements.read_attempts("attempts.npy")
        attempts = np.concatenate(self._attempts_by_machine)
        commits = attempts.compress(attempts["outcome"] == COMMITTED)
        self._commits = {phase.name: select_interval(commits, "scheduled_time", phase)
                         for phase in self._phases}
        self._rates = {phase.name: len(select_interval(commits, "end_time", phase))
                       / (phase.end_time - phase.start_time) for phase in self._phases}
        self._latency = {"limit": self._summarize_limit()} | {
            phase.name: {
                "commits/s": self._rates[phase.name],
                **summarize_latency(self._commits[phase.name]),
                "errors": int((select_interval(attempts, "end_time", phase)["outcome"]
                               != COMMITTED).sum())} for phase in self._phases}
        self._add_side_loads()

    def format_tables(self) -> Iterator[str]:
        yield format_table("Clients", self._latency)
        yield format_table("Mean latency, ms", {name: split_latency(commits)
                                                for name, commits in self._commits.items()})
        waits = self._compute_primary_rates("node/{}/wait_seconds_total/")
        yield format_table("Primary's sessions, us per commit", {
            name: {key: 1e6 * rate / max(1, self._rates[name]) for key, rate in rates.items()}
            for name, rates in waits.items()}, MIN_MICROSECONDS)
        counts = self._sum_primary_increments("node/{}/commit_duration_seconds_bucket/")
        seconds = self._sum_primary_increments("node/{}/commit_phase_seconds_total/")
        yield format_table("Mean commit in the primary, ms",
                           {name: split_commits(counts[name], seconds[name]) for name in counts})
        yield format_table("Primary's threads, cores", self._summarize_threads(), MIN_CORES)
        yield format_table("Primary's machine", {
            name: summarize_machine(rates)
            for name, rates in self._compute_primary_rates("machine/").items()})
        yield format_table("Machines, whole run", self._summarize_machines())
        yield "\n".join(self._describe_slowest_transactions())

    def write_plot(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "phases.csv").write_text("phase,seconds\n" + "".join(
            f"{phase.name},{phase.start_time - self._phases[0].start_time}\n"
            for phase in self._phases))
        write_timeline(directory / "peak-day.csv", np.concatenate(list(self._commits.values())), {},
                       PLOT_SCRIPT)

    def find_misses(self) -> Iterator[str]:
        limits = {"p99.9, ms": MAX_RATIO_TO_LIMIT * self._latency["limit"]["p99.9, ms"],
                  "maximum, ms": MAX_LATENCY_MS, "errors": 0, "consumers' p99 lag, ms": MAX_LAG_MS}
        for phase in self._phases:
            for label, limit in limits.items():
                # Without a commit, the latency is NaN.
                if not (value := self._latency[phase.name].get(label, 0)) <= limit:
                    yield (f"{phase.name}: {label}: {format_number(value)}, "
                           f"expected at most {format_number(limit)}")

    def _summarize_limit(self) -> Figures:
        """The ceiling's latencies, plus one replication round trip and one sync."""
        parts = self._measurements.read_attempts(CEILING_FILE_NAME)
        commit_ms = float(np.median([
            machine.details["round_trip_ms"] + machine.details["sync_ms"]
            for machine in self._measurements.machines if machine.details["nodes"]]))
        return {"commits/s": sum(len(part) / np.ptp(part["end_time"]) for part in parts),
                **{label: value + commit_ms
                   for label, value in summarize_latency(np.concatenate(parts)).items()},
                "round trip and sync, ms": commit_ms}

    def _add_side_loads(self) -> None:
        commit_times, lags = np.hstack(list(self._measurements.read_lags()))
        for phase in self._phases:
            figures = self._latency[phase.name]
            selected = lags[(commit_times >= phase.start_time) & (commit_times < phase.end_time)]
            if selected.size:
                figures |= {f"consumers' {name} lag, ms":
                            1000 * compute_percentile(selected, PERCENTILES[name])
                            for name in ("p50", "p99")}
            for client in self._measurements.clients:
                for label, value in client["figures"][phase.name].items():
                    figures[label] = max(value, figures.get(label, 0))

    def _compute_primary_rates(self, prefix: str) -> dict[str, dict[str, float]]:
        increments = self._measurements.compute_primary_increments(prefix)
        return {phase.name: compute_rates(increments, self._measurements.get_seconds(phase))
                for phase in self._phases}

    def _sum_primary_increments(self, prefix: str) -> dict[str, dict[str, float]]:
        rates = self._compute_primary_rates(prefix)
        return {phase.name: {key: rate * (phase.end_time - phase.start_time)
                             for key, rate in rates[phase.name].items()} for phase in self._phases}

    def _summarize_threads(self) -> Table:
        queued = self._compute_primary_rates("queue/{}/")
        return {name: {"all": sum(cores.values()),
                       "all, us per commit": 1e6 * sum(cores.values()) / max(1, self._rates[name]),
                       **cores, **{f"{thread}, waiting for a core": value
                                   for thread, value in queued[name].items()}}
                for name, cores in self._compute_primary_rates("cpu/{}/").items()}

    def _summarize_machines(self) -> Table:
        table: dict[str, Figures] = {}
        for machine in self._measurements.machines:
            figures = table[machine.name] = summarize_machine(
                compute_rates(machine.compute_increments("machine/"), slice(None)))
            for state, suffix in ("cpu", "cores"), ("queue", "waiting for a core"):
                for key, cores in compute_rates(machine.compute_increments(f"{state}/"),
                                                slice(None)).items():
                    label = f"{key.split('/')[0]}, {suffix}"
                    figures[label] = figures.get(label, 0) + cores
        return table

    def _describe_slowest_transactions(self) -> Iterator[str]:
        waits = self._measurements.compute_primary_increments("node/{}/wait_seconds_total/")
        for phase in self._phases:
            attempts = np.concatenate([select_interval(part, "start_time", phase)
                                       for part in self._attempts_by_machine])
            if attempts.size:
                start_time, end_time = attempts[["start_time", "end_time"]][
                    (attempts["end_time"] - attempts["start_time"]).argmax()]
                offset = (start_time + end_time) / 2 - self._phases[0].start_time
                counts = {key: values.take(int(offset), mode="clip")
                          for key, values in waits.items()}
                yield (f"- {phase.name}: the longest attempt took "
                       f"{format_number(1000 * (end_time - start_time))} ms, at {offset:.1f} s. "
                       "Mean sessions in that second: " + ", ".join(
                           f"{key} {format_number(counts[key])}"
                           for key in sorted(counts, key=counts.__getitem__, reverse=True)[:3]))
        whole_run = Phase("all", self._phases[0].start_time, self._phases[-1].end_time)
        yield "- p99 by client machine, ms: " + ", ".join(
            format_number(compute_latency_ms(select_interval(attempts, "scheduled_time", whole_run),
                                             99)) for attempts in self._attempts_by_machine)
        yield "- p99 lag of its consumers, ms: " + ", ".join(
            format_number(1000 * compute_percentile(lags, 99))
            for _, lags in self._measurements.read_lags())
