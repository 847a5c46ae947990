"""Requests to a node's HTTP endpoints."""

import contextlib
import functools
import http.client
import json
import ssl

from harness.cluster import make_token_headers


class HttpClient:
    """Uses TLS if `cluster_directory` has certificates."""

    def __init__(self, address, cluster_directory, timeout):
        self._address = address
        self._authority_path = cluster_directory / "certificates/ca.crt"
        self._token_path = cluster_directory / "monitoring_token"
        self._timeout = timeout

    def fetch_text(self, target):
        connection = self._open_connection(self._address, timeout=self._timeout)
        with contextlib.closing(connection):
            connection.request("GET", target, headers=make_token_headers(self._token_path))
            return connection.getresponse().read().decode()

    def fetch_status(self):
        try:
            return json.loads(self.fetch_text("/status"))
        except (OSError, http.client.HTTPException):
            return {"role": "down", "upstream": None}

    @functools.cached_property
    def _open_connection(self):
        if not self._authority_path.exists():
            return http.client.HTTPConnection
        return functools.partial(http.client.HTTPSConnection,
                                 context=ssl.create_default_context(cafile=self._authority_path))
