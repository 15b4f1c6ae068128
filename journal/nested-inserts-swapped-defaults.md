# Nested inserts swapped their random defaults

**Found by** a tester. Without row changes, a statement and a BEFORE trigger both inserted into a table with a UUID default, and the replay gave each the other's.

**Cause.** Such values come from the rows at the end, in the order of their `cmin`. A statement's own row has the lowest, even if code that it ran made a row first.

**Fix.** `NestedInserts` finds the tables that a statement and the code within it both insert into, at any depth. Their values are not taken by that order. AFTER triggers, and a routine's statements in turn, keep theirs.

**Cost.** Such a statement is undecidable without row changes.

**Tests.** The scripts `nested-inserts-make-random-keys` and `later-inserts-make-random-keys`.
