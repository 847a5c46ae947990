"""Each check of the inventory workload detects an altered history."""

import dataclasses
import json
import types

import pytest

from tests.fault.history import (ERROR, UNKNOWN, Creation, Fault, History, IndexRead, Movement,
                                 ReplicaComparison, ReplicaStream, StockRead)
from tests.fault.inventory.checker import check_inventory
from tests.fault.inventory.replicas import Replica
from tests.fault.session import Session

ITEM = 7
# Movement N subtracts 1 from the initial quantity of 6, and runs from time 10 N to 10 N + 2.
MOVEMENT_IDS = [1, 2, 3]
TRANSACTIONS = [(100, 2, 11), (200, 50, 12), (300, 51, 13)]
INVALIDATION = {"sqlstate": "55000", "message": "invalidated", "start_time": 50, "end_time": 51}


def build_movement(number, **fields):
    return dataclasses.replace(Movement(
        id=number, item=ITEM, amount=-1, start_time=10 * number, commit_time=10 * number + 1,
        end_time=10 * number + 2), **fields)


def build_read(ids, time, quantity=None, audit=None, **fields):
    """Only movement 4 fires the triggers."""
    audit = audit or ((0, []) if 4 not in ids else (0, [4]) if fields.get("movement_id") == 4
                      else (1, [-4, 4]))
    quantity = 6 - len(ids) if quantity is None else quantity
    return StockRead(rows=[(ITEM, quantity, len(ids), ids, *audit)], start_time=time,
                     end_time=time, **fields)


def build_stream(*transactions, slot="search", **fields):
    return ReplicaStream(slot=slot, transactions=transactions, **fields)


def build_comparison(**fields):
    return ReplicaComparison(**{"slot": "search", "start_time": 40, "items": [ITEM],
                                "stock_rows": [(ITEM, 3, 3)], **fields})


def find_violations(*operations, has_comparison=True):
    return list(check_inventory(History([
        *map(build_movement, MOVEMENT_IDS), build_read(MOVEMENT_IDS, 90, is_final=True),
        Creation(slot="search"), build_stream(*TRANSACTIONS),
        *[build_comparison()] * has_comparison, *operations])))


def test_correct_history_passes():
    assert not find_violations(
        build_movement(4, outcome=ERROR), build_movement(5, outcome=UNKNOWN),
        build_read([1, 2, 3, 4], 41, movement_id=4, is_on_primary=True), build_read([1], 40),
        build_read([1], 21.5, is_on_primary=True), build_read([1, 2], 21.6),
        build_stream(*TRANSACTIONS[1:], requested_lsn=100),
        build_stream((150, 2, 21), (300, 51, 22), slot="shard"),
        build_comparison(start_time=31, stock_rows=[(ITEM, 4, 2)]),
        build_stream(**INVALIDATION),
        Fault(name="full_disk", nodes=[0], start_time=5, end_time=6, is_disk_filled=True))


@pytest.mark.parametrize("guarantee, description, operations", [
    ("equal data", "same stock", [build_read([1, 2], 90, is_final=True)]),
    ("no lost commit", "final state", [build_movement(4)]),
    ("no phantom commit", "error", [build_movement(3, outcome=ERROR, end_time=33)]),
    ("reservation bounds", "CHECK", [build_movement(4, amount=-4, outcome=ERROR),
                                     build_read([1, 2, 3, 4], 41, -1, movement_id=4)]),
    ("consistent snapshots", "sums", [build_read([1, 2], 40, 3)]),
    ("no dirty read", "uncommitted 2", [build_read([1, 2], 20.5)]),
    ("no dirty read", "uncommitted 4", [build_movement(4, outcome=UNKNOWN),
                                        build_read([1, 2, 3, 4], 50)]),
    ("no stale read", "{2}", [build_read([1], 23, is_on_primary=True)]),
    ("no stale read", "{2}", [build_read([1, 2], 21.2), build_read([1], 21.5, is_on_primary=True)]),
    ("no stale read", "{3}", [build_read([1, 2], 30.5, movement_id=3)]),
    ("backfill", "expected (3, 3)", [build_comparison(stock_rows=[(ITEM, 4, 2)])]),
    ("backfill", "has None", [build_comparison(stock_rows=[])]),
    ("backfill", "tables", [build_comparison(extra_rows=[("items", ["1"])])]),
    ("backfill", "tables", [build_comparison(missing_rows=[("items", ["1"])])]),
    ("backfill", "does not fit", [build_stream(mismatch="search lacks the row")]),
    ("repeated delivery", "contents", [build_stream((100, 2, 99))]),
    ("repeated delivery", "xid 51", [build_stream((301, 51, 13), slot="shard")]),
    ("P1", "skips", [build_stream(TRANSACTIONS[0], TRANSACTIONS[2])]),
    ("P1", "repeats", [build_stream(TRANSACTIONS[0], TRANSACTIONS[0])]),
    ("P1", "too early", [build_stream(*TRANSACTIONS, requested_lsn=100)]),
    ("triggers", "audit rows", [build_read([1], 40, audit=(1, []))]),
    *(("triggers", "audit rows", [build_movement(4, outcome=ERROR),
                                  build_read([1, 4], 41, audit=audit, movement_id=4)])
      for audit in [(0, []), (0, [4, 4]), (1, [-4, 4])]),
    ("valid indexes", "differs", [IndexRead(column="code", table_result=[2], index_result=[1])]),
    ("P2", "without a cause", [build_stream(**INVALIDATION)]),
    ("no lost slot", "did not find", [build_stream(sqlstate="42704", is_on_primary=True)])])
def test_violation_is_detected(guarantee, description, operations):
    [violation] = find_violations(*operations)
    assert violation.guarantee == guarantee and description in violation.description


def test_history_without_a_comparison_fails():
    [violation] = find_violations(has_comparison=False)
    assert "no consumer" in violation.description


@pytest.mark.parametrize("actions, mismatch", [("IUD", None), ("II", "has the key"),
                                               ("U", "lacks the row"), ("IDD", "lacks the row")])
def test_replica_records_a_change_that_does_not_fit(actions, mismatch):
    key = [{"name": "id", "value": "1"}]
    messages = [("0/10", json.dumps({"action": action, "xid": 5, "table": "items", "columns": key,
                                     "identity": key}).encode()) for action in f"B{actions}C"]
    streams = []
    session = types.SimpleNamespace(node=0, _is_on_primary=True, _request_time=0, _history=streams,
                                    execute=lambda *_: messages)
    session.record = types.MethodType(Session.record, session)
    Replica(None, "wal2json_2", None).poll_changes(session, "get", None)
    [stream] = streams
    assert mismatch in stream.mismatch if mismatch else stream.mismatch is None
