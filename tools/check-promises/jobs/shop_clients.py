"""The clients of the job `sql`: a small, contended shop on PostgreSQL.

Many results go through the function `seen`, which writes each row to the server's log. So the test server
itself says what a replayed statement returned.
"""
import collections
import contextlib
import hashlib
import itertools
import random
import threading
from pathlib import Path

import psycopg

import clock
from jobs.shop_statements import QUERIES, RISKY_SCRIPTS
from jobs.user import connect, running
from judges.history import FIRST_TAG
from record import Log

SEEN = ("CREATE OR REPLACE FUNCTION seen(tag bigint, shown text) RETURNS text LANGUAGE plpgsql STABLE AS $$"
        " BEGIN RAISE LOG 'seen % %', tag, shown; RETURN {}; END $$")
PLANTED_BUG = SEEN.format("CASE WHEN tag % 7 = 0 THEN 'wrong' ELSE shown END")
TABLES = ["customers", "products", "orders", "lines", "audit", "visits", "sales", "bins", "parcels", "weighings"]
SNAPSHOT_LEVELS = ["REPEATABLE READ", "REPEATABLE READ", "SERIALIZABLE"]
LEVELS = SNAPSHOT_LEVELS + ["READ COMMITTED"] * 3


def create_tables(connection, _):
    connection.execute(Path(__file__).with_name("shop.sql").read_text() + SEEN.format("shown"))


def read_everything(connection):
    """Each table's number of rows, and a hash of them."""
    def summary(table):
        rows = sorted(row for row, in connection.execute(f"SELECT t::text FROM {table} t"))
        return [len(rows), hashlib.sha256("\n".join(rows).encode()).hexdigest()]

    with connection.transaction():
        return [(table, summary(table)) for table in TABLES]


class Client(threading.Thread):
    """It avoids what docs/reference/undecidable.md says taints, apart from its one risk."""

    orders = collections.deque([200], maxlen=40)
    newcomers = collections.deque([200], maxlen=10)

    def __init__(self, number, folder, urls, risk, recording, rest):
        super().__init__(daemon=True)
        self.log = Log(folder / f"{number}.jsonl")
        self.random = random.Random(number)
        self.tags = itertools.count(FIRST_TAG + number * 1_000_000 + 1)
        self.protocol = ("simple", "extended", "prepared")[number % 3]
        self.urls, self.risk, self.recording, self.rest = urls, risk, recording, rest
        self.stopping = threading.Event()
        self.tasks = {self.query: 30, self.report: 6, self.place_order: 14, self.ship: 8, self.transfer: 8,
                      self.restock: 8, self.sign_up: 4, self.leave: 2, self.delete_order: 3, self.copy_in: 2,
                      self.copy_out: 2, self.pipeline: 2, self.several: 2}
        if risk in RISKY_SCRIPTS:
            self.tasks[self.take_risk] = 6

    def run(self):
        while not self.stopping.is_set():
            try:
                with contextlib.closing(connect(self.random.choice(self.urls))) as self.connection:
                    self.session()
            except psycopg.Error:
                self.stopping.wait(0.5)

    def session(self):
        if self.protocol == "simple":
            self.connection.cursor_factory = psycopg.ClientCursor
        elif self.protocol == "prepared":
            self.connection.prepare_threshold = 0
        for _ in range(self.random.randrange(20, 400)):
            task, = self.random.choices(list(self.tasks), self.tasks.values())
            self.began = clock.now()
            try:
                task()
                self.log.add("done", task=task.__name__, began=self.began)
            except psycopg.Error as error:
                self.log.add("failed", task=task.__name__, began=self.began, error=error.sqlstate)
                if not error.sqlstate:
                    raise
            if self.stopping.wait(self.random.expovariate(1 / self.rest)):
                return

    def send(self, text, **more):
        """Fills in {names}, with drawn values unless they are given."""
        values = {"customer": self.customer(), "product": self.random.randint(1, 60), "tag": next(self.tags),
                  "order": self.random.choice(self.orders), "few": self.random.randint(1, 6)} | more
        text = text.replace("first{customer}", f"first{values['customer']}")
        reads = text.startswith("SELECT") and " FOR " not in text and "reserve(" not in text
        cursor = self.connection.execute(text.format(**{it: f"%({it})s::bigint" for it in values}), values)
        rows = cursor.fetchall() if cursor.description else []
        if "seen(" in text:
            self.log.add("seen", tag=values["tag"], began=self.began, rows=[row[-1] for row in rows], reads=reads)
        return rows

    def levels(self, task):
        return LEVELS if self.risk == task else SNAPSHOT_LEVELS

    def customer(self):
        return self.random.choice(self.newcomers) if self.random.random() < 0.15 else self.random.randint(1, 200)

    @contextlib.contextmanager
    def transaction(self, levels):
        self.connection.execute(f"BEGIN ISOLATION LEVEL {self.random.choice(levels)}")
        try:
            yield
        except psycopg.Error:
            self.connection.execute("ROLLBACK")
            raise
        self.connection.execute("ROLLBACK" if self.random.random() < 0.05 else "COMMIT")

    @contextlib.contextmanager
    def savepoint(self):
        self.connection.execute("SAVEPOINT attempt")
        try:
            yield
            undo = self.random.random() < 0.1
        except (psycopg.IntegrityError, psycopg.errors.DeadlockDetected):
            undo = True
        self.connection.execute("ROLLBACK TO attempt" if undo else "RELEASE attempt")

    def query(self):
        text = self.random.choice(QUERIES)
        self.send(text if self.random.random() < 0.4 else f"SELECT seen({{tag}}, t::text) FROM ({text}) t")

    def report(self):
        with self.transaction(LEVELS):
            for _ in range(3):
                self.query()

    def place_order(self):
        with self.transaction(self.levels("ordering")):
            (order, _), = self.send("INSERT INTO orders (customer) VALUES ({customer})"
                                    " RETURNING id, seen({tag}, orders::text)")
            for product in self.random.choices(range(1, 61), k=self.random.randint(1, 3)):
                with self.savepoint():
                    self.send("SELECT seen({tag}, p::text) FROM products p WHERE id = {product} FOR UPDATE",
                              product=product)
                    self.send("INSERT INTO lines VALUES ({order}, {product}, {few})", order=order, product=product)
                    self.send("UPDATE products SET stock = stock - {few} WHERE id = {product}", product=product)
            self.send("SELECT seen({tag}, o::text) FROM orders o WHERE id = {order}", order=order)
        self.orders.append(order)

    def ship(self):
        with self.transaction(self.levels("shipping")):
            order = self.random.choice(self.orders)
            self.send("SELECT o.status, c.credit FROM orders o JOIN customers c ON c.id = o.customer"
                      " WHERE o.id = {order} FOR UPDATE OF o", order=order)
            self.send("UPDATE orders SET status = CASE status WHEN 'new' THEN 'paid' ELSE 'sent' END"
                      " WHERE id = {order} AND status <> 'sent' RETURNING seen({tag}, orders::text)", order=order)

    def transfer(self):
        with self.transaction(LEVELS):
            payer, payee = self.random.sample(range(1, 13), 2)
            self.send("SELECT seen({tag}, credit::text) FROM customers WHERE id = {customer} FOR "
                      + self.random.choice(["UPDATE", "SHARE", "NO KEY UPDATE", "UPDATE NOWAIT"]), customer=payer)
            self.send("UPDATE customers SET credit = credit - 40 * {few} WHERE id = {customer}", customer=payer)
            self.send("UPDATE customers SET credit = credit + 40 * {few} WHERE id = {customer}"
                      " RETURNING seen({tag}, credit::text)", customer=payee)

    def restock(self):
        self.send("UPDATE products SET stock = stock + 2 * {few}, price = price + 0.01 WHERE id = {product}"
                  " RETURNING seen({tag}, (price, stock)::text)")

    def sign_up(self):
        ending = self.random.choice(["", " ON CONFLICT (email) DO NOTHING",
                                     " ON CONFLICT (email) DO UPDATE SET credit = customers.credit + 1"])
        rows = self.send("INSERT INTO customers (email, region, credit) VALUES ('new' || {name}, {few}, 100)"
                         + ending + " RETURNING id", name=int(clock.now() * 8) + self.random.randrange(4))
        self.newcomers.extend(row[0] for row in rows)

    def leave(self):
        with self.transaction(self.levels("deleting")):
            self.send("DELETE FROM customers WHERE id = {customer} AND id > 200",
                      customer=self.random.choice(self.newcomers))

    def delete_order(self):
        with self.transaction(self.levels("deleting")):
            self.send("DELETE FROM orders WHERE id = {order} RETURNING seen({tag}, orders::text)")

    def copy_in(self):
        with self.connection.cursor().copy("COPY visits (customer, page) FROM STDIN") as copy:
            for _ in range(self.random.randint(1, 20)):
                copy.write_row((self.random.randint(1, 200), f"page\t{self.random.random()}"))

    def copy_out(self):
        with self.connection.cursor().copy("COPY (SELECT * FROM products ORDER BY id) TO STDOUT") as copy:
            list(copy)

    def pipeline(self):
        product = self.random.randint(1, 60)
        with self.connection.pipeline():
            psycopg.Cursor(self.connection).execute(
                "INSERT INTO sales VALUES (%s, 1) ON CONFLICT (product) DO UPDATE SET quantity = sales.quantity + 1",
                [product])
            psycopg.Cursor(self.connection).execute("SELECT sum(quantity) FROM sales WHERE product <= %s", [product])

    def several(self):
        customer = self.random.randint(1, 200)
        self.connection.execute(f"INSERT INTO visits (customer, page) VALUES ({customer}, 'home');"
                                f" SELECT count(*) FROM visits WHERE customer = {customer}", prepare=False)

    def take_risk(self):
        if not self.recording.is_set():  # TRUNCATE makes `capture start` fail.
            return
        same = {"customer": self.customer(), "product": self.random.randint(1, 60),
                "order": self.random.choice(self.orders)}
        script = RISKY_SCRIPTS[self.risk]
        with self.transaction(LEVELS) if len(script) > 1 or self.random.random() < 0.5 else contextlib.nullcontext():
            for text in script:
                self.send(text, **same)


def load(count, folder, **settings):
    return running(Client, count, folder / "shop", **settings)
