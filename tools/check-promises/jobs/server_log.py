"""Reads what a PostgreSQL server ran from its own log.

It needs log_statement=all, log_duration=on and log_line_prefix='%p '. All of the server's processes
append to one file, so the order of lines is an order in real time.
"""
import re

from judges.history import TAG

LINE = re.compile(r"(\d+) ([A-Z]+):  (.*)")
SEEN = re.compile(r"\d+ LOG:  seen (\d+) (.*)")
# Without ANALYZE it runs nothing.
EXPLAIN = re.compile(r"[^:]*: EXPLAIN \((VERBOSE, )?FORMAT JSON\) ")


def executions(path, offset):
    """[tag, first line, last line] of each tagged statement. A COMMIT has the last tag of its session, negated."""
    found, running, last_tag = [], {}, {}
    with open(path, errors="replace") as lines:
        lines.seek(offset)
        for number, match in enumerate(map(LINE.match, lines)):
            if not match:
                continue
            process, level, text = match.groups()
            if level == "LOG" and text.startswith(("statement: ", "execute ")) and not EXPLAIN.match(text):
                commits = text.endswith(": COMMIT")
                running[process] = [-last_tag.pop(process, 0) if commits else 0, number, None]
            if process not in running:
                continue
            execution = running[process]
            if level == "ERROR" or text.startswith("duration: "):
                execution[2] = number
                del running[process]
                if execution[0]:
                    found.append(execution)
            elif not execution[0] and (tags := re.findall(TAG, text)):
                # A probe also names an earlier statement's tag, after its own.
                execution[0] = last_tag[process] = int(tags[0])
    return found


def seen_rows(path, offset):
    """[tag, row] of each row that went through the shop's function `seen`."""
    with open(path, errors="replace") as lines:
        lines.seek(offset)
        return [[int(match[1]), match[2]] for match in map(SEEN.match, lines) if match]
