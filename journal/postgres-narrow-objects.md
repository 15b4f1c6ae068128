# Narrower objects on PostgreSQL

## The problem

On BenchBase's TPC-C with 10 warehouses and 100 terminals, 69c59b6 had a critical path of 10 to 14% of the requests, and replayed at 0.2 to 0.5 times production's
rate. Coarse objects also made races that never were: one capture had 239 writes that "raced", and 91% of its requests depended on them.

## The limit

Counted from the statements, a transaction has 24 requests on average. Each terminal's own requests are 1% of all. Payments hold their warehouse's row for eight requests,
and those of one warehouse add up to 1.4%. A chain can hop between the two, so I expected 2 to 3%.

Today's path is 2.6%. In one capture of 600,000 requests, 206 of its roughly 330 hops between sessions were payments that queue for a warehouse. Of the rest, 56 were the stock level's
scan of a warehouse against new orders there. Both are true dependencies, or need values that no statement shows.

## What each narrowing gains

Each row is one capture of 5 s under READ COMMITTED, with all narrowings but one. The captures had 130,000 to 290,000 requests, on 32 cores with a load of about 50.
With all of them, three captures gave 2.46, 2.61 and 2.64%.

| Left out | What that is | Critical path without it |
|---|---|---|
| A check's real lock | `FOR KEY SHARE` keeps out only `FOR UPDATE`, a delete and a change of key, and only on its row. Before, any update of a linked table followed every check on that table. | 15.4% |
| Foreign keys of several columns | An insert names its parent row. The catalog had listed the columns in table order, and not in pairs. | 12.5% |
| Checks only on a second write | The server checks an unchanged foreign key again only if the same transaction wrote the row. Before, every update locked all of each parent table. | 6.6% |
| Unique indexes | One that includes the primary key needs no lock of its own. For another, an insert locks its values. TPC-C has only the first kind. | 6.2% |
| Key prefixes | Each column has its own share of the 64 bits, so a prefix is a range. Before, only the first column was. | 5.7%, and the false races |
| Writes of a range | An update by a prefix amends that range, and not the table. | 4.7% |
| Joins | A join's tables keep their own conditions, and take those of columns that they are equated with. TPC-C needs only the first. | 4.2% |
| Steady columns | A read or a check passes updates of columns that it does not use. | 3.2% |

No one of them is enough, since a single coarse object orders all warehouses against each other.

## Choices

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| How does a commit write a range? | The planner has amended cells, beside its scanned ones. Its survey leaves out the sizes that nothing amends. | A shadow row for each prefix. Every read would carry one more touch for each column of its key. |
| Which columns are objects? | Two lines a table. The 1,000 most common statements decide which columns are busy. An update of any other writes both lines, so a poor choice costs only edges. | An object for each column, or each distinct set of them. A wide row would take dozens of touches. |
| What of a value that does not fit its share? | Its low bits, shifted by a hash of the rest. A range that crosses such a block counts as its whole prefix. | The low bits alone. IDs that hold a time in their high bits would all collide. |
| A read by another unique key? | It still reads the table. | Its value as an object. An update by primary key does not say which value its row has. |

An update moves its row on disk. So a scan passes updates of other columns only if its order is fixed or provably open, and nothing in doubt passes them.

## Narrow only what is proved

The first version narrowed unless it knew a reason not to. Seven inputs then gave a mismatch on an unchanged server, each because one session ran ahead of another that it
depended on. The random workload had missed them all, since it uses only forms that its author had thought of. Now each step has a list of safe forms, and anything else takes the table.

| It assumed | Which failed on | It now needs |
|---|---|---|
| A literal that ends in a quote is a plain string | `N'a'`, which got the number of the empty string | a literal that starts with a quote |
| A name in scope means that table | an alias hidden by its join's own | Joins hide aliases. An `ON` that seems to name a table outside its join gives no keys, nor does a schema that `FROM` did not write. |
| Only `#variable_conflict` makes a variable win | the same choice as a setting of the database | a name that no variable, parameter or label has |
| A trigger sets only `NEW` | one that changes `OLD` and returns it | Either row counts. A compiled trigger must be on a list. |
| A table with no listed key takes any row | the primary key of a table that inherits | Each primary key is either the rows' place or a unique index. |
| Only a change of the primary key moves a row | a keyless partitioned table | a primary key on each partitioned level. A move also fires insert and delete triggers. |
| The two catalogs show every key | a unique index that was made and dropped in between | definitions from a safe list, in `KeyChanges` |

For variables, reading the setting was the obvious fix, and it is not sound: a file, a role, a routine or a session can each set it, and `pg_settings` lacks it until the language is loaded.
Giving up on all bare names in PL/pgSQL would have cost the common trigger, `WHERE id = NEW.account`. So the catalog now holds parameters' names. Under the default setting such
a clash is an error, so working code loses nothing.

A key that unreadable dynamic SQL makes and drops is still unseen, and needs no rule of its own. Such SQL taints every table, so an insert that runs ahead is undecidable and no mismatch
(`narrow-key-by-dynamic-sql.sql`). Widening every table wherever code may add a key was not built, since a routine that is never called would cost the whole capture its parallelism.

Recording each table's partition key would keep updates of keyless partitioned tables narrower. They already took the whole table, so it was not built.
The critical path of TPC-C was not measured again. Its forms are in `FootprintIT`, whose expectations did not change.

## Checking

A real replay keeps close to production's order, so it finds a missing edge only by luck. `HostileReplay` runs one request at a time, and lets some sessions run as far ahead of the others as
the stamps allow. `RandomWorkloadIT` gives it random statements on keys of several columns, with foreign keys, unique values and outer joins. Its first round takes turns in one thread, so nothing
races and nothing may be undecidable.

I planted three faults against that round. A `FOR UPDATE` that ignored checks passed the ordinary replay, and met a lock at request 465 of the hostile one. Writes that left the steady line alone failed
already in the ordinary replay. A second write that skipped its check was not found. `FootprintIT` has a case for that, among 21 pairs of statements.

## Replay

[The figures](earlier-postgres-figures.md#tpc-c) show a flat-out replay about level with production, and two to six times as fast as before. The machine was oversubscribed throughout, and two replays of one
capture took 20.3 and 9.7 s. So whether it reliably reaches production's rate is not shown. The path allows 38 requests at once, which is more than the cores.
