"""The job `modes`: replays one capture again and again in the storm: whole, in slices, or one stretch.

Clean runs come first, so that until the first planted bug no test database may hold what production never had.
"""
import contextlib
import functools
import itertools
import os
import signal
import time

import psycopg

import clock
from jobs.lists import CAPTURE_SECONDS, Lists, beside
from jobs.user import connect
from record import keep

NAME = "c1"
SLICES = 6


class Modes(Lists):
    name = "modes"

    def run(self):
        self.test_urls = self.urls["test"]
        self.urls["test"] = [it["url"] for it in self.ask("status")["nodes"]
                             if (it["role"], it.get("test_database")) == ("gateway", 1)]
        self.create_tables()
        with self.load(8, rest=0.08):
            self.capture(NAME, CAPTURE_SECONDS, lambda: None)
        self.step("export", NAME, lambda: self.export(NAME))
        self.plan(NAME, 3, 7)
        self.requests = self.events("stopped")[0]["verdict"]["requests"]
        for kind, until in ("clean", self.end - 0.4 * (self.end - self.start)), ("planted", self.end):
            for turn, shape in enumerate(itertools.cycle(["whole", "sliced", "stretch"])):
                if turn >= 3 and clock.now() > until:
                    break
                self.replay_as(kind, shape, async_commit=turn % 2 == 0)
        self.finish()

    def replay_as(self, kind, shape, async_commit):
        first = self.random.randrange(2, self.requests // 2)
        last = first + self.requests // 3
        asked = {"slices": SLICES if shape == "sliced" else None, "async_commit": async_commit,
                 "stretch": [first, last] if shape == "stretch" else None}
        options = ["--speed", self.random.choice(["max", 2, 3] if shape == "whole" else ["max", 1, 2])]
        options += ["--async-commit"] * async_commit + ["--inject", "lost-write"] * (kind == "planted")
        options += {"whole": [], "sliced": ["--slices", SLICES],
                    "stretch": ["--from", first, "--until", last]}[shape]
        before = {"known": [it["run"] for it in self.ask("runs")]}
        strike = functools.partial(self.strike_sequencer, (1, 2) if shape == "sliced" else (1,))
        with beside(strike), beside(self.look if kind == "clean" else lambda done: None):
            for _ in self.attempts(f"replay {options}"):
                run = self.run_since(before)
                if run and self.is_finished(run):
                    break
                self.command("replay", NAME, *(["--resume"] if run else options), killed_within=8,
                             capture=NAME, kind=kind)
        about = {"capture": NAME, "kind": kind, "shape": shape}
        if shape != "sliced":
            self.view("test", what="end" if shape == "whole" else "tail", run=run["run"], **about)
        self.log.add("replayed as", run=run, asked=asked, **about,
                     mismatches=keep(self.folder, self.insist("mismatches", run["run"])))

    def strike_sequencer(self, databases, done):
        """Kills or pauses one test database's sequencer in mid-run, since that is where a replay runs."""
        if not any(it["role"] == "store" and it["host"] == self.host for it in self.nodes.values()):
            return
        share, how = self.random.uniform(0, 0.5), self.random.choice([signal.SIGKILL, signal.SIGSTOP])
        while not done.wait(0.5):
            status = self.ask("status")
            if not (run := status["replay"]) or run["replayed"] <= share * run["requests"]:
                continue
            pids = [it["pid"] for it in status["nodes"] if it["detail"] == "sequencer" and it["host"] == self.host
                    and it["test_database"] in databases]
            if pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid := self.random.choice(pids), how)
                    self.log.add("struck a sequencer", signal=how.name)
                    if how == signal.SIGSTOP:
                        time.sleep(3)
                        os.kill(pid, signal.SIGCONT)
                return

    def look(self, done):
        while not done.wait(1):
            with contextlib.suppress(psycopg.Error), connect(self.random.choice(self.test_urls)) as connection:
                self.keep_view(connection, what="glimpse")
