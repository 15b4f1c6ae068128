# First causes

## Problem

One lost write is read again and again. With `--inject lost-write`, 100,000 requests of `hot-table` on 10 small tables
gave 9,574 mismatches. A list of those sends nobody to the bug.

## Rules tried

Mismatches come in request order, and each is looked up in maps of what was wrong before. The pass is deterministic and
its maps are bounded.

| Rule: an earlier mismatch explains this one if it was | First causes in that run |
|---|---|
| in this transaction, in that of the commit that this one read from, or on the same single row | 1,876 |
| that, or on the same range, on a row inside this range, or a reader by key of the same commit | 257 |

Transactions alone are not enough, because a lost write is silent: its transaction has no mismatch, and nor has the
`SET quantity = quantity + 3` that carries the wrong value on. Every later reader then has a clean source. Single rows
are not enough either, since each range over a wrong row starts again.

A wrong guess: commit f6e0c35 blames the 1,876 on every statement also reading its table's definition. The engine
replaces that read with the first read of rows, so only statements that read no rows have it. The drop came from the
rules for ranges and for readers of one commit, which that commit also added.

Whole-table reads never explain each other. On PostgreSQL many statements have table objects, and one wrong function
would hide every other on that table.

Not tried: following wrong values through transactions that had no mismatch. It needs a pass over the whole capture, not
only over the mismatches.

## Keeping the page small

The tally keeps counts for 10,000 shapes and examples for the first 30. A shortened result keeps the rows that the other
side lacks: the first version kept the first three rows, which for a range of ten often showed two identical results.

The templates are compiled by the build, so a report needs no compiler at run time.
