"""Runs one test, and judges what it did."""
import re
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from . import build, machine, pool, warm
from .suite import Kind
from .supervise import TIMED_OUT

CASE_LIMIT_SECONDS = 400
# Classes have limits of their own for each step. This one only ends a run that hangs.
OTHER_LIMIT_SECONDS = 2 * 3600
# Some bugs show in only every other run, so a few passes do not show that one is gone.
PASSES_OF_A_FIXED_BUG = 12


@dataclass
class Result:
    """A class counts once for each of its tests. The counts are `passed`, `failed`, `skipped` and `known`."""

    counts: Counter = field(default_factory=Counter)
    message: str = ""
    seconds: float = 0
    cpu_seconds: float = 0


def failed(message):
    return Result(Counter(failed=1), message)


def judge(code, lines):
    if code == TIMED_OUT:
        return failed("it did not end in time")
    return failed(lines[-1] if lines else f"exit {code}") if code else Result(Counter(passed=1))


def admissions():
    """The README's known issues."""
    return re.search(r"^## Known issues$(.*?)^</details>", Path("README.md").read_text(), re.M | re.S)[1]


def judge_open_case(code, lines, marker, known_issues):
    """The marker has the words that admit the bug, a pattern for the case's last line, and any for other lines that it must print."""
    issue, _, patterns = marker.strip().partition("\n")
    pattern, *others = patterns.split("\n")
    result = judge(code, lines)
    if code == 0:
        return failed("the bug is gone, so delete its marker")
    if code == TIMED_OUT or "set-up" in result.message:
        return failed(f"it did not get to its bug: {result.message}")
    if not pattern or not re.search(pattern, result.message):
        return failed(f"its marker's second line does not match: {result.message}")
    if absent := [it for it in others if not any(re.search(it, line) for line in lines)]:
        return failed(f"it fails in another way, since it did not print: {absent[0]}")
    if issue not in known_issues:
        return failed(f"the README's known issues lack: {issue}")
    return Result(Counter(known=1), issue)


def failure_in(line):
    """The name of the test or class that a line of JUnit's reports as failed."""
    return line.removesuffix(" :: FAILED").split(" > ", 1)[-1] if line.endswith(" :: FAILED") else None


def judge_class(code, lines):
    summary = Counter()
    for number, word in re.findall(r"^\[ *(\d+) (\w+ \w+) *]$", "\n".join(lines), re.M):
        summary[word] = int(number)
    if code == TIMED_OUT:
        return judge(code, lines)
    failures = summary["tests failed"] + summary["containers failed"]
    if not failures and (code or not summary["tests successful"]):
        return failed(f"exit {code}, and {summary['tests successful']} of {summary['tests found']} tests passed")
    skipped = summary["tests found"] - summary["tests successful"] - summary["tests failed"]
    skipped += summary["containers skipped"] + summary["containers aborted"]
    counts = Counter(passed=summary["tests successful"], failed=failures, skipped=skipped)
    return Result(counts, "; ".join(filter(None, map(failure_in, lines))) or (f"{skipped} skipped" if skipped else ""))


class Executor:
    def __init__(self, options, logs, clusters, commands, say):
        self.options, self.logs, self.clusters, self.commands, self.say = options, logs, clusters, commands, say
        self.cpu_seconds = Counter()

    def log_of(self, test):
        return self.logs / f"{test.name}.log"

    def __call__(self, test, cores):
        self.log_of(test).parent.mkdir(parents=True, exist_ok=True)
        start = time.monotonic()
        if test.kind is Kind.CASE:
            result = self.case(test, cores)
        elif test.kind is Kind.LINT:
            result = judge(*self.run(test, cores, [test.path]))
        else:
            result = judge_class(*self.run(test, cores, build.junit_command(test, self.options.properties)))
        self.cpu_seconds[test] += self.commands.cpu_seconds.pop(test.name, 0)
        result.seconds, result.cpu_seconds = time.monotonic() - start, self.cpu_seconds[test]
        return result

    def case(self, test, cores):
        marker = test.path.with_suffix(".open")
        if self.options.controls or not marker.exists():
            return judge(*self.run_case(test, cores))
        for _ in range(PASSES_OF_A_FIXED_BUG):
            code, lines = self.run_case(test, cores)
            if code:
                break
        return judge_open_case(code, lines, marker.read_text(), admissions())

    def run_case(self, test, cores):
        command = ["env", "CONTROL=1" if self.options.controls else "--unset=CONTROL"]
        if not self.options.cold and warm.may_serve(test):
            command += self.commands.variables(test.name)
        command += ["bash", test.path]
        if self.options.cold or not pool.can_lease(test):
            with machine.claim_ports() as claim:
                return self.run(test, cores, command, self.clusters.case_environment(claim))
        cluster, code = self.clusters.lease(test, cores), None
        try:
            with self.log_of(test).open("a") as log:
                print("Its cluster is leased, after:", *cluster.users or ["no other case"], file=log)
            cluster.users.append(test.name)
            code, lines = self.run(test, cores, command, cluster.environment)
            if code == 0 and not cluster.ask("all_alive"):
                code, lines = 1, [f"a node of its cluster has died: see {self.clusters.log}"]
            return code, lines
        finally:
            (self.clusters.give_back if code == 0 else self.clusters.discard)(cluster)

    def run(self, test, cores, command, environment=None):
        """Returns the exit code, and the lines of standard output."""
        limit = CASE_LIMIT_SECONDS if test.kind is Kind.CASE else OTHER_LIMIT_SECONDS
        lines = []
        with self.log_of(test).open("a", buffering=1) as log:
            process = machine.Supervised(
                command, cores, limit, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log
            )
            with process.stdout:
                for line in process.stdout:
                    log.write(line)
                    lines.append(line.rstrip("\n"))
                    if name := failure_in(lines[-1]):
                        self.say(f"FAILING {name} ({log.name})")
            self.cpu_seconds[test] += process.finish()
        return process.returncode, lines
