"""Does a user's job again and again under load: capture, plan, replay, and replay with a planted bug.

It judges nothing. Finished steps are in the record, so after a power loss it can be started again.
"""
import contextlib
import hashlib
import json
import os
import random
import signal
import subprocess
import threading
import time

import psycopg

import clients
import faults
import server_log
from record import Log, entries, having, keep

CAPTURE_SECONDS = 20
PATIENCE = 300
PLANS = [(1, 7), (3, 7), (16, 7), (4, 1), (8, 40)]
CYCLE_WITH_GAP = 2
CYCLE_WITH_LOST_TEST_GATEWAY = 3
CYCLE_WITH_STRANGER = 3


class Driver:
    def __init__(self, reprise, cluster, folder, host, seed, start, seconds, test_log):
        self.program = [reprise, "--cluster", cluster]
        self.folder, self.host, self.test_log = folder, host, test_log
        self.start, self.end = start, start + seconds
        self.random = random.Random(seed)
        self.log = Log(folder / "driver.jsonl")
        self.server_url = faults.read_cluster(cluster)[1]
        self.postgres = self.server_url is not None
        os.environ["PGPASSFILE"] = str(cluster / "pgpass")
        gateways = [it for it in self.ask("status")["nodes"] if it["role"] == "gateway"]
        self.urls = {side: [it["url"] for it in gateways if it["side"] == side]
                     for side in ("production", "test")}

    def run(self):
        self.step("tables", None, self.create_tables)
        with self.load(8, rest=0.08):
            cycle = 1
            while time.time() < self.end - 45 or self.events("step", capture=f"c{cycle}"):
                self.cycle(f"c{cycle}", cycle)
                cycle += 1
            time.sleep(max(0, self.end - time.time()))
        self.view("production", what="production")
        for name in (it["capture"] for it in self.events("step", title="export")):
            self.export(name)
            self.command("capture", "verify", name, capture=name)
        self.log.add("finished")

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
        time.sleep(max(0, self.start + faults.AGENTS_FROM - time.time()))
        loses_gateway = self.postgres and number == CYCLE_WITH_LOST_TEST_GATEWAY
        clean, planted = ("1", "max") if number % 2 else ("max", "2")
        self.step("clean", name, lambda: self.replay(name, "clean", clean, loses_gateway))
        kind = "unordered" if number == 1 else "planted"
        self.step(kind, name, lambda: self.replay(name, kind, planted, False))
        if number == CYCLE_WITH_STRANGER:
            self.step("disturbed", name, lambda: self.replay_beside_stranger(name))

    def step(self, title, name, work):
        if not self.events("step", title=title, capture=name):
            work()
            self.log.add("step", title=title, capture=name)

    def events(self, event, **fields):
        return having(entries(self.folder / "driver.jsonl"), event, **fields)

    def load(self, count, rest):
        return clients.load(count, self.folder, urls=self.urls["production"], postgres=self.postgres,
                            start=self.start, rest=rest)

    def create_tables(self):
        self.on_database("production", lambda it: clients.create_tables(it, self.postgres))
        self.log.add("began", postgres=self.postgres)
        time.sleep(max(0, self.start - time.time()))

    def capture(self, name, seconds, trouble):
        with self.load(40, rest=0.04):
            time.sleep(1)
            for _ in self.attempts(f"start {name}"):
                if self.command("capture", "start", name, capture=name)[0] in (0, 2):
                    break
            trouble()
            until = time.time() + seconds
            while time.time() < until:
                self.command("capture", "show", name, capture=name)
                time.sleep(2)
            verdict = self.ask("capture", "stop", name, capture=name, killed_within=2, final=(0, 3))
        self.log.add("stopped", capture=name, state=verdict["state"], verdict=verdict)

    def lose_production_gateway(self):
        self.kill_gateway_later("production", CAPTURE_SECONDS / 2)

    def write_past_gateways(self):
        with clients.connect(self.server_url) as connection:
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

    def replay(self, name, kind, speed, loses_gateway):
        options = ["--speed", speed, "--no-restore"] + ["--allow-undecidable", "0.1"] * self.postgres
        options += {"clean": [], "unordered": ["--unordered"],
                    "planted": ["--inject", "lost-write"] * (not self.postgres)}[kind]
        about = {"capture": name, "kind": kind}
        for _ in self.attempts(f"replay {name}"):
            if len(self.events("restored", **about)) == len(self.events("abandoned", **about)):
                self.restore(name, kind)
            restored = self.events("restored", **about)[-1]
            run = self.run_since(restored)
            if run and run["verdict"] in ("consistent", "regressions"):
                break
            if loses_gateway:
                self.kill_gateway_later("test", 5)
                loses_gateway = False
            with self.observing(restored=restored["at"], **about):
                code, output = self.command("replay", name, *(["--resume"] if run else options),
                                            killed_within=8 if kind != "unordered" else None, **about)
            if kind == "unordered" and "verdict" in output:
                break
            if self.postgres and code > 1 and self.run_since(restored):
                self.log.add("abandoned", run=self.run_since(restored), **about)
        self.finish_replay(restored, about)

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
            changed = clients.SHOWN.format("CASE WHEN id % 7 = 0 THEN 0 ELSE id END")
            self.on_database("test", lambda it: it.execute(changed))
        self.log.add("restored", capture=name, kind=kind, known=[it["run"] for it in self.ask("runs")],
                     log_offset=self.test_log and self.test_log.stat().st_size)

    def run_since(self, restored):
        runs = [it for it in self.ask("runs") if it["run"] not in restored["known"]]
        return max(runs, key=lambda it: it["started"], default=None)

    def finish_replay(self, restored, about):
        run = self.run_since(restored)
        executions = self.test_log and keep(
            self.folder, json.dumps(server_log.executions(self.test_log, restored["log_offset"])))
        self.view("test", what="end", **about)
        self.log.add("replayed", run=run, restored=restored["at"], executions=executions, **about,
                     mismatches=keep(self.folder, self.insist("mismatches", run["run"])))

    @contextlib.contextmanager
    def observing(self, **about):
        """Reads the test database while a replay runs: all of it now and then, and often its size."""
        done = threading.Event()

        def observe():
            while not done.wait(0.5):
                with contextlib.suppress(psycopg.Error), clients.connect(self.urls["test"][0]) as connection:
                    self.keep_view(connection, what="during", **about)
                    for _ in range(12):
                        receipts, = connection.execute("SELECT count(*) FROM receipts").fetchone()
                        self.log.add("pulse", receipts=receipts, **about)
                        if done.wait(0.15):
                            break

        observer = threading.Thread(target=observe, daemon=True)
        observer.start()
        yield
        done.set()
        observer.join()

    def view(self, side, **about):
        self.on_database(side, lambda it: self.keep_view(it, **about))

    def keep_view(self, connection, **about):
        self.log.add("view", file=keep(self.folder, json.dumps(clients.read_everything(connection))), **about)

    def on_database(self, side, work):
        for _ in self.attempts(f"reach {side}"):
            with contextlib.suppress(psycopg.Error), clients.connect(self.random.choice(self.urls[side])) as it:
                return work(it)

    def kill_gateway_later(self, side, seconds):
        for node in self.ask("status")["nodes"]:
            if (node["role"], node["side"], node["host"]) == ("gateway", side, self.host) and node["pid"]:
                threading.Timer(seconds, os.kill, (node["pid"], signal.SIGKILL)).start()
                return

    def attempts(self, what):
        deadline = time.time() + PATIENCE
        while time.time() < deadline:
            yield
            time.sleep(0.5)
        self.log.add("gave up", what=what)
        raise SystemExit(f"could not {what} in {PATIENCE} s")

    def ask(self, *words, **settings):
        return json.loads(self.insist(*words, "--json", **settings))

    def insist(self, *words, final=(0,), **settings):
        for _ in self.attempts(" ".join(map(str, words))):
            code, output = self.command(*words, **settings)
            if code in final:
                return output

    def command(self, *words, killed_within=None, **about):
        """Runs it once. In the storm, two in five of those with killed_within get kill -9."""
        words = [str(word) for word in words]
        if words[0] not in ("graph", "mismatches") and "--json" not in words:
            words.append("--json")
        storm = self.start + faults.STORM_FROM < time.time() < self.end
        doomed = killed_within and storm and self.random.random() < 0.4
        invoked = self.log.add("invoked", words=words, **about)
        with subprocess.Popen(self.program + words, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              text=True) as process:
            try:
                output, errors = process.communicate(
                    timeout=self.random.uniform(0.3, killed_within) if doomed else PATIENCE)
            except subprocess.TimeoutExpired:
                process.kill()
                output, errors = process.communicate()
        self.log.add("returned", words=words, invoked=invoked["at"], code=process.returncode,
                     output=output[:4000], errors=errors[-1000:], **about)
        return process.returncode, output
