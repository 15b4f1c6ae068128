"""The job `memory`: the store with rows of 100 kB and heaps of 1 GiB, while something holds its old versions."""
import contextlib
import functools
import itertools
import os
import random
import signal
import time

import clock
from faults.schedule import named
from jobs.harm import OWN_NETWORK, Harm
from jobs.user import PATIENCE, connect

ROWS, WRITERS = 420, 4
PADS = [random.Random(it).randbytes(50_000).hex() for it in range(ROWS)]
# More than a heap holds.
FLOOD = 12_000


class Memory(Harm):
    name = "memory"

    def run(self):
        self.configure("store", "heap_mib = 1024")
        super().run()

    def cases(self):
        self.sql("CREATE TABLE big (id int PRIMARY KEY, n bigint, pad text)",
                 *(f"INSERT INTO big VALUES ({it}, 0, '{pad}')" for it, pad in enumerate(PADS)))
        yield "paused-start", self.paused_start
        yield "paused-replay", self.paused_replay
        for fault in ["killed", "paused"] + ["cut-off"] * OWN_NETWORK:
            yield f"{fault}-sequencer", functools.partial(self.election, fault)
        yield "idle-transaction", self.idle_transaction
        yield "restart", self.restart

    def rows(self, side="production"):
        """Each row's counter, or None if its padding has changed."""
        return self.on_database(side, lambda connection: [
            n if pad == PADS[row] else None for row, n, pad in connection.execute("SELECT * FROM big ORDER BY id")])

    def pids(self):
        return {it["name"]: it["pid"] for it in self.ask("status")["nodes"]}

    @contextlib.contextmanager
    def surviving(self):
        """A case adds the nodes that it kills to the list."""
        before, killed = self.pids(), []
        yield killed
        self.observe("survived", died=[name for name, pid in self.pids().items()
                                       if pid != before[name] and name not in killed],
                     heaps=[self.metric(it, "reprise_heap_limit_bytes")
                            for it in named(self.nodes, "store", "production")])

    @contextlib.contextmanager
    def writing(self, may_fail=False):
        """Each row has one writer."""
        before = self.rows()
        scripts = [itertools.cycle(f"UPDATE big SET n = n + 1 WHERE id = {it} RETURNING n"
                                   for it in range(first, ROWS, WRITERS)) for first in range(WRITERS)]
        with self.clients("writers", self.gateways, scripts) as self.writers:
            yield
        self.observe("counters", before=before, after=self.rows(), may_fail=may_fail)

    def flood(self, seconds=0):
        goal, until = sum(it.answered for it in self.writers) + FLOOD, clock.now() + seconds
        self.await_that("write more than a heap",
                        lambda: sum(it.answered for it in self.writers) >= goal and clock.now() > until)

    def paused_start(self):
        """The command is paused at its first read of the base, and then the clients begin."""
        def reads():
            return sum(self.metric(it, "reprise_store_reads_total") for it in named(self.nodes, "store", "production"))

        def watch(process):
            while process.poll() is None and reads() == before:
                time.sleep(0.002)
            with self.paused("capture start", [process.pid]), self.writing():
                self.flood()

        with self.surviving():
            before = reads()
            self.observe("gave way", answer=self.do("capture", "start", self.case, watch=watch, patience=PATIENCE + 60))
        self.observe("refused", code=2, answer=self.do("capture", "abort", self.case))  # Nothing is left to abort.
        with self.capturing():
            self.traffic.serve(self.gateways[0], 1)
        self.observe_capture()
        self.observe("consistent", run=self.replay("--speed", "max"))

    def paused_replay(self):
        """Twice for 40 s. The second time, the test store's sequencer is killed in the pause."""
        def watch(process):
            for kills in False, True:
                self.await_that("see the replay write", functools.partial(has_written, self.test_writes()))
                with self.paused("replay", [process.pid]):
                    time.sleep(20)
                    if kills:
                        killed.append(self.kill(self.sequencer("test")))
                    time.sleep(20)
                    self.insist("up")

        def has_written(since):
            return self.test_writes() > since + 500

        with self.capturing(), self.writing():
            self.flood()
        self.insist("restore", self.case, patience=PATIENCE)
        with self.surviving() as killed:
            run = self.replay("--speed", "max", "--no-restore", watch=watch, patience=2 * PATIENCE)
            self.observe("resumed", run=run, production=self.rows(), rows=self.rows("test"))

    def test_writes(self):
        return max(self.metric(it, "reprise_store_log_index") or 0 for it in named(self.nodes, "store", "test"))

    def sequencer(self, side):
        for _ in self.attempts("find the sequencer"):
            for name in named(self.nodes, "store", side):
                if self.metric(name, "reprise_store_sequencer"):
                    return name

    def kill(self, name):
        self.faults.add("kill", node=name)
        os.kill(self.pid(name), signal.SIGKILL)
        return name

    def election(self, fault):
        with self.surviving() as killed, self.writing(may_fail=True):
            time.sleep(2)
            name = self.sequencer("production")
            with contextlib.ExitStack() as outage:
                if fault == "killed":
                    killed.append(self.kill(name))
                elif fault == "paused":
                    outage.enter_context(self.paused(name, [self.pid(name)]))
                else:
                    outage.enter_context(self.cut([(it, name) for it in named(self.nodes, "gateway", "production")]))
                self.flood(35)
                self.observe("replaced", old=name, new=self.sequencer("production"))
            self.insist("up")
            self.await_that("see it catch up", lambda: self.metric(name, "reprise_store_trusted"))

    def idle_transaction(self):
        with self.surviving(), self.writing(), connect(self.gateways[0]) as idle:
            idle.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            idle.execute("SELECT n FROM big WHERE id = 0")
            self.flood()
            self.observe("same", outputs=["72000", self.attempt(idle, "SELECT n FROM big WHERE id = 0")])

    def restart(self):
        """Every store node is killed under load, and must come back from its disk."""
        with self.surviving() as killed, self.writing(may_fail=True):
            time.sleep(5)
            killed += [self.kill(name) for name, node in self.nodes.items() if node["role"] == "store"]
            time.sleep(1)
            self.insist("up")
            time.sleep(5)
