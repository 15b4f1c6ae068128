#!/usr/bin/env python3
"""Samples where this machine's time goes, and appends a line of JSON for each interval to FILE.

A line has seconds of processor time by state and by program, each JVM's busiest thread, resident memory, the disk's and the network's
use, and what the sessions of each server on the given ports were doing. Once a minute it has the planners' live heap, which costs them a full collection.
"""
import collections
import contextlib
import json
import os
import pathlib
import re
import shutil
import subprocess
import sys
import time

from heaps import live_mib

INTERVAL, HEAP_INTERVAL = 2, 60
TICK, PAGE = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")
ROLE = re.compile(r"(load|capture|plan|restore|replay|report|production-gateway|replica-gateway|test-gateway|recorder|planner|agent)(-[0-9]+)?")
WAITS = """SELECT coalesce(wait_event_type || ':' || wait_event, 'running'), count(*) FROM pg_stat_activity
           WHERE backend_type = 'client backend' AND state <> 'idle' AND pid <> pg_backend_pid() GROUP BY 1"""


def text(path):
    return pathlib.Path(path).read_text(errors="replace")


def tasks(folder):
    """Gives each one's ID, name, processor seconds and resident bytes."""
    for task in filter(str.isdigit, os.listdir(folder)):
        with contextlib.suppress(OSError):
            name, _, rest = text(f"{folder}/{task}/stat").partition("(")[2].rpartition(")")
            fields = rest.split()
            yield task, name, (int(fields[11]) + int(fields[12])) / TICK, int(fields[21]) * PAGE


def role(process):
    """A JVM's command, or its node without the number."""
    arguments = text(f"/proc/{process}/cmdline").split("\0")
    return next((found[1] for found in map(ROLE.fullmatch, arguments) if found), "java")


def totals():
    user, nice, system, idle, disk, interrupts, soft, stolen = (int(each) / TICK for each in text("/proc/stat").split()[1:9])
    cards = [line.replace(":", " ").split() for line in text("/proc/net/dev").splitlines()[2:]]
    disks = [text(f"{disk}/stat").split() for disk in pathlib.Path("/sys/block").iterdir() if (disk / "device").exists()]
    return {"computing": user + nice + system, "network": interrupts + soft, "disk": disk, "idle": idle, "stolen": stolen,
            "sent_mb": max((int(card[9]) for card in cards if card[0] != "lo"), default=0) / 1e6,
            "written_mb": sum(int(disk[6]) for disk in disks) * 512 / 1e6}


def waits(ports):
    counts = collections.Counter()
    for port in ports:
        with contextlib.suppress(subprocess.TimeoutExpired):
            out = subprocess.run(["psql", "-XAtc", WAITS, f"postgresql://postgres@127.0.0.1:{port}/postgres"],
                                 capture_output=True, text=True, timeout=INTERVAL).stdout
            counts.update({name: int(count) for name, count in (line.split("|") for line in out.splitlines())})
    return counts


class Sampler:
    def __init__(self):
        self.used, self.totals, self.time = {}, totals(), time.time()
        self.planners, self.weighed = set(), time.time()

    def heaps(self):
        """Of the planners that ran a minute ago too, since a JVM that has only just begun would die of jcmd's signal."""
        if self.time - self.weighed < HEAP_INTERVAL:
            return {}
        earlier, self.planners, self.weighed = self.planners, set(), self.time
        for process, name, _, _ in tasks("/proc"):
            with contextlib.suppress(OSError):
                if name == "java" and role(process) == "planner":
                    self.planners.add(process)
        live = max(map(live_mib, earlier & self.planners), default=0)
        return {"planner_live_mib": live} if live else {}

    def sample(self):
        earlier, self.used = self.used, {}
        programs, threads, memory = collections.Counter(), {}, collections.Counter()

        def since(key, seconds):
            self.used[key] = seconds
            return max(0, seconds - earlier.get(key, 0))

        for process, name, seconds, resident in tasks("/proc"):
            if name == "java":
                with contextlib.suppress(OSError):
                    name = role(process)
                    memory[name] += resident >> 20
                    busiest = max(((round(since((process, task), used), 2), thread)
                                   for task, thread, used, _ in tasks(f"/proc/{process}/task")), default=(0, ""))
                    threads[name] = max(busiest, threads.get(name, busiest))
            programs[name] += since(process, seconds)
        before, began, self.totals, self.time = self.totals, self.time, totals(), time.time()
        return {"from": round(began, 2), "to": round(self.time, 2), "cores": os.cpu_count(),
                **{key: round(value - before[key], 2) for key, value in self.totals.items()},
                "programs": {name: round(seconds, 2) for name, seconds in programs.items() if seconds >= 0.02},
                "threads": {name: busiest for name, busiest in threads.items() if busiest[0] >= 0.2}, "resident_mib": memory}


def main(file, *ports):
    file, sampler = pathlib.Path(file), Sampler()
    sampler.sample()
    with open(file, "a", buffering=1) as out:
        while True:
            time.sleep(max(0, sampler.time + INTERVAL - time.time()))
            line = {**sampler.sample(), **sampler.heaps(), "free_gib": round(shutil.disk_usage(file).free / 2**30, 1), "waits": waits(ports)}
            print(json.dumps(line, separators=(",", ":")), file=out)


if __name__ == "__main__":
    main(*sys.argv[1:])
