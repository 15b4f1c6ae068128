"""Sets each capture, and its plans, beside what the clients sent."""
import collections
import functools
import json

from judges.history import ENDINGS
from record import entries

EXACT = "a complete capture holds every answered request"
GAPS = "a gap has a cause, and is refused"
KEPT = "what was captured stays captured"
PLANS = "plans are identical"
UNHINDERED = "production never waits for a recorder"
MUST_HAVE_GAPS = ("bypassed", "overflow")
RUINED = "ruined"


def requests_of(transaction):
    """The (kind, statement, transaction) of each request that docs/internals/stamps.md counts."""
    requests = []
    for it in transaction.statements:
        kind = it.verb if it.verb in ENDINGS else "read" if it.written_key() is None else "write"
        requests.append((kind, it, transaction))
    # A deadlock fails the statement itself, and then no commit follows.
    if transaction.level == "autocommit" and transaction.writes() and transaction.last.error != "40P01":
        requests.append(("commit", transaction.last, transaction))
    return requests


def writes(request, key):
    table = "lists" if key >= 0 else "receipts"
    return f"{table}/{abs(key)}" in request["objects"] or any(
        it["mode"] != "read" and it["table"] == table and "low" not in it for it in request.get("touches", ()))


class Capture:
    def __init__(self, run, stopped):
        self.run, self.name, self.verdict = run, stopped["capture"], stopped["verdict"]
        self.starting, self.stopping = self.span("start", (0, 2)), self.span("stop", (0, 3))
        self.exports = run.having("export", capture=self.name)
        self.graphs = run.having("graph", capture=self.name)

        # By request ID: the (kind, statement, transaction) that a client sent. Filled by match().
        self.sent = {}

    def calls(self, event, verb):
        return [it for it in self.run.having(event, capture=self.name) if verb in it["words"][:2]]

    def span(self, verb, codes):
        returned = next(it for it in self.calls("returned", verb) if it["code"] in codes)
        return self.calls("invoked", verb)[0]["at"], returned["at"]

    @functools.cached_property
    def requests(self):
        return {it["ts"]: it for it in entries(self.run.folder / self.exports[0]["file"])}

    @functools.cached_property
    def predecessors(self):
        """By the plan's edges, and by the order of each session."""
        predecessors, latest = collections.defaultdict(list), {}
        for line in (self.run.folder / self.graphs[-1]["file"]).read_text().splitlines():
            source, target = map(int, line.split())
            predecessors[target].append(source)
        for number, request in self.requests.items():
            if request["session"] in latest:
                predecessors[number].append(latest[request["session"]])
            latest[request["session"]] = number
        return predecessors

    def start(self, number):
        """A request's snapshot node, which is its first predecessor, or else the request."""
        split = self.requests[number].get("snapshot_node") and self.predecessors[number]
        return self.predecessors[number][0] if split else number

    def surely_holds(self, transaction):
        return self.starting[1] < transaction.began and transaction.last.answered < self.stopping[0]

    def may_hold(self, transaction):
        unsettled = not transaction.is_whole()
        return transaction.began < self.stopping[1] and (unsettled or self.starting[0] < transaction.last.answered)

    def match(self, report):
        """A read of the empty table `marks` ties a captured session to a client's."""
        sessions, marks = collections.defaultdict(list), collections.defaultdict(dict)
        for request in self.requests.values():
            if request.get("kind") != "auxiliary":
                session = sessions[request["session"]]
                for name in request["objects"]:
                    if name.startswith("marks/"):
                        marks[int(name[len("marks/"):])].setdefault(request["session"], len(session))
                session.append(request)
        possible = {it.statements[0].tag for it in self.run.transactions if self.may_hold(it)}
        for tag, places in marks.items():
            report.check(EXACT, "marks", tag in possible and len(places) == 1, f"{self.name} has {tag} in {places}")
        for transactions in self.run.sessions:
            sent = [request for it in transactions if self.may_hold(it) for request in requests_of(it)]
            anchor = next((place for place, (_, statement, transaction) in enumerate(sent)
                           if statement.verb == "mark" and statement.rows is not None
                           and self.surely_holds(transaction)), None)
            if anchor is None:
                report.count(EXACT, "requests of sessions with no mark, not checked",
                             sum(self.surely_holds(transaction) for _, _, transaction in sent))
            elif report.check(EXACT, "sessions", sent[anchor][1].tag in marks, f"{self.name} lacks {sent[anchor]}"):
                session, place = next(iter(marks[sent[anchor][1].tag].items()))
                self.match_session(sent, sessions[session], place - anchor, report)

    def match_session(self, sent, captured, shift, report):
        # A session that is cut off, or open at the stop, gets a rollback.
        report.check(EXACT, "session lengths", shift <= 0 and len(captured) <= len(sent) + shift + 1,
                     f"{self.name} has requests that nobody sent in session {captured[0]['session']}")
        for place, (kind, statement, transaction) in enumerate(sent, shift):
            if not self.surely_holds(transaction) or not transaction.is_whole() and kind in ENDINGS:
                continue
            request = captured[place] if 0 <= place < len(captured) else {"type": None}
            fits = request.get("kind", request["type"]) == kind
            if fits and kind == "commit" and transaction.outcome() == "confirmed":
                fits = all(writes(request, it.written_key()) for it in transaction.writes())
            if report.check(EXACT, "requests", fits, lambda: f"{self.name} has {request} for {kind} {statement}"):
                self.sent[request["ts"]] = (kind, statement, transaction)


def blames_only_the_clock(verdict):
    return bool(verdict["gaps"]) and all("clock" in it["cause"] for it in verdict["gaps"])


def check_gap(run, capture, report):
    starts = run.faults_between(capture.starting[0], capture.stopping[1] + 15)
    lost = [it for it in starts if (it["event"], it["role"], it["side"]) == ("start", "gateway", "production")]
    set_back = [it for it in run.faults_between(capture.starting[0], capture.stopping[1]) if it.get("server_set_back")]
    blames_clock = blames_only_the_clock(capture.verdict)
    report.check(GAPS, "gaps", lost or set_back and blames_clock or capture.name.startswith(MUST_HAVE_GAPS),
                 f"no fault explains {capture.verdict}")
    report.check(GAPS, "causes", all(it["cause"] for it in capture.verdict["gaps"]) and capture.verdict["gaps"],
                 f"no cause in {capture.verdict}")
    for call in run.having("returned", capture=capture.name):
        if call["invoked"] > capture.stopping[1] and call["code"] not in (4, -9):
            report.check(GAPS, "refusals", call["code"] == 3, call)


def check_kept(capture, report):
    shown = [json.loads(it["output"])["requests"] for it in capture.calls("returned", "show") if it["code"] == 0]
    for earlier, later in zip(shown, shown[1:]):
        report.check(KEPT, "counts while recording", earlier <= later, f"{capture.name} showed {shown}")
    for export in capture.exports[1:]:
        report.check(KEPT, "exports after all faults", export["sha256"] == capture.exports[0]["sha256"], export)
    for call in capture.calls("returned", "verify"):
        answer = json.loads(call["output"] or "{}")
        report.check(KEPT, "verifications", call["code"] == 0 and answer["fewest_copies"] >= 2, call)
        report.count(KEPT, "parts repaired by them", answer.get("repaired", 0))


def check_plans(capture, report):
    digests = {}
    for graph in capture.graphs:
        digest = graph["plan"]["digest"]
        same = digests.setdefault(graph["plan"]["chunks"], digest) == digest
        report.check(PLANS, "builds", same and graph["sha256"] == capture.graphs[0]["sha256"], graph)


def check_unhindered(run, capture, report):
    """For captures outside the storm."""
    first, last = capture.starting[1], capture.stopping[0]
    if {it["role"] for it in run.faults_between(first, last)} == {"recorder"}:
        times = sorted(it.last.answered for it in run.transactions
                       if it.writes() and it.outcome() == "confirmed" and first < it.last.answered < last)
        wait = max(later - earlier for earlier, later in zip([first] + times, times + [last]))
        report.check(UNHINDERED, f"captures (longest time without a commit {wait:.2f} s)", wait < 1, capture.name)


def check(run, report):
    for capture in run.captures:
        if capture.name != RUINED:
            check_kept(capture, report)
        if capture.name.startswith(MUST_HAVE_GAPS):
            report.check(GAPS, "writes past the gateways and full buffers", capture.verdict["state"] == "gap",
                         capture.verdict)
        if capture.verdict["state"] == "gap":
            check_gap(run, capture, report)
        elif capture.exports:
            report.count(EXACT, "captures", 1)
            capture.match(report)
            check_plans(capture, report)
    for capture in run.captures if run.job == "scenes" else run.captures[:run.job == "lists"]:
        check_unhindered(run, capture, report)
