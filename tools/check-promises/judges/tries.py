"""Reads from a test server's log each run of a read that calls `noted`, and whether the replay undid it.

A replay that does not know a read's place tries each under a savepoint of its own. The log needs log_statement=all,
and a prefix with the process and the database.
"""
import collections
import re

Run = collections.namedtuple("Run", "read value process undone")
LINE = re.compile(r"(\d+) (\S+) LOG:  (?:op (\d+) gave (\d+);|(?:statement|execute [^:]*): "
                  r"(?:(SAVEPOINT|RELEASE|ROLLBACK TO) (reprise_(?:try|take))$|(?:COMMIT|ROLLBACK)(?: AND CHAIN)?$))")


def read_log(path, first, last):
    with open(path, "rb") as log:
        log.seek(first)
        return runs_by_database(log.read(last - first).decode(errors="replace").splitlines())


def runs_by_database(lines):
    """In the order of their first reads. Each restore makes a new database."""
    databases, stacks = {}, collections.defaultdict(list)
    for match in filter(None, map(LINE.match, lines)):
        process, database, read, value, verb, name = match.groups()
        # Each open savepoint, with the number of the database's runs before it.
        stack, runs = stacks[process, database], databases.get(database, [])
        depth = max((at for at, (it, _) in enumerate(stack) if it == name), default=None)
        if read:
            databases.setdefault(database, runs).append(Run(int(read), int(value), process, False))
        elif not verb:
            stack.clear()
        elif verb == "SAVEPOINT":
            stack.append((name, len(runs)))
        elif depth is not None and verb == "RELEASE":
            del stack[depth:]
        elif depth is not None:
            first = stack[depth][1]
            runs[first:] = [it._replace(undone=True) if it.process == process else it for it in runs[first:]]
            del stack[depth + 1:]
    return list(databases.values())


def by_read(runs):
    found = collections.defaultdict(list)
    for it in runs:
        found[it.read].append(it)
    return found


def is_one_search(runs, value, changed):
    """Whether a read's runs are tries by one process, of which only the last may stay, or follow a match.

    `value` is production's. With `changed`, a plant alters another column, so no run matches and each place is tried.
    """
    return (all(it.undone and it.process == runs[-1].process for it in runs[:-1])
            and (changed or all(it.value != value for it in runs[:-2])))


def answer(runs, value, changed):
    return value if changed and any(it.value == value for it in runs) else runs[-1].value
