"""Reads a record, and says of each promise whether it was kept. It imports nothing of Reprise."""
import collections
import functools
import json

import record
from judges import captures, follow, gaps, graphs, history, isolation, modes, replays, scenes, sql, staged, tries

CODES = "exit codes are as documented"
RECOVERS = "nodes stay up, and every job ends"
PROMISES = [isolation.DURABLE, isolation.ISOLATED, isolation.EDGES, captures.EXACT, captures.GAPS, captures.KEPT,
            captures.UNHINDERED, captures.PLANS, graphs.SUFFICIENT, replays.ORDERED, replays.ONCE,
            replays.NO_NOISE, replays.REPORTED, replays.STALLS, replays.STRANGERS, replays.NEWEST, scenes.STEERED,
            scenes.DAMAGE, scenes.CLOCKS, scenes.CAUSES, sql.HONEST, modes.AS_ASKED, *staged.PROMISES, *gaps.PROMISES,
            *follow.PROMISES, CODES, RECOVERS]
# Seconds for a node to start and catch up after a fault.
RECOVERY = 15
VERDICT_CODES = {"consistent": 0, "regressions": 1, "refused": 3, "inconclusive": 4}
REPLAY_CODES = {"planted": {1, 4, -9}, "unordered": {4, -9}, "disturbed": {0, 3, 4},
                "cancelled": {4}, "after cancel": {0, 2, 3, 4}, "stopped early": {4}, "from its plan": {0, 3}}
JUDGES = {"lists": [captures, graphs, replays, isolation], "scenes": [captures, graphs, replays, isolation, scenes],
          "modes": [captures, graphs, modes, isolation],
          "sql": [captures, sql], "gaps": [staged, gaps], "follow": [staged, follow], "fleet": [staged, follow],
          **dict.fromkeys(["cases", "jumps", "memory", "locks", "outages", "states"], [staged])}


class Run:
    def __init__(self, folder):
        self.folder = folder
        self.events = record.entries(folder / "driver.jsonl")
        for replay in (it for it in self.events if "logged" in it):
            replay["databases"] = tries.read_log(folder / "test.log", *replay["logged"])
        self.faults = [it for path in folder.glob("faults-*.jsonl") for it in record.entries(path)]
        self.job, self.postgres = (self.having("began")[0][it] for it in ("job", "postgres"))
        self.sessions = history.read_sessions(folder)
        self.transactions = [it for session in self.sessions for it in session]
        self.captures = [captures.Capture(self, it) for it in self.having("stopped")]
        self.answers = [it for path in folder.glob("shop/*") for it in record.entries(path)]
        self.mismatch_lists = {}
        self.statements = functools.cache(lambda name: record.entries(folder / "statements" / f"{name}.jsonl"))

    @functools.cached_property
    def final(self):
        return self.state(self.having("view", what="production")[-1])

    def having(self, event, **fields):
        return record.having(self.events, event, **fields)

    def load(self, name):
        return json.loads((self.folder / name).read_text())

    def state(self, view):
        return dict(self.load(view["file"]))

    def mismatches(self, replay):
        name = replay["mismatches"]
        if name not in self.mismatch_lists:
            self.mismatch_lists[name] = record.entries(self.folder / name)
        return self.mismatch_lists[name]

    def faults_between(self, first, last):
        return [it for it in self.faults if first < it["at"] + it.get("seconds", 0) and it["at"] < last]


class Report:
    def __init__(self):
        self.counts = collections.defaultdict(collections.Counter)
        self.violations = collections.defaultdict(list)

    def count(self, promise, what, amount):
        self.counts[promise][what] += amount

    def check(self, promise, what, holds, details):
        """`details` may be a function, so that millions of good cases cost no text."""
        self.count(promise, what, 1)
        if not holds:
            self.violations[promise].append(str(details() if callable(details) else details))
        return holds

    def print(self):
        for promise in PROMISES:
            violations, counts = self.violations.get(promise, []), self.counts[promise]
            if not counts:
                continue
            word = f"BROKEN {len(violations)} times" if violations else "kept"
            print(f"{word}: {promise}:", ", ".join(f"{count:,} {what}" for what, count in counts.items()))
            for violation in violations[:3]:
                print("   ", violation[:1200])


def check_commands(run, report):
    gaps = {it.name for it in run.captures if it.verdict["state"] == "gap"} | {captures.RUINED}
    for call in run.having("returned"):
        words, code = call["words"], call["code"]
        allowed = {0, 4, -9} | ({3} if call.get("capture") in gaps else set())
        if words[:2] == ["capture", "start"] and run.having("invoked", words=words)[0]["at"] < call["invoked"]:
            allowed.add(2)
        if words[0] in ("pause", "resume") and run.job == "lists":
            allowed.add(2)  # No replay need be running.
        if staged in JUDGES[run.job]:
            allowed = {0, 1, 2, 3, 4, -9}  # Each case's rule names its own.
        allowed = REPLAY_CODES.get(call.get("kind"), allowed)
        if words[0] == "replay" and code >= 0:
            answer = json.loads(call["output"])
            allowed = allowed & {VERDICT_CODES.get(answer.get("verdict"), answer.get("exit_code"))}
        if code != -9 and code not in call.get("final", [code]):
            report.check(RECOVERS, "commands that had to be given again",
                         run.faults_between(call["invoked"] - RECOVERY, call["at"]), f"no fault explains {call}")
        report.check(CODES, f"with {code}" if code >= 0 else "killed", code in allowed, call)
    for stopped in record.having(run.faults, "exit"):
        full = record.having(run.faults_between(stopped["at"] - 10, stopped["at"]), "fill disk", host=stopped["host"])
        report.check(RECOVERS, "exits" if stopped["code"] == -9 else f"exits of a {stopped['role']} on a full disk",
                     stopped["code"] == -9 or stopped["code"] == 4 and full, stopped)
    for case in run.having("broke off"):
        report.check(RECOVERS, "cases", False, case)
    for case in run.having("ended"):
        report.check(RECOVERS, "cases", set(case["states"]) == {"running"}, case)
    for attempt in run.having("without TLS"):
        report.check(staged.PRIVATE, "clients of other machines without TLS",
                     "TLS" in attempt["error"] or "SSL" in attempt["error"], attempt)
    report.check(RECOVERS, "runs of the driver", run.having("finished"), run.having("gave up"))


def judge(run):
    report = Report()
    check_commands(run, report)
    if run.having("finished"):
        for checks in JUDGES[run.job]:
            checks.check(run, report)
    return report
