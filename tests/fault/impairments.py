"""A primary that sends heartbeats, but commits little or nothing, under load."""

import time

from harness.checker import Violation
from harness.program import print_progress
from tests.fault.availability import compute_recovery_time, compute_write_gap, report_misses
from tests.fault.faults import FAULTS, IMPAIRING_KINDS
from tests.fault.history import Fault
from tests.fault.testbed import wait_for_roles
from tests.fault.trial import run_trial

MAX_WRITE_GAP = 3
MAX_RECOVERY_SECONDS = 10


def replace_primary(trial, kind, min_seconds):
    """Holds the fault until a successor has committed, and for at least `min_seconds`."""
    def find_successor():
        return next((node for node in standbys if node.get_status()["role"] == "primary"), None)

    primary, *standbys = wait_for_roles(trial.nodes)
    indexes = [node.index for node in trial.nodes]
    fault = Fault(name=f"{kind}:primary", nodes=[primary.index], start_time=time.monotonic(),
                  intact_nodes=indexes, surviving_nodes=indexes)
    with FAULTS[kind][0](trial, [primary]):
        successor = trial.wait_until(find_successor, "a successor", trial.recovery_timeout)
        election_time, term = time.monotonic(), successor.get_status()["term"]
        print_progress(f"{kind}: elected after {election_time - fault.start_time:.1f} s")
        trial.wait_until(lambda: trial.workload.has_progressed("commit", election_time),
                         "a commit of the successor", trial.recovery_timeout)
        time.sleep(max(0, fault.start_time + min_seconds - time.monotonic()))
    trial.wait_for_clients(trial.recovery_timeout)
    fault.end_time = time.monotonic()
    trial.workload.history.append(fault)
    if (last_term := successor.get_status()["term"]) != term:
        raise Violation(f"{kind}: the term has changed again, from {term} to {last_term}")


def check_time_limits(history, order_commits):
    commit_times = [end_time for end_time, _ in order_commits]
    [fault] = history.select(Fault)
    gap = compute_write_gap(commit_times, fault)
    recovery_seconds = compute_recovery_time(commit_times, fault)
    print_progress(f"{fault.name}: write gap {gap:.2f} s; "
                   f"90% of the throughput after {recovery_seconds:.2f} s")
    if gap > MAX_WRITE_GAP or recovery_seconds > MAX_RECOVERY_SECONDS:
        report_misses([fault.name])


def run_impairments(options):
    """Impairs the primary of a new cluster in each way, and expects one change of primary."""
    for index, kind in enumerate((options.kind or IMPAIRING_KINDS) * options.count):
        with run_trial(options, options.seed + index, consumer_count=4,
                       check_results=check_time_limits if options.time_limits else None) as trial:
            time.sleep(options.warmup)
            replace_primary(trial, kind, MAX_RECOVERY_SECONDS if options.time_limits else 0)
