# A replay was unguarded until its first attempt

**Found by** independent model-run tests of operations and of the operator's tools.

**How it showed.** `capture delete` deleted a capture while its replay restored, or while the test gateway stood still. A second `restore` replaced the database of a replay that was planning, which gave false regressions. Two replays that started together both went on.

**Cause.** Every guard asked the test gateways for a running attempt. There is none before the restore has ended, and a silent gateway counted as having none.

**Fix.** `replay`, `restore`, `clean`, `capture delete`, `runs delete` and `up --test` each take a `Reservation` on the recorders. A command writes what it wants and then looks for rivals, so one of two sees the other, and of two that wait for each other the first by name goes on.
A rival that adds no beat for 8 s is deleted. A replay checks that it still has its reservation before its run begins, and from then on its attempt is fenced as before. The gateways are still asked, which covers a replay that has lost its reservation.

The first version could not delete a capture on full recorders, since the reservation is a write. A delete now goes on without it there, and still looks for rivals.

It also refused `clean` during a plain `restore`, which is safe and which `SurroundingsIT` does. `clean` now gives way only to a replay.

**Cost.** One empty blob a second while a command runs. A refusal takes about 2 s, and the first command after a killed one waits about 8 s. `clean` needs two recorders.

**Tests.** `restore/replay-unguarded-while-it-restores`, `replay/replays-start-together`, `replay/silent-test-gateway-unguards-a-replay`, `restore/replay-takes-anothers-restore`, `ReservationTest`.
