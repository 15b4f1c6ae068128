"""The job `cases`: promises that no storm tests, each staged in a few seconds. It judges nothing."""
import concurrent.futures
import contextlib
import functools
import hashlib
import json
import os
import random
import shutil
import signal
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

import clock
from faults import disks
from jobs import two_rows
from jobs.lists import beside
from jobs.staged import PATIENCE, Staged
from jobs.user import connect

SECRET = "the secret of a customer"
COUNTERS = "SELECT id, n FROM counters ORDER BY id"
TWO_PHASES = ["UPDATE counters SET n = n + 1 WHERE id = 0", "PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'"]
CAUSES_OF_GAPS = {
    "two-phase-without-begin": ["; ".join(TWO_PHASES[:2]), TWO_PHASES[2]],
    "inner-commit": ["DO $$ BEGIN UPDATE counters SET n = n + 1 WHERE id = 0; COMMIT; END $$"],
}
BEYOND_THE_DATABASE = {
    "parameter": "GRANT SET ON PARAMETER work_mem TO visitor",
    "role": "COMMENT ON ROLE visitor IS 'changed'",
    "database": "COMMENT ON DATABASE other IS 'changed'",
    "catalog": "UPDATE pg_database SET datconnlimit = 7 WHERE datname = 'other'",
    "reassign": "REASSIGN OWNED BY visitor TO postgres",
    "drop": "DROP OWNED BY visitor",
    "block": "DO $$ BEGIN GRANT CREATE ON TABLESPACE pg_default TO visitor; END $$",
    "dynamic": "DO $$ BEGIN EXECUTE format('COMMENT ON ROLE %I IS %L', 'visitor', 'changed'); END $$",
    "routine": "SELECT admit()",
}
SHARED_STATE = """SELECT (datdba, datconnlimit, datacl)::text FROM pg_database WHERE datname = 'other'
    UNION SELECT (parname, paracl)::text FROM pg_parameter_acl UNION SELECT (spcname, spcacl)::text FROM pg_tablespace
    UNION SELECT description FROM pg_shdescription WHERE description = 'changed' ORDER BY 1"""
# The planted trigger makes two writers of different rows wait for each other.
SHARED_LOCK = ["CREATE FUNCTION queue() RETURNS trigger LANGUAGE plpgsql AS"
               " $$ BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END $$",
               "CREATE TRIGGER queue BEFORE UPDATE ON counters FOR EACH ROW EXECUTE FUNCTION queue()"]
CHANGED_WRITES = ["CREATE FUNCTION skew() RETURNS trigger LANGUAGE plpgsql AS"
                  " $$ BEGIN NEW.n := NEW.n + 1; RETURN NEW; END $$",
                  "CREATE TRIGGER skew BEFORE UPDATE ON counters FOR EACH ROW EXECUTE FUNCTION skew()"]


def without_snapshot_nodes(graph, exported):
    """The graph that an import gives: each snapshot node is one with its read."""
    requests = dict(enumerate(map(json.loads, exported), 1))
    edges = [tuple(map(int, line.split())) for line in graph.splitlines()]
    reads = {a: b for a, b in edges if a not in requests and requests.get(b, {}).get("snapshot_node")}
    merged = sorted((reads.get(b, b), reads.get(a, a)) for a, b in edges)
    return "".join(f"{a}\t{b}\n" for b, a in merged
                   if not (a in requests and b in requests and requests[a]["session"] == requests[b]["session"]))


def digest(text):
    return text and hashlib.sha256(text.encode()).hexdigest()


class Cases(Staged):
    name = "cases"

    def cases(self):
        works = [self.drain, self.down, self.racing_stops, self.in_the_way, self.round_trip, self.long_transactions]
        works += [self.outside] if self.postgres else [self.generate, self.replaced_gateway]
        for work in works + [self.privacy]:
            yield work.__name__, work
        for name, texts in CAUSES_OF_GAPS.items() if self.postgres else ():
            yield name, functools.partial(self.make_gap, texts)
        for name, text in BEYOND_THE_DATABASE.items() if self.postgres else ():
            yield f"beyond-{name}", functools.partial(self.reach_beyond, text)
        for name, case in two_rows.CASES.items() if self.postgres else ():
            yield f"two-rows-{name}", functools.partial(self.two_rows, case)
        if self.postgres:
            yield "two-phase", self.commit_in_two_phases
            yield "slow-moment", self.slow_moment
        yield "killed-early", self.kill_early
        if self.postgres and self.disposable:
            yield "set-back-in-a-wait", self.set_back_in_a_wait
            yield "set-back-in-tries", self.set_back_in_tries
            for setting in "statement_timeout", "idle_in_transaction_session_timeout":
                yield f"ahead-of-{setting}", functools.partial(self.jump_past_timeouts, setting)

    def capture_load(self, seconds):
        with self.traffic.load(self.gateways), self.capturing():
            time.sleep(seconds)

    def replay_whole(self):
        self.observe_capture()
        self.observe("consistent", run=self.replay("--speed", "max"))

    def drain(self):
        """A session outlasts the `drain`'s start, and a recorder is away meanwhile."""
        with self.traffic.load(self.gateways[1:]), self.capturing():
            self.later(0, self.traffic.serve, self.gateways[0], 3)
            self.pause("recorder-1", 5)
            self.insist("drain", "production-gateway-1")
            time.sleep(1)
        self.await_timers()
        self.insist("up")
        self.replay_whole()

    def replaced_gateway(self):
        """Each life has an empty disk and one session. With 256 drawn IDs, two of 40 would very likely be the same."""
        lives, name = 40, "production-gateway-1"
        with self.traffic.load(self.gateways[1:], clients=1, rest=0.05), self.capturing():
            for life in range(lives):
                with connect(self.gateways[0]) as connection:
                    self.traffic.send(connection, 8 + life % 8, writes=True)  # Not the other client's row.
                self.insist("drain", name)
                shutil.rmtree(disks.folder_of(self.cluster, self.nodes[name]))
                self.insist("up")
        self.replay_whole()
        sessions = {json.loads(it)["session"] for it in self.insist("capture", "export", self.case).splitlines()}
        self.observe("same", outputs=[str(len(sessions)), str(lives + 1)])

    def down(self):
        self.start_capture()
        self.traffic.serve(self.gateways[0], 1)
        self.stopping = clock.now()
        self.insist("down")
        self.stopped = clock.now()
        self.insist("up")
        self.verdict = self.do("capture", "show", self.case)
        self.replay_whole()

    def racing_stops(self):
        with self.traffic.load(self.gateways), concurrent.futures.ThreadPoolExecutor() as pool:
            self.start_capture()
            time.sleep(1)
            self.pause("recorder-2", 2)
            self.stopping = clock.now()
            list(pool.map(lambda patience: self.do("capture", "stop", self.case, patience=patience), [0.7, 1.2]))
            verdicts = list(pool.map(lambda _: self.ask("capture", "stop", self.case, final=(0, 3)), range(4)))
            self.stopped = clock.now()
        self.observe("same", outputs=[json.dumps(it) for it in verdicts])
        self.verdict = self.do("capture", "stop", self.case)
        self.replay_whole()

    def refuse(self, code, *words):
        self.observe("refused", words=words, code=code, answer=self.do(*words))

    def in_the_way(self):
        with self.traffic.load(self.gateways), self.capturing():
            self.refuse(2, "capture", "start", "second")
            self.refuse(2, "capture", "delete", self.case)
            time.sleep(7)
        self.refuse(2, "capture", "start", self.case)
        # Slow, so that it outlasts the three refusals.
        self.later(0, lambda: self.observe("consistent", run=self.replay("--speed", 0.1, patience=300)))
        for _ in self.attempts("see the replay"):
            if self.ask("status")["replay"]:
                break
        self.refuse(3, "replay", "drain")
        self.refuse(3, "restore", "drain")
        self.refuse(3, "capture", "delete", self.case)
        self.await_timers()
        self.refuse(3, "replay", self.case, "--no-restore")

    def round_trip(self):
        self.capture_load(1)
        with tempfile.NamedTemporaryFile("w") as file:
            lines = self.insist("capture", "export", self.case).splitlines(keepends=True)
            file.writelines(self.random.sample(lines, len(lines)))
            file.flush()
            self.insist("capture", "import", "imported", file.name)
        self.observe("same", outputs=[digest(without_snapshot_nodes(self.insist("graph", self.case), lines)),
                                      digest(self.insist("graph", "imported"))])

    def generate(self):
        names = [self.case, "generated-again"]
        for name in names:
            self.insist("generate", name, "--workload", "hot-table", "--requests", 30_000, "--seed", self.seed,
                        "--sessions", 200, "--tables", 10, "--rows", 1000)
        self.observe("same", outputs=[digest(self.insist("capture", "export", it)) for it in names])
        self.observe("consistent", run=self.replay("--speed", "max"))
        for bug in "stale-read", "phantom":
            runs = [self.replay("--speed", it, "--inject", bug) for it in ("max", 1)]
            self.observe("regressions", run=runs[0])
            self.observe("same", outputs=[digest(self.insist("mismatches", it["run"])) for it in runs])

    def long_transactions(self):
        """One is always open, so each pause of the start meets one. It may fail, but must let the others go."""
        def hold(done):
            with connect(self.gateways[1]) as connection:
                while not done.is_set():
                    with connection.transaction():
                        connection.execute("UPDATE counters SET n = n + 1 WHERE id = 20")
                        time.sleep(1.7)

        with self.traffic.load(self.gateways), beside(hold):
            time.sleep(1)
            started = self.do("capture", "start", self.case, *["--wait", 5] * self.postgres)
        self.observe("start", longest=max(answered - sent for sent, answered in self.traffic.requests), start=started)
        if started["code"] == 0:
            self.traffic.serve(self.gateways[0], 0.3)
            self.stop_capture()
            self.observe("consistent", run=self.replay("--speed", "max"))

    def outside(self):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder).chmod(0o777)
            self.sql("CREATE FUNCTION export() RETURNS void LANGUAGE plpgsql AS"
                     f" $$ BEGIN COPY counters TO PROGRAM 'cat > {folder}/routine'; END $$")
            with self.capturing():
                self.sql("SELECT export()", f"COPY counters TO '{folder}/file'", COUNTERS)
            files = list(Path(folder).iterdir())
            for file in files:
                file.unlink()
            self.observe("not run", run=self.replay("--speed", "max"), ran=len(files) == 2,
                         ran_again=any(Path(folder).iterdir()))
        self.sql("DROP FUNCTION export")

    def reach_beyond(self, text):
        """Both servers have the role and the database, so the statement would work on either."""
        servers = self.gateways[0], self.test_server()

        def states():
            return [self.sql(SHARED_STATE, url=it) for it in servers]

        for server in servers:
            self.sql("CREATE ROLE visitor", "CREATE DATABASE other OWNER visitor",
                     "GRANT ALTER SYSTEM ON PARAMETER work_mem TO visitor", url=server)
        self.sql("CREATE FUNCTION admit() RETURNS void LANGUAGE sql AS 'GRANT CREATE ON DATABASE other TO PUBLIC'")
        try:
            before = states()
            with self.capturing():
                self.sql(text, COUNTERS)
            run = self.replay("--speed", "max")
            ran, ran_again = (old != new for old, new in zip(before, states()))
            self.observe("not run", run=run, ran=ran, ran_again=ran_again)
        finally:
            self.sql("DROP FUNCTION admit")
            for server in servers:
                self.sql("DROP DATABASE other", "DROP OWNED BY visitor", "DROP ROLE visitor", url=server)

    def privacy(self):
        self.sql(f"UPDATE counters SET note = '{SECRET}'")
        with self.capturing(), connect(self.gateways[0]) as connection:
            for key in list(range(64)) * 3:
                connection.execute(f"UPDATE counters SET n = n + 1 WHERE id = {key} AND note = '{SECRET}'")
                connection.execute("SELECT n, note FROM counters WHERE id = %s AND note = %s", [key, SECRET])
            self.attempt(connection, f"SELECT '{SECRET}'::int")
        run = self.replay("--speed", "max", *["--inject", "lost-write"] * (not self.postgres),
                          change=self.postgres and (lambda _: CHANGED_WRITES))
        self.observe("regressions", run=run)
        report, folder = self.ask("report", run["run"]), self.cluster / "reports" / run["run"]
        self.observe("counts", requests=self.verdict["requests"], captured=report["captured"], parts=[
            report[it] for it in ("matched", "mismatches", "undecidable", "interrupted", "not_replayed")])
        shown = self.insist("mismatches", run["run"])
        texts = {"junit.xml": (folder / "junit.xml").read_text(),
                 "replay": str([it for it in self.events("returned") if it["words"][:2] == ["replay", self.case]])}
        for words in ["mismatches"], ["report"], ["explain", json.loads(shown.splitlines()[0])["request"]]:
            texts[words[0]] = self.insist(words[0], run["run"], *words[1:], "--no-values")
        texts |= {str(it): it.read_text() for it in [*folder.iterdir(), *self.cluster.glob("logs/*")]}
        for node in self.ask("status")["nodes"]:
            with urllib.request.urlopen(node["metrics"]) as answer:
                texts[node["name"]] = answer.read().decode() + Path(f"/proc/{node['pid']}/cmdline").read_text()
        settings = tomllib.loads((self.cluster / "secrets.toml").read_text())
        hidden = [SECRET] + [value for key, value in settings.items() if key.endswith(("secret", "password")) and value]
        leaks = [name for name, text in texts.items() if any(it in text for it in hidden)]
        leaks += [str(it) for it in self.cluster.iterdir() if it.stat().st_mode & 0o077]
        self.observe("private", shown=SECRET in shown, leaks=leaks)

    def make_gap(self, texts):
        with self.capturing():
            self.sql(*texts)
        self.observe("gap", verdict=self.verdict, run=self.replay())

    def commit_in_two_phases(self):
        with self.capturing():
            self.sql("BEGIN", *TWO_PHASES, COUNTERS)
        self.observe("consistent", run=self.replay("--speed", "max"))

    def two_rows(self, case):
        self.sql(*two_rows.tables(case))
        with self.capturing(), connect(self.gateways[0]) as reader, connect(self.gateways[1]) as remover:
            reader.execute(f"BEGIN ISOLATION LEVEL {case.level}")
            reader.execute("SELECT count(*) FROM shelves")
            remover.execute("BEGIN")
            remover.execute(case.removal)
            self.later(0.3 * case.waits, remover.execute, "COMMIT")
            if not case.waits:
                self.await_timers()
            for text in case.insertion, *case.then, "COMMIT":
                reader.execute(text)
            self.await_timers()
            for table in "copies", "shelves":
                remover.execute(f"SELECT * FROM {table}")
        for settings in two_rows.PLANNER_SETTINGS:
            run = self.replay("--speed", "max", change=lambda database: [
                f"ALTER DATABASE {database} SET {it} = off" for it in settings])
            self.observe("consistent" if case is two_rows.CASES["control"] else "no noise", run=run, off=settings)

    def kill_early(self):
        """Around the first request: at drawn times, and as each of a run's first records is written."""
        with self.capturing(), self.traffic.load(self.gateways):
            time.sleep(1)
        self.insist("plan", self.case)
        for turn in range(24):
            paused = self.gate(1 + turn % 2) if turn % 3 == 2 else None
            self.kill_and_resume(functools.partial(self.kill_by_time, paused), twice=turn % 4 == 1)
        for key in b"info", b"term/", b"checkpoint/":
            for number, delay in (None, 0), (1, 0), (1, 0.5), (2, 0.5):
                paused = number and self.gate(number)
                self.kill_and_resume(functools.partial(self.kill_at_record, key, paused, delay), twice=False)

    def gate(self, number):
        """A node that holds a replay's sessions. On the store that is the test side's sequencer."""
        if self.postgres:
            return f"test-gateway-{number}"
        for _ in self.attempts("find the sequencer"):
            for node in self.ask("status")["nodes"]:
                if (node["side"], node["detail"]) == ("test", "sequencer"):
                    return node["name"]

    def kill_by_time(self, paused):
        if paused:
            self.later(self.random.uniform(0, 0.6), self.pause, paused, 2.5)
        return self.replay("--no-restore", patience=self.random.uniform(0.4, 2.2 if paused else 1.4))

    def kill_at_record(self, key, paused, delay):
        def indexes():
            return set(self.cluster.glob("nodes/recorder-*/data/blobs/run%2F*/*.index"))

        def watch(process):
            while process.poll() is None and not any(key in it.read_bytes() for it in indexes() - older):
                time.sleep(0.001)
            if paused:
                self.pause(paused, 2.5, pid)
            time.sleep(delay)
            process.kill()

        older, pid = indexes(), paused and self.pid(paused)
        return self.replay("--no-restore", watch=watch)

    def kill_and_resume(self, kill, twice):
        self.insist("restore", self.case)
        known = len(self.ask("runs"))
        run = kill()
        self.await_timers()
        if len(self.ask("runs")) > known:
            for patience in [self.random.uniform(0.4, 1)] * twice + [PATIENCE]:
                run = self.replay("--resume", patience=patience) if run["code"] == -9 else run
            self.observe("resumed", run=run, killed=str(kill.args), production=self.sql(COUNTERS),
                         rows=self.sql(COUNTERS, url=self.urls["test"][0]))

    def set_back_in_a_wait(self):
        """A change makes a statement wait for a lock, and the clock goes back by a day in that wait."""
        def set_back(done):
            waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted"
            with connect(self.test_server()) as server:
                while not done.wait(0.2):
                    if server.execute(waiters).fetchone()[0]:
                        return self.jump(-86_400)

        with self.capturing(), connect(self.gateways[0]) as first, connect(self.gateways[1]) as second:
            with first.transaction():
                first.execute("UPDATE counters SET n = n + 1 WHERE id = 1")
                time.sleep(0.5)
                second.execute("UPDATE counters SET n = n + 1 WHERE id = 2")
                first.execute("SELECT n FROM counters WHERE id = 2")
        with beside(set_back):
            self.observe("lock wait", run=self.replay(change=lambda _: SHARED_LOCK))
        self.command("cancel")

    def set_back_in_tries(self):
        """Writers collide, so the replay tries many statements. The clock goes back by an hour 50 times a second."""
        def collide(number, done):
            draw = random.Random(f"{self.seed} {number}")
            with connect(self.gateways[number % 2]) as connection:
                while not done.wait(0.02):
                    connection.execute(f"BEGIN ISOLATION LEVEL {draw.choice(['REPEATABLE READ', 'READ COMMITTED'])}")
                    for key in sorted(draw.sample(range(6), 2)):
                        self.attempt(connection, f"INSERT INTO counters VALUES ({key}, 0)"
                                                 " ON CONFLICT (id) DO UPDATE SET n = counters.n + 1")
                        time.sleep(0.002)
                    connection.execute("COMMIT")

        with self.capturing(), contextlib.ExitStack() as clients:
            for number in range(12):
                clients.enter_context(beside(functools.partial(collide, number)))
            time.sleep(3)
        self.observe("no noise", run=self.replay(), clock="steady")
        for speed in 1, "max":
            with beside(functools.partial(self.keep_jumping, -3600)):
                self.observe("no noise", run=self.replay("--speed", speed), clock="set back")
            time.clock_settime(time.CLOCK_REALTIME, clock.now())
            self.command("cancel")

    def slow_moment(self):
        """The test server's process stands still for longer than the client's own timeout, as on a busy machine."""
        stopped = []

        def stop_process(done):
            scans = ("SELECT pid FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()"
                     " AND query LIKE '%generate_series(1, 400000)%'")
            with connect(self.test_server()) as server:
                while not done.wait(0.3):
                    for pid, in server.execute(scans).fetchall():
                        os.kill(pid, signal.SIGSTOP)
                        stopped.append(pid)
                        time.sleep(0.7)
                        os.kill(pid, signal.SIGCONT)

        with self.capturing(), connect(self.gateways[0]) as connection:
            connection.execute("SET statement_timeout = 500")
            for _ in range(60):
                connection.execute("SELECT count(*) FROM generate_series(1, 400000)")
        with beside(stop_process):
            self.observe("consistent", run=self.replay())
        assert stopped, "no process was stopped"

    def keep_jumping(self, seconds, done):
        while not done.wait(0.02):
            self.jump(seconds)

    def jump_past_timeouts(self, setting):
        """A client's own timeout, which never struck in production, is timed by the test server's wall clock."""
        with self.capturing(), connect(self.gateways[0]) as connection:
            connection.execute(f"SET {setting} = '1s'")
            for _ in range(40):
                with connection.transaction():
                    connection.execute("SELECT count(*) FROM generate_series(1, 400000)")
                    connection.execute("UPDATE counters SET n = n + 1 WHERE id = 1")
                    time.sleep(0.05)
        self.insist("restore", self.case)
        with beside(functools.partial(self.keep_jumping, 3600)):
            self.observe("consistent", run=self.replay("--no-restore"))
