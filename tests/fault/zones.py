"""The loss of each availability zone under load."""

import functools
import time

from harness.checker import Violation
from harness.program import print_progress
from tests.fault.availability import compute_write_gap, report_misses
from tests.fault.history import SUCCESS, Fault, Transfer
from tests.fault.testbed import ZONES, wait_for_roles
from tests.fault.trial import run_trial


def check_zone_write_gaps(max_write_gap, history, order_commits):
    commit_times = sorted([end_time for end_time, _ in order_commits]
                          + [transfer.end_time for transfer in history.select(Transfer, SUCCESS)])
    misses = []
    for fault in history.select(Fault):
        gap = 1000 * compute_write_gap(commit_times, fault)
        print_progress(f"{fault.name}: write gap {gap:.0f} ms")
        if 0 < max_write_gap < gap:
            misses.append(fault.name)
    report_misses(misses)


def move_primary(trial, zone, is_inside):
    node = next(node for node in trial.nodes if (node.zone == zone) == is_inside)
    if wait_for_roles(trial.nodes)[0] is not node and not node.fetch_value("SELECT pg_promote()"):
        raise Violation(f"pg_promote() returned false on {node.name}")
    trial.wait_for_clients(trial.recovery_timeout)


def run_zone_losses(options):
    """Isolates and then destroys each zone, with the primary inside it and outside it."""
    with run_trial(options, options.seed, consumer_count=4, has_zones=True,
                   check_results=functools.partial(check_zone_write_gaps,
                                                   options.max_write_gap)) as trial:
        for _ in range(options.count):
            for zone in sorted(set(ZONES)):
                for is_inside in True, False:
                    move_primary(trial, zone, is_inside)
                    time.sleep(options.warmup)
                    trial.run_fault(f"zone_loss:zone_{zone}", 0)
