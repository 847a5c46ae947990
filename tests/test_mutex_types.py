"""src/ locks through common/mutex.h, because -Wthread-safety and HeldMutexCount see no other."""

import re

from harness.cluster import REPOSITORY

SOURCE_DIRECTORY = REPOSITORY / "src"


def list_matching_files(pattern):
    return {str(path.relative_to(SOURCE_DIRECTORY)) for path in SOURCE_DIRECTORY.rglob("*.*")
            if re.search(pattern, path.read_text())}


def test_only_the_wrappers_use_library_mutexes():
    pattern = r"std::(\w*mutex|condition_variable)|pthread_(mutex|rwlock)|absl::Mutex"
    assert list_matching_files(pattern) == {"common/mutex.h"}


def test_only_locks_without_a_scope_use_library_types():
    assert list_matching_files(r"std::(lock_guard|(scoped|shared|unique)_lock)") == {
        "common/mutex.h", "node/replayer.h", "node/replayer.cc",
        "transaction/lock/lock_deadlocks.cc"}
