"""Open bugs of a standby whose disk is smaller than the primary's."""

import contextlib

from harness.system import wait_until
from tests.integration.slot_support import hold_injection_point
from tests.integration.test_exhausted_resources import (list_problems, start_with_small_standby,
                                                        write_wal)
from tests.known_issues.support import check_result, mark_open_bug


@mark_open_bug("backlog-fills-standby-disk", is_race=True)
def test_current_standby_waits_for_a_slow_checkpoint(start_cluster):
    primary, standby = start_with_small_standby(start_cluster)
    with hold_injection_point(standby, "checkpoint_before_save"):
        write_wal(primary, 120)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: list_problems(standby), "a full disk", 2)
        is_full = "disk_full" in list_problems(standby)
    check_result(is_full, False, known_failure=True)
