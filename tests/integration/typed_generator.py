"""Generates random expressions, queries and writes over the types of expression_grammar.ini.

SQL does not define which of two errors a statement reports. So an operand is always an expression
that PostgreSQL has already evaluated on each row of the constant table `sample`, and a write that
can fail changes one row.
"""

import configparser
import random
import re
from collections.abc import Generator
from pathlib import Path

SAMPLE_ROW_COUNT = 12
MAX_OPERAND_LENGTH = 160
TIME_ZONES = ["UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata"]

ORDER_SCHEMA = [
    "CREATE TABLE customer (id int PRIMARY KEY, email text, is_active bool NOT NULL DEFAULT true,"
    " referrer_id int REFERENCES customer ON DELETE SET NULL ON UPDATE CASCADE)",
    "CREATE UNIQUE INDEX ON customer (lower(email)) WHERE is_active",
    "CREATE TABLE purchase (id int PRIMARY KEY, state status DEFAULT 'new',"
    " customer_id bigint REFERENCES customer ON UPDATE CASCADE)",
    "CREATE INDEX ON purchase (customer_id DESC, state) WHERE state <> 'shipped'",
    "CREATE TABLE line (purchase_id int REFERENCES purchase ON DELETE CASCADE ON UPDATE RESTRICT,"
    " number int, quantity int CHECK (quantity > 0), PRIMARY KEY (purchase_id, number))",
]

QUERIES = [
    "SELECT id FROM sample WHERE $bool ORDER BY id",
    "SELECT id FROM sample WHERE $bool AND $column $compare $same ORDER BY id",
    "SELECT id FROM sample WHERE $column $compare $literal ORDER BY $column $direction, id",
    "SELECT id FROM sample WHERE $column IN ($literal, $literal) ORDER BY id",
    "SELECT id, $any FROM sample ORDER BY $sortable $direction, id LIMIT 5",
    "SELECT array_agg(id ORDER BY id) FROM sample GROUP BY $sortable ORDER BY 1",
    "SELECT DISTINCT ON ($column) id FROM sample ORDER BY $column $direction, id",
    "SELECT count(DISTINCT $sortable), count($any) FILTER (WHERE $bool) FROM sample",
    "SELECT $aggregate FROM sample",
    "SELECT id % 3, $aggregate FROM sample GROUP BY 1 ORDER BY 1",
    "SELECT id, $ranking OVER (ORDER BY $sortable $direction) FROM sample ORDER BY id",
    "SELECT id, $window OVER (PARTITION BY $bool ORDER BY id $frame) FROM sample ORDER BY id",
    "SELECT id, row_id FROM sample JOIN stored ON $stored = $same ORDER BY 1, 2",
    "SELECT id FROM sample WHERE $same NOT IN (SELECT $stored FROM stored WHERE row_id < 4)"
    " ORDER BY 1",
    "SELECT id, $number FROM sample UNION ALL SELECT -id, $number FROM sample ORDER BY 1",
    "SELECT count(*) FROM (SELECT $same FROM sample EXCEPT SELECT $stored FROM stored) s",
    "SELECT row_id, $stored FROM stored WHERE $stored $compare $literal"
    " ORDER BY $stored $direction, row_id",
    "SELECT row_id FROM stored WHERE stored_bool AND stored_numeric > $id ORDER BY 1",
    "SELECT row_id FROM stored WHERE stored_jsonb ->> 'b' = '1' ORDER BY 1",
    "SELECT * FROM stored WHERE row_id = $id",
    "SELECT * FROM customer WHERE lower(email) = lower($email) AND is_active",
    "SELECT id FROM purchase WHERE customer_id < $id AND state <> 'shipped'"
    " ORDER BY customer_id DESC, state, id",
    "SELECT c.*, p.*, l.* FROM customer c FULL JOIN purchase p ON customer_id = c.id"
    " LEFT JOIN line l ON purchase_id = p.id ORDER BY c.id, p.id, number",
]

WRITES = [
    "INSERT INTO stored (row_id, $stored) SELECT $id, $same FROM sample WHERE id = $id"
    " ON CONFLICT (row_id) DO UPDATE SET $stored = excluded.$stored RETURNING $stored",
    "UPDATE stored SET $stored = $same FROM sample WHERE id = $id AND row_id = $id"
    " RETURNING $stored",
    "UPDATE stored SET $stored = $any FROM sample WHERE id = $id AND row_id = $id"
    " RETURNING $stored",
    "UPDATE stored SET $stored = $literal WHERE row_id = $id RETURNING stored.*",
    "UPDATE stored SET stored_int_array[$count] = $id WHERE row_id = $id"
    " RETURNING stored_int_array",
    "INSERT INTO customer VALUES ($id, $email, $id > 3, nullif($id, 1)) RETURNING *",
    "INSERT INTO customer VALUES ($id, $email) ON CONFLICT (lower(email)) WHERE is_active"
    " DO UPDATE SET email = excluded.email RETURNING *",
    "INSERT INTO purchase (id, customer_id) VALUES ($id, $id) ON CONFLICT DO NOTHING RETURNING *",
    "INSERT INTO line VALUES ($id, $count, $count) ON CONFLICT (purchase_id, number)"
    " DO UPDATE SET quantity = line.quantity + excluded.quantity RETURNING *",
    "UPDATE customer SET $customer_change WHERE id = $id RETURNING *",
    "UPDATE purchase SET $purchase_change WHERE id = $id RETURNING *",
    "DELETE FROM $order_table WHERE id = $id RETURNING *",
]

STATEMENT_CHOICES = {
    "id": [str(row_id + 1) for row_id in range(SAMPLE_ROW_COUNT)],
    "direction": ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"],
    "email": ["'a@x'", "'A@x'", "'b@x'", "'c@x'", "'D@x'", "'d@X'", "NULL"],
    "order_table": ["customer", "purchase"],
    "customer_change": ["id = $id", "email = $email", "is_active = NOT is_active"],
    "purchase_change": ["id = $id", "customer_id = $id", "state = 'shipped'", "state = DEFAULT"],
    "ordered": ["$number", "$string", "$datetime", "$time", "$interval", "$enum", "$array"],
    "aggregate": [
        "min($ordered ORDER BY id)", "max($ordered ORDER BY id)", "sum($number ORDER BY id)",
        "avg($number ORDER BY id)", "sum($interval)", "avg($interval)", "stddev($exact)",
        "var_pop($exact)", "bool_and($bool)", "bool_or($bool)", "every($bool)", "bit_or($integer)",
        "bit_and($integer)", "string_agg($string, $separator ORDER BY id)",
        "array_agg($scalar ORDER BY id)", "json_agg($any ORDER BY id)",
        "jsonb_agg($any ORDER BY id)", "jsonb_object_agg(id, $any)",
        "json_object_agg(id, $any ORDER BY id)",
        "percentile_cont(0.5) WITHIN GROUP (ORDER BY $int4)"],
    "ranking": ["rank()", "dense_rank()", "count(*)", "sum($exact)", "percent_rank()"],
    "window": ["row_number()", "lag($any)", "lead($any, 2)", "first_value($any)",
               "last_value($any)", "sum($integer)", "avg($integer)", "ntile(3)"],
    "frame": ["", "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING"],
}


class TypedGenerator:
    def __init__(self, seed: int, postgres_major_version: int) -> None:
        self.random = random.Random(seed)
        self.postgres_major_version = postgres_major_version
        grammar = configparser.ConfigParser(interpolation=None, delimiters="=")
        grammar.read(Path(__file__).with_name("expression_grammar.ini"), encoding="utf-8")
        self.choices = STATEMENT_CHOICES | {
            name: self.split_alternatives(text) for name, text in grammar["choices"].items()}
        self.types = {name: grammar[name] for name in grammar.sections() if name != "choices"}
        self.sortable_types = [name for name in self.types if name != "json"]
        self.operands = {name: [f"sample_{name}"] for name in self.types}
        self.templates = [(name, template) for name, section in self.types.items()
                          for template in self.split_alternatives(section["expressions"])]

    def split_alternatives(self, text: str) -> list[str]:
        return [part.removeprefix("18:") for part in re.split(" ; |\n", text.strip())
                if self.postgres_major_version >= 18 or not part.startswith("18:")]

    def generate_literal(self, type_name: str) -> str:
        section = self.types[type_name]
        text = self.random.choice(self.split_alternatives(section["literals"]))
        return f"({'NULL' if self.random.random() < 0.06 else text}::{section['type']})"

    def expand_symbol(self, name: str) -> str:
        if name in self.choices:
            return self.expand_template(self.random.choice(self.choices[name]))
        return self.random.choice([f"sample_{name}", self.generate_literal(name),
                                   self.generate_literal(name),
                                   self.random.choice(self.operands[name])])

    def expand_template(self, template: str) -> str:
        return re.sub(r"\$(\w+)", lambda match: self.expand_symbol(match[1]), template)

    def expand_statement(self, template: str) -> str:
        """$column, $stored, $literal and $same all have one random type."""
        name = self.random.choice(self.sortable_types if template in QUERIES else [*self.types])
        self.choices |= {"column": [f"sample_{name}"], "stored": [f"stored_{name}"],
                         "same": [f"${name}"],
                         "literal": [self.generate_literal(name) for _ in range(3)]}
        return self.expand_template(template)

    def generate_schema(self) -> list[str]:
        sample_columns = ", ".join(
            f"sample_{name} {section['type']}" for name, section in self.types.items())
        stored_columns = ", ".join(f"stored_{name} {section.get('stored_type', section['type'])}"
                                   for name, section in self.types.items())
        return [
            f"SET TIME ZONE '{self.random.choice(TIME_ZONES)}'",
            "CREATE TYPE status AS ENUM ('new', 'paid', 'shipped')",
            "ALTER TYPE status ADD VALUE 'on hold' BEFORE 'paid'",
            f"CREATE TABLE sample (id int PRIMARY KEY, {sample_columns})",
            f"CREATE TABLE stored (row_id int PRIMARY KEY, {stored_columns})",
            "CREATE INDEX ON stored (stored_numeric DESC) WHERE stored_bool",
            "CREATE INDEX ON stored ((stored_jsonb ->> 'b'))",
            *(self.expand_template(f"CREATE INDEX ON {table} ({table}_{name} $direction)")
              for table in ["sample", "stored"] for name in self.sortable_types
              if self.random.random() < 0.7),
            *(f"INSERT INTO sample VALUES ({row_id}, "
              f"{', '.join(map(self.generate_literal, self.types))})"
              for row_id in self.choices["id"]),
            "INSERT INTO stored (row_id) SELECT id FROM sample",
            *ORDER_SCHEMA]

    def generate_statements(self) -> Generator[str, bool, None]:
        """The caller sends back whether PostgreSQL accepted the statement."""
        while True:
            for _ in range(3):
                name, template = self.random.choice(self.templates)
                expression = f"({self.expand_template(template)})"
                is_accepted = yield f"SELECT {expression} FROM sample ORDER BY id"
                if is_accepted and len(expression) <= MAX_OPERAND_LENGTH:
                    self.operands[name].append(expression)
            yield self.expand_statement(self.random.choice(QUERIES))
            yield self.expand_statement(self.random.choice(WRITES))
