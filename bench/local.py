"""Runs commands on a fresh local cluster, for the benchmarks in this folder."""
import contextlib
import json
import os
import pathlib
import shlex
import subprocess
import sys
import tempfile
import time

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
