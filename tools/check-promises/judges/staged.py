"""Judges the staged jobs. Each fact that a case observed names its rule."""
from judges import captures, harm, isolation, replays, scenes

RESUMED = "--resume finishes a run that was killed or has stopped"
REFUSED = "a command that would do harm is refused"
SAME = "what should be the same is"
PRIVATE = "values and passwords stay private"
CONTAINED = "what reaches outside the database is not run again"
BRIEF = "capture start holds clients for at most a second"
COUNTED = "a report accounts for every request"
OUTLASTED = "a fault of the test side forgets no mismatch and doubles no write"
PROMISES = [RESUMED, OUTLASTED, REFUSED, SAME, PRIVATE, CONTAINED, BRIEF, COUNTED, *harm.PROMISES]
# A paced replay idles through a forward jump of less than this many seconds.
UNNOTICED = 2


def jumps_in(run, it):
    return [fault["by"] for fault in run.faults_between(*it["span"]) if fault["event"] == "set clock"]


def is_whole(run, it):
    verdict = it["verdict"]
    if verdict["code"] == 3 and any(by < 0 for by in jumps_in(run, it)):
        return captures.blames_only_the_clock(verdict)
    return verdict["code"] == 0 and 0 < it["least"] <= verdict["requests"] <= it["most"]


def is_consistent(_, it):
    return it["run"]["code"] == 0 and it["run"]["mismatches"] == 0 and it["run"]["final_state"] == "equal"


def is_paced(run, it):
    first, last = it["span"]
    idle = sum(by for by in jumps_in(run, it) if 0 < by < UNNOTICED)
    return is_consistent(run, it) and it["run"]["seconds"] < last - first + idle + 5


def has_no_noise(_, it):
    """Undecidable requests and tainted tables are allowed, if the run reached its end."""
    return it["run"]["code"] in (0, 4) and it["run"].get("mismatches") == 0 and it["run"]["final_state"] != "unknown"


def names_a_lock_wait(_, it):
    """The reason must name the lock, and the trigger that added it."""
    return it["run"]["code"] == 4 and it["run"].get("mismatches") == 0 and all(
        words in it["run"]["reason"] for words in ("waited for a lock", "advisory lock", "queue"))


def is_as_undisturbed(_, it):
    """A server that crashed under the workload is never consistent."""
    run = it["run"]
    verdict = run["code"] == int(it["changed"])
    if it["crashed"] and not it["changed"]:
        verdict = run["code"] == 4 and "crashed" in run["reason"]
    return (verdict and run["final_state"] == "equal" and not it["unread"] + it["misread"]
            and all(run[count] == it["expected"][count] for count in ("requests", "mismatches")))


RULES = {
    "as undisturbed": (OUTLASTED, is_as_undisturbed),
    "whole": (captures.EXACT, is_whole),
    "paced": (scenes.CLOCKS, is_paced),
    "consistent": (replays.NO_NOISE, is_consistent),
    "no noise": (replays.NO_NOISE, has_no_noise),
    "regressions": (replays.REPORTED, lambda _, it: it["run"]["code"] == 1 and it["run"]["mismatches"] > 0),
    "lock wait": (replays.NO_NOISE, names_a_lock_wait),
    "resumed": (RESUMED, lambda run, it: is_consistent(run, it) and it["rows"] == it["production"]),
    "gap": (captures.GAPS, lambda _, it: it["verdict"]["code"] == it["run"]["code"] == 3 and it["verdict"]["gaps"]),
    "refused": (REFUSED, lambda _, it: it["answer"]["code"] == it["code"]),
    "same": (SAME, lambda _, it: it["outputs"][0] and len(set(it["outputs"])) == 1),
    "private": (PRIVATE, lambda _, it: it["shown"] and not it["leaks"]),
    "not run": (CONTAINED, lambda run, it: it["ran"] and not it["ran_again"] and has_no_noise(run, it)),
    # A tenth of a second is for the statement itself.
    "start": (BRIEF, lambda _, it: it["longest"] < 1.1),
    "counts": (COUNTED, lambda _, it: it["captured"] == it["requests"] == sum(it["parts"])),
    "survived": (harm.BOUNDED, lambda _, it: not it["died"] and max(it["heaps"]) <= 1 << 30),
    "gave way": (harm.BOUNDED, lambda _, it: it["answer"]["code"] == 4 and "gave way" in it["answer"]["error"]),
    "counters": (isolation.DURABLE, harm.counters_add_up),
    "replaced": (harm.REPLACED, harm.served_again),
    "unhindered": (harm.HARMLESS, harm.is_unhindered),
    "complete": (captures.EXACT, lambda _, it: it["verdict"]["code"] == 0 and it["verdict"]["requests"] > 0),
    # The abort that was killed may have succeeded, and then there is no such capture.
    "aborted": (harm.HARMLESS, lambda _, it: it["abort"]["code"] in (0, 2) and it["shown"]["code"] == 2),
    "left nothing": (harm.HARMLESS, lambda _, it: not it["sessions"]),
    "stopped follower": (OUTLASTED, lambda _, it: it["run"]["code"] == 4),
    "stopped": (RESUMED, lambda _, it: it["run"]["code"] == 4 and it["run"].get("mismatches") == 0
                and it["run"]["final_state"] == "unknown"),
}


def check(run, report):
    for observed in run.having("observed"):
        promise, holds = RULES[observed["rule"]]
        report.check(promise, f"cases of `{observed['rule']}`", holds(run, observed), observed)
