"""The extended workload tests what it claims, and its checker detects altered histories."""

import copy
import dataclasses
import functools

import pytest

from harness.system import run_command
from tests.fault.datasets import DATASETS, clients, large_transactions, schema_changes
from tests.fault.datasets.checker import DatasetChecker, check_datasets
from tests.fault.datasets.model import FULL_RANGE, Model, Step
from tests.fault.history import (ERROR, Creation, DatasetChange, DatasetCommits, DatasetRead,
                                 History, MemberList, Stream, Transfer)
from tests.fault.member_lists import check_member_lists

NAME = "schema_changes"
VERSIONS = [1, 2, 3, 4]


def build_change(number, **fields):
    """Change N has the id N, makes version N and runs from time 10 N to 10 N + 2."""
    return dataclasses.replace(DatasetChange(
        dataset=NAME, id=number, version=number, sequence_value=number, xid=number,
        start_time=10 * number, commit_time=10 * number + 1, end_time=10 * number + 2), **fields)


def build_commits(*extra_rows):
    return DatasetCommits(rows=[*((number, NAME, number) for number in VERSIONS), *extra_rows])


TABLE_DIGESTS, CHANGE_DIGESTS = DatasetChecker(
    History(map(build_change, VERSIONS)), NAME, build_commits().rows).replay_commits()


def build_read(number, time, **fields):
    return dataclasses.replace(DatasetRead(dataset=NAME, version=number, start_time=time,
                                           end_time=time, digests=TABLE_DIGESTS[number]), **fields)


def build_stream(versions, *deliveries, **fields):
    return Stream(**{"slot": "search", **fields}, publication_names="history,datasets",
                  dataset_deliveries=[(50, 100 * number, number, CHANGE_DIGESTS[number])
                                      for number in versions] + list(deliveries))


def find_violations(*operations):
    """The slots begin between versions 1 and 2. Commits in `operations` replace the valid ones."""
    return list(check_datasets(History([
        *operations, *map(build_change, VERSIONS), build_read(4, 90, is_final=True),
        *([] if DatasetCommits in map(type, operations) else [build_commits()]),
        *(Creation(slot=slot, start_time=15, end_time=16) for slot in ("orders", "search")),
        build_read(1, 16, slot="orders"), build_stream([2, 3, 4], slot="orders"),
        Transfer(id=1, source=0, target=1, amount=1, commit_time=45)])))


def test_correct_history_passes():
    assert not find_violations(build_read(1, 40), build_read(3, 40, is_on_primary=True),
                               build_stream([2, 3]), build_stream([3]),
                               build_change(5, outcome=ERROR))


@pytest.mark.parametrize("guarantee, description, operations", [
    ("no lost commit", "final state", [build_change(5)]),
    ("no phantom commit", "None", [build_commits((5, NAME, 5))]),
    ("no phantom commit", "error", [build_commits((5, NAME, 5)), build_change(5, outcome=ERROR)]),
    ("no lost update", "repeat", [build_commits((5, NAME, 4)), build_change(5, version=4)]),
    ("no repeated value", "sequence_value", [build_change(5, outcome=ERROR, sequence_value=4)]),
    ("no repeated value", "xid", [build_change(5, outcome=ERROR, xid=4)]),
    ("no dirty read", "uncommitted", [build_read(2, 20.5)]),
    ("no dirty read", "uncommitted", [build_read(4, 60, version=5)]),
    ("no stale read", "precedes", [build_read(1, 23, is_on_primary=True)]),
    ("no stale read", "precedes", [build_read(2, 21.2), build_read(1, 21.5, is_on_primary=True)]),
    ("equal data", "not version 4", [build_read(3, 90, is_final=True)]),
    ("equal data", "one list", [build_commits(), build_commits((5, NAME, 5))]),
    (NAME, "differs", [build_read(2, 35, version=3)]),
    (NAME, "differs", [build_read(2, 35, digests=TABLE_DIGESTS[2][:2] + TABLE_DIGESTS[1][2:])]),
    ("no phantom delivery", "final state", [build_stream([], (50, 500, 5, ""))]),
    ("P1", "differs", [build_stream([], (50, 200, 2, CHANGE_DIGESTS[3]))]),
    ("P1", "also has LSN", [build_stream([], (50, 201, 2, CHANGE_DIGESTS[2]))]),
    ("P1", "after version 2", [build_stream([2, 4]), build_stream([3])]),
    ("P1", "after version 2", [build_stream([2, 2])]),
    ("P1", "after version None", [build_stream([2], requested_lsn=200)]),
    ("P1", "expected 2 to 3", [build_stream([3])]),
    ("P1", "expected 2 to 4", [build_stream([2], deliveries=[(50, 450, [], [[1]])])]),
    ("P1", "expected 1 to 2", [build_stream([2]), build_read(0, 16, slot="search")]),
    ("P1", "expected 2 to 2", [build_stream([1, 2]), build_read(1, 16, slot="search")]),
])
def test_violation_is_detected(guarantee, description, operations):
    violations = find_violations(*operations)
    assert any(violation.guarantee == guarantee and description in violation.description
               for violation in violations), violations


def test_digests_cover_values_columns_and_the_order_of_changes():
    def upsert(key, value):
        return lambda table: table.upsert_row(key, value=value)

    def alter(**types):
        return lambda table: table.alter_columns({"id": "int", **types})

    def delete(table):
        table.delete_row(1)

    def truncate(table):
        table.truncate_rows()

    initial_model, digests = Model(), []
    initial_model.create_table("items", id="int", value="text")
    initial_model.tables["items"].upsert_row(1)
    for actions in [
            [], [upsert(1, "a")], [upsert(2, "a")], [upsert(1, "a" * 99)], [upsert(1, "a" * 100)],
            [alter(value="int"), upsert(1, "a")], [alter(label="text"), upsert(1, "a")],
            [delete, upsert(1, "b")], [upsert(1, "b"), delete],
            [upsert(2, "c"), truncate, upsert(3, "c")], [upsert(3, "c"), truncate, upsert(2, "c")]]:
        model = copy.deepcopy(initial_model)
        change_digest = model.apply_steps(
            Step("", lambda model: action(model.tables["items"])) for action in actions)
        digests += [change_digest, model.tables["items"].format_digest()]
    assert len(set(digests)) == len(digests)


def build_member_list(time, *states, name="node5", **fields):
    """`states` are those of the ids from 5."""
    return MemberList(**{"next_id": 6, **fields}, start_time=time, end_time=time,
                      members=[(index, name, state) for index, state in enumerate(states, 5)])


build_primary_list = functools.partial(build_member_list, 9, is_on_primary=True)


@pytest.mark.parametrize("description, lists", [
    (None, [build_member_list(1, "voter"), build_primary_list("joining")]),
    (None, [build_member_list(1, "leaving"), build_member_list(2, "learner")]),
    ("committed change", [build_member_list(1, "voter"), build_primary_list("learner")]),
    ("committed change", [build_member_list(1, "joining"), build_primary_list(next_id=5)]),
    ("unfinished", [build_member_list(1, "joining", "leaving")]),
    ("unfinished", [build_member_list(1, "joining", is_final=True)]),
    ("reuses", [build_member_list(1, "voter"), build_member_list(2, "voter", name="node6")]),
    ("different members", [build_member_list(1, "voter", is_final=True),
                           build_member_list(2, is_final=True)]),
])
def test_member_lists_are_checked(description, lists):
    violations = list(check_member_lists(History(lists)))
    assert [description in violation.description
            for violation in violations] == [True] * bool(description)


def check_access_paths(connection):
    for _, query in (query for dataset in DATASETS.values() for query in dataset.QUERIES):
        plan = str(connection.execute("EXPLAIN " + query).fetchall())
        assert ("Index Cond" in plan) == query.endswith(FULL_RANGE), plan


def test_workload_spills_and_reads_indexes_with_default_settings(node, walshift_binary):
    with node.connect() as connection:
        connection.execute(clients.SCHEMA + "; SET search_path = datasets")
        connection.execute("CREATE INDEX ON bulk_rows (bucket)")
        for step in [large_transactions.plan_upsert(range(large_transactions.LARGE_ROW_COUNT), 1),
                     *schema_changes.plan_change(2, 1), *schema_changes.plan_change(5, 1)]:
            connection.execute(step.statement)
        check_access_paths(connection)
        connection.execute("ANALYZE")
        check_access_paths(connection)
    assert "lean_begin" in run_command(walshift_binary, "wal", "dump", node.directory).stdout
