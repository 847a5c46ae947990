"""The fixed set of faults that CI runs. Time limits are left to the long runs."""

import re
import shutil
import subprocess
import sys

import pytest

from harness.cluster import REPOSITORY
from tests.fault.faults import IMPAIRING_KINDS
from tests.releases import get_release_binary

FAULT_GROUPS = {
    "processes": "kill:primary pause:primary kill:two kill:all interrupted_election:primary "
                 "interrupted_switchover:cascading clock_jump:all",
    "network": "partition:primary partition:two outgoing_partition:primary silence:upstream "
               "loss:standby delay:primary duplication:all",
    "disks": "slow_disk:primary failed_sync:primary full_disk:all abandoned_slot:cascading",
    "directories": "wipe:primary interrupted_reseed:cascading rollback:primary flip_wal:upstream "
                   "flip_store:standby",
    "overlaps": "rollback_quorum:standby full_disk_wal:primary missing_file_and_outage:standby "
                "full_disk_checkpoint_and_outage:primary flip_wal_and_outage:primary",
    "membership": "rejoin:primary fifth_node:all wipe:standby",
}


def run_scenario(binary, *arguments, **options):
    subprocess.run([sys.executable, "-m", "tests.fault", *arguments, f"--binary={binary}",
                    "--sessions=0", "--recovery-timeout=120"], cwd=REPOSITORY, check=True,
                   **options)


@pytest.mark.parametrize("group", FAULT_GROUPS)
def test_history_survives_faults(walshift_binary, group):
    run_scenario(walshift_binary, "random",
                 *(f"--fault={name}" for name in FAULT_GROUPS[group].split()), "--max-seconds=3")


def test_ddl_large_transactions_and_foreign_keys_survive_faults(walshift_binary):
    names = "kill:primary switchover:standby kill:all wipe:standby rejoin:primary hung_disk:primary"
    run_scenario(walshift_binary, "random", "--extended", "--max-seconds=3",
                 *(f"--fault={name}" for name in names.split()))


def test_reservations_backfills_and_shards_survive_faults(walshift_binary):
    names = "kill:primary switchover:standby kill:all"
    run_scenario(walshift_binary, "random", "--inventory", "--max-seconds=3",
                 *(f"--fault={name}" for name in names.split()))


def test_short_soak_reuses_its_cluster_and_fails_only_for_lack_of_samples(walshift_binary):
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_scenario(walshift_binary, "soak", "--seconds=0", "--round-seconds=0", "--max-seconds=1",
                     stderr=subprocess.PIPE, text=True)
    # This check comes last, so all others have passed.
    lines = failure.value.stderr.partition("usage is not shown to be flat:\n")[2].splitlines()
    assert lines and all("not checked" in line for line in lines), failure.value.stderr
    shutil.rmtree(re.search(r"Keeping (\S+) for diagnosis", failure.value.stderr)[1])


def test_drills_keep_slots_and_connections(walshift_binary):
    run_scenario(walshift_binary, "drills", "--count=4")


def test_each_zone_can_be_isolated_and_destroyed(walshift_binary):
    run_scenario(walshift_binary, "zone-loss", "--count=1", "--warmup=1", "--max-write-gap=0")


def test_one_zone_commits_nothing_and_a_second_fault_is_survived(walshift_binary):
    names = "only_zone_syncs:zone_a only_zone_runs:zone_a kill_after_demotion:primary"
    run_scenario(walshift_binary, "random", "--zones", "--max-seconds=3",
                 *(f"--fault={name}" for name in names.split()))


@pytest.mark.parametrize("kind", IMPAIRING_KINDS)
def test_impaired_primary_is_replaced_once(walshift_binary, kind):
    run_scenario(walshift_binary, "impaired-primary", f"--kind={kind}", "--warmup=1",
                 "--no-time-limits")


def test_gateway_and_standby_route_around_a_cut_from_the_primary(walshift_binary):
    run_scenario(walshift_binary, "partial-partitions", "--warmup=1", "--no-time-limits")


def test_stuck_consumers_block_nothing(walshift_binary):
    run_scenario(walshift_binary, "stuck-consumers")


def test_maintenance_keeps_the_guarantees(walshift_binary):
    run_scenario(walshift_binary, "maintenance", "--count=1", "--warmup=1", "--max-write-gap=0")


def test_upgrade_keeps_the_guarantees(walshift_binary):
    run_scenario(walshift_binary, "upgrade", f"--old-binary={get_release_binary()}", "--warmup=1",
                 "--extended")
