# Leaving a client out

## The problem

In a trial, one monitoring query made every run on version 18 exit 1. A waiver excuses a statement for all clients, and has to be written for each statement.

## Where to leave it out

| Option | Verdict |
|---|---|
| In the report, as a waiver is | Lost. The reads would still load the server, and their undecidable results are grouped by statement, not by client. |
| In the plan | Lost. Each set of exclusions would need a plan of its own, and a follower has one. |
| **In the replayed session, with a count of its own** | Chosen. The graph is the same, and the check that every request is accounted for still holds. |

The first design took the application from the session's first statement, as reports do. Behind PgBouncer in transaction mode that would hide other clients' reads, since the pooler renames a shared session for each client.
So the session follows the server's own reports of `application_name`, and sends nothing ahead once it has set that.

## Writes

The aim was to apply an excluded client's writes as rows. A step has production's rows only where the ordering pass has mended it, and a slice applies them only for transactions that cross its cut.
Doing so for any transaction needs its statements to be held back and their locks dropped, which was not built. Writes run and are compared, which hides nothing.
