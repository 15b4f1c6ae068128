"""Snapshot isolation in real-time order, and no lost commit, judged by production's final lists.

Each snapshot and each commit is a moment between a request and its answer. The history is right if
those moments have an order that fits all that was read.
"""
import bisect
import collections
import graphlib
import math

DURABLE = "no confirmed commit is lost"
ISOLATED = "snapshot isolation in real-time order"
EDGES = "a capture's base and end are production's state"


def writers_by_key(run, report):
    """The transactions that made each key's final value, in order."""
    owners = {(it.written_key(), it.tag): transaction
              for transaction in run.transactions for it in transaction.writes()}
    writers, present = {}, collections.Counter()
    for key, value in run.final.items():
        places = [(key, int(tag)) for tag in value.split(",")[:-1]]
        present.update(places)
        report.check(ISOLATED, "final values", all(it in owners for it in places), f"nobody wrote {key}: {value}")
        writers[key] = [owners.get(it) for it in places]
    for transaction in run.transactions:
        if copies := {present[it.written_key(), it.tag] for it in transaction.writes()}:
            outcome = transaction.outcome()
            allowed = {"confirmed": [{1}], "failed": [{0}], "unknown": [{0}, {1}]}[outcome]
            report.check(DURABLE, f"{outcome} writers", copies in allowed, lambda: f"{copies} copies of {transaction}")
    return writers


class Moments:
    def __init__(self, run, report):
        self.final, self.report = run.final, report
        self.writers = writers_by_key(run, report)
        self.order = graphlib.TopologicalSorter()
        self.spans = {}
        for writers in self.writers.values():
            for earlier, later in zip([None] + writers, writers):
                if later is not None:
                    known = later.outcome() == "confirmed"
                    self.spans[later] = (later.last.sent, later.last.answered if known else math.inf)
                    if earlier not in (None, later):
                        self.order.add(later, earlier)

    def saw(self, moment, key, value):
        """Puts a snapshot between the commit that made a value and the next. False if none made it."""
        if not self.final.get(key, "").startswith(value) or value[-1:] not in ("", ","):
            return False
        writers, count = self.writers.get(key, []), value.count(",")
        if count > 0:
            self.order.add(moment, writers[count - 1])
        if count < len(writers):
            self.order.add(writers[count], moment)
        return True

    def add_transaction(self, transaction):
        own, moment = collections.defaultdict(str), None
        for statement in transaction.statements:
            if statement.rows is None or not statement.tag:
                continue
            if moment is None or transaction.level == "READ COMMITTED":
                self.spans[statement] = (statement.sent if moment else transaction.began, statement.answered)
                moment = statement
            if statement.written_key() is not None:
                own[statement.written_key()] += f"{statement.tag},"
            for key, value in statement.seen().items():
                fits = value.endswith(own[key]) and self.saw(moment, key, value.removesuffix(own[key]))
                if transaction in self.spans and key == statement.written_key():
                    fits &= self.final.get(key, "").startswith(value)
                self.report.check(ISOLATED, "values read", fits, lambda: f"{statement} against {self.final.get(key)}")
        if moment and transaction in self.spans:
            self.order.add(transaction, moment)

    def add_state(self, name, span, state):
        self.spans[name] = span
        wrong = [key for key in self.final.keys() | state.keys() if not self.saw(name, key, state.get(key, ""))]
        self.report.check(EDGES, "states", not wrong, f"{name} has values that production never had: {wrong[:5]}")

    def cycle(self):
        ends = sorted({end for _, end in self.spans.values() if end < math.inf})
        for earlier, later in zip(ends, ends[1:]):
            self.order.add(later, earlier)
        for moment, (start, end) in self.spans.items():
            if before := bisect.bisect_left(ends, start):
                self.order.add(moment, ends[before - 1])
            if end < math.inf:
                self.order.add(end, moment)
        try:
            self.order.prepare()
            return []
        except graphlib.CycleError as error:
            return [it for it in error.args[1] if not isinstance(it, float)]


def clients_moments(run, report):
    moments = Moments(run, report)
    for transaction in run.transactions:
        moments.add_transaction(transaction)
    return moments


def check(run, report):
    """The test database before and after a clean replay counts as a read made during `start` and `stop`."""
    moments = clients_moments(run, report)
    for capture in run.captures:
        for view in run.having("view", what="base", capture=capture.name):
            moments.add_state(f"the base of {capture.name} at {view['at']}", capture.starting, run.state(view))
        for view in run.having("view", what="end", kind="clean", capture=capture.name):
            moments.add_state(f"the end of {capture.name} at {view['at']}", capture.stopping, run.state(view))
    cycle = moments.cycle()
    # A cycle may pass through a base or an end that is not to blame.
    promise = EDGES if cycle and not clients_moments(run, type(report)()).cycle() else ISOLATED
    report.check(promise, "orders of all snapshots and commits", not cycle, f"no order fits {cycle[:8]}")
