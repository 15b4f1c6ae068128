"""The job `jumps`: production's clock jumps at chosen places in a capture. It judges nothing."""
import functools
import time

from jobs.staged import Staged
from jobs.user import connect


class Jumps(Staged):
    name = "jumps"

    def cases(self):
        if not (self.disposable and self.postgres):
            raise SystemExit("this job sets the clock of PostgreSQL's machine, so it needs that and --disposable")
        both_ways = [self.busy, self.idle, self.before_first, self.after_reads, self.after_writes,
                     self.after_writes_and_reads, self.in_transaction, self.other_gateway, self.paused_gateway,
                     self.drained_gateway, self.in_start]
        staged = [(work, by) for work in both_ways for by in (600, -2)]
        staged += [(self.busy, 0), (self.after_reads, -3600), (self.in_statement, 600), (self.twice, 600),
                   (self.idle_across_two, 600), (self.several, 1.5)]
        staged += [(self.many_under_load, by) for by in (0.002, 0.05, 0.3)]
        staged += [(self.paused_under_load, by) for by in (0, 2, 45, 3600)]
        for work, by in staged:
            yield f"{work.__name__}_{by}", functools.partial(self.stage, work, by)
        for delay, by in [(it, -2) for it in (0.2, 0.3, 0.4, 0.5, 0.8)] + [(0.3, 600), (0.5, 600)]:
            yield f"in_stop_{delay}_{by}", functools.partial(self.stage, functools.partial(self.in_stop, delay), by)

    def stage(self, work, by):
        work(by)
        self.await_timers()
        self.observe_capture()
        if self.verdict["code"] == 0:
            self.observe("paced", run=self.replay(), span=[self.starting, self.stopped])

    def serve(self, gateway=0, seconds=1, writes=True):
        self.traffic.serve(self.gateways[gateway], seconds, writes)

    def busy(self, by):
        with self.capturing():
            self.later(1, self.jump, by)
            self.serve(seconds=2)

    def twice(self, by):
        with self.capturing():
            self.later(0.7, self.jump, by)
            self.later(1.4, self.jump, 6 * by)
            self.serve(seconds=2)

    def several(self, by):
        with self.capturing():
            for turn in range(1, 4):
                self.later(0.4 * turn, self.jump, by)
            self.serve(seconds=2)

    def idle(self, by):
        with self.capturing():
            self.serve()
            self.jump(by)
            time.sleep(0.5)
            self.serve()

    def before_first(self, by):
        with self.capturing():
            self.jump(by)
            self.serve()

    def after_reads(self, by):
        with self.capturing():
            self.serve(seconds=3, writes=False)
            self.jump(by)

    def after_writes(self, by):
        with self.capturing():
            self.serve(seconds=3)
            self.jump(by)

    def after_writes_and_reads(self, by):
        with self.capturing():
            self.serve(seconds=0.5)
            self.serve(seconds=3, writes=False)
            self.jump(by)

    def in_transaction(self, by):
        with self.capturing(), connect(self.gateways[0]) as connection:
            connection.execute("BEGIN")
            self.traffic.send(connection, 0, writes=False)
            self.jump(by)
            self.traffic.send(connection, 0, writes=False)
            self.traffic.count(connection, "COMMIT")
            self.serve()

    def in_statement(self, by):
        with self.capturing(), connect(self.gateways[0]) as connection:
            self.later(0.1, self.jump, by)
            self.traffic.count(connection, "SELECT count(*) FROM generate_series(1, 4000000)")
            self.serve()

    def other_gateway(self, by):
        with self.capturing():
            self.serve(0)
            self.jump(by)
            self.serve(1)

    def idle_across_two(self, by):
        with self.capturing():
            self.serve(1, 0.5)
            self.later(0.5, self.jump, by)
            self.serve(0)
            self.jump(6 * by)
            self.serve(1, 0.5)

    def many_under_load(self, by):
        with self.traffic.load(self.gateways, 32, rest=0), self.capturing():
            for _ in range(20):
                time.sleep(0.07)
                self.jump(by)

    def in_start(self, by):
        for delay in 0.3, 0.5, 0.7:
            self.later(delay, self.jump, by)
        with self.capturing():
            self.serve()

    def in_stop(self, delay, by):
        with self.capturing():
            self.serve(seconds=2.5, writes=False)
            self.later(delay, self.jump, by)

    def paused_gateway(self, by):
        with self.capturing():
            self.serve(seconds=2.5, writes=False)
            self.pause("production-gateway-1", 3)
            self.jump(by)

    def paused_under_load(self, by):
        with self.traffic.load(self.gateways), self.capturing():
            time.sleep(1)
            self.pause("production-gateway-1", 5)
            self.later(2.5, self.jump, by)

    def drained_gateway(self, by):
        with self.capturing():
            self.serve(seconds=2.5, writes=False)
            self.insist("drain", "production-gateway-1")
            self.jump(by)
        self.insist("up")
