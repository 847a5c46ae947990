"""A stock PostgreSQL server, or a cluster with Walshift's topology and commit quorum."""

import contextlib
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from harness.server import BaseCluster, Server
from harness.system import reserve_ports, run_command

DEBIAN_BINARY_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
# PostgreSQL refuses to run as root.
UNPRIVILEGED_USER = "nobody"


class PostgresNode(Server):
    def __init__(self, directory: Path, port: int) -> None:
        super().__init__(directory.name, f"host=127.0.0.1 port={port} user=postgres "
                         f"dbname=postgres passfile='{directory.parent}/pgpass'")
        self.directory = directory
        self.port = port

    @property
    def password(self) -> str:
        return (self.directory.parent / "password").read_text().strip()


class PostgresCluster(BaseCluster):
    """The first node is the primary; with four or more, the last one cascades."""

    nodes: list[PostgresNode]

    def __init__(self, binary_directory: Path, directory: Path, base_port: int, node_count: int,
                 settings: Mapping[str, object]) -> None:
        self.binary_directory = binary_directory
        self.directory = directory
        self.nodes = [PostgresNode(directory / f"node{index + 1}", base_port + index)
                      for index in range(node_count)]
        self._upstreams = {node: self.nodes[0] for node in self.nodes[1:]}
        if node_count >= 4:
            self._upstreams[self.nodes[-1]] = self.nodes[-2]
        names = ", ".join(node.name for node, upstream in self._upstreams.items()
                          if upstream is self.nodes[0])
        self._settings: dict[str, object] = {
            "listen_addresses": "127.0.0.1", "unix_socket_directories": "",
            "timezone": "UTC", "wal_level": "logical",
            "synchronous_standby_names": f"ANY 1 ({names})" if names else "",
            **settings}

    def start(self) -> None:
        for node in self.nodes:
            if not node.directory.exists():
                self._create_node(node)
            if not (node.directory / "postmaster.pid").exists():
                self._run_tool("pg_ctl", "start", "--pgdata", node.directory, "--timeout=600",
                               "--log", node.directory.with_suffix(".log"))

    def stop(self) -> None:
        for node in reversed(self.nodes):
            if (node.directory / "postmaster.pid").exists():
                self._run_tool("pg_ctl", "stop", "--pgdata", node.directory, "--mode=immediate")

    def get_primary(self) -> PostgresNode:
        return self.nodes[0]

    def get_pids(self) -> list[int]:
        return [int((node.directory / "postmaster.pid").read_text().split()[0])
                for node in self.nodes]

    def _create_node(self, node: PostgresNode) -> None:
        if upstream := self._upstreams.get(node):
            self._run_tool("pg_basebackup", "--pgdata", node.directory, "--dbname", upstream.dsn,
                           "--checkpoint=fast", "--write-recovery-conf", "--create-slot",
                           "--slot", node.name)
        else:
            password = secrets.token_hex(16)
            for name, text in ("password", password), ("pgpass", f"*:*:*:postgres:{password}"):
                (self.directory / name).touch(0o600)
                (self.directory / name).write_text(text + "\n")
            if os.geteuid() == 0:
                for path in self.directory, *self.directory.iterdir():
                    shutil.chown(path, UNPRIVILEGED_USER)
            self._run_tool("initdb", "--pgdata", node.directory, "--username=postgres",
                           "--auth=scram-sha-256", "--pwfile", self.directory / "password",
                           "--encoding=UTF8", "--locale=C.UTF-8", "--lc-collate=C", "--no-sync")
        settings = {**self._settings, "port": node.port, "cluster_name": node.name}
        with (node.directory / "postgresql.conf").open("a") as configuration:
            configuration.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def _run_tool(self, name: str, *arguments: object) -> None:
        options: dict[str, Any] = {}
        if os.geteuid() == 0:
            options = {"user": UNPRIVILEGED_USER, "group": "nogroup", "extra_groups": []}
        run_command(self.binary_directory / name, *arguments, cwd=self.directory, **options)


@contextlib.contextmanager
def start_postgres(binary_directory: Path = DEBIAN_BINARY_DIRECTORY, node_count: int = 1,
                   settings: Mapping[str, object] | None = None) -> Iterator[PostgresCluster]:
    """Runs PostgreSQL on free ports, in a temporary directory that is deleted afterwards."""
    with (tempfile.TemporaryDirectory(prefix="postgres-") as directory, reserve_ports() as port,
          PostgresCluster(binary_directory.resolve(), Path(directory), port, node_count,
                          settings or {}) as cluster):
        yield cluster
