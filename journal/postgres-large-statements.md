# One client's statement could stop a gateway

Independent model-run tests of Reprise's guards and faults found these. The cases are in `src/test/cases`.

| Case | Cause | Fix |
|---|---|---|
| `one-insert-kills-the-gateway` | A text became token objects several times over, with no limit. | Its tokens are first counted, and charged to a budget of half the heap. If they do not fit, it goes through with a gap. |
| `one-query-kills-the-gateway` | The readers of code recurse into nested bodies. | The same count refuses more than 32 levels, with a gap. Any other fault in a session's handling now ends only that session. |
| `one-query-holds-other-clients` | A search took quadratic time on an event loop. | Any text of over 8 KiB is read off the loop, so no such search can hold up others for long. |
| `slow-client-makes-a-false-gap` | At the stop, a committed transaction's ID lay behind rows that its client had not read. | A gateway that is sealing reads on, up to 16 MiB a session and within the budget. The sockets hold less. |

Waiting for room in the budget was not taken: its holder may be waiting for the same client's locks. Holding a Sync back until the rows are read was not either, since a direct connection would have committed.

Cost: a statement of over 8 KiB is cut into tokens once more, and waits for the replies to those before it.

## Loading classes on the main loop

Thread dumps of a gateway on a very busy machine showed its main loop in `Surveyor.warmUp` for 0.4 and 0.5 s, while new clients and commands waited. That may be why CI once saw
`capture start` get "no answer in time". The warm-up now runs on another thread, and a start counts it as a session that is still to be asked. No test shows the stall, which needs a starved machine.
