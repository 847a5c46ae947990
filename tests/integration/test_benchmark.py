"""Every measurement runs, passes its checks and is reported, at a size too small to be timed."""

import re
import sys

import pytest

from bench.criteria import CRITERIA, POSTGRES, WALSHIFT, evaluate_criteria
from harness.cluster import REPOSITORY, start_walshift
from harness.program import MISSED_TARGET_STATUS
from harness.system import run_command


@pytest.fixture
def run_benchmark(walshift_binary, tmp_path):
    def run_module(module, *arguments):
        result = run_command(
            sys.executable, "-m", module, "--binary", walshift_binary, "--output-directory",
            tmp_path, "--parcels=2000", "--sessions=4", "--seconds=1", "--rate=500", *arguments,
            cwd=REPOSITORY, check=False)
        expected_status = MISSED_TARGET_STATUS if "MISSED" in result.stdout else 0
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result.stdout

    return run_module


def test_missed_target_fails_the_run(run_benchmark):
    output = run_benchmark("bench", "--no-postgres", "--targets=T1", "--rate=10000000")
    assert re.search("share of rate .* MISSED", output)


@pytest.mark.parametrize("target", [f"T{number}" for number in (*range(1, 10), 15)])
def test_judges_each_criterion(run_benchmark, target):
    verdicts = run_benchmark("bench", "--no-postgres", "--targets", target, "--equal-rate=500",
                             "--consumers=2", "--max-sessions=20").partition("This machine")[2]
    for criterion in CRITERIA:
        if criterion.measurement.split()[0] == target:
            assert re.search(f"\n {re.escape(criterion.label)} .*(met|MISSED|not measured)\n",
                             verdicts)


def test_compares_rich_with_lean_mode(run_benchmark):
    output = run_benchmark("bench", "--targets=COST", "--no-postgres")
    assert float(re.search("Rich over lean: .*bytes/transaction: (.*)", output)[1]) > 1


def test_leaves_running_cluster_without_tables_or_slots(run_benchmark, walshift_binary):
    with start_walshift(walshift_binary) as cluster:
        run_benchmark("bench", "--targets=T5", "--repeats=2", "--walshift-dsn",
                      *(node.dsn for node in cluster.nodes))
        assert not cluster.get_primary().execute("SELECT 1 FROM pg_replication_slots")
        assert not cluster.get_primary().execute("SELECT 1 FROM pg_class WHERE relname = 'orders'")


def test_scale_run_checks_totals_after_a_crash(walshift_binary, tmp_path):
    pid_path = tmp_path / "pid"
    with start_walshift(walshift_binary) as cluster:
        primary = cluster.get_primary()
        nodes = [primary, *(node for node in cluster.nodes if node is not primary)]
        pid_path.write_text(str(primary.pid))
        output = run_command(
            sys.executable, "-m", "bench.scale", *(f"--dsn={node.dsn}" for node in nodes),
            "--parcels=5000", "--sessions=4", "--seconds=1", "--warmup=0", "--rate=500",
            "--measure", "uniform-latency", "peak", "recovery", "--pid-file", pid_path,
            f"--start-command={cluster.binary} cluster up --data-directory {cluster.directory}",
            cwd=REPOSITORY).stdout
        primary.wait_for_exit()
    assert "checked the totals" in output


@pytest.mark.parametrize("scenario", ["switches", "rich"])
def test_endurance_run_records_latency_and_resources(run_benchmark, tmp_path, scenario):
    output = run_benchmark("bench.endurance", scenario, "--seconds=4", "--cycles=2")
    assert "node4: memory" in output and "checked acknowledged commits" in output
    assert "p99.9" in (tmp_path / f"endurance-{scenario}.svg").read_text()


def test_measures_orders_beside_an_outbox_and_a_report(run_benchmark):
    output = run_benchmark("bench.side_loads", "--repeats=1", "--job-rate=100")
    assert output.count("checked acknowledged commits") == 2
    assert re.search("\n share of job rate .*(met|MISSED)", output) and "mean report" in output


@pytest.mark.parametrize("rates, verdict", [
    ([400, 500], "met"), ([399, 900], "MISSED in 1"), ([100, 200], "MISSED")])
def test_target_is_met_only_if_every_repetition_meets_it(rates, verdict):
    _, line = evaluate_criteria({(WALSHIFT, "T2 peak mix", "commits/s"): rates,
                                 (POSTGRES, "T2 peak mix", "commits/s"): [100, 100]})
    assert line.endswith(f"(>=4) {verdict}")
