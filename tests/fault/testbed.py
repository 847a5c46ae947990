"""Four nodes on one machine, each with its own network namespace, wall clock and file system."""

import contextlib
import ctypes
import mmap
import re
import subprocess

from harness.checker import Violation
from harness.cluster import Cluster, Node as LocalNode
from harness.server import Server, parse_lsn
from harness.system import run_command, wait_until
from tests.fault.network import create_namespace
from tests.http_client import HttpClient

ADDRESSES = [f"192.0.2.{number}" for number in range(1, 6)]  # The last one is a spare.
ZONES = ["a", "a", "b", "c", "b"]  # Of each address, in a cluster that has zones.
MIB = 1 << 20
# The open segment, and the one before it in which the redo LSN may lie.
MAX_IDLE_WAL_SIZE = 34 * MIB


class ProcessFaults(ctypes.Structure):
    """Shared with preload.cc."""

    _fields_ = [*((name, ctypes.c_int64) for name in (
        "clock_offset_seconds", "sync_delay_ms", "write_delay_ms", "read_delay_ms", "sync_errno",
        "write_errno", "written_errno", "failure_count", "max_failure_count", "thread_errno",
        "table_write_delay_ms")),
        ("path_substring", ctypes.c_char * 64), ("monotonic_offset_seconds", ctypes.c_int64),
        ("physical_page_count", ctypes.c_int64), ("wal_read_delay_ms", ctypes.c_int64)]

    @classmethod
    def create_file(cls, path):
        """Returns the faults of the processes whose WALSHIFT_FAULT_FILE is `path`."""
        path.write_bytes(bytes(cls()))
        with path.open("r+b") as file:
            return cls.from_buffer(mmap.mmap(file.fileno(), 0))

    @contextlib.contextmanager
    def fail_calls(self, errno_name, code, path_substring, max_failure_count=0):
        self.path_substring = path_substring.encode()
        self.failure_count, self.max_failure_count = 0, max_failure_count
        setattr(self, errno_name, code)
        try:
            yield
        finally:
            self.sync_errno = self.write_errno = self.written_errno = self.max_failure_count = 0
            self.path_substring = b""


class Node(Server):
    """Runs the `local_node` of a Cluster in its own namespace and on its own disk."""

    def __init__(self, index, local_node, zone):
        self.index = index
        self.zone = zone
        self.address = ADDRESSES[index]
        super().__init__(local_node.name, local_node.dsn)
        self.disk = local_node.directory.with_suffix(".disk")
        self.directory = self.disk / "data"
        self.process = None
        self.may_be_corrupt = False
        self._damaged_paths = set()
        self.may_be_removed = False
        self.peer_address = f"{self.address}:{local_node.port + 6}"
        self._local_node = local_node
        self._configuration_path = self.disk.with_suffix(".toml")
        self._fault_path = self.disk.with_suffix(".faults")
        self.faults = ProcessFaults.create_file(self._fault_path)
        self._http = HttpClient(local_node.http_address, self.disk.parent, timeout=2)
        text = self._configuration_path.read_text()
        self._configuration_path.write_text(
            re.sub(r"(?m)^data_directory = .*", f"data_directory = '{self.directory}'", text))

    def configure_members(self, members):
        """Replaces the list in the node's file with (id, name, peer_address) rows."""
        text = re.sub(r"(?m)^\[\[members]]\n(?:\w.*\n)+", "", self._configuration_path.read_text())
        self._configuration_path.write_text(text + "".join(
            "[[members]]\nid = {}\nname = '{}'\npeer_address = '{}'\n".format(*member)
            for member in members))

    @contextlib.contextmanager
    def create_spare_node(self):
        """Yields a stopped fifth node of this node's cluster, which is not yet a member."""
        local_node, address = self._local_node, ADDRESSES[-1]
        directory = local_node.directory.with_name("node5")
        directory.with_suffix(".toml").write_text(self._configuration_path.read_text().replace(
            self.name, directory.name).replace(self.address, address))
        node = Node(len(ADDRESSES) - 1, LocalNode(local_node.cluster, {
            "name": directory.name, "directory": directory, "pid": None,
            "dsn": self.dsn.replace(self.address, address),
            "listen_address": f"{address}:{local_node.port}",
            "http_address": local_node.http_address.replace(self.address, address)}),
            self.zone and ZONES[-1])
        with create_namespace(node.name, address):
            try:
                yield node
            finally:
                kill_nodes([node])

    def start(self):
        binary = self._local_node.cluster.binary
        with self._local_node.log_path.open("a") as log:
            self.process = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{self.name}", "env",
                 f"LD_PRELOAD={binary.with_name('libfault_preload.so')}",
                 f"WALSHIFT_FAULT_FILE={self._fault_path}",
                 binary, "serve", "--config", self._configuration_path], stdout=log, stderr=log)

    def wait_for_exit(self, timeout=60):
        """Returns the status of an exit that the caller has caused."""
        status = self.process.wait(timeout)
        self.process = None
        return status

    def check_process(self):
        """Raises Violation after an unexpected exit. Restarts a node that found corruption."""
        if self.process and self.process.poll() is not None:
            if self.may_be_removed and self.process.returncode == 0:
                return
            log_tail = self.read_log()[-1500:]
            if not (self.may_be_corrupt and "corrupt" in log_tail.lower()):
                raise Violation(f"{self.name} exited with {self.process.returncode}:\n{log_tail}")
            self.start()

    def record_damage(self, paths):
        self.may_be_corrupt = True
        # The other files are read whole at each start.
        self._damaged_paths.update(path for path in paths if path.suffix in (".wal", ".sst"))

    def update_damage(self):
        """For a node that has recovered: it can find corruption only while a damaged file exists.

        The paths are kept, because a rollback of the directory can restore a file.
        """
        self.may_be_corrupt = any(path.exists() for path in self._damaged_paths)

    def read_log(self):
        return self._local_node.read_log()

    def remove_boot_state(self):
        self._local_node.remove_boot_state()

    def get_status(self):
        return self._http.fetch_status()

    def has_removed_old_wal(self):
        self.execute("CHECKPOINT")
        status = self.get_status()
        file_size = sum(path.stat().st_size for path in self.directory.glob("wal/*.wal"))
        retained_size = parse_lsn(status["flush_lsn"]) - parse_lsn(status["oldest_lsn"])
        return max(file_size, retained_size) <= MAX_IDLE_WAL_SIZE


def kill_nodes(nodes):
    running_nodes = [node for node in nodes if node.process]
    for node in running_nodes:
        node.process.kill()
    for node in running_nodes:
        node.wait_for_exit()


def wait_for_roles(nodes):
    """Waits until all nodes vote. Returns them as primary, standby, upstream and cascading.

    While no standby streams from another, the three standbys are in the order of `nodes`.
    """
    statuses = {}

    def sort_nodes():
        for node in nodes:
            node.check_process()
            statuses[node] = node.get_status()
        roles = sorted(status["role"] for status in statuses.values())
        if roles != ["primary"] + ["standby"] * 3:
            return None
        primary = next(node for node in nodes if statuses[node]["role"] == "primary")
        if any(member["state"] in ("demoting", "demoted", "joining")
               for member in statuses[primary].get("members", [])):
            return None
        upstreams = [node_status["upstream"] for node_status in statuses.values()]
        return sorted(nodes, key=lambda node: (
            node is not primary, statuses[node]["upstream"] != primary.name,
            node.name in upstreams))

    try:
        return wait_until(sort_nodes, "a primary and three standbys", 120)
    except TimeoutError as error:
        raise Violation(f"{error}: {statuses}") from None


@contextlib.contextmanager
def mount_file_system(directory, size):
    image = directory.with_suffix(".image")
    run_command("mkfs.ext4", "-q", "-m", 0, "-b", 4096, image, f"{size // MIB}M")
    run_command("mount", "-o", "loop", image, directory)
    try:
        yield
    finally:
        run_command("umount", "--lazy", directory)


@contextlib.contextmanager
def start_nodes(binary, directory, settings=None, disk_size=None, has_zones=False):
    """Yields four running nodes. Without `disk_size`, they share the file system of `directory`."""
    binary.with_name("libfault_preload.so").stat()  # The loader would only warn of its absence.
    cluster = Cluster(binary, directory, base_port=5440)
    (directory / "hosts").write_text("\n".join(
        address + f" zone={zone}" * has_zones for address, zone in zip(ADDRESSES[:-1], ZONES)))
    # Clients use no TLS, because their handshakes would take processor time from the nodes.
    settings = {"ssl_cert_file": "", "ssl_key_file": "", "require_ssl": "off", **(settings or {})}
    cluster.run_command("init", "--hosts", directory / "hosts",
                        *(f"--set={name}={value}" for name, value in settings.items()))
    nodes = [Node(index, LocalNode(cluster, status), status.get("zone") or "")
             for index, status in enumerate(cluster.get_status().values())]
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(create_namespace(node.name, node.address))
            node.disk.mkdir()
            if disk_size:
                stack.enter_context(mount_file_system(node.disk, disk_size))
        stack.callback(kill_nodes, nodes)
        for node in nodes:
            node.start()
        # With the third or fourth node as the primary, no standby would cascade.
        if wait_for_roles(nodes)[0] is not nodes[0]:
            nodes[0].execute("SELECT pg_promote()")
        yield nodes
