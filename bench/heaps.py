"""Samples the live heaps of a cluster's nodes, and of the command that runs against it."""
import collections
import concurrent.futures
import contextlib
import os
import pathlib
import re
import threading

from servers import run


def live_mib(pid):
    """After a full collection. 0 for a process that has ended, or is no JVM yet."""
    with contextlib.suppress(OSError):
        java = pathlib.Path(os.readlink(f"/proc/{pid}/exe"))
        if java.name == "java":
            histogram = run(java.with_name("jcmd"), pid, "GC.class_histogram", exits=(0, 1))
            return sum(int(total) for total in re.findall(r"^Total +\d+ +(\d+)", histogram, re.M)) >> 20
    return 0


class Heaps:
    def __init__(self, rig, interval):
        """Without an interval in seconds, it does nothing."""
        self.rig, self.interval = rig, interval

    @contextlib.contextmanager
    def during(self, stage):
        if not self.interval:
            yield
            return
        nodes = {node["pid"]: node["name"].rpartition("-")[0] for node in self.rig.reprise("status")["nodes"]}
        peaks, ended = collections.Counter(), threading.Event()

        def sample():
            with concurrent.futures.ThreadPoolExecutor() as pool:
                while not ended.is_set():
                    ended.wait(self.interval)
                    children = run("ps", "-ww", "-o", "pid=,etimes=,args=", "--ppid", os.getpid()).splitlines()
                    # A JVM that has only just begun would die of jcmd's signal.
                    roles = nodes | {pid: "command" for pid, age, *words in map(str.split, children)
                                     if "--cluster" in words and int(age) > 1}
                    for role, mib in zip(roles.values(), pool.map(live_mib, roles)):
                        peaks[role] = max(peaks[role], mib)

        thread = threading.Thread(target=sample)
        thread.start()
        try:
            yield
        finally:
            ended.set()
            thread.join()
        print(f"  MiB in {stage}:", ", ".join(f"{role} {mib}" for role, mib in sorted(peaks.items())))
