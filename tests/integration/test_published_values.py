"""A pgoutput consumer gets a value only if a publication selects its row and lists its column."""

import itertools
import random
import struct

import psycopg
import psycopg2
import pytest

from harness.system import wait_until
from tests.integration.slot_support import (SUCCESS, both_scopes, capture_sql_state,
                                            collect_notices, connect_with_scope, get_slot_column)
from tests.integration.test_decoding import peek_changes
from tests.integration.test_pgoutput_streams import create_slot, open_stream, read_message

CREATE_TABLE = "CREATE TABLE staff (id int PRIMARY KEY, name text, salary text)"
GET_CHANGES = """SELECT data FROM pg_logical_slot_get_binary_changes(
    's', NULL, NULL, 'proto_version', '1', 'publication_names', %s)"""
both_commit_paths = pytest.mark.parametrize("threshold", ["8MB", "1kB"], ids=["record", "chunks"])


def parse_rows(messages):
    """Returns the type of each change of one table, followed by its tuples as dictionaries."""
    changes, names = [], []
    for message in messages:
        if message[:1] == b"R":
            columns, names = message[5:].split(b"\0", 2)[2][3:], []
            while columns:
                name, _, rest = columns[1:].partition(b"\0")
                names.append(name.decode())
                columns = rest[8:]
        elif message[:1] in b"IUD":
            offset, tuples = 5, []
            while offset < len(message):
                assert struct.unpack_from("!h", message, offset + 1) == (len(names),)
                offset += 3
                tuples.append(row := dict.fromkeys(names))
                for name in names:
                    offset += 1
                    if message[offset - 1] != ord("n"):
                        [size] = struct.unpack_from("!i", message, offset)
                        offset += 4 + size
                        row[name] = message[offset - size:offset].decode()
            changes.append((chr(message[0]), *tuples))
    return changes


def peek_rows(session, slot_name, publication_names):
    return parse_rows(peek_changes(session, slot_name,
                                   f"proto_version=1 publication_names={publication_names}"))


def get_invalidation_reason(node):
    return get_slot_column(node, "s", "invalidation_reason")


@both_commit_paths
def test_each_row_has_the_columns_of_the_publications_that_select_it(start_cluster, threshold):
    [node] = start_cluster(1, {"transaction_spill_threshold": threshold}).nodes
    node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION p; CREATE PUBLICATION q;"
                 "CREATE PUBLICATION r")
    create_slot(node, "s")
    generator, expected = random.Random(1), []
    column_lists = [["id"], ["id", "name"], ["id", "salary"], ["id", "name", "salary"]]
    actions = {"I": "insert", "U": "update", "D": "delete"}

    def select_values(kind, row_id):
        row = {"id": str(row_id), "name": "n" * 300, "salary": f"s{row_id}"}
        return {name: row[name] for columns, modulus, kinds in rules for name in columns
                if kind in kinds and row_id % modulus == 0}

    with node.connect() as session:
        for _ in range(40):
            rules = [(generator.choice(column_lists), generator.randint(1, 4),
                      generator.sample("IUD", generator.randint(1, 3))) for _ in "pqr"]
            for name, (columns, modulus, kinds) in zip("pqr", rules):
                row_filter = f"WHERE (id % {modulus} = 0)" if modulus > 1 else ""
                session.execute(f"""
                    ALTER PUBLICATION {name} SET TABLE staff ({', '.join(columns)}) {row_filter};
                    ALTER PUBLICATION {name} SET (publish = '{','.join(map(actions.get, kinds))}')
                    """)
            session.execute("BEGIN")
            for old_id, new_id in (generator.sample(range(12), 2) for _ in range(6)):
                session.execute(f"""
                    INSERT INTO staff VALUES ({old_id}, repeat('n', 300), 's{old_id}');
                    UPDATE staff SET id = {new_id}, salary = 's{new_id}'; DELETE FROM staff""")
                for kind, old, new in [
                        ("I", {}, select_values("I", old_id)),
                        ("U", select_values("U", old_id), select_values("U", new_id)),
                        ("D", select_values("D", new_id), {})]:
                    key = dict.fromkeys(new or old) | {"id": old.get("id")}
                    if old or new:
                        expected.append(("U", key, new) if old and new else
                                        ("D", key) if old else ("I", new))
            session.execute("COMMIT")
    node.execute("ALTER PUBLICATION q DROP TABLE staff; ALTER PUBLICATION r DROP TABLE staff")
    assert peek_rows(node, "s", "p,q,r") == expected


def test_streams_that_share_output_keep_their_own_columns(node):
    node.restart({"worker_threads": 1})
    node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION p FOR TABLE staff (id); CREATE PUBLICATION q")
    for name in "s", "other":
        create_slot(node, name)
    with (open_stream(node, publication_names="p,q") as first,
          open_stream(node, "other", publication_names="p,q") as second, node.connect() as writer):
        writer.execute("ALTER PUBLICATION q ADD TABLE staff (id, salary) WHERE (id % 3 = 0)")
        for row_id in range(30):
            writer.execute("INSERT INTO staff VALUES (%s, 'n', 's')", [row_id])
        for stream in first, second:
            messages = []
            while messages.count(b"C") < 30:
                payload = read_message(stream).payload
                messages.append(b"C" if payload.startswith(b"C") else payload)
            assert parse_rows(messages) == [
                ("I", {"id": str(row_id)} | ({} if row_id % 3 else {"salary": "s"}))
                for row_id in range(30)]


@pytest.mark.parametrize("names, sql_state", [
    ("fed", "42704"), ("feed,fed", "42704"), ('"Feed"', "42704"), ("feed,ids", "0A000")])
def test_refused_publications_consume_nothing(node, names, sql_state):
    node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION feed FOR TABLE staff;"
                 "CREATE PUBLICATION ids FOR TABLE staff (id)")
    create_slot(node, "s")
    node.execute("INSERT INTO staff VALUES (1)")
    assert capture_sql_state(node, GET_CHANGES, [names]) == sql_state
    with pytest.raises(psycopg2.Error) as failure, open_stream(node, publication_names=names):
        pass
    assert failure.value.pgcode == sql_state
    assert len(peek_rows(node, "s", "feed")) == 1


def test_publication_may_be_newer_than_the_slot_or_dropped_in_its_backlog(node):
    node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION dropped FOR TABLE staff")
    create_slot(node, "s")
    for statement in ["INSERT INTO staff VALUES (1)", "DROP PUBLICATION dropped",
                      "CREATE PUBLICATION created FOR TABLE staff", "INSERT INTO staff VALUES (2)"]:
        node.execute(statement)
    for name, expected in ("created", "2"), ("dropped", "1"):
        assert [row["id"] for _, row in peek_rows(node, "s", name)] == [expected]
    node.execute(GET_CHANGES, ["dropped"])
    assert capture_sql_state(node, GET_CHANGES, ["dropped"]) == "42704"


FAILING_FILTER = "ALTER PUBLICATION p SET TABLE staff WHERE (10 / id > 0)"


@both_commit_paths
@pytest.mark.parametrize("setup, transaction", [
    (FAILING_FILTER, "INSERT INTO staff VALUES (0)"),
    (FAILING_FILTER, "UPDATE staff SET id = 0 WHERE id = 1"),
    (f"INSERT INTO staff VALUES (0); {FAILING_FILTER}", "UPDATE staff SET id = -1 WHERE id = 0"),
    (f"INSERT INTO staff VALUES (0); {FAILING_FILTER}", "DELETE FROM staff WHERE id = 0"),
    ("ALTER PUBLICATION p SET TABLE staff WHERE (id > 1 / 0)", ""),
    ("SELECT", f"{FAILING_FILTER}; INSERT INTO staff VALUES (0)"),
    ("SELECT", f"{FAILING_FILTER}; INSERT INTO staff VALUES (0);"
               "ALTER PUBLICATION p SET TABLE staff")])
def test_failing_filter_invalidates_the_slot_before_the_begin(start_cluster, threshold, setup,
                                                              transaction):
    [node] = start_cluster(1, {"transaction_spill_threshold": threshold}).nodes
    node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION p FOR TABLE staff; {setup}")
    create_slot(node, "s")
    node.execute("INSERT INTO staff SELECT generate_series(1, 9), repeat('n', 100000);"
                 + transaction)
    with (pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="SQLSTATE 22012"),
          open_stream(node) as stream):
        read_message(stream)
    assert get_invalidation_reason(node) == "row_filter_failed"


@both_scopes
def test_filter_failure_is_durable_and_quotes_no_value(start_cluster, scope):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    primary.execute(f"{CREATE_TABLE}; CREATE PUBLICATION p FOR TABLE staff"
                    " WHERE (decode('', name) > '')")
    create_slot(primary, "activator")
    cluster.wait_for_replay()
    with connect_with_scope(standby, scope) as session:
        notices = collect_notices(session)
        create_slot(session, "s")
        primary.execute("INSERT INTO staff VALUES (1, '§§')")
        cluster.wait_for_replay()
        assert "§" in str(pytest.raises(psycopg.DataError, session.execute,
                                        "SELECT decode('', name) FROM staff").value)
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=(
                r'publication "p" for table "public.staff" failed with SQLSTATE 22023 at LSN 0/'
                r"\w+\nDETAIL: .*row_filter_failed")) as failure:
            session.execute(GET_CHANGES, ["p"])
    assert "§" not in f"{failure.value}{notices}"
    [line] = [line for line in standby.read_log().splitlines() if "cannot decode slot" in line]
    assert "SQLSTATE 22023" in line and "§" not in line
    primary.execute("SELECT pg_drop_replication_slot('activator')")
    cluster.wait_for_wal_level("replica")
    standby.kill()
    standby.start()
    wait_until(lambda: get_invalidation_reason(standby) == "row_filter_failed")


@both_commit_paths
def test_peek_with_a_failing_filter_leaves_the_slot_valid(start_cluster, threshold):
    [node] = start_cluster(1, {"transaction_spill_threshold": threshold}).nodes
    node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION p FOR TABLE staff WHERE (10 / id > 0);"
                 "CREATE PUBLICATION q FOR TABLE staff (id)")
    create_slot(node, "s")
    node.execute("INSERT INTO staff SELECT generate_series(0, 8), repeat('n', 100000)")
    for _ in range(2):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="SQLSTATE 22012"):
            peek_rows(node, "s", "p")
        assert get_invalidation_reason(node) is None
    assert peek_rows(node, "s", "q") == [("I", {"id": str(key)}) for key in range(9)]
    assert capture_sql_state(node, GET_CHANGES, ["p"]) == "55000"
    assert get_invalidation_reason(node) == "row_filter_failed"


def test_failing_filter_is_ignored_for_a_row_that_another_selects(node):
    node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION p FOR TABLE staff WHERE (10 / id > 0);"
                 "CREATE PUBLICATION q FOR TABLE staff (id) WHERE (id = 0)")
    create_slot(node, "s")
    node.execute("INSERT INTO staff VALUES (0, 'n', 's'), (1, 'n', 's')")
    node.execute("ALTER PUBLICATION q DROP TABLE staff")
    for names in itertools.permutations("pq"):
        assert peek_rows(node, "s", ",".join(names)) == [
            ("I", {"id": "0"}), ("I", {"id": "1", "name": "n", "salary": "s"})]


@pytest.mark.parametrize("row_filter, row", [
    ("repeat('x', id) <> ''", "60000000, ''"),
    ("cardinality(string_to_array(name, ',')) <> 1", "2, repeat('a,', 2000000)")])
def test_filter_that_exceeds_the_memory_budget_invalidates_the_slot(start_cluster, row_filter, row):
    [node] = start_cluster(1, {"memory_budget": "64MB"}).nodes
    node.execute(f"{CREATE_TABLE}; CREATE PUBLICATION p FOR TABLE staff WHERE ({row_filter})")
    create_slot(node, "s")
    node.execute(f"INSERT INTO staff VALUES (1, ''), ({row})")
    with (pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="SQLSTATE 53200"),
          open_stream(node) as stream):
        read_message(stream)
    assert get_invalidation_reason(node) == "row_filter_failed"


def test_filter_that_lacks_memory_because_of_another_session_keeps_the_slot(start_cluster):
    [node] = start_cluster(1, {"memory_budget": "64MB"}).nodes
    node.execute(f"{CREATE_TABLE};"
                 "CREATE PUBLICATION p FOR TABLE staff WHERE (repeat('x', id) <> '')")
    create_slot(node, "s")
    node.execute("INSERT INTO staff VALUES (1), (28000000)")
    with node.connect() as session:
        session.execute("BEGIN; DECLARE c CURSOR FOR SELECT length(body), n FROM"
                        " (SELECT repeat('x', 15000000) AS body OFFSET 0) large,"
                        " generate_series(1, length(body)) n; FETCH c")
        with pytest.raises(psycopg2.errors.OutOfMemory), open_stream(node) as stream:
            read_message(stream)
        session.execute("COMMIT")
    wait_until(lambda: not get_slot_column(node, "s", "active"))
    assert len(peek_rows(node, "s", "p")) == 2


@pytest.mark.parametrize("row_filter, is_warned", [
    ("tenant::int = 7", False), ("id::text = '7'", False), ("tenant::uuid IS NULL", False),
    ("document::text = ''", False), ("tenant::jsonb ? 'a'", False), ("tags[1] = 'a'", False),
    ("tags[1:2] = '{a}'", False), ("tags::int[] = '{1}'", False), ("flag::text = 'true'", True),
    ("tenant = '7' AND id IN (1, 2) OR NOT flag", False), ("tenant::varchar = 'a'", False),
    ("id % 4 = 0 AND id / 2 > 1", False), ("tenant LIKE 'a%' OR tenant NOT ILIKE 'b%'", False),
    ("document ->> 'a' = 'b'", False), ("id::bigint > '7'::int", False), ("id > 1.5", False),
    ("10 / id > 0", True), ("id % 0 = 0", True), ("id + 1 > 0", True), ("id::int2 = 1", True),
    ("(document -> 'a')::int = 1", True), ("'a' LIKE tenant", True)])
def test_filter_is_refused_as_in_postgres_or_warned_about(connection, postgres, row_filter,
                                                          is_warned):
    notices, sql_states = collect_notices(connection), []
    with postgres.connect() as reference:
        for session in connection, reference:
            session.execute("BEGIN; CREATE TABLE accounts (id int, tenant text, tags text[],"
                            " flag bool, document jsonb)")
            sql_states.append(capture_sql_state(
                session, f"CREATE PUBLICATION p FOR TABLE accounts WHERE ({row_filter})"))
            session.execute("ROLLBACK")
    assert sql_states[0] == sql_states[1] and sql_states[0] in (SUCCESS, "0A000")
    assert notices == ['the row filter of table "accounts" may fail for some rows'] * is_warned
