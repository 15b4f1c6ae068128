# A pooler's second name for the database went unrecorded

**Found by** an independent model-run test of the gateway. A capture behind PgBouncer was complete with 2 of 101 requests.

**Cause.** A session was recorded only if it asked for the database by the URL's name.

**Fix.** Behind a pooler, a session of any other name is asked once in each capture for its database and its server's start time. It counts as captured until it has answered, and makes a gap if it cannot.
The question is a Query, which a pooler's console can refuse without harm, unless that would drop the client's unnamed statement.
Resolving each name over the gateway's own connection was rejected on paper: the URL's user may not be let in there.

**Cost.** One round trip for each such session. A start waits for one whose transaction was open before it could be asked, even in another database. Gateways now follow the protocol in every database's sessions.

**Tests.** `proxy/poolers-alias-goes-unrecorded`, `proxy/poolers-other-names-are-left-alone`. A reload can [move a session after it has answered](bug-poolers-repointed-name.md).
