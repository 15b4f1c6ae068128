# A pooler's reload just behind an answer lost reads

**Found by** reading an earlier fix. A session of another database is asked where it is ahead of its transactions. If a reload came between an answer and a read, and the session then stayed idle, nothing asked again.

**Fix.** As a recording ends, the gateway logs in under each such name with the URL's user, and asks where it leads. If that is the captured database, there is a gap since the first request that no answer vouches for.

**Not taken:** asking the idle session. A busy pooler queues that question, and may end the session for the wait.

**Cost.** One login for each such name and gateway. A seal waits up to 5 s for it.

## A name that is closed, busy or pointed away again

That login counted a failure as "unmoved", since otherwise every database that is closed to the URL's user would make a gap. And it came only at the stop.

**Fix.** Production has evidence of its own: a pooler that moves a name must open a server process there, after the session's last answer and before its last reply. So once a session has been idle for a second,
`StrayWatch` lists production's processes. With none from that span, the reads were elsewhere. With one, the login under the name decides, and a login that fails is a gap.

| Not taken | Why |
|---|---|
| Send the question in one packet with each request | PgBouncer then gives both one server, but other poolers need not, and a request with no Sync could lose its server. |
| Ask behind each transaction, and hold the reply back | A pooler that ends the session for that wait would leave a commit unknown to its client. |
| Log in under the name each second | A closed database would log a failure each time. |

**Cost.** Behind a pooler, one more login at a start, and up to one a second while sessions of other databases go idle.

**A fix that went too far.** At first any new process counted, up to the transaction's end. A pool that grew beside a closed database's transaction then made a gap, which an independent model-run test found.
Now only a process of the session's own user counts, if no recorded session has been on it, and only up to the moment when a block has its process. A bypassing login of that user in that span still makes a needless gap.

**Left.** No sampling sees two reloads that fall between two looks. A session's own later answer also clears a look that could not tell, or a closed name would make gaps in ordinary use.
A reload that also changes the name's user, or whose process a newer session of that name then gets, is seen only by the login at the end.

**Tests.** `proxy/poolers-name-is-repointed-behind-an-answer`, `-for-a-while`, `poolers-closed-name-is-repointed`, `-for-a-plain-user`, `closed-database-behind-a-pooler-is-a-gap`, and the marked `poolers-closed-name-is-repointed-and-back`.

**A second client.** Processes that a recorded session had used were passed over, to avoid a needless gap. An independent model-run test of that fix showed that a second client of the moved name then hid the first one's read.
No process is passed over now for a name that a recorded session of the same gateway has had (`proxy/second-client-hides-a-moved-read`). Gateways do not tell each other their sessions' names, so that case is open across gateways.
