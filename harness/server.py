"""What Walshift and PostgreSQL have in common: SQL access to a node, and a cluster of nodes."""

import abc
from collections.abc import Sequence
from typing import Any, TypeVar

import psycopg

from harness.system import (list_process_trees, read_anonymous_memory_kib, read_cpu_seconds,
                            wait_until)

Row = tuple[Any, ...]
Connection = psycopg.Connection[Row]
ClusterType = TypeVar("ClusterType", bound="BaseCluster")


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


class Server:
    """A node that speaks PostgreSQL's protocol at the libpq connection string `dsn`."""

    def __init__(self, name: str, dsn: str) -> None:
        self.name = name
        self.dsn = dsn

    def __repr__(self) -> str:
        return self.name

    def connect(self, autocommit: bool = True, **options: Any) -> Connection:
        options.setdefault("connect_timeout", 60)
        return psycopg.connect(self.dsn, autocommit=autocommit, **options)

    def execute(self, statement: str, parameters: Sequence[object] | None = None) -> list[Row]:
        """Runs `statement` in a new session and returns its rows, if any."""
        with self.connect() as connection:
            cursor = connection.execute(statement, parameters)
            return cursor.fetchall() if cursor.description is not None else []

    def fetch_value(self, statement: str, parameters: Sequence[object] | None = None) -> Any:
        [(value,)] = self.execute(statement, parameters)
        return value


class BaseCluster(abc.ABC):
    """A primary and its standbys. As a context manager, starts and stops them."""

    nodes: Sequence[Server]

    def __enter__(self: ClusterType) -> ClusterType:
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    @abc.abstractmethod
    def start(self) -> None:
        """Starts the nodes that are down and waits until they are ready."""

    @abc.abstractmethod
    def stop(self) -> None:
        """Stops all nodes and keeps their data."""

    @abc.abstractmethod
    def get_primary(self) -> Server:
        """Returns the node that accepts writes."""

    @abc.abstractmethod
    def get_pids(self) -> list[int]:
        """Returns the main process of each running node."""

    def measure_node_cpu_seconds(self) -> list[float]:
        """Returns the CPU time of each running node, including its processes that have exited."""
        return [sum(map(read_cpu_seconds, list_process_trees([pid]))) for pid in self.get_pids()]

    def measure_cpu_seconds(self) -> float:
        return sum(self.measure_node_cpu_seconds())

    def measure_memory_kib(self) -> int:
        return sum(map(read_anonymous_memory_kib, list_process_trees(self.get_pids())))

    def get_wal_lsn(self) -> int:
        return parse_lsn(self.get_primary().fetch_value("SELECT pg_current_wal_lsn()"))

    def wait_for_replay(self, nodes: Sequence[Server] | None = None, timeout: float = 60) -> None:
        """Waits until `nodes` (default: all) show every commit acknowledged so far."""
        lsn = self.get_wal_lsn()
        for node in set(self.nodes if nodes is None else nodes) - {self.get_primary()}:
            with node.connect() as connection:
                def has_replayed() -> bool:
                    [(text,)] = connection.execute("SELECT pg_last_wal_replay_lsn()")
                    return parse_lsn(text) >= lsn

                wait_until(has_replayed, f"{node.name} to replay {format_lsn(lsn)}", timeout)


class AttachedCluster(BaseCluster):
    """Nodes that the user runs, on any machines. The first is the primary."""

    def __init__(self, dsns: Sequence[str]) -> None:
        self.nodes = [Server(f"node{index + 1}", dsn) for index, dsn in enumerate(dsns)]

    def start(self) -> None:
        """Does nothing."""

    def stop(self) -> None:
        """Does nothing."""

    def get_primary(self) -> Server:
        return self.nodes[0]

    def get_pids(self) -> list[int]:
        return []
