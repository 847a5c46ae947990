"""Each program in frameworks/ prints the same on Walshift as on PostgreSQL."""

import subprocess
import sys

import pytest

from harness.gateway import start_gateway
from harness.system import run_command
from tests.clients.programs import (DIRECTORY, JAVA_COMMAND, get_address, make_environment,
                                    make_jdbc_url, make_url)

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


def make_django_command(server):
    return [sys.executable, DIRECTORY / "frameworks/use_django.py", "serve"]


def make_hibernate_command(server):
    libraries = sorted((DIRECTORY.parents[1] / "build/hibernate/dependency").glob("*.jar"))
    return [*JAVA_COMMAND, f"--class-path={':'.join(map(str, libraries))}",
            DIRECTORY / "hibernate/UseHibernate.java", make_jdbc_url(server),
            DIRECTORY / "hibernate/db/migration"]


@pytest.mark.parametrize("make_command", [make_django_command, make_hibernate_command],
                         ids=["django", "hibernate"])
def test_application_continues_after_a_switchover(cluster, postgres, tmp_path_factory,
                                                  make_command):
    def run_application(server, interrupt):
        lines = []
        with subprocess.Popen(make_command(server), cwd=tmp_path_factory.mktemp("application"),
                              env=make_environment(server) | {"PGDATABASE": "postgres"}, text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            for request in "first@example.com\n", "second@example.com\n":
                if lines:
                    interrupt()
                process.stdin.write(request)
                process.stdin.flush()
                while (line := process.stdout.readline()) != request:
                    assert line, "the application has ended"
                    lines.append(line)
        assert process.returncode == 0
        return lines

    postgres.execute("DROP SCHEMA IF EXISTS public CASCADE; CREATE SCHEMA public")
    expected = run_application(postgres, lambda: None)
    with start_gateway(cluster) as gateway:
        assert run_application(
            get_address(gateway),
            lambda: cluster.switch_primary(cluster.get_standbys()[0])) == expected
