"""The clients of the job `gaps`. Each transaction and each read has a number, by which a replay of it is known.

On PostgreSQL they read by value and through joins, while orders move between those values, by key, by value, by
upsert and by trigger.
"""
import contextlib
import itertools
import logging
import random
import threading
import time

import psycopg

import clock
from jobs.test_side import NOTED
from jobs.user import connect

SCHEMA = ["CREATE TABLE done (op int PRIMARY KEY)"]
POSTGRES_SCHEMA = [
    NOTED,
    """CREATE TABLE orders (id int PRIMARY KEY, counter int NOT NULL REFERENCES counters, status text NOT NULL,
                            qty int NOT NULL, ref text NOT NULL UNIQUE)""",
    "CREATE TABLE lines (id bigserial PRIMARY KEY, order_id int NOT NULL REFERENCES orders ON DELETE CASCADE, qty int)",
    "CREATE INDEX ON orders (counter)",
    "CREATE INDEX ON lines (order_id)",
    """CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql
       AS $$BEGIN UPDATE counters SET n = (n * 31 + NEW.qty) % 1000003 WHERE id = NEW.counter; RETURN NULL; END$$""",
    "CREATE TRIGGER tally AFTER INSERT OR UPDATE OF counter ON orders FOR EACH ROW EXECUTE FUNCTION tally()",
    "INSERT INTO orders SELECT g, g % 16, 's' || g % 6, g, 'r' || g FROM generate_series(0, 59) g"]
READS = [
    "SELECT noted(%(read)s, coalesce(sum(qty), 0)) FROM orders WHERE counter = %(counter)s",
    "SELECT noted(%(read)s, coalesce(sum(qty), 0)) FROM orders WHERE status = %(status)s OR ref = %(ref)s",
    "SELECT noted(%(read)s, coalesce(sum(l.qty + l.id), 0)) FROM orders o JOIN lines l ON l.order_id = o.id"
    " WHERE o.counter = %(counter)s",
    "SELECT noted(%(read)s, coalesce(sum(n), 0)) FROM counters c"
    " WHERE id IN (SELECT counter FROM orders WHERE ref = %(ref)s)",
    "SELECT noted(%(read)s, n) FROM counters WHERE id = %(counter)s",
    "SELECT noted(%(read)s, n), n = NULL FROM counters WHERE id = %(counter)s",
    "SELECT noted(%(read)s, n + extract(hour FROM timestamptz '2020-01-01 12:00Z')) FROM counters"
    " WHERE id = %(counter)s",
    # These call no routine, so they get the leanest probes. Only Reprise compares them.
    "SELECT qty, counter FROM orders WHERE id = %(order)s",
    "SELECT count(*) FROM lines WHERE order_id = %(order)s"]
WRITES = [
    "INSERT INTO orders VALUES (%(order)s, %(counter)s, %(status)s, %(op)s, %(ref)s)"
    " ON CONFLICT (id) DO UPDATE SET qty = excluded.qty, counter = excluded.counter",
    "UPDATE orders SET counter = %(counter)s WHERE id = %(order)s",
    "UPDATE orders SET status = %(status)s, qty = qty + 1 WHERE ref = %(ref)s",
    "UPDATE orders SET qty = qty + 1 WHERE counter = %(counter)s AND status = %(status)s",
    "INSERT INTO lines (order_id, qty) VALUES (%(order)s, %(op)s)",
    "DELETE FROM orders WHERE id = %(order)s AND status = %(status)s"]
# The store has no routines, so its reads ask for a row that is never there, which an export shows.
STORE_READS = ["SELECT n FROM counters WHERE id IN (%(counter)s, %(absent)s)"]
STORE_WRITES = ["UPDATE counters SET n = n + 1 WHERE id = %(counter)s"]
NUMBERS = itertools.count(100_000)

logging.getLogger("psycopg").setLevel(logging.ERROR)  # It warns of each pipeline that fails.


class OrderClient(threading.Thread):
    on_replica = False

    def __init__(self, log, urls, seed, postgres, direct=False):
        super().__init__(daemon=True)
        self.log, self.urls, self.direct, self.random = log, urls, direct, random.Random(seed)
        self.reads, self.writes = (READS, WRITES) if postgres else (STORE_READS, STORE_WRITES)
        self.postgres, self.stopping, self.unruly = postgres, threading.Event(), False

    def run(self):
        while not self.stopping.wait(0.05):
            with contextlib.suppress(psycopg.Error), connect(self.random.choice(self.urls)) as self.connection:
                self.protocol = self.random.choice(["simple", "extended", "prepared", "pipeline"])
                self.connection.prepare_threshold = 0 if self.protocol == "prepared" else None
                for _ in range(self.random.randrange(10, 80)):
                    if not self.stopping.wait(self.random.uniform(0, 0.06)):
                        self.transact()

    def transact(self):
        draw = self.random
        self.entry = {"op": next(NUMBERS), "sent": clock.now(), "direct": self.direct, "reads": [], "outcome": "none",
                      "replica": self.on_replica}
        try:
            self.change_zone()
            if draw.random() < 0.4:
                self.send(draw.choice(self.reads))
                return
            self.send("BEGIN ISOLATION LEVEL REPEATABLE READ" if draw.random() < 0.2 else "BEGIN")
            self.send(draw.choice(self.reads))
            self.write()
            self.change_zone()
            time.sleep(draw.choice([0, 0, 0.002, 0.02]))
            self.send(draw.choice(self.reads))
            if draw.random() < 0.1:
                self.send("ROLLBACK")
                return
            self.entry["outcome"] = "unknown"
            self.send("COMMIT")
            self.entry["outcome"] = "committed"
        except psycopg.Error as error:
            self.entry["error"] = error.sqlstate or "lost"
            self.send("ROLLBACK")
        finally:
            self.log.add("transaction", **self.entry)

    def write(self):
        with self.connection.pipeline() if self.protocol == "pipeline" else contextlib.nullcontext():
            self.send(self.random.choice(self.writes))
            self.send("INSERT INTO done VALUES (%(op)s)")

    def change_zone(self):
        """Now and then. An unruly client does it by SQL that names a Parse's statement, which makes a gap."""
        if self.postgres and self.random.random() < 0.03:
            zone = f"Etc/GMT-{self.random.randrange(9)}"
            if self.unruly:
                name = f"parsed{next(NUMBERS)}"
                self.connection.pgconn.prepare(name.encode(), f"SELECT set_config('TimeZone', '{zone}', false)".encode())
                self.send(f"EXECUTE {name}")
            else:
                self.send(f"SET TIME ZONE '{zone}'")

    def send(self, text):
        read, order = next(NUMBERS), int(60 * self.random.random() ** 2)
        values = {"op": self.entry["op"], "read": read, "absent": -read, "order": order, "ref": f"r{order}",
                  "counter": self.random.randrange(16), "status": f"s{self.random.randrange(6)}"}
        cursor = (psycopg.ClientCursor if self.protocol == "simple" else psycopg.Cursor)(self.connection)
        cursor.execute(text, values if "%(" in text else None)
        if "%(read)s" in text or "%(absent)s" in text:
            self.entry["reads"].append([read, int(cursor.fetchone()[0]), "= NULL" in text])


class Reader(OrderClient):
    on_replica = True

    def write(self):
        pass
