# A change to a bypassing write that failed is missed

**Found by** the scripts' variants that send writes past the gateways. It is open.

**How it shows.** A job bypasses the gateways, and its only write fails or changes no row. A change would let that write succeed, and the run is `consistent`. One committed write of any such job makes the run `inconclusive`.

**What was tried.** We measured what each statement leaves on PostgreSQL 15, from a connection of its own.

| Statement | Transaction IDs | Bytes of WAL | Sessions counted |
|---|---|---|---|
| an insert that fails on a unique key | 1 | 168 | 1 |
| an insert that fails on a check | 0 | 0 | 1 |
| an update of no row | 0 | 0 | 1 |
| a read | 0 | 0 | 1 |
| a block that catches the first one's error | 2 | 208 | 1 |

**Why no fix exists.** The second and third leave what a monitor's read does. So a doubt for any unrecorded session would strike every changed run on a monitored server, and would still miss a job that connected before the start or through a pooler.
The first leaves an aborted ID. So does a recorded client's handler, savepoint or failed write, whose IDs no probe shows. A doubt for those would strike most applications, and one that spared them would find the job only in captures with no failure at all.

**Test.** `row-changes/direct-write-that-failed`, expected to fail.
