"""Fault tests. docs/testing.md describes them."""

import argparse
import functools
import os
from pathlib import Path

from harness.cluster import RELEASE_BINARY
from harness.postgres import DEBIAN_BINARY_DIRECTORY
from harness.program import add_count_option, add_subcommand, run_program
from tests.fault import (impairments, maintenance, partial_partitions, scenarios, soak, upgrade,
                         zones)
from tests.fault.faults import EXPLICIT_FAULT_NAMES, FAULT_NAMES, IMPAIRING_KINDS, ZONE_FAULT_NAMES
from tests.fault.network import enter_private_namespaces


def parse_options():
    parser = argparse.ArgumentParser("python3 -m tests.fault", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    add_command = functools.partial(add_subcommand, commands)

    def add_load_options(command, session_count=16, rate=2000):
        add_count_option(command, "--sessions", session_count, "sessions of the order mix", 0)
        add_count_option(command, "--rate", rate, "their transactions/s, or 0 for no limit", 0)
        command.add_argument("--extended", action=argparse.BooleanOptionalAction, default=False,
                             help="add DDL, large transactions, foreign keys and member lists")
        command.add_argument("--inventory", action="store_true",
                             help="add reservations, triggers, index builds, backfills and shards")
        command.add_argument("--bulk-loads", action="store_true",
                             help="add large inserts into partitions, and notifications")

    def add_local_command(name, function, count=None, **load):
        command = add_command(name, function)
        command.add_argument("--binary", type=Path, default=RELEASE_BINARY,
                             help="the walshift program, with libfault_preload.so next to it")
        add_load_options(command, **load)
        add_count_option(command, "--seed", 0, "the first random seed", 0)
        add_count_option(command, "--recovery-timeout", 10, "seconds for clients to resume")
        if count:
            add_count_option(command, "--count", count, "faults, or repetitions of a measurement")
        if load:
            add_count_option(command, "--warmup", 15, "seconds of load before a measurement")
        return command

    random = add_local_command("random", scenarios.run_random_faults, 1000)
    random.add_argument(
        "--fault", action="append", default=[],
        choices=FAULT_NAMES + EXPLICIT_FAULT_NAMES + ZONE_FAULT_NAMES,
        metavar="KIND:TARGET", help="inject this fault instead of random ones (repeatable)")
    random.add_argument("--zones", action="store_true",
                        help="put the nodes in three zones, and add zone faults and gray failures")
    add_count_option(random, "--faults-per-cluster", 25, "the faults before a new cluster starts")
    soak_command = add_local_command("soak", soak.run_soak)
    soak_command.set_defaults(extended=True)
    add_count_option(soak_command, "--seconds", 7200, "the time after which no round begins", 0)
    add_count_option(soak_command, "--round-seconds", 120, "the time of faults in a round", 0)
    for command in random, soak_command:
        add_count_option(command, "--max-seconds", 12, "the longest duration of a fault")
    add_local_command("drills", scenarios.run_drills, 100)
    add_local_command("stuck-consumers", scenarios.run_stuck_consumers)
    add_local_command("standby-faults", scenarios.measure_standby_faults, 1, session_count=256,
                      rate=10000)
    add_local_command("write-gaps", scenarios.measure_write_gaps, 5, session_count=800, rate=20000)
    add_count_option(
        add_local_command("maintenance", maintenance.run_maintenance, 3, session_count=256,
                          rate=10000),
        "--max-write-gap", 200, "the limit in milliseconds, or 0 for none", 0)
    add_count_option(
        add_local_command("zone-loss", zones.run_zone_losses, 3, session_count=256, rate=10000),
        "--max-write-gap", 2000, "the limit in milliseconds, or 0 for none", 0)
    impaired_primary = add_local_command("impaired-primary", impairments.run_impairments, 1,
                                         session_count=64, rate=2000)
    impaired_primary.add_argument("--kind", action="append", choices=IMPAIRING_KINDS,
                                  help="inject only this kind of fault (repeatable)")
    partitions = add_local_command("partial-partitions", partial_partitions.run_partial_partitions,
                                   session_count=64, rate=2000)
    for command in impaired_primary, partitions:
        command.add_argument("--time-limits", action=argparse.BooleanOptionalAction, default=True,
                             help="check the durations of the interruptions")
    upgrade_command = add_local_command("upgrade", upgrade.run_upgrade, session_count=16)
    upgrade_command.set_defaults(extended=True)
    upgrade_command.add_argument("--old-binary", type=Path, required=True,
                                 help="the walshift program of the previous release")
    record = add_command("record", scenarios.record_history)
    record.add_argument("dsn", nargs="+", help="a connection string with host and port per node")
    for name, meaning in [("replaced", "loses its disk and local slots"),
                          ("added", "is not a member at the start"),
                          ("removed", "is not a member at the end")]:
        record.add_argument(f"--{name}-node", type=int, action="append", default=[],
                            metavar="INDEX", help=f"a node, from 0, that {meaning} (repeatable)")
    add_load_options(record)
    add_count_option(record, "--seconds", 60, "the duration")
    add_count_option(record, "--consumers", 0, "permanent consumers, or 0 to switch modes", 0)
    for command in record, add_command("check", scenarios.check_recorded_history):
        command.add_argument("--output-directory", type=Path, required=True,
                             help="the directory of the history")
    return parser.parse_args()


def main():
    options = parse_options()
    if "binary" in options:
        enter_private_namespaces()
        if options.inventory:  # Only the testing build has this point.
            os.environ["WALSHIFT_HELD_POINT"] = "backfill_small_chunks"
    # Bypasses Debian's Perl wrapper, which would double the cost of a session's reconnection.
    os.environ["PATH"] = f"{DEBIAN_BINARY_DIRECTORY}:{os.environ['PATH']}"
    options.function(options)


run_program(main)
