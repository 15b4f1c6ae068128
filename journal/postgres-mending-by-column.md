# Mending column by column

## The problem

Mending excused every column that a statement wrote if any part of the statement used chance. Only a list of changed definitions kept such a run from `consistent`, and an
upgrade changes none. `UPDATE risk SET odds = 0.5 ^ days::numeric, at = clock_timestamp()` stores 0 on version 15 and 8.7e-19 on 18. With the statement accepted, that upgrade
was `consistent`, and the report showed neither value. Without the clock it was a regression.

Five inputs also gave a false alarm on an unchanged server, and Reprise's own work counted as the statement's: it ended a run whose client had a one-second timeout.

## Finding the columns that depend on chance

| Option | Why not, or why |
|---|---|
| Run the statement twice, and excuse what differs | `statement_timestamp()::date` and `floor(random() * 2)` can agree twice and still differ from production. It also doubles the work and draws from sequences. Not built. |
| Compare with a control server | Most users have none, and the same coincidence applies. Not built. |
| A trait on each term in the one pass of `Analysis` | It gets name resolution for nothing, but variables, `NEW` and a function that reads its own writes need a fixed point. Every statement would pay for that, and few are mended. Not built. |
| **A second walk that asks `Analysis` about each part** | Chosen. It knows only the forms that applications send. Each value or condition goes to a fresh `Analysis`, with `NEW`, `OLD` and the variables as sources of an outer level, so no name is resolved twice. |

The two errors are not alike. A column that is wrongly excused is still shown, and still falls under the rule on reach. One that is wrongly compared is a false regression. So a part
that has chance in it, and that the walk cannot take apart, opens all that it writes.

A routine's steps are followed in their written order. In any order, the common `IF NEW IS DISTINCT FROM OLD THEN NEW.at := clock_timestamp()` would depend on its own result. Triggers go in the order of their
names for the same reason. Code with a loop, an alias or a handler is opened whole if any step has chance in it.

`mend-chance-flows.sql` has the ways that were tried to get a false mismatch. It found two, both with `WITH`: a subquery in `SET` that reads a random `WITH` query, and the same in a listed `INSERT`. The
names of `WITH` queries are no sources, so no use of one is noted. All that follows one with chance now counts as running by chance.

At first, any chance in a `FROM` clause picked the rows, and any open column might pick a partition. pg-boss adds each job from a subquery with `gen_random_uuid()`, to a partitioned table, so all of its
values were excused. A subquery's named columns are now followed one by one, and the replay looks up the partition key, which the captured catalog lacks.

That alone did not make a changed `retry_limit` a regression in pg-boss. Any statement that depended on an earlier race had all its columns excused, and a few raced writes
reach the whole job table. Such a statement is now compared, and a difference is judged like any other after a race.

## Rows without a usable key

With fewer columns excused, `INSERT INTO job VALUES (gen_random_uuid(), price(kg))` has a value to compare and no key to find its row by. The old rule would have stopped mending it.

| Option | |
|---|---|
| Add `RETURNING` | It changes the client's statement, and misses what triggers write. |
| Log the rows with triggers of Reprise's own | They would run inside the statement's time, and for every other write to the table. |
| Scan the table for the savepoint's `xmin` | Chosen, from the end and in windows that grow eightfold, until as many rows are found as production wrote. A row that went into free space early in a large table costs a whole scan. A bound would have replaced it uncompared. |

A row counted as the statement's if its transaction had written it. So a random update after an insert in the same transaction seemed to have written production's row. The savepoint's own
transaction ID now marks the start, and `pg_xact_status` tells a later commit of another session from a subtransaction of this one.

The stream leaves out a large value that an update did not change. Its hash is now taken before the statement, and compared afterwards.

## Time

The work before and after the statement has batches of its own, which the watchdog does not hold against the client. Sending all at once and timing the gaps between replies would have saved a round trip, but replies
arrive in clumps.

The first comparison built the list of patches once for each row, before it sorted them. The replay of one update of 15,000 rows had not ended after two minutes. Called directly, on a machine with a load average over 100, the corrected functions took
3.8 s before that statement and 5.3 s after it. Nearly all of that is one dynamic query for each row.
