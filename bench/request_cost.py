"""Measures processor time while a replay's sessions are connected, which leaves out its digests and other fixed work."""
import collections
import contextlib
import pathlib
import threading

from servers import cpu_seconds

# The work before and after a replay uses fewer server processes than this.
REPLAYING = 30


class RequestCost:
    def __init__(self, rig):
        self.server = rig.test.processes()[0]
        self.nodes = [node for node in rig.reprise("status")["nodes"] if node["side"] != "production"]
        self.readings, self.ended = [], threading.Event()
        self.watcher = threading.Thread(target=self.watch)

    def __enter__(self):
        self.watcher.start()
        return self

    def __exit__(self, *_):
        self.ended.set()
        self.watcher.join()

    def watch(self):
        while not self.ended.wait(0.05) and len(self.readings) < 2:
            children = pathlib.Path(f"/proc/{self.server}/task/{self.server}/children").read_text().split()
            if (len(children) > REPLAYING) != bool(self.readings):
                self.readings.append(self.read(children))

    def read(self, children):
        seconds = collections.Counter(server=cpu_seconds([self.server, *children]))
        for node in self.nodes:
            for thread in pathlib.Path(f"/proc/{node['pid']}/task").iterdir():
                with contextlib.suppress(OSError):
                    compiles = "Compiler" in (thread / "comm").read_text()
                    seconds["compilers" if compiles else node["role"] + "s"] += cpu_seconds([f"{node['pid']}/task/{thread.name}"])
        return seconds

    def text(self, requests):
        if len(self.readings) < 2:
            return "too few sessions to tell what a request costs"
        first, last = self.readings
        return "µs a request while replaying: " + ", ".join(
            f"{part} {1e6 * (last[part] - first[part]) / requests:.0f}" for part in ("server", "gateways", "agents", "compilers"))
