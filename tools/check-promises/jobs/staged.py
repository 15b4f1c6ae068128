"""What the staged jobs share: short cases on one machine, whose nodes `reprise up` starts."""
import contextlib
import json
import os
import re
import signal
import threading
import time
import tomllib
import traceback

import psycopg

import clock
from faults import hardware
from jobs.user import User, connect
from record import Log

# No command of a case has more than a few seconds of work.
PATIENCE = 60


class Traffic:
    """Autocommit statements on `counters`, with the times of each request. A write is two requests."""

    def __init__(self):
        self.requests = []

    def count(self, connection, text, requests=1):
        sent = clock.now()
        connection.execute(text)
        self.requests += [(sent, clock.now())] * requests

    def send(self, connection, key, writes):
        self.count(connection, f"SELECT n FROM counters WHERE id = {(key + 1) % 8}")
        if writes:
            self.count(connection, f"UPDATE counters SET n = n + 1 WHERE id = {key}", 2)

    def serve(self, url, seconds, writes=True, key=0, rest=0.02, done=None):
        until, done = clock.now() + seconds, done or threading.Event()
        with connect(url) as connection:
            while clock.now() < until and not done.wait(rest):
                self.send(connection, key, writes)

    @contextlib.contextmanager
    def load(self, urls, clients=8, rest=0.01):
        done = threading.Event()
        threads = [threading.Thread(target=self.serve, args=(urls[it % len(urls)], 600, True, it + 1, rest, done))
                   for it in range(clients)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            done.set()
            for thread in threads:
                thread.join()


class Staged(User):
    def run(self):
        self.faults = Log(self.folder / "faults-staged.jsonl")
        self.gateways = self.urls["production"]
        self.log.add("began", job=self.name, postgres=self.postgres)
        try:
            self.insist("up")
            self.sql("CREATE TABLE counters (id int PRIMARY KEY, n bigint NOT NULL, note text)",
                     "INSERT INTO counters (id, n) VALUES " + ", ".join(f"({it}, 0)" for it in range(64)))
            for self.case, work in self.cases():
                if re.search(os.environ.get("CASES", ""), self.case):
                    self.try_case(work)
            self.log.add("finished")
        finally:
            self.command("down", "--allow-gap", "--disconnect")

    def try_case(self, work):
        self.traffic, self.timers = Traffic(), []
        try:
            work()
            self.log.add("ended", case=self.case, states=[it["state"] for it in self.ask("status")["nodes"]])
        except (Exception, SystemExit):
            self.log.add("broke off", case=self.case, error=traceback.format_exc()[-1000:])
            self.command("down", "--allow-gap", "--disconnect")
            self.insist("up")
        finally:
            self.await_timers()
            if self.disposable:
                time.clock_settime(time.CLOCK_REALTIME, clock.now())

    def observe(self, rule, **facts):
        self.log.add("observed", case=self.case, rule=rule, **facts)

    def do(self, *words, **settings):
        """The command's JSON, with its exit code as `code`."""
        code, output = self.command(*words, **{"patience": PATIENCE, **settings})
        answer = json.loads(output) if output.endswith("}\n") else {}
        return answer | {"code": code}

    def sql(self, *texts, url=None):
        with connect(url or self.gateways[0]) as connection:
            cursors = [connection.execute(text) for text in texts]
            return cursors[-1].fetchall() if cursors and cursors[-1].description else None

    def test_server(self):
        return tomllib.loads((self.cluster / "cluster.toml").read_text())["test"]

    def later(self, seconds, work, *arguments):
        self.timers.append(threading.Timer(seconds, work, arguments))
        self.timers[-1].start()

    def await_timers(self):
        for timer in self.timers:
            timer.join()

    def jump(self, seconds):
        hardware.set_clock(self.faults, self.host, seconds, self.postgres)

    def pid(self, name):
        return int((self.cluster / "run" / f"{name}.pid").read_text().split()[0])

    def pause(self, name, seconds, pid=None):
        node, pid = self.nodes[name], pid or self.pid(name)
        self.faults.add("pause", node=name, role=node["role"], side=node.get("side"), host=self.host, seconds=seconds)
        os.kill(pid, signal.SIGSTOP)
        self.later(seconds, os.kill, pid, signal.SIGCONT)

    def start_capture(self):
        self.starting = clock.now()
        self.insist("capture", "start", self.case)
        self.started = clock.now()

    def stop_capture(self):
        self.stopping = clock.now()
        self.verdict = self.do("capture", "stop", self.case)
        self.stopped = clock.now()

    @contextlib.contextmanager
    def capturing(self):
        self.start_capture()
        yield
        self.stop_capture()

    def observe_capture(self):
        """Call it once the traffic has ended."""
        requests = self.traffic.requests
        self.observe("whole", verdict=self.verdict, span=[self.starting, self.stopped],
                     least=sum(self.started < sent and answered < self.stopping for sent, answered in requests),
                     most=sum(self.starting < answered and sent < self.stopped for sent, answered in requests))

    def replay(self, *options, change=None, **settings):
        """`change` gives the statements to run on the test database first, from its name."""
        if change:
            self.insist("restore", self.case)
            test = self.urls["test"][0]
            self.sql(*change(self.sql("SELECT current_database()", url=test)[0][0]), url=test)
            options += ("--no-restore",)
        return self.do("replay", self.case, *options, **settings)

    def attempt(self, connection, text):
        """Its SQLSTATE, if it fails."""
        try:
            connection.execute(text)
        except psycopg.Error as error:
            return error.sqlstate
