# The notices of a function in a join's filter followed the plan

**Found by** a model's reading of the code. A new index made a join call its filter's function for one row in place of 500, and the fewer notices were a mismatch.

**Cause.** The rule for code that runs as often as the plan has it knew only writes. A function that takes a row's values was covered by chance, as one that may fail on a spare row.

**Fix.** That rule now covers notices, in joins, policies and indexes, with the same narrow doubt. Rows are still compared, and so are the notices of changed code.

**Cost.** None. **Test.** `notices-in-a-join.sql`.
