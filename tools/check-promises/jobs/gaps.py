"""The job `gaps`: production's gateways are drained, killed, paused and cut off while they record under load.

A capture with gaps is salvaged. Each is then replayed, and on PostgreSQL again with a fault of the test side.
"""
import base64
import contextlib
import functools
import json
import os
import re
import signal
import time
from pathlib import Path

import clock
import record
from faults import disks
from faults.schedule import named
from jobs import order_clients
from jobs.harm import OWN_NETWORK, Harm
from jobs.test_side import TestSide
from jobs.user import PATIENCE

NO_ROWS, NO_COPY = "--no-row-changes", "--no-copy"


class Gaps(Harm, TestSide):
    name = "gaps"

    def cases(self):
        """Each has its faults, the state in which they must leave the capture, and the start's options."""
        self.sql(*order_clients.SCHEMA, *order_clients.POSTGRES_SCHEMA * self.postgres)
        # The first gateway is the first to read the row changes.
        self.first, self.second = self.both = named(self.nodes, "gateway", "production")[:2]
        self.recorders = named(self.nodes, "recorder")
        cases = [(self.drain_each, "complete"), (self.kill_first, "gap"), (self.kill_each, "gap"),
                 (self.kill_both, "gap"), (self.kill_without_recorders, "gap"), (self.kill_for_good, "gap"),
                 (self.overflow, "gap"), (self.add_gateway, "complete")]
        if OWN_NETWORK:
            cases += [(self.kill_apart, "gap")] + [(self.cut_from_server, "complete")] * self.postgres
        if self.postgres:
            cases += [(self.pause_first, "complete"), (self.end_senders, "complete"), (self.crash_production, "gap"),
                      (self.be_unruly, "gap"), (self.drain_each, "complete", NO_ROWS),
                      (self.kill_first, "gap", NO_ROWS), (self.kill_each, "gap", NO_COPY)]
        for faults, state, *options in cases:
            yield faults.__name__ + "".join(options), functools.partial(self.stage, faults, state, options)

    def stage(self, faults, state, options):
        bridged = self.postgres and NO_ROWS not in options
        with self.load(direct=bridged) as self.users:
            self.insist("capture", "start", self.case, *options)
            window = [clock.now()]
            if NO_COPY in options:
                self.clone()
            time.sleep(3)
            faults()
            time.sleep(self.random.choice([0, 3, 3]))
            window.append(clock.now())
            verdict = self.do("capture", "stop", self.case, patience=PATIENCE)
        self.insist("up")
        name, salvaged = self.case, None
        if verdict["code"] == 3:
            name, salvaged = self.salvage()
            for command in ["plan"], ["replay"], ["capture", "export"]:
                self.observe("gap", verdict=verdict, run=self.do(*command, self.case))
            self.insist("capture", "delete", self.case)
        self.log.add("recorded", case=self.case, state=state, window=window, verdict=verdict, salvaged=salvaged,
                     bridged=bridged and faults != self.crash_production, stretch=NO_COPY in options,
                     done=self.done("production"))
        if NO_COPY in options:
            self.adopt(name)
        self.replay_all(name, bridged, NO_COPY in options)

    @contextlib.contextmanager
    def load(self, direct):
        """With `direct`, one more client passes no gateway."""
        log = record.Log(self.folder / "statements" / f"{self.case}-orders.jsonl")
        clients = self.order_clients(log, direct)
        for client in clients:
            client.start()
        try:
            yield clients
        finally:
            for client in clients:
                client.stopping.set()
            for client in clients:
                client.join()

    def order_clients(self, log, direct):
        return [order_clients.OrderClient(log, urls, self.random.random(), self.postgres, urls != self.gateways)
                for urls in [self.gateways] * 8 + [[self.server_url]] * direct]

    def salvage(self):
        """A recorder first loses its disk, and the first try is killed: by time, or as its `info` reaches a recorder."""
        def kill_at_info(process):
            while process.poll() is None:
                with contextlib.suppress(OSError):
                    if any(b"\4info" in it.read_bytes() for it in self.cluster.glob(indexes)):
                        process.kill()
                time.sleep(0.002)

        self.kill(self.recorders[self.seed % 3])
        self.swap_disks(self.recorders[self.seed % 3])
        self.insist("up")
        name = f"{self.case}-salvaged"
        words, indexes = ["capture", "salvage", self.case, name], f"nodes/*/data/blobs/capture%2F{name}*/*.index"
        answer = self.do(*words, patience=self.random.uniform(1, 8), watch=kill_at_info)
        if answer["code"] == -9:
            self.faults.add("kill", what="capture salvage")
            answer = self.do(*words, patience=PATIENCE)
            if answer["code"] == 2:
                answer = self.do("capture", "show", name)
        return name, answer

    def replay_all(self, name, cuttable, stretch):
        words = ["replay", name, "--speed", "max"]
        if not self.postgres:
            export = self.command("capture", "export", name)[1]
            run = self.do(*words, patience=PATIENCE)
            self.note(run, [(int(it), None) for it in re.findall(r"counters/-(\d+)", export)], done=self.done("test"))
            return
        self.change_server(False)
        offset = self.test_log.stat().st_size
        run, logged = self.do(*words, patience=PATIENCE), self.logged(offset)
        self.note(run, logged, done=self.done("test"))
        if cuttable:
            changed, sliced = self.random.random() < 0.5, self.random.random() < 0.5 and not stretch
            self.change_server(changed)
            fault = self.random.choice(self.test_faults())
            run, logged = self.disturbed(["replay", name, *["--slices", 3] * sliced], fault, len(logged))
            self.note(run, logged, changed=changed, sliced=sliced, fault=fault.__name__)

    def note(self, run, reads, **facts):
        undecidable = json.loads(Path(run["report"]).with_suffix(".json").read_text())[
            "undecidable_statements"] if run.get("undecidable") else []
        self.log.add("replayed", case=self.case, run=run, reads=reads, **facts,
                     undecidable=[(it["statement"], it["count"]) for it in undecidable])

    def done(self, side):
        return self.on_database(side, lambda it: [op for op, in it.execute("SELECT op FROM done")])

    def kill(self, *names):
        for name in names:
            self.faults.add("kill", node=name)
            os.kill(self.pid(name), signal.SIGKILL)
        time.sleep(self.random.uniform(0.5, 2))

    def bring_back(self, name):
        if self.random.random() < 0.6:
            self.swap_disks(name)
        self.start_gateway(name)

    def swap_disks(self, name):
        self.faults.add("swap disks", node=name)
        disks.swap(disks.folder_of(self.cluster, self.nodes[name]))

    def add_gateway(self):
        name, port = "production-gateway-added", max(it["port"] for it in self.nodes.values()) + 3
        self.nodes[name] = self.nodes[self.first] | {"name": name, "port": port}
        self.groups[name] = max(self.groups.values()) + 1
        with open(self.cluster / "cluster.toml", "a") as settings:
            settings.write("\n[[node]]\n" + "".join(f"{key} = {value!r}\n" for key, value in self.nodes[name].items()))
        self.faults.add("add", node=name)
        self.start_gateway(name)
        self.gateways.append(re.sub(r":\d+/", f":{port + 1}/", self.gateways[0]))
        time.sleep(4)

    def drain_each(self):
        for name in self.both:
            self.faults.add("drain", node=name)
            self.insist("drain", name)
            self.bring_back(name)
            time.sleep(3)

    def kill_first(self):
        self.kill(self.first)
        self.bring_back(self.first)

    def kill_each(self):
        for name in self.second, self.first, self.second:
            self.kill(name)
            self.bring_back(name)
            time.sleep(self.random.uniform(0, 4))

    def kill_both(self):
        self.kill(*self.both)
        for name in self.both:
            self.bring_back(name)

    def without_recorders(self):
        away = self.random.sample(self.recorders, 2)
        return self.paused(away, [self.pid(it) for it in away])

    def overflow(self):
        """Its sessions outlive their gap."""
        with self.without_recorders():
            notes = (base64.b64encode(os.urandom(1 << 19)).decode() for _ in range(180))
            self.sql(*(f"SELECT n FROM counters WHERE id = 1 AND note = '{it}'" for it in notes))
            time.sleep(1)
        time.sleep(4)

    def be_unruly(self):
        self.faults.add("unrecordable requests")
        for unruly in True, False:
            for client in self.users:
                client.unruly = unruly
            time.sleep(2)

    def kill_without_recorders(self):
        with self.without_recorders():
            time.sleep(3)
            self.kill(self.first)
        self.bring_back(self.first)

    def kill_for_good(self):
        self.kill(self.random.choice(self.both))

    def kill_apart(self):
        """It serves on unheard, and then dies."""
        with self.cut([(self.first, it) for it in [*self.recorders, self.second]] + [(self.second, self.first)]):
            time.sleep(self.random.uniform(3, 10))
            self.kill(self.first)
        self.bring_back(self.first)

    def cut_from_server(self):
        with self.cut([(self.first, "server")]):
            time.sleep(self.random.uniform(5, 10))

    def pause_first(self):
        with self.paused(self.first, [self.pid(self.first)]):
            time.sleep(self.random.uniform(5, 10))

    def end_senders(self):
        for _ in range(5):
            self.faults.add("end sender")
            self.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_replication", url=self.server_url)
            time.sleep(self.random.uniform(0, 3))

    def crash_production(self):
        self.faults.add("crash production")
        self.crash(self.server_url)
        time.sleep(1)
        self.done("production")
