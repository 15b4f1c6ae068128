# A capture took its base from another server

**Found by** an independent model-run test of the operator's tools. After production's URL was changed, the start copied the new server while the
gateways recorded the old one. The capture was complete, and had no request.

**Cause.** Nobody asked the gateways where they forward to. The ordering pass then dropped every request, as its snapshot lay past the last one.

**Fix.** A start asks each gateway for its server's identity and its database (`Target`). A stop refuses a URL that names another database. And the
ordering pass makes a gap of any snapshot that is older than the last one by the clock, and has seen more.

**Cost.** One connection from each gateway at a start.

**Test.** `capture/capture-takes-its-base-from-another-server`.
