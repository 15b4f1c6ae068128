# A returned default was handed out in its client's encoding and style

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** Under `client_encoding = LATIN1`, an insert that returned a random default with an accent failed in the replay with 22P05. Under `DateStyle = SQL` in Asia/Kolkata, a returned `clock_timestamp()` default was stored 3.5 hours late. Both gave `regressions` on an unchanged server.

**Cause.** `objects/Values` takes the text that the client saw as input text in UTF-8. The bytes may be in another encoding, and PostgreSQL 15 reads `IST` as Israel's zone.

**Fix.** `InputText` takes no returned text that is not UTF-8, and no time with a zone that is not in ISO style. Such a value comes from the row changes or the surviving rows, or is in doubt.

**Test.** `proxy/returned-default-in-the-clients-style`.
