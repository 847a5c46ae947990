"""Access to the running clusters of a fleet, from any machine with a copy of its directory."""

import contextlib
import functools
import http.client
import json
import re
import ssl
from concurrent import futures
from pathlib import Path

from bench.server import Server
from bench.system import run_command

HTTP_TIMEOUT = 3


class FleetNode(Server):
    def __init__(self, index, status):
        super().__init__(status["name"], status["dsn"])
        self.index = index
        self._http_address = status["http_address"]
        self._authority_path = Path(status["directory"]).parent / "certificates/ca.crt"

    def get_status(self):
        try:
            return json.loads(self._fetch_text("/status"))
        except (OSError, http.client.HTTPException):
            return {"role": "down", "upstream": None}

    def fetch_metric(self, name):
        return float(re.search(rf"(?m)^{name}\b.* (\S+)$", self._fetch_text("/metrics"))[1])

    @functools.cached_property
    def _open_connection(self):
        if not self._authority_path.exists():
            return http.client.HTTPConnection
        return functools.partial(http.client.HTTPSConnection,
                                 context=ssl.create_default_context(cafile=self._authority_path))

    def _fetch_text(self, target):
        connection = self._open_connection(self._http_address, timeout=HTTP_TIMEOUT)
        with contextlib.closing(connection):
            connection.request("GET", target)
            return connection.getresponse().read().decode()


class FleetCluster:
    def __init__(self, status):
        self.name = status["name"]
        self.number = int(self.name.removeprefix("cluster"))
        self.nodes = [FleetNode(index, node) for index, node in enumerate(status["nodes"])]
        self.dsns = [node.dsn for node in self.nodes]

    def get_statuses(self):
        with futures.ThreadPoolExecutor(len(self.nodes)) as executor:
            return list(executor.map(FleetNode.get_status, self.nodes))

    def get_term(self):
        return max(status.get("term", 0) for status in self.get_statuses())

    def fetch_cpu_seconds(self):
        return [node.fetch_metric("process_cpu_seconds_total") for node in self.nodes]


def list_clusters(binary, data_directory):
    result = run_command(binary, "cluster", "status", "--json", "--data-directory", data_directory)
    return [FleetCluster(status) for status in json.loads(result.stdout)["clusters"]]
