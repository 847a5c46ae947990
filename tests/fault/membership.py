"""Membership changes by SQL, for the testbed's nodes.

`inject_fault(candidates, max_delay)` returns a context manager that interrupts a change.
"""

import contextlib
import shutil
import time

import psycopg

from tests.fault.testbed import kill_nodes

MAX_INTERRUPTION_SECONDS = 2


def run_on_primary(trial, function):
    """Repeats function(primary) until it returns a true value, and returns that."""
    def try_primary():
        for node in trial.nodes:
            with contextlib.suppress(psycopg.Error):
                if node.get_status()["role"] == "primary":
                    return function(node)

    return trial.wait_until(try_primary, function.__name__, 120)


def get_voting_state(primary, node):
    return primary.fetch_value(
        f"SELECT (SELECT state FROM walshift_members WHERE name = '{node.name}')")


def add_member(trial, node, inject_fault):
    """Starts the empty `node` with a new id. The other nodes' files stay outdated."""
    def add_learner(primary):
        if not get_voting_state(primary, node):
            # One standby always cascades.
            primary.execute(
                f"SELECT walshift_add_node(walshift_next_node_id(), '{node.name}', "
                f"'{node.peer_address}', CASE count(upstream) WHEN 0 THEN max(name) ELSE '' END"
                + (f", '{node.zone}'" if node.zone else "") + ") FROM walshift_members")
        with primary.connect() as connection:
            return connection.execute("SELECT id, name, peer_address FROM walshift_members"
                                      ).fetchall()

    def has_begun_promotion(primary):
        return get_voting_state(primary, node) != "learner"

    def has_finished_promotion(primary):
        return get_voting_state(primary, node) == "voter"

    node.configure_members(run_on_primary(trial, add_learner))
    node.start()
    run_on_primary(trial, has_begun_promotion)
    with inject_fault(trial.nodes, 0.05):
        time.sleep(trial.random.uniform(0, MAX_INTERRUPTION_SECONDS))
    run_on_primary(trial, has_finished_promotion)


def remove_member(trial, node, inject_fault):
    """Leaves `node` stopped and empty."""
    others = [other for other in trial.nodes if other is not node]

    def find_other_primary(primary):
        if primary is node:
            others[0].execute("SELECT pg_promote(true, 5)")
        return primary is not node and primary

    def finish_removal(primary):
        try:
            # The primary reports a missing member only once its own membership has committed.
            if find_other_primary(primary):
                primary.execute(statement)
            return False
        except psycopg.errors.UndefinedObject:
            return True

    statement = f"SELECT walshift_remove_node('{node.name}')"
    primary = run_on_primary(trial, find_other_primary)
    node.may_be_removed = True
    with contextlib.closing(primary.connect()) as connection:
        connection.pgconn.send_query(statement.encode())
        with inject_fault([primary, *others], 0.1):
            time.sleep(trial.random.uniform(0, MAX_INTERRUPTION_SECONDS))
    run_on_primary(trial, finish_removal)
    kill_nodes([node])
    node.may_be_removed = False
    shutil.rmtree(node.directory)
