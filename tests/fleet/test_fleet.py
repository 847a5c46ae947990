"""A short run of the fleet test on two local clusters."""

import sys

from harness.cluster import REPOSITORY
from harness.system import run_command


def test_drill_passes_in_each_cluster(walshift_binary, tmp_path, base_port):
    directory_option = f"--data-directory={tmp_path / 'fleet'}"

    def run_fleet_command(command, *arguments):
        return run_command(sys.executable, "-m", "tests.fleet", command, directory_option,
                           "--binary", walshift_binary, "--output-directory", tmp_path / command,
                           *arguments, cwd=REPOSITORY).stdout

    try:
        run_command(walshift_binary, "cluster", "up", directory_option, "--clusters=2",
                    "--base-port", base_port)
        assert "resident MiB" in run_fleet_command("idle", "--seconds=1")
        run_fleet_command("load")
        assert "2 of 2 clusters passed" in run_fleet_command(
            "drill", "--seconds=1", "--warmup=0", "--sessions=2", "--rate=50", "--creations=12",
            "--slowdown=5")
    finally:
        run_command(walshift_binary, "cluster", "down", directory_option)
