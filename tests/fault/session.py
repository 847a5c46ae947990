"""Client sessions that record each operation with its outcome."""

import contextlib
import random
import time

import psycopg2
import psycopg2.extras

from tests.fault.history import ERROR, UNKNOWN

# Detects a silent machine. A paused server still acknowledges packets, so its clients wait.
CONNECTION_OPTIONS = {"connect_timeout": 5, "tcp_user_timeout": 3000, "keepalives_idle": 1,
                      "keepalives_interval": 1, "gssencmode": "disable"}
RETRY_INTERVAL = 0.02


class Session:
    """A connection to the node with index `node`, or with None to the gateway.

    Methods raise psycopg2.Error.
    """

    def __init__(self, workload, node, is_replication=False):
        self.node = node
        self._history = workload.history
        self.connection = psycopg2.connect(
            workload.get_dsn(node), **CONNECTION_OPTIONS, connection_factory=(
                psycopg2.extras.LogicalReplicationConnection if is_replication else None))
        if not is_replication:
            self.connection.autocommit = True
        self.cursor = self.connection.cursor()
        self._is_on_primary = False
        self._request_time = time.monotonic()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.connection.close()

    def execute(self, statement, *parameters):
        self._request_time = time.monotonic()
        self.cursor.execute(statement, parameters or None)
        return self.cursor.fetchall() if self.cursor.description else []

    def fetch_value(self, statement, *parameters):
        return self.execute(statement, *parameters)[0][0]

    def is_on_primary(self):
        """Stays true once it is, because a deposed primary must move or end its SQL sessions."""
        self._is_on_primary = self._is_on_primary or not self.fetch_value(
            "SELECT pg_is_in_recovery()")
        return self._is_on_primary

    def end_transaction(self, operation):
        """Commits, or one time in ten rolls back, and notes that in `operation`."""
        if random.random() < 0.1:
            operation.outcome = ERROR
            self.execute("ROLLBACK")
        else:
            operation.commit_time = time.monotonic()
            self.execute("COMMIT")

    @contextlib.contextmanager
    def record(self, operation):
        operation.node, operation.is_on_primary = self.node, self._is_on_primary
        operation.start_time = time.monotonic()
        operation.idle_seconds = operation.start_time - self._request_time
        try:
            yield operation
        except psycopg2.Error as error:
            is_definite = error.pgcode and error.diag.severity == "ERROR"
            operation.outcome = ERROR if is_definite else UNKNOWN
            operation.sqlstate, operation.message = error.pgcode, str(error)
            raise
        finally:
            operation.end_time = time.monotonic()
            self._history.append(operation)


def ignore_database_errors():
    return contextlib.suppress(psycopg2.Error)
