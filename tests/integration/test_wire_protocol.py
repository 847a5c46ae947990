"""Sends the same messages to Walshift and to PostgreSQL, and compares the responses."""

import contextlib
import os
import socket
import struct

import pytest

RESPONSE_TIMEOUT_SECONDS = 20


def encode_message(message_type, *parts):
    body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
    return message_type.encode() + struct.pack("!i", len(body) + 4) + body


def encode_list(element_format, values):
    return struct.pack(f"!h{len(values)}{element_format}", len(values), *values)


def encode_query(text):
    return encode_message("Q", text)


def encode_parse(text, name="", oids=()):
    return encode_message("P", name, text, encode_list("i", oids))


def encode_bind(*values, statement="", portal="", formats=(), result_formats=()):
    fields = [struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value
              for value in values]
    return encode_message("B", portal, statement, encode_list("h", formats),
                          struct.pack("!h", len(values)), *fields, encode_list("h", result_formats))


def encode_execute(portal="", max_row_count=0):
    return encode_message("E", portal, struct.pack("!i", max_row_count))


def encode_statement(text, *values, **bind_options):
    return (encode_parse(text) + encode_bind(*values, **bind_options) + encode_message("D", "P")
            + encode_execute())


def encode_copy_data(data):
    return encode_message("d", data) + encode_message("c")


def encode_copy(options, data):
    return encode_query(f"COPY items {options}") + encode_copy_data(data)


SYNC = encode_message("S")
SELECT_ITEMS = "SELECT * FROM items ORDER BY id"
INSERT_ITEM = "INSERT INTO items VALUES ($1, $2)"

# Each step ends with one ReadyForQuery. A string is a simple query.
SCENARIOS = {
    "simple_query": [
        "", " ; -- comment", "SELECT 1, 'a' AS b, NULL::int; SELECT WHERE false", "SELEC",
        "SELECT $1::int", "SELECT 1; SELEC", "SELECT 6 / (3 - i) FROM generate_series(1, 4) i",
        encode_message("Q", b"SELECT '\xff'\0"), "CHECKPOINT",
    ],
    "implicit_block": [
        "INSERT INTO items VALUES (1); SELECT 1 / 0",
        "INSERT INTO items VALUES (2); COMMIT; INSERT INTO items VALUES (3); SELECT 1 / 0",
        "INSERT INTO items VALUES (4); BEGIN; INSERT INTO items VALUES (5)", "ROLLBACK",
        "SELECT 1; SAVEPOINT a", "LOCK items", "LOCK items; SELECT 1",
    ],
    "failed_block": [
        "COMMIT", "BEGIN", "START TRANSACTION", "INSERT INTO items VALUES (1), (1)", "SELECT 1", "",
        "SHOW port", encode_statement("SELECT 1") + SYNC, encode_statement("COMMIT") + SYNC,
    ],
    "savepoints": [
        "RELEASE a", "BEGIN; INSERT INTO items VALUES (1); SAVEPOINT a; SET lock_timeout = 5",
        "INSERT INTO items VALUES (2); SAVEPOINT b; INSERT INTO items VALUES (3), (1)", "RELEASE b",
        "ROLLBACK TO c", "ROLLBACK TO b", SELECT_ITEMS, "ROLLBACK TO a; SHOW lock_timeout",
        "RELEASE b", "ROLLBACK TO a; RELEASE a; COMMIT",
    ],
    "transaction_modes": [
        "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY", "INSERT INTO items VALUES (1)",
        "ROLLBACK", "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE", "COMMIT AND CHAIN",
        "SHOW TRANSACTION ISOLATION LEVEL; SHOW transaction_read_only",
        "SHOW transaction_deferrable", "SELECT 1",
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "END", "COMMIT AND CHAIN",
        "SET TRANSACTION READ ONLY", "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
        "DELETE FROM items", "BEGIN READ WRITE; INSERT INTO items VALUES (1); COMMIT",
    ],
    "transaction_modes_under_savepoints": [
        "BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY", "INSERT INTO items VALUES (1)",
        "ROLLBACK TO a; INSERT INTO items VALUES (2)",
        "SET TRANSACTION READ ONLY; RELEASE a; INSERT INTO items VALUES (3)",
        "SET TRANSACTION READ ONLY; SAVEPOINT a; COMMIT AND CHAIN; SHOW transaction_read_only",
        "SAVEPOINT a; SET TRANSACTION READ WRITE", "ROLLBACK; BEGIN",
        "SAVEPOINT a; SET TRANSACTION READ ONLY; ROLLBACK AND CHAIN; SHOW transaction_read_only",
        "SAVEPOINT a; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "ROLLBACK",
    ],
    "settings": [
        "SET statement_timeout = '90s'; SHOW statement_timeout", "SET LOCAL lock_timeout = 1",
        "BEGIN; SET application_name = 'a'", "ROLLBACK", "SET TIME ZONE 'Asia/Tokyo'",
        "SELECT timestamptz '2020-01-01 00:00Z'", "SET search_path = 'A b', public",
        "SHOW search_path", "SET search_path = ''; SHOW search_path", SELECT_ITEMS,
        "SELECT set_config('search_path', '', false)", "RESET search_path", "SHOW missing",
        "SET port = 1", "SET lock_timeout = 'x'", "SET lock_timeout = 1, 2",
        "SET extra_float_digits = -3; SHOW extra_float_digits", "SET datestyle = ISO",
        "SET client_min_messages = error", "COMMIT",
    ],
    "time_zone_names": [
        f"SET TIME ZONE {zone}; SELECT timestamptz '2020-01-01 00:00Z'"
        for zone in ["'asia/tokyo'", "'utc'", "-7", "5.5", "0", "1.01", "'utc+3'"]
    ],
    "custom_settings": [
        "SHOW app.tenant", "SELECT current_setting('app.tenant', true)",
        "SET app.tenant = 7; SHOW app.tenant", "BEGIN; SELECT set_config('App.Tenant', 'x', true)",
        "SELECT current_setting('app.tenant'); COMMIT; SHOW app.tenant",
        "RESET app.tenant; SHOW app.tenant",
    ],
    "extended_query": [
        encode_parse(INSERT_ITEM + " RETURNING *", "s") + encode_message("D", "Ss") + SYNC,
        encode_bind(b"\0\0\0\7", b"a", statement="s", formats=[1, 0], result_formats=[1])
        + encode_message("D", "P") + encode_execute() + SYNC,
        encode_parse("SELECT 1", "s") + SYNC, encode_bind(b"1", statement="s") + SYNC,
        encode_bind(b"x", None, statement="s") + SYNC,
        encode_message("C", "Ss") + encode_message("C", "Ss") + encode_bind(statement="s") + SYNC,
        encode_statement("") + SYNC, encode_parse("SELECT 1; SELECT 2") + SYNC,
        encode_parse("SELECT $1, $2", oids=[20]) + encode_message("D", "S") + SYNC,
        encode_execute() + SYNC, encode_statement("SHOW lock_timeout") + SYNC,
        encode_message("B", "") + SYNC, encode_message("D", "X") + SYNC,
    ],
    "pipeline": [
        encode_statement(INSERT_ITEM, b"1", None) + encode_statement(SELECT_ITEMS) + SYNC,
        encode_statement(INSERT_ITEM, b"2", None) + encode_statement(INSERT_ITEM, b"1", None)
        + encode_statement(INSERT_ITEM, b"3", None) + encode_query("SELECT 1") + SYNC,
        encode_statement(INSERT_ITEM, b"4", None) + encode_execute() + SYNC,
    ],
    "immediate_commit_in_pipeline": [
        "SET lock_timeout = 5",
        encode_statement("DISCARD ALL") + encode_statement("SELECT 1 / 0") + SYNC,
        "SHOW lock_timeout",
        encode_statement("SELECT 1") + encode_statement("DISCARD ALL") + SYNC,
    ],
    "unnamed_objects": [
        encode_parse(SELECT_ITEMS) + encode_bind() + encode_parse(INSERT_ITEM, "s")
        + encode_bind(b"1", None, statement="s", portal="p") + encode_execute("p")
        + encode_execute() + SYNC,
        encode_parse("DEALLOCATE ALL", "d") + encode_bind(statement="d") + encode_execute()
        + encode_bind() + encode_execute() + SYNC,
        encode_parse("", oids=[23]) + encode_bind(b"1") + encode_execute() + SYNC,
    ],
    "portals_in_failed_block": [
        "BEGIN", encode_parse(SELECT_ITEMS, "s") + encode_bind(statement="s", portal="p") + SYNC,
        "SELECT 1 / 0", encode_message("D", "Ss") + SYNC, encode_message("D", "Pp") + SYNC,
        encode_execute("p") + SYNC, "ROLLBACK",
    ],
    "suspended_write": [
        encode_parse("INSERT INTO items SELECT generate_series(1, 5) RETURNING id") + encode_bind()
        + encode_execute(max_row_count=2) + SYNC,
    ],
    "suspended_portal": [
        "BEGIN; INSERT INTO items SELECT generate_series(1, 5)",
        encode_parse(SELECT_ITEMS) + encode_bind(portal="p") + encode_execute("p", 2) + SYNC,
        encode_bind(portal="q") + SYNC, "DELETE FROM items WHERE id > 1",
        encode_execute("p", 2) + encode_execute("q") + SYNC,
        encode_execute("p") + encode_execute("p") + SYNC, "COMMIT", encode_execute("p") + SYNC,
    ],
    "cursors": [
        "DECLARE c CURSOR FOR SELECT 1", "BEGIN; INSERT INTO items SELECT generate_series(1, 6)",
        "DECLARE c CURSOR FOR " + SELECT_ITEMS, "DELETE FROM items", "FETCH c; MOVE 2 IN c",
        encode_message("D", "Pc") + encode_statement("FETCH 1 c", result_formats=[1]) + SYNC,
        "FETCH ALL c; FETCH c", "CLOSE c; CLOSE ALL", "FETCH c", "ROLLBACK",
    ],
    "prepare_statement": [
        "PREPARE p (int) AS " + INSERT_ITEM + " RETURNING id", "EXECUTE p (1 + 1, 'a')",
        "EXECUTE p (1)", encode_bind(b"3", None, statement="p") + encode_execute() + SYNC,
        "PREPARE p AS SELECT 1", "DEALLOCATE p", "DEALLOCATE p", "PREPARE p AS SELECT 1",
        "DISCARD ALL", "EXECUTE p", "DEALLOCATE ALL",
    ],
    "pool_reset": ["SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL"],
    "copy": [
        encode_copy("FROM STDIN", b"1\ta\\tb\\\\\n2\t\\N\n\\.\n"),
        encode_copy("(name, id) FROM STDIN CSV HEADER", b'name,id\r\n"x,""y",3\r\n"",4'),
        encode_copy("FROM STDIN (FORMAT csv, FORCE_NULL (name), DELIMITER ';')", b'5;""\n'),
        encode_statement("COPY items (id) FROM STDIN") + SYNC + encode_copy_data(b"6\n") + SYNC,
        "COPY items TO STDOUT", "COPY items TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (id))",
        "COPY items TO STDOUT (FORMAT binary)", "COPY (SELECT 1 WHERE false) TO STDOUT BINARY",
    ],
    "copy_errors": [
        encode_copy("FROM STDIN", b"1\ta\nx\tb\n"), encode_copy("FROM STDIN", b"1\n"),
        encode_copy("FROM STDIN", b"1\ta\n1\tb\n"), encode_copy("FROM STDIN", b"1\t\xff\n"),
        encode_copy("FROM STDIN", b"1\tmore than ten characters\n"),
        encode_copy("FROM STDIN (HEADER match)", b"name\tid\n"),
        encode_query("COPY items FROM STDIN") + encode_message("f", "stopped"),
        "COPY missing FROM STDIN", "COPY items (missing) TO STDOUT",
        "COPY items (id, id) FROM STDIN", "COPY items TO STDOUT (FORMAT xml)",
        "COPY items TO STDOUT (QUOTE 'x')", "BEGIN READ ONLY; COPY items FROM STDIN", "ROLLBACK",
    ],
}


def normalize_body(message_type, body):
    """Removes what may differ between the servers: message texts and table OIDs."""
    if message_type in b"EN":
        return [field for field in body.split(b"\0") if field[:1] in (b"V", b"C")]
    if message_type == b"T":
        columns, remainder = [], body[2:]
        while remainder:
            name, remainder = remainder.split(b"\0", 1)
            columns.append((name, struct.unpack("!4xhihih", remainder[:18])))
            remainder = remainder[18:]
        return columns
    return body


def read_responses(stream):
    responses = []
    while not responses or responses[-1][0] != b"Z":
        message_type, length = struct.unpack("!ci", stream.read(5))
        # Whether RowDescription or BindComplete precedes an error depends on constant folding.
        while message_type == b"E" and responses and responses[-1][0] in b"T2":
            responses.pop()
        responses.append((message_type, normalize_body(message_type, stream.read(length - 4))))
    # PostgreSQL reports search_path only from version 18.
    return [(message_type, body) for message_type, body in responses
            if message_type != b"S" or not body.startswith(b"search_path")]


@contextlib.contextmanager
def open_raw_session(server, **options):
    """Yields an authenticated connection, its socket and a stream of its responses."""
    with server.connect(**options) as connection:
        connection.execute("DROP TABLE IF EXISTS items")
        connection.execute("CREATE TABLE items (id integer PRIMARY KEY, name varchar(10))")
        with socket.socket(fileno=os.dup(connection.fileno())) as client:
            client.settimeout(RESPONSE_TIMEOUT_SECONDS)
            with client.makefile("rb") as stream:
                yield connection, client, stream


def run_scenario(server, steps):
    with open_raw_session(server) as (_, client, stream):
        for step in steps:
            client.sendall(encode_query(step) if isinstance(step, str) else step)
            yield step, read_responses(stream)


def join_message_types(responses):
    return b"".join(message_type for message_type, _ in responses)


@pytest.mark.parametrize("name", SCENARIOS)
def test_responses_match_postgres(shared_node, postgres, name):
    steps = [*SCENARIOS[name], SELECT_ITEMS]
    assert list(run_scenario(shared_node, steps)) == list(run_scenario(postgres, steps))


@pytest.mark.parametrize("statements", [
    ["DELETE FROM items", "LOCK items", "SET LOCAL lock_timeout = 5"],
    ["VACUUM items", "CREATE INDEX CONCURRENTLY i ON items (name)", "DROP INDEX CONCURRENTLY i"]])
def test_pipeline_is_a_transaction_block_unless_its_statements_commit(shared_node, statements):
    [(_, responses)] = run_scenario(shared_node,
                                    [b"".join(map(encode_statement, statements)) + SYNC])
    assert join_message_types(responses) == b"12nC" * 3 + b"Z"


def test_cancel_request_after_flush_does_not_affect_the_next_statement(shared_node):
    with open_raw_session(shared_node) as (connection, client, stream):
        client.sendall(encode_parse("SELECT pg_sleep(0.01)") + encode_message("H"))
        assert stream.read(5) == encode_message("1")
        connection.cancel()
        client.sendall(encode_bind() + encode_execute() + SYNC)
        assert join_message_types(read_responses(stream)) == b"2DCZ"


def test_stream_reads_input_that_arrives_with_its_command(shared_node):
    with open_raw_session(shared_node, replication="database") as (connection, client, stream):
        connection.execute("CREATE_REPLICATION_SLOT orders TEMPORARY LOGICAL test_decoding")
        client.sendall(encode_query("START_REPLICATION SLOT orders LOGICAL 0/0")
                       + encode_message("c"))
        assert join_message_types(read_responses(stream)) == b"WcCCZ"


def test_binary_infinite_interval_is_refused(shared_node):
    steps = [encode_statement("SELECT $1::interval", struct.pack("!qii", *fields), formats=[1])
             + SYNC for fields in [(2**63 - 1, 2**31 - 1, 2**31 - 1), (-2**63, -2**31, -2**31)]]
    for _, responses in run_scenario(shared_node, steps):
        assert (b"E", [b"VERROR", b"C0A000"]) in responses


@pytest.mark.parametrize("minor_version, expected_prefix", [
    (0, b"R"), (2, b"R"), (9999, encode_message("v", struct.pack("!hhi", 3, 2, 0)))])
def test_protocol_version_is_negotiated(shared_node, minor_version, expected_prefix):
    with socket.create_connection(("127.0.0.1", shared_node.port),
                                  RESPONSE_TIMEOUT_SECONDS) as client:
        client.sendall(encode_message("", struct.pack("!hh", 3, minor_version), "user", "a", ""))
        assert client.recv(len(expected_prefix)) == expected_prefix
