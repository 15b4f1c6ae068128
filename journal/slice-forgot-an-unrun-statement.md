# A slice forgot a statement that was prepared and not run

**Found by** reading which reasons against `consistent` a slice can lose.

**How it showed.** A session prepared a statement that the new version refuses, and never ran it. A whole replay was `inconclusive`, and a stretch was `consistent`.

**Cause.** The remark waited for the session's end, since a later run of the statement is judged instead. A slice mostly ends first.

**Fix.** In a slice the remark is saved at once, and withdrawn if the statement runs.

A remark that stays lost on paper: some drivers prepare each statement in a round trip of its own, so `--accept` could not have excused a query of the catalog.

**Cost.** If a cut falls between such a statement's preparation and its first run, the run is `inconclusive` even if the statement is accepted.

**Test.** `slices/slice-forgets-an-unrun-statement`.
