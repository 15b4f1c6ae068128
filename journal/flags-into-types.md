# Flags into types

`Effects` had 45 booleans among its fields, `Directions` 31 optional fields, and four classes of a gateway's session 22 booleans. A name such
as `unordered` or `given` did not say what it was about.

## Effects and Directions

| Option | Outcome |
|---|---|
| One `EnumSet` of facts | Not built. It is the same flat list. |
| Immutable records | Not built. The analysis learns each fact somewhere else in its walk, so each record would need a builder with the same fields. |
| A small class for each subject | Chosen: nine for `Effects`, and four for `Directions`. They are still mutable. |

The compiler found every use of a moved field, and no condition changed. `Directions` still lists its stored fields in one place, in their
old order. The saved raw streams of `OrderingTest` gave the same bytes before and after.

## The gateway's session

The guess was that the booleans are one state machine. Most are independent: an execution can fail before its Bind or after it, with a Describe
or without, alone or in a batch. One enum would have a value for each combination. These parts are states:

| State | In place of |
|---|---|
| The session's `Phase` | The chain of tests on whether a message may go. It is derived on each call, since a stored copy could disagree with the handshake, the cancel or the backlog. |
| `ClientState` | Two booleans, of which "gone" implied "done". |
| `InGap` | A recording that could be null, and a loss that had a dummy value while it was. |
| The `Block` of a split query | Two booleans, of which "adopted" was read only while the block was the gateway's own. |

A second reading tried the likeliest pairs that are left:

| Pair | Why it is no sequence of states |
|---|---|
| An execution's `bound` and `spoilt` | It can fail before its Bind is answered or after. |
| `executed` and `stepsLeft` | A simple query is under way with no Execute, and a suspended portal has run and is not under way. |
| `parsed`, `described` and `executed` | They say what has been sent. A client may leave out the first two. |
| A split query's `goesOn` and `keptBusy` | The second is the first as of the last message sent, so they differ both ways. |
| A session's `surveyDue` and `surveyed` | A later survey can be due after an earlier one. |

## Repeated lines

Of 22 pairs of places with six identical lines, four were logic, and are merged: a restore with no condition, and a replay's auxiliary step.
The rest are lists of fields or arguments, delegating methods, and the openings of unrelated chains of futures.
