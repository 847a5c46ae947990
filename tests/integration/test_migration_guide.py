"""Follows docs/migration.md under the order workload, with failovers."""

import contextlib
import signal

from bench.migration import (add_password, compare_order_tables, run_guide_section,
                             wait_for_subscriber)
from harness.system import wait_until
from harness.workload import (MIX_WEIGHTS, ORDER, SCAN, UNLIMITED_SECONDS, PgbenchRun,
                              count_scripts, load_schema)
from tests.integration.slot_support import hold_injection_point

PARCEL_COUNT = 20_000


def test_orders_move_to_walshift_and_back(cluster, postgres, postgres_binary_directory, tmp_path):
    source = add_password(postgres, postgres.password)
    target = add_password(cluster.make_primary_endpoint(), cluster.nodes[0].password)
    acknowledged_runs = []

    @contextlib.contextmanager
    def run_traffic(server):
        traffic = PgbenchRun(server, tmp_path / str(len(acknowledged_runs)), PARCEL_COUNT, 4,
                             UNLIMITED_SECONDS, 500, MIX_WEIGHTS)
        try:
            traffic.wait_for_commits()
            yield
        finally:
            traffic.process.send_signal(signal.SIGALRM)
        acknowledged_runs.append(traffic.wait_for_exit())

    def kill_primary_at(injection_point):
        primary = cluster.get_primary()
        with hold_injection_point(primary, injection_point) as wait_for_hits:
            wait_for_hits()
            primary.kill()
        cluster.get_primary()
        primary.start()

    def cut_over(old_server, new_server):
        seconds = run_guide_section("Cutover", old_server, new_server, postgres_binary_directory)
        print(f"writes paused for {seconds:.2f} s")
        compare_order_tables(old_server, new_server)

    load_schema(source, PARCEL_COUNT)
    with run_traffic(source):
        primary = cluster.get_primary()
        with hold_injection_point(primary, "subscription_before_copy_commit") as wait_for_hits:
            run_guide_section("Copy", source, target, postgres_binary_directory)
            wait_for_hits(4)
            assert primary.execute("SELECT srsubstate::text, count(*) FROM pg_subscription_rel "
                                   "GROUP BY 1 ORDER BY 1") == [("d", 4), ("i", 1)]
            assert primary.execute("SELECT table_count, copied_table_count, copying_row_count > 1e5"
                                   " FROM walshift_subscriptions") == [(5, 0, True)]
            primary.kill()
        cluster.get_primary()
        primary.start()
        wait_for_subscriber(source, target)
        kill_primary_at("subscription_before_confirmation")
        wait_for_subscriber(source, target)
    cut_over(source, target)
    with run_traffic(target):
        wait_for_subscriber(target, source)
    cut_over(target, source)
    with run_traffic(source):
        wait_for_subscriber(source, target)
    wait_for_subscriber(source, target)
    compare_order_tables(source, target)
    assert target.execute("SELECT (SELECT count(*) FROM orders), sum(scan_count) FROM parcels") == [
        tuple(sum(count_scripts(run, name) for run in acknowledged_runs) for name in (ORDER, SCAN))]

    run_guide_section("Go back, or finish", target, source, postgres_binary_directory)
    for server in source, target:
        wait_until(lambda: not server.execute("TABLE pg_replication_slots"), "no slot")
