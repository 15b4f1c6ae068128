"""Runs Reprise's commands as a patient user does, and records each.

Finished steps are in the record, so after a power loss a job can be started again.
"""
import contextlib
import json
import os
import random
import signal
import subprocess
import threading
import time

import psycopg

import clock
from faults import schedule
from record import Log, entries, having

PATIENCE = 300


def connect(url):
    return psycopg.connect(url, autocommit=True, prepare_threshold=None, connect_timeout=5,
                           tcp_user_timeout=40_000, keepalives_idle=5, keepalives_interval=2)


@contextlib.contextmanager
def running(client_class, count, folder, **settings):
    """Runs clients for the length of the block. Each has a number that no earlier one in the folder had."""
    first = len(list(folder.glob("*")))
    clients = [client_class(number, folder, **settings) for number in range(first, first + count)]
    for client in clients:
        client.start()
    try:
        yield clients
    finally:
        for client in clients:
            client.stopping.set()
        deadline = clock.now() + 60
        for client in clients:
            client.join(max(0, deadline - clock.now()))


class User:
    def __init__(self, reprise, cluster, folder, host, seed, start, seconds, test_log, disposable):
        self.program = [reprise, "--cluster", cluster]
        self.cluster, self.folder, self.host, self.test_log = cluster, folder, host, test_log
        self.start, self.end, self.disposable = start, start + seconds, disposable
        self.seed, self.random = seed, random.Random(seed)
        self.log = Log(folder / "driver.jsonl")
        self.nodes, self.server_url = schedule.read_cluster(cluster)
        self.postgres = self.server_url is not None
        os.environ["PGPASSFILE"] = str(cluster / "pgpass")
        gateways = [it for it in self.ask("status")["nodes"] if it["role"] == "gateway"]
        self.urls = {"production": [], "replica": [], "test": []}
        for it in gateways:
            self.urls["replica" if "replica" in self.nodes[it["name"]] else it["side"]].append(it["url"])

    def step(self, title, name, work):
        if not self.events("step", title=title, capture=name):
            work()
            self.log.add("step", title=title, capture=name)

    def events(self, event, **fields):
        return having(entries(self.folder / "driver.jsonl"), event, **fields)

    def on_database(self, side, work):
        for _ in self.attempts(f"reach {side}"):
            with contextlib.suppress(psycopg.Error), connect(self.random.choice(self.urls[side])) as it:
                return work(it)

    def attempts(self, what):
        deadline = clock.now() + PATIENCE
        while clock.now() < deadline:
            yield
            time.sleep(0.5)
        self.log.add("gave up", what=what)
        raise SystemExit(f"could not {what} in {PATIENCE} s")

    def ask(self, *words, **settings):
        return json.loads(self.insist(*words, "--json", **settings))

    def insist(self, *words, final=(0,), **settings):
        for _ in self.attempts(" ".join(map(str, words))):
            code, output = self.command(*words, final=final, **settings)
            if code in final:
                return output

    def command(self, *words, killed_within=None, interrupted_after=None, patience=PATIENCE, watch=None, **about):
        """Runs it once. In the storm, two in five of those with killed_within get kill -9.

        So does any that outlasts the patience. `watch` gets the process, in a thread.
        """
        words = [str(word) for word in words]
        if words[0] not in ("graph", "mismatches") and "--json" not in words:
            words.append("--json")
        storm = self.start + schedule.STORM_FROM < clock.now() < self.end
        doomed = killed_within and storm and self.random.random() < 0.4
        invoked = self.log.add("invoked", words=words, **about)
        with subprocess.Popen(self.program + words, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              text=True) as process:
            if watch:
                threading.Thread(target=watch, args=[process], daemon=True).start()
            if interrupted_after:
                threading.Timer(interrupted_after, process.send_signal, [signal.SIGINT]).start()
            try:
                output, errors = process.communicate(
                    timeout=self.random.uniform(0.3, killed_within) if doomed else patience)
            except subprocess.TimeoutExpired:
                process.kill()
                output, errors = process.communicate()
        self.log.add("returned", words=words, invoked=invoked["at"], code=process.returncode,
                     output=output[:20_000], errors=errors[-20_000:], **about)
        return process.returncode, output
