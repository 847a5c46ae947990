"""The binary of the latest release, which `./run test` builds from the Git history."""

import os
from pathlib import Path

from harness.cluster import REPOSITORY

LATEST_RELEASE = "0.3.0"


def get_release_binary():
    directory = Path(os.environ.get("WALSHIFT_RELEASES_DIRECTORY", REPOSITORY / "build/releases"))
    binary = directory / LATEST_RELEASE / "build/release/walshift"
    assert binary.exists(), f"{binary} does not exist; `./run test` builds it"
    return binary
