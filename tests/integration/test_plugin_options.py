"""Every output plugin option, with valid and invalid values, compared with the originals."""

import itertools
import random
import re

import psycopg
import psycopg2
import pytest

from harness.system import wait_until
from tests.integration.slot_support import get_slot_column, open_cursor
from tests.integration.test_decoding import (  # noqa: F401 (fixtures)
    LITERALS, normalize_pgoutput, normalize_text, plugins, postgres, replace_type_oids)

TYPE_NAMES = [*LITERALS, *(name + suffix for suffix in ["", "[]"] for name in [
    "bpchar", "char", "varchar", "numeric(5)", "numeric(5, -2)", "time(0)", "timestamptz(6)",
    "interval(2)", "float(10)"]), "interval year", "interval second"]
SCHEMA = f"""
    CREATE TYPE mood AS ENUM ('sad');
    CREATE SCHEMA depot;
    CREATE TYPE depot.mood AS ENUM ('busy');
    CREATE TYPE "Stage" AS ENUM ('in transit');
    CREATE TABLE keyed (id serial PRIMARY KEY, code varchar(5) DEFAULT 'x', note text DEFAULT NULL,
                        state depot.mood DEFAULT 'busy');
    CREATE TABLE depot."a b.c,d" (id int NOT NULL, price numeric);
    ALTER TABLE depot."a b.c,d" REPLICA IDENTITY FULL;
    CREATE TABLE "*" (id int);
    CREATE TABLE typed ({", ".join(f"c{index} {name}" for index, name in enumerate(TYPE_NAMES))});
    CREATE PUBLICATION "All" FOR ALL TABLES;
    CREATE PUBLICATION keyed FOR TABLE keyed"""
WORKLOAD = """
    INSERT INTO keyed DEFAULT VALUES; UPDATE keyed SET id = 2; DELETE FROM keyed; TRUNCATE keyed;
    INSERT INTO depot."a b.c,d" VALUES (1, NULL); UPDATE depot."a b.c,d" SET price = 'NaN';
    INSERT INTO "*" VALUES (1); INSERT INTO typed DEFAULT VALUES;
    SELECT pg_logical_emit_message(true, prefix, 'x') FROM unnest('{a,b,a b,*}'::text[]) prefix"""

# The original pgoutput refuses the short spellings, which Walshift accepts.
WORDS = ["TRUE", "false", "on", "off", "", "2"]
BOOLEANS = [*WORDS, "1", "0", "y", "n"]
LISTS = ["", " ", ",", "a", "a,", ",a", " a , b ", "a,,b", "a b", r"a\ b", "*"]
TABLE_LISTS = [*LISTS, "*.*", "public.keyed", "PUBLIC.KEYED", " *.keyed , depot.* ", "public.",
               ".keyed", "public. keyed", "public.keyed,", r"public.\*", r"depot.a\ b.c\,d",
               r"depot.a\ b\.c\,d", "depot.a b", '"public"."keyed"', "public.key*", r"\*.keyed"]
WAL2JSON_FLAGS = ["pretty-print", "write-in-chunks", *(f"include-{name}" for name in [
    "transaction", "xids", "timestamp", "origin", "lsn", "schemas", "types", "typmod", "type-oids",
    "domain-data-type", "column-positions", "not-null", "default", "pk"])]
OPTION_VALUES = {
    "test_decoding": dict.fromkeys(
        ["include-xids", "include-timestamp", "force-binary", "skip-empty-xacts", "only-local",
         "stream-changes", "Include-Xids"], BOOLEANS) | {"include-rewrites": ["0", ""]},
    "wal2json": dict.fromkeys(WAL2JSON_FLAGS, BOOLEANS) | {
        "add-tables": TABLE_LISTS, "filter-tables": TABLE_LISTS, "add-msg-prefixes": LISTS,
        "filter-msg-prefixes": LISTS, "filter-origins": ["", "0", "1, 2", "1 2"],
        "actions": [*LISTS, "insert", "INSERT", " update , truncate", '"delete"', "delete,"],
        "format-version": ["", "0", "1", " 2", "3", "x"], "include-unchanged-toast": ["0"],
        "unknown": ["1"]},
    "pgoutput": dict.fromkeys(["binary", "messages", "streaming"], WORDS) | {
        "two_phase": ["off", "x"], "proto_version": ["0", "1", "3", "5", "x", "-1"],
        "publication_names": ["keyed", "KEYED", ' "All" , keyed', "keyed,keyed", "keyed,", "a b",
                              '"All']},
}
BASE_OPTIONS = {"test_decoding": [{}],
                "wal2json": [{"format-version": "1"}, {"format-version": "2"}],
                "pgoutput": [{"proto_version": "2", "publication_names": '"All"'}]}


@pytest.fixture(scope="module")
def servers(shared_node, postgres, plugins):  # noqa: F811
    for server in shared_node, postgres:
        server.execute(SCHEMA)
        for plugin in plugins:
            server.execute("SELECT pg_create_logical_replication_slot(%s, %s)", [plugin] * 2)
        server.execute(WORKLOAD)
    return shared_node, postgres


@pytest.fixture(params=OPTION_VALUES)
def plugin(request, plugins):  # noqa: F811
    if request.param not in plugins:
        pytest.skip(f"POSTGRES_BINARY_DIRECTORY has no {request.param}")
    return request.param


def normalize_messages(session, plugin, messages):
    if plugin == "wal2json":  # The patterns for LSNs, times and OIDs expect no space before them.
        messages = [re.sub(rb'(?<=[:,]) (?="?\d)', b"", message) for message in messages]
    normalize = normalize_pgoutput if plugin == "pgoutput" else normalize_text
    return normalize(replace_type_oids(session, plugin, messages))


def peek_outcome(session, plugin, options):
    """Returns the messages or the SQLSTATE."""
    try:
        rows = session.execute(
            "SELECT data FROM pg_logical_slot_peek_binary_changes(%s, NULL, NULL,"
            " VARIADIC %s::text[])", [plugin, list(itertools.chain(*options.items()))])
    except psycopg.Error as error:
        return [error.sqlstate]
    return normalize_messages(session, plugin, [data for (data,) in rows])


def check_option_sets(servers, plugin, option_sets, setup=""):
    differences = []
    with servers[0].connect() as session, servers[1].connect() as reference:
        for connection in session, reference:
            connection.execute(setup)
        for base, options in itertools.product(BASE_OPTIONS[plugin], option_sets):
            outcomes = [peek_outcome(connection, plugin, base | options)
                        for connection in (session, reference)]
            differences += [f"{base | options}\n  expected {expected}\n  actual   {actual}"
                            for actual, expected in itertools.zip_longest(*outcomes)
                            if actual != expected][:1]
    assert not differences, "\n".join(differences)


def test_each_value_of_each_option(servers, plugin):
    check_option_sets(servers, plugin, [
        {name: value} for name, values in OPTION_VALUES[plugin].items() for value in values])


def test_combinations_of_flags(servers, plugin):
    generator = random.Random(1)
    flags = [name for name, values in OPTION_VALUES[plugin].items()
             if "TRUE" in values and name.islower()]
    option_sets = [{name: generator.choice(["on", "off"]) for name in flags} for _ in range(60)]
    # Without types, wal2json's format 1 leaves columnoptionals empty. Walshift fills it.
    check_option_sets(servers, plugin, [
        options for options in option_sets
        if (options.get("include-types"), options.get("include-not-null")) != ("off", "on")])


@pytest.mark.parametrize("search_path", ["''", "depot, public"])
def test_type_names_follow_the_search_path(servers, plugin, search_path):
    check_option_sets(servers, plugin, [{}], f"SET search_path = {search_path}")


def stream_transaction(server, plugin, option_list):
    """Returns the messages of the workload's transaction, or the SQLSTATE."""
    wait_until(lambda: not get_slot_column(server, plugin, "active"), "the slot's release")
    messages = []
    with open_cursor(server) as cursor:
        try:
            cursor.start_replication_expert(
                f"START_REPLICATION SLOT {plugin} LOGICAL 0/0 ({option_list})")
            while not messages or not re.match(rb'C|{"action":"C"', messages[-1]):
                messages.append(wait_until(cursor.read_message, "a message").payload)
        except psycopg2.Error as error:
            return error.pgcode
    return normalize_messages(server, plugin, messages)


def test_options_without_a_value(servers, plugin):
    base = "".join(f"\"{name}\" '{value}', " for name, value in BASE_OPTIONS[plugin][-1].items())
    # The first two are in `base`, and Walshift refuses the others.
    for name in OPTION_VALUES[plugin].keys() - {"proto_version", "publication_names", "two_phase",
                                                "include-rewrites"}:
        actual, expected = (stream_transaction(server, plugin, f'{base}"{name}"')
                            for server in servers)
        assert actual == expected, name
