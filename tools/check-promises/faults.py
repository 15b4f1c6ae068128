"""Runs one machine's nodes, and kills, pauses and restarts them with old or empty disks.

Every machine draws the same schedule from the seed, and carries out its own nodes' part.
"""
import collections
import random
import shutil
import signal
import subprocess
import sys
import time
import tomllib
import urllib.request

from record import Log

# First one recorder at a time fails, then one agent at a time, and then anything.
AGENTS_FROM = 35
STORM_FROM = 85
DISK_PERIOD = 40
CAUGHT_UP = {"recorder": "reprise_recorder_current 1.0", "store": "reprise_store_trusted 1.0"}

Fault = collections.namedtuple("Fault", "at kind node seconds")


def read_cluster(cluster):
    """Its nodes by name, and production's URL if that is PostgreSQL."""
    settings = tomllib.loads((cluster / "cluster.toml").read_text())
    return {node["name"]: node for node in settings["node"]}, settings.get("production")


def named(nodes, role, side=None):
    return [name for name, node in nodes.items() if node["role"] == role and node.get("side") == side]


def replicated_groups(nodes):
    groups = [named(nodes, "recorder"), named(nodes, "store", "production"), named(nodes, "store", "test")]
    return [group[:3] for group in groups if group]


def schedule(nodes, postgres, seed, seconds):
    draw = random.Random(seed)
    faults = []
    for role, first, last in ("recorder", 2, AGENTS_FROM - 8), ("agent", AGENTS_FROM, STORM_FROM - 6):
        faults += [Fault(at, draw.choice(["kill", "pause"]), draw.choice(named(nodes, role)), 3)
                   for at in range(first, last, 7)]
    for group in replicated_groups(nodes):
        for turn, at in enumerate(range(STORM_FROM, seconds - 10, DISK_PERIOD)):
            if turn % 2 == 0:
                victim = draw.choice(group)
            flips = nodes[victim]["role"] == "store" and draw.random() < 0.25
            faults.append(Fault(at, "flip a byte" if flips else "swap disks", victim, 2))
            if draw.random() < 0.4:
                faults += [Fault(at + 1, "kill", name, 1) for name in group if name != victim]
    at = STORM_FROM
    while (at := at + draw.uniform(0.5, 3.5)) < seconds - 10:
        name = draw.choice(list(nodes))
        node = nodes[name]
        # A disk is spoilt only while its peers have caught up, so they get time for that.
        if node["role"] in CAUGHT_UP and (at - STORM_FROM) % DISK_PERIOD > DISK_PERIOD - 10:
            continue
        # These deaths end a capture or a replay, so the driver picks their moment.
        spared = node["role"] == "gateway" and (postgres or node["side"] == "production")
        kind = "pause" if spared else draw.choice(["kill", "pause"])
        faults.append(Fault(at, kind, name, draw.uniform(0.3, 7 if kind == "pause" else 4)))
    return sorted(faults)


class Machine:
    def __init__(self, reprise, cluster, folder, host):
        self.reprise, self.cluster = reprise, cluster
        self.nodes, self.postgres = read_cluster(cluster)
        self.log = Log(folder / f"faults-{host}.jsonl")
        self.down_until = {name: 0 for name, node in self.nodes.items() if node["host"] == host}
        self.paused_until = {}
        self.processes = {}

    def run(self, seed, start, seconds, lost_disks):
        """Goes on from the present, so it can be started again after a power loss."""
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        for name in lost_disks:
            self.note("lose disk", name)
            shutil.rmtree(self.disk(name))
        faults = collections.deque(
            it for it in schedule(self.nodes, self.postgres, seed, seconds)
            if it.node in self.down_until and start + it.at > time.time())
        try:
            while True:
                self.supervise()
                while faults and start + faults[0].at <= time.time():
                    self.strike(faults.popleft())
                time.sleep(0.05)
        finally:
            for process in self.processes.values():
                process.kill()

    def note(self, kind, name, **fields):
        node = self.nodes[name]
        self.log.add(kind, node=name, role=node["role"], side=node.get("side"), **fields)

    def supervise(self):
        for name, down_until in self.down_until.items():
            process = self.processes.get(name)
            if process is None and down_until <= time.time():
                self.note("start", name)
                (self.cluster / "logs").mkdir(exist_ok=True)
                with open(self.cluster / "logs" / f"{name}.log", "a") as output:
                    self.processes[name] = subprocess.Popen(
                        [self.reprise, "--cluster", self.cluster, "node", name], stdout=output, stderr=output)
            elif process is not None and process.poll() is not None:
                self.note("exit", name, code=self.processes.pop(name).returncode)
                self.down_until[name] = time.time() + 1
            elif process is not None and self.paused_until.get(name, time.time() + 1) <= time.time():
                del self.paused_until[name]
                process.send_signal(signal.SIGCONT)

    def strike(self, fault):
        name = fault.node
        spoils = fault.kind not in ("kill", "pause")
        if name not in self.processes or spoils and not self.peers_caught_up(name):
            return
        self.note(fault.kind, name, seconds=fault.seconds)
        if fault.kind == "pause":
            self.processes[name].send_signal(signal.SIGSTOP)
            self.paused_until[name] = time.time() + fault.seconds
            return
        process = self.processes.pop(name)
        process.kill()
        process.wait()
        self.down_until[name] = time.time() + fault.seconds
        if fault.kind == "swap disks":
            self.swap_disks(name)
        elif fault.kind == "flip a byte":
            self.flip_byte(name, random.Random(fault.at))

    def peers_caught_up(self, name):
        group = next(it for it in replicated_groups(self.nodes) if name in it)
        try:
            for peer in (self.nodes[it] for it in group if it != name):
                url = f"http://{peer['host']}:{peer['port'] + 2}/metrics"
                with urllib.request.urlopen(url, timeout=0.4) as answer:
                    if CAUGHT_UP[peer["role"]] not in answer.read().decode().splitlines():
                        return False
            return True
        except OSError:
            return False

    def disk(self, name):
        return self.cluster / self.nodes[name].get("dir", f"nodes/{name}")

    def swap_disks(self, name):
        """The first time gives an empty disk, and later ones an old disk."""
        disk = self.disk(name)
        spare, between = disk.with_suffix(".spare"), disk.with_suffix(".between")
        spare.mkdir(mode=0o700, exist_ok=True)
        disk.rename(between)
        spare.rename(disk)
        between.rename(spare)

    def flip_byte(self, name, draw):
        segments = [it for it in sorted(self.disk(name).glob("data/log/*/*")) if it.stat().st_size]
        if segments:
            segment = draw.choice(segments)
            contents = bytearray(segment.read_bytes())
            contents[draw.randrange(len(contents))] ^= 0x10
            segment.write_bytes(contents)
