"""The checker accepts a correct history and detects each kind of violation in it."""

import time
from datetime import datetime, timezone

import pytest

from tests.fault.checker import find_violations
from tests.fault.history import (ACCOUNT_COUNT, ERROR, UNKNOWN, Account, Creation, Drop, Fault,
                                 FinalState, History, HistoryWriter, IndexBuild, LeadershipChange,
                                 LevelCheck, Listing, Read, Stream, Transfer, ZoneConfinement,
                                 load_history)

IDS = [1, 2, 3, 4]
INVALIDATION = {"outcome": ERROR, "sqlstate": "55000", "message": "the slot was invalidated"}
CONFLICT = {"outcome": ERROR, "sqlstate": "40001", "message": "due to concurrent update"}
LOST_TRANSACTION = {"outcome": ERROR, "sqlstate": "40001", "message": "lost its primary"}
CANCELLATION = {"outcome": ERROR, "sqlstate": "57014", "has_timeout": True}


def build_transfer(number, **fields):
    """Transfer N runs from time 10 N to 10 N + 2, and its commit ends at LSN 100 N."""
    return Transfer(**{"id": number, "source": 0, "target": 1, "amount": 2**number,
                       "start_time": 10 * number, "commit_time": 10 * number + 1,
                       "end_time": 10 * number + 2, **fields})


def build_accounts(ids):
    balance = sum(2**number for number in ids)
    *_, previous_id, last_id = 0, 0, *ids
    return [Account(0, len(ids), -balance, last_id, previous_id),
            Account(1, len(ids), balance, last_id, previous_id),
            *(Account(number, 0, 0, 0, 0) for number in range(2, ACCOUNT_COUNT))]


def build_read(ids, start_time, **fields):
    return Read(accounts=build_accounts(ids), start_time=start_time, end_time=start_time + 1,
                **fields)


def build_failed_read(sqlstate, **fields):
    return Read(outcome=ERROR, sqlstate=sqlstate, start_time=50, end_time=50, **fields)


def build_fault(name, start_time=40, **fields):
    return Fault(**{"name": name, "nodes": [0], "start_time": start_time,
                    "end_time": start_time + 20, **fields})


def build_undone_creation(surviving_nodes):
    return [Creation(slot="search", outcome=UNKNOWN, message="no quorum confirmed", start_time=41,
                     end_time=51),
            build_fault("partition:two", surviving_nodes=surviving_nodes),
            Creation(slot="next", start_time=58, end_time=59),
            Listing(slots=["search"], start_time=61)]


def build_index_builds(second_start_time, sqlstate="42P07", second_sqlstate=None):
    second_result = {"outcome": ERROR, "sqlstate": second_sqlstate} if second_sqlstate else {}
    return [IndexBuild(outcome=ERROR, sqlstate=sqlstate, start_time=50, end_time=52),
            IndexBuild(node=1, start_time=second_start_time, end_time=60, **second_result)]


def build_delivery(number):
    return (50, 100 * number, build_accounts(range(1, number + 1))[:2],
            [build_transfer(number).get_row()])


def build_stream(ids, *deliveries, **fields):
    return Stream(**{"slot": "orders", "start_time": 45, "end_time": 60, **fields},
                  deliveries=[*map(build_delivery, ids), *deliveries])


def build_final_state(ids=IDS, **fields):
    return FinalState(**{"accounts": build_accounts(ids), "start_time": 98, "end_time": 99,
                         "transfers": [build_transfer(number).get_row() for number in ids],
                         **fields})


def build_history(*operations):
    """A final state in `operations` takes precedence over the correct one."""
    return History([*operations, *map(build_transfer, IDS), build_final_state(node=1),
                    Creation(slot="orders", start_time=15, end_time=16, start_lsn=150)])


def test_correct_history_passes_after_a_round_trip(tmp_path):
    history = build_history(
        build_transfer(5, outcome=UNKNOWN), build_transfer(6, **LOST_TRANSACTION),
        build_read([1], 35), build_read([1, 2], 31, is_on_primary=True), build_stream([2, 3]),
        build_stream([2, 3], confirmed_lsn=200), build_stream([4], requested_lsn=300),
        build_stream([], **INVALIDATION), LevelCheck(checkpoint_count=2, level="replica"),
        Fault(name="full_disk:all", nodes=[0], start_time=50, end_time=70, is_disk_filled=True))
    writer = HistoryWriter(tmp_path)
    for operation in history.operations:
        writer.append(operation)
    assert load_history(tmp_path).operations == history.operations
    assert find_violations(history) == []


@pytest.mark.parametrize("guarantee, description, operations", [
    ("no lost commit", "not in the final state", [build_final_state([1, 2, 3])]),
    ("no repeats", "without a fault", [build_stream([2], is_poll=True)] * 2),
    ("no repeats", "in use", [
        build_stream([2], is_poll=True),
        build_stream([], is_poll=True, start_time=46, outcome=ERROR, sqlstate="55006")]),
    ("no phantom commit", "recorded None", [build_final_state([*IDS, 5])]),
    ("no phantom commit", "error",
     [build_final_state([*IDS, 5]), build_transfer(5, outcome=ERROR)]),
    ("no phantom commit", "commit_time=None",
     [build_final_state([*IDS, 5]), build_transfer(5, outcome=UNKNOWN, commit_time=None)]),
    ("no lost update", "expected version", [build_final_state(accounts=build_accounts([1, 2, 4]))]),
    ("no lost update", "conflicts", [build_read([1, 2], 25), build_read([1, 3], 35)]),
    ("no dirty read", "transfer 2", [build_read([1, 2], 19.5)]),
    ("no dirty read", "transfer 5", [build_transfer(5, outcome=ERROR), build_read([*IDS, 5], 55)]),
    ("no dirty read", "transfer 5",
     [build_transfer(5, outcome=UNKNOWN),
      build_transfer(6, outcome=ERROR, accounts=build_accounts([*IDS, 5, 6])[:2])]),
    ("no stale read", "precedes", [build_read([1], 25, is_on_primary=True)]),
    ("no stale read", "precedes",
     [build_read([1, 2], 20.5), build_read([1], 21.75, is_on_primary=True)]),
    ("consistent snapshots", "part of a transfer",
     [Read(accounts=build_accounts([1])[:1] + build_accounts([1, 2])[1:], end_time=30)]),
    ("equal data", "different transfers", [build_final_state([1, 2, 3], start_time=99)]),
    ("equal data", "different digests", [build_final_state(digests={"orders": "0"})]),
    ("no phantom delivery", "final state", [build_stream([2, 3, 4, 5])]),
    ("P1", "after version 2", [build_stream([2, 4])]),
    ("P1", "omits", [build_stream([3, 4])]),
    ("P1", "reorders", [build_stream([3, 2])]),
    ("P1", "repeats", [build_stream([2, 2])]),
    ("P1", "delivers the earlier", [build_stream([1, 2])]),
    ("P1", "starts too early", [build_stream([2, 3], requested_lsn=200)]),
    ("P1", "unconfirmed", [build_stream([2, 3]), build_stream([4], confirmed_lsn=200)]),
    ("P1", "not the whole", [build_stream([], (*build_delivery(2)[:3], []))]),
    ("P1", "also has LSN", [build_stream([2], (50, 201, *build_delivery(2)[2:]))]),
    ("P1", "differs", [build_stream([2]), build_stream([], (50, 200, *build_delivery(3)[2:]))]),
    ("P1", "after version 0", [Creation(slot="search", end_time=16, accounts=build_accounts([])),
                               build_stream([2], slot="search")]),
    ("P2", "inside", [build_stream([2], sqlstate="55000", message="", is_inside_transaction=True)]),
    ("P2", "without a cause", [build_stream([], **INVALIDATION)]),
    ("no lost slot", "did not find", [build_stream([], sqlstate="42704", is_on_primary=True)]),
    ("P4", "failed", [Creation(slot="search", outcome=ERROR), Listing(slots=["search"])]),
    ("P4", "dropped", [Drop(slot="orders", end_time=70),
                       Listing(slots=["orders"], start_time=71, is_on_primary=True)]),
    ("P4", "two checkpoints", [LevelCheck(checkpoint_count=3, level="replica")]),
    ("P4", "ends with", [build_final_state(slots=["orders"])]),
    ("P4", "ends with", [build_final_state(level="logical")]),
    ("clear errors", "XX000", [build_stream([2], sqlstate="XX000")]),
    ("clear errors", "58030", [LevelCheck(outcome=ERROR, sqlstate="58030"),
                               Fault(name="failed_sync:standby", nodes=[1], end_time=1)]),
    ("clear errors", "53100", [build_transfer(5, outcome=ERROR, sqlstate="53100")]),
    *(("clear errors", sqlstate, [build_failed_read(sqlstate), build_fault("kill:all", 0)])
      for sqlstate in ("08006", "08007", "25006", "40001", "57P01", "57P03")),
    *(("clear errors", sqlstate, [build_failed_read(sqlstate), build_fault("kill:all")])
      for sqlstate in ("08P01", "42704", "55000", "55006", "57014")),
    ("clear errors", "40001", [build_transfer(5, **CONFLICT), build_fault("kill:all")]),
    ("clear errors", "40001",
     [build_transfer(5, **LOST_TRANSACTION), build_fault("duplication:all")]),
    ("clear errors", "55000", [Creation(slot="search", outcome=ERROR, sqlstate="55000")]),
    ("clear errors", "42P07", build_index_builds(53)),
    ("clear errors", "42704", build_index_builds(53, "42704")),
    ("clear errors", "42P07", build_index_builds(51, second_sqlstate="42P07")),
    ("clear errors", "58030",
     [build_failed_read("58030", node=None), build_fault("failed_sync:standby")]),
    ("clear errors", "XX001",
     [build_failed_read("XX001", node=None), build_fault("flip_store:standby")]),
    ("clear errors", "XX001", [build_failed_read("XX001"), build_fault("flip_store:standby", 0),
                               build_fault("kill:all", intact_nodes=[0])]),
    ("clear errors", "XX001",
     [build_failed_read("XX001", node=1, is_on_primary=True), build_fault("flip_wal:primary")]),
    ("P2", "without a cause", [Creation(slot="search", is_local=True, is_on_primary=True),
                               build_stream([], slot="search", **INVALIDATION)]),
    ("P4", "undone", build_undone_creation([0])),
    ("P4", "two checkpoints", [Creation(slot="search", start_time=50, end_time=50, **CANCELLATION),
                               LevelCheck(end_time=52, checkpoint_count=3, level="replica")]),
    ("I10", "only in zone a", [ZoneConfinement(zone="a", start_time=20.5, end_time=23)]),
])
def test_violation_is_detected(guarantee, description, operations):
    violations = find_violations(build_history(*operations))
    assert any(violation.guarantee == guarantee and description in violation.description
               for violation in violations), violations


@pytest.mark.parametrize("operations", [
    [build_transfer(5, is_repeatable_read=True, **CONFLICT)],
    [build_failed_read("57P01"), build_fault("kill:all")],
    [build_failed_read("57P01", idle_seconds=31), build_fault("kill:all", 0)],
    [build_failed_read("40001"), LeadershipChange(start_time=49, end_time=49)],
    [build_failed_read("58030", node=None), build_fault("failed_sync:primary")],
    [build_failed_read("XX001"), build_fault("flip_store:standby", 0), build_fault("kill:all")],
    [build_failed_read("XX001", node=1, is_on_primary=True), build_fault("flip_wal:primary"),
     build_failed_read("40001", node=0, is_on_primary=True)],
    [Creation(slot="search", is_local=True, outcome=ERROR, sqlstate="55000")],
    [Creation(slot="search", start_time=50, end_time=51, **CANCELLATION),
     LevelCheck(end_time=52, checkpoint_count=3, level="replica")],
    [ZoneConfinement(zone="a", start_time=21.5, end_time=31.5)],
    build_index_builds(51),
    build_index_builds(51, "42704", "42P07"),
    build_undone_creation([1]),
])
def test_outcome_with_a_cause_is_accepted(operations):
    assert find_violations(build_history(*operations)) == []


def test_logged_leadership_change_gets_the_monotonic_time(tmp_path):
    HistoryWriter(tmp_path).append_leadership_changes(
        f"{datetime.now(timezone.utc):%Y-%m-%dT%H:%M:%S.%f}Z info: term 2: primary is node1\n")
    [change] = load_history(tmp_path).select(LeadershipChange)
    assert change.start_time == pytest.approx(time.monotonic(), abs=60)
