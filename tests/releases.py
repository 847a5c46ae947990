"""The binaries of earlier releases, which `./run test` builds from the Git history."""

import os
from pathlib import Path

from harness.cluster import REPOSITORY

LATEST_RELEASE = "0.3.0"


def get_release_binary(version=LATEST_RELEASE):
    directory = Path(os.environ.get("WALSHIFT_RELEASES_DIRECTORY", REPOSITORY / "build/releases"))
    binary = directory / version / "build/release/walshift"
    assert binary.exists(), f"{binary} does not exist; `./run test` builds it"
    return binary
