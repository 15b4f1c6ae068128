"""The job `fleet`: the job `follow` with a replica, three test servers, passive reads and freed raw streams."""
import functools
import os
import re
import time
import tomllib

from jobs import order_clients
from jobs.follow import Follow

FREED, SLICES = ["--free-raw"], ["--slices", "auto"]


class Fleet(Follow):
    name = "fleet"

    def run(self):
        os.environ["REPRISE_ALWAYS_PASSIVE"] = "1"
        super().run()

    def cases(self):
        """Each is as in `follow`, and then has the options of the start and of the follower."""
        self.set_up()
        (self.replica_gateway, self.replica), = ((name, it["replica"]) for name, it in self.nodes.items() if "replica" in it)
        # A whole replay uses the first test database, and its rows are read there.
        self.urls["test"] = self.urls["test"][:1]
        self.ending |= {self.kill_replica_gateway}
        cases = {
            "freed": ("setting", [self.kill_planners, self.empty_recorder, self.kill_follower, self.lag_replica,
                                  self.pause_replica_gateway, self.pause_planners], self.kill_stop, FREED, []),
            "slices": (None, [self.kill_planners, self.kill_test_gateway, self.kill_agents, self.kill_follower,
                              self.pause_gateways, self.crash_replica], self.pause_stop, [], SLICES),
            "freed-gap": (None, [self.kill_planners, self.kill_recorders, self.kill_sealer], self.stop, FREED, []),
            "freed-slices": ("setting", [self.drain_gateways, self.kill_test_gateway, self.pause_test_gateway,
                                         self.pause_follower], self.stop_without_follower, FREED, SLICES),
            "replica-gap": (None, [self.lag_replica, self.drain_replica_gateway, self.kill_replica_gateway],
                            self.stop_without_planners, [], SLICES)}
        for name, case in cases.items():
            yield name, functools.partial(self.stage, *case)

    def order_clients(self, log, direct):
        return super().order_clients(log, direct) + [
            order_clients.Reader(log, self.urls["replica"], self.random.random(), True) for _ in range(3)]

    def test_servers(self):
        settings = tomllib.loads((self.cluster / "cluster.toml").read_text())
        return sorted(set(re.findall(r"postgresql://[^'\"]+", str(settings))) - {self.server_url, self.replica})

    def await_start(self):
        """A replica's reads are left out until it has replayed the base."""
        (position,), = self.sql("SELECT pg_current_wal_flush_lsn()", url=self.server_url)
        self.await_that("see the replica catch up", lambda: self.sql(
            f"SELECT pg_last_wal_replay_lsn() >= '{position}'", url=self.replica)[0][0])

    def await_faults(self, options):
        if FREED == options:
            self.await_that("see raw blocks freed", lambda: any(
                self.cluster.glob(f"nodes/*/data/deleted/capture%2F{self.case}%2F*%2Fraw%2F*")))
        self.await_that("see a passive read", lambda: any(
            self.metric(it, "reprise_gateway_unprobed_reads_total") for it in self.both))

    def kill_test_gateway(self):
        self.restart(self.random.choice(self.test_gateways))

    def lag_replica(self):
        self.faults.add("lag", what="replica")
        self.sql("SELECT pg_wal_replay_pause()", url=self.replica)
        time.sleep(8)
        self.sql("SELECT pg_wal_replay_resume()", url=self.replica)

    def crash_replica(self):
        self.faults.add("crash", what="replica")
        self.crash(self.replica, "checkpointer")
        time.sleep(3)

    def pause_replica_gateway(self):
        self.hold(self.replica_gateway)

    def drain_replica_gateway(self):
        self.drain(self.replica_gateway)

    def kill_replica_gateway(self):
        self.restart(self.replica_gateway)
        time.sleep(3)
