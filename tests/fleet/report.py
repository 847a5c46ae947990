"""The distribution of each figure over the clusters."""

import collections
import json

from harness.checker import Violation
from harness.workload import compute_percentile

RESULT_FILE_NAME = "result.json"
PERCENTILES = {"min": 1e-9, "median": 50, "p90": 90, "p99": 99, "max": 100}


def print_report(directory):
    """Merges the results anywhere under `directory`. Raises Violation if a cluster failed."""
    figures, failures = collections.defaultdict(list), []
    paths = sorted(directory.rglob(RESULT_FILE_NAME))
    for path in paths:
        for name, value in json.loads(path.read_text()).items():
            if name == "failure":
                failures.append(f"{path.parent.name}: {value}")
            else:
                figures[name] += value if isinstance(value, list) else [value]
    print(f"{'':42}{'count':>6}" + "".join(f"{name:>10}" for name in [*PERCENTILES, "sum"]))
    for name, values in sorted(figures.items()):
        row = [compute_percentile(values, percent) for percent in PERCENTILES.values()]
        print(f"{name:42}{len(values):6}" + "".join(
            f"{value:10.0f}" if value >= 100 else f"{value:10.3g}"
            for value in [*row, sum(values)]))
    print(f"{len(paths) - len(failures)} of {len(paths)} clusters passed.", flush=True)
    if failures or not paths:
        raise Violation("\n".join(failures) or f"no {RESULT_FILE_NAME} under {directory}")
