# A split query changed its pooler's connection

**Found by** an independent model-run test of the gateway. Behind PgBouncer in transaction mode, 169 of 1,000 inserts ran under another client's search path.

**Cause.** Each part of `BEGIN; SET ...; COMMIT; RESET ...` went as a Query, and the pooler handed the connection on at the `COMMIT`'s ReadyForQuery.
In statement mode, the one behind the `BEGIN` would end the session.

**Fix.** Behind a pooler, a transaction's end that is not the last part goes as extended messages with no Sync. Until a user is known to be allowed blocks, all parts go as one pipeline.
A query that would act otherwise in a pipeline goes whole, with a gap.

**Wrong guess.** A query that went whole after its split had begun hung, since only a ReadyForQuery of the gateway's own ended the buffering of replies.

**Cost.** Until a user has opened a block, a query such as `BEGIN; DECLARE ...; FETCH ...` makes a gap.

**Tests.** `proxy/split-query-leaks-settings-behind-a-pooler` and `proxy/split-queries-behind-each-pooler-mode`.
