# Stamping on the store

## The problem

The request that opens a snapshot must carry the whole transaction's footprint, which is known only at the transaction's
end. A capture must also start and stop under load without a pause, and prove that no gateway served unrecorded.

## Where footprints are attached

| Option | Cost |
|---|---|
| An ordering pass in the planner joins footprints to openers | one more pass over 180 million requests, with state across chunks |
| The gateway holds its whole stream back until the oldest transaction ends | one idle transaction fills the buffer and makes a gap |
| **The gateway holds back only each opener** | the stream is not in key order, which the planner's merge handles anyway |

Only the third was built; the others were ruled out on paper. `RandomHistoriesTest` keeps the control: with each
statement's own reads in place of footprints, most of its ten histories mismatch.

Cost on one thread, with the in-memory store, a table of 1,000 rows, 40% autocommit reads and otherwise transactions of
three reads and an update. Medians of five rounds on a shared machine (load average 21 on 32 cores), engine included,
block encoding excluded:

| Path | ns a request (range) |
|---|---|
| live, no capture | 640 (579 to 1,050) |
| live, stamped | 736 (721 to 902) |
| replay | 922 (838 to 983) |

Live sessions digest their rows even with no capture. Skipping that would save a little, at the price of a second path.

## Start and stop

Arming gateways by message leaves a stretch in which some record and some do not, and a gateway that is cut off never
hears. So the store's answers name their window, and the store enrols a gateway before it tells it. That leaves three
cases for the gateway.

- **Open at the start.** Its snapshot is older than the base, so its statements cannot be replayed. Its write set is captured
  as one commit. The store's ledger keeps one answer for each request, so this request's commit has a ticket and its
  snapshot has none. Nothing is read under that snapshot.
- **Open at the stop.** It ends in a rollback. A commit that was sent before the seal may fall on either side, so the seal
  waits for it.
- **Unknown outcome.** The store's client repeats a commit for 30 seconds. At first that made a gap, and the doubt lasted a
  minute, which was a guess. Such a commit is now settled, and the window's commits are counted: see
  [unknown-commits.md](unknown-commits.md).

A gateway that sees a timestamp past a window seals by itself, so one that is cut off from the command still closes its stream.

## Order keys

Tie-breaks follow the clock in 4 µs ticks rather than a counter. With counters, a read-only stretch would be ordered by
each gateway's count, and a busy gateway's requests would sort far from a quiet one's of the same moment.

## Keeping gateways' IDs apart

Session IDs and tie-breaks end in 16 bits that must differ between all the gateway lives in a capture. At first those were the gateway's index and a count of its starts, kept
on its disk, with a random count for an empty disk. So a gateway that was drained and replaced during a capture repeated its IDs with a chance of 1 in 256, and one with an old disk could too. With the repeat forced, 4 of 2,000
simulated seeds showed two clients' sessions as one.

| Option | Why not |
|---|---|
| Start each life's sessions at a random or clock-given number | It only lowers the chance, and gives IDs of 16 digits. |
| Make a gap when two lives clash | It refuses a capture that lost nothing. |
| Take the place on the window's roster, which the store already keeps on two disks | Chosen. |

Only the last was built. A gateway now keeps nothing on its disk for this. `WindowTest` replaces one 300 times in a capture. On PostgreSQL a gateway records in one life at most, so its index is enough.

## Portals

A suspended portal could stay open while other statements run, but its outcome would then depend on how the client
fetched, and a late error would abort the transaction at a place that its key does not show. So a statement always runs
to its end before the next one starts: its other rows are held, or only digested if the portal is closing. A client that
takes one row of a large table therefore pays for the whole scan.

## Sizes and times

Real processes on one shared machine, with load averages of 54 to 69 on 32 cores, one run each:

| What | Result |
|---|---|
| hot-row over 6,000 connections at 25,071 requests/s for 20 s | complete, 19.8 bytes a request without result rows, replay consistent |
| pgbench with 200 clients on 10 branches, simple and prepared | 18.5 bytes a request in both, 94% of commits lost, replays consistent |
| `capture start` with 10 million rows, the command's start-up included | 7.2 s, 218 parts |
| `capture stop` of the same | 2.5 s |
| restore of the same | 16.2 s |

## Bugs

- **Tie-breaks overflowed** when a gateway's wall clock was decades from the store's and it had seen no snapshot before
  the window. Negative tie-breaks put reads before the commit that they saw. The in-memory store's windows open at time 0, which is
  how the first test run found it. Ticks are now capped.
- **COPY cleared a list that the engine still indexed**, and failed with an internal error once it had more than one piece.
- **A drained gateway that had only parsed a statement** in the window was on the roster with no stream, which is a gap.
  Found by reading. Windows are now noted when the snapshot arrives, not when the first request ends.
- **A stop gave up after 30 seconds on a gateway that was alive** and waiting for a commit. Found by reading.

After the first two fixes, 2,000 seeds of `RandomHistoriesTest` (4,000 captures, four orders each) gave no mismatch.

## A loser that wins

The cluster simulation (seed 251) found that with a planted bug, the first causes differed between runs: 13 against 10. A
commit that lost in production won in the replay and wrote its rows, though the plan orders it only as a read, so those
rows raced with other sessions. Ordering it as a write would add edges to every clean replay. It is now a *trial*: the
store checks it for conflicts and logs the answer under its ticket, with no rows.

## A window's age

A gateway timed its requests from the window's wall-clock start, bounded by its last snapshot outside the window. The
cluster simulation (1 in 5,700 seeds) found one with no such snapshot and a wrong clock: it stamped a request at 2,777 s of
a 0.1 s capture, and a replay at speed 1 waited for it. The sequencer now gives the age by its steady clock. After a change
of sequencer it still compares two wall clocks, so the fault remains if those disagree and the gateway has been idle.

## A write that finds more rows

About 1 in 3,000 seeds showed the loser's race again: a planted wrong read made `INSERT ... ON CONFLICT DO NOTHING` write a
row that is in no stamp. Such a transaction's commit is now a trial too. Its other writes vanish with it, which adds
knock-ons but no first cause. A statement that wrote other rows and no more of them still raced, until
requests got witnesses: see [first-causes.md](first-causes.md#rows-outside-the-stamp).
