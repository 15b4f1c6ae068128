"""Judges replays by what the test database showed and logged, and their reports by the clients' record."""
import collections
import graphlib
import json

ORDERED = "no request starts before its predecessors end"
ONCE = "each write takes effect once"
NO_NOISE = "no false mismatch"
REPORTED = "each planted mismatch is reported once, with a path"
STALLS = "a lost agent stalls others for under 2 s"
STRANGERS = "someone else's write is never a regression"
NEWEST = "the last restore is the test database"


def commit_requests(capture):
    """The request that committed each write, by key and tag."""
    return {(it.written_key(), it.tag): number for number, (kind, _, transaction) in capture.sent.items()
            if kind == "commit" and transaction.outcome() == "confirmed" for it in transaction.writes()}


def check_prefix(run, view, report):
    """Returns the state, in which each value must be one that production had."""
    state = run.state(view)
    wrong = [key for key, value in state.items() if not run.final.get(key, "").startswith(value)]
    report.check(ONCE, "states read during replays", not wrong, lambda: f"{view}: {wrong[0]} is {state[wrong[0]]}")
    return state


def check_views(run, capture, replay, report):
    """A commit that an outside reader sees brings every commit before it in the graph."""
    commits = commit_requests(capture)
    for view in run.having("view", what="during", restored=replay["restored"]):
        state = check_prefix(run, view, report)
        visible = {number for (key, tag), number in commits.items() if f"{tag}," in state.get(key, "")}
        needed, pending = set(visible), list(visible)
        while pending:
            fresh = set(capture.predecessors[pending.pop()]) - needed
            needed |= fresh
            pending += fresh
        missing = (needed - visible).intersection(commits.values())
        if 0 < len(visible) < len(set(commits.values())):
            report.check(ORDERED, "states read in mid-replay", not missing, f"{view} lacks {sorted(missing)[:5]}")


def check_server_log(run, capture, replay, report):
    executions = collections.defaultdict(list)
    for tag, *lines in run.load(replay["executions"]):
        executions[tag].append(lines)
    spans = {}
    for number, (kind, statement, transaction) in capture.sent.items():
        if kind in ("read", "write") and statement.rows is not None:
            found = executions[statement.tag]
            report.check(ONCE, "statements in the test server's log", len(found) == 1,
                         lambda: f"{statement} ran {len(found)} times in {replay['run']}")
        elif kind == "commit":
            found = executions[-max(it.tag for it in transaction.statements)]
        else:
            continue
        if len(found) == 1:
            spans[number] = found[0]
    ended = {}
    for node in graphlib.TopologicalSorter(capture.predecessors).static_order():
        ended[node] = max((ended[it] for it in capture.predecessors.get(node, ())), default=-1)
        if node in spans:
            report.check(ORDERED, "requests in the test server's log", ended[node] < spans[node][0],
                         lambda: f"request {node} of {replay['run']}")
            ended[node] = max(ended[node], spans[node][1])


def check_order(run, capture, replay, report):
    check_views(run, capture, replay, report)
    if replay["executions"]:
        check_server_log(run, capture, replay, report)


def check_end(run, capture, report):
    for view in run.having("view", what="end", kind="clean", capture=capture.name):
        state = run.state(view)
        for key, tag in commit_requests(capture):
            report.check(ONCE, "writes in final states", state.get(key, "").count(f"{tag},") == 1,
                         lambda: f"{tag} in {key} of {capture.name}: {state.get(key)}")


def check_path(capture, mismatch, report):
    number, path = mismatch["request"], mismatch["path"]
    sessions = [capture.requests.get(it, {}).get("session", -it) for it in path]
    steps = all(path[at] in capture.predecessors[path[at + 1]]
                or sessions[at] == sessions[at + 1] and path[at] < path[at + 1] for at in range(len(path) - 1))
    starts = mismatch["from_base"] or capture.requests[path[0]]["type"] == "commit"
    report.check(REPORTED, "paths", steps and starts and path[-1] == number, mismatch)


def check_mismatch(capture, mismatch, commits, report):
    check_path(capture, mismatch, report)
    path = mismatch["path"]
    kind, statement, _ = capture.sent.get(mismatch["request"], (None, None, None))
    if kind in ("read", "write") and statement.rows:
        expected = mismatch["expected"]
        report.check(REPORTED, "expected rows", expected["row_count"] == len(statement.rows)
                     and all(row in statement.rows for row in expected["rows"]), lambda: f"{mismatch}: {statement}")
        if statement.verb == "probe" and (source := commits.get((-statement.keys[0], statement.keys[0]))):
            report.check(REPORTED, "paths from a known commit", path[0] == source, f"{mismatch}: not {source}")


def check_reports(run, capture, replay, report):
    """Judges each mismatch of a run with a planted bug, and returns how often each request was reported."""
    mismatches = run.mismatches(replay)
    times = collections.Counter(it["request"] for it in mismatches)
    report.check(REPORTED, "runs", replay["run"]["verdict"] == "regressions"
                 and replay["run"]["mismatches"] == len(mismatches) == len(times), replay)
    commits = commit_requests(capture)
    for mismatch in mismatches:
        check_mismatch(capture, mismatch, commits, report)
    return times


def check_planted(run, capture, replay, report):
    """A receipt never changes, so the test database alone says which reads of one must mismatch."""
    times = check_reports(run, capture, replay, report)
    state = run.state(run.having("view", what="end", kind="planted", capture=capture.name)[-1])
    for number, (_, statement, _) in capture.sent.items():
        if statement.verb == "probe" and statement.rows is not None:
            receipt = statement.keys[0]
            struck = bool(statement.rows) and (receipt % 7 == 0 if run.postgres else -receipt not in state)
        elif run.postgres:
            struck = False
        else:
            continue
        report.check(REPORTED if struck else NO_NOISE, "struck reads" if struck else "spared requests beside a bug",
                     times[number] == struck, lambda: f"{times[number]} reports of {number}, {statement}: {replay}")


def met_only_lost_agents(run, call):
    """A resumed run also reports the stalls of its earlier parts."""
    return (call["code"] == 0 and "--resume" not in call["words"]
            and {it["role"] for it in run.faults_between(call["invoked"], call["at"])} == {"agent"})


def check_stall(run, call, report):
    """Judges the reported stall, and the longest time with no new receipt to be seen."""
    if met_only_lost_agents(run, call):
        changes = {}
        for pulse in run.having("pulse", capture=call["capture"], kind="clean"):
            if call["invoked"] < pulse["at"] < call["at"]:
                changes.setdefault(pulse["receipts"], []).append(pulse["at"])
        seen = max((times[-1] - times[0] for times in list(changes.values())[1:-1]), default=0)
        reported = json.loads(call["output"])["longest_stall_ms"] / 1000
        report.check(STALLS, f"replays ({reported:.2f} s reported, at least {seen:.2f} s seen)",
                     max(seen, reported) < 2, call)


def check_abandoned(run, report):
    """A PostgreSQL run may end as inconclusive only once it has lost a test gateway."""
    for abandoned in run.having("abandoned"):
        restored = [it for it in run.having("restored") if it["at"] < abandoned["at"]][-1]
        lost = [it for it in run.faults_between(restored["at"], abandoned["at"] + 15)
                if (it["event"], it["role"], it["side"]) == ("start", "gateway", "test")]
        clean = abandoned["kind"] not in ("clean", "again") or abandoned["run"]["mismatches"] == 0
        report.check(NO_NOISE, "inconclusive runs", lost and clean, abandoned)


def check_restores(run, report):
    """On PostgreSQL, a test gateway leads to the database that `restore` has just named."""
    calls = [it for it in run.having("returned", code=0) if it["words"][0] == "restore"]
    for restored in run.having("restored") if run.postgres else []:
        printed = [it for it in calls if it["at"] < restored["at"]][-1]["errors"]
        report.check(NEWEST, "restores", restored["served"][0] in printed, f"{restored['served']} after {printed}")


def check(run, report):
    captures = {it.name: it for it in run.captures}
    for replay in run.having("replayed"):
        capture = captures[replay["capture"]]
        if replay["kind"] == "clean":
            consistent = replay["run"]["verdict"] == "consistent" and not run.mismatches(replay)
            report.check(NO_NOISE, "clean runs", consistent, replay)
            report.count(NO_NOISE, "requests in them", capture.verdict["requests"])
            check_order(run, capture, replay, report)
            check_end(run, capture, report)
        elif replay["kind"] == "planted":
            check_planted(run, capture, replay, report)
    for call in run.having("returned", kind="clean"):
        check_stall(run, call, report)
    for call in run.having("returned", kind="disturbed"):
        report.check(STRANGERS, f"runs with exit code {call['code']}", call["code"] != 1, call)
    check_abandoned(run, report)
    check_restores(run, report)
