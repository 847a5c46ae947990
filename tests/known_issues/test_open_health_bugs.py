"""Open bugs in the role, the health checks and the constraints of a node that is not ready."""

import shutil

from test_degraded_operations import fetch_status_code

from harness.system import wait_until
from tests.formats.test_formats import restore_archive
from tests.formats.test_unicode_migration import get_problem
from tests.integration.slot_support import SUCCESS, capture_sql_state, hold_injection_point
from tests.known_issues.support import (CREATE_FILLER, check_result, launch_node, mark_open_bug,
                                        poll_condition, try_remove_first_segment)


@mark_open_bug("primary-without-quorum-hangs", is_race=True)
def test_primary_whose_standby_cannot_vote_steps_down(cluster):
    primary, standbys = cluster.get_primary(), cluster.get_standbys()
    cluster.kill(standbys)
    launch_node(standbys[0])  # Trigger.
    assert poll_condition(lambda: primary.get_status()["role"] != "primary", 6)


@mark_open_bug("reseeding-standby-passes-health-checks", is_race=True)
def test_liveness_check_passes_while_a_node_reopens(start_cluster):
    def fetch_result(path):
        try:
            return fetch_status_code(standby, path)
        except ConnectionError:
            return None

    cluster = start_cluster(3)
    standby = cluster.get_standbys()[0]
    cluster.get_primary().execute(CREATE_FILLER)
    for node in cluster.nodes:
        wait_until(lambda: try_remove_first_segment(node), "the removal of WAL")
    standby.kill()
    shutil.rmtree(standby.directory)  # Trigger.
    launch_node(standby)
    wait_until(lambda: fetch_result("/liveness"), "the HTTP server")
    while fetch_result("/health") != 200:
        check_result(fetch_result("/liveness"), 200, known_failure=None)


@mark_open_bug("blocked-migration-admits-conflicts", is_race=True)
def test_new_primary_of_a_blocked_migration_refuses_a_new_conflict(node, tmp_path, monkeypatch):
    restore_archive("ascii_rules.tar.xz", node, tmp_path)
    wait_until(lambda: get_problem(node), "migration_blocked")
    monkeypatch.setenv("WALSHIFT_HELD_POINT", "migration_before_attempt")
    node.restart()  # Trigger.
    with hold_injection_point(node, "migration_before_attempt"):
        sql_state = capture_sql_state(
            node, "DELETE FROM names WHERE id = 1; INSERT INTO names VALUES (7, 'MÜLLER')")
    check_result(sql_state, "23505", known_failure=SUCCESS)
