"""The checker accepts a run on stock PostgreSQL, and rejects each corruption of that run."""

import copy
import dataclasses
import re
from types import SimpleNamespace

import pytest

from bench.checker import Violation
from bench.checker.history import UNACKNOWLEDGED, History
from bench.checker.streams import check_streams, check_transactions, read_transactions
from bench.checker.tables import check_tables
from bench.consumer import PLUGINS
from bench.experiment import Experiment
from bench.postgres import start_postgres
from bench.system import CommandError
from bench.workload import HOLD, RELEASE

FIRST_TABLES = ["orders", "parcels", "delivery_holds"]


@pytest.fixture(scope="module")
def recording(postgres_binary_directory):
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
        yield SimpleNamespace(history=experiment.build_history(), tables=experiment.fetch_tables(),
                              streams={each.stream.plugin: each.stream for each in consumers})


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


def assert_rejected(recording, stream, transactions, message=None):
    with pytest.raises(Violation, match=message):
        check_transactions([(stream, transactions)], recording.history, recording.tables)


def check_files(recording, stream, directory, *contents):
    paths = [directory / str(index) for index in range(len(contents))]
    for path, content in zip(paths, contents):
        path.write_bytes(content)
    check_streams([dataclasses.replace(stream, paths=paths)], recording.history, recording.tables)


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
    check_tables(recording.tables, recording.history)
    assert check_streams(recording.streams.values(), recording.history, recording.tables) > 800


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
            check_transactions([*references, (stream, swapped)], recording.history,
                               recording.tables)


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


@pytest.mark.parametrize("table", [*FIRST_TABLES, "order_lines", "inventory"])
def test_rejects_lost_or_altered_row(recording, table):
    tables = copy.deepcopy(recording.tables)
    key = min(tables[table].keys() - recording.history.get_keys(RELEASE))
    row = tables[table].pop(key)
    with pytest.raises(Violation):
        check_tables(tables, recording.history)
    for column_index in range(1, min(len(row), 4)):
        tables[table][key] = alter_value(row, column_index)
        with pytest.raises(Violation):
            check_tables(tables, recording.history)


@pytest.mark.parametrize("holds, releases, expected_bounds, is_delete_certain", [
    ([(1, 2)], [(3, 4)], (0, 0), True),
    ([(1, 4)], [(2, 3)], (0, 1), False),
    ([(3, 4), (5, 6)], [(1, 2)], (2, 2), False),
    ([(1, 2)], [(3, 5), (4, 6)], (0, 0), False),
    ([(1, 2), (5, UNACKNOWLEDGED)], [(3, 4)], (0, 1), True),
])
def test_infers_outcome_of_holds_and_releases(holds, releases, expected_bounds, is_delete_certain):
    requests = [((script, 7, 1, 0), interval)
                for script, intervals in ((HOLD, holds), (RELEASE, releases))
                for interval in intervals]
    history = History(requests)
    assert history.get_counter_bounds(HOLD, 7, (10, 11)) == expected_bounds
    assert history.has_certain_effect(requests[-1]) == is_delete_certain


def test_serialization_failures_are_reported_and_count_as_aborted(postgres_binary_directory):
    settings = {"fsync": "off", "default_transaction_isolation": "repeatable read"}
    with (start_postgres(postgres_binary_directory, settings=settings) as cluster,
          Experiment(cluster, parcel_count=2) as experiment):
        with pytest.raises(CommandError, match="failed transactions: [1-9]"):
            experiment.start_traffic(8, 3).wait_for_exit()
        experiment.check_results()
