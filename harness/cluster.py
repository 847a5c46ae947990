"""A local Walshift cluster, driven through the `walshift cluster` commands."""

import contextlib
import http.client
import json
import os
import re
import signal
import subprocess
import tomllib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness.server import BaseCluster, Server
from harness.system import (CommandError, create_directory, is_process_running, pause_process,
                            reserve_ports, run_command, send_signal, wait_until)

REPOSITORY = Path(__file__).resolve().parent.parent
RELEASE_BINARY = REPOSITORY / "build/release/walshift"
ABORT_PATTERN = re.compile(r"^(?:\S+ critical: |terminate called|SUMMARY: \w+Sanitizer).*", re.M)

NodeStatus = dict[str, Any]


def make_token_headers(token_path: Path | None) -> dict[str, str]:
    """Returns the headers for /status and /metrics. A cluster of version 0.1.0 has no token."""
    if token_path is None or not token_path.exists():
        return {}
    return {"Authorization": f"Bearer {token_path.read_text().strip()}"}


def remove_boot_states(system_identifier: str, node_id: int | None = None) -> None:
    pattern = f"walshift-{os.geteuid()}-{system_identifier}-{node_id or '*'}-*"
    for path in Path("/dev/shm").glob(pattern):
        path.unlink(missing_ok=True)


class Node(Server):
    """One node. `pid` is None unless its process is expected to be running."""

    def __init__(self, cluster: "Cluster", status: NodeStatus) -> None:
        super().__init__(status["name"], status["dsn"])
        self.cluster = cluster
        self.directory = Path(status["directory"])
        self.log_path = self.directory.with_suffix(".log")
        self.http_address: str = status["http_address"]
        self.token_path = self.directory.parent / "monitoring_token"
        self.port = int(status["listen_address"].rpartition(":")[2])
        self.password = (self.directory.parent / "password").read_text().strip()
        self.pid: int | None = status["pid"]
        self.system_identifier: str = status.get("system_identifier", "")

    def get_status(self) -> NodeStatus:
        return self.cluster.get_status()[self.name]

    def fetch_text(self, target: str) -> str:
        """Returns the body of an authorized GET without TLS, which works only on loopback."""
        client = http.client.HTTPConnection(self.http_address, timeout=60)
        with contextlib.closing(client):
            client.request("GET", target, headers=make_token_headers(self.token_path))
            return client.getresponse().read().decode()

    def find_certificate_directory(self) -> Path | None:
        directory = self.directory.parent / "certificates"
        return directory if directory.exists() else None

    def get_wal_level(self) -> str:
        return str(self.fetch_value("SHOW effective_wal_level"))

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def start(self, settings: Mapping[str, object] | None = None) -> None:
        self.cluster.start(self, settings)

    def stop(self) -> None:
        self.cluster.stop(self)

    def restart(self, settings: Mapping[str, object] | None = None) -> None:
        self.stop()
        self.start(settings)

    def kill(self) -> None:
        self.cluster.kill([self])

    def remove_boot_state(self) -> None:
        """Makes the next start of the stopped node like the first one after a reboot."""
        configuration = tomllib.loads(self.directory.with_suffix(".toml").read_text())
        [node_id] = [member["id"]
                     for member in configuration["members"] if member["name"] == self.name]
        remove_boot_states(self.system_identifier, node_id)

    def pause(self) -> None:
        pause_process(self._get_running_pid())

    def resume(self) -> None:
        send_signal(self._get_running_pid(), signal.SIGCONT)

    def wait_for_exit(self) -> None:
        """Waits for an exit that the caller has caused, which then does not count as an abort."""
        if self.pid is not None:
            pid = self.pid
            wait_until(lambda: not is_process_running(pid), f"{self.name} to exit")
            self.pid = None

    def _get_running_pid(self) -> int:
        if self.pid is None:
            raise ProcessLookupError(f"{self.name} is not running")
        return self.pid


class Cluster(BaseCluster):
    """With four or more nodes, the last one cascades from the one before it."""

    nodes: list[Node]

    def __init__(self, binary: Path, directory: Path, base_port: int, node_count: int = 4,
                 settings: Mapping[str, object] | None = None, zones: Sequence[str] = ()) -> None:
        self.binary = binary
        self.directory = directory
        self.base_port = base_port
        self.nodes = []
        self._node_count = node_count
        self._zones = zones
        self._initial_settings = settings or {}
        self._unexpected_exits: list[str] = []

    def __exit__(self, *exception: object) -> None:
        super().__exit__(*exception)
        if self.nodes:
            remove_boot_states(self.nodes[0].system_identifier)

    def run_command(self, command: str, *arguments: object,
                    check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs `walshift cluster COMMAND` on this cluster."""
        return run_command(self.binary, "cluster", command, "--data-directory", self.directory,
                           *arguments, check=check)

    def get_status(self) -> dict[str, NodeStatus]:
        """Returns the entries of `cluster status --json` by node name."""
        status = json.loads(self.run_command("status", "--json").stdout)
        return {node["name"]: node for node in status["clusters"][0]["nodes"]}

    def start(self, node: Node | None = None, settings: Mapping[str, object] | None = None) -> None:
        self._record_exits()
        settings = {**({} if self.nodes else self._initial_settings), **(settings or {})}
        try:
            self.run_command("up", "--base-port", self.base_port, "--nodes", self._node_count,
                             *(["--node", node.name] if node else []),
                             *(["--zones", ",".join(self._zones)]
                               if self._zones and not self.nodes else []),
                             *(f"--set={name}={value}" for name, value in settings.items()))
        finally:
            # A failed start can leave processes that `stop` must end.
            if (self.directory / "cluster1").exists():
                status = self.get_status()
                self.nodes = self.nodes or [Node(self, entry) for entry in status.values()]
                for started_node in [node] if node else self.nodes:
                    started_node.pid = status[started_node.name]["pid"]

    def stop(self, node: Node | None = None) -> None:
        self._record_exits()
        if self.nodes:
            self.run_command("down", *(["--node", node.name] if node else []))
        for stopped_node in [node] if node else self.nodes:
            stopped_node.wait_for_exit()

    def kill(self, nodes: Sequence[Node] | None = None) -> None:
        """Sends SIGKILL to all of `nodes` (default: all) at once and waits for their exit."""
        self._record_exits()
        nodes = self.nodes if nodes is None else nodes
        for node in nodes:
            if node.pid is not None:
                send_signal(node.pid, signal.SIGKILL)
        for node in nodes:
            node.wait_for_exit()

    def switch_primary(self, node: Node) -> None:
        self.run_command("switchover", "--to", node.name)

    def add_node(self, *arguments: object) -> Node:
        self.run_command("add-node", *arguments)
        names = {node.name for node in self.nodes}
        self.nodes += [Node(self, entry) for name, entry in self.get_status().items()
                       if name not in names]
        return self.nodes[-1]

    def remove_node(self, node: Node) -> None:
        self._record_exits()
        self.run_command("remove-node", "--node", node.name)
        self.nodes.remove(node)

    def restart_nodes(self) -> None:
        """Runs a rolling restart with `binary`."""
        self._record_exits()
        self.run_command("restart")
        status = self.get_status()
        for node in self.nodes:
            node.pid = status[node.name]["pid"]

    def get_primary(self) -> Node:
        """Returns the primary, waiting for an election if there is none."""
        return wait_until(lambda: self._find_nodes("primary"), "a primary")[0]

    def make_primary_endpoint(self) -> Server:
        """Returns a server at which libpq connects to whichever node is the primary."""
        parameters = [conninfo_to_dict(node.dsn) for node in self.nodes]
        return Server("the primary", make_conninfo(
            self.nodes[0].dsn, target_session_attrs="primary",
            **{key: ",".join(node_parameters[key] for node_parameters in parameters)
               for key in ("host", "port")}))

    def get_standbys(self) -> list[Node]:
        return self._find_nodes("standby")

    def get_cascading_standby(self) -> Node:
        """Returns a standby that streams from another standby, waiting if there is none."""
        def find_standby() -> Node | None:
            upstreams = {name: entry["upstream"] for name, entry in self.get_status().items()
                         if entry["role"] == "standby"}
            return next((node for node in self.nodes if upstreams.get(node.name) in upstreams),
                        None)

        return wait_until(find_standby, "a cascading standby")

    def get_running_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.pid is not None]

    def get_pids(self) -> list[int]:
        return [node.pid for node in self.nodes if node.pid is not None]

    def wait_for_replay(self, nodes: Sequence[Server] | None = None, timeout: float = 60) -> None:
        super().wait_for_replay(self.get_running_nodes() if nodes is None else nodes, timeout)

    def wait_for_recovery(self) -> None:
        """Waits until every running node answers queries."""
        for node in self.get_running_nodes():
            wait_until(lambda: node.get_status()["role"] in ("primary", "standby"),
                       f"{node.name} to finish recovery")

    def wait_for_wal_level(self, level: str) -> None:
        for node in self.get_running_nodes():
            wait_until(lambda: node.get_wal_level() == level,
                       f"effective_wal_level = {level} on {node.name}")

    def verify_wal(self) -> None:
        """Runs `walshift wal verify` for every node. Raises CommandError."""
        for node in self.nodes:
            run_command(self.binary, "wal", "verify", node.directory)

    def find_aborts(self) -> list[str]:
        """Describes each exit that was not requested, and each fatal log message."""
        self._record_exits()
        return self._unexpected_exits + [f"{node.name}: {line}" for node in self.nodes
                                         for line in ABORT_PATTERN.findall(node.read_log())]

    def _find_nodes(self, role: str) -> list[Node]:
        status = self.get_status()
        return [node for node in self.nodes if status[node.name]["role"] == role]

    def _record_exits(self) -> None:
        for node in self.nodes:
            if node.pid is not None and not is_process_running(node.pid):
                self._unexpected_exits.append(f"{node.name} (pid {node.pid}) exited unexpectedly")
                node.pid = None


class FleetCluster(Cluster):
    """A running cluster on several machines. Only the nodes on `host`, this one, have a pid."""

    def __init__(self, binary: Path, directory: Path, host: str | None = None) -> None:
        port_path = min(directory.glob("cluster*/base_port"),
                        default=directory / "cluster1/base_port")
        super().__init__(binary.resolve(), directory.resolve(), int(port_path.read_text()))
        self._host = host
        self.nodes = [Node(self, entry) for entry in self.get_status().values()]
        if host is not None and not self.get_running_nodes():
            raise CommandError(f"no node of {directory} runs on host {host}")

    def get_status(self) -> dict[str, NodeStatus]:
        status = super().get_status()
        for entry in status.values():
            if entry["listen_address"].rpartition(":")[0] != self._host:
                entry["pid"] = None
        return status


@contextlib.contextmanager
def start_walshift(binary: Path, settings: Mapping[str, object] | None = None,
                   zones: Sequence[str] = ()) -> Iterator[Cluster]:
    """Runs four nodes on free ports in a temporary directory. Raises CommandError on an abort."""
    with create_directory("walshift-") as directory, reserve_ports() as port:
        cluster = Cluster(binary.resolve(), directory, port, settings=settings, zones=zones)
        try:
            with cluster:
                yield cluster
        finally:
            if aborts := cluster.find_aborts():
                raise CommandError("\n".join(aborts))
