"""Judges a plan's graph by what the clients read, with no replay and no stamp."""
import collections
import graphlib

from judges.replays import commit_requests

SUFFICIENT = "the graph orders each snapshot against the commits that it saw and missed"


def commits_reached(order, neighbours, bits):
    """For each node, the set of commits that its neighbours lead to, as the bits of an integer."""
    reached = {}
    for node in order:
        found = bits.get(node, 0)
        for neighbour in neighbours.get(node, ()):
            found |= reached[neighbour]
        reached[node] = found
    return reached


def reads_rows(request):
    """A statement that is only prepared names just the schema."""
    names_rows = request.get("touches") or any(not name.startswith("#") for name in request["objects"])
    return request["type"] == "read" and names_rows


def first_steps(capture):
    """For each request, the first of the auxiliary reads of rows just before it in its session, or else itself."""
    first, pending = {}, {}
    for number, request in capture.requests.items():
        first[number] = pending.setdefault(request["session"], number)
        if request.get("kind") != "auxiliary" or not reads_rows(request):
            del pending[request["session"]]
    return first


def nearest_commits(run, capture):
    """(snapshot's request, last commit seen, first commit missed) for each value that a client read."""
    commits, steps, first = commit_requests(capture), first_steps(capture), {}
    for number, (_, statement, _) in sorted(capture.sent.items()):
        # On PostgreSQL, a step of its own takes the snapshot of a statement that may wait for a lock.
        first.setdefault(statement, steps[number])
    for number, (kind, statement, transaction) in capture.sent.items():
        snapshot = first.get(transaction.statements[0]) if transaction.level == "REPEATABLE READ" else number
        if kind != "read" or not snapshot:
            continue
        own = {it.written_key() for it in transaction.writes()}
        for key, value in statement.seen().items():
            if key not in own:
                seen, final = value.split(",")[:-1], run.final.get(key, "").split(",")[:-1]
                saw, missed = (commits.get((key, int(it[0]))) if it else None
                               for it in (seen[-1:], final[len(seen):]))
                yield snapshot, saw, missed


def check_capture(run, capture, report):
    order = list(graphlib.TopologicalSorter(capture.predecessors).static_order())
    successors = collections.defaultdict(list)
    for target, sources in capture.predecessors.items():
        for source in sources:
            successors[source].append(target)
    bits = {number: 1 << place for place, number in enumerate(sorted(set(commit_requests(capture).values())))}
    nearest = list(nearest_commits(run, capture))
    directions = ("seen", 1, order, capture.predecessors), ("missed", 2, order[::-1], successors)
    for what, place, nodes, neighbours in directions:
        reached = commits_reached(nodes, neighbours, bits)
        for snapshot, commit in ((it[0], it[place]) for it in nearest if it[place]):
            report.check(SUFFICIENT, f"commits {what}", reached.get(capture.start(snapshot), 0) & bits[commit],
                         lambda: f"no path between {snapshot} and the {what} commit {commit} in {capture.name}")


def check(run, report):
    for capture in (it for it in run.captures if it.graphs and it.sent):
        check_capture(run, capture, report)
