# Open portals filled a store's gateway

**Found by** an independent model-run test of the store.

**How it showed.** About 950 sessions with 999 open portals each ran a gateway of 256 MiB out of heap.

**Cause.** `Portal.keep` charged the shared budget for a portal's text and arguments, 16 bytes here. The portal itself took nearly 300.

**Fix.** A named portal is charged 768 bytes and its name, and any portal its list of result formats. Such sessions now get 53200.

**Test.** `store/open-portals-fill-a-store-gateway`.
