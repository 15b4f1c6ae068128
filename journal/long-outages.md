# Resuming a PostgreSQL run after a long outage

## Problem

A test gateway that was paused for 135 s, or two that were cut apart for 150 s, ended a run for good, though no process had died.

The coordinator treated two minutes of silence as a lost attempt. On the store that starts a new one. PostgreSQL cannot have a second, so the coordinator
told the gateways to close their sessions: it destroyed what it had only suspected to be lost.

## Decision

Silence stops the run and keeps the sessions. Only a gateway that answers without them, or whose session the server has closed, ends it for good. The price
is that a run with a dead gateway says that it can be resumed, and learns otherwise once that gateway is back. A refused connection cannot tell a dead process from a
firewall.

Reading for the same mistake found two more:

- A gateway that fell silent between the fence and the join ended the run, though no request had run. The attempt is now withdrawn, and `--resume` begins again.
- Gateways had limits of their own: 30 s for a login, and 20 s to 5 minutes for the recorders. A gateway that was paused in a login would wake, find its 30 s spent, and
  give up. Longer limits would only move the fault. They now try for as long as they hold the run, and tell the coordinator what they cannot reach.

`LongOutagesTest` runs these in simulated time, in seconds.

At the real durations, with paced pgbench on PostgreSQL 15, a pause of one gateway for 135 s and a cut between two for 150 s each stopped the run, and `--resume` ended as
`consistent`. A test server that was frozen for 150 s did not stop the run at all, since its connections only waited. To cut local gateways apart, set `poll_micros = 0`: gateways that poll talk over Unix sockets.
