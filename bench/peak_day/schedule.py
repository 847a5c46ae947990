"""The phases of a run. All machines derive the same times from the same options."""

from collections.abc import Sequence
from typing import NamedTuple

# By phase, its length in units of --phase-seconds. Consumers follow from the third phase on.
PHASE_LENGTHS = {"alone": 1, "switches": 3, "consumers": 2, "backfill": 1, "import": 1,
                 "reports": 1, "index": 1, "logins": 1, "switchover": 1}


class Phase(NamedTuple):
    name: str
    start_time: int
    end_time: int

    def has_consumers(self) -> bool:
        return self.name not in ("alone", "switches")


def create_phases(start_time: int, names: Sequence[str], unit_seconds: int) -> list[Phase]:
    """Orders `names` as PHASE_LENGTHS does."""
    phases = []
    for name, length in PHASE_LENGTHS.items():
        if name in names:
            phases.append(Phase(name, start_time, start_time := start_time + length * unit_seconds))
    return phases
