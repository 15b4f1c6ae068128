# A few large pages filled a small agent's heap

**Found by** an independent model-run test of the store. It passed on busy cores at first, was taken for fixed, and failed again in a later run of all known cases.

**How it showed.** An agent of 128 MiB ran out of heap on eight uploads of 16 MB from eight sessions.

**Cause.** A page tells its weight only once it is there. Each lane fetched its next page whole and at once, and only then put it off for lack of room.

**Fix.** A lane first asks for 64 KiB of a page. If there is more, it fetches the whole in its turn, one such page at a time for each agent node.
Sizes in the plan's index would spare that round trip, but need a new format, and earlier plans would keep the bug.

**Cost.** A page of over 64 KiB is read twice by its recorder or planner. Usual pages are shorter.

**Tests.** `LaneFeedTest` counts the fetches. `replay/few-large-uploads-kill-a-small-agent` is the first case, which fails without the fix only when the answers arrive together.

## It came back

That case ran out of memory again in two of six runs on overloaded cores, and then failed a release's CI. It had been listed as a known issue in the hope that CI's cores would be calmer.

Eight replays on busy cores all passed. Pausing the recorders for 350 ms of every 430, with an agent of 100 MiB, failed at once. Two heap dumps gave the sum for 128:

| MB | Held by |
|---|---|
| 48 | The page that is due: 16 as stored, and 32 inflated |
| 48 | The next page that is being weighed, inflated whole to read its first position |
| 17 each | An answer on its way from each of three recorders, once the read has been hedged after 100 ms |
| 16 each | The answer of an ended round, which a late recorder's call keeps alive |

So a calm run took 96 MB, and two slow answers were too many.

**Fix.** Three changes, of which the first two hold for every node.

- A blob that is longer than a 32nd of the reader's heap comes in pieces, so a hedge costs only a piece.
- A round lets go of its answers when it ends.
- A page's first position is read from the start of its stream.

**Cost.** A recorder reads and verifies the whole blob for each piece. With the default heaps, pieces are 16 MiB or more.

**Tests.** `VaultTest` counts the pieces. With the paused recorders and busy cores, ten replays of ten now pass in 112 MiB. In 100 MiB two of three still fail, with 89 MB alive: the due page, and the next as pieces and whole.
