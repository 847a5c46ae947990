"""The modules of src/ depend on each other in one direction, as src/CMakeLists.txt declares."""

import graphlib
import re

import pytest

from harness.cluster import REPOSITORY

SOURCE_DIRECTORY = REPOSITORY / "src"


def read_dependencies():
    """Returns, in definition order, the modules that each module links, directly or not."""
    dependencies = {}
    text = (SOURCE_DIRECTORY / "CMakeLists.txt").read_text()
    for arguments in re.findall(r"^add_module\(([^)]*)\)", text, re.MULTILINE):
        module, *linked_modules = (name for name in arguments.split() if "::" not in name)
        assert set(linked_modules) <= set(dependencies), f"{module} links a later module"
        dependencies[module] = {module}.union(*map(dependencies.get, linked_modules))
    return dependencies | {"cli": {"cli", *dependencies}}


DEPENDENCIES = read_dependencies()


def find_matches(module, pattern):
    """Returns (file name, match) for each match of `pattern` in the sources of `module`."""
    return {(path.name, match) for path in (SOURCE_DIRECTORY / module).rglob("*.*")
            for match in re.findall(pattern, path.read_text())}


def test_every_directory_is_a_documented_module():
    text = (REPOSITORY / "docs/architecture.md").read_text()
    assert re.findall(r"^\| `(\w+)` \|", text, re.MULTILINE) == list(DEPENDENCIES)
    assert {path.name for path in SOURCE_DIRECTORY.iterdir() if path.is_dir()} == set(DEPENDENCIES)


@pytest.mark.parametrize("module", DEPENDENCIES)
def test_module_includes_and_declares_only_its_dependencies(module):
    uses = find_matches(module, r'(?:#include ["<](?=\w+/)|namespace walshift::)(\w+)')
    forbidden_modules = DEPENDENCIES.keys() - DEPENDENCIES[module]
    assert not {(name, other) for name, other in uses if other in forbidden_modules}
    assert not find_matches(module, r'#include "\.\..*')


@pytest.mark.parametrize("module", ["sql", "server"])
def test_subdirectories_have_no_dependency_cycle(module):
    sorter = graphlib.TopologicalSorter()
    for path in (SOURCE_DIRECTORY / module).rglob("*.*"):
        directory = str(path.parent.relative_to(SOURCE_DIRECTORY))
        included_directories = set(re.findall(r'#include "(.*)/', path.read_text()))
        sorter.add(directory, *included_directories - {directory})
    sorter.prepare()  # Raises CycleError, which lists the directories.


def test_transaction_files_have_no_dependency_cycle():
    """A header and its source file count as one."""
    sorter = graphlib.TopologicalSorter()
    for path in (SOURCE_DIRECTORY / "transaction").rglob("*.*"):
        name = str(path.relative_to(SOURCE_DIRECTORY).with_suffix(""))
        sorter.add(name, *set(re.findall(r'#include "(.*)\.h"', path.read_text())) - {name})
    sorter.prepare()


@pytest.mark.parametrize("module", ["consensus", "slot"])
def test_state_machine_uses_no_clock_thread_or_file(module):
    assert not find_matches(module, r"get_monotonic_time|get_wall_time|make_deadline|_clock::now"
                                    r"|std::j?thread|runtime::|filesystem|common/file\.h")
