# Probes that changed what a client got

Independent model-run tests of PostgreSQL's clients and of Reprise's guards found these. The cases are in `src/test/cases`.

## Sequences

`another-schemas-sequence`, `tenants-exhaust-the-lock-table`, `probe-deadlocks-a-truncate`. The probe ahead of a statement read the last value of every
sequence that a name in its text could lead to. That locks the sequence until the commit, and ahead of its table.

Now that probe reads only the session's count of block reads, which takes no lock. The probe behind the statement looks at the sequences whose count has moved,
which the statement has locked itself. The earlier value is needed only to prove that several draws were one run:

| Where it comes from | When |
|---|---|
| The server | An `INSERT` lists several rows and leaves a serial column out. Its Bind holds the table, and it is sure to draw. |
| The last value that this gateway saw drawn or heard of from the others, which tell it every 5 ms, or else the start's | Otherwise. It is a lower bound, so a proof from it is sound. |

Cost: a routine, `COPY` or `INSERT … SELECT` that draws several values loses that proof if the last draw before it failed, passed no gateway, or passed another one a moment ago. Its values then come from
row changes, `RETURNING` or the surviving rows, as for interleaved draws, and are otherwise in doubt. The first fix lacked the news from other gateways, and `ordering/draws-through-two-gateways` was `inconclusive`.

| Not taken | Why |
|---|---|
| Lock only the sequences of the table that the name resolves to | A trigger or a `COPY` still locks the sequence before its table. |
| `SELECT last_value` under a savepoint | It still waits for a `DROP`, needs a block, and needs more than `USAGE`. |
| Read on a connection of the gateway's own | Each such statement would wait for a round trip on one shared connection. |
| Take the bound from all gateways at the stop | Values are worked out for each gateway's stream, before the streams are merged. |

`probe-asks-an-undefined-currval`. `currval` fails if the reads were no draws. It is now asked only if the sequence has the same file as before and has not run out, and never
around code that has a word such as `ALTER` or `DISCARD`, even in a string, or that executes a command from elsewhere. A session with `track_counts = off` gives "unknown", and no longer "none".

## Names and rights

`probe-uses-the-clients-text-type`: every type and operator in a probe is now qualified. `revoked-set-config-fails-inserts`: the start checks that PUBLIC may run the probes' functions.
Draws go uncounted without theirs, and the start refuses without the others. A `REVOKE` of one through a gateway ends all probing, with a gap.

## Hints that went out of date

| Case | Fix | Cost |
|---|---|---|
| `replaced-procedure-cannot-commit` | On PostgreSQL 18, the gateway asks ahead of a `CALL` outside a block whether a procedure that could commit has changed. Watching clients' statements would miss a direct change. | A round trip for such a `CALL` |
| `rule-made-in-a-capture-loses-rows` | A client's rule that returns rows ends all probing on every gateway, with a gap. A session's `PREPARE`s are checked as its queries are. For one made past the gateways, see [rule-made-past-the-gateways](rule-made-past-the-gateways.md). | The gap, even if no simple query meets the rule |
| `spliced-deallocate-fails-a-statement` | Any dynamic SQL with spliced text, and any routine in another language, may deallocate. | Probes are parsed afresh behind more routines |

## A probe in the next transaction

`rolled-back-work-is-committed`. The probe behind a `DO` that had committed took the next transaction's snapshot, so a pipelined `BEGIN ISOLATION LEVEL` failed. That probe now waits for the
client's next message, and goes only ahead of a Sync or of a statement that takes a snapshot itself. Otherwise the capture gets the gap of a call that may have committed.

`call-behind-an-unused-bind`. The restart that ends a pipeline of probes needed the call's statement, and dropped other portals. It now parses a statement again if need be, and makes every portal again, with no probe.

## Timeouts

`statement-outlasts-its-timeout`. The server starts `statement_timeout` afresh behind each probe. Probes now report that setting, and the gateway cancels a statement once its parts add up to it.
Lowering the setting for the rest of the statement was not taken, since the statement could read it. Cost: a Flush behind a probe, in sessions that have a timeout.

## Questions between transactions

`survey-swallows-a-cancel`, `cancel-at-a-first-statement-makes-a-gap`. A cancel could hit the gateway's question about a session's state, and was dropped with its error. The client's
requests now wait for the answer, the cancel falls on the first of them, and the question is asked again. It runs under READ COMMITTED, so it waits for no safe snapshot.

## What the first fixes broke

An independent model-run test of these fixes found five faults.

| Case | Cause | Fix |
|---|---|---|
| `fetches-add-up-to-a-timeout` | A portal's time was summed over Syncs and fetches. | Each starts the sum afresh. |
| `timeout-cancels-the-next-statement` | In a batch, the server kept a tag back, so its statement's timer ran on. | A Flush follows the Execute too. Behind a slow client, the gateway sends no cancel. |
| `comment-hides-a-routines-draws`, `comment-is-taken-for-a-revoke` | Words were looked for in a routine's comments. | Only its tokens count. |
| `harmless-query-is-not-split` | A cast made a setting's name look computed, and a column called `names` looked like `SET NAMES`. | Both are told apart. |
