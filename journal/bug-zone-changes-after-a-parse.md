# A time constant is read under the zone of its Parse

**Found by** an independent model-run test of PostgreSQL's clients.

**How it shows.** A client prepares a statement that has a time constant, sets its time zone or `DateStyle`, and only then runs it. An unchanged server gives `regressions`.

**Cause.** The server reads the constant at the Parse, and a replay parses at the first run. The doubt for a changed zone needs an earlier run of such a statement.

**Fix.** The gateway keeps the reported time zone and `DateStyle` of each Parse. From a statement's first run under other values on, its records have a flag, and the stop doubts those that have a time with no zone or a date that does not begin with its year.

**Why a doubt.** Parsing under the old settings would not be exact either: the server reads the constant again whenever the statement is invalidated, which no capture sees.

**Limit.** The server reports a setting at the end of a round trip, so a Parse, a `SET` and a first run with no Sync among them are still missed.

**Cost.** One comparison of strings for each run of a named statement. Not timed.

**Tests.** `replay/zone-changes-after-a-parse` was an expected failure. `replay/date-style-changes-after-a-parse` failed on 79ff76b, and has a planted change.
