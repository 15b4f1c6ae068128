"""The clients of the job `lists`, on libpq. They append unique tags to lists, so a read shows its commits."""
import contextlib
import itertools
import random
import threading

import psycopg
from psycopg import pq

import clock
from jobs.user import connect, running
from judges.history import CONFLICTS, FIRST_TAG
from record import Log

LISTS = 40_000
HOT_LISTS = 48
NEW_LISTS_PER_SECOND = 30

# $1 is the statement's own tag, by which a server's log names it.
STATEMENTS = {
    "mark": "SELECT $1::bigint, id FROM marks WHERE id = $2",
    "read": "SELECT $1::bigint, id, items FROM lists WHERE id = $2",
    "range": "SELECT $1::bigint, id, items FROM lists WHERE id BETWEEN $2 AND $3",
    "append": "UPDATE lists SET items = items || $1 WHERE id = $2 RETURNING id, items",
    "upsert": "INSERT INTO lists VALUES ($2, $1) ON CONFLICT (id)"
              " DO UPDATE SET items = lists.items || excluded.items RETURNING id, items",
    "insert": "INSERT INTO receipts (id) VALUES ($1) RETURNING number",
    "probe": "SELECT $1::bigint, id FROM receipts WHERE id = $2",
}
POSTGRES_PROBE = "SELECT $1::bigint, shown(id) FROM receipts WHERE id = $2"
SHOWN = "CREATE OR REPLACE FUNCTION shown(id bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT {}'"
PLANTED_BUG = SHOWN.format("CASE WHEN id % 7 = 0 THEN 0 ELSE id END")


def create_tables(connection, postgres):
    with connection.transaction():
        connection.execute("CREATE TABLE lists (id bigint PRIMARY KEY, items text NOT NULL)")
        connection.execute("CREATE TABLE receipts (id bigint PRIMARY KEY, number bigserial,"
                           " made timestamptz DEFAULT now())")
        connection.execute("CREATE TABLE marks (id bigint PRIMARY KEY)")
        with connection.cursor().copy("COPY lists FROM STDIN") as copy:
            for key in range(LISTS):
                copy.write_row((key, ""))
        if postgres:
            connection.execute(SHOWN.format("id"))


def read_everything(connection):
    """One snapshot of both tables, with keys as in history.py."""
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    rows = connection.execute("SELECT id, items FROM lists WHERE items <> ''").fetchall()
    rows += [(-tag, f"{tag},") for tag, in connection.execute("SELECT id FROM receipts")]
    connection.execute("COMMIT")
    return rows


class Conflict(Exception):
    pass


class Client(threading.Thread):
    """One session after another. Any error but a conflict ends the session."""

    receipts = [FIRST_TAG]

    def __init__(self, number, folder, urls, postgres, start, rest):
        super().__init__(daemon=True)
        self.log = Log(folder / f"{number}.jsonl")
        self.random = random.Random(number)
        self.tags = itertools.count(FIRST_TAG + number * 1_000_000 + 1)
        self.protocol = ("simple", "extended", "prepared")[number % 3]
        self.statements = STATEMENTS | ({"probe": POSTGRES_PROBE} if postgres else {})
        self.levels = ["REPEATABLE READ"] + ["READ COMMITTED"] * postgres
        self.urls, self.first_second, self.rest = urls, start, rest
        self.stopping = threading.Event()

    def run(self):
        while not self.stopping.is_set():
            try:
                with contextlib.closing(connect(self.random.choice(self.urls))) as connection:
                    self.session(connection.pgconn)
            except psycopg.Error:
                self.stopping.wait(0.5)

    def session(self, server):
        self.server = server
        self.log.add("connected")
        if self.protocol == "prepared":
            for verb, text in self.statements.items():
                if server.prepare(verb.encode(), text.encode()).status != pq.ExecStatus.COMMAND_OK:
                    raise psycopg.OperationalError("cannot prepare")
        for turn in range(self.random.randrange(20, 600)):
            with contextlib.suppress(Conflict):
                self.transaction(marked=turn % 4 == 0)
            if self.stopping.wait(self.random.expovariate(1 / self.rest)):
                return

    def transaction(self, marked):
        if not marked and self.random.random() < 0.6:
            self.send(self.random.choice(["read", "range", "append", "probe", "probe"]))
            return
        level = self.random.choice(self.levels)
        self.exchange("begin", f"BEGIN ISOLATION LEVEL {level}", level=level)
        verbs = self.random.choices(["read", "range", "append", "upsert"], [3, 1, 2, 1],
                                    k=self.random.randint(1, 4))
        try:
            tags = [self.send(verb) for verb in ["mark"] * marked + verbs + ["insert"] * marked]
        except Conflict:
            self.exchange("rollback", "ROLLBACK")
            raise
        ending = "rollback" if self.random.random() < 0.05 else "commit"
        if marked:
            self.receipts.append(tags[-1])
        self.exchange(ending, ending.upper())

    def send(self, verb):
        tag = next(self.tags)
        age = max(0, clock.now() - self.first_second)
        key = int(age * NEW_LISTS_PER_SECOND + self.random.randrange(HOT_LISTS)) % (LISTS - 2)
        arguments = {
            "mark": [tag, tag],
            "range": [tag, key, key + 2],
            "append": [f"{tag},", key],
            "upsert": [f"{tag},", key],
            "insert": [tag],
            "probe": [tag, self.random.choice(self.receipts[-20:])],
        }.get(verb, [tag, key])
        self.exchange(verb, self.statements[verb], arguments, tag=tag, keys=arguments[1:])
        return tag

    def exchange(self, verb, text, arguments=(), **fields):
        self.log.add("sent", verb=verb, **fields)
        result = self.execute(verb, text, arguments)
        if result.status in (pq.ExecStatus.COMMAND_OK, pq.ExecStatus.TUPLES_OK):
            self.log.add("answered", rows=[
                [result.get_value(row, column).decode() for column in range(result.nfields)]
                for row in range(result.ntuples)])
            return
        state = (result.error_field(pq.DiagnosticField.SQLSTATE) or b"").decode()
        if state:
            self.log.add("answered", error=state)
        raise Conflict() if state in CONFLICTS else psycopg.OperationalError(state)

    def execute(self, verb, text, arguments):
        values = [str(argument).encode() for argument in arguments]
        if values and self.protocol == "prepared":
            return self.server.exec_prepared(verb.encode(), values)
        if values and self.protocol == "extended":
            return self.server.exec_params(text.encode(), values)
        for place, argument in enumerate(arguments, 1):
            text = text.replace(f"${place}", repr(argument))
        return self.server.exec_(text.encode())


def load(count, folder, **settings):
    return running(Client, count, folder / "clients", **settings)
