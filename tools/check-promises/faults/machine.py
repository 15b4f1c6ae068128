"""Runs one machine's nodes, and carries out their part of the schedule."""
import collections
import random
import shutil
import signal
import subprocess
import sys
import time
import urllib.request

import clock
from faults import disks
from faults.hardware import Hardware
from faults.schedule import read_cluster, replicated_groups, schedule
from record import Log

CAUGHT_UP = {"recorder": "reprise_recorder_current 1.0", "store": "reprise_store_trusted 1.0"}


class Machine:
    def __init__(self, reprise, cluster, folder, host):
        self.reprise, self.cluster, self.host = reprise, cluster, host
        self.nodes, self.server_url = read_cluster(cluster)
        self.log = Log(folder / f"faults-{host}.jsonl")
        self.down_until = {name: 0 for name, node in self.nodes.items() if node["host"] == host}
        self.paused_until = {}
        self.processes = {}

    def run(self, seed, start, seconds, lost_disks, disposable):
        """Goes on from the present, so it can be started again after a power loss."""
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        (self.cluster / "logs").mkdir(exist_ok=True)
        for name in lost_disks:
            self.note("lose disk", name)
            shutil.rmtree(self.disk(name))
        faults = collections.deque(
            it for it in schedule(self.nodes, self.server_url is not None, seed, seconds)
            if it.node in self.down_until and start + it.at > clock.now())
        hardware = disposable and Hardware(self.log, self.cluster, self.host, self.server_url, seed, start, seconds)
        try:
            while True:
                if hardware:
                    hardware.advance()
                self.supervise()
                while faults and start + faults[0].at <= clock.now():
                    self.strike(faults.popleft())
                time.sleep(0.05)
        finally:
            for process in self.processes.values():
                process.kill()
            if hardware:
                hardware.mend()

    def disk(self, name):
        return disks.folder_of(self.cluster, self.nodes[name])

    def note(self, kind, name, **fields):
        node = self.nodes[name]
        self.log.add(kind, node=name, role=node["role"], side=node.get("side"), host=self.host, **fields)

    def supervise(self):
        for name, down_until in self.down_until.items():
            process = self.processes.get(name)
            if process is None and down_until <= clock.now():
                self.note("start", name)
                with open(self.cluster / "logs" / f"{name}.log", "a") as output:
                    self.processes[name] = subprocess.Popen(
                        [self.reprise, "--cluster", self.cluster, "node", name], stdout=output, stderr=output)
            elif process is not None and process.poll() is not None:
                self.note("exit", name, code=self.processes.pop(name).returncode)
                self.down_until[name] = clock.now() + 1
            elif process is not None and self.paused_until.get(name, clock.now() + 1) <= clock.now():
                del self.paused_until[name]
                process.send_signal(signal.SIGCONT)

    def strike(self, fault):
        name = fault.node
        if fault.kind == "rot":
            if disks.flip_any_byte(self.disk(name), "data/blobs/*/*", random.Random(fault.at)):
                self.note("rot", name)
            return
        spoils = fault.kind not in ("kill", "pause")
        if name not in self.processes or spoils and not self.peers_caught_up(name):
            return
        self.note(fault.kind, name, seconds=fault.seconds)
        if fault.kind == "pause":
            self.processes[name].send_signal(signal.SIGSTOP)
            self.paused_until[name] = clock.now() + fault.seconds
            return
        process = self.processes.pop(name)
        process.kill()
        process.wait()
        self.down_until[name] = clock.now() + fault.seconds
        if fault.kind == "swap disks":
            disks.swap(self.disk(name))
        elif fault.kind == "flip a byte":
            disks.flip_any_byte(self.disk(name), "data/log/*/*", random.Random(fault.at))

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
