# A few large pages filled a small agent's heap

**Found by** an independent model-run test of the store. It passed on busy cores at first, was taken for fixed, and failed again in a later run of all known cases.

**How it showed.** An agent of 128 MiB ran out of heap on eight uploads of 16 MB from eight sessions.

**Cause.** A page tells its weight only once it is there. Each lane fetched its next page whole and at once, and only then put it off for lack of room.

**Fix.** A lane first asks for 64 KiB of a page. If there is more, it fetches the whole in its turn, one such page at a time for each agent node.
Sizes in the plan's index would spare that round trip, but need a new format, and earlier plans would keep the bug.

**Cost.** A page of over 64 KiB is read twice by its recorder or planner. Usual pages are shorter.

**Tests.** `LaneFeedTest` counts the fetches. `replay/few-large-uploads-kill-a-small-agent` is the first case, which fails without the fix only when the answers arrive together.

**Left open.** That case ran out of memory again in two of six runs, both while other test runs overloaded its cores. The agent's code had not changed since 48cd55a. The cause has not been found.
