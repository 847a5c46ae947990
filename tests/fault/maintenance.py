"""The `walshift cluster` commands that change a running cluster, under the history workload."""

import functools
import shutil
import time

from psycopg2.extensions import make_dsn

from harness.cluster import start_walshift
from harness.program import print_progress
from harness.system import wait_until
from harness.workload import load_schema
from tests.fault.availability import compute_write_gap, report_misses
from tests.fault.history import SUCCESS, Fault, Transfer, load_history
from tests.fault.order_load import PARCEL_COUNT, OrderLoad
from tests.fault.trial import check_history
from tests.fault.workload import Workload

# The primary after the rolling restart.
REPLACED_NODE = 1


def grow_and_shrink(cluster):
    cluster.remove_node(cluster.add_node())


def restart_with_new_binary(cluster):
    cluster.binary = shutil.copy(cluster.binary, cluster.directory / "walshift")
    cluster.restart_nodes()


def replace_node(cluster):
    cluster.add_node()
    cluster.remove_node(cluster.nodes[REPLACED_NODE])


def list_dsns_with_successor(cluster):
    dsns = [node.dsn for node in cluster.nodes]
    # The clients of the replaced node move to its successor, which gets the next free port.
    dsns[REPLACED_NODE] = make_dsn(
        dsns[REPLACED_NODE], host="127.0.0.1,127.0.0.1",
        port=f"{cluster.nodes[REPLACED_NODE].port},{cluster.nodes[-1].port + 1}")
    return dsns


def run_operations(cluster, dsns, options, operations):
    """Calls the named `operations` under load. Returns the history and the order commits."""
    if options.sessions:
        load_schema(cluster.get_primary(), PARCEL_COUNT)
    with Workload(dsns, cluster.directory, consumer_count=4, is_extended=options.extended,
                  has_inventory=options.inventory,
                  has_bulk_loads=options.bulk_loads) as workload:
        with OrderLoad(dsns, cluster.directory, options.sessions, options.rate) as order_load:
            def wait_for_clients():
                start_time = time.monotonic()
                wait_until(lambda: not workload.find_stalled_clients(start_time), "the clients",
                           options.recovery_timeout)

            wait_for_clients()
            for name, run_operation in operations.items():
                time.sleep(options.warmup)
                print_progress(name)
                fault = Fault(name=name, nodes=[], start_time=time.monotonic())
                run_operation()
                wait_for_clients()
                fault.end_time = time.monotonic()
                workload.history.append(fault)
        workload.finish()
        for node in cluster.nodes:
            workload.history.append_leadership_changes(node.read_log())
    cluster.verify_wal()
    return load_history(cluster.directory), order_load.read_commits()


def print_write_gaps(history, order_commits):
    """Returns the write gap of each operation in milliseconds, by name."""
    order_times = [end_time for end_time, _ in order_commits]
    commit_times = sorted(order_times + [transfer.end_time
                                         for transfer in history.select(Transfer, SUCCESS)])
    gaps_ms = {}
    for fault in history.select(Fault):
        seconds = fault.end_time - fault.start_time
        order_count = sum(fault.start_time < times < fault.end_time for times in order_times)
        gap_ms = gaps_ms[fault.name] = 1000 * compute_write_gap(commit_times, fault)
        order_gap_ms = 1000 * compute_write_gap(order_times, fault) if order_count else 0
        print_progress(f"{fault.name}: {seconds:.1f} s at {order_count / seconds:.0f} "
                       f"orders/s; write gap {gap_ms:.0f} ms, of the reconnecting sessions "
                       f"{order_gap_ms:.0f} ms")
    return gaps_ms


def run_maintenance(options):
    """Grows and shrinks a cluster, restarts it with a new binary and replaces its primary."""
    misses = []
    for _ in range(options.count):
        with start_walshift(options.binary, {"max_wal_size": "32MB"}) as cluster:
            history, order_commits = run_operations(
                cluster, list_dsns_with_successor(cluster), options,
                {operation.__name__: functools.partial(operation, cluster)
                 for operation in (grow_and_shrink, restart_with_new_binary, replace_node)})
            check_history(history)
        misses += [name for name, gap_ms in print_write_gaps(history, order_commits).items()
                   if 0 < options.max_write_gap < gap_ms]
    report_misses(misses)
