"""The job `follow`: each part of a followed capture fails in turn, under load. A plain replay then repeats it."""
import concurrent.futures
import contextlib
import functools
import hashlib
import json
import signal
import time

import psycopg

import clock
from faults.schedule import named
from jobs import order_clients
from jobs.gaps import Gaps
from jobs.staged import PATIENCE as CATCHING_UP, Staged
from jobs.user import PATIENCE, connect

# Only the final rows show it, and only those of the first seconds.
SPOILS_ROWS = [
    """CREATE FUNCTION spoil() RETURNS trigger LANGUAGE plpgsql
       AS $$BEGIN IF NEW.op < {below} THEN NEW.op = -NEW.op; END IF; RETURN NEW; END$$""",
    "CREATE TRIGGER spoil BEFORE INSERT ON done FOR EACH ROW EXECUTE FUNCTION spoil()"]
SENDERS, GUARDS = "backend_type = 'walsender'", "application_name LIKE 'reprise%rows guard'"
SCANS = """SELECT pid FROM pg_stat_activity
           WHERE state = 'active' AND backend_type = 'client backend' AND query ~ 'hashtextextended.*ballas[t]'"""
DEADLINE = 30


def ticks():
    while True:
        time.sleep(0.02)
        yield "SELECT 1"


class Follow(Gaps):
    name = "follow"
    # The nodes keep their default settings.
    run = Staged.run

    def set_up(self):
        self.sql(*order_clients.SCHEMA, *order_clients.POSTGRES_SCHEMA,
                 "CREATE TABLE days (day int PRIMARY KEY) PARTITION BY RANGE (day)",
                 "CREATE TABLE loaded (LIKE days INCLUDING ALL)", "CREATE TABLE ballast (id int PRIMARY KEY)")
        self.recorders, self.planners, self.agents = (named(self.nodes, it) for it in ("recorder", "planner", "agent"))
        # The first gateway is the first to seal.
        self.both, self.test_gateways = (named(self.nodes, "gateway", it) for it in ("production", "test"))
        self.both = [it for it in self.both if "replica" not in self.nodes[it]]
        # The faults that make a gap.
        self.ending = {self.kill_sealer}

    def cases(self):
        """Each has its planted change, its faults, and how the capture ends."""
        self.set_up()
        cases = {
            "kills": ("setting", [self.kill_planners, self.empty_recorder, self.kill_agents, self.kill_follower,
                                  self.end_slot_sessions, self.change_schema], self.kill_stop),
            "pauses": (None, [self.pause_planners, self.pause_recorders, self.pause_gateways, self.pause_agent,
                              self.pause_test_gateway, self.pause_follower], self.pause_stop),
            "withdrawal": ("setting", [self.drain_gateways, self.attach_partition, self.kill_test_gateways,
                                       self.kill_recorders], self.stop_without_planners),
            "rows": ("rows", [self.interrupt_follower, self.bypass_with_schema], self.stop_without_follower),
            "early": ("rows", [self.empty_recorder], self.stop),
            "scans": (None, [self.add_ballast], self.kill_stop_in_its_scans),
            "gap": (None, [self.pause_planners, self.kill_sealer], self.stop),
            "deadline": (None, [self.end_test_senders, self.kill_test_gateways], self.stop_by_itself)}
        for name, case in cases.items():
            yield name, functools.partial(self.stage, *case)

    def stage(self, plant, faults, end, starting=(), following=()):
        self.plant = plant
        self.change_server(plant == "setting")
        self.sql("TRUNCATE done, ballast")
        self.random.shuffle(faults)
        faults.sort(key=lambda it: it in self.ending)
        offset, self.follower = self.test_log.stat().st_size, None
        # A bypassing write to the planted trigger's table would make any run inconclusive.
        with self.load(direct=plant != "rows"), self.clients("control", [self.server_url], [ticks()]):
            self.insist("capture", "start", self.case, "--segment", self.random.choice([0.5, 1, 2]), *starting,
                        *["--for", f"{DEADLINE}s"] * (end == self.stop_by_itself))
            self.await_start()
            self.window, self.spoilt_below = [clock.now()], next(order_clients.NUMBERS) + 200
            self.follow("--follow", *following, *self.prepare())
            self.await_faults(starting)
            self.catch_up("the start")
            for fault in faults:
                began = clock.now()
                fault()
                self.log.add("struck", case=self.case, fault=fault.__name__, began=began)
                if fault not in self.ending and end != self.stop_by_itself:
                    self.catch_up(fault.__name__)
            self.window.append(clock.now())
            verdict = end()
        run = self.follower.result()
        # In slices, no one database need have the last rows.
        rows = self.done("test") if verdict["code"] == 0 and not following else []
        self.log.add("followed", case=self.case, run=run, logged=self.since(offset), done=rows, plant=plant,
                     sliced=bool(following),
                     runs=self.command("runs")[1], **self.findings(run, self.case))
        self.insist("up")
        name, salvaged = self.salvage() if verdict["code"] == 3 else (self.case, None)
        self.log.add("recorded", case=self.case, state="gap" if self.ending & set(faults) else "complete",
                     window=self.window, verdict=verdict, salvaged=salvaged, freed="--free-raw" in starting,
                     bridged=not (salvaged and "--free-raw" in starting), stretch=False, done=self.done("production"))
        self.replay_plainly(name)
        self.observe("left nothing", sessions=self.sql("SELECT slot_name FROM pg_replication_slots", url=self.server_url))

    def await_start(self):
        """Until all that clients send belongs to the capture."""

    def await_faults(self, options):
        """Until the capture uses all that the faults are to meet."""

    def prepare(self):
        """The options of a replay that meets the planted change."""
        if self.plant != "rows":
            return []
        self.insist("restore", self.case)
        self.sql(*(it.format(below=self.spoilt_below) for it in SPOILS_ROWS), url=self.urls["test"][0])
        return ["--no-restore"]

    def follow(self, *options):
        def keep(process):
            self.process = process

        pool = concurrent.futures.ThreadPoolExecutor()
        self.follower = pool.submit(self.do, "replay", self.case, *options, patience=3 * PATIENCE, watch=keep)
        pool.shutdown(wait=False)

    def catch_up(self, after):
        """Waits until the test server gets a read that no client has sent yet."""
        began, number, offset = clock.now(), next(order_clients.NUMBERS), self.test_log.stat().st_size
        caught = False
        while not caught and not self.follower.done() and clock.now() < began + CATCHING_UP:
            size = self.test_log.stat().st_size
            caught, offset = any(read > number for read, _ in self.logged(offset)), size
            time.sleep(0.3)
        self.log.add("caught up", case=self.case, after=after, caught=caught, seconds=clock.now() - began,
                     shown=None if caught else self.do("capture", "show", self.case))

    def since(self, offset):
        """That stretch of the test servers' log."""
        return offset, self.test_log.stat().st_size

    def findings(self, run, name):
        if not run.get("report"):
            return {}
        listed = self.command("mismatches", run["run"])[1].splitlines()
        return {"mismatches": [json.loads(it)["request"] for it in listed],
                "graph": hashlib.sha256(self.insist("graph", name).encode()).hexdigest()}

    def replay_plainly(self, name):
        """On a plan that is built anew."""
        plan = self.do("plan", name, "--workers", 3, patience=PATIENCE)
        options, offset = self.prepare(), self.test_log.stat().st_size
        run = self.do("replay", name, "--speed", "max", *options, patience=PATIENCE)
        self.note(run, [], logged=self.since(offset), done=self.done("test"), changed=self.plant == "setting",
                  plan=plan, **self.findings(run, name))

    def restart(self, *names):
        self.kill(*names)
        self.insist("up")

    def hold(self, *names, seconds=6):
        with self.paused(names, [self.pid(it) for it in names]):
            time.sleep(seconds)

    def kill_planners(self):
        self.restart(*self.planners)

    def kill_recorders(self):
        self.restart(*self.random.sample(self.recorders, 2))

    def empty_recorder(self):
        for name in self.recorders:
            self.await_that(f"see {name} current", lambda: self.metric(name, "reprise_recorder_current"))
        name = self.random.choice(self.recorders)
        self.kill(name)
        self.swap_disks(name)
        self.insist("up")

    def kill_agents(self):
        self.restart(*self.agents)

    def kill_sealer(self):
        self.restart(self.both[0])
        time.sleep(3)

    def drain_gateways(self):
        for name in self.both:
            self.drain(name)

    def drain(self, name):
        self.faults.add("drain", node=name)
        self.insist("drain", name)
        self.insist("up")

    def kill_test_gateways(self):
        """A follower starts over by itself, unless it has found a mismatch."""
        self.restart(*self.test_gateways)
        if self.plant:
            self.observe("stopped follower", run=self.follower.result())
            self.follow("--follow")

    def pause_planners(self):
        self.hold(*self.planners)

    def pause_recorders(self):
        self.hold(*self.random.sample(self.recorders, 2))

    def pause_gateways(self):
        for name in self.both:
            self.hold(name)

    def pause_agent(self):
        self.hold(self.random.choice(self.agents))

    def pause_test_gateway(self):
        self.hold(self.random.choice(self.test_gateways))

    def pause_follower(self):
        with self.paused("follower", [self.process.pid]):
            time.sleep(12)

    def end_follower(self, number):
        self.faults.add(number.name, what="follower")
        self.process.send_signal(number)
        self.follower.result()

    def kill_follower(self):
        self.end_follower(signal.SIGKILL)
        self.follow("--resume")

    def interrupt_follower(self):
        self.end_follower(signal.SIGINT)
        self.follow("--resume")

    def terminate(self, which, url):
        ended = self.sql(f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE {which}", url=url)
        self.faults.add("terminate", which=which, sessions=len(ended))

    def end_slot_sessions(self):
        for which in SENDERS, GUARDS, f"{SENDERS} OR {GUARDS}":
            self.terminate(which, self.server_url)
            time.sleep(4)

    def end_test_senders(self):
        self.terminate(SENDERS, self.test_server())

    def define(self, url, *texts):
        for text in texts:
            self.faults.add("schema change", text=text)
            for _ in self.attempts(text):
                with contextlib.suppress(psycopg.errors.DeadlockDetected):
                    self.sql(text, url=url)
                    break
            time.sleep(0.7)

    def change_schema(self):
        self.define(self.gateways[1], "ALTER TABLE orders ADD note int DEFAULT 7", "CREATE INDEX ON orders (status)",
                    "ALTER TABLE lines ALTER qty TYPE bigint", "CREATE TABLE kept AS SELECT * FROM orders",
                    "TRUNCATE lines")

    def bypass_with_schema(self):
        self.define(self.server_url, "TRUNCATE lines", "UPDATE orders SET qty = qty + 1")

    def attach_partition(self):
        self.define(self.gateways[1], "INSERT INTO loaded VALUES (1)", "ALTER TABLE days ATTACH PARTITION loaded DEFAULT",
                    "INSERT INTO days VALUES (2)")

    def add_ballast(self):
        self.sql("INSERT INTO ballast SELECT g FROM generate_series(1, 300000) g")

    def stop(self, **settings):
        return self.do("capture", "stop", self.case, **{"patience": PATIENCE, **settings})

    def kill_stop(self):
        """Ever later, until one ends."""
        for seconds in 1, 1.5, 2, 3, 4:
            verdict = self.stop(patience=seconds + self.random.random() / 2)
            if verdict["code"] != -9:
                return verdict
            self.faults.add("kill", what="capture stop")
        return self.stop()

    def kill_stop_in_its_scans(self):
        """Its scan of production is held until the rest is done, so the snapshot goes with the command."""
        def kill(process):
            with connect(self.server_url) as server:
                while process.poll() is None:
                    if scans := [pid for pid, in server.execute(SCANS)]:
                        with self.paused("production's scan", scans):
                            time.sleep(12)
                            self.faults.add("kill", what="capture stop")
                            process.kill()
                        return
                    time.sleep(0.005)

        self.stop(watch=kill)
        return self.stop()

    def pause_stop(self):
        def pause(process):
            for _ in range(3):
                time.sleep(self.random.uniform(0.5, 1.2))
                if process.poll() is None:
                    with self.paused("capture stop", [process.pid]):
                        time.sleep(5)

        return self.stop(watch=pause)

    def stop_without_planners(self):
        self.kill(*self.planners)
        verdict = self.stop()
        self.insist("up")
        return verdict

    def stop_without_follower(self):
        self.end_follower(signal.SIGKILL)
        verdict = self.stop()
        self.follow("--resume")
        return verdict

    def stop_by_itself(self):
        """The planner that runs the stop dies as it begins."""
        self.window[1] = self.window[0] + DEADLINE - 10
        clock.sleep_until(self.window[0] + DEADLINE)
        self.restart(self.planners[0])
        self.await_that("see it stop", lambda: self.do("capture", "show", self.case).get("state") != "recording")
        return self.stop()
