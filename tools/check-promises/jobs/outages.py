"""The job `outages`: a PostgreSQL replay with open transactions meets an outage of over two minutes."""
import concurrent.futures
import functools
import itertools
import time

from faults.schedule import named
from jobs.cases import COUNTERS
from jobs.harm import OWN_NETWORK, Harm
from jobs.user import PATIENCE

SERVER_PROCESSES = "SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()"


def transactions(key):
    for text in itertools.cycle(["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT sum(n)::int FROM counters",
                                 f"UPDATE counters SET n = n + 1 WHERE id = {key}", "SELECT max(n) FROM counters",
                                 "COMMIT"]):
        time.sleep(0.02)
        yield text


class Outages(Harm):
    name = "outages"

    def cases(self):
        first, second = named(self.nodes, "gateway", "test")
        outages = {"gateway": lambda: self.paused(first, [self.pid(first)]),
                   "server": self.paused_server,
                   "agents": lambda: self.paused("agents", [self.pid(it) for it in named(self.nodes, "agent")])}
        if OWN_NETWORK:
            outages["apart"] = lambda: self.cut([(first, second), (second, first)])
        for name, outage in outages.items():
            yield name, functools.partial(self.outlast, outage)

    def paused_server(self):
        """Its postmaster too, so that nobody can log in."""
        (file,), = self.sql("SELECT pg_read_file('postmaster.pid')", url=self.test_server())
        pids = [pid for pid, in self.sql(SERVER_PROCESSES, url=self.test_server())]
        return self.paused("the test server", [int(file.split()[0]), *pids])

    def outlast(self, outage):
        def has_written():
            return self.sql(COUNTERS, url=test) != base

        with self.capturing(), self.clients("clients", self.gateways, map(transactions, range(8))):
            time.sleep(15)
        self.insist("restore", self.case)
        test = self.urls["test"][0]
        base = self.sql(COUNTERS, url=test)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            replay = pool.submit(self.replay, "--no-restore", patience=PATIENCE)
            self.await_that("see the replay write", has_written)
            with outage():
                concurrent.futures.wait([replay], timeout=200)
        self.observe("stopped", run=replay.result())
        self.observe("resumed", run=self.replay("--resume"), production=self.sql(COUNTERS),
                     rows=self.sql(COUNTERS, url=test))
