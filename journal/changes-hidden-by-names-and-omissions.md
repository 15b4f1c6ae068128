# Changes that hid behind a shared name, or behind what a capture lacks

Found by reading the manual's admissions and the list of definitions against the code.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| One of two schemas lost a key behind a mended write, and the run was `consistent`. | Constraints, indexes and `NOT NULL`s were known by their table's bare name, so the other schema's stood in. | They are known by their schema too. | `judging/one-tenant-loses-a-key` |
| A changed function stored a wrong value in a table that the stop could not read. | The verdict only noted that the table was not compared. | After a change or an upgrade, that is at best `inconclusive`. | `judging/wrong-row-in-an-unread-table` |
| `CREATE INDEX IF NOT EXISTS` in a capture of format 4 built an index that production had. | That format has no notices. | Such a statement is named if it may reach a change. | `judging/earlier-capture-lacks-a-notice` |

A wrong guess: that resolving overloads by name alone could hide a change. It only widens doubts, and a doubted statement that uses changed code is never accepted. `judging/overload-beside-chance` pins that.

Cost: more runs after a change are `inconclusive`. A database that an earlier release restored has its keys outside `public` counted as changed, until it is restored again.
