# A write behind a pooler lost a rule's rows

**Found by** an independent model-run test of the gateway. The client got no rows from a rule that a bypassing session had made during the capture.

**Cause.** Where a pooler may forbid blocks, a simple write goes as extended messages, for which the server drops those rows.

**Fix.** `RuleCheck` takes the write's locks and then looks for such rules. If there is a new one, or it cannot look, the query goes as it came, with a gap.

**Cost.** One more round trip for each such write.

**Left.** It misses a rule that is made between the statements of one query, or while a write whose session defaults to REPEATABLE READ waits for its lock.

**Tests.** `proxy/pooled-write-loses-a-rules-rows` and `proxy/split-queries-behind-each-pooler-mode`.
