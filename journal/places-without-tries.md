# Finding a place beforehand

**The problem.** A statement with no effect was tried after each of up to 16 rivals, and every try held commits up. And an hour of `orders` was `inconclusive`, for ten calls of a procedure and six fetches from a queue.

## Figures

These are the runs of [the entry on costs](cost-of-a-replayed-request.md#what-changed), with 6 s for the first two loads. Each load meets one of the changes, and all lost their polling.

| Load | Path before | After | Windows before | After | Undecidable before | After |
|---|---|---|---|---|---|---|
| `optimistic` | 43% | 8% | 2.06 (2.01 to 2.07) | 0.87 (0.83 to 0.96) | 0 | 0 |
| `reports` | 5% | 13 to 17% | 3.32 (3.17 to 3.80) | 2.54 (2.35 to 3.01) | 2, 2, 2 | 0, 0, 0 |
| A job queue with a leader's try-lock | 14% | 14% | 1.37 (1.35 to 1.54) | 1.47 (1.46 to 1.57) | 1, 1, 0 | 0, 0, 1 |

A request of `optimistic` costs the server 185 µs (153 to 193), where it cost 363 (342 to 369).

## A lost update

While its row fails its conditions, an update takes no lock. So it is only a read, and any place with such a row gives production's result. The winner's row change shows one: a column that `WHERE` compares with `=` has another value.
Most tries had followed other losers' rollbacks, which change nothing.

Running it only where it ended needs no row changes, but a status that is set and then cleared would be undecidable. Conditions such as `stock > 0` still get tries, though only after commits to their row.

## A call that wrote nothing

`payments` gave 22 undecidable calls in 65,000 requests, each "3 rows, for production's 0". We had expected too many places, or commits with no order. But a transaction with no row changes had counted as one whose
changes are unknown, so the call needed every row of three tables, and had no place ahead of the insert that it had missed. It now locks nothing. One run of 17,000 requests then had none.

## A take that saw the later of two new jobs

Four workers beside 24 producers gave 4 undecidable takes in 28,000 requests. The one that we looked at had missed jobs between those that it took.

| Option | Why not |
|---|---|
| Pin the take's snapshot | It costs production a round trip, and a take that writes has no snapshot at its Bind. |
| Have another connection lock the jobs that it did not see | Its rivals would skip those too. |
| Put the commits whose rows it took first | Chosen. The others wait for the next snapshot, as those with deferred checks do. |

One run of 25,000 requests then had none. No run of an hour has been made since. The staged test in `TriesIT` passes without this rule too, probably because its take waits in its Parse, ahead of its probe. So the rule has no mutant yet.

## A refused lock

A refused `pg_try_advisory_xact_lock` counted as holding and freeing the lock, which moved the true holder behind it. Now it holds nothing, and runs just before a holder ends.
One that began after its holder had sent `COMMIT` still has no place. That is the likely cause of the queue's last undecidable request, which was not looked at. Locks that last for a session are placed as before.

## A slow volatile function

A portal cannot keep its snapshot, since the function takes its own. So another connection exports one in each place, and the session imports them in turn under REPEATABLE READ. Commits wait only for the exports.

**The miss.** `reports` still takes 2.5 windows, and its server three to four times the direct time, since the function runs once for each commit between its pin and its own snapshot.
A gateway pins every call of a routine, which puts a round trip between the two. Sending a volatile call straight behind its probe would leave few such commits, and cost production less. That was not built.
A changed function of this kind is still only `inconclusive`, since its places are too many to try.
