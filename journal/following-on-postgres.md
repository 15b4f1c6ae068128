# Preparing PostgreSQL for a capture that still records

## The problem

A replay's ticket was a function of the whole capture: its users' defaults, whether code deallocates, which races are open. A follower begins when only the first segment is known.
Of the ticket's 28 fields, 11 depended on the capture's sessions. Gateways copy it into six objects and a cache of statements' shapes.

## Options

| Option | Why not |
|---|---|
| Send each segment's additions with its pages | The first plan. Some changes cannot be made to a live session: its user, and whether the replay's own statements stay prepared. So it needed a way to start over anyway, beside a new message and mutable tickets. Not built. |
| Assume the widest needs | A role that differs on the test server and never logs in would count as a change, so a follower could be `inconclusive` where the stored capture is `consistent`. Not built. |
| **Widen only what is harmless, start over for the rest, and work out the verdict's part at the end** | |

Reading each use showed three kinds of field.

| Kind | Fields | A follower |
|---|---|---|
| Only adds | users' defaults, open races, waived checks, "more than one session" | takes the widest value |
| Only the verdict reads it | timeouts that a replay overrides, login limits, missing rights, the tables of bypassing writes | works it out after the stop |
| Gateways rely on it | deviations of users, the URL's user, borrowed roles, deallocation, table makers | keeps it as a *premise*, and starts over if a segment alters it |

`SessionTerms` computes all three, for a stored capture too. It needs the test database's catalog as the run found it, since the run's own schema changes would look like the user's.
So that is kept in the database. A check then takes no lock that a transaction at a seam could hold, and a resumed coordinator has all that it needs.

Two readers in the gateways fetched `RowUse` on first use, and would have kept "none" for good. One named the tables of bypassing writes as untested after an upgrade, so that would have hidden something.

Notifications are the one thing that grows in place. Gateways store what they have heard at each seam, the follower listens on new channels before it admits the segment, and compares at the end.

## What is left

- Functions and triggers that speed up mending are made only for the tables known at the first segment. Adding a trigger waits for open transactions, and those may wait for the next segment.
- A follower that loses its sessions starts over. It cannot go on from a cut, since the cut index is written at the stop.
- Two premises need not cost a restore. Deallocation could be told to the gateways, and so could a new user's deviations.
