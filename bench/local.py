"""Runs commands on a fresh local cluster, for the benchmarks in this folder."""
import collections
import contextlib
import json
import os
import pathlib
import shlex
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

FAULTS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
LAUNCHER = pathlib.Path(__file__).resolve().parent.parent / "reprise"


def run(*command, exits=(0,)):
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode not in exits:
        sys.exit(f"{command} exited {done.returncode}: {done.stdout}{done.stderr[-999:]}")
    return done.stdout


def reprise(command, exits=(0,)):
    return json.loads(run(LAUNCHER, "--json", *shlex.split(command), exits=exits))


def timed(command):
    start = time.monotonic()
    return reprise(command), round(time.monotonic() - start, 2)


def healthy_voters(side):
    """Waits until they have all caught up, and gives the sequencer first."""
    while True:
        nodes = reprise("status")["nodes"]
        voters = [node for node in nodes if node["side"] == side and node["role"] == "store"][:3]
        if sorted(voter["detail"] for voter in voters) == ["follower", "follower", "sequencer"]:
            return sorted(voters, key=lambda voter: voter["detail"] != "sequencer")


def metric(node, name):
    with urllib.request.urlopen(node["metrics"], timeout=5) as page:
        return next(float(line.split()[-1]) for line in page.read().decode().splitlines() if line.startswith(name))


def cpu_micros(node):
    """How long a node's threads have had a core, by their name. It includes the time that idle loops poll."""
    used = collections.Counter()
    for task in pathlib.Path(f"/proc/{node['pid']}/task").glob("*"):
        with contextlib.suppress(OSError):
            used[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0]) / 1000
    return used


@contextlib.contextmanager
def local_cluster(up_flags, prepare=lambda folder: None):
    with tempfile.TemporaryDirectory(prefix="reprise-bench-") as folder:
        os.environ.update(REPRISE_CLUSTER=folder, PGPASSFILE=f"{folder}/pgpass")
        prepare(folder)
        try:
            reprise(f"up {up_flags}")
            yield folder
        finally:
            reprise("down --allow-gap --disconnect")
