"""What the jobs `memory`, `locks` and `outages` share: recorded clients, and faults of commands and links."""
import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
import urllib.request

import psycopg

import clock
from jobs.staged import Staged
from jobs.user import connect
from record import Log

FIRST_GROUP = 61_000
# Links are cut only in a network namespace that holds nothing else.
OWN_NETWORK = [name for _, name in socket.if_nameindex()] == ["lo"]


class Client(threading.Thread):
    """Records each statement that `texts` yields with its times, and its first value or its error."""

    def __init__(self, log, url, texts):
        super().__init__(daemon=True)
        self.log, self.url, self.texts = log, url, texts
        self.stopping, self.answered = threading.Event(), 0

    def run(self):
        connection = None
        for text in self.texts:
            if self.stopping.is_set():
                break
            sent = clock.now()
            try:
                connection = connection if connection and not connection.closed else connect(self.url)
                cursor = connection.execute(text)
                self.log.add("answered", text=text, sent=sent, value=cursor.description and cursor.fetchone()[0])
                self.answered += 1
            except psycopg.Error as error:
                self.log.add("failed", text=text, sent=sent, state=error.sqlstate, error=str(error)[:200])
                time.sleep(0.1)
        if connection:
            connection.close()


class Harm(Staged):
    def run(self):
        """Each gateway runs in a group of its own, by which the firewall knows its packets."""
        self.configure("gateway", "poll_micros = 0")  # Gateways that poll use Unix sockets, which no firewall sees.
        gateways = [name for name, node in self.nodes.items() if node["role"] == "gateway"]
        self.groups = {name: FIRST_GROUP + number for number, name in enumerate(gateways)}
        for name in gateways if OWN_NETWORK else ():
            self.start_gateway(name)
        super().run()

    def start_gateway(self, name):
        with open(self.cluster / "logs" / f"{name}.log", "a") as log:
            node = subprocess.Popen([*self.program, "node", name], stdout=log, stderr=log,
                                    group=self.groups[name] if OWN_NETWORK else None)
        threading.Thread(target=node.wait, daemon=True).start()
        for _ in self.attempts(f"start {name}"):
            if self.metric(name, "reprise_uptime_seconds") is not None:
                break

    def configure(self, role, setting):
        settings, line = self.cluster / "cluster.toml", f'role = "{role}"\n'
        settings.write_text(settings.read_text().replace(line, f"{line}{setting}\n"))

    @contextlib.contextmanager
    def clients(self, name, urls, scripts):
        """Their record is statements/CASE-NAME.jsonl."""
        log = Log(self.folder / "statements" / f"{self.case}-{name}.jsonl")
        clients = [Client(log, urls[number % len(urls)], texts) for number, texts in enumerate(scripts)]
        for client in clients:
            client.start()
        try:
            yield clients
        finally:
            for client in clients:
                client.stopping.set()
            for client in clients:
                client.join()

    def metric(self, name, metric):
        node = self.nodes[name]
        with contextlib.suppress(OSError), urllib.request.urlopen(
                f"http://{node['host']}:{node['port'] + 2}/metrics", timeout=2) as answer:
            return next((float(it.split()[1]) for it in answer.read().decode().splitlines()
                         if it.startswith(metric + " ")), None)

    @contextlib.contextmanager
    def paused(self, what, pids):
        def send(number):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

        self.faults.add("pause", what=what)
        send(signal.SIGSTOP)
        try:
            yield
        finally:
            send(signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, links):
        """Each link is a gateway and a node that it cannot reach, or "server" for production's."""
        rules = ["add table inet cut", "add chain inet cut out { type filter hook output priority 0; }"]
        for gateway, other in links:
            port = urllib.parse.urlsplit(self.server_url).port if other == "server" else self.nodes[other]["port"]
            rules.append(f"add rule inet cut out meta skgid {self.groups[gateway]} tcp dport {port}-{port + 1} drop")
        self.faults.add("cut", links=links)
        subprocess.run(["nft", "; ".join(rules)], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete table inet cut"], check=True)

    def await_that(self, what, holds):
        for _ in self.attempts(what):
            if holds():
                return
