"""Runs commands on a fresh local cluster, for the benchmarks in this folder."""
import contextlib
import json
import os
import pathlib
import subprocess
import sys
import tempfile

LAUNCHER = pathlib.Path(__file__).resolve().parent.parent / "reprise"


def run(*command):
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        sys.exit(f"{command} exited {done.returncode}: {done.stdout}{done.stderr[-999:]}")
    return done.stdout


def reprise(command):
    return json.loads(run(LAUNCHER, "--json", *command.split()))


@contextlib.contextmanager
def local_cluster(up_flags):
    with tempfile.TemporaryDirectory(prefix="reprise-bench-") as folder:
        os.environ.update(REPRISE_CLUSTER=folder, PGPASSFILE=f"{folder}/pgpass")
        try:
            reprise(f"up {up_flags}")
            yield folder
        finally:
            reprise("down")
