"""Tests of the runner itself: that a failure cannot pass, and that every test gets its turn."""
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from . import changes, execution, machine, pool, scheduler, suite, warm
from .supervise import TIMED_OUT


def example(name, **needs):
    return suite.Test(name, suite.Kind.CASE, Path(name), **needs)


class Judging(unittest.TestCase):
    def outcome(self, code, last_line, marker="a bug\ngot regressions$\n"):
        return list(execution.judge_open_case(code, [last_line], marker, "There is a bug.").counts)

    def test_an_open_case_must_fail_with_its_own_message(self):
        self.assertEqual(self.outcome(1, "got regressions"), ["known"])
        for code, line in [(0, "got regressions"), (TIMED_OUT, "got regressions"), (1, "set-up: got regressions"), (1, "up: no port")]:
            self.assertEqual(self.outcome(code, line), ["failed"], line)

    def test_a_marker_can_name_the_regression(self):
        marker = "a bug\ngot regressions$\n^First cause: MERGE\n"
        for cause, outcome in [("MERGE", "known"), ("SELECT", "failed")]:
            result = execution.judge_open_case(1, [f"First cause: {cause}", "got regressions"], marker, "There is a bug.")
            self.assertEqual(list(result.counts), [outcome])

    def test_a_marker_needs_a_message_and_a_known_issue(self):
        for marker in ["", "a bug\n", "another bug\ngot regressions\n"]:
            self.assertEqual(self.outcome(1, "got regressions", marker), ["failed"], marker)

    def test_a_class_passes_only_if_its_tests_ran_and_passed(self):
        ran = ["[   2 tests found   ]", "[   2 tests successful   ]"]
        self.assertEqual(+execution.judge_class(0, ran).counts, {"passed": 2})
        for code, lines in [(0, []), (0, ran[:1]), (137, ran), (TIMED_OUT, ran), (1, [*ran, "[   1 containers failed   ]"])]:
            self.assertEqual(execution.judge_class(code, lines).counts["failed"], 1)

    def test_a_skipped_factory_is_told(self):
        lines = ["[   1 tests found   ]", "[   1 tests successful   ]", "[   1 containers aborted   ]"]
        self.assertEqual(execution.judge_class(0, lines).message, "1 skipped")


class Scheduling(unittest.TestCase):
    def test_exclusive_cores_are_given_to_nothing_else(self):
        cores = scheduler.Cores(range(10), 100, 1)
        for test in [example("timed", cores=4, exclusive=True), *map(example, "abc")]:
            cores.running[test] = cores.place(test, 100)
        own, *others = cores.running.values()
        self.assertFalse(set(own) & set().union(*others))
        self.assertIsNone(cores.place(example("one too many"), 100))
        self.assertIsNone(cores.place(example("timed too", exclusive=True), 100))

    def test_a_test_waits_for_memory(self):
        cores = scheduler.Cores(range(32), 20, 1)
        cores.running[example("a")] = [0, 1, 2, 3]
        self.assertTrue(cores.place(example("b"), 20))
        self.assertIsNone(cores.place(example("b", memory_gb=14), 20))
        self.assertIsNone(cores.place(example("b"), 6))

    def test_every_test_runs_however_small_the_machine(self):
        tests = [example("a", cores=64, exclusive=True), example("b", memory_gb=999), example("c")]
        cores = scheduler.Cores([min(os.sched_getaffinity(0))], 1, 0.1)
        self.assertEqual([name for _, name in scheduler.run(tests, cores, lambda test, _: test.name)], ["a", "b", "c"])

    def test_a_command_that_takes_too_long_is_ended_with_its_orphans(self):
        command = ["sh", "-c", "setsid sleep 600 & sleep 600"]
        with machine.Supervised(command, os.sched_getaffinity(0), 1, stdout=subprocess.PIPE) as process:
            self.assertEqual(process.communicate(timeout=120)[0], "")
        self.assertEqual(process.returncode, TIMED_OUT)


class Sharing(unittest.TestCase):
    def case(self, code):
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "case.sh")
        path.write_text(f"# A case.\nservers; cluster\n{code}\n")
        return example(path)

    def test_a_command_in_the_background_keeps_its_case_cold(self):
        for code in ["r replay c &", "trigger start & wait", "{\n  stop\n} &", 'q "$GW" -c x; r status &', "# Commands: cold"]:
            self.assertFalse(warm.may_serve(self.case(code)), code)
        self.assertTrue(warm.may_serve(self.case('q "$GW" -c x >/dev/null 2>&1 & start && stop')))

    def test_a_case_that_may_mark_the_nodes_has_its_own(self):
        for code in ["r status", 'cluster "$POOLER"', 'start_server "$OLD" production', '"$REPRISE" replay c &\nkill $!', "# Cluster: cold"]:
            self.assertFalse(pool.can_lease(self.case(code)), code)
        self.assertTrue(pool.can_lease(self.case('start_server "$NEW" test')))

    def test_an_admin_has_a_cluster_of_its_kind(self):
        case = self.case("SERVER=${SERVER/postgres@/admin@}")
        self.assertEqual((pool.can_lease(case), pool.variants_of(case)), (True, ["ADMIN_ON_TEST"]))


class Choosing(unittest.TestCase):
    tests = suite.everything()

    def test_each_part_names_tests_that_exist(self):
        for _, *names in changes.parts():
            self.assertEqual(bool(suite.named(self.tests, names)), bool(names))

    def test_a_file_of_no_part_runs_everything(self):
        self.assertCountEqual(changes.touched(self.tests, ["pom.xml"]), self.tests)

    def test_a_case_or_its_marker_runs_that_case(self):
        case = self.tests[-1]
        for file in (case.path, case.path.with_suffix(".open")):
            self.assertEqual(changes.touched(self.tests, [file]), [case])
