"""The job `lists`: capture, plan, replay, and replay with a planted bug, again and again. It judges nothing."""
import contextlib
import hashlib
import json
import os
import signal
import threading
import time

import psycopg

import clock
from faults import schedule
from jobs import list_clients, server_log
from jobs.user import User, connect
from record import keep

CAPTURE_SECONDS = 20
PLANS = [(1, 7), (3, 7), (16, 7), (4, 1), (8, 40)]
CYCLE_WITH_GAP = 2
CYCLE_WITH_LOST_TEST_GATEWAY = 3
CYCLE_WITH_STRANGER = 3


@contextlib.contextmanager
def beside(work):
    """Runs work(done) in a thread until the block has ended."""
    done = threading.Event()
    thread = threading.Thread(target=work, args=[done], daemon=True)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


class Lists(User):
    name = "lists"
    clients = list_clients
    read_log = staticmethod(server_log.executions)
    undecidable_percent = 0.1

    def run(self):
        self.step("tables", None, self.create_tables)
        with self.load(8, rest=0.08):
            cycle = 1
            while clock.now() < self.end - 45 or self.events("step", capture=f"c{cycle}"):
                self.cycle(f"c{cycle}", cycle)
                cycle += 1
            clock.sleep_until(self.end)
        self.finish()

    def finish(self):
        self.view("production", what="production")
        for name in (it["capture"] for it in self.events("step", title="export")):
            self.export(name)
            self.command("capture", "verify", name, capture=name)
        self.try_without_tls()
        self.log.add("finished")

    def try_without_tls(self):
        for url in (it for it in self.urls["production"] if f"@{self.host}:" not in it):
            try:
                connect(f"{url}{'&' if '?' in url else '?'}sslmode=disable").close()
                self.log.add("without TLS", url=url, error="")
            except psycopg.Error as error:
                self.log.add("without TLS", url=url, error=str(error))

    def cycle(self, name, number):
        if number == CYCLE_WITH_GAP and self.postgres:
            self.step("capture", "bypassed", lambda: self.capture("bypassed", 2, self.write_past_gateways))
        trouble = self.lose_production_gateway if number == CYCLE_WITH_GAP else lambda: None
        self.step("capture", name, lambda: self.capture(name, CAPTURE_SECONDS, trouble))
        if self.events("stopped", capture=name, state="gap"):
            self.step("refusals", name, lambda: self.try_to_use(name))
            return
        self.step("export", name, lambda: self.export(name))
        for workers, chunks in PLANS[:1] if number == 1 else PLANS:
            self.step(f"plan {workers} {chunks}", name, lambda: self.plan(name, workers, chunks))
        clock.sleep_until(self.start + schedule.AGENTS_FROM)
        loses_gateway = self.postgres and number == CYCLE_WITH_LOST_TEST_GATEWAY
        clean, planted = ("1", "max") if number % 2 else ("max", "2")
        kind = "unordered" if number == 1 else "planted"
        with beside(self.pause_now_and_then) if number > CYCLE_WITH_STRANGER else contextlib.nullcontext():
            self.step("clean", name, lambda: self.replay(name, "clean", clean, loses_gateway))
            self.step(kind, name, lambda: self.replay(name, kind, planted))
        if number == CYCLE_WITH_STRANGER:
            self.step("disturbed", name, lambda: self.replay_beside_stranger(name))

    def load(self, count, rest):
        return list_clients.load(count, self.folder, urls=self.urls["production"], postgres=self.postgres,
                                 start=self.start, rest=rest)

    def create_tables(self):
        self.on_database("production", lambda it: self.clients.create_tables(it, self.postgres))
        self.log.add("began", job=self.name, postgres=self.postgres)
        clock.sleep_until(self.start)

    def capture(self, name, seconds, trouble):
        with self.load(40, rest=0.04):
            self.record(name, seconds, trouble)
            self.stop(name)

    def record(self, name, seconds, trouble):
        time.sleep(1)
        self.insist("capture", "start", name, capture=name, final=(0, 2))
        trouble()
        until = clock.now() + seconds
        while clock.now() < until:
            self.command("capture", "show", name, capture=name)
            time.sleep(2)

    def stop(self, name):
        verdict = self.ask("capture", "stop", name, capture=name, killed_within=2, final=(0, 3))
        self.log.add("stopped", capture=name, state=verdict["state"], verdict=verdict)

    def pause_now_and_then(self, done):
        while not done.wait(6):
            self.command("pause")
            time.sleep(1.5)
            self.command("resume")

    def lose_production_gateway(self):
        self.kill_gateway_later("production", CAPTURE_SECONDS / 2)

    def write_past_gateways(self):
        with connect(self.server_url) as connection:
            connection.execute("UPDATE lists SET items = items WHERE id = 0")

    def try_to_use(self, name):
        for words in ("capture", "stop"), ("plan",), ("capture", "export"), ("replay",):
            self.ask(*words, name, capture=name, final=(0, 1, 2, 3))

    def export(self, name):
        self.keep_output("export", name, self.insist("capture", "export", name, capture=name))

    def plan(self, name, workers, chunks):
        plan = self.ask("plan", name, "--workers", workers, "--chunks", chunks, capture=name, killed_within=2)
        self.keep_output("graph", name, self.insist("graph", name, capture=name), plan=plan)

    def keep_output(self, event, name, text, **fields):
        self.log.add(event, capture=name, file=keep(self.folder, text),
                     sha256=hashlib.sha256(text.encode()).hexdigest(), **fields)

    def replay(self, name, kind, speed, loses_gateway=False):
        options = ["--speed", speed, "--no-restore"] + ["--allow-undecidable", self.undecidable_percent] * self.postgres
        options += {"clean": [], "again": [], "unordered": ["--unordered"],
                    "planted": ["--inject", "lost-write"] * (not self.postgres)}[kind]
        options += ["--async-commit"] * (not self.postgres and self.random.random() < 0.5)
        about = {"capture": name, "kind": kind}
        for _ in self.attempts(f"replay {name}"):
            if len(self.events("restored", **about)) == len(self.events("abandoned", **about)):
                self.restore(name, kind)
            restored = self.events("restored", **about)[-1]
            run = self.run_since(restored)
            if run and self.is_finished(run):
                break
            if loses_gateway:
                self.kill_gateway_later("test", 5)
                loses_gateway = False
            with beside(lambda done: self.observe(done, restored=restored["at"], **about)):
                code, output = self.command("replay", name, *(["--resume"] if run else options),
                                            killed_within=8 if kind != "unordered" else None, **about)
            if kind == "unordered" and "verdict" in output:
                break
            if self.postgres and code > 1 and (run := self.run_since(restored)) and not self.is_finished(run):
                self.log.add("abandoned", run=run, **about)
        self.finish_replay(restored, about)

    def is_finished(self, run):
        return run["verdict"] in ("consistent", "regressions")

    def replay_beside_stranger(self, name):
        def write(connection):
            connection.execute("INSERT INTO receipts (id, number) VALUES (1, 0) ON CONFLICT DO NOTHING")

        self.restore(name, "disturbed")
        stranger = threading.Timer(4, self.on_database, ("test", write))
        stranger.start()
        self.command("replay", name, "--speed", 2, "--no-restore", capture=name, kind="disturbed")
        stranger.join()

    def restore(self, name, kind):
        self.insist("restore", name, capture=name, killed_within=3)
        if kind == "clean":
            self.view("test", what="base", capture=name)
        if kind == "planted" and self.postgres:
            self.on_database("test", lambda it: it.execute(self.clients.PLANTED_BUG))
        served = self.postgres and self.on_database(
            "test", lambda it: it.execute("SELECT current_database()").fetchone())
        self.log.add("restored", capture=name, kind=kind, known=[it["run"] for it in self.ask("runs")], served=served,
                     log_offset=self.test_log and self.test_log.stat().st_size)

    def run_since(self, restored):
        runs = [it for it in self.ask("runs") if it["run"] not in restored["known"]]
        return max(runs, key=lambda it: it["started"], default=None)

    def finish_replay(self, restored, about):
        run = self.run_since(restored)
        executions = self.test_log and keep(
            self.folder, json.dumps(self.read_log(self.test_log, restored["log_offset"])))
        self.view("test", what="end", **about)
        self.log.add("replayed", run=run, restored=restored["at"], executions=executions, **about,
                     mismatches=keep(self.folder, self.insist("mismatches", run["run"])))

    def observe(self, done, **about):
        """Reads the test database while a replay runs: often its size, and all of it now and then or after a leap."""
        while not done.wait(0.3):
            with contextlib.suppress(psycopg.Error), connect(self.urls["test"][0]) as connection:
                viewed = None
                for _ in range(14):
                    receipts, = connection.execute("SELECT count(*) FROM receipts").fetchone()
                    self.log.add("pulse", receipts=receipts, **about)
                    if viewed is None or receipts > viewed + 600:
                        self.keep_view(connection, what="during", **about)
                        viewed = receipts
                    if done.wait(0.15):
                        break

    def view(self, side, **about):
        self.on_database(side, lambda it: self.keep_view(it, **about))

    def keep_view(self, connection, **about):
        self.log.add("view", file=keep(self.folder, json.dumps(self.clients.read_everything(connection))), **about)

    def kill_gateway_later(self, side, seconds):
        for node in self.ask("status")["nodes"]:
            if (node["role"], node["side"], node["host"]) == ("gateway", side, self.host) and node["pid"]:
                threading.Timer(seconds, os.kill, (node["pid"], signal.SIGKILL)).start()
                return
