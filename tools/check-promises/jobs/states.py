"""The job `states`: whole, sliced and partial replays, on a copy and on a clone, lose parts of the test side."""
import concurrent.futures
import functools
import itertools
import random
import time

from jobs.test_side import NOTED, TestSide
from jobs.user import connect

MODES = {"whole": [], "slices": ["--slices", "auto"], "stretch": ["--from", 1500, "--until", 6000]}
OPERATIONS = 400


class States(TestSide):
    name = "states"

    def cases(self):
        self.sql(NOTED)
        faults = self.test_faults()
        for number, base in enumerate(["copy", "clone"]):
            yield base, self.capture
            for (row, mode), (column, fault) in itertools.product(enumerate(MODES), enumerate(faults)):
                changed = (self.seed + number + row + column) % 2 == 0
                yield f"{base}-{mode}-{fault.__name__}", functools.partial(self.outlast, base, mode, fault, changed)

    def capture(self):
        self.answers, self.null_tests, self.stretches = {}, [], {}
        cloned = self.case == "clone"
        self.insist("capture", "start", self.case, *["--no-copy"] * cloned)
        if cloned:
            self.clone()
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(self.client, range(8)))
        self.stop_capture()
        self.observe("complete", verdict=self.verdict)
        if cloned:
            self.adopt(self.case)

    def client(self, number):
        chance = random.Random(self.seed * 100 + number)
        with connect(self.gateways[number % len(self.gateways)]) as connection:
            def read(op, value, rows):
                text = f"SELECT noted({op}, {value}) FROM counters WHERE {rows}"
                self.answers[op] = int(connection.execute(text).fetchone()[0])

            for op in range(number * OPERATIONS, (number + 1) * OPERATIONS):
                kind, key = chance.random(), chance.randrange(32)
                time.sleep(0.01)
                if kind < 0.4:
                    connection.execute("BEGIN")
                    connection.execute(f"UPDATE counters SET n = n + 1 WHERE id = {key}")
                    read(op, "n", f"id = {key}")
                    connection.execute("COMMIT" if kind < 0.36 else "ROLLBACK")
                elif kind < 0.41:
                    connection.execute(f"SELECT n = NULL FROM counters WHERE id = {key}")
                    self.null_tests.append(op)
                else:
                    read(op, "sum(n)", f"id % 4 = {key % 4}")

    def outlast(self, base, mode, fault, changed):
        """With `changed`, each test for null must mismatch. Only an undisturbed run tells which a stretch has."""
        self.change_server(changed)
        words = ["replay", base, *MODES[mode]]
        expected, due = {"requests": self.verdict["requests"], "mismatches": len(self.null_tests) * changed}, self.answers
        if mode == "stretch":
            if changed not in self.stretches:
                offset = self.test_log.stat().st_size
                self.stretches[changed] = self.do(*words, "--speed", "max"), dict(self.logged(offset))
            expected, due = self.stretches[changed]
        run, logged = self.disturbed(words, fault, len(due))
        self.observe("as undisturbed", run=run, expected=expected, changed=changed,
                     crashed=fault == self.crash_server,
                     unread=sorted(due.keys() - dict(logged).keys())[:10],
                     misread=[op for op, value in logged if self.answers[op] != value][:10])
