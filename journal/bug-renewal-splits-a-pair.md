# A renewal that was cut off left a key beside another's certificate

**Found by** a model-run reading of the code.

**Cause.** `certs` wrote a new key, and then its certificate. After a crash or a full disk between the two, the host's files did not match.

**Fix.** A host keeps its key, so only the certificate changes. A new key gained nothing, since the old certificate stays valid. A key that is missing or does not match is replaced.

**Test.** `security/renewal-that-is-cut-off-splits-a-pair`.
