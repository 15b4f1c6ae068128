"""Judges the job `modes`: whole, sliced and partial replays of one capture, with and without asynchronous commits."""
import json

from judges import replays
from judges.history import ENDINGS
from judges.scenes import CAUSES

AS_ASKED = "a run judges just the requests that were asked for"
# Slices have equally many requests. Nothing is demanded of a transaction that begins this close to a cut.
MARGIN = 50


def first_requests(capture):
    """For each request that a client is known to have sent, the first one of its transaction."""
    firsts = {}
    return {number: firsts.setdefault(transaction, number)
            for number, (_, _, transaction) in sorted(capture.sent.items())}


def stretches(capture, replay):
    """The ranges of request IDs whose transactions ran on one database, with no cut between."""
    total, slices = capture.verdict["requests"], replay["asked"]["slices"]
    if slices:
        return [range(total * it // slices + MARGIN, total * (it + 1) // slices - MARGIN) for it in range(slices)]
    stretch = replay["run"]["stretch"] or {"from": 1, "until": total}
    return [range(stretch["from"], stretch["until"] + 1)]


def check_asked(run, capture, replay, firsts, report):
    asked, listed = replay["asked"], replay["run"]
    first, last = asked["stretch"] or (1, capture.verdict["requests"])
    stretch = listed["stretch"] or {"from": first, "until": last}
    report.check(AS_ASKED, "runs", listed["slices"] == (asked["slices"] or 0) and stretch["until"] == last
                 and bool(listed["stretch"]) == bool(asked["stretch"])
                 and stretch["from"] == firsts.get(first, min(first, stretch["from"])), replay)
    inside = sum(stretch["from"] <= it <= last for it in firsts.values())
    unknown = capture.verdict["requests"] - len(firsts) if asked["stretch"] else 0
    least = inside if asked["stretch"] else capture.verdict["requests"]
    for call in run.having("returned", kind=replay["kind"]):
        if call["code"] in (0, 1) and (answer := json.loads(call["output"]))["run"] == listed["run"]:
            report.check(AS_ASKED, "counts of requests", least <= answer["requests"] <= least + unknown
                         and answer["async_commit"] == asked["async_commit"], f"{least} expected: {call}")
            report.count(AS_ASKED, "further attempts", answer["attempts"] - 1)


def check_clean(run, capture, replay, firsts, report):
    mode = replay["shape"] + " async" * replay["asked"]["async_commit"]
    report.check(replays.NO_NOISE, f"clean {mode} runs",
                 replay["run"]["verdict"] == "consistent" and not run.mismatches(replay), replay)
    for view in run.having("view", what="tail", run=replay["run"]["run"]):
        state, last = run.state(view), replay["asked"]["stretch"][1]
        replays.check_prefix(run, view, report)
        for (key, tag), number in replays.commit_requests(capture).items():
            if firsts[number] <= last:
                report.check(replays.ONCE, "writes after a stretch", state.get(key, "").count(f"{tag},") == 1,
                             lambda: f"{tag} in {key} after {replay}")


def check_bounds(capture, stretch, reported, report):
    """By the export alone, so also for requests that are tied to no client: those near the capture's ends."""
    ended = set()
    for number, request in sorted(capture.requests.items()):
        if number < stretch["from"] or request["session"] in ended:
            report.check(AS_ASKED, "requests outside a stretch", not reported[number], f"{number} in {stretch}")
        if number > stretch["until"] and request["type"] in ENDINGS:
            ended.add(request["session"])


def check_planted(run, capture, replay, firsts, report):
    """`lost-write` strikes the same rows in each run, so the end of a whole run shows which receipts are lost."""
    times = replays.check_reports(run, capture, replay, report)
    kept = run.state(run.having("view", what="end", kind="planted")[0])
    commits, ranges = replays.commit_requests(capture), stretches(capture, replay)
    if replay["shape"] == "stretch":
        check_bounds(capture, replay["run"]["stretch"], times, report)
    for number, (_, statement, _) in capture.sent.items():
        if replay["shape"] == "stretch" and firsts[number] not in ranges[0]:
            report.check(AS_ASKED, "clients' requests outside it", not times[number], lambda: f"{number}: {replay}")
        elif statement.verb == "probe" and statement.rows is not None:
            receipt = statement.keys[0]
            source = firsts.get(commits.get((-receipt, receipt)), 0)
            if not statement.rows or -receipt in kept:
                report.check(replays.NO_NOISE, "spared requests beside a bug", not times[number],
                             lambda: f"{number}, {statement}: {replay}")
            elif any(source in it and firsts[number] in it for it in ranges):
                report.check(replays.REPORTED, f"struck reads in {replay['shape']} runs", times[number] == 1,
                             lambda: f"{times[number]} reports of {number}, {statement}: {replay}")


def check_causes(run, shape, report):
    first, *others = ({it["request"] for it in run.mismatches(replay) if it["cause"] == it["request"]}
                      for replay in run.having("replayed as", kind="planted", shape=shape))
    for causes in others:
        report.check(CAUSES, f"pairs of {shape} runs ({len(first):,} first causes)", first and first == causes,
                     sorted(first ^ causes))


def check(run, report):
    capture, = run.captures
    firsts = first_requests(capture)
    for replay in run.having("replayed as"):
        check_asked(run, capture, replay, firsts, report)
        (check_clean if replay["kind"] == "clean" else check_planted)(run, capture, replay, firsts, report)
    for view in run.having("view", what="glimpse"):
        replays.check_prefix(run, view, report)
    replays.check_end(run, capture, report)
    for shape in "whole", "sliced":
        check_causes(run, shape, report)
