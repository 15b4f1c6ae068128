"""Judges the job `gaps`: what its clients sent and got, against what each replay read and left."""
import collections
import datetime

from judges import captures, harm, isolation, replays, staged

NAMED = "a salvaged capture lacks only what it names as missing"
BRIDGED = "row changes outlive a gateway, and bring every commit to the test database"
PROMISES = [NAMED, BRIDGED]
# The times of a gap are printed to the millisecond.
ROUNDING = 0.001


def seconds(text):
    return datetime.datetime.fromisoformat(text).timestamp()


class Case:
    def __init__(self, run, recorded):
        self.name, self.recorded = recorded["case"], recorded
        self.capture = recorded["salvaged"] or recorded["verdict"]
        self.missing = self.capture.get("missing") or []
        self.transactions = harm.statements(run, recorded, "orders")
        self.values = {read: value for it in self.transactions for read, value, _ in it["reads"]}
        self.null_tests = {read for it in self.transactions for read, _, tests in it["reads"] if tests}
        self.calm, *self.disturbed = run.having("replayed", case=self.name) or [None]

    def in_window(self):
        first, last = self.recorded["window"]
        return [it for it in self.transactions if first < it["sent"] and it["at"] < last]

    def held(self):
        """The transactions that the capture must have."""
        spans = [(seconds(it["from"]) - ROUNDING, seconds(it["to"]) + ROUNDING) for it in self.missing]
        return [it for it in self.in_window() if not any(first <= it["at"] and it["sent"] <= last for first, last in spans)]


def committed(transactions):
    return {it["op"] for it in transactions if it["outcome"] == "committed" and not it["replica"]}


def check_each(report, promise, what, case, due, present):
    """That each of `due` is `present`."""
    report.count(promise, what, len(due))
    absent = sorted(set(due) - set(present))
    report.check(promise, "lists", not absent, f"{case.name}: {len(absent)} of the {what} are not: {absent[:10]}")


def check_capture(case, report):
    it = case.recorded
    check_each(report, isolation.DURABLE, "commits in production", case, committed(case.transactions), it["done"])
    report.check(captures.GAPS, "captures", it["verdict"].get("state") == it["state"], (case.name, it["verdict"]))
    if it["salvaged"]:
        report.check(NAMED, "salvages", case.capture["code"] == 0 and case.missing, (case.name, case.capture))


def check_calm_replay(case, report):
    replay, promise = case.calm, NAMED if case.missing else captures.EXACT
    reads = collections.Counter(read for read, _ in replay["reads"])
    held = [it for it in case.held() if not it["direct"]]
    if case.recorded["stretch"]:
        began = min((it["at"] for it in case.transactions if any(read in reads for read, *_ in it["reads"])), default=0)
        held = [it for it in held if it["sent"] > began]
    check_each(report, promise, "reads replayed", case, [read for it in held for read, *_ in it["reads"]], reads)
    check_each(report, promise, "commits replayed", case, committed(case.held()), replay["done"])
    check_each(report, replays.ONCE, "commits known to production", case, replay["done"], case.recorded["done"])
    check_each(report, replays.ONCE, "reads run once", case, reads, [it for it in reads if reads[it] == 1])
    if case.recorded["bridged"]:
        check_each(report, BRIDGED, "commits applied", case, committed(case.in_window()), replay["done"])


def check_verdict(case, replay, report):
    run, reads = replay["run"], {read for read, _ in replay["reads"]}
    about = {it: replay[it] for it in replay.keys() - {"reads", "done"}}
    # One that is in doubt is listed too, as undecidable.
    doubted = sum(count for statement, count in replay["undecidable"] if "= NULL" in statement)
    due = len(reads & case.null_tests) - doubted if replay.get("changed") else 0
    states = ["equal"] if case.recorded["bridged"] or not case.missing else ["equal", "unknown"]
    report.check(replays.REPORTED if due else replays.NO_NOISE, "verdicts",
                 run["code"] == replay.get("changed", False) and run["mismatches"] == due
                 and run["final_state"] in states, (due, about))
    report.check(NAMED, "verdicts", (run.get("missing") or []) == case.missing, about)
    logged = [(read, value) for read, value in replay["reads"] if value is not None and read in case.values]
    check_each(report, replays.ORDERED, "values as in production", case, logged, case.values.items())


def check(run, report):
    for case in [Case(run, it) for it in run.having("recorded")]:
        check_capture(case, report)
        if not case.calm:
            continue
        check_calm_replay(case, report)
        for replay in case.calm, *case.disturbed:
            check_verdict(case, replay, report)
        for replay in case.disturbed:
            check_each(report, staged.OUTLASTED, "reads replayed", case, dict(case.calm["reads"]), dict(replay["reads"]))
            report.check(staged.COUNTED, "runs", replay["run"].get("requests") == case.calm["run"].get("requests"),
                         (case.name, replay["run"]))
