"""Judges what only the job `scenes` does."""
import json

from judges import captures, replays

STEERED = "pause holds a run, --until stops it, and cancel ends it"
DAMAGE = "a damaged copy is repaired, and a lost part is refused"
CLOCKS = "a jump of the wall clock leaves the pace alone"
CAUSES = "a planted bug has the same first causes with and without faults"
# For the requests that were under way.
GRACE = 1


def check_still(run, what, first, last, report, **about):
    """An outside reader sees no new receipt, though the run had more to make."""
    seen = [it["receipts"] for it in run.having("pulse", **about) if first + GRACE < it["at"] < last]
    whole = max(it["receipts"] for it in run.having("pulse", capture=about["capture"]))
    report.check(STEERED, what, len(seen) > 5 and min(seen) == max(seen) < whole, f"{seen} of {whole}: {about}")


def check_hold(run, report):
    pause, resume = (run.having("returned", words=[it, "--json"], capture="held")[0] for it in ("pause", "resume"))
    check_still(run, "pauses", pause["at"], resume["invoked"], report, capture="held")


def check_cancels(run, capture, report):
    for cancel, after in zip(run.having("returned", words=["cancel", "--json"]), run.having("cancelled")):
        check_still(run, "cancels", cancel["at"], after["at"], report, capture=capture.name, restored=after["restored"])
        answer = json.loads(run.having("returned", restored=after["restored"])[0]["output"])
        report.check(STEERED, "cancelled runs", answer.get("verdict") == "inconclusive" and answer["mismatches"] == 0
                     and after["running"] is None and not after["sessions"], f"{answer}, and then {after}")
        replays.check_views(run, capture, after, report)


def check_until(run, capture, report):
    view = run.having("view", what="until")[0]
    state = run.state(view)
    for (key, tag), number in replays.commit_requests(capture).items():
        report.check(STEERED, "writes around --until", (f"{tag}," in state.get(key, "")) == (number <= view["until"]),
                     lambda: f"commit {number} with --until {view['until']}")


def check_damage(run, report):
    """A read repairs too, so `verify` may find fewer than were flipped. The next turn's flips show what was left."""
    for call in run.having("returned"):
        if "flipped" in call:
            answer = json.loads(call["output"])
            report.check(DAMAGE, "damaged recorders", call["flipped"] and answer.get("fewest_copies") == 3, call)
            report.count(DAMAGE, "flipped bytes", call["flipped"])
        elif "lost" in call:
            named = call["lost"] in call["output"] + call["errors"]
            report.check(DAMAGE, "commands on a lost part", call["code"] == 3 and named, call)


def check_pace(run, report):
    """At production's pace a replay lasts as long as the window, give or take a few seconds."""
    for capture in (it for it in run.captures if it.name in ("ahead", "back")):
        least, most = capture.stopping[0] - capture.starting[1] - 2, capture.stopping[1] - capture.starting[0] + 5
        for call in run.having("returned", capture=capture.name, kind="clean"):
            report.check(CLOCKS, "replays", call["code"] == 0 and least < json.loads(call["output"])["seconds"] < most,
                         f"not between {least:.0f} and {most:.0f} s: {call}")


def check_untrimmed(run, report):
    for read in run.having("read"):
        verdict = run.having("stopped", capture=read["capture"])[0]["verdict"]
        report.check(captures.EXACT, "stops just after a jump back",
                     verdict["state"] == "gap" or verdict["requests"] == read["requests"], f"{read}: {verdict}")


def check_causes(run, report):
    calm, troubled = ({it["request"] for it in run.mismatches(replay) if it["cause"] == it["request"]}
                      for replay in run.having("causes"))
    report.check(CAUSES, f"pairs of runs ({len(calm):,} first causes)", calm and calm == troubled,
                 sorted(calm ^ troubled))


def check(run, report):
    stopped = next(it for it in run.captures if it.name == "stopped")
    check_hold(run, report)
    check_cancels(run, stopped, report)
    check_until(run, stopped, report)
    check_damage(run, report)
    check_pace(run, report)
    check_untrimmed(run, report)
    if not run.postgres:
        check_causes(run, report)
