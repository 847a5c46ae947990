"""Tests and measures the running clusters of a fleet, all at once. See docs/testing.md."""

import argparse
import contextlib
import json
import math
import multiprocessing
import os
import random
import traceback
from pathlib import Path

from harness.cluster import RELEASE_BINARY
from harness.postgres import DEBIAN_BINARY_DIRECTORY
from harness.program import add_count_option, add_subcommand, run_program
from harness.system import wait_until
from tests.fleet import scenarios
from tests.fleet.clusters import list_clusters
from tests.fleet.report import RESULT_FILE_NAME, print_report


def parse_options():
    parser = argparse.ArgumentParser("python3 -m tests.fleet", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def add_command(name, function):
        command = add_subcommand(commands, name, function)
        command.add_argument("--binary", type=Path, default=RELEASE_BINARY, help="walshift")
        command.add_argument("--data-directory", type=Path, required=True,
                             help="a copy of the fleet's configuration")
        add_count_option(command, "--shard-count", 1, "client machines that share the clusters")
        add_count_option(command, "--shard-index", 0, "which of them this is, from 0", 0)
        add_count_option(command, "--seed", 0, "added to the cluster's number for its seed", 0)
        return command

    add_command("load", scenarios.load_tables)
    idle = add_command("idle", scenarios.measure_idle_nodes)
    peak = add_command("peak", scenarios.measure_peak)
    drill = add_command("drill", scenarios.run_drill)
    commands.add_parser("report", help="Merges the output directories of several shards.")
    for command in commands.choices.values():
        command.add_argument("--output-directory", type=Path, required=True,
                             help="for each cluster's history and figures")
    for command in idle, peak, drill:
        add_count_option(command, "--seconds", 30, "the duration of a measurement")
    for command in peak, drill:
        add_count_option(command, "--warmup", 10, "seconds of load before it", 0)
        add_count_option(command, "--sessions", 32, "sessions of the order mix per cluster")
    add_count_option(drill, "--rate", 500, "their transactions/s")
    drill.add_argument("--peak-directory", type=Path, help="the output of peak; overrides --rate")
    add_count_option(drill, "--load-percent", 70, "the share of each cluster's rate there")
    add_count_option(drill, "--slowdown", 20, "multiplies the pauses of the recording clients")
    add_count_option(drill, "--fault-seconds", 0, "time for the operator to fail machines", 0)
    add_count_option(drill, "--creations", 200, "sessions that create slots at once", 4)
    add_count_option(drill, "--rounds", 1, "repetitions of the races", 0)
    return parser.parse_args()


def run_cluster(cluster, directory, options, stages, index):
    def wait_for_other_clusters():
        stages[index] += 1
        wait_until(lambda: min(stages) >= stages[index], "the other clusters of this shard", 3600)

    options.wait_for_other_clusters = wait_for_other_clusters
    random.seed(options.seed + cluster.number)
    try:
        with (directory / "output").open("w") as output, contextlib.redirect_stdout(output):
            figures = options.function(cluster, directory, options)
    except Exception:
        figures = {"failure": traceback.format_exc()}
    stages[index] = math.inf
    (directory / RESULT_FILE_NAME).write_text(json.dumps(figures))


def run_shard(options):
    clusters = [cluster for cluster in list_clusters(options.binary, options.data_directory)
                if cluster.number % options.shard_count == options.shard_index]
    stages = multiprocessing.RawArray("d", len(clusters))
    # The logins of one cluster's races occupy a core.
    options.race_semaphore = multiprocessing.Semaphore(max(2, os.cpu_count() // 2))
    with contextlib.ExitStack() as stack:
        for index, cluster in enumerate(clusters):
            directory = options.output_directory / cluster.name
            directory.mkdir(parents=True)
            (directory / RESULT_FILE_NAME).write_text('{"failure": "the test did not finish"}')
            process = multiprocessing.get_context("fork").Process(
                target=run_cluster, args=(cluster, directory, options, stages, index))
            process.start()
            stack.callback(process.terminate)
        for process in multiprocessing.active_children():
            process.join()


def main():
    options = parse_options()
    os.environ["PATH"] = f"{DEBIAN_BINARY_DIRECTORY}:{os.environ['PATH']}"
    if "function" in options:
        run_shard(options)
    print_report(options.output_directory)


run_program(main)
