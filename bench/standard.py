"""Runs pgbench's built-in scripts and sysbench's oltp_read_write on both servers alternately."""

import argparse
import contextlib
import itertools
import os
import re
from collections import defaultdict

from psycopg.conninfo import conninfo_to_dict

from bench.comparison import add_comparison_options, start_clusters
from harness.checker import Violation
from harness.program import add_count_option, create_parser, print_progress, run_program
from harness.report import Samples, print_summary
from harness.server import Server
from harness.system import run_command
from harness.workload import PGBENCH_THREAD_COUNT

PGBENCH_SCRIPTS = ["tpcb-like", "simple-update", "select-only"]
SYSBENCH_SCRIPT = "oltp_read_write"
WORKLOADS = [*PGBENCH_SCRIPTS, SYSBENCH_SCRIPT]
SYSBENCH_TABLE_COUNT = 4
PGBENCH_TOTALS = """SELECT (SELECT count(*) FROM pgbench_history),
    (SELECT coalesce(sum(delta), 0) FROM pgbench_history),
    (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
    (SELECT sum(bbalance) FROM pgbench_branches)"""


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.standard", __doc__)
    add_comparison_options(parser)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--protocol", choices=["simple", "extended", "prepared"], default="simple",
                        help="pgbench's query protocol")
    parser.add_argument("--sessions", nargs="+", type=int, default=[64, 256], metavar="N",
                        help="the session counts")
    add_count_option(parser, "--scale", 10, "pgbench's scale factor; 100,000 rows each")
    add_count_option(parser, "--table-size", 100_000,
                     f"rows in each of sysbench's {SYSBENCH_TABLE_COUNT} tables")
    add_count_option(parser, "--client-cores", 0, "cores that only the client uses; with 0, it "
                     "shares all cores with the servers", minimum=0)
    add_count_option(parser, "--seconds", 20, "duration of each run")
    options = parser.parse_args()
    if options.client_cores >= len(os.sched_getaffinity(0)):
        parser.error("--client-cores leaves no core for the servers")
    return options


def run_sysbench(server: Server, options: argparse.Namespace, *arguments: str) -> str:
    fields = conninfo_to_dict(server.dsn)
    return run_command(
        "sysbench", SYSBENCH_SCRIPT, "--db-driver=pgsql", f"--pgsql-db={fields['dbname']}",
        *(f"--pgsql-{name}={fields[name]}" for name in ("host", "port", "user")),
        f"--tables={SYSBENCH_TABLE_COUNT}", f"--table-size={options.table_size}", *arguments,
        env={**os.environ, "PGPASSFILE": fields["passfile"]}).stdout


def load_tables(server: Server, options: argparse.Namespace) -> None:
    if set(options.workloads) & set(PGBENCH_SCRIPTS):
        run_command("pgbench", server.dsn, "--initialize", "--quiet", f"--scale={options.scale}")
    if SYSBENCH_SCRIPT in options.workloads:
        run_sysbench(server, options, "prepare")
    server.execute("VACUUM ANALYZE")


def measure_sysbench(server: Server, session_count: int, options: argparse.Namespace) -> float:
    """Returns transactions per second, after checking the tables and their secondary indexes."""
    output = run_sysbench(server, options, f"--threads={session_count}",
                          f"--time={options.seconds}", "run")
    for number in range(1, SYSBENCH_TABLE_COUNT + 1):
        query = f"SELECT count(*), sum(id), sum(k) FROM sbtest{number}"
        [totals] = server.execute(query)
        if totals[0] != options.table_size or server.execute(query + " WHERE k > 0") != [totals]:
            raise Violation(f"sbtest{number} lost a row or differs from its index: {totals}")
    [rate] = re.findall(r"transactions: +\d+ +\(([\d.]+) per sec", output)
    return float(rate)


def measure_pgbench(server: Server, script: str, session_count: int,
                    options: argparse.Namespace) -> float:
    """Returns transactions per second, after checking the balances against the history."""
    [old_totals] = server.execute(PGBENCH_TOTALS)
    output = run_command(
        "pgbench", server.dsn, "--no-vacuum", f"--builtin={script}", f"--time={options.seconds}",
        f"--protocol={options.protocol}", f"--client={session_count}",
        f"--jobs={PGBENCH_THREAD_COUNT}").stdout
    [new_totals] = server.execute(PGBENCH_TOTALS)
    [count] = re.findall(r"transactions actually processed: (\d+)", output)
    changes = [new - old for old, new in zip(old_totals, new_totals)]
    delta = changes[1]
    expected = {"tpcb-like": [int(count), delta, delta, delta, delta],
                "simple-update": [int(count), delta, delta, 0, 0], "select-only": [0] * 5}[script]
    if changes != expected:
        raise Violation(f"{script} changed the totals by {changes}, expected {expected}")
    [rate] = re.findall(r"^tps = ([\d.]+)", output, re.M)
    return float(rate)


def main() -> None:
    options = parse_options()
    samples: tuple[Samples, Samples] = defaultdict(list), defaultdict(list)
    with contextlib.ExitStack() as stack:
        # Processes inherit the affinity.
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[options.client_cores:])
        clusters = start_clusters(stack, options, max(options.sessions), {"wal_level": "replica"})
        os.sched_setaffinity(0, cores[:options.client_cores] or cores)
        for cluster in clusters:
            load_tables(cluster.get_primary(), options)
            cluster.wait_for_replay()
        for workload, session_count, _ in itertools.product(
                options.workloads, options.sessions, range(options.repeats)):
            label = f"{workload}, sessions={session_count}: transactions/s"
            for cluster, rates in zip(clusters, samples):
                os.sync()
                primary = cluster.get_primary()
                rates[label].append(
                    measure_sysbench(primary, session_count, options)
                    if workload == SYSBENCH_SCRIPT
                    else measure_pgbench(primary, workload, session_count, options))
                cluster.wait_for_replay()
                print_progress(f"{type(cluster).__name__}, {label}: {rates[label][-1]:,.0f}")
    print_summary(*samples, "PostgreSQL")


if __name__ == "__main__":
    run_program(main)
