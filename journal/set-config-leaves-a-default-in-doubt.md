# A set_config leaves a default in doubt

**Found by** an independent model-run test of verdicts on PostgreSQL.

**How it shows.** `set_config` is granted to the application and not to `PUBLIC`. A session from before the start runs `DISCARD ALL`, sets its tenant with `set_config` and reads. A changed policy shows it the rows of another tenant, and the run is only `inconclusive`.

**Cause.** `UnknownDefaults.follow` ends the doubt only at a `SET` command.

**Fix.** A `set_config` counts as a `SET` or `SET LOCAL` if it is a whole item of a bare select list, and its name and value are strings or parameters.

Any other call, such as one in a routine, may not have run or may have been given a null. So it leaves the doubt.

The first try gave a false mismatch after `set_config('app.region', NULL, false)`. That reset had gone unseen, since the name was among the statement's arguments. These are now searched too.
After such a call a read stayed undecidable even behind the next `set_config`, so the test has that call last.

**Tests.** `replay/set-config-leaves-a-default-in-doubt` and `set-config-ends-a-doubt-only-if-it-ran`.
