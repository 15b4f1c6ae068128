"""Runs commands on a fresh local cluster, for the benchmarks in this folder."""
import collections
import contextlib
import json
import os
import pathlib
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

FAULTS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
SECRETS = "secrets.toml"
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


def borrow(kept, folder):
    """A recorder's data belongs to the cluster that has the same secrets."""
    if kept is None:
        return
    (folder / "nodes").mkdir()
    for recorder in ("recorder-1", "recorder-2", "recorder-3"):
        (kept / recorder).mkdir(parents=True, exist_ok=True)
        (folder / "nodes" / recorder).symlink_to((kept / recorder).resolve())
    if (kept / SECRETS).exists():
        shutil.copy(kept / SECRETS, folder)


def cpu_seconds(nodes):
    """By role and kind of thread."""
    used = collections.Counter()
    for node in nodes:
        for thread, micros in cpu_micros(node).items():
            used[f"{node['role']} {thread.rstrip('0123456789#')}"] += micros / 1e6
    return used


@contextlib.contextmanager
def keeping_cluster(up_flags, kept):
    """Its captures and plans stay in the folder `kept`, if there is one, so that later runs need not make them again."""
    with local_cluster(up_flags, lambda folder: borrow(kept, pathlib.Path(folder))) as folder:
        if kept:
            shutil.copy(pathlib.Path(folder, SECRETS), kept)
        yield folder


def generated(workload, requests, flags):
    """The name of such a capture, which is made unless the cluster has it."""
    name = "-".join([workload, str(requests), *flags.replace("-", " ").split()])
    if name not in (capture["name"] for capture in reprise("capture list")):
        reprise(f"generate {name} --workload {workload} --requests {requests} {flags}")
    return name
