"""Samples how many of the machine's cores are busy, once a second."""
import os
import pathlib
import threading
import time

from servers import cpu_seconds


class Cores:
    def __init__(self, rig):
        self.nodes = [node["pid"] for node in rig.reprise("status")["nodes"]]
        self.samples, self.ended, self.thread = [], threading.Event(), threading.Thread(target=self.watch)

    def __enter__(self):
        self.sample()
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.ended.set()
        self.thread.join()
        self.sample()

    def watch(self):
        while not self.ended.wait(1):
            self.sample()

    def sample(self):
        ticks = [int(each) / os.sysconf("SC_CLK_TCK") for each in pathlib.Path("/proc/stat").read_text().split()[1:9]]
        self.samples.append((time.monotonic(), cpu_seconds(self.nodes), sum(ticks[:3] + ticks[5:7]), ticks[7]))

    def text(self, seconds=None):
        """The mean of all the time, or of that many seconds in a row in which the nodes were busiest."""
        width = min(len(self.samples) - 1, max(1, int(seconds or len(self.samples))))
        first, last = max(zip(self.samples, self.samples[width:]), key=lambda ends: ends[1][1] - ends[0][1])
        span, nodes, busy, stolen = (later - earlier for earlier, later in zip(first, last))
        return f"Cores: nodes {nodes / span:.1f}, others {(busy - nodes) / span:.1f}, stolen {stolen / span:.1f}."
