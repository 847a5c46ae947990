"""The checker accepts a run on stock PostgreSQL, and rejects each corruption of that run."""

import dataclasses
import re
from types import SimpleNamespace

import numpy as np
import pytest

from harness.checker import Violation
from harness.checker.deliveries import DELIVERY, convert_transactions, read_transactions
from harness.checker.history import REQUEST, UNACKNOWLEDGED, replay_runs
from harness.checker.holds import compute_hold_bounds, find_certain_effects
from harness.checker.streams import check_deliveries, check_order, check_streams
from harness.checker.tables import check_final_tables
from harness.consumer import PLUGINS
from harness.experiment import Experiment
from harness.postgres import start_postgres
from harness.system import CommandError
from harness.workload import HOLD, RELEASE, SCRIPTS

FIRST_TABLES = ["orders", "parcels", "delivery_holds"]


@pytest.fixture(scope="module")
def recording(postgres_binary_directory, tmp_path_factory):
    """Slots that exist for only the middle of the traffic, like short-lived consumers."""
    with (start_postgres(postgres_binary_directory, settings={"fsync": "off"}) as cluster,
          Experiment(cluster, parcel_count=5000) as experiment):
        def run_traffic():
            commit_count = 0
            while commit_count < 500:
                commit_count += len(experiment.start_traffic(8, 1, rate=1000).wait_for_exit())

        run_traffic()
        consumers = [experiment.attach_consumer(cluster.get_primary(), name) for name in PLUGINS]
        run_traffic()
        experiment.detach_consumers(*consumers)
        run_traffic()
        requests = replay_runs(experiment.runs)
        tables = check_final_tables(cluster.nodes, tmp_path_factory.mktemp("recording") / "tables",
                                    requests, experiment.parcel_count)
        yield SimpleNamespace(requests=requests, tables=tables,
                              streams={consumer.stream.plugin: consumer.stream
                                       for consumer in consumers})


@pytest.fixture(params=PLUGINS)
def stream(request, recording):
    return recording.streams[request.param]


@pytest.fixture
def transactions(stream):
    return list(read_transactions(stream))


def find_indexes(transactions, table, count=10):
    """Returns evenly spaced transactions that begin with an insert or update of `table`."""
    indexes = [index for index, transaction in enumerate(transactions)
               if transaction.changes[0][0] == table and transaction.changes[0][1] != "D"]
    assert indexes
    return indexes[::max(1, len(indexes) // count)]


def check_transactions(recording, streams):
    check_deliveries([(stream, [convert_transactions(transactions)])
                      for stream, transactions in streams], recording.requests, recording.tables)


def assert_rejected(recording, stream, transactions, message=None):
    with pytest.raises(Violation, match=message):
        check_transactions(recording, [(stream, transactions)])


def check_files(recording, stream, directory, *contents):
    paths = [directory / str(index) for index in range(len(contents))]
    for path, content in zip(paths, contents):
        path.write_bytes(content)
    check_streams([dataclasses.replace(stream, paths=paths)], recording.requests, recording.tables,
                  relations=[])


def alter_value(row, index):
    value = row[index]
    if value.isdigit():
        altered = str(int(value) + 1)
    elif value.endswith("+00"):
        altered = value[:-1] + "1"
    else:
        altered = value + "0"
    return (*row[:index], altered, *row[index + 1:])


def test_accepts_correct_run(recording):
    assert check_streams(recording.streams.values(), recording.requests, recording.tables, []) > 800


@pytest.mark.parametrize("table", [*FIRST_TABLES, "stream_markers"])
def test_rejects_dropped_transaction(recording, stream, transactions, table):
    for index in find_indexes(transactions, table):
        assert_rejected(recording, stream, transactions[:index] + transactions[index + 1:])


@pytest.mark.parametrize("table", [*FIRST_TABLES, "stream_markers"])
def test_rejects_duplicate_transaction(recording, stream, transactions, table):
    for index in find_indexes(transactions, table):
        assert_rejected(recording, stream, transactions[:index + 1] + transactions[index:])


@pytest.mark.parametrize("table", FIRST_TABLES)
def test_rejects_delayed_transaction(recording, stream, transactions, table):
    transactions.insert(-1, transactions.pop(find_indexes(transactions, table)[0]))
    assert_rejected(recording, stream, transactions)


def test_rejects_swap_of_adjacent_transactions(recording, stream, transactions):
    reference = recording.streams["pgoutput"]
    references = [] if stream is reference else [(reference, list(read_transactions(reference)))]
    for index in range(0, 400, 40):
        swapped = list(transactions)
        swapped[index], swapped[index + 1] = swapped[index + 1], swapped[index]
        with pytest.raises(Violation):
            check_transactions(recording, [*references, (stream, swapped)])


@pytest.mark.parametrize("change_index", range(3))
def test_rejects_partial_transaction(recording, stream, transactions, change_index):
    index = find_indexes(transactions, "orders")[1]
    changes = list(transactions[index].changes)
    del changes[change_index]
    transactions[index] = transactions[index]._replace(changes=tuple(changes))
    assert_rejected(recording, stream, transactions, "not one whole transaction")


@pytest.mark.parametrize("table", FIRST_TABLES)
def test_rejects_any_altered_value(recording, stream, transactions, table):
    for index in find_indexes(transactions, table, count=3):
        original = transactions[index]
        for change_index, (name, operation, row) in enumerate(original.changes):
            for column_index in range(len(row)):
                changes = list(original.changes)
                changes[change_index] = name, operation, alter_value(row, column_index)
                transactions[index] = original._replace(changes=tuple(changes))
                assert_rejected(recording, stream, transactions)
        transactions[index] = original


def test_rejects_timestamp_between_equal_requests():
    requests = np.array([(0, 7, 1, 0, 10, 11), (0, 7, 1, 0, 20, UNACKNOWLEDGED),
                         (0, 8, 1, 0, 14, 16)], REQUEST)
    deliveries, stream = np.zeros(2, DELIVERY), SimpleNamespace(max_wall_offset=0)
    deliveries["key"], deliveries["increment"], deliveries["now"] = 7, 1, [10.5, 30]
    check_order(stream, deliveries, requests)
    for timestamp in 5, 15:
        deliveries["now"][0] = timestamp
        with pytest.raises(Violation, match="outside the transaction's duration"):
            check_order(stream, deliveries, requests)


def test_rejects_transaction_before_slot_start(recording):
    stream = recording.streams["pgoutput"]
    transactions = list(read_transactions(stream))
    assert_rejected(recording, dataclasses.replace(stream, start_lsn=transactions[0].end_lsn),
                    transactions, "not the first after the slot's start")


def test_rejects_truncated_file(recording, stream, tmp_path):
    with pytest.raises(Violation, match="missing"):
        check_files(recording, stream, tmp_path, stream.paths[0].read_bytes()[:-5])


def test_rejects_missing_commit(recording, stream, tmp_path):
    content = re.sub(rb"\nCOMMIT \d+|\nC\0.{24}", b"", stream.paths[0].read_bytes(), 1, re.DOTALL)
    with pytest.raises(Violation, match="unexpected"):
        check_files(recording, stream, tmp_path, content)


def test_accepts_redelivery_after_disconnect(recording, stream, tmp_path):
    content = stream.paths[0].read_bytes()
    for size in 0, 10, 40, len(content) // 2:
        check_files(recording, stream, tmp_path, content[:size], content)


def test_rejects_gap_after_disconnect(recording, tmp_path):
    stream = recording.streams["test_decoding"]
    content = stream.paths[0].read_bytes()
    offset = content.index(b"table public.parcels", len(content) // 2)
    with pytest.raises(Violation):
        check_files(recording, stream, tmp_path, content[:offset],
                    content[content.index(b"BEGIN", offset):])


@pytest.mark.parametrize("holds, releases, expected_bounds, is_delete_certain", [
    ([(1, 2)], [(3, 4)], (0, 0), True),
    ([(1, 4)], [(2, 3)], (0, 1), False),
    ([(3, 4), (5, 6)], [(1, 2)], (2, 2), False),
    ([(1, 2)], [(3, 5), (4, 6)], (0, 0), False),
    ([(1, 2), (5, UNACKNOWLEDGED)], [(3, 4)], (0, 1), True),
])
def test_infers_outcome_of_holds_and_releases(holds, releases, expected_bounds, is_delete_certain):
    requests = np.array([(SCRIPTS.index(script), key, 1, 0, *interval) for key in (6, 8, 7)
                         for script, intervals in ((HOLD, holds), (RELEASE, releases))
                         for interval in intervals], REQUEST)
    minimums, maximums = compute_hold_bounds(requests, (10, 11))
    assert (minimums[7], maximums[7]) == expected_bounds
    assert find_certain_effects(requests)[-1] == is_delete_certain


def test_serialization_failures_are_reported_and_count_as_aborted(postgres_binary_directory):
    settings = {"fsync": "off", "default_transaction_isolation": "repeatable read"}
    with (start_postgres(postgres_binary_directory, settings=settings) as cluster,
          Experiment(cluster, parcel_count=2) as experiment):
        with pytest.raises(CommandError, match="failed transactions: [1-9]"):
            experiment.start_traffic(8, 3).wait_for_exit()
        experiment.check_results()
