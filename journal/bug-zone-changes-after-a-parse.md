# A time constant is read under the zone of its Parse

**Found by** an independent model-run test of PostgreSQL's clients. **It is open.**

**How it shows.** A client prepares a statement that has a time constant, sets its time zone or `DateStyle`, and only then runs it. An unchanged server gives `regressions`.

**Cause.** The server reads the constant at the Parse, and a replay parses at the first run. The doubt for a changed zone needs an earlier run of such a statement.

**Not built.** The gateway could mark a first run whose reported settings differ from those at its Parse, for the stop to doubt it. No fix was tried.

**Test.** `replay/zone-changes-after-a-parse`, an expected failure.
