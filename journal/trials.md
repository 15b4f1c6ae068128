# Trials

## Problem

`compare` judges one run a side against a model of noise. Between two runs on one busy server it called 13 statements slower, and nothing repeated the runs. With halved cores, its waits
pointed at the disk. The targets: like servers fail at most 1 trial in 100, also on a noisy machine, and a statement that is a fifth slower is found in 9 of 10.

## Reaching two servers

| Option | Why not |
|---|---|
| `up --test` before each run | It restarts the test gateways, so every run is timed by cold code. It also needs a command on each gateway's host. |
| A test database for each server | The two sides would be timed by different gateways, a bias that no repeat averages out. |
| The URL in the attempt's ticket | Tickets are stored, and the URL has a password. |
| **The command tells the gateways which server one named run uses** | Chosen. They keep it in memory, and any other run goes to the test server as before. |

## The rule

The unit is a pair of runs, since most noise lasts for seconds and so hits a whole run. Each figure has a paired t-test on the logarithms of its ratios. The chance of a false alarm is split over figures and looks (Bonferroni).
Failing needs a sure excess over half the limit, and passing a sure shortfall of 1.5 times the limit. Without that zone, a statement just at the limit would never end a trial.

What was tried, none of it on fresh data:

- **Taking out the other statements' drift, as `compare` does** (the commit before "Judge a trial by each statement's own shift alone"). We guessed that this net shift would be far steadier. In the first real trial, of 12 pairs beside a build, the slowed statement's ratios ran from 1.03 to 1.36, and its
  net ones from 0.96 to 2.03: a busy machine slows short statements more than long ones. In simulation it also failed 2 of 100 candidates on which all other statements had merely gained. It was removed.
- **Splitting the chance of a miss over the looks too.** Looks share most of their pairs, so that is far stricter than it need be. A fixed 1% a look passed 11 of 100 simulated statements at 1.5 times the limit, so it is 0.5%.
- **An even split of 0.5% false alarms over all figures.** With runs that differ by 15%, it found a fifth in 89 of 100 simulated trials of up to 60 pairs. Now the chance is 1%, at half the limit, and four fifths of it go to the figures that must be proved.
- **Leaving COMMIT out of those.** It is the noisiest figure, and the last to be proved. But a slower disk shows there first, so it stays.

## Counts

All real trials had 2,000 requests a run, on four cores that also ran builds and tests, at load averages of 55 to 100. **These seven ran out of their few minutes**, and none gave a wrong verdict.

| Candidate | Rule | Pairs | Measured | Still open |
|---|---|---|---|---|
| Like | first | 12 | | COMMIT |
| Like | last | 24 | 1.00 in all | COMMIT |
| Like, later. It is not among the resampled pairs. | last | 18 | 1.14 in all | Not noted |
| One statement slower | first | 12 | 1.16 | It and COMMIT |
| One statement slower | last | 22 | 1.26 | All five |
| One core against two, flat out | second | 44 | 1.26 in all | All five |
| The same again, not resampled. It named the processor: 1.0 cores against 2.0. | last | 12 | 1.15 in all | Not noted |

So the rates in [the guide](../docs/guides/trials.md#how-sure-it-is) come from resampling those pairs, with the last rule. Like servers failed 2 of 1,000, counting the inconclusive one. Their pairs were turned round at random, which also hides any lasting
bias between two servers. **Exactly a fifth was found in 879, short of nine in ten**, and passed in 7. In that sample the statement's ratios ran from 0.88 to 1.92. Halved cores failed 984 times. No rate has been counted on a quiet machine, or from real trials alone.

## Blaming the processor

A session that waits for a core keeps its last wait event, so waits cannot show a lack of cores. Host figures need access that a managed server does not give. So a trial counts rows in one session and in many,
and times lone commits, three times in turn. On a machine at a load average of 85, servers pinned to two cores and to one showed 2.3 and 1.2 cores at work, with commits of 793 and 818 µs. Two like servers on four cores showed 4.0 and 3.9.

## Waivers

A waiver is applied when a report is made, so the stored verdict stays true. A run with mismatches did not use to say whether anything else was against it. From run format 11 it does, in the note that accepting already used.
Without that note, as for a sliced run, waiving every mismatch gives `inconclusive`. Knock-on effects are not waived, since the rule that finds them errs both ways.

Leaving a client out of a replay, with its writes applied as rows, was not built.

## A slowdown outside the stretch

A tester gave the candidate a lost index plan, for a statement that ran only after the busiest stretch. The trial said go, though its own two whole runs had that statement at 251 and 26,751 µs.

| Option | Against it |
|---|---|
| Only name such statements | The exit code is what a gate reads. |
| No go from the one pair | One stall on a noisy machine would fail a like server. |
| Time a stretch around each | A run's timings do not say when each statement ran. |
| **Time the whole capture, flat out, when one seems far slower** | Four pairs of whole runs. If they do not fit, the trial is inconclusive and names it. |

"Far slower" is over twice as long and 0.1 s longer in all. Those two figures are guesses, and their rate of needless whole runs has not been measured.
