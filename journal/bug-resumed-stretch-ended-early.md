# A resumed stretch ended before it had repeated its writes

**Found by** an independent model-run test of resuming. The command was killed at the end of a stretch, and `--resume` found rows missing.

**Cause.** A stretch was over once its requests were judged, and they stay judged across a cut.

**Fix.** After a cut, the gates must also have finished every step of the stretch.

**Cost.** None.

**Tests.** `slices/resumed-stretch-ends-before-it-repeats-its-writes`.
