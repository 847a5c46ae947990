"""Creations that race with cancellations, off records and promotions, under write load.

WALSHIFT_ROUND_COUNT sets how often the repeated races run.
"""

import contextlib
import os
import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from slot_support import (CREATE_SLOT, DROP_SLOT, PEEK_CHANGES, SUCCESS, Writers,
                          capture_sql_state, connect_with_scope, create_slot, drop_all_slots,
                          get_slot_column, hold_injection_point, list_slots)

from bench.system import wait_until

ROUND_COUNT = int(os.environ.get("WALSHIFT_ROUND_COUNT", 1))
ACTIVATION_POINTS = [f"activation_before_{step}" for step in ("flag", "barrier", "record")]
DEACTIVATION_POINTS = [f"deactivation_before_{step}" for step in ("record", "barrier", "flag")]
CREATION_POINTS = [*ACTIVATION_POINTS, "replay_before_status", "creation_before_persist"]

both_scopes = pytest.mark.parametrize("scope", ["cluster", "local"])


@pytest.fixture
def writers(cluster):
    with Writers(cluster) as running_writers:
        running_writers.wait_for_commits()
        yield running_writers
    cluster.verify_wal()


class Creation:
    """A session that creates one slot on another thread."""

    def __init__(self, node, scope, name):
        self.node = node
        self.name = name
        self.connection = connect_with_scope(node, scope)

    def start_request(self, executor, writers):
        def run_request():
            state = capture_sql_state(self.connection, CREATE_SLOT, [self.name])
            self.position = writers.get_position()
            return state

        self.future = executor.submit(run_request)

    def shut_down_socket(self):
        with socket.socket(fileno=os.dup(self.connection.fileno())) as duplicate:
            duplicate.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def open_creations(nodes, scope, count):
    creations = [Creation(nodes[index % len(nodes)], scope, f"slot_{index}")
                 for index in range(count)]
    with ThreadPoolExecutor(count) as executor:
        yield executor, creations
    for creation in creations:
        creation.connection.close()


def check_outcomes(cluster, writers, creations):
    states = [creation.future.result() for creation in creations]
    writers.wait_for_commits()
    cluster.wait_for_replay()
    slot_names = {node: list_slots(node) for node in cluster.nodes}
    for creation, state in zip(creations, states):
        if state == SUCCESS:
            writers.check_slot(creation.node, creation.name, creation.position)
        else:
            assert creation.name not in slot_names[creation.node]


def start_creations(cluster, executor, writers, creations):
    """Returns when every creation has submitted its first command."""
    for node in cluster.nodes:
        node.execute("SELECT injection_points_attach('creation_after_request', 'count')")
    for creation in creations:
        creation.start_request(executor, writers)
    query = "SELECT injection_points_hit_count('creation_after_request')"
    wait_until(lambda: sum(node.fetch_value(query) for node in cluster.nodes) == len(creations))


@both_scopes
@pytest.mark.parametrize("point", CREATION_POINTS)
def test_cancelled_creations_do_not_affect_the_others(cluster, writers, scope, point):
    primary = cluster.get_primary()
    nodes = cluster.nodes if scope == "cluster" else [primary]
    for seed in range(ROUND_COUNT):
        with open_creations(nodes, scope, 200) as (executor, creations):
            aborted = random.Random(seed).sample(creations, 66)
            cancelled, timed_out, disconnected = aborted[::3], aborted[1::3], aborted[2::3]
            for creation in timed_out:
                creation.connection.execute("SET statement_timeout = 500")
            with hold_injection_point(primary, point) as wait_for_hits, \
                    contextlib.ExitStack() as stack:
                for standby in set(nodes) - {primary}:
                    stack.enter_context(hold_injection_point(standby, "creation_before_persist"))
                start_creations(cluster, executor, writers, creations)
                wait_for_hits()
                for creation in cancelled:
                    creation.connection.cancel()
                for creation in disconnected:
                    creation.shut_down_socket()
                primary.execute("SELECT pg_sleep(0.5)")
            for creation in set(creations) - set(disconnected):
                assert creation.future.result() == ("57014" if creation in aborted else SUCCESS)
            check_outcomes(cluster, writers, creations)
            drop_all_slots(cluster)


@both_scopes
def test_lean_mode_returns_after_the_only_creation_is_cancelled(cluster, writers, scope):
    primary = cluster.get_primary()
    for point in CREATION_POINTS:
        with open_creations([primary], scope, 1) as (executor, [creation]):
            with hold_injection_point(primary, point) as wait_for_hits:
                creation.start_request(executor, writers)
                wait_for_hits()
                if not point.startswith("replay"):
                    writers.wait_for_commits()
                creation.connection.cancel()
            assert creation.future.result() == "57014"
            primary.execute("CHECKPOINT")
            assert (primary.get_wal_level(), list_slots(primary)) == ("replica", set())


@both_scopes
def test_creation_and_commits_during_each_deactivation_step(cluster, writers, scope):
    primary = cluster.get_primary()
    for point in DEACTIVATION_POINTS:
        create_slot(primary, "last")
        with open_creations([primary], scope, 5) as (executor, creations):
            with hold_injection_point(primary, point) as wait_for_hits:
                primary.execute(DROP_SLOT, ["last"])
                wait_for_hits()
                start_creations(cluster, executor, writers, creations)
                writers.wait_for_commits()
            assert {creation.future.result() for creation in creations} == {SUCCESS}
            check_outcomes(cluster, writers, creations)
        drop_all_slots(cluster)


@both_scopes
@pytest.mark.parametrize("is_cascading", [False, True])
def test_standby_creations_race_with_off_record_and_promotion(cluster, writers, scope,
                                                              is_cascading):
    primary = cluster.nodes[0]
    upstream, standby = cluster.nodes[2:] if is_cascading else (cluster.nodes[2], cluster.nodes[1])
    for event in ["off", "off_then_on", "promotion", "other_promotion"] * ROUND_COUNT:
        cluster.switch_primary(primary)
        create_slot(primary, "presence", "local")
        cluster.wait_for_replay()
        create_slot(standby, "finished", scope)
        position = writers.get_position()
        with open_creations([standby], scope, 50) as (executor, creations):
            with hold_injection_point(standby, "creation_before_persist") as wait_for_hits:
                start_creations(cluster, executor, writers, creations)
                wait_for_hits(len(creations))
                if event.startswith("off"):
                    primary.execute(DROP_SLOT, ["presence"])
                else:
                    cluster.switch_primary(standby if event == "promotion" else upstream)
                if event == "off_then_on":
                    create_slot(primary, "presence", "local")
                writers.wait_for_commits()
                cluster.wait_for_replay()
            expected = SUCCESS if scope == "cluster" and event.startswith("off") else "40001"
            assert {creation.future.result() for creation in creations} == {expected}
            check_outcomes(cluster, writers, creations)
        if scope == "cluster" or event == "promotion":
            writers.check_slot(standby, "finished", position)
        else:
            assert capture_sql_state(standby, PEEK_CHANGES, ["finished"]) == "55000"
            reason = get_slot_column(standby, "finished", "invalidation_reason")
            assert reason == "wal_level_insufficient"
        drop_all_slots(cluster)


def test_transactions_encoded_before_the_barrier_are_decoded(cluster):
    writer_count = 800
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE items (id int PRIMARY KEY, amount int)")
    primary.execute("INSERT INTO items SELECT id, 0 FROM generate_series(0, 800) AS id")
    update = "UPDATE items SET amount = amount + 1 WHERE id = %s"
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(writer_count) as executor:
        connections = [stack.enter_context(primary.connect()) for _ in range(writer_count)]
        open_transaction = stack.enter_context(primary.connect(autocommit=False))
        for amount in range(1, ROUND_COUNT + 2):
            open_transaction.execute(update, [writer_count])
            with hold_injection_point(primary, "commit_after_lean_encoding") as wait_for_hits:
                futures = [executor.submit(connection.execute, update, [index])
                           for index, connection in enumerate(connections)]
                wait_for_hits(writer_count)
                create_slot(cluster.nodes[3], "orders")
            for future in futures:
                future.result()
            open_transaction.commit()
            changes = [line for (line,) in primary.execute(PEEK_CHANGES, ["orders"])][1::3]
            assert sorted(changes) == sorted(
                f"table public.items: UPDATE: id[integer]:{index} amount[integer]:{amount}"
                for index in range(writer_count + 1))
            drop_all_slots(cluster)
    cluster.verify_wal()


@pytest.mark.parametrize("point", [*CREATION_POINTS, *DEACTIVATION_POINTS])
def test_lean_mode_returns_after_the_primary_dies_in_a_switch(cluster, writers, point):
    primary = cluster.get_primary()
    with open_creations([primary], "cluster", 1) as (executor, [creation]), \
            hold_injection_point(primary, point) as wait_for_hits:
        creation.start_request(executor, writers)
        if point in DEACTIVATION_POINTS:
            assert creation.future.result() == SUCCESS
            primary.execute(DROP_SLOT, [creation.name])
        wait_for_hits()
        primary.kill()
    writers.wait_for_commits()
    cluster.wait_for_wal_level("replica")
    primary.start()
    cluster.wait_for_replay()
    assert not any(list_slots(node) for node in cluster.nodes)
