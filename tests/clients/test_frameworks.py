"""Each program in frameworks/ prints the same on Walshift as on PostgreSQL."""

import sys

import pytest

from harness.system import run_command
from tests.clients.programs import DIRECTORY, make_environment, make_url

COMMANDS = {
    "rails": [["ruby", "use_active_record.rb"]],
    "django": [[sys.executable, "use_django.py", stage] for stage in ("create", "change")],
    **{name: [["node", f"use_{name}.js"]] for name in ("sequelize", "typeorm", "drizzle")},
}


@pytest.mark.parametrize("framework", COMMANDS)
def test_framework_behaves_as_on_postgresql(node, postgres, tmp_path_factory, framework):
    def run_programs(server):
        directory = tmp_path_factory.mktemp(framework)
        environment = make_environment(server) | {"PGDATABASE": "postgres",
                                                  "DATABASE_URL": make_url(server)}
        return "".join(run_command(interpreter, DIRECTORY / "frameworks" / program, *arguments,
                                   env=environment, cwd=directory).stdout
                       for interpreter, program, *arguments in COMMANDS[framework])

    postgres.execute("DROP SCHEMA IF EXISTS public, drizzle CASCADE; CREATE SCHEMA public")
    expected = run_programs(postgres)
    assert "@example.com" in expected
    assert run_programs(node) == expected
