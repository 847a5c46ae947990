"""Creations that race with cancellations, off records and promotions, under write load.

tests/run_switch_races runs the full counts, in zones and with backfills.
"""

import contextlib
import math
import os
import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg.pq import DiagnosticField

from harness.system import wait_until
from tests.integration.slot_support import (CREATE_SLOT, DROP_SLOT, PEEK_CHANGES, SUCCESS,
                                            USE_FULL_COUNTS, ZONES, Writers, both_scopes,
                                            capture_sql_state, check_lean_mode_and_wal_removal,
                                            connect_with_scope, create_slot, drop_all_slots,
                                            get_slot_column, hold_injection_point, list_slots)
from tests.integration.strict_consumer import StrictConsumer

ROUND_COUNT = int(os.environ.get("WALSHIFT_ROUND_COUNT", "100")) if USE_FULL_COUNTS else 1
STANDBY_EVENTS = ["off", "off_then_on", "promotion", "other_promotion"]
ACTIVATION_POINTS = [f"activation_before_{step}" for step in ("flag", "barrier", "record")]
DEACTIVATION_POINTS = [f"deactivation_before_{step}" for step in ("record", "barrier", "flag")]
CREATION_POINTS = [*ACTIVATION_POINTS, "replay_before_status", "creation_before_persist"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(zones=ZONES if USE_FULL_COUNTS else ())


@pytest.fixture
def writers(cluster):
    with Writers(cluster) as running_writers:
        running_writers.wait_for_commits()
        yield running_writers
    cluster.verify_wal()


class Creation:
    """A session that creates one slot on another thread."""

    def __init__(self, node, scope, index):
        self.node = node
        self.name = f"slot_{index}"
        self.connection = connect_with_scope(node, scope)
        self.has_backfill = USE_FULL_COUNTS and scope == "cluster" and index % 10 == 1
        if self.has_backfill:
            self.connection.execute("SET logical_slot_backfill = on")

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
    creations = [Creation(nodes[index % len(nodes)], scope, index) for index in range(count)]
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
        if state == SUCCESS and creation.has_backfill:
            writers.check_backfill(creation.connection, StrictConsumer(creation.name))
        elif state == SUCCESS:
            writers.check_slot(creation.connection, creation.name, creation.position)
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
    count = 200 if USE_FULL_COUNTS else 18
    for seed in range(math.ceil(ROUND_COUNT / len(CREATION_POINTS))):
        with open_creations(nodes, scope, count) as (executor, creations):
            aborted = random.Random(seed).sample(creations, count // 3)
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
    check_lean_mode_and_wal_removal(cluster)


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
@pytest.mark.parametrize("events", [[event] * ROUND_COUNT for event in STANDBY_EVENTS]
                         if USE_FULL_COUNTS else [STANDBY_EVENTS])
def test_standby_creations_race_with_off_record_and_promotion(cluster, writers, scope,
                                                              is_cascading, events):
    primary = cluster.nodes[0]
    upstream, standby = cluster.nodes[2:] if is_cascading else (cluster.nodes[2], cluster.nodes[1])
    for event in events:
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


@both_scopes
@pytest.mark.parametrize("is_whole_cluster_killed", [False, True])
def test_crash_between_the_last_drop_and_the_off_record(cluster, scope, is_whole_cluster_killed):
    primary = cluster.get_primary()
    create_slot(primary, "last", scope)
    with hold_injection_point(primary, "deactivation_before_record") as wait_for_hits:
        primary.execute(DROP_SLOT, ["last"])
        wait_for_hits()
        cluster.kill(cluster.nodes if is_whole_cluster_killed else [primary])
    if not is_whole_cluster_killed:
        cluster.get_primary()
    cluster.start()
    check_lean_mode_and_wal_removal(cluster)


def test_creations_without_a_quorum(cluster, writers):
    *other_nodes, standby = cluster.nodes
    with contextlib.ExitStack() as stack:
        # psycopg's execute reports a closed connection instead of the fatal error before it.
        persisting = stack.enter_context(contextlib.closing(standby.connect())).pgconn
        with hold_injection_point(standby, "creation_before_persist") as wait_for_hits:
            persisting.send_query((CREATE_SLOT % "'persisting'").encode())
            wait_for_hits()
            for node in other_nodes:
                node.pause()
                stack.callback(node.resume)
        position = writers.get_position()
        with standby.connect(options="-c statement_timeout=100") as connection:
            assert capture_sql_state(connection, CREATE_SLOT, ["cancelled"]) == "57014"
        assert persisting.get_result().error_field(DiagnosticField.SQLSTATE) == b"08007"
    writers.wait_for_commits()
    assert list_slots(standby) <= {"persisting"}
    for name in list_slots(standby):
        writers.check_slot(standby, name, position)


def test_slot_decodes_after_its_node_dies_before_replying(cluster, writers):
    primary = cluster.get_primary()
    with open_creations([primary], "cluster", 1) as (executor, [creation]), \
            hold_injection_point(primary, "creation_after_persist") as wait_for_hits:
        creation.start_request(executor, writers)
        wait_for_hits()
        primary.kill()
    writers.wait_for_commits()
    for node in cluster.get_running_nodes():
        writers.check_slot(node, creation.name, creation.position)
