"""Judges what the clients of the jobs `memory` and `locks` sent and got."""
import collections
import itertools
import re

import record

BOUNDED = "nothing that is paused fills a store node's heap"
HARMLESS = "a start, stop or abort fails no client, and holds none for over a second"
REPLACED = "a sequencer that the gateways cannot reach gives way"
PROMISES = [BOUNDED, HARMLESS, REPLACED]


def statements(run, it, name):
    return run.statements(f"{it['case']}-{name}")


def counters_add_up(run, it):
    """Each answer, and the last value, is the one before plus the increments since. A failed one may count."""
    known, doubtful = dict(enumerate(it["before"])), collections.Counter()
    for write in statements(run, it, "writers"):
        row = int(re.search(r"id = (\d+)", write["text"])[1])
        if write["event"] == "failed":
            if not it["may_fail"]:
                return False
            doubtful[row] += 1
        elif not 1 <= write["value"] - known[row] <= 1 + doubtful.pop(row, 0):
            return False
        else:
            known[row] = write["value"]
    return all(n is not None and 0 <= n - known[row] <= doubtful[row] for row, n in enumerate(it["after"]))


def served_again(run, it):
    """The docs say about 5 s."""
    commits = sorted(write["at"] for write in record.having(statements(run, it, "writers"), "answered"))
    return it["new"] != it["old"] and max(later - first for first, later in itertools.pairwise(commits)) < 10


def is_unhindered(run, it):
    """A wait of over a second is excused only by as long as a direct client waited during it."""
    control = statements(run, it, "control")

    def excuse(wait):
        return max([0] + [min(wait["at"], other["at"]) - max(wait["sent"], other["sent"]) for other in control])

    return all(each["event"] == "answered" and ((wait := each["at"] - each["sent"]) <= 1 or wait - excuse(each) <= 1)
               for each in it.get("statements") or statements(run, it, "clients"))
