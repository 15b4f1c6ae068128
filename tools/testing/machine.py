"""This machine's cores, memory, ports and processes."""
import contextlib
import os
import random
import re
import socket
import subprocess
import sys
from pathlib import Path

from . import supervise

# As in FreePorts.java: listening on the port before a block claims it.
PORT_STRIDE = 128
PREFERRED_PORTS = range(20_000, 32_768 - PORT_STRIDE, PORT_STRIDE)
OTHER_PORTS = range(20_000 - PORT_STRIDE, 1024, -PORT_STRIDE)


def available_gb():
    return int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1]) / 2**20


def idle_seconds():
    """How long each core has been idle."""
    lines = re.findall(r"^cpu(\d+) \d+ \d+ \d+ (\d+)", Path("/proc/stat").read_text(), re.M)
    return {int(core): int(ticks) / os.sysconf("SC_CLK_TCK") for core, ticks in lines}


def claim_ports():
    """A socket. The ports after its own are the caller's until it is closed."""
    for port in [*random.sample(PREFERRED_PORTS, len(PREFERRED_PORTS)), *OTHER_PORTS]:
        try:
            with socket.create_server(("127.0.0.1", port)) as claim:
                for other in range(port + 1, port + PORT_STRIDE):
                    socket.create_server(("127.0.0.1", other)).close()
                return claim.dup()
        except OSError:
            continue
    raise OSError("no block of ports is free")


def core_list(cores):
    return ",".join(map(str, sorted(cores)))


def move(pid, cores):
    """Pins every thread of the process, also those that start meanwhile."""
    moved = set()
    while threads := set(os.listdir(f"/proc/{pid}/task")) - moved:
        for thread in threads:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)
        moved |= threads


def cpu_seconds(pid):
    """Of a process, and of its children that have ended."""
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15])) / os.sysconf("SC_CLK_TCK")


class Supervised(subprocess.Popen):
    """A command on those cores, which leaves no process behind. A limit of 0 is none."""

    running = set()

    def __init__(self, command, cores, limit_seconds, **options):
        wrapper = ["taskset", "-c", core_list(cores), sys.executable, "-IS", supervise.__file__, str(limit_seconds)]
        super().__init__([*wrapper, *command], text=True, errors="replace", **options)
        self.running.add(self)

    def finish(self):
        """Waits for it, and returns the processor time of all that it started."""
        _, status, usage = os.wait4(self.pid, 0)
        self.running.discard(self)
        self.returncode = os.waitstatus_to_exitcode(status)
        return usage.ru_utime + usage.ru_stime
