"""Finds the floor of a PostgreSQL capture's critical path."""
import collections
import json
import subprocess

from servers import LAUNCHER


def true_chain(rig, name):
    """The most requests in a row, if only sessions kept their order, and each write waited for its rows' last commit."""
    sessions, rows = collections.Counter(), collections.Counter()
    with subprocess.Popen([LAUNCHER, "--cluster", rig.folder / "cluster", "capture", "export", name],
                          stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as export:
        for step in map(json.loads, export.stdout):
            if step.get("kind") == "auxiliary":
                continue
            # An object with a # is a value or a lock, and no row.
            written = [each for each in step.get("objects", ()) if "#" not in each] if step["type"] != "read" else []
            depth = sessions[step["session"]] = 1 + max([sessions[step["session"]], *(rows[row] for row in written)])
            if step.get("kind", step["type"]) == "commit":
                for row in written:
                    rows[row] = depth
    if export.returncode:
        raise SystemExit(f"the export exited {export.returncode}")
    return max(sessions.values())
