"""The faults. Each is a context manager that takes a Trial and its target nodes.

Entering injects the fault, and leaving heals it.
"""

import contextlib
import errno
import functools
import itertools
import os
import shutil
import signal
import threading
import time

import psycopg

from harness.checker import Violation
from harness.gateway import get_client_address
from harness.program import print_progress
from harness.system import pause_process, wait_until
from tests.fault import membership, network
from tests.fault.history import ZoneConfinement
from tests.fault.table_clients import compute_digests, format_padding_update
from tests.fault.testbed import MIB, ZONES, kill_nodes, wait_for_roles

# In the order of wait_for_roles.
ROLES = ["primary", "standby", "upstream", "cascading"]
ALL_TARGETS = [*ROLES, "two", "all"]
# Enough for nodes that have just started to hold an election, if they wrongly allow one.
ELECTION_SECONDS = 3


@contextlib.contextmanager
def kill_processes(trial, targets):
    kill_nodes(targets)
    yield
    for node in targets:
        node.start()


@contextlib.contextmanager
def stop_processes(trial, targets):
    for node in targets:
        node.process.terminate()
    for node in targets:
        if status := node.wait_for_exit(trial.recovery_timeout):
            raise Violation(f"{node.name} exited with status {status} on SIGTERM")
    with kill_processes(trial, targets):
        yield


@contextlib.contextmanager
def pause_processes(trial, targets):
    for node in targets:
        pause_process(node.process.pid)
    yield
    for node in targets:
        node.process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def switch_primary(trial, targets):
    if not targets[0].fetch_value("SELECT pg_promote()"):
        raise Violation(f"pg_promote() returned false on {targets[0].name}")
    yield


def find_links(trial, targets, is_outgoing=True, is_incoming=True):
    """Returns the (source, target) pairs between `targets` and the other nodes."""
    return [(source, target) for source, target in itertools.permutations(trial.nodes, 2)
            if (source in targets) != (target in targets)
            and (is_outgoing if source in targets else is_incoming)]


def partition_nodes(trial, targets, **directions):
    return network.drop_packets(find_links(trial, targets, **directions))


def cut_link(trial, targets):
    return network.drop_packets(itertools.permutations(targets))


def isolate_machine(trial, targets):
    return network.drop_node_packets(targets[0])


def degrade_network(trial, targets, **ranges):
    links = [link for link in itertools.permutations(trial.nodes, 2) if set(link) & set(targets)]
    return network.degrade_links(links, trial.random.random(), **{
        name: trial.random.uniform(*bounds) for name, bounds in ranges.items()})


@contextlib.contextmanager
def run_in_thread(function, is_finished):
    """Runs `function` beside the block, then sets the event `is_finished` and waits for it."""
    thread = threading.Thread(target=function)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


@contextlib.contextmanager
def starve_processes(trial, targets):
    """Stops the targets for 0.4 s of each 0.5 s, which is too short for an election."""
    is_finished = threading.Event()

    def repeat_pauses():
        while not is_finished.wait(0.1):
            with pause_processes(trial, targets):
                time.sleep(0.4)

    with run_in_thread(repeat_pauses, is_finished):
        yield


@contextlib.contextmanager
def set_process_fault(trial, targets, name, values):
    for node in targets:
        setattr(node.faults, name, trial.random.choice(values))
    yield
    for node in targets:
        setattr(node.faults, name, 0)


@contextlib.contextmanager
def fail_syncs(trial, targets):
    with set_process_fault(trial, targets, "sync_errno", [errno.EIO]):
        targets[0].wait_for_exit()
    with kill_processes(trial, targets):
        yield


@contextlib.contextmanager
def hang_syncs(trial, targets):
    """Lasts until a commit, a slot creation and a delivery that began after it have succeeded."""
    with set_process_fault(trial, targets, "sync_delay_ms", [10**9]):
        start_time = time.monotonic() + 1
        trial.wait_until(lambda: all(trial.workload.has_progressed(kind, start_time)
                                     for kind in ("commit", "creation", "delivery")),
                         f"progress without the disk of {targets[0].name}")
        yield


@contextlib.contextmanager
def allocate_space(node, free_size=0):
    """Leaves `free_size` bytes of the node's disk. With 0, also takes what the node frees."""
    path, is_finished = node.disk / "filler", threading.Event()

    def extend_file():
        size = shutil.disk_usage(node.disk).free - free_size
        with contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), path.stat().st_size, max(size, 4096))

    def keep_disk_full():
        while not free_size and not is_finished.wait(0.005):
            extend_file()

    with path.open("wb") as file:
        extend_file()
        with run_in_thread(keep_disk_full, is_finished):
            yield
    path.unlink()


@contextlib.contextmanager
def fill_disks(trial, targets):
    with contextlib.ExitStack() as stack:
        start_time = time.monotonic()
        for node in targets:
            stack.enter_context(allocate_space(node))
        if len(targets) == len(trial.nodes):
            trial.wait_until(lambda: trial.workload.has_progressed("disk full", start_time),
                             "a write to fail with 53100")
        yield


@contextlib.contextmanager
def abandon_slot(trial, targets):
    """Writes WAL until the target's disk is so full that an unread slot is invalidated."""
    def write_and_get_reason():
        session.execute(format_padding_update())
        session.execute(format_padding_update())
        return session.fetch_value("SELECT invalidation_reason FROM pg_replication_slots "
                                   "WHERE slot_name = 'abandoned'")

    with trial.workload.connect_to_primary() as session, allocate_space(targets[0], 160 * MIB):
        session.execute("SELECT pg_create_logical_replication_slot('abandoned', 'pgoutput')")
        if (reason := wait_until(write_and_get_reason, "an invalidation", 120)) != "wal_removed":
            raise Violation(f"expected invalidation_reason wal_removed, found {reason}")
        session.execute("SELECT pg_drop_replication_slot('abandoned')")
        yield


@contextlib.contextmanager
def wipe_directory(trial, targets):
    with kill_processes(trial, targets):
        shutil.rmtree(targets[0].directory)
        yield


def wait_for_commit(trial, absent_nodes):
    start_time = time.monotonic()
    trial.wait_until(lambda: trial.workload.has_progressed("commit", start_time),
                     f"a commit without {absent_nodes}", trial.recovery_timeout)


@contextlib.contextmanager
def destroy_zone(trial, targets):
    """Isolates the targets, which clients still reach, and then loses their machines and disks.

    The other nodes must commit both before and after that.
    """
    with partition_nodes(trial, targets):
        wait_for_commit(trial, targets)
        kill_nodes(targets)
    with kill_processes(trial, targets):
        for node in targets:
            node.remove_boot_state()
            shutil.rmtree(node.directory)
        wait_for_commit(trial, targets)
        yield


@contextlib.contextmanager
def confine_to_zone(trial, targets, inject):
    """Lets only the zone of `targets` store WAL. The checker then allows no commit."""
    with inject(trial, [node for node in trial.nodes if node not in targets]):
        start_time = time.monotonic()
        yield
        trial.workload.history.append(ZoneConfinement(zone=targets[0].zone, start_time=start_time,
                                                      end_time=time.monotonic()))


@contextlib.contextmanager
def kill_after_demotion(trial, targets):
    """Kills the primary once an absent node is demoted. The survivors are in two zones."""
    [primary] = targets
    absent_node = trial.random.choice([
        node for node in trial.nodes if node is not primary
        and len({other.zone for other in trial.nodes if other not in (node, primary)}) == 2])
    with choose_outage(trial, [absent_node]):
        trial.wait_until(lambda: any(member["state"] == "demoted" for member
                                     in primary.get_status().get("members", [])), "the demotion")
        with kill_processes(trial, targets):
            wait_for_commit(trial, [primary, absent_node])
            yield


def cut_clients(trial, targets):
    return network.drop_replies(targets[0], get_client_address(targets[0]).split(":")[1])


def copy_directory(trial, node):
    """Copies the directory during a short pause, in which the node can keep its role."""
    with pause_processes(trial, [node]):
        return shutil.copytree(node.directory, node.disk.with_suffix(".copy"))


@contextlib.contextmanager
def roll_back_directory(trial, targets):
    copy = copy_directory(trial, targets[0])
    yield
    with wipe_directory(trial, targets):
        shutil.move(copy, targets[0].directory)


@contextlib.contextmanager
def roll_back_quorum(trial, targets):
    """Of the only two nodes with the last commits, the target forgets them and the other is absent.

    The three nodes that remain are an election quorum.
    """
    [node] = targets
    primary, *standbys = wait_for_roles(trial.nodes)
    absent_node = trial.random.choice(standbys) if node is primary else primary
    lagging_nodes = [standby for standby in standbys if standby not in (node, absent_node)]
    copy = copy_directory(trial, node)
    with contextlib.ExitStack() as stack:
        with choose_outage(trial, lagging_nodes):
            start_time = time.monotonic()
            # The primary commits until it notices that it has no election quorum.
            trial.wait_until(lambda: trial.workload.has_progressed("commit", start_time)
                             or primary.get_status()["role"] != "primary", "a commit")
            stack.enter_context(choose_outage(trial, [absent_node]))
            with wipe_directory(trial, targets):
                shutil.move(copy, node.directory)
                if trial.random.random() < 0.5:
                    node.remove_boot_state()
        time.sleep(ELECTION_SECONDS)
        yield


@contextlib.contextmanager
def remove_files(trial, targets, patterns):
    """Removes or truncates one file or directory."""
    [node] = targets
    with kill_processes(trial, targets):
        path = trial.random.choice(trial.random.choice(
            [paths for pattern in patterns if (paths := sorted(node.directory.glob(pattern)))]))
        if path.is_dir():
            shutil.rmtree(path)
        elif trial.random.random() < 0.5:
            path.unlink()
        else:
            os.truncate(path, trial.random.randint(0, len(path.read_bytes().rstrip(b"\0"))))
        print_progress(f"{'Truncated' if path.exists() else 'Removed'} {path}")
        # A missing segment is a gap for as long as an earlier one exists.
        node.record_damage(
            [path, *(segment for segment in path.parent.glob("*.wal") if segment < path)])
        yield


@contextlib.contextmanager
def fail_checkpoint(trial, targets):
    """Kills the target after a checkpoint in which one call has failed with ENOSPC."""
    def take_checkpoint():
        with contextlib.suppress(psycopg.errors.DiskFull):
            node.execute("CHECKPOINT")
            return node.faults.failure_count

    [node] = targets
    errno_name, path_substring = trial.random.choice([
        ("sync_errno", "store/MANIFEST"), ("sync_errno", "store/0"), ("written_errno", "store/"),
        ("written_errno", "/control")])
    with node.faults.fail_calls(errno_name, errno.ENOSPC, path_substring, max_failure_count=1):
        trial.wait_until(take_checkpoint, "a checkpoint after the failed call")
    with kill_processes(trial, targets):
        yield


@contextlib.contextmanager
def fail_wal_writes(trial, targets):
    """The target's WAL writes store their bytes and fail. It is killed in the next term."""
    [node] = targets
    term = node.get_status()["term"]
    primary, *standbys = wait_for_roles(trial.nodes)
    other = trial.random.choice([standby for standby in standbys if standby is not node])
    with node.faults.fail_calls("written_errno", errno.ENOSPC, ".wal"):
        with partition_nodes(trial, targets):
            if node is not primary:
                other.execute("SELECT pg_promote()")
            trial.wait_until(lambda: other.get_status()["term"] > term, "the next term")
            node.faults.write_errno = errno.ENOSPC
        trial.wait_until(lambda: node.get_status()["term"] > term, f"{node.name} to learn the term")
        yield
        kill_nodes(targets)
    node.start()


@contextlib.contextmanager
def flip_bits(trial, targets, patterns):
    [node] = targets
    with kill_processes(trial, targets):
        paths = sorted(path for pattern in patterns for path in node.directory.glob(pattern)
                       if path.stat().st_size)
        for path in trial.random.choices(paths, k=trial.random.randint(1, 3)):
            contents = bytearray(path.read_bytes())
            used_size = len(contents.rstrip(b"\0")) or len(contents)
            contents[trial.random.randrange(used_size)] ^= 1 << trial.random.randrange(8)
            path.write_bytes(contents)
            node.record_damage([path])
        yield


@contextlib.contextmanager
def invert_extent(trial, targets):
    """Damages more of a table file than its parity restores, so its keys must come from peers."""
    [node] = targets
    node.execute("CHECKPOINT")
    with kill_processes(trial, targets):
        paths = sorted(node.directory.glob("store/*.sst"))
        [path] = trial.random.choices(paths, [path.stat().st_size for path in paths])
        contents = bytearray(path.read_bytes())
        extent = slice(offset := trial.random.randrange(len(contents) * 3 // 4),
                       offset + len(contents) // 8)
        contents[extent] = contents[extent].translate(bytes(reversed(range(256))))
        path.write_bytes(contents)
        node.record_damage([path])
        yield


@contextlib.contextmanager
def scan_after_fault(trial, targets, inject):
    """Undetected corruption would accumulate until no node has an intact copy.

    The scan can need a reseed, and so an election in which the target cannot vote. It therefore
    follows the whole fault, including any outage of another node.
    """
    [node] = targets
    with inject(trial, targets):
        yield
    trial.wait_until(lambda: trial.workload.try_on_node(node.index, compute_digests),
                     f"a scan of all tables on {node.name}", 120)


@contextlib.contextmanager
def scan_during_outage(trial, targets, inject):
    """Lets the target find its corruption while another node is absent. The scan may fail."""
    def scan_tables(session):
        session.execute(f"SET statement_timeout = {ELECTION_SECONDS * 1000}")
        compute_digests(session)

    [node] = targets
    with overlap_outage(trial, targets, inject):
        with contextlib.suppress(TimeoutError):
            trial.wait_until(lambda: trial.workload.try_on_node(node.index, scan_tables),
                             "a scan", ELECTION_SECONDS)
        yield


def choose_outage(trial, targets):
    inject = trial.random.choice([kill_processes, pause_processes, partition_nodes])
    if inject is kill_processes and set(targets) & set(trial.long_lived_nodes):
        inject = pause_processes
    return inject(trial, targets)


def inject_second_fault(trial, candidates, max_delay):
    time.sleep(trial.random.uniform(0, max_delay))
    return choose_outage(trial, [trial.random.choice(candidates)])


@contextlib.contextmanager
def overlap_outage(trial, targets, inject):
    """Injects a fault on the target, which then recovers during an outage of another node."""
    with contextlib.ExitStack() as stack:
        with inject(trial, targets):
            stack.enter_context(inject_second_fault(
                trial, [node for node in trial.nodes if node not in targets], 0.4))
        time.sleep(trial.random.uniform(0, ELECTION_SECONDS))
        yield


@contextlib.contextmanager
def interrupt_election(trial, targets):
    survivors = [node for node in trial.nodes if node not in targets]
    with kill_processes(trial, targets), inject_second_fault(
            trial, survivors, trial.random.choice([0.02, 0.4])):
        yield


def cancel_request(connection):
    with contextlib.closing(connection), contextlib.suppress(psycopg.OperationalError):
        connection.cancel()


@contextlib.contextmanager
def interrupt_switchover(trial, targets):
    primary = wait_for_roles(trial.nodes)[0]
    connection = psycopg.connect(targets[0].dsn)
    # A cold standby delays its promotion for up to 30 s, which would compete with a later one.
    trial.recovery_callbacks.append(functools.partial(cancel_request, connection))
    connection.pgconn.send_query(b"SELECT pg_promote()")
    with inject_second_fault(trial, [primary, *targets], 0.02):
        yield


@contextlib.contextmanager
def interrupt_reseed(trial, targets):
    with wipe_directory(trial, targets):
        pass
    # Slow syncs make the reseed last until the second fault.
    with set_process_fault(trial, targets, "sync_delay_ms", [20]):
        trial.wait_until(lambda: any(name.endswith(".sst") for _, _, names in os.walk(
            targets[0].directory) for name in names)
            or targets[0].get_status()["role"] == "standby", "the reseed to begin")
        with inject_second_fault(trial, trial.nodes + targets, 0.1):
            yield


@contextlib.contextmanager
def rejoin_node(trial, targets):
    inject_fault = functools.partial(inject_second_fault, trial)
    membership.remove_member(trial, targets[0], inject_fault)
    yield
    membership.add_member(trial, targets[0], inject_fault)


@contextlib.contextmanager
def add_fifth_node(trial, targets):
    inject_fault = functools.partial(inject_second_fault, trial)
    with targets[0].create_spare_node() as node:
        trial.nodes.append(node)
        membership.add_member(trial, node, inject_fault)
        yield
        membership.remove_member(trial, node, inject_fault)
        trial.nodes.remove(node)


bind = functools.partial
# Each kind of fault with its possible targets.
FAULTS = {
    "none": (lambda trial, targets: contextlib.nullcontext(), []),  # A measurement's baseline.
    "kill": (kill_processes, ALL_TARGETS),
    "pause": (pause_processes, ALL_TARGETS),
    "stop": (stop_processes, ["primary", "upstream", "all"]),
    "switchover": (switch_primary, ROLES[1:]),
    "interrupted_election": (interrupt_election, ["primary"]),
    "interrupted_switchover": (interrupt_switchover, ROLES[1:]),
    "interrupted_reseed": (interrupt_reseed, ROLES),
    "rejoin": (rejoin_node, ROLES),
    "fifth_node": (add_fifth_node, ["all"]),
    "partition": (partition_nodes, [*ROLES, "two"]),
    "outgoing_partition": (bind(partition_nodes, is_incoming=False), [*ROLES, "two"]),
    "incoming_partition": (bind(partition_nodes, is_outgoing=False), ROLES),
    "cut_link": (cut_link, ["two"]),
    "silence": (isolate_machine, ROLES),
    "loss": (bind(degrade_network, loss_rate=(0.02, 0.3)), ALL_TARGETS),
    "delay": (bind(degrade_network, max_delay=(0.02, 0.8)), ALL_TARGETS),
    "duplication": (bind(degrade_network, duplication_rate=(0.1, 1), max_delay=(0, 0.01)),
                    ["primary", "all"]),
    "mtu_black_hole": (bind(degrade_network, max_packet_size=(1000, 1000)), []),
    "long_round_trip": (bind(degrade_network, max_delay=(0.2, 0.2)), []),
    "starvation": (starve_processes, []),
    "clock_jump": (bind(set_process_fault, name="clock_offset_seconds",
                        values=[-10**8, -3600, -5, 5, 3600, 10**8]), ["primary", "two", "all"]),
    "slow_disk": (bind(set_process_fault, name="sync_delay_ms", values=[50, 300, 5000]),
                  ALL_TARGETS),
    "hung_disk": (hang_syncs, []),
    "failed_sync": (fail_syncs, ROLES),
    "full_disk": (fill_disks, ALL_TARGETS),
    "abandoned_slot": (abandon_slot, ["primary", "cascading"]),
    "wipe": (wipe_directory, ROLES),
    "zone_loss": (destroy_zone, []),
    "only_zone_runs": (bind(confine_to_zone, inject=pause_processes), []),
    "only_zone_syncs": (bind(confine_to_zone, inject=bind(
        set_process_fault, name="sync_delay_ms", values=[10**9])), []),
    "kill_after_demotion": (kill_after_demotion, []),
    "cut_clients": (cut_clients, []),
    "rollback": (roll_back_directory, ROLES),
    "flip_wal": (bind(flip_bits, patterns=["wal/*.wal"]), ROLES),
    "flip_store": (bind(flip_bits, patterns=["store/*.sst", "store/MANIFEST-*"]), ROLES),
    "flip_extent": (invert_extent, []),
    "flip_metadata": (bind(flip_bits, patterns=["control", "vote", "local_slots", "wal/terms",
                                                "store/CURRENT"]), ROLES),
    "rollback_quorum": (roll_back_quorum, ROLES),
    "missing_file": (bind(remove_files, patterns=[
        "control", "vote", "wal", "wal/terms", "wal/synced", "wal/*.wal", "store", "store/CURRENT",
        "store/MANIFEST-*", "store/*.sst"]), ROLES),
    "full_disk_checkpoint": (fail_checkpoint, ["primary", "upstream"]),
    "full_disk_wal": (fail_wal_writes, ["primary", "upstream"]),
}
OVERLAPPED_KINDS = ["flip_wal", "missing_file", "full_disk_checkpoint", "full_disk_wal"]
FAULTS |= {f"{kind}_and_outage": (bind(overlap_outage, inject=FAULTS[kind][0]), ROLES[:2])
           for kind in OVERLAPPED_KINDS}
FAULTS["flip_store_and_outage"] = (bind(scan_during_outage, inject=FAULTS["flip_store"][0]), [])
FAULTS |= {kind: (bind(scan_after_fault, inject=inject), targets)
           for kind, (inject, targets) in FAULTS.items() if kind.startswith("flip_")}
FAULT_NAMES = [f"{kind}:{target}" for kind, (_, targets) in FAULTS.items() for target in targets]
# Not drawn at random, so that each seed keeps its sequence of faults.
IMPAIRING_KINDS = ["mtu_black_hole", "long_round_trip", "starvation"]
EXPLICIT_FAULT_NAMES = [f"{kind}:{role}" for role in ROLES
                        for kind in ("hung_disk", "flip_store_and_outage", "flip_extent",
                                     *IMPAIRING_KINDS)]
ZONE_FAULT_NAMES = [f"{kind}:zone_{zone}" for zone in sorted(set(ZONES))
                    for kind in ("kill", "pause", "partition", "outgoing_partition",
                                 "incoming_partition", "loss", "delay", "zone_loss",
                                 "only_zone_runs", "only_zone_syncs")]
ZONE_FAULT_NAMES += ["kill_after_demotion:primary", *(
    f"{kind}:{role}" for role in ROLES[:2]
    for kind in (*IMPAIRING_KINDS, "hung_disk", "cut_clients"))]
DISK_REPLACING_KINDS = {"interrupted_reseed", "wipe", "rollback", "flip_wal", "flip_store",
                        "flip_metadata", "rejoin", "rollback_quorum", "missing_file", "zone_loss",
                        "flip_wal_and_outage", "flip_store_and_outage", "missing_file_and_outage",
                        "flip_extent"}
RESTARTING_KINDS = {"kill", "stop", "interrupted_election", "failed_sync", "kill_after_demotion",
                    *DISK_REPLACING_KINDS,
                    *(kind for kind in FAULTS if kind.startswith("full_disk_"))}
DISK_FILLING_KINDS = {"full_disk", "abandoned_slot"}
