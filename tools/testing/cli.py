"""The options and the output of tools/test."""
import argparse
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from . import build, changes, durations, execution, machine, pool, scheduler, suite, warm

RUNS = Path("target/test-runs")
LAST_RESULTS = RUNS / "last/results.tsv"
OUTPUT = threading.Lock()


def options():
    parser = argparse.ArgumentParser(prog="tools/test", description="Runs the tests that your changes touch. See docs/internals/testing.md.")
    add, choice = parser.add_argument, parser.add_mutually_exclusive_group().add_argument
    choice("names", nargs="*", default=[], metavar="NAME",
           help="a case, script, class, Class#method, folder or package, or one of: lint, unit, integration, cases")
    choice("--all", action="store_true", help="run every test")
    choice("--failed", action="store_true", help="run what failed or did not end in the last run")
    choice("--since", default="HEAD", metavar="COMMIT", help="count changes from there (default: HEAD)")
    choice("--save-durations", action="store_true", help="order the queue by the last run's times from now on")
    add("--controls", action="store_true", help="run cases without their triggers, so that each must pass (default: all that have one)")
    add("--list", action="store_true", help="print the queue, and run nothing")
    # Shows whether a failure comes from an earlier case's cluster or JVM. Off, since most cases then take several times as long.
    # Turn it on for a case that fails only among others. See journal/warm-commands.md.
    add("--cold", action="store_true", help="give every case a new cluster, and every command a new JVM")
    # Saves up to 45% of the cases' processor time. Off, since cases are to run with users' flags. Turn it on for a quick
    # look at many cases. See journal/test-time.md.
    add("--quick-compiler", action="store_true", help="run the cases' commands and nodes without the optimising compiler")
    add("--load", type=float, default=1.75, help="the most declared cores for each real one, reached only while cores are idle (default: 1.75)")
    add("-D", action="append", default=[], dest="properties", metavar="NAME=VALUE", help="a system property for the classes")
    return parser.parse_args()


def choose(given, tests):
    if given.names:
        tests = suite.named(tests, given.names)
    elif given.failed:
        fine = {name for name, outcome, *_ in durations.rows(LAST_RESULTS) if outcome != "FAILED"}
        tests = suite.named(tests, [name for name in LAST_RESULTS.with_name("queue.txt").read_text().split() if name not in fine])
    elif not given.all and not given.controls:
        tests = changes.touched(tests, changes.files_since(given.since))
    known = durations.read()
    return scheduler.in_order(filter(suite.has_control, tests) if given.controls else tests, lambda test: durations.estimate(known, test))


def say(line):
    with OUTPUT:
        print(line, flush=True)


def new_run_folder(tests):
    folder = RUNS / f"{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}"
    folder.mkdir(parents=True)
    (folder / "queue.txt").write_text("".join(f"{test.name}\n" for test in tests))
    LAST_RESULTS.parent.unlink(missing_ok=True)
    LAST_RESULTS.parent.symlink_to(folder.name)
    return folder


def require_installation(kinds):
    if suite.Kind.CASE in kinds and os.geteuid() != 0:
        raise suite.BadInput("the cases need root. `tools/test lint unit integration` runs all else")
    newer = os.environ.setdefault("REPRISE_NEWER_POSTGRES", f"{tempfile.gettempdir()}/reprise-postgresql-18/bin")
    if kinds & {suite.Kind.CASE, suite.Kind.INTEGRATION} and not Path(newer, "initdb").exists():
        raise suite.BadInput(f"PostgreSQL 18 is not in {newer}. Run .ci/run once, or set REPRISE_NEWER_POSTGRES")


def run(given, tests):
    require_installation({test.kind for test in tests})
    start = time.monotonic()
    build.prepare(tests)
    folder = new_run_folder(tests)
    cores = scheduler.Cores(os.sched_getaffinity(0), machine.available_gb(), given.load)
    say(f"Built in {time.monotonic() - start:.0f} s. Running {len(tests)} on {len(cores.all)} cores, with logs in {folder}.")
    quick = ("REPRISE_JAVA_OPTIONS", "REPRISE_NODE_JAVA_OPTIONS") * given.quick_compiler
    environment = {**os.environ, **dict.fromkeys(quick, "-XX:TieredStopAtLevel=1")}
    commands = warm.Commands(environment, folder / "warm.log")
    clusters = pool.Pool(environment, commands, folder / "pool.log")
    execute = execution.Executor(given, folder, clusters, commands, say)
    counts, failures = Counter(), []
    try:
        with (folder / LAST_RESULTS.name).open("w", buffering=1) as results:
            for number, (test, result) in enumerate(scheduler.run(tests, cores, execute), 1):
                if isinstance(result, Exception):
                    result = execution.failed(f"it could not be run: {result!r}")
                counts += result.counts
                outcome = "FAILED" if result.counts["failed"] else "known" if result.counts["known"] else "ok"
                line = f"{test.name}: {result.message[:400]}" if result.message else test.name
                if outcome == "FAILED":
                    line += f" ({execute.log_of(test)})"
                    failures.append(line)
                    line += excerpt(execute.log_of(test))
                say(f"{outcome:6} {number:4}/{len(tests)} {clock(start)} {result.seconds:4.0f} s  {line}")
                print(test.name, outcome, f"{result.seconds:.1f}", f"{result.cpu_seconds:.1f}", sep="\t", file=results)
        clusters.close()
    finally:
        commands.close()
        for process in list(machine.Supervised.running):
            os.kill(process.pid, signal.SIGTERM)
    for line in failures:
        say(f"FAILED {line}")
    shared_seconds = sum(clusters.cpu_seconds) + commands.cpu_seconds.total()
    say(f"It took {clock(start)}, and {execute.cpu_seconds.total() + shared_seconds:.0f} s of processor time.")
    say(f"The pool started {len(clusters.cpu_seconds)} clusters, and used {shared_seconds:.0f} s of that.")
    say("{0[warm]} commands ran in {0[JVMs]} warm JVMs, and {0[cold]} were not fit for one.".format(commands.counts))
    say(f"{counts['known']} known issues, {counts['skipped']} skipped")
    say(f"{counts['passed']} passed, {counts['failed']} failed")
    return 1 if failures else 0


def excerpt(log):
    """The lines of a log from a class's first failure on, or else its last ones."""
    lines = log.read_text(errors="replace").splitlines() if log.exists() else []
    first = next((number for number, line in enumerate(lines) if execution.failure_in(line)), max(0, len(lines) - 15))
    return "".join(f"\n    | {line[:300]}" for line in lines[first:first + 15])


def clock(start):
    return "%02d:%02d" % divmod(time.monotonic() - start, 60)


def main():
    given = options()
    os.chdir(Path(__file__).resolve().parents[2])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        tests = suite.everything()
        if given.save_durations:
            durations.save(LAST_RESULTS, tests)
        elif given.list:
            for test in choose(given, tests):
                say(f"{test.name}\t{test.cores} cores{', exclusive' * test.exclusive}{', leased cluster' * pool.can_lease(test)}")
        else:
            return run(given, choose(given, tests))
        return 0
    except (suite.BadInput, subprocess.CalledProcessError, FileNotFoundError) as error:
        print(f"tools/test: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130
