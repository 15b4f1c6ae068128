"""Judges the job `follow`: the plain replay against the clients, as for `gaps`, and the follower against both."""
import copy
import re

from judges import captures, gaps, harm, replays, tries

AS_DIRECT = "a followed capture fails no client, and holds none for over a second"
CATCHES_UP = "a follower catches up within a minute of a fault"
AS_PLAIN = "a follower has the requests, mismatches and verdict of a plain replay"
PROMISES = [AS_DIRECT, CATCHES_UP, AS_PLAIN]
# What these clients cause each other on any server.
CONFLICTS = {None, "40001", "40P01", "23503", "23505"}
# These faults hold clients by themselves. Only a lost gateway may fail one.
HOLDING = {"pause_gateways", "kill_sealer", "change_schema", "bypass_with_schema"}
# These hold or fail only a replica's clients.
REPLICA_FAILING = {"kill_replica_gateway", "crash_replica"}
REPLICA_HOLDING = REPLICA_FAILING | {"pause_replica_gateway"}


def answers(replay, case, report):
    """For each database, the value that each read gave there. All its other runs there must be tries."""
    found = []
    for runs in replay["databases"]:
        found.append([])
        for read, its in tries.by_read(runs).items():
            expected = case.values.get(read), case.calm["changed"] and read in case.null_tests
            report.check(replays.ONCE, "reads that were tried" if len(its) > 1 else "reads run once in a database",
                         tries.is_one_search(its, *expected), lambda: (case.name, expected, its))
            found[-1].append((read, tries.answer(its, *expected)))
    return found


def check_clients(run, case, report):
    control = harm.statements(run, case.recorded, "control")
    struck = run.having("struck", case=case.name)

    def meets(it, faults):
        return any(each["fault"] in faults and each["began"] < it["at"] and it["sent"] < each["at"] for each in struck)

    def excuse(it):
        """The longest that a direct client waited meanwhile."""
        return max([0] + [min(it["at"], other["at"]) - max(it["sent"], other["sent"]) for other in control])

    for it in case.transactions:
        failing, holding = (REPLICA_FAILING, REPLICA_HOLDING) if it["replica"] else ({"kill_sealer"}, HOLDING)
        report.check(AS_DIRECT, "outcomes", it.get("error") in CONFLICTS or meets(it, failing), (case.name, it))
        if not meets(it, holding):
            wait = it["at"] - it["sent"]
            report.check(AS_DIRECT, "waits", wait <= 1 or wait - excuse(it) <= 1, (case.name, wait, it))


def check_reads(case, followed, report):
    """Those of a run that was given up count too."""
    final = dict(case.calm["reads"])
    for reads in followed["databases"]:
        numbers = [read for read, _ in reads]
        gaps.check_each(report, replays.ORDERED, "followed values as in production", case,
                        [tuple(it) for it in reads if it[0] in case.values], case.values.items())
        if not case.missing:
            gaps.check_each(report, AS_PLAIN, "followed reads in the capture", case, numbers, final)


def check_verdict(run, case, followed, report):
    ours, plain = followed["run"], case.calm
    said = "".join(it["errors"] + it["output"] for it in run.having("returned") if it["words"][:2] == ["replay", case.name])
    report.check(replays.REPORTED if followed["plant"] else replays.NO_NOISE, "followers",
                 ours["code"] == bool(followed["plant"]), (case.name, ours))
    if followed["plant"]:
        report.check(replays.REPORTED, "early verdicts", "full scans: consistent" not in said, (case.name, said))
    for field in "verdict", "requests", "mismatches", "final_state":
        report.check(AS_PLAIN, "fields", ours.get(field) == plain["run"].get(field), (field, ours, plain["run"]))
    report.check(AS_PLAIN, "lists of mismatches", followed.get("mismatches") == plain["mismatches"], case.name)
    report.check(captures.PLANS, "graphs, live and afterwards", followed.get("graph") == plain["graph"], case.name)
    if len(followed["databases"]) == 1:
        gaps.check_each(report, AS_PLAIN, "provisional mismatches in the report", case,
                        [int(it) for it in re.findall(r"provisional mismatch: request (\d+)", said)], plain["mismatches"])
    if followed["sliced"]:
        gaps.check_each(report, captures.EXACT, "reads replayed in slices", case, dict(plain["reads"]),
                        [read for reads in followed["databases"] for read, _ in reads])
        return
    as_followed = copy.copy(case)
    as_followed.calm = {"reads": (followed["databases"] or [[]])[-1], "done": followed["done"]}
    gaps.check_calm_replay(as_followed, report)


def check_seam(run, case, report):
    """A follower had caught up before the gap, so the segments up to there were published."""
    caught = run.having("caught up", case=case.name)[-1]
    report.check(gaps.NAMED, "salvages that end at the last seam",
                 min(gaps.seconds(it["from"]) for it in case.missing) > caught["at"] - caught["seconds"] - 1,
                 (caught, case.missing))


def check(run, report):
    for it in run.having("caught up"):
        report.check(CATCHES_UP, "faults", it["caught"], it)
    for case in [gaps.Case(run, it) for it in run.having("recorded")]:
        followed, = run.having("followed", case=case.name)
        gaps.check_capture(case, report)
        check_clients(run, case, report)
        if not case.calm:
            continue
        if followed["plant"] == "rows":
            report.check(replays.REPORTED, "plants that spoilt a row", min(followed["done"], default=0) < 0, case.name)
        for replay in followed, case.calm:
            replay["done"] = [abs(it) for it in replay["done"]]  # The plant in the rows negates some.
        followed["databases"] = answers(followed, case, report)
        case.calm["reads"] = sum(answers(case.calm, case, report), [])
        gaps.check_calm_replay(case, report)
        if followed["plant"] != "rows":
            gaps.check_verdict(case, case.calm, report)
        check_reads(case, followed, report)
        if case.missing and case.recorded["freed"]:
            check_seam(run, case, report)
        if case.missing:
            report.check(captures.GAPS, "followers", followed["run"]["code"] == 3, followed["run"])
        else:
            check_verdict(run, case, followed, report)
