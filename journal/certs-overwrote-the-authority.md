# `certs` overwrote the authority's key

Found by an independent model-run test of the operator's tools.

**How it showed.** With `cluster_ca.crt` moved away, `certs` made a new authority over the only copy of the key, and exited 0.

**Cause.** It took a missing certificate for a new cluster. It also renewed under any key that it found, and began a new authority beside hosts' certificates of the old one.

**Fix.** An authority is made only if the folder has nothing of it or of the hosts. Otherwise both of its files must be there and belong together, or `certs` exits 2 and changes nothing.

**Tests.** `security/certs-overwrites-the-authoritys-key` and `certs-without-their-authority`.
