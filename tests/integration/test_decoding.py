"""The output plugins, compared with PostgreSQL's on seeded random DML and DDL."""

import copy
import random
import re

import pytest

from harness.postgres import DEBIAN_BINARY_DIRECTORY, start_postgres

LITERALS = {
    "int2": ["-32768", "7"],
    "int8": ["9223372036854775807", "0"],
    "float4": ["1.1", "NaN"],
    "float8": ["1e300", "-Infinity", "-0"],
    "numeric(10, 2)": ["1.005", "NaN", "-3"],
    "bool": ["t", "f"],
    "text": ["", "it''s", 'a"b\\c/d', "line\n\té\x01"],
    "varchar(9)": ["x", "y "],
    "char(3)": ["x", "xyz"],
    "bytea": ["\\x00ff", ""],
    "date": ["2024-02-29", "infinity"],
    "time": ["23:59:59.5"],
    "timestamp(3)": ["1999-12-31 23:59:59.12345"],
    "timestamptz": ["2024-06-01 12:00+02"],
    "interval": ["1 year 2 days 03:04:05"],
    "uuid": ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
    "json": ['{"b": 1,  "a": [null]}'],
    "jsonb": ['{"b": 1.0,  "a": [null]}', '"x"'],
    "pg_lsn": ["16/B374D848"],
    "name": ["x"],
    "oid": ["4294967295"],
    '"char"': ["x", ""],
    "xid": ["4294967295"],
    "xid8": ["18446744073709551615"],
    "mood": ["sad", "it''s", ""],
    '"Stage"': ["in transit"],
    "depot.mood": ["busy"],
    "numeric": ["-Infinity", "1e-30", "12345678901234567890.12300"],
}
LITERALS |= {f"{type_name}[]": ["{}", "{" + "".join(
    '"' + re.sub(r'["\\]', r"\\\g<0>", text) + '",' for text in texts) + "NULL}"]
    for type_name, texts in LITERALS.items()}
TABLES = ["keyed", '"Sales"."order"', "indexed", "keyless"]
SCHEMA = """
    DROP SCHEMA IF EXISTS public, depot, "Sales" CASCADE;
    DROP PUBLICATION IF EXISTS identified, inserts, filtered;
    CREATE SCHEMA public;
    CREATE SCHEMA "Sales";
    CREATE TYPE mood AS ENUM ('sad', 'it''s', '');
    CREATE SCHEMA depot;
    CREATE TYPE depot.mood AS ENUM ('busy');
    CREATE TYPE "Stage" AS ENUM ('in transit');
    CREATE TABLE keyed (id int PRIMARY KEY, "user" text);
    CREATE TABLE "Sales"."order" (id int PRIMARY KEY, "user" text);
    ALTER TABLE "Sales"."order" REPLICA IDENTITY FULL;
    CREATE TABLE indexed ("user" text, id int NOT NULL UNIQUE);
    ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_id_key;
    CREATE TABLE keyless (id int, "user" text);
    CREATE PUBLICATION identified FOR TABLE keyed, indexed, TABLES IN SCHEMA "Sales";
    CREATE PUBLICATION inserts FOR ALL TABLES WITH (publish = 'insert');
    CREATE PUBLICATION filtered FOR TABLE keyed (id, "user") WHERE (mod(id, 2) = 0),
        "Sales"."order" WHERE ("user" > 'b');
"""
WAL2JSON_DETAILS = ("include-xids=1 include-timestamp=1 include-lsn=1 include-pk=1 "
                    "include-type-oids=1 include-not-null=1 include-column-positions=1")
OPTION_SETS = {
    "test_decoding": ["skip-empty-xacts=1 include-timestamp=1", "include-xids=0"],
    "pgoutput": ["proto_version=1 publication_names=identified,inserts messages=true",
                 "proto_version=3 publication_names=identified binary=true streaming=on",
                 "proto_version=4 publication_names=identified streaming=parallel origin=none",
                 "proto_version=4 publication_names=inserts binary=true origin=any messages=true",
                 "proto_version=1 publication_names=filtered"],
    "wal2json": [f"format-version={version} {options}" for version in (1, 2) for options in [
        "", WAL2JSON_DETAILS, "pretty-print=1", "write-in-chunks=1", "include-typmod=0",
        "include-schemas=0 include-types=0 include-transaction=0 actions=insert,delete",
        "add-tables=public.*,Sales.x filter-tables=*.keyless filter-msg-prefixes=audit"]],
}


class WorkloadGenerator:
    """Each statement changes one row, because PostgreSQL's scan order differs from Walshift's."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.columns = {table: {'"user"': "text"} for table in TABLES}
        self.ids = {table: [] for table in TABLES}
        self.counter = 0

    def generate_literal(self, type_name):
        return self.random.choice(["NULL", *(f"'{text}'" for text in LITERALS[type_name])])

    def generate_insert(self, table):
        self.ids[table].append(self.counter)
        values = ", ".join(map(self.generate_literal, self.columns[table].values()))
        return (f"INSERT INTO {table} (id, {', '.join(self.columns[table])}) "
                f"VALUES ({self.counter}, {values})")

    def generate_write(self, table):
        ids = self.ids[table]
        if not ids:
            return self.generate_insert(table)
        old_id = ids.pop(self.random.randrange(len(ids)))
        if self.random.random() < 0.3:
            return f"DELETE FROM {table} WHERE id = {old_id}"
        ids.append(self.random.choice([old_id, self.counter]))
        name, type_name = self.random.choice(list(self.columns[table].items()))
        return (f"UPDATE {table} SET id = {ids[-1]}, {name} = {self.generate_literal(type_name)} "
                f"WHERE id = {old_id}")

    def generate_alter_table(self, table):
        columns = self.columns[table]
        name, new_name = self.random.choice(list(columns)), f"c{self.counter}"
        action = self.random.choice(["add", "add", "add", "drop", "rename", "convert"])
        if action == "add" or name == '"user"':
            type_name = columns[new_name] = self.random.choice(list(LITERALS))
            default = self.generate_literal(type_name)
            return f"ALTER TABLE {table} ADD {new_name} {type_name} DEFAULT {default}"
        if action == "convert":
            columns[name] = "text"
            return f"ALTER TABLE {table} ALTER {name} TYPE text"
        type_name = columns.pop(name)
        if action == "drop":
            return f"ALTER TABLE {table} DROP {name}"
        columns[new_name] = type_name
        return f"ALTER TABLE {table} RENAME {name} TO {new_name}"

    def generate_truncate(self, table):
        self.ids[table], self.ids["keyless"] = [], []
        return f"TRUNCATE {table}, keyless " + self.random.choice(["", "RESTART IDENTITY CASCADE"])

    def generate_message(self, table):
        return (f"{self.generate_insert(table)}; "
                f"SELECT pg_logical_emit_message(true, 'audit', '{table}')")

    def generate_transaction(self):
        generators = [self.generate_insert, self.generate_write, self.generate_alter_table,
                      self.generate_truncate, self.generate_message]
        statements = []
        for generate in self.random.choices(generators, [30, 50, 15, 2, 3],
                                            k=self.random.randint(1, 6)):
            self.counter += 1
            tables_before = copy.deepcopy((self.columns, self.ids))
            statements.append(generate(self.random.choice(TABLES)))
            if len(statements) > 1 and self.random.random() < 0.1:
                self.columns, self.ids = tables_before
                statements[-1] = f"SAVEPOINT attempt; {statements[-1]}; ROLLBACK TO attempt"
        return f"BEGIN; {'; '.join(statements)}; COMMIT"


def generate_all_literals():
    """Yields statements that write every literal, which the random workload does not guarantee."""
    for type_name, texts in LITERALS.items():
        rows = ", ".join(f"('{text}')" for text in texts)
        yield (f'CREATE TABLE "Sales".typed (value {type_name}); '
               f'INSERT INTO "Sales".typed VALUES {rows}; DROP TABLE "Sales".typed')


def generate_identity_changes():
    """Yields a transaction in which one table has each replica identity in turn."""
    writes = "INSERT INTO varied VALUES (1, 2); UPDATE varied SET id = 3; DELETE FROM varied"
    yield "; ".join(f"{statement}; {writes}" for statement in [
        "CREATE TABLE varied (id int, code int NOT NULL)",
        "ALTER TABLE varied ADD PRIMARY KEY (id)",
        "ALTER TABLE varied REPLICA IDENTITY NOTHING",
        "CREATE UNIQUE INDEX varied_code ON varied (code)",
        "ALTER TABLE varied REPLICA IDENTITY USING INDEX varied_code",
        "ALTER TABLE varied REPLICA IDENTITY FULL"])


def normalize_text(messages):
    pattern = rb'(?<=^BEGIN) .*|(?<=^COMMIT) .*|((?:xid|lsn|timestamp)":)(\d+|"[^"]*")'
    return [re.sub(pattern, rb"\1?", message) for message in messages]


def normalize_pgoutput(messages):
    """Removes LSNs, xids and times, and replaces each OID with its latest Relation message."""
    relations, type_messages, normalized = {}, set(), []
    for message in messages:
        kind = message[:1]
        if kind == b"R":
            relations[message[1:5]] = message[5:]
        elif kind == b"Y":
            type_messages.add(message)
        elif kind in b"BC":
            normalized.append((kind, len(message)))
        elif kind == b"M":
            normalized.append((message[:2], message[10:]))
        elif kind == b"T":
            normalized.append((message[:6], [relations[message[offset:offset + 4]]
                                             for offset in range(6, len(message), 4)]))
        else:
            normalized.append((kind, message[5:], relations[message[1:5]]))
    return [*normalized, type_messages]


def replace_type_oids(server, plugin, messages):
    """Replaces the OIDs of user-defined types, which differ between servers, with their names."""
    for oid, name in server.execute(
            "SELECT oid, typname FROM pg_type WHERE typname ~ 'mood|Stage'"):
        binary_oid = re.escape(oid.to_bytes(4, "big"))
        # In pgoutput, an OID starts a Type message, or follows a column name or an array's flags.
        pattern = (rb"(?<=^Y)%s|(?<=[\x00\x01])%s" % (binary_oid, binary_oid)
                   if plugin == "pgoutput" else rb"(?<=[\[,:])%d\b" % oid)
        messages = [message if message[:1] in b"BCMT" else re.sub(pattern, name.encode(), message)
                    for message in messages]
    return messages


def peek_changes(server, slot_name, options):
    return [data for (data,) in server.execute(
        "SELECT data FROM pg_logical_slot_peek_binary_changes(%s, NULL, NULL, VARIADIC %s::text[])",
        [slot_name, options.replace("=", " ").split()])]


@pytest.fixture(scope="module")
def postgres(postgres_binary_directory):
    settings = {"fsync": "off", "autovacuum": "off",
                "output_plugin_libraries": ", ".join(OPTION_SETS)}
    with start_postgres(postgres_binary_directory, settings=settings) as reference:
        yield reference.get_primary()


@pytest.fixture(scope="module")
def plugins(postgres_binary_directory):
    """wal2json is installed only for Debian's PostgreSQL."""
    return [plugin for plugin in OPTION_SETS
            if plugin != "wal2json" or postgres_binary_directory == DEBIAN_BINARY_DIRECTORY]


@pytest.fixture(scope="module", params=[(1, "8MB"), (2, "1kB"), (3, "4kB")], ids=str)
def servers(request, start_shared_cluster, postgres, plugins):
    """Walshift and PostgreSQL, each with the same backlog in one slot per plugin."""
    seed, spill_threshold = request.param  # A low threshold makes the transactions chunked.
    node = start_shared_cluster(1, {"transaction_spill_threshold": spill_threshold}).nodes[0]
    generator = WorkloadGenerator(seed)
    transactions = [generator.generate_transaction() for _ in range(200)]
    transactions += [*generate_all_literals(), *generate_identity_changes()]
    for server in node, postgres:
        with server.connect() as session:
            session.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
            session.execute(SCHEMA)
            for plugin in plugins:
                session.execute("SELECT pg_create_logical_replication_slot(%s, %s)", [plugin] * 2)
            session.execute("SELECT pg_logical_emit_message(false, 'heartbeat', 'start')")
            for transaction in transactions:
                session.execute(transaction)
    return node, postgres


@pytest.mark.parametrize("plugin, options", [
    (plugin, options) for plugin, option_sets in OPTION_SETS.items() for options in option_sets])
def test_output_equals_postgres(servers, plugins, plugin, options):
    if plugin not in plugins:
        pytest.skip(f"POSTGRES_BINARY_DIRECTORY has no {plugin}")
    if ("proto_version=4" in options
            and int(servers[1].fetch_value("SHOW server_version_num")) < 160000):
        pytest.skip("protocol 4 needs PostgreSQL 16 or later in POSTGRES_BINARY_DIRECTORY")
    normalize_messages = normalize_pgoutput if plugin == "pgoutput" else normalize_text
    actual, expected = (
        normalize_messages(replace_type_oids(server, plugin, peek_changes(server, plugin, options)))
        for server in servers)
    assert len(expected) > 100
    for actual_message, expected_message in zip(actual, expected, strict=True):
        assert actual_message == expected_message, f"\n{actual_message}\n{expected_message}"


def test_backlog_across_ddl_decodes_identically_on_all_restarted_nodes(cluster):
    primary = cluster.get_primary()
    for statement in ["CREATE TABLE t (a int)",
                      "SELECT pg_create_logical_replication_slot('s', 'test_decoding')",
                      "INSERT INTO t VALUES (1)", "ALTER TABLE t ALTER a TYPE text",
                      "ALTER TABLE t RENAME TO u", "INSERT INTO u VALUES ('x')", "DROP TABLE u"]:
        primary.execute(statement)
    cluster.wait_for_replay()
    for node in cluster.nodes * 2:
        node.execute("CHECKPOINT")
        primary.execute("CREATE TABLE unrelated (); DROP TABLE unrelated")
    cluster.kill()
    cluster.start()
    for node in cluster.nodes:
        assert peek_changes(node, "s", "skip-empty-xacts=1 include-xids=0") == [
            b"BEGIN", b"table public.t: INSERT: a[integer]:1", b"COMMIT",
            b"BEGIN", b"table public.u: INSERT: a[text]:'x'", b"COMMIT"]
