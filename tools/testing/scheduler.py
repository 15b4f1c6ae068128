"""One queue for all tests. See journal/test-time.md."""
import queue
import threading
import time
from collections import deque

from . import machine, pool
from .suite import Kind

# While more of the shared cores' time is idle, the tests use less than they declare, and more may start.
IDLE_SHARE = 0.12
MEMORY_SHARE = 0.8
TICK_SECONDS = 1


class Cores:
    """Which tests run on which cores, and whether another fits."""

    def __init__(self, cores, memory_gb, load):
        self.all = sorted(cores)
        self.memory_gb = memory_gb
        self.most_load = load
        self.load = min(1, load)
        self.running = {}

    def shared(self):
        owned = {core for test, cores in self.running.items() if test.exclusive for core in cores}
        return [core for core in self.all if core not in owned]

    def demand(self, core):
        return sum(min(1, test.cores / len(cores)) for test, cores in self.running.items() if core in cores)

    def place(self, test, available_gb):
        """The cores for it, or None if it has to wait. Any test fits once no other runs."""
        width = min(max(test.cores, test.visible_cores), len(self.all))
        shared = self.shared()
        cores = sorted(shared, key=self.demand)[:width]
        if not self.running:
            return cores
        if len(cores) < width or not self.has_memory(test, available_gb):
            return None
        if test.exclusive:
            return None if any(map(self.demand, cores)) else cores
        demand = round(sum(map(self.demand, shared))) + min(test.cores, width)
        return cores if demand <= self.load * len(shared) else None

    def has_memory(self, test, available_gb):
        budget = MEMORY_SHARE * self.memory_gb
        used = max(sum(it.memory_gb for it in self.running), self.memory_gb - available_gb)
        return used + test.memory_gb <= budget

    def adapt(self, idle_shares):
        shared = self.shared()
        if shared:
            step = 1 / 32 if sum(idle_shares[core] for core in shared) / len(shared) > IDLE_SHARE else -1 / 32
            self.load = min(max(self.load + step, 1), self.most_load)


def in_order(tests, seconds):
    """Longest first. Tests with cores of their own lead, since cores would later have to be drained for them. The linters follow.

    Cases that lease come last and together, so that the pool neither grows nor shrinks between them.
    """
    return sorted(tests, key=lambda test: (not test.exclusive, test.kind is not Kind.LINT, pool.can_lease(test), -seconds(test)))


def run(tests, cores, execute):
    """Calls execute(test, cores) for each test in turn, as it fits. Yields each test with its result or exception as it ends."""
    waiting, ended = deque(tests), queue.SimpleQueue()

    def work(test, place):
        try:
            ended.put((test, execute(test, place)))
        except Exception as error:
            ended.put((test, error))

    then, idle_then = time.monotonic(), machine.idle_seconds()
    while waiting or cores.running:
        while waiting and (place := cores.place(waiting[0], machine.available_gb())):
            cores.running[waiting[0]] = place
            threading.Thread(target=work, args=(waiting.popleft(), place)).start()
        try:
            test, result = ended.get(timeout=TICK_SECONDS)
        except queue.Empty:
            pass
        else:
            del cores.running[test]
            yield test, result
        if (now := time.monotonic()) - then >= TICK_SECONDS:
            idle = machine.idle_seconds()
            cores.adapt({core: (idle[core] - idle_then[core]) / (now - then) for core in cores.all})
            then, idle_then = now, idle
