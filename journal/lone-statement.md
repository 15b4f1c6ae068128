# How much slower a lone statement must be

**Problem.** `ChangesTest` once demanded that `compare` flag a capture's only statement at 1.2 times its latency. Commit eaa99d00 raised that to 3 times, when runs ceased to keep their latencies over time.
A model that did not write that change checked it.

**Finding.** The replacement was not as strict, and it was looser than the product, which flags 2.5 times and not 2.4.

The old test compared two runs of one seed, so they had the same drift. With a lone statement, nothing else shows what the machine did.
We counted 200 pairs of the test's own synthetic runs with different seeds, each of which drifts by up to 15%.

| `--noise` | Identical pairs flagged | 1.2 times found | The old assertion |
|---|---|---|---|
| 0 | 42 | 146 | holds |
| 5 | 25 | 126 | holds |
| 10 | 11 | 92 | fails |
| 100, the default | 0 | 0 | fails |

Each setting that brings the old assertion back misses the target of one false alarm in twenty. Real runs drift as much: in [comparing-runs.md](comparing-runs.md), 7 of 55 identical pairs were over 10% slower as a whole.
Keeping latencies over time again would not help against a drift that lasts a whole run, and was not tried.

**Decision.** The product stays. By default, a lone statement that is a fifth slower makes `--threshold 10` exit with 4, and is not listed. The test now demands:

- 2.5 times by default, in place of 3;
- 1.2 times with `--noise 0`, which the manual names for quiet machines;
- no alarm on 20 identical pairs that drift apart.

**A reference query was tried later, and does not help.** We timed a fixed query before and after each of 40 triples of short runs on a busy machine, and divided by it. At a threshold of 10%, identical pairs were flagged 11 times in place of 12, and a statement that was 24% slower was found 31 times in place of 26.
That is still far from one false alarm in twenty. A slower version or setting would also slow the reference, and so hide itself.
