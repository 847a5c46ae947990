"""Access to the running clusters of a fleet, from any machine with a copy of its directory."""

import json
import re
from concurrent import futures
from pathlib import Path

from harness.server import Server
from harness.system import run_command
from tests.http_client import HttpClient

HTTP_TIMEOUT = 3


class FleetNode(Server):
    def __init__(self, index, status):
        super().__init__(status["name"], status["dsn"])
        self.index = index
        self._http = HttpClient(status["http_address"], Path(status["directory"]).parent,
                                HTTP_TIMEOUT)

    def get_status(self):
        return self._http.fetch_status()

    def fetch_metric(self, name):
        return float(re.search(rf"(?m)^{name}\b.* (\S+)$", self._http.fetch_text("/metrics"))[1])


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
