# Bounding the undecidable requests of each case

**Problem.** 137 cases demanded only that an unchanged server gives no mismatch. Two of them counted the undecidable requests. In the others, a change that doubted everything would have passed that check.

| Option | Result |
|---|---|
| One share for all, such as a half | Rejected. Most cases send under ten requests, and in some all are rightly in doubt. |
| Record what each run gives | Rejected by itself. `row-changes/mended-claim-erases-a-wrong-row` gave 10 of its 12 random claims, since two matched by chance. |
| **Count from the case's SQL, then tighten** | Chosen. The first bound is the number of requests that use chance, race, or read what those wrote. If a run gave fewer, and no chance or race decides whether they match, the bound is that number. |

`no_false_alarm N` takes the bound, which is 0 if it is left out. A second helper with the same job is gone.

**Wrong guesses.** Two counts were too low. A command that is not replayed, such as `CREATE INDEX CONCURRENTLY`, is itself undecidable, and so is the implicit commit of a `GRANT` to a role that is missing.
Many were too high, since a later fix had made the value exact: `replay/insert-through-a-temporary-function` has none, where we allowed 160.

**What a bound cannot show.** A read in doubt whose result matches is not counted. So a needless doubt shows only in the cases that then plant a change and demand `regressions`.

## Expected failures

A case of an open bug could fail for any reason, such as a timeout. Each marker's second line is now a regular expression for the case's last line.
