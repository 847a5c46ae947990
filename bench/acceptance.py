"""Runs the main job through mode switches, a failover and a crash of all nodes, and checks it."""

import argparse
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checker import Violation
from harness.cluster import Cluster, Node, start_walshift
from harness.consumer import PLUGINS, Consumer
from harness.experiment import Experiment, insert_marker, wait_for_write
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.workload import UNLIMITED_SECONDS, PgbenchRun, compute_latency_ms, exclude_warmup

MAX_ATTACH_DELAY_SECONDS = 0.2
MAX_STREAMING_SECONDS = 0.5
LEAN_SECONDS = 0.3
# Long enough for a consumer to confirm a position.
SECONDS_BEFORE_FAULT = 2


class AcceptanceRun:
    def __init__(self, cluster: Cluster, experiment: Experiment,
                 options: argparse.Namespace) -> None:
        self._cluster = cluster
        self._experiment = experiment
        self._options = options

    def switch_modes(self) -> None:
        """Repeats the pgbench run if one is too short for the required number of switches."""
        switch_count = 0
        while switch_count < self._options.switches:
            traffic = self._start_traffic(self._options.seconds)
            run_switch_count = 0
            with ThreadPoolExecutor() as pool:
                while traffic.process.poll() is None:
                    plugins = random.sample(PLUGINS * 2, len(self._cluster.nodes))
                    list(pool.map(self._run_consumer, self._cluster.nodes, plugins))
                    self._cluster.wait_for_wal_level("replica")
                    run_switch_count += 2 if traffic.process.poll() is None else 0
                    time.sleep(LEAN_SECONDS)
            entries = traffic.wait_for_exit()
            steady_entries = exclude_warmup(entries)
            switch_count += run_switch_count
            print_progress(f"{len(entries):,} commits without an error and {run_switch_count} mode "
                           f"switches in {self._options.seconds} s; latency p99.9 "
                           f"{compute_latency_ms(steady_entries, 99.9):.0f} ms, maximum "
                           f"{compute_latency_ms(steady_entries, 100):.0f} ms")

    def kill_primary(self, has_earlier_consumer: bool) -> None:
        """Kills the primary directly after a slot creation has returned."""
        cluster, experiment = self._cluster, self._experiment
        primary = cluster.get_primary()
        slot_node = random.choice(cluster.get_standbys()) if has_earlier_consumer else primary
        traffic = self._start_traffic(UNLIMITED_SECONDS)
        consumers = [experiment.attach_consumer(primary, plugin)
                     for plugin in PLUGINS if has_earlier_consumer]
        time.sleep(SECONDS_BEFORE_FAULT)
        consumers.append(experiment.create_consumer(slot_node))
        kill_time = time.monotonic()
        primary.kill()
        wait_for_write(cluster.get_running_nodes())
        write_gap = time.monotonic() - kill_time
        print_progress(f"Killed {primary.name} after a slot creation on {slot_node.name}; "
                       f"{cluster.get_primary().name} took a write {write_gap * 1000:.0f} ms later")
        traffic.wait_for_exit(allow_disconnect=True)
        self._resume_consumers(consumers)

    def kill_all_nodes(self) -> None:
        traffic = self._start_traffic(UNLIMITED_SECONDS)
        consumers = [self._experiment.attach_consumer(node, plugin)
                     for node, plugin in zip(self._cluster.nodes, PLUGINS * 2)]
        time.sleep(SECONDS_BEFORE_FAULT)
        self._cluster.kill()
        traffic.wait_for_exit(allow_disconnect=True)
        print_progress("Killed all nodes")
        self._cluster.start()
        self._resume_consumers(consumers)

    def _start_traffic(self, seconds: int) -> PgbenchRun:
        return self._experiment.start_traffic(self._options.sessions, seconds, self._options.rate)

    def _run_consumer(self, node: Node, plugin: str) -> None:
        time.sleep(random.uniform(0, MAX_ATTACH_DELAY_SECONDS))
        # This transaction writes before the slot exists, possibly in lean mode, and commits after.
        with self._cluster.get_primary().connect(autocommit=False) as connection:
            marker = insert_marker(connection)
            consumer = self._experiment.create_consumer(node, plugin)
        consumer.stream.markers.append(marker)
        consumer.start()
        if (level := node.get_wal_level()) != "logical":
            raise Violation(f"{node.name} has a slot, but effective_wal_level is {level}")
        time.sleep(random.uniform(0, MAX_STREAMING_SECONDS))
        self._experiment.detach_consumers(consumer)

    def _resume_consumers(self, consumers: list[Consumer]) -> None:
        """Moves each consumer to another node, then returns to four nodes in lean mode."""
        self._cluster.wait_for_recovery()
        self._cluster.wait_for_replay()
        nodes = self._cluster.get_running_nodes()
        expected = {(consumer.stream.slot_name, consumer.stream.plugin, None)
                    for consumer in consumers}
        for node in nodes:
            slots = node.execute(
                "SELECT slot_name, plugin, invalidation_reason FROM pg_replication_slots")
            if set(slots) != expected:
                raise Violation(f"{node.name} has the slots {slots}, expected {expected}")
        traffic = self._start_traffic(max(1, self._options.seconds // 12))
        for consumer in consumers:
            consumer.stop()
            consumer.start(random.choice([node for node in nodes if node is not consumer.server]))
        traffic.wait_for_exit()
        self._experiment.detach_consumers(*consumers)
        names = ", ".join(consumer.server.name for consumer in consumers)
        print_progress(f"Consumers resumed on {names}")
        self._cluster.start()
        self._cluster.wait_for_wal_level("replica")


def main() -> None:
    parser = create_parser("bench.acceptance", __doc__, parcel_count=1_000_000)
    add_count_option(parser, "--sessions", 800, "pgbench sessions")
    add_count_option(parser, "--seconds", 120, "duration of the traffic with mode switches")
    add_count_option(parser, "--switches", 50, "minimum number of mode switches")
    add_count_option(parser, "--rate", None, "limit on transactions per second")
    options = parser.parse_args()

    print_progress(f"Starting a cluster and loading {options.parcels:,} parcels")
    with start_walshift(options.binary) as cluster:
        with Experiment(cluster, options.parcels) as experiment:
            run = AcceptanceRun(cluster, experiment, options)
            print_progress(f"Running the mix with {options.sessions} sessions")
            run.switch_modes()
            # Later checkpoints remove this part of the WAL.
            cluster.stop()
            cluster.verify_wal()
            cluster.start()
            run.kill_primary(has_earlier_consumer=False)
            run.kill_primary(has_earlier_consumer=True)
            run.kill_all_nodes()
            print_progress("Checking the tables and streams")
            print_progress(f"No violation ({experiment.check_results()})")
        cluster.stop()
        cluster.verify_wal()
    print_progress("PASSED: tables, streams and the WAL of every node are correct")


if __name__ == "__main__":
    run_program(main)
