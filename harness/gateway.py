"""Runs `walshift gateway`."""

import contextlib
import signal
import subprocess
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness.cluster import Cluster
from harness.server import Server
from harness.system import reserve_ports, wait_until


def get_client_address(server: Server) -> str:
    return "{host}:{port}".format(**conninfo_to_dict(server.dsn))


class Gateway(Server):
    """A gateway to the cluster of `node`, on loopback ports `port` and, for HTTP, `port` + 1."""

    def __init__(self, binary: Path, node: Server, port: int,
                 node_addresses: Sequence[str], options: Sequence[str] = (),
                 socket_directory: Path | None = None) -> None:
        passfile = Path(conninfo_to_dict(node.dsn)["passfile"])
        password = passfile.read_text().splitlines()[0].rsplit(":", 1)[1]
        super().__init__("gateway", make_conninfo(
            host=str(socket_directory or "127.0.0.1"), port=port, user="postgres",
            dbname="postgres", password=password))
        self.http_address = f"127.0.0.1:{port + 1}"
        self.log_path = passfile.parent.parent / f"gateway-{port}.log"
        self._command = [binary, "gateway", "--listen-address", f"127.0.0.1:{port}",
                         "--http-address", self.http_address, "--nodes", ",".join(node_addresses),
                         *options]
        if socket_directory:
            self._command += ["--socket-directory", socket_directory]
        authority_path = passfile.parent / "certificates/ca.crt"
        if authority_path.exists():
            self._command += ["--ca-file", authority_path]

    def start(self) -> None:
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(list(map(str, self._command)), stderr=log)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def fetch_text(self, target: str) -> str:
        with urllib.request.urlopen(f"http://{self.http_address}{target}") as response:
            return str(response.read().decode())

    def fetch_metric(self, name: str) -> float:
        samples = dict(line.split() for line in self.fetch_text("/metrics").splitlines()
                       if not line.startswith("#"))
        return float(samples[f"walshift_gateway_{name}"])

    def is_healthy(self) -> bool:
        try:
            return bool(self.fetch_text("/health"))
        except OSError:
            return False


@contextlib.contextmanager
def start_gateway(cluster: Cluster, node_addresses: Sequence[str] = (),
                  options: Sequence[str] = (),
                  socket_directory: Path | None = None) -> Iterator[Gateway]:
    """By default, the gateway is given the addresses of all nodes, and its clients use TCP."""
    with reserve_ports() as port:
        gateway = Gateway(cluster.binary, cluster.nodes[0], port,
                          node_addresses or list(map(get_client_address, cluster.nodes)), options,
                          socket_directory)
        try:
            gateway.start()
            wait_until(gateway.is_healthy, "the gateway to reach a node")
            yield gateway
            gateway.process.send_signal(signal.SIGINT)  # SIGTERM would wait for open transactions.
            if gateway.process.wait() != 0:
                raise OSError(f"the gateway failed:\n{gateway.log_path.read_text()}")
        finally:
            gateway.kill()
