"""Times each client interface on Walshift and PostgreSQL alternately, and compares the answers."""

import argparse
import contextlib
import os
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from bench.comparison import add_comparison_options, start_clusters
from bench.interface_cases import GROUPS, POINT_READ, Result, Subject, run_pgbench
from harness.checker import Violation
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.report import Samples, print_summary
from harness.system import create_directory, read_process_fields
from harness.workload import load_schema

GROUP_NAMES = ["sessions", *GROUPS, "ceiling"]
PLUGINS = ["pgoutput", "test_decoding", "wal2json"]


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.interfaces", __doc__, parcel_count=200_000)
    add_comparison_options(parser)
    parser.add_argument("--groups", nargs="+", choices=GROUP_NAMES, default=GROUP_NAMES,
                        help="the measurements; ceiling needs ceiling_server beside --binary")
    parser.add_argument("--plugins", nargs="+", choices=PLUGINS, default=PLUGINS,
                        help="output plugins, which PostgreSQL must have too")
    add_count_option(parser, "--statements", 20_000, "point reads per run; other counts scale",
                     minimum=100)
    add_count_option(parser, "--rows", 200_000, "rows of a large COPY or transaction", minimum=100)
    add_count_option(parser, "--sessions", 800, "sessions that connect at once")
    return parser.parse_args()


def add_result(samples: Samples, result: Result) -> None:
    for name, seconds in ("CPU", result.cpu_seconds), ("wall", result.wall_seconds):
        samples[f"{result.label}: {name} us"].append(1e6 * seconds / result.operation_count)


def measure_sessions(subject: Subject, samples: Samples) -> None:
    session_count = subject.options.sessions
    primary = subject.cluster.get_primary()
    start_kib = subject.cluster.measure_memory_kib()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(session_count) as executor:
        def open_session(index: int) -> object:
            return stack.enter_context(primary.connect()).execute(
                "SELECT id FROM logins WHERE id = %s", [index], prepare=True).fetchall()

        add_result(samples, subject.measure_call(
            f"{session_count} sessions connect and read, per session", session_count,
            lambda: list(executor.map(open_session, range(session_count)))))
        # Later repetitions reuse the memory that the first has freed.
        samples.setdefault("idle session: KiB",
                           [(subject.cluster.measure_memory_kib() - start_kib) / session_count])


def read_cpu_seconds(pid: int) -> float:
    return sum(map(int, read_process_fields(pid)[11:13])) / os.sysconf("SC_CLK_TCK")


def measure_ceiling(options: argparse.Namespace, samples: Samples) -> None:
    with subprocess.Popen([options.binary.resolve().with_name("ceiling_server")],
                          stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout
            dsn = f"host=127.0.0.1 port={int(server.stdout.readline())} user=postgres"
            for session_count in 1, 64:
                script_count = options.statements // session_count
                start_cpu_seconds = read_cpu_seconds(server.pid)
                seconds = run_pgbench(dsn, POINT_READ, "prepared", session_count, script_count,
                                      options.parcels)
                add_result(samples, Result(
                    f"ceiling, prepared, sessions={session_count}", session_count * script_count,
                    seconds, read_cpu_seconds(server.pid) - start_cpu_seconds, None))
        finally:
            server.terminate()


def measure_group(name: str, subjects: dict[Subject, Samples]) -> None:
    # zip advances the generators in turn, so the servers alternate after each measurement.
    for results in zip(*map(GROUPS[name], subjects), strict=True):
        if results[0].answer != results[-1].answer:
            raise Violation(f"{results[0].label}: Walshift's answer differs from PostgreSQL's")
        for samples, result in zip(subjects.values(), results):
            add_result(samples, result)


def start_subjects(stack: contextlib.ExitStack, options: argparse.Namespace) -> list[Subject]:
    clusters = start_clusters(stack, options, max(options.sessions, 64),
                              {"output_plugin_libraries": ", ".join(options.plugins)})
    directory = stack.enter_context(create_directory("walshift-clients-"))
    subjects = []
    for cluster in clusters:
        connection = stack.enter_context(cluster.get_primary().connect(prepare_threshold=None))
        connection.execute("CREATE TABLE logins (id integer PRIMARY KEY); "
                           "INSERT INTO logins VALUES (1)")
        cluster.wait_for_replay()
        subjects.append(Subject(cluster, connection, directory, options))
    return subjects


def main() -> None:
    options = parse_options()
    walshift: Samples = defaultdict(list)
    postgres: Samples = defaultdict(list)
    with contextlib.ExitStack() as stack:
        subjects = dict(zip(start_subjects(stack, options), (walshift, postgres)))
        # Before the load, after which the nodes free memory in the background.
        for _ in range(options.repeats if "sessions" in options.groups else 0):
            print_progress("Measuring sessions")
            for subject, samples in subjects.items():
                measure_sessions(subject, samples)
        for subject in subjects:
            load_schema(subject.cluster.get_primary(), options.parcels)
            subject.connection.execute("CREATE INDEX ON inventory (unit_price)")
            subject.connection.execute("VACUUM ANALYZE parcels, inventory")
            subject.cluster.wait_for_replay()
        for name in [name for name in options.groups if name != "sessions"] * options.repeats:
            print_progress(f"Measuring {name}")
            if name == "ceiling":
                measure_ceiling(options, walshift)
            else:
                measure_group(name, subjects)
    print_summary(walshift, postgres, "PostgreSQL")


if __name__ == "__main__":
    run_program(main)
