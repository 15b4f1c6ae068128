# A waking replay runs writes twice

Found by an independent model-run test of recording and replay.

**How it shows.** On PostgreSQL, `replay --no-restore` is paused while it prepares the database, and `--resume` takes over. The first command wakes after the second has checked the base, and replays some writes. The second runs them all again, and reports regressions on an unchanged server.

**Cause.** `Gate.fence` ignores the claim of a run that has not joined yet, so the old term's join is accepted. `Gate.obey` then resets the attempt's number for the new term, which joins with attempt 1 again on the same database.

**First fix, since deleted.** The gate kept each run's latest fence, joined or not. Two more cases then ran a write twice: in one the successor could not reach
the gateway, and in the other the gateway restarted. A fence that must be delivered, and lives in memory, proves nothing.

**The rule now.** A command first leaves its mark where a successor will look, and only then checks that it is still in charge (`Job.checkInCharge`).
A successor claims first and looks second, so one of the two always sees the other. No message has to reach a gateway.

| Before it | It has | So |
|---|---|---|
| runs a request on PostgreSQL | saved the attempt's checkpoint | A successor goes on with that attempt, or the attempt never runs. |
| prepares the database | named its session, and listed the others of that name (`Takeover`) | A successor ends its session, and it never ends a successor's. |
| clears the gates | asked what they hold | It drops only what was there before the check. |

A successor that begins anew is also protected by the database. Each attempt has a random token, which its sessions show in `reprise.run`. The triggers that noted foreign
writes now end a session that shows another token. Installing them waits for the writes under way, and the base is checked after that. An earlier attempt's
write is therefore seen by that check, or never happens. This also holds between different runs, on any number of gateways, and for slices. The store has always refused a ticket of an earlier attempt.

The token also makes attempts' names unique. From reading: two attempts of a run had equal tickets, so a restarted gate that the old command joined would have passed for the new one's.

**Late checkpoints.** A successor that found no checkpoint cleared the gates, and the old command's first checkpoint then arrived. The next `--resume` believed it, and found its sessions gone.
A command that begins anew now first saves an empty checkpoint of its own term.

**Not chosen.**
- Waiting for every gateway, with the fence on its disk: a dead gateway would block each resume, and a disk can come back old.
- Ending all other sessions of the database: that cuts off the user's own, and a gateway can log in again.
- An advisory lock in each replayed session: a replayed `DISCARD ALL` drops it.
- Only raising an error in the trigger: replayed code can catch it, and the old run would count it as a mismatch.

**Limit.** The triggers miss tables that the test user does not own, and DDL unless that user is a superuser. Only a *different* run's cut-off sessions can get that far.

**Cost.** A few calls to the recorders at each start. The triggers' condition is as it was, so a request costs no more.

**Tests.** In `replay/`: `waking-replay-runs-writes-twice`, `missed-fence-runs-writes-twice`, `restarted-gateway-forgets-a-fence`, `late-checkpoint-makes-a-run-unresumable`,
`waking-replay-prepares-under-its-successor` and `database-fences-an-earlier-run`.
