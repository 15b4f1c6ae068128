# Three questions, from the manual alone

An earlier trial needed six tries of `capture start`, half judged a setting and could not size hardware. `check`, `roles`, `headroom`, packs and a fuller `compare` were built for that.
This trial repeats it at 48062bfb. A model that wrote none of Reprise ran it from the README and `docs/`. Of the source it had seen only what [the last section](#finding-the-code) took.
Every figure is from one run, on three cores of a busy 32-core machine.

## The setup

The model wrote a help desk on Django 3.2 and psycopg2, with 30,000 tickets and 60,000 comments. It is not in the repository. Eight processes used `select_related`, `prefetch_related`, `get_or_create`, `F()`,
`select_for_update` with and without `skip_locked`, `iterator()`, aggregates, text search, JSON, cascading deletes, logins and the admin's list. They reconnected every 20 s.

Production, the control and one test server ran PostgreSQL 15, and another test server 18. Reprise's user had `CREATEDB` and `CREATEROLE`, and was no superuser anywhere.
`check` listed one obstacle and six weaknesses at once. Their fixes were run as the servers' owner, as was the setup of `pg_stat_statements`.

**The first `capture start` worked**, under load, and gave 13,977 requests in 51 s. The first replay, on 18, had no mismatch and 96 undecidable requests in three statements:
a sum of floats, and the `FETCH` and `CLOSE` of a cursor from before the start. `report --accept` made it `consistent` in 2 s.

## The answers

| Question | Answer |
|---|---|
| Is 15 to 18 safe? | Both are `consistent`. Of 44 statements none is slower, two may be, and one is 31% faster. Noise would hide a slowdown of 20% in 21 of them. |
| What does `random_page_cost = 40` change? | No answer. Five statements are 63 to 423% slower, and the three that the summary explains have gone from an index to a scan. A sixth is flagged at 7%, against noise of 6%. |
| How much headroom has a server with half the cores? | Two cores keep 3.88 times production's pace, and one keeps 3.14. Their best rates were 1,463 and 1,053 requests a second. Each search took under 4 minutes. |

The third ran in a cluster with no production, from a pack of 5.5 MB, with all of Reprise on one other core. A wrong passphrase and a cut file each gave exit 3 and left no capture.
The pages of a report, a comparison and a headroom search were read in screenshots from Chromium.

## Does it catch a change?

`consistent` means little unless a change would show. So a trigger was added that puts each new comment in capitals.

| Capture | Tainted requests | Verdict |
|---|---|---|
| The first, started under load | 11,664 of 13,977 | `inconclusive`, with no mismatch, though at least 449 rows differed. The control was not asked. |
| A second, started before the clients, and replayed on 15 | None of 8,340, but for 3,272 after a race | `regressions`, with the row, the column and the request that wrote it |

One `iterator()` was open at the first start. Outside a transaction, Django declares that cursor `WITH HOLD`. It was closed at request 18, but 235 of its session's requests were in doubt.
Django's foreign keys are deferrable, so not all of that session's writes could be mended, and their taint spread. Four requests repeat it: `DECLARE … WITH HOLD` before the start, and then `CLOSE`, an insert and a read of it.

[That doubt is now confined.](cursors-from-before-the-start.md) In a third capture, of 8,628 requests, all eight processes held an iterator at the start and wrote in its loop.
The cursors tainted nothing, the unchanged server was `consistent` with the same list, and the trigger gave `regressions`.

## Stumbles

These are as the trial met them. Several of the messages have since been reworded.

| Stumble | At fault |
|---|---|
| The closed cursor's doubt, above | The product. The guide now says how to read the caveats. |
| That verdict advised a capture with row changes, which it had. | The product |
| On one core the limit was `graph`, and "more cores would not" help. A second core gave 24% more pace and 39% more requests a second. | The product's wording. Busy cores lengthen the critical path too. The guide now says so. |
| The grant on `pg_read_binary_file` was first made in the database `postgres`, to no effect. | `check` and the guide did not name the database. Nor did the guide say how much that grant allows. |
| `up --test` was refused until it had the new server's password. The error said what to do. | The recipes left that out, and `--accept` too. |
| A label stands for `RUN` in commands, but not in `reports/RUN`. | The guide |
| An ordinary restore says that it dropped a database "which an earlier command had left", as if after a crash. | The product's wording |
| A long select list that ends in an aggregate is cut before its `FROM`, so the slowest statement could not be told from others in the summary. The page has it in full. | The product |
| The page capitalizes a reason that begins with a name, as in `Public.desk_comment`, and shows the backticks of its advice. | The product |

Not tried: a managed service, TLS, a capture without row changes, `pg_upgrade`, and servers on other machines.

## Finding the code

Before the trial, the model placed three changes from only the names of files and the architecture page. It chose the right part each time, and the right files once.

| Change | Its guess | The source | The page |
|---|---|---|---|
| A new protocol message | `pgwire`, `gateway/wire/Pipeline`, `SessionRecorder` | `pgwire` and `SessionRecorder` | Said that `wire/` "follows the protocol" |
| A read with `BETWEEN` depends only on that range | `Conditions`, `KeyFinder`, `keys`, `Footprint` | It does for a primary key. Other columns need `Selections` and `analysis/actual`. | Had no row |
| Floats that differ in the last digit are equal | `ResultDigest`, and a new format | The same | Pointed to `Judge`, which has only digests and 2 KiB of rows |

The page now has a row for each.
