# Gateways that stay in the path

## The problem

A trial as a platform team found three reasons not to leave gateways in front of production. A URL with two hosts was malformed, so a failover was an outage until somebody edited
`cluster.toml`. An upgrade needed every client off every gateway at once. And two builds both called themselves `reprise 0.1.0`.

## Finding the primary

libpq logs in to each host, asks, and moves on. A gateway cannot: it relays the client's SCRAM exchange, which happens once. So it must know the primary before the client logs in.
The options were weighed by argument. Only the last was built, and its cost was not measured.

| Option | Why not |
|---|---|
| The JDBC driver's own list of hosts | It serves only control sessions, not clients. Its cache of 10 s could also disagree with the gateway's. |
| A login of the gateway's own for each client | It doubles the logins of a server that has no pooler. |
| A session that stays open to the primary, since a demotion ends it | It holds up a smart shutdown, and takes a connection for good. |
| Polling, as HAProxy does | It logs in while nobody connects, and is as stale as its interval. |
| **Asking when a connection is wanted, and sharing the answer for 200 ms** | Chosen. At most five logins a second, and none when idle. |

`Database`, `Dialer` and `pg_dump` all use that one choice. A `Database` then names only its own host, so a worker that shares its snapshot cannot land on another server.

Two rules differ from libpq's, on purpose:

- It stays with the last primary while that fits. An old primary that wrongly comes back first in the list does not take the clients.
- If the gateway's own login fails or is slow, clients go to the last primary. Otherwise a rotated password or a full server would be an outage that Reprise had caused.

A capture needed no change. The stop already compares the server's identity with the start's, so a failover is a gap.

## Upgrading

The request was one gateway at a time, and that alone cannot work. A drained gateway serves only once it has reached two recorders, and messages do not cross builds.
But a gateway that has been cleared needs no other node between captures. So `up --upgrade` replaces all other nodes first, and the gateways follow.
The old gateways need no code for this: the test upgrades from release 531c9353, under clients in PgBouncer's transaction mode.

It does not drain by itself. Only the operator can take a gateway out of the pooler's configuration first.
