"""Made-up logs for the judge of tries. `tools/lint/python` runs them."""
import unittest

from judges import tries

RIGHT = "op 7 gave 1;"
WRONG = "op 7 gave 2;"


def sent(*texts):
    return [f"execute <unnamed>: {it}" for it in texts]


def undone(*runs, name="reprise_try"):
    return [*sent(f"SAVEPOINT {name}"), *runs, *sent(f"ROLLBACK TO {name}", f"RELEASE {name}")]


def stayed(run):
    """It too ends with a rollback, but of an empty savepoint."""
    return [*sent("SAVEPOINT reprise_try"), run, *sent("RELEASE reprise_try"), *undone()]


def log(*parts, by="10 first"):
    return [f"{by} LOG:  {line}" for part in parts for line in part]


def passes(lines, changed=False):
    searches = [it for runs in tries.runs_by_database(lines) for it in tries.by_read(runs).values()]
    return searches and all(tries.is_one_search(it, 1, changed) and tries.answer(it, 1, changed) == 1 for it in searches)


GOOD = {
    "one run": log([RIGHT]),
    "tries, and a run that stays": log(undone(WRONG), undone(WRONG), stayed(RIGHT)),
    "a last try that is undone": log(undone(WRONG), undone(RIGHT)),
    "a last try after a match": log(undone(RIGHT), stayed(RIGHT)),
    "the other savepoint": log(undone(WRONG, name="reprise_take"), [RIGHT]),
    "nested savepoints": log(undone(*stayed(WRONG), name="reprise_take"), [RIGHT]),
    "once in each database": log([RIGHT]) + log([RIGHT], by="11 second")}
BAD = {
    "two runs": log([RIGHT, RIGHT]),
    "a try, and two runs that stay": log(undone(WRONG), stayed(WRONG), stayed(RIGHT)),
    "a try after a run that stays": log(stayed(WRONG), undone(RIGHT)),
    "a try here, and a repeat there": log(undone(WRONG), [RIGHT]) + log([RIGHT, RIGHT], by="11 second"),
    "a search that is run twice": log(undone(WRONG), undone(RIGHT), undone(WRONG), undone(RIGHT)),
    "a search that another process repeats": log(undone(WRONG)) + log([RIGHT], by="11 first"),
    "a wrong last run": log(undone(RIGHT), stayed(WRONG)),
    "another's rollback": log(sent("SAVEPOINT reprise_try"), [WRONG]) + log(undone(), by="11 first") + log([RIGHT]),
    "a rollback after the commit": log(sent("SAVEPOINT reprise_take"), [WRONG],
                                       sent("COMMIT", "ROLLBACK TO reprise_take"), [RIGHT])}


class TriesTest(unittest.TestCase):
    def test_only_tries_are_forgiven(self):
        for name, lines in (GOOD | BAD).items():
            with self.subTest(name):
                self.assertEqual(bool(passes(lines)), name in GOOD)

    def test_a_changed_read_needs_the_right_value_at_some_place(self):
        self.assertTrue(passes(log(undone(RIGHT), undone(WRONG), stayed(WRONG)), changed=True))
        self.assertFalse(passes(log(undone(WRONG), stayed(WRONG)), changed=True))
        self.assertFalse(passes(log(stayed(RIGHT), stayed(WRONG)), changed=True))
