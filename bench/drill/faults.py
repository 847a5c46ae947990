"""The faults and their schedule. Each host injects those that concern its own nodes."""

import random
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from harness.clock import read_clock
from harness.cluster import Cluster, Node
from harness.program import print_progress
from harness.system import wait_until

# Every host determines the primary this long before a fault, so that all find the same one.
PREPARATION_SECONDS = 1
MIN_OUTAGE_SECONDS = 3


class Event(NamedTuple):
    """An injected fault. It ends when its command returns, or when its node runs again."""

    fault_name: str
    start_time: float
    end_time: float


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - read_clock()))


def wait_for_failover(primary: Node) -> None:
    time.sleep(MIN_OUTAGE_SECONDS)
    primary.cluster.get_primary()


def switch_primary(primary: Node) -> None:
    cluster = primary.cluster
    cluster.switch_primary(random.choice([node for node in cluster.nodes if node is not primary]))


def kill_primary(primary: Node) -> None:
    primary.kill()
    wait_for_failover(primary)
    primary.start()


def pause_primary(primary: Node) -> None:
    primary.pause()
    try:
        wait_for_failover(primary)
    finally:
        primary.resume()


class Fault(NamedTuple):
    inject: Callable[[Node], None]  # Takes the primary.
    max_latency_ms: int
    allows_errors: bool = False
    needs_gateway: bool = True  # Without one, the fault has no target.
    is_on_all_hosts: bool = False
    interval_count: int = 1
    max_duration_seconds: float = float("inf")


FAULTS = {
    "control": Fault(lambda primary: None, 200, needs_gateway=False),
    "switchover": Fault(switch_primary, 200, needs_gateway=False, max_duration_seconds=5),
    "kill": Fault(kill_primary, 500, allows_errors=True, interval_count=2),
    "pause": Fault(pause_primary, 2000, allows_errors=True, interval_count=2),
    "restart": Fault(lambda primary: primary.cluster.restart_nodes(), 200, is_on_all_hosts=True,
                     interval_count=10),
}


class Schedule(NamedTuple):
    start_time: float
    fault_names: Sequence[str]
    interval_seconds: int

    def get_fault_time(self, index: int) -> float:
        return self.start_time + self.interval_seconds * sum(
            FAULTS[name].interval_count for name in self.fault_names[:index])

    def get_end_time(self) -> float:
        return self.get_fault_time(len(self.fault_names))


def inject_faults(cluster: Cluster, schedule: Schedule) -> Iterator[Event]:
    """Yields the faults at whose time the primary was on this machine."""
    for index, name in enumerate(schedule.fault_names):
        sleep_until(schedule.get_fault_time(index) - PREPARATION_SECONDS)
        wait_until(lambda: len(cluster.get_standbys()) == len(cluster.nodes) - 1, "all standbys")
        primary = cluster.get_primary()
        is_local = primary.pid is not None
        sleep_until(schedule.get_fault_time(index))
        start_time = read_clock()
        if is_local or FAULTS[name].is_on_all_hosts:
            print_progress(f"Drill {index + 1}: {name}, while {primary.name} is the primary")
            FAULTS[name].inject(primary)
        if is_local:
            yield Event(name, start_time, read_clock())
    sleep_until(schedule.get_end_time())
