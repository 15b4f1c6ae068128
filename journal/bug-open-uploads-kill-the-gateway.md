# Uploads in open transactions killed a recording gateway

**Found by** an independent model-run test of the gateway. 58 uploads of 8 MB, one at a time, ran a heap of 512 MiB out.

**Cause.** A message's room was given back once it was answered, but its portal kept the arguments until the transaction ended.

**Fix.** A portal drops them once its statement is recorded. One that has not run, or has a large text, keeps its room instead.

**Test.** `proxy/uploads-in-open-transactions-kill-the-gateway`.
