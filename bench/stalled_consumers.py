"""Consumers that request their changes and then read nothing until they are resumed."""

import contextlib
import hashlib
import select
from collections.abc import Iterator

import psycopg2  # type: ignore[import]
import psycopg2.extras  # type: ignore[import]

from harness.server import Server

END_MARKER = "last document"
TIMEOUT_SECONDS = 120
Options = dict[str, str]


def create_documents_table(server: Server) -> None:
    server.execute("CREATE TABLE documents (id serial PRIMARY KEY, body text);"
                   " CREATE PUBLICATION documents FOR TABLE documents")


def insert_documents(server: Server, row_count: int, row_size: int) -> None:
    server.execute(f"INSERT INTO documents (body) SELECT repeat(md5(i::text), {row_size // 32})"
                   f" FROM generate_series(1, {row_count}) AS i")


def insert_end_marker(server: Server) -> None:
    server.execute(f"INSERT INTO documents (body) VALUES ('{END_MARKER}')")


class StreamConsumer:
    def __init__(self, server: Server, name: str, plugin: str, options: Options) -> None:
        self._name, self._options = name, options
        self._connection = psycopg2.connect(
            server.dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection,
            options="-c wal_sender_timeout=0")
        self._cursor = self._connection.cursor()
        self._cursor.execute(f"CREATE_REPLICATION_SLOT {name} TEMPORARY LOGICAL {plugin}")

    def request_changes(self) -> None:
        self._cursor.start_replication(self._name, options=self._options)

    def read_messages(self) -> Iterator[bytes]:
        while True:
            if message := self._cursor.read_message():
                yield message.payload
            elif not select.select([self._cursor], [], [], TIMEOUT_SECONDS)[0]:
                raise TimeoutError(f"slot {self._name} sent nothing for {TIMEOUT_SECONDS} s")

    def close(self) -> None:
        self._connection.close()


class FunctionConsumer:
    def __init__(self, server: Server, name: str, plugin: str, options: Options) -> None:
        self._connection = server.connect()
        self._connection.execute("SELECT pg_create_logical_replication_slot(%s, %s, true)",
                                 [name, plugin])
        self._arguments = f"'{name}', NULL, NULL" + "".join(
            f", '{option}', '{value}'" for option, value in options.items())

    def request_changes(self) -> None:
        query = f"SELECT data FROM pg_logical_slot_get_binary_changes({self._arguments})"
        self._connection.pgconn.send_query_params(query.encode(), [], result_format=1)
        self._connection.pgconn.set_single_row_mode()

    def read_messages(self) -> Iterator[bytes]:
        while result := self._connection.pgconn.get_result():
            if result.ntuples == 0:
                raise EOFError(f"the changes end early: {result.error_message.decode()}")
            yield result.get_value(0, 0) or b""

    def close(self) -> None:
        self._connection.close()


Consumer = StreamConsumer | FunctionConsumer


@contextlib.contextmanager
def open_consumers(server: Server, consumer_type: type[Consumer], count: int, plugin: str,
                   options: Options) -> Iterator[list[Consumer]]:
    with contextlib.ExitStack() as stack:
        consumers = []
        for index in range(count):
            consumers.append(consumer_type(server, f"consumer{index}", plugin, options))
            stack.callback(consumers[-1].close)
        yield consumers


def read_to_end_marker(consumer: Consumer) -> tuple[int, str]:
    """Returns the size and the digest of the consumer's messages."""
    size, digest = 0, hashlib.sha1()
    for message in consumer.read_messages():
        size += len(message)
        digest.update(message)
        if END_MARKER.encode() in message[-100:]:
            break
    return size, digest.hexdigest()
