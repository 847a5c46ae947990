"""Each check of the bulk load workload detects an altered history."""

import dataclasses

import pytest

from tests.fault.bulk_loads import check_bulk_loads
from tests.fault.history import ERROR, UNKNOWN, BulkLoad, CargoRead, History, Listening

# Load N has the ids N and N + 1 in partition 0, and runs from time 10 N to 10 N + 2.
LOAD_IDS = [1, 2, 3]


def build_load(number, **fields):
    return dataclasses.replace(BulkLoad(
        id=number, lane=0, first_id=number, row_count=2, start_time=10 * number,
        commit_time=10 * number + 1, end_time=10 * number + 2), **fields)


def build_read(ids, time, *summaries, **fields):
    return CargoRead(loads=[(load_id, 0, load_id, 2) for load_id in ids],
                     start_time=time, end_time=time,
                     summaries=[[(load_id, 0, 2, 2 * load_id + 1) for load_id in ids], *summaries],
                     **fields)


def find_violations(*operations):
    return list(check_bulk_loads(History([
        *map(build_load, LOAD_IDS), build_read(LOAD_IDS, 90, is_final=True), *operations])))


def test_correct_history_passes():
    assert not find_violations(
        build_load(4, outcome=ERROR), build_load(5, outcome=UNKNOWN), build_read([1, 2], 21.5),
        Listening(load_ids=[1, 2]), Listening(load_ids=[2, 3], start_time=11.5), Listening())


@pytest.mark.parametrize("guarantee, description, operations", [
    ("equal data", "same loads", [build_read([1, 2], 90, is_final=True)]),
    ("no lost commit", "final state", [build_load(4)]),
    ("no phantom commit", "error", [build_load(3, outcome=ERROR)]),
    *(("consistent snapshots", "other cargo", [build_read([1], 15, summary)])
      for summary in [[], [(1, 0, 1, 1)], [(1, 1, 2, 3)], [(1, 0, 2, 3), (4, 0, 1, 4)]]),
    ("no dirty read", "load 2", [build_read([1, 2], 20.5)]),
    ("no dirty read", "load 4", [build_load(4, outcome=UNKNOWN), build_read([4], 50)]),
    ("notifications", "repeats", [Listening(load_ids=[1, 1])]),
    ("notifications", "uncommitted {4}", [Listening(load_ids=[4])]),
    ("notifications", "lacks [2]", [Listening(load_ids=[1, 3])]),
    ("notifications", "another listener", [Listening(load_ids=[1, 2, 3]),
                                           Listening(load_ids=[1, 3], start_time=25)])])
def test_violation_is_detected(guarantee, description, operations):
    [violation] = find_violations(*operations)
    assert violation.guarantee == guarantee and description in violation.description
