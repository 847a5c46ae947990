"""The peak-day benchmark, and the checks of baskets and checkouts."""

import contextlib
import re
import sys
from types import SimpleNamespace

import numpy as np
import pytest

from bench.drill.load import FAILED, PoolOptions, convert_attempts, start_load
from bench.drill.recording import Recording, check_recording
from bench.peak_day.checkouts import check_checkouts
from bench.peak_day.consumers import create_stream, end_stream, start_consumer, wait_for_consumer
from bench.peak_day.schedule import PHASE_LENGTHS
from bench.peak_day.summary import COMMIT_PHASES, split_commits
from harness.checker import Violation
from harness.checker.arrays import has_script
from harness.checker.deliveries import convert_transactions, read_transactions
from harness.checker.streams import check_deliveries
from harness.checker.tables import check_final_tables
from harness.cluster import REPOSITORY
from harness.experiment import Experiment
from harness.program import MISSED_TARGET_STATUS
from harness.system import run_command, wait_until
from harness.workload import CHECKOUT, ORDER, SQL_DIRECTORY, run_psql, set_reservable

PARCEL_COUNT = 2000


def test_all_phases_are_checked_and_reported(walshift_binary, tmp_path):
    result = run_command(
        sys.executable, "-m", "bench.peak_day", "--binary", walshift_binary, "run", "--rate=300",
        f"--parcels={PARCEL_COUNT}", "--sessions=8", "--idle-sessions=4", "--logins=2",
        "--consumers=3", "--phase-seconds=1", "--warmup=0", f"--plot-directory={tmp_path}",
        cwd=REPOSITORY, check=False)
    # A slow machine may miss a target.
    expected_status = MISSED_TARGET_STATUS if "TARGET MISSED" in result.stderr else 0
    assert result.returncode == expected_status, result.stderr
    assert "3 consumers agree" in result.stdout and "No violation" in result.stdout
    [header] = re.findall(r"^\| Clients .*limit(.*)", result.stdout, re.M)
    assert re.findall(r"[a-z]+", header) == list(PHASE_LENGTHS)
    for label in "slowest 1%: quorum", "transaction/CPU/Cpu", "consumers' p99 lag", "idle cores":
        assert label in result.stdout
    plot = (tmp_path / "peak-day.svg").read_text()
    assert all(f">{name}<" in plot for name in PHASE_LENGTHS)


def test_slowest_commits_are_split_by_their_own_phases():
    seconds = {f"{phase}/{bound}": 0.0 for phase in COMMIT_PHASES for bound in ("0.002", "+Inf")}
    seconds |= {"quorum/0.002": 0.98, "quorum/+Inf": 0.98, "apply/+Inf": 2}
    figures = split_commits({"0.002": 980, "+Inf": 1000}, seconds)
    assert {label: value for label, value in figures.items() if value} == pytest.approx(
        {"fastest 90%: quorum": 1, "slowest 1%: apply": 100})


@pytest.fixture(scope="module", params=[True, False], ids=["reserved", "locked"])
def recording(request, start_shared_cluster, tmp_path_factory):
    """Baskets beside checkouts, with a stream of both."""
    cluster, directory = start_shared_cluster(1), tmp_path_factory.mktemp("baskets")
    [node] = cluster.nodes
    Experiment(cluster, PARCEL_COUNT).load_tables()
    run_psql(node, "-f", SQL_DIRECTORY / "checkout_schema.sql")
    set_reservable(node, request.param)
    stream = create_stream(node, "baskets", directory)
    with contextlib.ExitStack() as stack:
        loads = [stack.enter_context(start_load(
            cluster.binary, node, PoolOptions(PARCEL_COUNT, 4, rate, workload=workload),
            tmp_path_factory.mktemp(workload))) for workload, rate in [("basket", 2000),
                                                                       ("checkout", 100)]]
        wait_until(lambda: node.fetch_value(
            "SELECT (SELECT count(*) >= 20 FROM checkouts) AND EXISTS "
            "(SELECT FROM order_lines GROUP BY order_id HAVING count(DISTINCT sku) = 2)"))
        attempts = np.concatenate([load.finish_attempts() for load in loads])
    end_stream(node, stream, "end")
    with start_consumer(cluster, node, "baskets", "--marker=end",
                        f"--output-file={stream.paths[0]}") as process:
        wait_for_consumer(process)
    requests = convert_attempts(attempts)
    return SimpleNamespace(
        cluster=cluster, node=node, attempts=attempts, stream=stream, requests=requests,
        tables=check_final_tables([node], directory / "tables", requests, PARCEL_COUNT))


def test_accepts_correct_run(recording):
    check_recording(Recording(recording.attempts, [recording.stream]), recording.cluster, 0)
    check_checkouts(recording.node, recording.attempts)


def test_rejects_basket_without_a_change_or_with_an_altered_value(recording):
    transactions = list(read_transactions(recording.stream))
    index, original = next((index, transaction) for index, transaction in enumerate(transactions)
                           if len({row[0] for table, _, row in transaction.changes
                                   if table == "inventory"}) == 2)
    changes = original.changes
    variants = [changes[:number] + changes[number + 1:] for number in range(4)] + [
        (*changes[:number], (table, operation, (*row[:column], str(int(value) + 1),
                                                *row[column + 1:])), *changes[number + 1:])
        for number, (table, operation, row) in enumerate(changes)
        for column, value in enumerate(row) if value.isdigit()]
    for variant in variants:
        transactions[index] = original._replace(changes=variant)
        with pytest.raises(Violation):
            check_deliveries([(recording.stream, [convert_transactions(transactions)])],
                             recording.requests, recording.tables)


@pytest.mark.parametrize("script, field, value, message", [
    (ORDER, "third_key", 0, "a stored order was not sent"),
    (CHECKOUT, "outcome", FAILED, "was not committed"),
    (CHECKOUT, "order_id", 1, "is None, expected"),
    (CHECKOUT, "increment", 6, r"is \(.*, expected"),
])
def test_rejects_wrong_response(recording, script, field, value, message, monkeypatch, tmp_path):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    attempts = recording.attempts.copy()
    attempts[field][has_script(attempts, script).argmax()] = value
    with pytest.raises(Violation, match=message):
        check_checkouts(recording.node, attempts)
        check_recording(Recording(attempts), recording.cluster, 0)
