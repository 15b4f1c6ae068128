# Starting, finding and trusting nodes

## Which nodes are running

A PID file can name a stranger after a reboot, and a killed process that nobody has reaped still counts as alive. So a
node holds a lock on its PID file, which the kernel drops however it ends. The lock is on two bytes: one excludes a second
copy, and the other is taken only after the PID is written. A reader probes the second, so it never sees half a PID and
never makes a starting node fail.

The stamp in a data folder has a checksum. Without one, a flipped byte would read as "another node's folder" and keep a
healthy node down for good. A damaged stamp is written again, and only an intact, different one is refused.

## JVM flags for `reprise node`

The heap and the collector depend on the role, which is known only after `cluster.toml` is read. A child JVM would leave
signals going to the wrong process, and parsing arguments and TOML in the launcher would be a second copy of that logic.
The command calls `execv` through the foreign function API instead, and keeps its PID.

## Start-up time and memory

On a 32-core VM under a load of 60 to 75 from other work, so only the ratios mean much:

| | |
|---|---|
| `reprise status`, without and with the ahead-of-time class cache (3 runs each) | 1.40 to 1.92 s, and 0.97 to 1.06 s |
| An idle agent among 100, without the cache | 60 MB proportional set size, 15 threads |
| `up --agents 100` on 8 cores, without the cache | 20 s |

The launcher makes the cache after a build. ZGC cannot use it, so gateways and store nodes went without until they moved to G1 (replay-speed.md).
The launcher builds in its own folder: sharing `target/classes` would let its unchecked classes pass `mvn verify` as up to date.

## When a link is TLS

The first idea was to look at the resolved address. But Debian resolves a machine's own name to 127.0.1.1, so the two ends
of one link could disagree. Both now decide from the text in `cluster.toml`, and anything but the three usual names of
loopback gets TLS. That also lets the tests run a TLS cluster on 127.0.0.2.

Only servers have certificates. The client is authenticated by the HMAC exchange, which loopback needs anyway, so there
is one mechanism and commands need no key of their own. The HMAC covers the server's port, so that a local user who takes
the port of a stopped node cannot relay the exchange to a live one.

## Found by the tests

`up --shards 1` wrote a `cluster.toml` that no store node would accept, and a later `up --shards 3` was then refused as a
change of shape. A mistyped PostgreSQL URL had the same flaw. `up` now checks the counts, the ports and both logins before
it writes anything.
