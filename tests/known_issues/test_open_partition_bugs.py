"""Open bugs that need a network partition. Each scenario runs in the fault tests' namespaces."""

import contextlib
import sys
from pathlib import Path

import pytest

from harness.cluster import REPOSITORY
from harness.system import create_directory, run_command, wait_until
from tests.fault.network import drop_packets, enter_private_namespaces
from tests.fault.testbed import start_nodes, wait_for_roles
from tests.integration.slot_support import CREATE_SLOT, SUCCESS, capture_sql_state
from tests.known_issues.support import check_result, mark_open_bug


def wait_for_slot_commands(standby):
    wait_until(lambda: capture_sql_state(standby, "SELECT pg_sync_replication_slots()") == SUCCESS,
               "the standby's earlier slot commands")


def count_switches_after_a_cancelled_creation(primary, standby):
    def count_switches():
        return primary.read_log().count("effective_wal_level is logical")

    with (contextlib.closing(standby.connect(options="-c statement_timeout=200ms")) as session,
          drop_packets([(standby, primary)])):  # Trigger.
        if (sql_state := capture_sql_state(session, CREATE_SLOT, ["orders"])) != "57014":
            pytest.fail(f"the creation got {sql_state}")
        for _ in range(2):
            primary.execute("CHECKPOINT")
        initial_count = count_switches()
    wait_for_slot_commands(standby)
    return count_switches() - initial_count


def count_slots_of_a_standby_that_is_cut_off(primary, standby):
    with (contextlib.closing(standby.connect(options="-c statement_timeout=3s")) as session,
          drop_packets([(standby, primary), (primary, standby)])):  # Trigger.
        return int(capture_sql_state(session, CREATE_SLOT, ["orders"]) == SUCCESS)


@pytest.mark.parametrize("scenario, expected, known_failure", [
    pytest.param(count_switches_after_a_cancelled_creation, 0, 1,
                 marks=mark_open_bug("late-return-to-lean-mode", is_race=True)),
    pytest.param(count_slots_of_a_standby_that_is_cut_off, 1, 0,
                 marks=mark_open_bug("cut-off-standby-cannot-change-slots"))])
def test_slots_behind_a_partition(walshift_binary, scenario, expected, known_failure):
    result = run_command(sys.executable, "-m", f"tests.known_issues.{Path(__file__).stem}",
                         scenario.__name__, walshift_binary, cwd=REPOSITORY)
    check_result(int(result.stdout), expected, known_failure)


def run_scenario(name, binary):
    enter_private_namespaces()
    with create_directory("walshift-") as directory:
        with start_nodes(Path(binary), directory) as nodes:
            print(globals()[name](*wait_for_roles(nodes)[:2]))
        for node in nodes:
            node.remove_boot_state()


if __name__ == "__main__":
    run_scenario(*sys.argv[1:])
