"""Shows order traffic through a mode switch, failover drills and the switch back."""

import argparse

from bench.drill.faults import Schedule, inject_faults
from bench.drill.load import PoolOptions, convert_attempts, start_load
from bench.drill.summary import format_observations, observe_events
from harness.clock import read_clock
from harness.cluster import Cluster, start_walshift
from harness.experiment import Experiment
from harness.gateway import start_gateway
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.system import create_directory
from harness.workload import compute_latency_ms

ROW_FORMAT = "{:<20} {:<9} {:>8} {:>22} {:>8} {:>8}"
DRILL_INTERVAL_SECONDS = 2


class Demonstration:
    def __init__(self, cluster: Cluster, experiment: Experiment,
                 options: argparse.Namespace) -> None:
        self._cluster = cluster
        self._experiment = experiment
        self._traffic = options.sessions, options.seconds, options.rate
        self.summary = [ROW_FORMAT.format("PHASE", "WAL LEVEL", "COMMITS", "WAL BYTES/TRANSACTION",
                                          "P50 MS", "P99 MS")]

    def run_phases(self) -> None:
        cluster, experiment = self._cluster, self._experiment
        self._measure_phase("no consumer")

        standby = cluster.get_cascading_standby()
        consumer = experiment.attach_consumer(standby, "test_decoding")
        request_time, response_time = consumer.stream.creation_interval
        print_progress(f"Attached pg_recvlogical to the cascading standby {standby.name}: creating "
                       f"the slot and turning rich mode on took "
                       f"{(response_time - request_time) * 1000:.0f} ms")
        self._measure_phase("consumer attached")
        print_progress("The stream begins with:")
        for line in consumer.stream.paths[0].read_text().splitlines()[:5]:
            print(f"         {line[:88]}{'...' if line[88:] else ''}")

        self._run_drills()
        consumer.stop()
        consumer.start(next(node for node in cluster.get_running_nodes() if node is not standby))
        print_progress(f"Resumed the consumer on {consumer.server.name}, from the same slot")
        self._measure_phase("after failover")

        print_progress("Dropping the slot")
        experiment.detach_consumers(consumer)
        cluster.wait_for_wal_level("replica")
        self._measure_phase("slot dropped")

    def _measure_phase(self, name: str) -> None:
        level = self._cluster.get_primary().get_wal_level()
        print_progress(f"Running order traffic with effective_wal_level = {level}")
        entries, wal_bytes = self._experiment.measure_traffic(*self._traffic)
        self.summary.append(ROW_FORMAT.format(
            name, level, f"{len(entries):,}", f"{wal_bytes:.0f}",
            *(f"{compute_latency_ms(entries, percent):.2f}" for percent in (50, 99))))

    def _run_drills(self) -> None:
        cluster, experiment = self._cluster, self._experiment
        session_count, _, rate = self._traffic
        print_progress(f"Connecting a pool of {session_count} sessions through a gateway")
        with (create_directory("walshift-drill-") as directory, start_gateway(cluster) as gateway,
              start_load(cluster.binary, gateway,
                         PoolOptions(experiment.parcel_count, session_count, rate),
                         directory) as load):
            events = list(inject_faults(cluster, Schedule(
                read_clock() + 1, ["control", "switchover", "kill"], DRILL_INTERVAL_SECONDS)))
            attempts = load.finish_attempts()
        experiment.other_requests.append(convert_attempts(attempts))
        print_progress("What the application saw, with its queueing and retries:")
        print(format_observations(list(observe_events(attempts, events))))
        cluster.wait_for_recovery()


def main() -> None:
    parser = create_parser("bench.demo", __doc__, parcel_count=100_000)
    add_count_option(parser, "--sessions", 16, "pgbench sessions")
    add_count_option(parser, "--seconds", 5, "duration of each phase")
    add_count_option(parser, "--rate", 500, "transactions per second")
    options = parser.parse_args()

    print_progress("Starting a four-node cluster")
    with start_walshift(options.binary) as cluster:
        cluster.get_cascading_standby()
        print(cluster.run_command("status").stdout, end="")
        print_progress(f"Loading the order schema with {options.parcels:,} parcels")
        with Experiment(cluster, options.parcels) as experiment:
            demonstration = Demonstration(cluster, experiment, options)
            demonstration.run_phases()
            print_progress("Comparing the stream and every node's tables with what pgbench sent")
            counts = experiment.check_results()
        print_progress("Stopping the cluster and verifying each node's WAL")
        cluster.stop()
        cluster.verify_wal()
    print("", *demonstration.summary, "", sep="\n")
    print(f"The stream matched the tables, and no acknowledged commit was lost\n({counts}).")


if __name__ == "__main__":
    run_program(main)
