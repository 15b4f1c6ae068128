# Comparing two runs

## Problem

Of ten pairs of identical runs at most one may flag anything, and a 20% slowdown of one table must be found in nine.

Until the section "On a quiet machine", runs were 1 to 6 s long, on a 32-core machine shared with other work at load averages of 20 to 65. Identical
runs differed as a whole by up to 2.4 times.

## First version (commit 84df619)

A trimmed mean of log latency for each statement. The median change of all statements was taken out, up to 50%. A change
had to exceed 8%, and about four times the scatter and sampling error. It passed its test on synthetic latencies, and
failed on real ones:

- Noise goes by table, since a table's hot rows sit on one store node. So statements scatter in groups, and four times
  that scatter is as large as the slowdown.
- COMMIT, and reads that a gateway answers in 16 µs, follow the drift in part or not at all: COMMIT moved 28% either way.
- pgbench has six statements, and two take 1 µs. They wrecked the median and the scatter.

## Second version

The 5th to 50th percentile, in place of the 10th to 70th. The drift comes from other statements of the same kind. A fixed
scatter of 12% and the sampling error add as variances. We searched the percentiles, the fixed scatter and the weight of
measured scatter on four captures, over all pairs of 5 to 14 clean and 5 to 7 slowed runs.

| Capture | First: false alarms, found | Second: false alarms, found |
|---|---|---|
| `hot-table`, 10 tables, flat out | 13%, 84% | 9%, 100% |
| `hot-row`, 10 tables, speed 1 | 0%, 57% | 0%, 100% |
| `hot-row`, 400 tables, flat out | 0%, 100% | 0%, 100% |
| pgbench, 8 clients, flat out | 20%, 0% | 0%, 89% |

A script applied each rule to the saved histograms. The first column used the runs collected by then, a few fewer. The
second allows a drift of 100%. With 50%, the first row's false alarms are 22%.

## Fresh runs

Two new captures, with ten pairs of each kind, showed that the search had flattered it.

| Capture | Drift up to 50% | Up to 100%, with measured scatter |
|---|---|---|
| `hot-table`, 400 tables, flat out | 3 false alarms, 10 found | 1, 10 |
| pgbench, 8 clients, flat out | 7, 8 | 6, 8 |

The last column was chosen after seeing these runs, so they no longer test it fairly. The planted
20% showed as 40 to 70% on the first capture, which makes it easier to find than it should be.

pgbench misses the target at this load. Its three real statements moved against each other by about 1.5 times between
identical runs, so no setting separates a 20% change: weighting measured scatter by three cut false alarms to 15% and
finds to 19%. Several runs a side would be the cure.

Forgiving a drift of 100% could pass an upgrade that slows everything by 80%. So a drift of over half the allowance makes
`--threshold` exit as inconclusive.

## A slowdown of the size that was asked for

A read takes 20 to 200 µs, so 20% is less than one turn of a busy gateway's loop, and a held answer came back a whole turn
later. We tried four cures, 3 or 4 runs each, too few to rank them: releasing held answers at every answer of the store,
spinning for delays under 20 µs or under 150 µs, and letting reads pass after an overrun. Spinning holds up every other
table too, so we kept the first and the last. Over 15 slowed runs of each capture, `slow:TABLE:20` then showed as a median
of +17% on pgbench and +24% on `hot-table`.

That exposed the rule: it had found 100% on `hot-table` only because the slowdown was too large. It now found 66%.

## Third version

We chose on 15 clean and 15 slowed runs each of pgbench (8 clients) and `hot-table` (100 tables), flat out, at load
averages of 50 to 90, pairing runs that were close in time.

- Low percentiles, which should be free of queueing, did worse: the 1st to 10th found a quarter on `hot-table`. The 10th to
  70th did best, by a little.
- Between identical runs, a busy statement moves against the others with a standard deviation of 5 to 9%. The signal is
  18%, so no threshold gives one false alarm and nine finds in ten from one run a side. None of 240 settings came near.
- A statement with two round trips follows the drift more than one with one. A fifth of the drift now counts as noise.
- Averaging three runs a side does separate them, so `compare` takes lists. Shrinking the threshold with the number of
  runs brought the false alarms back, since some noise lasts for several runs. It stays fixed, at 10%.

The rule was then frozen, and counted with the real command on two new captures. Each row is ten independent comparisons,
with the sides' runs interleaved, at load averages of 80 to 150 on 32 cores and at low priority.

| Capture | Runs a side | When choosing: false alarms, found | Fresh: false alarms, found |
|---|---|---|---|
| `hot-table` | 1 | 0%, 66% | 0 of 10, 4 of 10 |
| `hot-table` | 3 | 15%, 100% | 0 of 10, 10 of 10 |
| pgbench | 1 | 30%, 68% | 0 of 10, 5 of 10 |
| pgbench | 3 | 5%, 93% | 1 of 10, 5 of 10 |

The false-alarm target holds in every fresh row. Nine finds in ten holds only for `hot-table` with three runs a side. The
second version was not run on the fresh captures, and on the chosen ones it differed little with one run a side (pgbench
37% and 73%), so the fall from 6 false alarms in 10 is not all the rule's doing.

## On a quiet machine

`bench/compare` at eb4d7f6, on 32 idle AMD EPYC cores, with the rule unchanged and one run a side. A round is two identical runs
and a slowed one, and the second run serves in both comparisons. The cluster's first, cold run counts too.

| Capture | Slowed | A run takes | False alarms | Found | Largest ratio of a find |
|---|---|---|---|---|---|
| `hot-table`, 100 tables, 200,000 requests | `t000` | 2.0 to 2.9 s, the first 5.5 | 0 of 10 | 8 of 10 | 1.14 to 1.26 |
| pgbench on the store, 8 clients | `pgbench_accounts` | 15 to 21 s | 0 of 5 | 3 of 5 | 1.12 to 1.16 |

pgbench was stopped in its sixth round, when its time ran out. No slowed run flagged a statement of another table.
**Nine finds in ten is missed on both**, so load was not the only cause. The weakest finds lie just above the allowance for scatter.

## Measuring the noise

To see why it missed, a patched agent saved every request's latency, and a script tried rules on those. There were nine series of
24 to 36 runs, every third one slowed, and runs were paired with those up to four places away. The series ran on virtual machines
of 8 cores, except the two marked *shared*. Those had 20 cores of a machine at load averages of 25 to 55.

| Series | Identical runs move the busiest statement by (rms) | The slowdown shows as (median) | Wobble (median) |
|---|---|---|---|
| `hot-table`, quiet, with 2 and with 1 gateways | 1.0%, 1.0% | 19%, 18% | 3.6%, 2.6% |
| pgbench, quiet, with 2 and with 4 gateways | 3.2%, 3.2% | 18%, 18% | 3.2%, 2.3% |
| `hot-table` beside 20 processes that compute in bursts | 7% | 20% | 6% |
| `hot-table` and pgbench, with more polling loops than the cores can hold | 6%, 14% | 22%, 18% | 18%, 23% |
| `hot-table` and pgbench, shared | 16%, 23% | 16%, 19% | 10%, 15% |

Noise differs twentyfold between machines, and the allowance was one number. It was far too wide for a quiet machine and too
narrow for a busy one: the rule flagged half of the identical pgbench pairs in two series. On the quiet virtual machines it found
every slowdown. On 32 cores the loops poll and a read takes tens of microseconds, and there a second mistake adds to the first. The
half microsecond of rounding was multiplied by the margin for chance, about 3.6 to 4.5, as if it were a sampling error. At 30 µs that is
another 9%, and the total is then the size of the weakest finds. That cause is worked out, not measured.

The runs themselves show how noisy they were. The coordinator now keeps each statement's mean log latency for twelve stretches of
equally many requests. The *wobble* is the standard deviation, over the stretches, of a statement's change against that of the others.
Stretches are paired between the runs, so a workload's own phases cancel. Dividing it by the root of twelve, as for independent samples,
would be wrong: a noisy spell outlasts many stretches. Nine in ten identical pairs stayed within 0.5 to 1.8 wobbles, so the allowance is one.

| False alarms / found, in percent | Quiet `hot-table` | Quiet pgbench | Bursts | Polling | Shared |
|---|---|---|---|---|---|
| Fixed 10%, and the scatter between statements | 0/100, 0/100 | 2/100, 8/98 | 4/75 | 22/56, 50/60 | 19/47, 46/70 |
| Fixed 5%, otherwise the same | 0/100, 0/100 | 7/100, 8/98 | 7/84 | 31/65, 89/81 | 19/56, 70/81 |
| 6%, the wobble, and the scatter between statements | 0/100, 0/100 | 2/100, 8/98 | 5/81 | 8/30, 19/26 | 19/37, 14/51 |
| **6% and the wobble**, as built | 0/100, 0/100 | 2/100, 8/98 | 5/90 | 17/56, 17/19 | 19/60, 14/39 |

The scatter between statements says much the same as the wobble, so it went. On a noisy machine the rule now finds less and says
so, with `noise_ratio`. It still raises more than one false alarm in ten there. Each series includes its cluster's first, cold run.

With the lower allowance, a slower one of pgbench's three real statements would make the other two look faster, since the median of two
is their mean. Counting each statement in its own median cured that, and cut the finds on the shared machine from 51% to 30%. Leaving
out the statement that lies farthest from the median cures it too, and the last row includes that.

### Fresh runs

The rule was frozen at 595e0c0, and then counted with `bench/compare` on new captures. On 32 cores there were six clusters for each capture, with
two rounds each, so half of the identical pairs begin with a cluster's cold first run.

| Machine | Capture | A warm run takes | False alarms | Found | `noise_ratio` |
|---|---|---|---|---|---|
| 8 cores, quiet | `hot-table`, 200,000 requests | 2.1 to 3.3 s | 0 of 10 | 10 of 10 | 1.07 to 1.08 |
| 8 cores, quiet | pgbench, 137,000 requests | 4.8 to 7.6 s | 0 of 10 | 10 of 10 | 1.07 to 1.08 |
| 32 cores, idle | `hot-table`, 200,000 requests | 1.8 to 3.8 s | **2 of 12** | 11 of 12 | 1.08 to 1.11 |
| 32 cores, idle | pgbench, 94,000 requests | 2.6 to 4.1 s | 1 of 12 | 11 of 12 | 1.07 to 1.11 |

Nine finds in ten now holds in every row. **One false alarm in ten is missed on `hot-table` with 32 cores**, where the old rule had none in
ten. Each alarm was one statement, and three slowed runs also flagged one statement of another table. Twelve pairs cannot tell a
rate of 17% from one of 10%. The rule was not changed after seeing these.

## Fewer false alarms, and saying what cannot be judged

The target became one false alarm in twenty. Paced pgbench replays had never been tried, and two of two identical pairs were flagged.

A patched coordinator saved every latency of twelve series of 8 to 18 runs: pgbench, `hot-table` and `hot-row`, paced and flat out, two of them on PostgreSQL. Load averages were 10 to 100
on 32 cores, and three series had four cores at a higher priority. Runs were paired with those up to four places away, so the pairs are not independent. On the first five series the old
rule flagged 19, 24, 43, 48 and 43% of identical pairs.

| Tried | Result |
|---|---|
| Only wider allowances, on the 10th to 70th percentile | At 2% false alarms it found 14% of the slowdowns. |
| The change must show in each of five bands of percentiles | 19% at the same rate. |
| The mean of nearly all requests | Good on pgbench, whose waits come in two sizes, and poor on `hot-table`. At 1% false alarms it found 22%. |
| The smaller of that change and the change of the fastest fifth | 28% |
| **The mean of those two** | 38%. A busy machine often moves them in opposite ways, and a slowdown moves both. |
| The wobble, less its sampling error | No better. |

The scatter between statements came back as an allowance. On the store a starved node slows all of its tables for a whole run, which no wobble shows.

The first try, "Make compare flag less noise, and say when noise forbids a judgement", let that allowance grow with the square of the scatter. On 32 idle AMD EPYC cores it then flagged
2 of 12 identical `hot-table` pairs and found only 9 of 12 slowdowns. Both alarms were a range scan that was 15 to 21% *faster* in a cluster's third run, most likely because its code had been compiled by then.
On the busy machine, too, all but two alarms were of faster statements. So the allowance is linear again, the fixed part is 5%, and a faster statement must exceed one and a half times its noise. That costs no slowdown.
A fixed 6% for warming up did worse: 9 alarms against 7 in 249 pairs.

Two more kinds of alarm came from changes of the whole run. Identical runs on an overloaded machine differed tenfold, far beyond `--noise`, and a capture with one statement has nothing to take a drift from.
Both must now exceed four times their own wobble. A lone statement then raised no alarm in 90 pairs, and was too noisy to judge in all of them.

On the idle machine the slowdown of `hot-row`'s hot table was missed five times in five, while the summary spoke of 10% noise. That read is far faster than most and has the wide allowance. So `compare` now lists
the statements that it could not judge.

With the final rule, the twelve series had 7 alarms in 249 pairs. The slowdown was found in 24 of 25 pairs in both flat-out series with cores of their own, and in 72 to 88% of paced pgbench pairs. The rule was then frozen, and
counted on 32 cores: on fresh runs when idle, and at load averages of 45 to 100 with each run paired with those up to four places away.

| Capture | Idle: false alarms, found | Overloaded: false alarms, too noisy, found |
|---|---|---|
| pgbench, paced | 0 of 10, 9 of 10 | 0 of 21, 12, 13 of 25 |
| pgbench, flat out | 0 of 5, 5 of 5 | 0 of 16, 11, 7 of 19 |
| `hot-table`, flat out | 2 of 12, 11 of 12 | 0 of 21, 18, 5 of 25 |
| `hot-row`, paced | 0 of 2, 0 of 2 | 1 of 16, 7, 0 of 19 |

## Warming up, and reads from memory

Both alarms on the idle machine listed a range scan as faster, and both slowdowns of paced `hot-row` were missed.
We guessed at warming up within a run, and at the timer's resolution. A patched `compare` printed each statement's latencies, and a script followed six new clusters for each
workload, on 18 and 14 idle cores. Both guesses were partly wrong.

**Range scans are compiled several runs after point reads.** The table gives the range scans' latency over that of point reads, in hundredths of a logarithm, on `hot-table` flat out.

| A cluster's run | First | Second | Third | Fifth |
|---|---|---|---|---|
| The hot table's range scan | 37 to 56 | 44 to 55 | 41 to 51 | 30 to 36 |
| Those of five other tables | 48 to 59 | 49 to 59 | 42 to 52 | 32 to 38 |

Within a run there is no such fall: the second half of a third run stays near 37, and that of a fifth near 26.

| Option | Result |
|---|---|
| Judge only the steady part of each run | Not built. The steady parts differ by about as much as the whole runs. |
| A fixed, wider allowance for faster statements | Not built. It would have to be 30%, and would hide a real gain of a fifth in one statement. |
| **Excuse a gain that the other statements of its kind share**, up to 35% | Built. A kind is a set of operations, such as SELECT with BETWEEN and ORDER. Nothing is excused in the slower direction. |

The same runs showed an alarm that we had not seen. A new cluster's first paced run of `hot-row` is 6 to 10 times slower than its second, and 2 of those 6 pairs listed statements as faster.
They passed the allowance for an unsteady drift narrowly, and that alone took away the margin for faster statements. Now they must pass it by the same margin.

**The hot read of `hot-row` does not take 10 µs.** About 45% of its requests take 2 to 5 µs, since the gateway has the row, and the others wait 15 to 100 µs for a snapshot. Its typical latency lay between the two,
so it got the 82% allowance of a statement that does no I/O. None of 7 slowed runs was found.

| Option | Result |
|---|---|
| Time in nanoseconds | Not built. The instant requests move by up to 30% between identical runs, against the drift as well as with it, and a finer clock would not steady them. |
| **Judge such a statement by the requests that waited** | Built. Both sides leave out the same share, so a cache that stops working shows. The instant requests stay in if they changed twofold. |

**The planted slowdown was too small there as well.** In a warm cluster `slow:t000:20` made the waiting requests 6 to 13% slower, and the instant ones no slower. By our reading of the code, holding back a read of a fraction of a microsecond
overran many times over, and the fault made up for that by letting the next reads pass. A delay under a microsecond is now waited out on the spot. So the gain on `hot-row` below comes from the fault as well as the rule, and we did not measure them apart.

### Fresh runs

The rule was frozen at "Judge a cached statement by the requests that waited, and excuse a kind that warms up", and was not changed after these runs.
No identical pair of 27 flagged anything, though 13 of them were too noisy to judge. `hot-table` meets both targets, and **paced `hot-row` misses nine finds in ten**.

- The machine was not as quiet as before. Its cores waited 190 to 610 s for their host in each two minutes, against 1 to 34 s in each minute of the runs above.
- Where `hot-row`'s hot read was listed first, it showed as 16 to 32% slower, so the signal is now of the right size. Its own noise was 11 to 40%. Five of the nine misses had it first under `maybe_slower`.
  All three finds came in a cluster's third or fourth round, so warming up is the likely limit. Longer runs and warm clusters were not tried.
- The one miss of `hot-table` showed as 12% against a noise of 14%.
- Three more runs were to count pgbench, paced and flat out, beside a third cluster with `hot-row`. Each hit our limit of 150 s before it printed anything, and we did not find out why. **So pgbench has no count with this rule.**

## Statements of a few microseconds

Once the store's replay ran beside the sequencer, a statement took 2 to 6 µs and its read about 0.3 µs. The planted slowdown covered only the read. `compare` took its median level from statements
of over 10 µs, so all the short ones got the 82% allowance. Half a microsecond of rounding on each side is another 24% at 3 µs.

**The fault** now delays the whole statement, and waits on the spot for up to 150 µs, as slower code would hold its loop. That replaced the queue of held reads and its making up for overruns.

| Option for `compare` | Result |
|---|---|
| Time in nanoseconds | Not built: it changes stored runs. A latency is a count of clock ticks, so its rounding cancels in a mean. |
| One band, the fastest three quarters, for a statement that is instant so often | Built. The fastest fifth is one whole number, in which nothing cancels. The fifth of the rounding that is allowed for is an estimate. |
| Let instant statements set the level if most *statements* are instant | Failed: paced `hot-row` found 0 of 4, at a noise of up to 109%. By our reading, its many rare statements miss the cache and outvote the hot ones. |
| **If most *requests* are**, and give those that wait the wide allowance | Built. With 5% scatter, `hot-table` and `hot-row` each found 5 of 5 with no false alarm. |
| **10% scatter for instant statements** | Built, since a pair of a million requests with a cold first run had flagged 6 statements at about 13% under the rule before. It probably costs finds on `hot-row`. |

On a crowded machine, fresh runs with that rule flagged 1 of 16 identical pairs and found 13 of 16 slowdowns. That identical pair, of a million requests, flagged 18 statements, the first at 16%.
Before the replay moved, `hot-table` had 0 false alarms and 14 finds in 15 rounds, and paced `hot-row` 0 and 3 in 12. The section "Fresh runs" above refers to those.

## Tails, totals and rare statements, by a simpler rule

Three small cases on PostgreSQL showed what all this tuning had left out. `--threshold` exited 0 when a query that ran 20 times lost its index, and when one call in fifty of a frequent query did.
When five queries gained 45% and a sixth 10%, the sixth was called slower. It also exited 0 under the words "too noisy to judge". The rule had grown a special case for each earlier miss, most of them for a replay through gateways that no longer exists.

So it was written again, from data. A patched build saved every statement's histogram on two virtual machines of 8 AMD EPYC cores that ran nothing else. There were five workloads: `hot-table` and pgbench flat out and `hot-row` paced on the store, and
a mix of pgbench, a function and two rare queries on PostgreSQL, flat out and paced. Each series had a new cluster, and four rounds of two plain runs and a slowed one. The machines were not truly idle: their hosts took 1.2% and 3.4% of their time, and identical runs differed
as a whole by up to 1.8 times.

| Tried on the first 140 identical and 80 slowed pairs | False alarms | Found |
|---|---|---|
| The geometric mean of the 2nd to 75th percentile, with 5% scatter | 8 | 72 |
| Of the 2nd to 50th | 7 | 76 |
| Of the 2nd to 35th | 5 | 75 |
| 2nd to 50th, with 0.3 µs of rounding for 0.15, and 7% scatter | 1 | 74 |
| The same, with the others' scatter once and a fifth of the drift, for twice and three tenths | 2 | 77 |

On an earlier part of those runs, the 2nd to 10th percentile listed a slower statement in 10 of 55 identical pairs.

- **The wobble went**, with the sums that each run kept for it, and so did the classes of instant, cached and unlike statements and of kinds that warm up. The code went from 585 lines to 375.
- **The drift only excuses.** A statement must also take longer than before. That loses a real slowdown on a machine that got faster by as much, and nothing in two runs can tell that from a change that helped the other statements.
- **Tails are steadier than we expected.** With the 99th percentile bounded by its ranks, and the others' own p99 allowed as a pause, no identical pair exceeded 1.6 times. The limit is 2.
- **Totals are not.** One pause of 10 ms is a hundred times a rare statement's whole time. Allowing the frequent statements' median longest pause left ratios of up to 49, and four of their very longest 1.5.
- **A rare statement needs no rule of its own.** Its faster half ignores a pause, and ten requests of an assumed spread keep its sampling error honest.

The next 122 identical and 70 slowed pairs had not been tuned to. They gave 7 false alarms and 64 finds, which misses the first target. Two alarms were totals, so the longest pause now comes from all statements, COMMIT included. The scatter went to 8%. On all runs so far that
gave 4 of 269 and 140 of 154. With 9% it gave 3 and 137.

### Fresh runs

The rule was then frozen, and counted with `bench/compare` on the same machines. Three series in which the host took 4 to 6% of the time are left out: they had no alarm in 15 pairs, and 15 finds.

| Database | `bench/compare` | Identical pairs that flag anything | Are over 10% slower as a whole | The slowdown is found |
|---|---|---|---|---|
| The store | `hot-table` | 0 of 10 | 1 | 9 of 10 |
| | `hot-row --speed 1 --requests 100000` | 0 of 5 | 3 | 4 of 5 |
| | `pgbench --requests 100000` | 0 of 10 | 0 | 10 of 10 |
| PostgreSQL | `postgres --requests 48000` | 1 of 15 | 1 | 10 of 15 |
| | The same with `--speed 1 --rate 1500` | 2 of 15 | 2 | 14 of 15 |

**The store meets both targets, and PostgreSQL misses both.** Its alarms were of 12 to 16%, in the function and in the update of accounts. In the tuning runs the function, which only computes, did not follow the drift of the statements that wait. That is the likely cause of the misses too:
four of the six came in one series of runs of about 2 s. Longer runs and several runs a side were not counted.

What that rule gave up (the next section takes back the first):

- A slowdown of only the slower half of a statement's requests shows once it adds half to the total or doubles the tail. The old rule saw 20% in a cache's misses.
- A capture's only frequent statement is listed only beyond `--noise`. Below that, it makes `--threshold` exit with 4.
- A whole run that is over about 2.5 times slower is listed as slower, even if the machine was overloaded in spells.
- A gain of under a fifth is not listed.

## The slower half, and a machine that got faster

The simpler rule was silent about two real slowdowns, and its tests had been loosened to match. One was 20% in a cache's misses. The other was a statement 20% behind its peers on a machine that ran 8 to 17% faster:
it found 15 of the 20 synthetic pairs, where 18 had been demanded. Both tests have their old pairs and limits again.

Each option was counted on the recorded histograms of 270 identical and 154 slowed pairs. **None of those is held out any longer**, and neither are the 20 synthetic pairs. The fresh runs above saved no histograms, so they could not be counted again.

| Option | False alarms | Identical pairs with only a `maybe_slower` | Found |
|---|---|---|---|
| The rule before | 4 | 13 | 140 |
| Put any gain of the others under a fifth down to the machine | 6 | 49 | 144 |
| The same, and the 50th to 90th percentile with twice the noise | 9 | 47 | 144 |
| Only for a statement 15% behind that grew by 2% and by half its sampling margin, and that band with twice the fixed and three times the measured noise | 5 | 17 | 143 |
| **The same with 8.5% scatter for 8%**, as built | 4 | 17 | 142 |
| The same with twice the measured noise | 7 | 15 | 142 |

- The lag adds one false alarm, on PostgreSQL: the function was 18% behind others that had gained 9%. We saw nothing that tells it from the synthetic slowdowns. The wider scatter removes another alarm that lay on the line, so the equal count is tuning and no gain.
- The 2% and the 15% were chosen so that the synthetic pairs pass: 18 are `slower`, and the two that took no longer than before are `maybe_slower`.
- A gain of over a fifth stays the others' own. Otherwise an index that helps five queries would fail the build for the sixth. That one is now listed as unjudged.
- Real slower halves are noisy. We multiplied the slower half of the recorded latencies of one table in each identical pair. At 20% the rule found 12 of 270, and at 40% it found 150. The rule before found 0 and 5.
- Rounding of 0.25 µs, to judge statements of 2 µs again, raised the false alarms from 5 to 9 at that stage. It stays at 0.3.
- Three of the four alarms are PostgreSQL's update of accounts, at 12 to 14%. We found no plain cause.

Three old expectations need each run's course over time, which is no longer kept: a steady lone statement that is 20% slower, a machine that is overloaded 2 to 12 times in spells, and a first run that is 7 to 12 times slower.
The first exits with 4, and the others list every statement as changed.

## In pairs

Runs now keep a sample of each statement's requests, chosen by a hash of the ID. That gives the same requests on both sides, and their order in time.

We tuned on 60 replays of 1 to 5 s on PostgreSQL, on four cores of a busy machine: pgbench with two functions, flat out and paced, and one session with four statements. One function always loops, and the other in every second call.
A slowed run made one loop a fifth longer. Runs were paired with those up to three places away, which gave 72 identical and 108 slowed pairs that are not independent.

We had guessed that sampling error was the noise, and that pairs would remove it. It was not. The same loop took 380 or 720 µs, in spells, most likely as the host used the core's sibling. Between identical flat-out runs it moved by 12% (rms)
against the other statements, with one stretch or with sixteen. Its fastest 15% moved by 14%. What helped was to take the drift from statements of a like latency.

| Rule | False alarms of 72 | Found of 108 |
|---|---|---|
| The rule before, on histograms | 10 | 32 |
| 10 stretches, with the plain median of the others (a script, as are the next three) | 11 | 47 |
| 30 stretches | 10 | 54 |
| 10 stretches, with the others weighted by how near their latency is | 7 | 69 |
| 30 stretches, weighted | 5 | 83 |
| **As built** | 6 | 75 |
| As built, on histograms alone, as for an earlier release's runs | 10 | 74 |

So the weights gain the finds, and the pairs save false alarms. Of the 54 slowdowns in every second call, the rule before found 3 and this one 30. Each function had the other as its like, which flatters the weights.

- Weights alone would excuse a change that slows all long statements. So the weighted drift may exceed the plain one by at most 9%.
- A median over the stretches, with its median deviation, flagged too many of 200 synthetic statements. It is now a trimmed mean.
- Pairing old runs' percentiles at random added noise, and found 3 of the 18 paced slowdowns in every second call. By rank it finds 11.
- **It is not simpler in code**, which grew from 458 lines to 720. One estimate now serves both halves, and the rule for lagging went, but tails and totals keep their own rules.
- Halving the noise for a statement with 15% more buffers has only a unit test. None of these servers had `pg_stat_statements`.

### Fresh runs

The rule was frozen at "Offer no resume to a run that cannot go on", and counted with `bench/compare postgres` on 24 new clusters. That mix has one function, with no other statement of its length.
Four series ran at once, each on 6 of 32 cores, beside `bench/headroom`.

| Runs | False alarms | Found, all calls slower | Found, half of them |
|---|---|---|---|
| Paced, 6 s | 2 of 60 | 26 of 30 | 20 of 30 |
| Flat out, 2 s | 7 of 84 | 21 of 42 | 18 of 42 |

**Nine finds in ten is missed everywhere, and one false alarm in twenty flat out.** Seven of the nine alarms began with the function, and two with COMMIT. Where we saw it, the function's noise was 11 to 20%, against 7 to 15% for the steadiest statement.
The rule before was not run on these. Its predecessor found 14 of 15 paced and 10 of 15 flat out, with 3 false alarms in 30, on other machines. So for a slowdown of all calls, these runs show no gain, and may hide a loss.

The floor is that nothing in such a run shows what the machine did to a statement that only computes. A fixed loop on the test server, timed in each stretch, could. That was not tried.
