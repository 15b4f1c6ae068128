# What handing out production's values can hide

A replay replaces the values of sequences and random defaults. Three changes ended as `consistent` for that reason: sequences left at 1, an
identity made `ALWAYS`, and a default's function that called `v2.prefix()` for `v1.prefix()`. Nothing here was timed.

## Finding changed code

Production's catalog was compared with the test database's, after dropping what two versions print differently. That dropped qualifiers too,
and never saw a routine's settings, an operator or a disabled trigger. Now the restore keeps each definition as the test server prints it, and
the comparison is of equal texts. The form with stand-ins is kept beside it, so a second run sees no change.

## Each alteration

| The replay | Could hide | Check |
|---|---|---|
| replaces a made-up default's value | a change to it, to code behind it, or to a setting that it reads | `ReplacedValues` |
| replaces a sequence's values | a wrong position, a cache, extra draws, another `setval` | `Positions` |
| turns an identity into a default | `ALWAYS` refusing a value | A changed kind is named, as is changed code that gives a value. A new identity is left alone. |
| points `now()` at a stand-in | nothing: a changed use of the clock gives other results | |
| makes a check that reads the clock `NOT VALID` | nothing: new rows are checked as before | |
| makes a trigger with a `WHEN` again | its being disabled on one partition | Each partition's state is kept. |
| adds a guard trigger | nothing: it does not fire for the replay | |
| cuts code off | whatever that code does | Its requests are undecidable. |

## Sequences at the end

Comparing last positions does not work. Production's are read after the window, with the load still running, and a replay draws in another order,
so its last value is merely one of the captured ones. Every refactored function that inserts a row would have been `inconclusive`.

The probes know how far each statement drew, so that bound now travels with the first value, and a draw beyond it is noted. Dynamic SQL and
deferred triggers draw where the capture expects nothing, so this counts only if code has changed. Last positions are compared only if changed
code calls `setval`. Drawing fewer values than production, where no result shows them, is not noticed.
