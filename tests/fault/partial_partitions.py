"""A gateway or a standby that is cut only from the primary, under load."""

import contextlib
import itertools
import time

from harness.checker import Violation
from harness.gateway import Gateway, get_client_address
from harness.program import print_progress
from tests.fault import network
from tests.fault.availability import report_misses
from tests.fault.history import Stream
from tests.fault.testbed import wait_for_roles
from tests.fault.trial import GATEWAY_PORT, run_trial

MAX_DELAY = 3
WRITE_SECONDS = 3


def wait_for_problems(trial, node, expected_codes):
    trial.wait_until(
        lambda: [problem["code"] for problem in node.get_status()["problems"]] == expected_codes,
        f"the problems {expected_codes} on {node.name}", trial.recovery_timeout)


def increment_counter(session):
    return session.execute("UPDATE counter SET value = value + 1 RETURNING value").fetchone()[0]


def measure_max_duration(function):
    """Calls `function` until WRITE_SECONDS after its first return."""
    times = [time.monotonic()]
    while len(times) < 2 or times[-1] < times[1] + WRITE_SECONDS:
        function()
        times.append(time.monotonic())
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def cut_gateway(trial, binary):
    """Returns the longest duration of a statement. The primary's replies to clients are lost."""
    def start_session():
        gateway.start()
        stack.callback(gateway.process.kill)
        trial.wait_until(gateway.is_healthy, "the gateway")
        return stack.enter_context(gateway.connect())

    def run_update():
        values.append(increment_counter(session))

    primary = wait_for_roles(trial.nodes)[0]
    gateway = Gateway(binary, primary, GATEWAY_PORT + 2, list(map(get_client_address, trial.nodes)))
    values = []
    with contextlib.ExitStack() as stack:
        session = start_session()
        run_update()
        with network.drop_replies(primary, get_client_address(primary).split(":")[1]):
            max_duration = measure_max_duration(run_update)
            wait_for_problems(trial, primary, ["gateway_cut_off"])
            gateway.kill()
            session = start_session()  # This process has never reached the primary.
            run_update()
        wait_for_problems(trial, primary, [])
        run_update()
    if values != list(range(values[0], values[0] + len(values))):
        raise Violation(f"an update was lost or repeated: values={values}")
    return max_duration


def cut_standby(trial, primary, standby):
    """Returns the longest time until a commit was visible on `standby`, and the end of the cut."""
    def wait_for_update():
        value = increment_counter(writer)
        trial.wait_until(lambda: reader.execute("SELECT value FROM counter").fetchone()[0] == value,
                         f"value={value} on {standby.name}", trial.recovery_timeout)

    with primary.connect() as writer, standby.connect() as reader:
        with network.drop_packets(itertools.permutations([primary, standby])):
            max_duration = measure_max_duration(wait_for_update)
            wait_for_problems(trial, standby, ["primary_unreachable"])
            end_time = time.monotonic()
    wait_for_problems(trial, standby, [])
    return max_duration, end_time


def run_partial_partitions(options):
    """Cuts a standby, the upstream of another one, and then a gateway from the primary."""
    def check_deliveries(history, order_commits):
        for node, end_time in end_times.items():
            if not any(end_time - WRITE_SECONDS < delivery.time < end_time
                       for stream in history.select(Stream) if stream.node == node.index
                       for delivery in stream.deliveries):
                raise Violation(f"no consumer on {node.name} had a delivery during its cut")

    delays, end_times = {}, {}
    with run_trial(options, options.seed, consumer_count=4,
                   check_results=check_deliveries) as trial:
        primary, standby, upstream, _ = wait_for_roles(trial.nodes)
        primary.execute("CREATE TABLE counter (id int PRIMARY KEY, value int); "
                        "INSERT INTO counter VALUES (1, 0)")
        time.sleep(options.warmup)
        for name, node in ("standby", standby), ("upstream", upstream):
            delays[name], end_times[node] = cut_standby(trial, primary, node)
            trial.wait_for_clients(trial.recovery_timeout)
        delays["gateway"] = cut_gateway(trial, options.binary)
        trial.wait_for_clients(trial.recovery_timeout)
    for name, delay in delays.items():
        print_progress(f"{name} cut from the primary: max delay {delay:.2f} s")
    report_misses([name for name in delays if options.time_limits and delays[name] > MAX_DELAY])
