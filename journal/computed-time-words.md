# Time words that no statement shows

**Problem.** A cast of the text `now` reads the clock. `StoredTimes` followed only copies and concatenations, and took any other text to be empty. So `left('nowhere', 3)` gave a false regression.

**Rule.** Text that is not followed may be anything. That covers the built-in functions that cut or rewrite letters, and a variable in a concatenation. A `COPY` may bring any part of a word. A write past the gateways is followed exactly, by its row changes.

Doubting every cast of stored text would be simpler, but would reach ordinary SQL such as `(doc ->> 'at')::timestamptz`.

**Cost.** `left(stamp, 10)::date` is undecidable if its result differs.

**Tests.** `judging/time-word-from-a-function-is-cast` and `direct-time-word-is-cast`. Variables and a `COPY`'s parts have none.

## The list was the wrong way round

It named the functions that make words, and missed `xpath`, text search, every extension and a cast to `varchar(3)`. Now it names those that do not, so an omission costs a doubt and no verdict.
Routines in SQL and PL/pgSQL are followed as before, and so is a template of `to_char`. Any other computed part of a concatenation may be anything.

Asking the catalog for each function's result type would spare the numeric ones a place in the list. But a capture does not hold the built-ins, and JSON's would still need one.

**Cost.** After a write that calls an extension's function, a cast of the text that it wrote to a time is undecidable if its result differs.

**Test.** `judging/time-word-from-any-function-is-cast`, which gave `regressions`.
