"""The programs that compare Walshift's answers and speed with PostgreSQL's, at small sizes."""

import re
import sys

import pytest

from harness.cluster import REPOSITORY
from harness.program import MISSED_TARGET_STATUS
from harness.system import run_command


@pytest.mark.parametrize("arguments, labels", [
    ("bench.standard --scale=1 --table-size=2000 --sessions=2 --seconds=1 "
     "--workloads tpcb-like oltp_read_write", ["tpcb-like", "oltp_read_write"]),
    ("bench.schemas --scale=1 --sessions=4 --seconds=1 --warmup-seconds=0 --consumers=1 "
     "--workloads ledger-pipelined warehouse",
     ["ledger-pipelined: primary CPU", "warehouse: primary CPU"]),
    ("bench.interfaces --parcels=30000 --statements=100 --rows=100 --groups queries copy",
     ["join on a key", "COPY in 100 rows, binary"])])
def test_program_reports_ratios(walshift_binary, postgres_binary_directory, arguments, labels):
    output = run_command(sys.executable, "-m", *arguments.split(), "--repeats=1", "--binary",
                         walshift_binary, "--postgres-binary-directory", postgres_binary_directory,
                         cwd=REPOSITORY).stdout
    for label in labels:
        assert re.search(rf"^{label},.*( +[\d.,]+){{3}}$", output, re.MULTILINE)


def test_orm_statements_return_the_same_rows(walshift_binary, postgres_binary_directory):
    result = run_command(sys.executable, "-m", "bench.orm_statements", "--orders=20000",
                         "--repeats=1", "--binary", walshift_binary, "--postgres-binary-directory",
                         postgres_binary_directory, cwd=REPOSITORY, check=False)
    assert result.returncode in (0, MISSED_TARGET_STATUS), result.stderr
    assert "Geometric mean of 124 ratios" in result.stdout
