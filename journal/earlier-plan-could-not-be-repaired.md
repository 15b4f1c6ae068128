# A plan of an earlier release could not be built again

Found by an independent model-run test of the replay's core. A plan of release 4776682 with statements of 2 kB lost its pages, and `explain` failed with "this release plans differently".

**Cause.** Version 3 ends pages sooner. A repair did so for older plans too, so the digest differed.

**Fix.** A repair reads the version of the lost plan's index, ends pages as that version did, and writes an index of version 2 for an older plan, so that it can be repaired again.

**Cost.** A repair reads the plans' descriptions once more, and one index.

**Test.** `replay/earlier-plan-cannot-be-repaired`.

A review also found that `LargeAnswers` started no more calls once a handler had thrown an unexpected exception. It now goes on. No handler is known to throw one, and no test shows it.
