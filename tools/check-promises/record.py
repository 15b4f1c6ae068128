"""The record of a run: a folder of JSON Lines files, which the judge reads and nothing else.

driver.jsonl         commands, steps, and reads of a whole database
faults-HOST.jsonl    what befell one machine's nodes
clients/N.jsonl      one client's statements, each written before it is sent, and their answers
shop/N.jsonl         what one client of the job `sql` was answered
statements/*.jsonl   what the clients of one case of `memory`, `locks` or `outages` sent and got
files/               long outputs, which events name
boot-ID              when the machine's monotonic clock began
"""
import json
import os
import uuid

import clock


class Log:
    """Unbuffered, so that it is whole when its process is killed."""

    def __init__(self, path):
        path.parent.mkdir(parents=True, exist_ok=True)
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)

    def add(self, event, **fields):
        entry = {"event": event, "at": clock.now(), **fields}
        os.write(self.file, json.dumps(entry).encode() + b"\n")
        return entry


def entries(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def keep(folder, text):
    """Stores a long output, and returns its name in the record."""
    name = f"files/{uuid.uuid4().hex}"
    (folder / "files").mkdir(exist_ok=True)
    (folder / name).write_text(text)
    return name


def having(events, event, **fields):
    return [it for it in events
            if it["event"] == event and all(it.get(name) == value for name, value in fields.items())]
