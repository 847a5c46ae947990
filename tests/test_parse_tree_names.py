"""The names with which src/ reads parse trees exist in libpg_query.

A misspelled field reads as absent, and a misspelled type or enumeration value matches nothing, so
either would silently ignore a clause.
"""

import re
from pathlib import Path

from harness.cluster import REPOSITORY

SCHEMA = Path("/usr/include/pg_query/pg_query.proto").read_text()
SOURCES = {path.name: text for module in ("sql", "server")
           for path in (REPOSITORY / "src" / module).rglob("*.*")
           if re.search(r"\bNode\b", text := path.read_text())}


def find_unknown_names(pattern, known_names):
    uses = {(file_name, name) for file_name, text in SOURCES.items()
            for name in re.findall(pattern, text)}
    assert uses
    return {(file_name, name) for file_name, name in uses if name not in known_names}


def test_fields_exist():
    names = {json_name or name for name, json_name
             in re.findall(r'\w+ (\w+) = \d+(?: \[json_name="(\w+)"\])?;', SCHEMA)}
    names.add("leadingOperations")  # sql/parser/node.h defines it.
    assert not find_unknown_names(r'\["(\w+)"\]', names)
    # Tables of clauses name their fields outside a subscript.
    assert not find_unknown_names(r'"([a-z]+[A-Z]\w+)"', names)


def test_node_types_exist():
    names = set(re.findall(r'json_name="(\w+)"', SCHEMA))
    assert not find_unknown_names(r'(?:has_type\(|type(?:\(\))? [=!]= )"([A-Z]_?[A-Z]*[a-z]\w*)"',
                                  names)
    assert not find_unknown_names(r'"([A-Z]\w+(?:Stmt|Expr))"', names)


def test_enumeration_values_exist():
    names = set(re.findall(r"^ +([A-Z]+_\w+) = \d+;", SCHEMA.split("enum Token")[0], re.MULTILINE))
    prefixes = "|".join({name.split("_")[0] for name in names} - {"A"})  # As in A_Expr.
    assert not find_unknown_names(rf'(?<!starts_with\()"((?:{prefixes})_\w+)(?<!_)"', names)
    assert not find_unknown_names(rf'starts_with\("((?:{prefixes})_\w+)"',
                                  {name[:size + 1] for name in names for size in range(len(name))})
