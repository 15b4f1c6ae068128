"""Judges the job `sql`: the rows that the test server logged, against those that production's clients got.

An undecidable request may differ, and a report only counts those. So they are the allowance in each rule.
"""
import collections
import re

from judges import replays
from judges.history import TAG

HONEST = "what is said to match is what the test server returned and holds"


def answers_within(run, capture):
    return [it for it in run.answers
            if it["event"] == "seen" and capture.starting[1] < it["began"] and it["at"] < capture.stopping[0]]


def check_rows(run, capture, replay, summary, report):
    """A write of no rows may be tried and undone, and the log would show those tries."""
    logged = collections.defaultdict(list)
    for tag, row in run.load(replay["executions"]):
        logged[tag].append(row)
    answers = [it for it in answers_within(run, capture) if it["rows"] or it["reads"]]
    differing = [(it, logged[it["tag"]]) for it in answers if sorted(it["rows"]) != sorted(logged[it["tag"]])]
    report.count(HONEST, "results in the test server's log", len(answers))
    report.count(HONEST, "that differ", len(differing))
    report.check(HONEST, "runs", answers and len(differing) <= summary["undecidable"],
                 f"{capture.name}: {len(differing)} differ, {summary['undecidable']} undecidable: {differing[:2]}")


def check_end(run, capture, replay, summary, report):
    for quiet in run.having("view", what="quiet", capture=capture.name)[:1]:
        end = run.state(run.having("view", what="end", kind=replay["kind"], capture=capture.name)[-1])
        differing = [table for table, rows in run.state(quiet).items() if rows != end[table]]
        report.check(HONEST, "final states", bool(differing) == (summary["final_state"] == "different"),
                     f"{differing} differ, and {capture.name} is {summary['final_state']}")


def check_clean(run, capture, replay, summary, report):
    verdicts = ["consistent"] + ["inconclusive"] * capture.name.startswith("risky")
    report.check(replays.NO_NOISE, f"{summary['verdict']} clean runs",
                 summary["verdict"] in verdicts and not run.mismatches(replay),
                 f"{capture.name}, {summary['verdict']}: {summary['reason']} {run.mismatches(replay)[:1]}")
    report.count(replays.NO_NOISE, "requests in them", summary["requests"])
    report.count(replays.NO_NOISE, "undecidable", summary["undecidable"])
    report.count(replays.NO_NOISE, "tainted", sum(it["requests"] for it in summary["caveats"]
                                                  if it["reason"].startswith("depends on rows")))
    check_rows(run, capture, replay, summary, report)
    check_end(run, capture, replay, summary, report)


def check_planted(run, capture, replay, summary, report):
    """The changed function spoils each row of every seventh tag, and nothing else."""
    times = collections.Counter()
    for mismatch in run.mismatches(replay):
        tag = int((re.findall(TAG, f"{mismatch['statement']} {mismatch['parameters']}") or [1])[0])
        times[tag] += 1
        report.check(replays.NO_NOISE, "mismatches beside a bug", tag % 7 == 0, mismatch)
        report.check(replays.REPORTED, "mismatches", times[tag] == 1, mismatch)
        replays.check_path(capture, mismatch, report)
    hidden = [it for it in answers_within(run, capture) if it["tag"] % 7 == 0 and it["rows"] and not times[it["tag"]]]
    report.count(replays.REPORTED, "undecidable instead", len(hidden))
    report.check(replays.REPORTED, "runs",
                 summary["verdict"] == "regressions" and len(hidden) <= summary["undecidable"],
                 f"{len(hidden)} unreported and {summary['undecidable']} undecidable in {capture.name}: {hidden[:2]}")


def check(run, report):
    captures = {it.name: it for it in run.captures}
    for replay in run.having("replayed"):
        summary = run.load(run.having("report", restored=replay["restored"])[-1]["file"])
        judge = check_planted if replay["kind"] == "planted" else check_clean
        judge(run, captures[replay["capture"]], replay, summary, report)
    report.check(HONEST, "jobs with a replay", run.having("replayed"), "no capture was replayed")
    replays.check_abandoned(run, report)
    replays.check_restores(run, report)
