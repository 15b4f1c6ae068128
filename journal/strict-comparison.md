# What a doubt may excuse

## The problem

A doubt was one bit. A request that read the catalog could fail on 18 with 42703 and pass under `--allow-undecidable 0.1`.
Order was compared only where the gateway's tokens had found an `ORDER BY`, so seven ways of selecting from a sorted view
matched in any order. A paged list with every price a hundred times too high was undecidable, because its `ORDER BY` might have ties.

## Differences, not verdicts

`Judge` first names what differs, as a set of `Difference`s, and then asks whether the step's doubts can cause all of them. The agent
no longer excuses anything.

| Option | Why not, or why |
|---|---|
| Store the doubts, and map them to differences in the replay | The stop also knows what no doubt says, such as a key that a failed insert drew. |
| Store the differences (chosen) | One or two bytes, on doubted steps only. |
| Sort errors by SQLSTATE alone | 42P01 comes from a dropped table, and also from `relname::regclass` on a row that only the test server has. 42601 comes from `to_tsquery` on a value. |
| Sort them by SQLSTATE and the message's fields (chosen) | A position in the client's text proves that no row had been read. The name of the server's function tells `RAISE` and policies from the rest, in any locale. |

No table of errors is safe against a routine with a broken branch that only a random value reaches. So on a database that nobody
can have changed, a doubt excuses any error from running the statement.

We wanted a clock never to excuse a data error. But `IF clock_timestamp() > expires THEN RAISE` fails in every replay, and milliseconds
since a row was made overflow an `int` after 24 days. So it does, except for class 22 in changed code.

A doubt still covers a whole row: a clock in one column hides a wrong price in the next. Hashes for each column would end that, and
cost the gateway a hash for each value.

## Order

The gateway cannot know whether a function sorts, so it hashes the order of every result with no `ORDER BY`: 8 bytes in the raw
stream, which the stop drops if the order is provably open. A row used to be hashed twice where its order was listed, and now is hashed once.

For a `LIMIT`, the first idea was to ask the test server whether rows tie at the cut. That trusts the server under test, and says nothing
about a `LIMIT` with no order. Looking for production's rows among the candidates needs no such trust, and can only turn undecidable into mismatch.

Production's ties cannot be recorded without a second query there. So the test server's count only where the keys are surely production's.

## Messages

A failed insert draws a key that no probe sees, and triggers put it in their messages. Excusing the whole message would have blinded the
commonest `RAISE` there is. So half of the digest skips the words with digits, and such a key excuses only the other half.

## Notifications

| Option | Why not, or why |
|---|---|
| Make each sender listen to itself, which gives a result for each request | Every notification would wake every session of production. |
| A listener of the gateway's own on production | It needs the channels' names, and one that stalls fills the server's queue and fails production's commits. |
| Compare what each captured listener gets | When it gets them, and which at its edges, is a matter of timing. |
| Require the set that production's sessions got, and name changed code that notifies (chosen) | It costs production nothing. A missing one belongs to no request, whose doubts could be asked, so it gives `inconclusive`. |

These options were weighed by argument. Only the chosen ones were built.

## A wrong guess

At first any function in a sort key made the test server's ties count for nothing after an upgrade. The Rails script's `ORDER BY lower(name)`
then left 155 of its 2,616 requests undecidable. So plain built-in functions are trusted by name.
