"""Runs statements that ORMs generated on both servers alternately, and compares rows and times.

In sql/shop/, an empty line precedes each statement. Its first comment line is its name, and the
others are a JSON array of its parameters.
"""

import argparse
import contextlib
import json
import math
import re
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import psycopg
from psycopg import sql
from psycopg.pq import ExecStatus
from psycopg.pq.abc import PGresult

from bench.comparison import add_comparison_options, start_clusters
from harness.checker import Violation
from harness.cluster import Cluster
from harness.program import (MissedTarget, add_count_option, create_parser, print_progress,
                             run_program)
from harness.report import Samples, format_number, print_summary
from harness.server import BaseCluster, Connection
from harness.system import read_child_cpu_seconds, read_process_clock
from harness.workload import SQL_DIRECTORY, run_psql

SHOP_DIRECTORY = SQL_DIRECTORY / "shop"
ORM_NAMES = ["django", "active_record", "sqlalchemy", "sequelize"]
WRITTEN_TABLES = ["products", "stock_levels", "line_items", "outbox_events"]
# The statements' parameters name rows that exist from this size on.
MIN_ORDER_COUNT = 20_000
MAX_TIME_RATIO = 1.5
SAMPLE_MILLISECONDS = 100
MAX_EXECUTIONS_PER_SAMPLE = 30
# As with most drivers, numbers have a type, and the server infers that of a string.
PARAMETER_TYPE_OIDS = {int: psycopg.postgres.types["int4"].oid,
                       float: psycopg.postgres.types["numeric"].oid, str: 0}
# The usual advice for short statements on SSDs.
POSTGRES_SETTINGS = {"jit": "off", "random_page_cost": 1.1}


class Statement(NamedTuple):
    name: str
    text: str
    parameters: list[int | float | str]

    def inline_parameters(self) -> str:
        return re.sub(r"\$(\d+)", lambda match: sql.quote(self.parameters[int(match[1]) - 1]),
                      self.text)

    def is_ordered(self) -> bool:
        """Returns whether an ORDER BY is outside all parentheses."""
        return any(self.text.count("(", match.end()) == self.text.count(")", match.end())
                   for match in re.finditer(r"ORDER\s+BY", self.text))


class Sample(NamedTuple):
    elapsed_ms: float  # Per execution, as is cpu_ms.
    cpu_ms: float
    output: list[str]  # The command tag and the rows of each execution.


def read_statements() -> Iterator[Statement]:
    for orm_name in ORM_NAMES:
        for block in (SHOP_DIRECTORY / f"{orm_name}.sql").read_text().split("\n\n")[1:]:
            name, *parameter_lines = re.findall(r"^-- (.*)\n", block, re.M)
            yield Statement(f"{orm_name}: {name}", re.sub(r"(?m)^-- .*\n", "", block),
                            json.loads(" ".join(parameter_lines)))


def format_result(result: PGresult, statement: Statement) -> list[str]:
    """Returns the command tag and the rows. Raises Violation if `statement` failed."""
    if result.status == ExecStatus.FATAL_ERROR:
        raise Violation(f"{statement.name}: {result.error_message.decode()}")
    rows = [repr([result.get_value(row, column) for column in range(result.nfields)])
            for row in range(result.ntuples)]
    # Eager loading orders only the parents, whose key is the first column.
    first_values = [repr(result.get_value(row, 0)) for row in range(result.ntuples)]
    return [repr(result.command_status), *sorted(rows),
            *(first_values if statement.is_ordered() else [])]


class Session(NamedTuple):
    """Calls libpq directly, since psycopg's own work would hide the difference between servers."""

    connection: Connection
    main_pid: int  # The primary's process, which in PostgreSQL waits for the parallel workers.
    backend_pid: int

    def read_cpu_seconds(self) -> float:
        return read_process_clock(self.backend_pid) + read_child_cpu_seconds(self.main_pid)

    def prepare_statement(self, statement: Statement) -> None:
        type_oids = [PARAMETER_TYPE_OIDS[type(value)] for value in statement.parameters]
        format_result(self.connection.pgconn.prepare(
            statement.name.encode(), statement.text.encode(), type_oids), statement)

    def measure_statement(self, statement: Statement, is_prepared: bool,
                          execution_count: int) -> Sample:
        client = self.connection.pgconn
        name, text = statement.name.encode(), statement.inline_parameters().encode()
        values = [str(value).encode() for value in statement.parameters]
        start_cpu, start_time = self.read_cpu_seconds(), time.perf_counter()
        results = [client.exec_prepared(name, values) if is_prepared else client.exec_(text)
                   for _ in range(execution_count)]
        end_time, end_cpu = time.perf_counter(), self.read_cpu_seconds()
        return Sample((end_time - start_time) * 1000 / execution_count,
                      (end_cpu - start_cpu) * 1000 / execution_count,
                      [line for result in results for line in format_result(result, statement)])


def run_alternately(sessions: Sequence[Session], statement: Statement, is_prepared: bool,
                    execution_count: int) -> list[Sample]:
    """Raises Violation unless all servers return the same rows."""
    samples = [session.measure_statement(statement, is_prepared, execution_count)
               for session in sessions]
    # A command tag has the row count, so outputs of different lengths differ in a tag.
    for actual, expected in zip(samples[0].output, samples[-1].output):
        if actual != expected:
            raise Violation(f"{statement.name} returned {actual}, expected {expected}")
    return samples


def compare_statement(sessions: Sequence[Session], statement: Statement,
                      repeat_count: int) -> Iterator[tuple[str, list[Sample]]]:
    """Yields a label and each server's sample, for each form and repetition."""
    for session in sessions:
        session.prepare_statement(statement)
    for form, is_prepared in ("literals", False), ("prepared", True):
        warmup_samples = run_alternately(sessions, statement, is_prepared, 1)
        execution_count = min(MAX_EXECUTIONS_PER_SAMPLE, math.ceil(
            SAMPLE_MILLISECONDS / max(sample.elapsed_ms for sample in warmup_samples)))
        for _ in range(repeat_count):
            yield (f"{statement.name}; {form}",
                   run_alternately(sessions, statement, is_prepared, execution_count))


def check_written_tables(sessions: Sequence[Session]) -> None:
    for table in WRITTEN_TABLES:
        digests = set()
        for session in sessions:
            with session.connection.cursor().copy(f"COPY {table} TO STDOUT") as copy:
                digests.add(sum(hash(bytes(line)) for line in copy))
        if len(digests) > 1:
            raise Violation(f"table {table} differs between the servers")


def open_session(stack: contextlib.ExitStack, cluster: BaseCluster, order_count: int) -> Session:
    """Also loads the tables."""
    primary = cluster.get_primary()
    run_psql(primary, "-v", f"order_count={order_count}", "-f", SHOP_DIRECTORY / "schema.sql")
    cluster.wait_for_replay(timeout=600)
    print_progress(f"loaded {type(cluster).__name__}")
    connection = stack.enter_context(primary.connect())
    main_pid = cluster.get_pids()[cluster.nodes.index(primary)]
    return Session(connection, main_pid,
                   main_pid if isinstance(cluster, Cluster) else connection.info.backend_pid)


def report_ratios(walshift: Samples, postgres: Samples) -> None:
    """Raises MissedTarget if a ratio of medians exceeds MAX_TIME_RATIO."""
    ratios = {label: statistics.median(values) / statistics.median(postgres[label])
              for label, values in walshift.items()}
    print(f"\nGeometric mean of {len(ratios)} ratios of elapsed times: "
          f"{format_number(statistics.geometric_mean(ratios.values()))}", flush=True)
    if misses := [f"\n{label}: {format_number(ratio)}" for label, ratio in ratios.items()
                  if ratio > MAX_TIME_RATIO]:
        raise MissedTarget(f"{len(misses)} ratios exceed {MAX_TIME_RATIO}:{''.join(misses)}")


def parse_options() -> argparse.Namespace:
    parser = create_parser("bench.orm_statements", __doc__)
    add_comparison_options(parser)
    add_count_option(parser, "--orders", 100_000, "rows in the orders table", MIN_ORDER_COUNT)
    parser.add_argument("--match", default="", metavar="TEXT",
                        help="run only the statements whose names contain this")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    statements = [statement for statement in read_statements() if options.match in statement.name]
    if not statements:
        raise SystemExit(f"error: no statement's name contains {options.match!r}")
    elapsed_ms: tuple[Samples, Samples] = defaultdict(list), defaultdict(list)
    cpu_ms: tuple[Samples, Samples] = defaultdict(list), defaultdict(list)
    with contextlib.ExitStack() as stack:
        sessions = [open_session(stack, cluster, options.orders)
                    for cluster in start_clusters(stack, options, 1, POSTGRES_SETTINGS)]
        for statement in statements:
            for label, samples in compare_statement(sessions, statement, options.repeats):
                for index, sample in enumerate(samples):
                    elapsed_ms[index][label].append(sample.elapsed_ms)
                    cpu_ms[index][label].append(sample.cpu_ms)
            print_progress(f"{statement.name}, ms: "
                           + "; ".join(format_number(sample.elapsed_ms) for sample in samples))
        check_written_tables(sessions)
    for title, times in ("CPU time", cpu_ms), ("Elapsed time", elapsed_ms):
        print(f"\n{title}, ms", end="")
        print_summary(*times, "PostgreSQL")
    if not options.no_postgres:
        report_ratios(*elapsed_ms)


if __name__ == "__main__":
    run_program(main)
