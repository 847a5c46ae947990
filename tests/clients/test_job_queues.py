"""Unmodified job queues install themselves and run each job once, through a switchover."""

import subprocess

import pytest

from harness.gateway import start_gateway
from harness.system import wait_until
from tests.clients.programs import DIRECTORY, get_address, make_url

JOB_COUNT = 20
OPEN_JOB_QUERIES = {
    "graphile-worker": "SELECT count(*) FROM graphile_worker.jobs",
    "pg-boss": "SELECT count(*) FROM pgboss.job WHERE name = 'ship' AND state < 'completed'",
}


@pytest.mark.parametrize("queue", OPEN_JOB_QUERIES)
def test_queue_runs_jobs_through_a_switchover(shared_cluster, queue):
    with start_gateway(shared_cluster) as gateway, subprocess.Popen(
            ["node", DIRECTORY / "run_job_queue.js", queue, make_url(get_address(gateway))],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        for added_count in (JOB_COUNT, 2 * JOB_COUNT):
            if added_count > JOB_COUNT:
                shared_cluster.switch_primary(shared_cluster.get_standbys()[0])
            print(JOB_COUNT, file=process.stdin, flush=True)
            assert process.stdout.readline() == f"{sum(range(added_count + 1))}\n"
            wait_until(lambda: gateway.fetch_value(OPEN_JOB_QUERIES[queue]) == 0)
    assert process.returncode == 0
