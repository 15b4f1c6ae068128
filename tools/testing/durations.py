"""Each test's seconds, which order the queue, and its processor seconds."""
from pathlib import Path

from . import pool
from .suite import Kind

FILE = Path("tools/testing/durations.tsv")
# For each declared core of a test that has never been timed.
GUESSED_SECONDS = {Kind.LINT: 100, Kind.INTEGRATION: 100, Kind.UNIT: 40, Kind.CASE: 30}
GUESSED_SECONDS_ON_A_LEASE = 10


def rows(file):
    return [line.split("\t") for line in file.read_text().splitlines()]


def read():
    return {name: int(seconds) for name, seconds, *_ in rows(FILE)}


def estimate(known, test):
    if test.name in known:
        return known[test.name]
    return test.cores * (GUESSED_SECONDS_ON_A_LEASE if pool.can_lease(test) else GUESSED_SECONDS[test.kind])


def save(results, tests):
    """Takes in the times of a run's results, and forgets tests that are gone."""
    known = {name: times for name, *times in rows(FILE)}
    known |= {name: [str(round(float(it))) for it in times] for name, outcome, *times in rows(results) if outcome != "FAILED"}
    FILE.write_text("".join("\t".join([name, *known[name]]) + "\n" for name in sorted(known.keys() & {test.name for test in tests})))
