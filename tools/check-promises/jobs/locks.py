"""The job `locks`: a PostgreSQL capture's start, stop and abort are paused and killed while clients send DDL."""
import contextlib
import functools
import itertools
import random
import time
from pathlib import Path

from jobs.harm import Harm
from jobs.user import PATIENCE

SCHEMA = """CREATE TABLE bulk AS SELECT g AS id, md5(g::text) AS note FROM generate_series(1, 300000) g;
    CREATE UNIQUE INDEX ON bulk (id);
    CREATE TABLE a (id serial PRIMARY KEY, v int); CREATE TABLE staging (v int); CREATE TABLE z (LIKE a);
    INSERT INTO a (v) SELECT 0 FROM generate_series(1, 1000); INSERT INTO z TABLE a;
    CREATE VIEW lookup AS TABLE a; CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM z;
    CREATE TABLE parts (v int) PARTITION BY LIST (v); CREATE TABLE part PARTITION OF parts FOR VALUES IN (1)"""
# Each leaves the schema as it found it.
MIGRATIONS = [
    ["TRUNCATE staging"],
    ["ALTER TABLE bulk ADD COLUMN extra int", "ALTER TABLE bulk DROP COLUMN extra"],
    ["BEGIN; LOCK z; UPDATE z SET v = v + 1 WHERE id = 1; LOCK a; LOCK bulk; COMMIT"],
    ["CREATE INDEX CONCURRENTLY by_v ON z (v)", "DROP INDEX CONCURRENTLY by_v"],
    ["CREATE TABLE scratch (v int)", "DROP TABLE scratch"],
    ["CREATE OR REPLACE VIEW lookup AS TABLE a"],
    ["REFRESH MATERIALIZED VIEW total"],
    ["VACUUM FULL z"],
    ["ALTER SEQUENCE a_id_seq CACHE 1"],
    ["ALTER TABLE z RENAME TO y", "ALTER TABLE y RENAME TO z"],
    ["ALTER TABLE parts DETACH PARTITION part", "ALTER TABLE parts ATTACH PARTITION part FOR VALUES IN (1)"],
]
TRAFFIC = ["SELECT note FROM bulk WHERE id = 7", "UPDATE a SET v = v + 1 WHERE id = 7",
           "INSERT INTO staging VALUES (1)"]
OWN_SESSIONS = "SELECT query FROM pg_stat_activity WHERE application_name LIKE 'reprise %'"


def traffic(text):
    while True:
        time.sleep(0.03)
        yield text


def migrations(seed):
    draw = random.Random(seed)
    while True:
        for text in draw.choice(MIGRATIONS):
            time.sleep(draw.expovariate(1 / 0.4))
            yield text


def family(pid):
    children = []
    for task in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += map(int, task.read_text().split())
    return [pid, *children]


class Locks(Harm):
    name = "locks"

    def cases(self):
        self.sql("CREATE DATABASE control", url=self.server_url)
        self.control = self.server_url.rsplit("/", 1)[0] + "/control"
        for turn, fault in itertools.product(range(2), ["paused", "killed", "aborted", "undisturbed"]):
            yield f"{fault}-{turn + 1}", functools.partial(self.beside_ddl, fault)

    def beside_ddl(self, fault):
        """The same statements go directly to another database of the server, to show what the machine costs."""
        for url in self.server_url, self.control:
            self.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public", SCHEMA, url=url)
        seed = self.random.random()
        with contextlib.ExitStack() as clients:
            for name, urls in ("clients", self.gateways), ("control", [self.control]):
                clients.enter_context(self.clients(name, urls, [migrations(seed), *map(traffic, TRAFFIC)]))
            if fault == "aborted":
                self.abort("start")
                self.insist("capture", "start", self.case)
                self.abort("stop")
            for verb in "start", "stop":
                answer = self.disturb(verb, fault)
                time.sleep(2)
        self.observe("unhindered")
        self.observe("complete", verdict=answer)
        self.observe("left nothing", sessions=self.sql(OWN_SESSIONS, url=self.server_url))
        self.observe("no noise", run=self.replay("--speed", "max", patience=PATIENCE))

    def await_reading(self, process):
        """Returns at a drawn moment after the command has reached production."""
        while process.poll() is None and not self.sql(OWN_SESSIONS, url=self.server_url):
            time.sleep(0.02)
        time.sleep(self.random.uniform(0, 1.5))

    def disturb(self, verb, fault):
        def pause(process):
            for turn in range(4):
                self.await_reading(process)
                if process.poll() is None:
                    with self.paused(f"capture {verb}", family(process.pid) if turn % 2 else [process.pid]):
                        time.sleep(3)

        def kill(process):
            self.await_reading(process)
            if process.poll() is None:
                self.faults.add("kill", what=f"capture {verb}")
                process.kill()

        for _ in range(3 if fault == "killed" else 0):
            self.do("capture", verb, self.case, watch=kill)
            time.sleep(2)
        return self.do("capture", verb, self.case, watch=pause if fault == "paused" else None, patience=PATIENCE)

    def abort(self, verb):
        """The first abort is killed, and the second meets a command that is paused."""
        def watch(process):
            while process.poll() is None and not self.sql(OWN_SESSIONS, url=self.server_url):
                time.sleep(0.02)
            with self.paused(f"capture {verb}", family(process.pid)):
                self.do("capture", "abort", self.case, patience=self.random.uniform(0.3, 1.5))
                answers.append(self.do("capture", "abort", self.case))
                time.sleep(2)
                self.observe("left nothing", sessions=self.sql(OWN_SESSIONS, url=self.server_url))

        answers = []
        woken = self.do("capture", verb, self.case, watch=watch, patience=PATIENCE)
        self.observe("aborted", abort=answers[0], woken=woken, shown=self.do("capture", "show", self.case))
