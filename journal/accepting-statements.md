# Accepting undecidable statements

## Problem

Every real application has a few undecidable requests, mostly its driver's queries, so every user passed `--allow-undecidable 0.1`. That
accepted any 180,000 requests of a two-hour capture. The reports gave only a count for each statement, and only for the first 10 or 30.

## What names a statement

| Option | Why not |
|---|---|
| The request's ID, or the group's place in the list | It differs in each capture. |
| The SQL itself, in the file | It can be megabytes long and span lines, and it holds values. |
| A hash of the shape, which runs already had | A shape keeps comments, such as a tracer's ID, and has one placeholder for each item of a list. One line of an application then has thousands of shapes, which also fill the 1,000 groups. |
| **A hash of the tokens without values, comments or list lengths** | Chosen. |

None was measured: the first three fail on inspection. Replacing every string by a placeholder would give all `DO` blocks one name, so code in
strings is read as code. `FETCH` is always doubtful, and Django and SQLAlchemy number their cursors, so counters in cursor names go too. The
numbers in `EXECUTE s_1` and in table names stay, since they tell different statements apart. Where the rule errs by giving two names, a run is
inconclusive. Where it errs by giving one, something is hidden.

The name has 48 bits. Among 1,000 accepted and 1,000 other statements, the chance of any clash is 4 in a billion. It starts with `stmt-`, so that
no spreadsheet takes it for a number.

## What a reviewer sees

The first request of a statement is not enough: `SELECT random()` that fails once in a million would show two random numbers. So requests are grouped
by name and by the way in which they differ. The way is not part of the name, because a list that held in one run would then fail in the next by chance.
A new way of an accepted statement is shown, and does not change the verdict.

`junit.xml` and piped output hold no values. "1 row" against "1 row" tells nothing, so each example also says which row and column differ.

## Where the list is kept

With the run, as a blob of its own. In the run's immutable options it could not be given at `--resume`, which is when someone who used `--until` has first
seen the list. The file that a run writes is never overwritten: `report RUN` would bring back the lines that a reviewer had deleted in place.

## Judging a run again

Accepting a list took a second replay, which can be hours. `report --accept` now needs none. A result notes whether undecidable requests were all that was against it, and only then can a list make it `consistent`.
Reading that from the reason's words was rejected: a missed cause would pass a run. Storing the new verdict was rejected too, since a clean run also lifts doubts from later ones.
